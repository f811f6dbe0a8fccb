"""Gathering the evidence on one text: the exhaustive check, here or on shards, then the re-check.

It decides nothing. The ledger compares the two results, and only it can call the text proven.
"""

import asyncio
import contextlib
import signal
from collections.abc import Awaitable, Callable, Iterator
from dataclasses import replace
from functools import cache
from typing import Any, NoReturn

from rbfoundry.catalog.records import Evidence, Placed, RecheckRecord, VerdictRecord, pack_body
from rbfoundry.check import check
from rbfoundry.check.store import NO_MEMORY
from rbfoundry.cluster import timing
from rbfoundry.cluster.clients import CoordinatorClient
from rbfoundry.cluster.messages import BorrowHosts
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.adversary import Faults
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import Protocol
from rbfoundry.core.verdict import Outcome, Reason, Verdict
from rbfoundry.language.canonical import canonical
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import charges
from rbfoundry.proof.agreement import charges_in
from rbfoundry.recheck import build_id, recheck, recheck_plan
from rbfoundry.shard.job import draft_job
from rbfoundry.shard.progress import Progress
from rbfoundry.worker import pace
from rbfoundry.worker.borrowing import Reservation
from rbfoundry.worker.offload import ChildFailed, Offload, OutOfTime, Unable, lift_cpu_limit
from rbfoundry.worker.shards.host import PROGRESS_SECONDS, ShardHost

LOCAL_STATES = 4_000_000
LOCAL_BYTES = 512 << 20
LOCAL_SECONDS = 60.0
"""A check that passes any of these limits moves to shards. The last is of CPU time."""
RECHECK_SECONDS = 600.0
"""Of CPU time."""
QUICK_SECONDS = 0.05
"""A short text is first proved for this long in the worker itself: a fork takes longer than its proof."""
QUICK_FILLS = 2
"""While hosts that are lent do not stay, a check does without them after more fills in a row than this."""
RETRY_SECONDS, LONGEST_RETRY_SECONDS = 2.0, 60.0
ALL_HOSTS = 4096
MOST_PASSES = 64


def record_of(source: str, verdict: Verdict, note: bytes | None, plan: Placed | None = None) -> VerdictRecord:
    outcome: Any = verdict.outcome.value
    return VerdictRecord(
        verdict.key, verdict.faults, source, outcome, verdict.build, pack_body(verdict.to_json()), note, plan
    )


def recheck_of(record: VerdictRecord, seconds: float | None = None) -> RecheckRecord:
    source, model, plan = record.source, record.model, record.plan
    if plan:
        problem = plan.problem
        result = recheck_plan(source, problem.network_text, problem.faults, problem.ranks, seconds)
        plan = Placed(problem, charges_in(result))
    elif isinstance(model, Model):
        result = recheck(source, model.n, model.liars, model.crashes, model.uniform, seconds=seconds)
    else:
        raise ValueError("the verdict of a plan has no network")
    detail = result.violation or result.reason
    return RecheckRecord(
        record.key, source, result.outcome, result.build, result.messages, result.steps, detail, plan=plan
    )


class _TimeUpError(BaseException):
    pass


@contextlib.contextmanager
def _cpu_limit(seconds: float) -> Iterator[None]:
    def stop(*_: object) -> NoReturn:
        raise _TimeUpError

    signal.signal(signal.SIGVTALRM, stop)
    signal.setitimer(signal.ITIMER_VIRTUAL, seconds)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)


def recheck_within(record: VerdictRecord, cpu_seconds: float | None) -> RecheckRecord:
    """Neither a pause nor a busy machine shortens its time. A limit needs the process's main thread."""
    try:
        with _cpu_limit(cpu_seconds) if cpu_seconds else contextlib.nullcontext():
            return recheck_of(record)
    except _TimeUpError:
        detail = f"the re-check stopped: it used up its {cpu_seconds:g} s of CPU time"
        plan = record.plan and Placed(record.plan.problem, None)
        return RecheckRecord(record.key, record.source, "inconclusive", build_id(), detail=detail, plan=plan)


