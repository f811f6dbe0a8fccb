"""One live run from start to finish, and what its outcome is."""

import asyncio
import re
import time
from collections.abc import Awaitable, Callable, Sequence
from functools import partial
from pathlib import Path
from random import Random
from statistics import mean
from typing import Any

import uvloop
from msgspec import UNSET
from msgspec.structs import replace

from rbfoundry.controller.bundle import OriginPlan
from rbfoundry.core.adversary import Placement
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.core.replay import replay
from rbfoundry.core.trace import Trace, TraceError
from rbfoundry.live.drills.placements import LEAST_DRILLS
from rbfoundry.live.hints import Hint, find_hint
from rbfoundry.live.host import Host, LocalHost
from rbfoundry.live.play import Play
from rbfoundry.live.report import LiveResult, write_folder
from rbfoundry.live.script import Script
from rbfoundry.live.subject import Subject, placement_of
from rbfoundry.system import timeouts

DEADLINE_SECONDS = timeouts.LIVE_RUN
_MOST_HOPS = 200  # one after another in a run; the time that they take is added to its limit


async def run_live_async(
    text: str,
    model: Model,
    *,
    seed: int = 0,
    folder: Path,
    trace: Trace | None = None,
    violation: str | None = None,
    blind: bool = False,
    proven: bool = False,
    hosts: Sequence[Host] = (),
    faulty: Sequence[int] | None = None,
    seconds: float = DEADLINE_SECONDS,
) -> LiveResult:
    """Run `text` on `model.n` node processes, and leave their logs and a report in `folder`.

    With a `trace` the nodes follow it, and `violation` is the one to name if the logs show several. Without,
    they follow the checker's if it finds one, unless `blind`. Otherwise `seed` picks the faults, and the
    `faulty` nodes (liars first) unless they are given. The checkers get `seconds`, and so do the nodes. Node
    i runs on `hosts[i % len(hosts)]`, or on this machine.

    Attacks miss some wrong protocols, so `confirmed` also needs a checker's `verified`. A `blind` run asks
    for that last. If the caller knows that the text is `proven`, no checker is asked.

    Raises on bad input, and OSError if the folder cannot be written, unless there is a violation to tell.
    """
    if faulty is not None and (
        len(set(faulty) & set(range(model.n))) != len(faulty) or len(faulty) > model.f
    ):
        raise InputError(
            f"the faulty nodes are {list(faulty)}: expected up to {model.f} different ones below {model.n}"
        )
    subject = Subject.of_protocol(text, model)

    async def look() -> tuple[Subject, Hint]:
        return subject, await find_hint(text, subject.protocol(0), model, seconds)

    placement = None if faulty is None else placement_of(faulty, model)
    return await _run(
        subject, trace, None if proven else look, blind, seed, folder, violation, hosts, seconds, placement
    )


async def run_plans_async(
    plans: Sequence[OriginPlan],
    problem: Problem,
    *,
    seed: int = 0,
    folder: Path,
    trace: Trace | None = None,
    violation: str | None = None,
    blind: bool = False,
    proven: bool = False,
    hosts: Sequence[Host] = (),
    seconds: float = DEADLINE_SECONDS,
    slowest: float | None = None,
) -> LiveResult:
    """The same on a network, with its links and delays. Every origin that has a plan broadcasts.

    A `trace` is of the first plan. With `slowest`, delays shrink alike until none is over so many ms.
    """
    subject = Subject.of_plans(plans, problem.ranked(plans[0].ranks) if trace and plans else problem, slowest)

    async def look() -> tuple[Subject, Hint]:
        distinct = [plan for plan in plans if subject.names.index(plan.ranks[0]) in subject.drilled]
        said = set()
        for plan in distinct:
            ranked, protocol = (
                problem.ranked(plan.ranks),
                subject.protocol(subject.names.index(plan.ranks[0])),
            )
            hint = await find_hint(plan.source, protocol, ranked, seconds / len(distinct))
            if hint.trace:
                return Subject.of_plans([plan], ranked, slowest), hint
            said.add(hint.checked)
        return subject, Hint(min(said, key=("failed", "inconclusive", "verified").index))

    return await _run(
        subject, trace, None if proven else look, blind, seed, folder, violation, hosts, seconds, None
    )


