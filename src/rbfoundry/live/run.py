"""One live run from start to finish, and what its outcome is."""

import asyncio
import re
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import uvloop
from msgspec.structs import replace

from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.replay import replay
from rbfoundry.core.trace import Trace, TraceError
from rbfoundry.language.cost import cost
from rbfoundry.language.parse import parse
from rbfoundry.live.hints import find_hint
from rbfoundry.live.host import Host, LocalHost
from rbfoundry.live.orders import Unproven
from rbfoundry.live.report import LiveResult, write_folder
from rbfoundry.live.script import DrillsSpoiled, Script
from rbfoundry.live.stage import NodeFailed, NodeLost, Stage

DEADLINE_SECONDS = 120.0
_TRIES = 3  # at getting through the drills with every node


async def run_live_async(
    text: str,
    model: Model,
    *,
    seed: int = 0,
    folder: Path,
    trace: Trace | None = None,
    violation: str | None = None,
    blind: bool = False,
    hosts: Sequence[Host] = (),
    faulty: Sequence[int] | None = None,
    seconds: float = DEADLINE_SECONDS,
) -> LiveResult:
    """Run `text` on `model.n` node processes, and leave their logs and a report in `folder`.

    With a `trace` the nodes follow it, and `violation` is the one to name if the logs show several. Without,
    they follow the checker's if it finds one, unless `blind`. Otherwise `seed` picks the faults, and the
    `faulty` nodes (liars first) unless they are given. The checkers get `seconds`, and so do the nodes. Node
    i runs on `hosts[i % len(hosts)]`, or on this machine.

    Raises on bad input, and OSError if the folder cannot be written, unless there is a violation to tell.
    """
    protocol = parse(text, model)
    expected = cost(protocol, model).messages
    if trace is not None and not replay(protocol, model, trace):
        raise TraceError("the trace shows no violation in this protocol: expected a counterexample to it")
    if re.search("[\ud800-\udfff]", str(folder)):
        raise InputError(f"the run's folder is {str(folder)!a}: expected a name in UTF-8")
    if faulty is not None and (
        len(set(faulty) & set(range(model.n))) != len(faulty) or len(faulty) > model.f
    ):
        raise InputError(
            f"the faulty nodes are {list(faulty)}: expected up to {model.f} different ones below {model.n}"
        )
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
        if trace is None and not blind:
            checked, trace = await find_hint(text, protocol, model, seconds)
        shown = replay(protocol, model, trace) if trace is not None else ()
    except BaseException:
        await local.close()
        raise
    deadline = asyncio.get_running_loop().time() + seconds
    false_starts: list[tuple[float, str]] = []
    lost_machine = False
    try:
        for _ in range(_TRIES):
            stage = Stage(Unproven.of(text, protocol), model, seed, hosts or [local], seconds)
            script, unfinished, spoiled = Script(stage, protocol, seed, expected), "", False
            try:
                async with asyncio.timeout_at(deadline):
                    await (script.under_faults(faulty) if trace is None else script.along(trace))
            except TimeoutError:
                unfinished = f"the nodes were not quiet after {seconds:g} seconds"
            except (NodeLost, NodeFailed) as error:
                unfinished, spoiled = str(error), isinstance(error, DrillsSpoiled)
            finally:
                files = await stage.close()
            lost_machine |= stage.lost_machine
            for (node, name), data in sorted(files.items()):
                if name == "errors" and b"Traceback" in data:  # it may have had no order to answer since
                    unfinished, spoiled = f"node {node} stopped on an error: see node-{node}.txt", False
            if not spoiled:
                break
            false_starts.append((0.0, f"a try was given up: {unfinished}"))
    finally:
        await local.close()
    findings = sorted(
        script.findings, key=lambda found: (found.violation != violation, found.violation not in shown)
    )
    if not script.deliveries and not findings and not unfinished:
        unfinished = "no correct node delivered anything, so there was nothing to audit"
    if shown and not findings and not unfinished:
        unfinished = f"the trace shows {shown[0]} in the replayer, but the nodes' logs do not"
    if checked == "failed" and not findings and not unfinished:
        unfinished = "the re-checker found a violation, but no trace to it came in time: try a longer --time"
    if not script.drills and not findings and not unfinished:
        unfinished = "the drills were not judged"
    result = LiveResult(
        outcome="violated" if findings else "unfinished" if unfinished else "confirmed",
        violation=findings[0].violation if findings else None,
        reason=findings[0].detail
        if findings
        else unfinished or f"{script.deliveries} deliveries passed the audit",
        findings=findings,
        checked=checked,
        seed=seed,
        n=model.n,
        fault=model.fault,
        liars=stage.liars,
        crashers=stage.crashers,
        faults=sorted(script.faults | ({"lost machine"} if lost_machine else set())),
        drills=script.drills,
        placements=script.placements,
        placements_covered=script.placements_covered,
        broadcasts=sum(map(len, script.broadcast.values())),
        deliveries=script.deliveries,
        messages=script.messages,
        expected_messages=expected,
        hosts=min(len(hosts), model.n) or 1,
        seconds=round(time.monotonic() - began, 3),
        folder=str(folder),
    )
    try:
        write_folder(result, text, false_starts + script.timeline, files)
    except OSError as error:
        if not findings:
            raise
        return replace(result, reason=f"{result.reason} (the logs could not be saved: {error.strerror})")
    return result


def run_live(text: str, model: Model, **options: Any) -> LiveResult:
    """`run_live_async`, for callers without an event loop. Safe in any thread."""
    return uvloop.run(run_live_async(text, model, **options))