def is_decided(evidence: Evidence) -> bool:
    """Whether neither checker stopped short of an answer."""
    return (evidence.recheck or evidence.verdict).outcome != "inconclusive"


def why_open(evidence: Evidence) -> str | None:
    return (evidence.recheck or evidence.verdict.result()).detail


def evidence_of(
    source: str,
    verdict: Verdict,
    note: bytes | None,
    recheck_seconds: float | None = None,
    on: Problem | None = None,
) -> Evidence:
    """A pass is re-checked as the exact text. Anything else is kept in the terms of its canonical text.

    A plan is `on` a network, and is always kept as it came, so that its ranks go on naming its nodes.
    """
    plan = Placed(on, charges(parse(source, on.adversary), on.adversary, on.network)) if on else None
    if verdict.outcome is Outcome.VERIFIED:
        record = record_of(source, verdict, note, plan)
        return Evidence(record, recheck_within(record, recheck_seconds))
    if plan:
        return Evidence(record_of(source, verdict, note, plan), None)
    form = canonical(parse(source, verdict.model))
    if not form.readable:  # It is past a limit of the language, though the text is not.
        return Evidence(record_of(source, verdict, note), None)
    if verdict.trace is not None:
        verdict = replace(verdict, trace=form.trace_to_canonical(verdict.trace))
    return Evidence(record_of(form.text, verdict, note), None)


def _require_memory(verdict: Verdict) -> None:
    """A machine that gives less than the check's limit allows has said nothing of the protocol."""
    if verdict.reason is Reason.MEMORY_LIMIT and verdict.detail.endswith(NO_MEMORY):
        raise Unable(verdict.detail)


_passes: dict[tuple[Protocol, Faults], Verdict] = {}
"""The latest of this process, and of the one that it was forked from."""


def remembered_check(protocol: Protocol, faults: Faults, **options: Any) -> Verdict:
    """The search's checker. A pass that took nothing from the search but limits need not be repeated."""
    verdict = check(protocol, faults, **options)
    if verdict.outcome is Outcome.VERIFIED and options.keys() <= {"seconds", "max_states"}:
        _passes[protocol, faults] = verdict
        for older in list(_passes)[:-MOST_PASSES]:
            del _passes[older]
    return verdict


def local_evidence(source: str, on: Problem, note: bytes | None) -> Evidence:
    """Of a plan, in the main thread of a child process. It is undecided if it needs shards."""
    protocol = parse(source, on.adversary)
    verdict = _passes.get((protocol, on.adversary)) or check(
        protocol, on.adversary, max_states=LOCAL_STATES, seconds=None, max_bytes=LOCAL_BYTES
    )
    _require_memory(verdict)
    if verdict.reason is Reason.ERROR:
        raise ChildFailed(verdict.detail)
    return evidence_of(source, verdict, note, RECHECK_SECONDS, on)


async def _unless_refuted(
    sharded: Awaitable[Verdict], lookout: Awaitable[Evidence | None]
) -> Verdict | Evidence:
    """The shards' verdict, or a violation that `lookout` finds sooner. They go on without it if it dies."""
    checking, looking = asyncio.ensure_future(sharded), asyncio.ensure_future(lookout)
    both: list[asyncio.Future[Any]] = [checking, looking]
    try:
        await asyncio.wait(both, return_when=asyncio.FIRST_COMPLETED)
        with contextlib.suppress(ChildFailed):
            if not checking.done() and (found := looking.result()):
                return found
        return await checking
    finally:
        checking.cancel()
        looking.cancel()
        await asyncio.gather(*both, return_exceptions=True)