async def _run(
    subject: Subject,
    trace: Trace | None,
    look: Callable[[], Awaitable[tuple[Subject, Hint]]] | None,
    blind: bool,
    seed: int,
    folder: Path,
    violation: str | None,
    hosts: Sequence[Host],
    seconds: float,
    placement: Placement | None,
) -> LiveResult:
    """`look` asks the checkers for a trace, and gives the subject whose node 0 is that trace's origin."""
    if trace is not None and not replay(subject.protocol(0), subject.faults, trace):
        raise TraceError("the trace shows no violation in this protocol: expected a counterexample to it")
    if re.search("[\ud800-\udfff]", str(folder)):
        raise InputError(f"the run's folder is {str(folder)!a}: expected a name in UTF-8")
    if not -(1 << 63) <= seed < 1 << 63:
        raise InputError(f"the seed is {seed}: expected a number that fits 64 bits")
    try:
        folder.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise InputError(f"{folder}: cannot make the run's folder: {error.strerror}") from None
    began, checked = time.monotonic(), None
    local = LocalHost(folder / "nodes")
    try:
        if not hosts:
            local.forker()  # before the checkers' threads
        if trace is None and look and not blind:
            subject, (checked, trace) = await look()
        shown = replay(subject.protocol(0), subject.faults, trace) if trace is not None else ()
    except BaseException:
        await local.close()
        raise
    seconds += round(_MOST_HOPS * subject.longest_seconds)
    deadline = asyncio.get_running_loop().time() + seconds
    rng, plays = Random(seed), list[Play]()
    try:
        if trace is not None:
            parts = [(partial(Script.along, trace=trace), subject.models)]
        else:
            drawn = {placement: subject.models} if placement else subject.draw_placements(rng)
            parts = [
                (partial(Script.under_faults, placement=each, with_drills=number == 0), models)
                for number, (each, models) in enumerate(drawn.items())
            ]
        for number, (part, models) in enumerate(parts, 1):
            plays.append(last := Play(subject, models, hosts or [local], seed, seconds))
            await last.perform(part, rng, deadline, keeps=bool(hosts) or number < len(parts))
            if last.script.findings or last.unfinished:
                break
    finally:
        await local.close()
    first, unfinished = plays[0].script, last.unfinished
    findings = sorted(
        last.script.findings, key=lambda found: (found.violation != violation, found.violation not in shown)
    )
    deliveries, storms = sum(play.script.deliveries for play in plays), [play.storm() for play in plays]
    if not all(play.script.deliveries for play in plays) and not findings and not unfinished:
        unfinished = "no correct node delivered anything, so there was nothing to audit"
    if shown and not findings and not unfinished:
        unfinished = f"the trace shows {shown[0]} in the replayer, but the nodes' logs do not"
    if first.drills < LEAST_DRILLS and not findings and not unfinished:
        unfinished = "the drills were not all judged"
    if look and not findings and not unfinished:
        if blind:
            _, (checked, _) = await look()
        unfinished = _doubt(checked, blind)
    result = LiveResult(
        outcome="violated" if findings else "unfinished" if unfinished else "confirmed",
        violation=findings[0].violation if findings else None,
        reason=findings[0].detail if findings else unfinished or f"{deliveries} deliveries passed the audit",
        findings=findings,
        checked=checked,
        seed=seed,
        n=subject.faults.n,
        fault=subject.faults.fault,
        liars=storms[0].liars,
        crashers=storms[0].crashers,
        faults=sorted({fault for storm in storms for fault in storm.faults}),
        storms=storms,
        drills=first.drills,
        placements=first.placements,
        placements_covered=first.placements_covered,
        broadcasts=sum(len(payloads) for play in plays for payloads in play.script.broadcast.values()),
        deliveries=deliveries,
        messages=first.messages,
        expected_messages=round(mean(subject.messages.values())),
        nodes=subject.names if subject.network else UNSET,
        prices=first.prices if subject.network else UNSET,
        speed=subject.speed if subject.network else UNSET,
        hosts=min(len(hosts), subject.faults.n) or 1,
        seconds=round(time.monotonic() - began, 3),
        folder=str(folder),
    )
    try:
        write_folder(result, subject.bundle, [play.logs() for play in plays])
    except OSError as error:
        if not findings:
            raise
        return replace(result, reason=f"{result.reason} (the logs could not be saved: {error.strerror})")
    return result


def _doubt(checked: str | None, blind: bool) -> str:
    """Why a run whose attacks found nothing is still not confirmed, if it is not."""
    if checked == "verified":
        return ""
    if checked != "failed":
        return "the attacks found nothing, but they miss some wrong protocols: try a longer --time"
    if blind:
        return "the attacks missed a violation that a checker found: run it without --blind"
    return "the re-checker found a violation, but no trace to it came in time: try a longer --time"


def run_live(text: str, model: Model, **options: Any) -> LiveResult:
    """`run_live_async`, for callers without an event loop. Safe in any thread."""
    return uvloop.run(run_live_async(text, model, **options))


def run_plans(plans: Sequence[OriginPlan], problem: Problem, **options: Any) -> LiveResult:
    return uvloop.run(run_plans_async(plans, problem, **options))
