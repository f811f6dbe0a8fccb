"""Gathering the evidence on one text: the exhaustive check, here or on shards, then the re-check.

It decides nothing. The ledger compares the two results, and only it can call the text proven.
"""

import asyncio
import contextlib
import signal
from collections.abc import Iterator
from dataclasses import replace
from typing import Any, NoReturn

from rbfoundry.catalog.records import Evidence, RecheckRecord, VerdictRecord, pack_body
from rbfoundry.check import check
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Outcome, Reason, Verdict
from rbfoundry.language.canonical import canonical
from rbfoundry.language.parse import parse
from rbfoundry.net import timing
from rbfoundry.net.clients import CoordinatorClient
from rbfoundry.net.messages import BorrowHosts
from rbfoundry.net.transport import Unreachable
from rbfoundry.recheck import build_id, recheck
from rbfoundry.shard.progress import Progress
from rbfoundry.worker import pace
from rbfoundry.worker.offload import Offload, Unable
from rbfoundry.worker.shards.host import PROGRESS_SECONDS, ShardHost

LOCAL_STATES = 4_000_000
LOCAL_BYTES = 512 << 20
"""A check that passes either limit moves to shards."""
RECHECK_SECONDS = 600.0
"""Of CPU time."""
QUICK_SECONDS = 0.05
"""A short text is first proved for this long in the worker itself: a fork takes longer than its proof."""
SHARDED_ATTEMPTS = 3
RETRY_SECONDS, LONGEST_RETRY_SECONDS = 2.0, 60.0
ALL_HOSTS = 4096


def record_of(source: str, verdict: Verdict, note: bytes | None) -> VerdictRecord:
    outcome: Any = verdict.outcome.value
    return VerdictRecord(
        verdict.key, verdict.model, source, outcome, verdict.build, pack_body(verdict.to_json()), note
    )


def recheck_of(record: VerdictRecord, seconds: float | None = None) -> RecheckRecord:
    source, model = record.source, record.model
    result = recheck(source, model.n, model.liars, model.crashes, model.uniform, seconds=seconds)
    detail = result.violation or result.reason
    return RecheckRecord(
        record.key, source, result.outcome, result.build, result.messages, result.steps, detail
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
        return RecheckRecord(record.key, record.source, "inconclusive", build_id(), detail=detail)


def is_decided(evidence: Evidence) -> bool:
    """Whether neither checker stopped short of an answer."""
    return (evidence.recheck or evidence.verdict).outcome != "inconclusive"


def evidence_of(
    source: str, verdict: Verdict, note: bytes | None, recheck_seconds: float | None = None
) -> Evidence:
    """A pass is re-checked as the exact text. Anything else is kept in the terms of its canonical text."""
    if verdict.outcome is Outcome.VERIFIED:
        record = record_of(source, verdict, note)
        return Evidence(record, recheck_within(record, recheck_seconds))
    form = canonical(parse(source, verdict.model))
    if not form.readable:  # It is past a limit of the language, though the text is not.
        return Evidence(record_of(source, verdict, note), None)
    if verdict.trace is not None:
        verdict = replace(verdict, trace=form.trace_to_canonical(verdict.trace))
    return Evidence(record_of(form.text, verdict, note), None)


class Prover:
    """Proves texts for one worker. `progress` describes the sharded check that it directs, if any."""

    def __init__(
        self, worker: str, host: ShardHost, coordinator: CoordinatorClient, offload: Offload
    ) -> None:
        self.offload = offload
        self.progress: dict[str, Any] = {}
        self._worker, self._host, self._coordinator = worker, host, coordinator
        self._directing = asyncio.Lock()

    async def quick_evidence(self, source: str, model: Model) -> Evidence | None:
        """For a text that the search has passed within one of its own steps. None if it takes longer."""

        def compute() -> Evidence | None:
            verdict = check(parse(source, model), model, seconds=QUICK_SECONDS)
            if verdict.outcome is not Outcome.VERIFIED:
                return None
            second = recheck_of(record := record_of(source, verdict, b""), QUICK_SECONDS)
            return None if second.outcome == "inconclusive" else Evidence(record, second)

        return await self.offload.on_thread(compute)

    async def evidence(
        self,
        source: str,
        model: Model,
        note: bytes | None,
        reduce: Reduction = Reduction.FULL,
        max_states: int | None = None,
        shards: int | None = None,
        nice: int = 0,
        local: bool = False,
        recheck_seconds: float | None = RECHECK_SECONDS,
    ) -> Evidence:
        """Raises ChildFailed if a checker crashes. A `local` one stops where it would move to shards."""

        def locally() -> Evidence:
            most = min(max_states or LOCAL_STATES, LOCAL_STATES)
            protocol = parse(source, model)
            verdict = check(
                protocol, model, reduce=reduce, max_states=most, seconds=None, max_bytes=LOCAL_BYTES
            )
            return evidence_of(source, verdict, note, recheck_seconds)

        if shards is None:
            evidence = await self.offload.in_child("check", locally, Evidence, nice)
            reason = evidence.verdict.result().reason
            capped = reason == Reason.STATE_LIMIT and (max_states is None or max_states > LOCAL_STATES)
            if local or not (capped or reason == Reason.MEMORY_LIMIT):
                return evidence
        with pace.current().delegated():
            async with self._directing:
                verdict = await self._on_shards(source, model, reduce, max_states, shards or ALL_HOSTS)
        if verdict.reason is Reason.LOST:
            raise Unable(f"its shards were lost: {verdict.detail}")
        return await self.offload.in_child(
            "recheck", lambda: evidence_of(source, verdict, note, recheck_seconds), Evidence
        )

    def _note_progress(self, progress: Progress) -> None:
        pace.current().advance(PROGRESS_SECONDS * (progress.states > self.progress.get("states", 0)))
        self.progress.update(progress.to_json())

    async def _on_shards(
        self, source: str, model: Model, reduce: Reduction, max_states: int | None, most: int
    ) -> Verdict:
        hosts = await self._borrow(most)

        async def renew() -> None:
            while True:
                await asyncio.sleep(timing.RENEW_LOAN)
                hosts[:] = await self._borrow(most)

        renewing = asyncio.create_task(renew())
        try:
            losses, pause = 0, RETRY_SECONDS
            while True:
                verdict = await self._host.check(
                    lambda: list(hosts),
                    parse(source, model),
                    model,
                    reduce=reduce,
                    max_states=max_states,
                    progress=self._note_progress,
                )
                losses += verdict.reason is Reason.LOST
                if verdict.reason not in (Reason.LOST, Reason.CANCELLED) or losses == SHARDED_ATTEMPTS:
                    return verdict
                # Being displaced by another director says nothing of the protocol. Whichever of the two no
                # longer holds the job is told so meanwhile, and the other carries on with the same shards.
                await asyncio.sleep(pause)
                pause = min(2 * pause, LONGEST_RETRY_SECONDS)
        finally:
            renewing.cancel()
            self.progress.clear()

    async def _borrow(self, most: int) -> list[str]:
        """Hosts are lent for a few seconds at a time, so none stays lent to a worker that has gone."""
        while True:
            with contextlib.suppress(Unreachable):
                hosts: list[str] = await self._coordinator.call(
                    BorrowHosts(self._worker, most), list[str], 2.0
                )
                if hosts:
                    return hosts
                await asyncio.sleep(0.5)