class _Fills:
    """The tries of one check that ended with a full shard.

    That says something of the protocol only if the check had the room of all the hosts that it can have.
    """

    def __init__(self, reservation: Reservation) -> None:
        self._reservation, self._count, self._pause = reservation, 0, RETRY_SECONDS
        self._short = 0
        """The latest tries in a row in which a host did not stay, though it was lent."""

    async def is_final(self, last: Progress) -> bool:
        """If not, it returns once it has the hosts for another try."""
        reservation, stayed = self._reservation, last.stayed if last.shards else self._reservation.kept
        if await reservation.has_had_all(stayed):
            return True
        self._count += 1
        if missing := set(reservation.kept) - set(stayed):
            reservation.shun(missing | (set(reservation.ask.shunned) - set(stayed)))
        self._short = self._short + 1 if missing else 0
        if self._short > QUICK_FILLS:
            await self._rest(len(stayed))
            reservation.waits_for_all = False
        await reservation.borrow_more(hopeful=self._count == 1)
        return False

    async def _rest(self, stayed: int) -> None:
        workers, shunned = await self._reservation.count_workers(), len(self._reservation.ask.shunned)
        short = f"only {stayed} of {stayed + shunned} workers stay in it"
        gone = ", ".join(self._reservation.ask.shunned[:3]) + ", ..." * (shunned > 3)
        why = f"it fills its shards, and {short}: is {gone} cut off, or short of memory?"
        if 2 * shunned > workers:  # This worker may be the one that is cut off.
            raise Unable(why)
        await self._reservation.rest(self._pause, why)
        self._pause = min(2 * self._pause, LONGEST_RETRY_SECONDS)


class Prover:
    """Proves texts for one worker."""

    def __init__(
        self, worker: str, host: ShardHost, coordinator: CoordinatorClient, offload: Offload
    ) -> None:
        self.offload = offload
        self._worker, self._host, self._coordinator = worker, host, coordinator

    async def quick_evidence(self, source: str, model: Model, note: bytes | None) -> Evidence | None:
        """For a short text that is likely to pass. None if it fails, or takes longer."""

        def compute() -> Evidence | None:
            verdict = check(parse(source, model), model, seconds=QUICK_SECONDS)
            if verdict.outcome is not Outcome.VERIFIED:
                return None
            second = recheck_of(record := record_of(source, verdict, note), QUICK_SECONDS)
            return None if second.outcome == "inconclusive" else Evidence(record, second)

        return await self.offload.on_thread(compute)

    async def evidence(
        self,
        source: str,
        under: Model | Problem,
        note: bytes | None,
        reduce: Reduction = Reduction.FULL,
        max_states: int | None = None,
        shards: int | None = None,
        nice: int = 0,
        local: bool = False,
        recheck_seconds: float | None = RECHECK_SECONDS,
    ) -> Evidence:
        """Raises ChildFailed if a checker crashes. A `local` one stops where it would move to shards.

        A plan is proved `under` its problem, which has its ranks.
        """
        model: Faults
        if isinstance(under, Problem):
            on, model = under, await self.offload.on_thread(lambda: under.adversary)
        else:
            on, model = None, under
        gauge = pace.current().gauge = pace.Gauge()

        def search(progress: Callable[..., None] | None = None) -> Verdict:
            most = min(max_states or LOCAL_STATES, LOCAL_STATES)
            verdict = check(
                parse(source, model),
                model,
                reduce=reduce,
                max_states=most,
                seconds=None,
                max_bytes=LOCAL_BYTES,
                progress=progress,
            )
            lift_cpu_limit()
            return verdict

        def violation() -> Evidence | None:
            return conclude(verdict) if (verdict := search()).outcome is Outcome.FAILED else None

        def locally() -> Evidence:
            verdict = search(gauge.checking)
            _require_memory(verdict)
            if local and verdict.reason is Reason.ERROR:
                raise ChildFailed(verdict.detail)
            return conclude(verdict)

        def conclude(verdict: Verdict) -> Evidence:
            (gauge.rechecking if verdict.outcome is Outcome.VERIFIED else gauge.checking)(verdict.states)
            return evidence_of(source, verdict, note, recheck_seconds, on)

        @cache
        def reservation() -> Reservation:
            job = pace.current().job
            subject = draft_job(parse(source, model), model, reduce, job).subject
            return Reservation(
                self._coordinator, BorrowHosts(self._worker, shards or ALL_HOSTS, job, subject)
            )

        if shards is None:
            gauge.checking(0)
            here = self.offload.in_child("check", locally, Evidence, nice, None if local else LOCAL_SECONDS)
            if evidence := await (here if local else self._unless_on_shards(here, reservation)):
                reason = evidence.verdict.result().reason
                capped = reason == Reason.STATE_LIMIT and (max_states is None or max_states > LOCAL_STATES)
                if local or not (capped or reason is Reason.MEMORY_LIMIT):
                    return evidence
        with pace.current().delegated():
            sharded = self._on_shards(parse(source, model), model, reduce, max_states, reservation())
            if shards is None:
                verdict = await sharded
            else:  # Shards search wide, and can fill long before they meet what one process finds at once.
                lookout = self.offload.in_child("check", violation, Evidence | None, nice, LOCAL_SECONDS)
                if isinstance(first := await _unless_refuted(sharded, lookout), Evidence):
                    return first
                verdict = first
        if verdict.reason is Reason.LOST:  # Another worker may reach them, or be reached.
            raise Unable(f"its shards were lost: {verdict.detail}")
        return await self.offload.in_child("recheck", lambda: conclude(verdict), Evidence)

    async def _unless_on_shards(
        self, here: Awaitable[Evidence], reservation: Callable[[], Reservation]
    ) -> Evidence | None:
        """None if its time is up, or an earlier try has moved it to shards, which would not wait for this."""
        checking = asyncio.ensure_future(here)

        async def await_shards() -> None:
            await asyncio.sleep(timing.RENEW_RESERVATION)
            while not await reservation().has_shards():
                await asyncio.sleep(timing.RENEW_RESERVATION)

        seeking = asyncio.create_task(await_shards())
        either: list[asyncio.Future[Any]] = [checking, seeking]
        try:
            await asyncio.wait(either, return_when=asyncio.FIRST_COMPLETED)
            return checking.result() if checking.done() else seeking.result()
        except OutOfTime:
            return None
        finally:
            checking.cancel()
            seeking.cancel()

    async def _on_shards(
        self,
        protocol: Protocol,
        model: Faults,
        reduce: Reduction,
        max_states: int | None,
        reservation: Reservation,
    ) -> Verdict:
        async def try_until_final() -> Verdict:
            fills, pause = _Fills(reservation), RETRY_SECONDS
            while True:
                verdict, last = await self._direct(protocol, model, reduce, max_states, reservation)
                _require_memory(verdict)
                if verdict.reason is Reason.CANCELLED:
                    # Being displaced by another director says nothing of the protocol. Whichever of the two
                    # no longer holds the job is told so meanwhile, or hears no coordinator and waits.
                    await asyncio.sleep(pause)
                    await reservation.borrow()
                    pause = min(2 * pause, LONGEST_RETRY_SECONDS)
                elif verdict.reason is not Reason.MEMORY_LIMIT or await fills.is_final(last):
                    return verdict

        await reservation.borrow()
        return await reservation.renewed_during(try_until_final())

    async def _direct(
        self,
        protocol: Protocol,
        model: Faults,
        reduce: Reduction,
        max_states: int | None,
        reservation: Reservation,
    ) -> tuple[Verdict, Progress]:
        """One try on the hosts that are lent, and how it stood at its end."""
        its_pace, last = pace.current(), Progress()

        def note(progress: Progress) -> None:
            nonlocal last
            its_pace.advance(PROGRESS_SECONDS * (progress.states > last.states))
            its_pace.progress, last = progress.to_json(), progress

        async def had_all(progress: Progress) -> bool:
            return await reservation.has_had_all(progress.stayed)

        verdict = await self._host.check(
            lambda: reservation.hosts,
            protocol,
            model,
            reduce=reduce,
            max_states=max_states,
            progress=note,
            owner=reservation.ask.job,
            apart=self.offload.in_child,
            even=bool(reservation.ask.shunned),  # Such a try may be its last, though it has not had all.
            had_all=had_all,
            appointment=its_pace.handed,
            stands_for=reservation.stands_for,
        )
        return verdict, last
