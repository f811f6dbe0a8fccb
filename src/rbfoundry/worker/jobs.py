"""A worker's jobs: live runs, engineers' checks, proofs to redo, and audits.

Each saves its result, or is handed back so that another worker may try.
"""

import logging
import secrets
import shutil
import time
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Literal, assert_never

from rbfoundry import api
from rbfoundry.catalog import admission
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import (
    AnyJob,
    AuditJob,
    CheckJob,
    Evidence,
    LiveJob,
    ReproveJob,
    VerdictRecord,
    pack_body,
    unpack_body,
)
from rbfoundry.check import build_id
from rbfoundry.coordinator.backlog import is_background
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Reason, Verdict
from rbfoundry.language.canonical import canonical
from rbfoundry.language.parse import parse
from rbfoundry.net.messages import Setback
from rbfoundry.proof.prove import judge
from rbfoundry.recheck import Recheck
from rbfoundry.worker.apart import Apart, ChildFailed, NoChild
from rbfoundry.worker.proving import Prover, recheck_of
from rbfoundry.worker.session import LeaseOver, Session

AUDIT_SECONDS = 60.0
LIVE_BYTES = 64 << 20
"""With less free than this, a run that did not finish is put down to the disk."""
LIVE_NICENESS = 5
"""On top of the worker's. A run is many processes, which would crowd out the searches on a small machine."""
_LIVE_OUTCOMES: dict[str, Literal["confirmed", "violated", "inconclusive"]] = {
    "confirmed": "confirmed",
    "violated": "violated",
}
_log = logging.getLogger(__name__)


class _Unable(Exception):
    """This worker cannot do the job, for a reason that says nothing of the job."""


async def do(
    job: AnyJob, final: tuple[Setback, ...], session: Session, prover: Prover, folder: Path
) -> Setback | None:
    """Returns None once a result is saved. A live run or a check saves a `final` setback as its result."""
    try:
        await _do(job, final, session, prover, folder)
    except LeaseOver:
        raise
    except Exception as error:
        _log.exception("a job failed, and is handed back", extra={"job": job.id})
        return _setback(error)
    return None


def _setback(error: Exception) -> Setback:
    return "unable" if isinstance(error, _Unable | NoChild | OSError | MemoryError) else "crashed"


async def _do(
    job: AnyJob, final: tuple[Setback, ...], session: Session, prover: Prover, folder: Path
) -> None:
    match job:
        case LiveJob():
            await _run_live(job, final, session, prover.apart, folder)
        case CheckJob():
            await _check(job, final, session, prover)
        case ReproveJob():
            evidence = [await prover.evidence(job.source, model, note=b"") for model in job.models]
            await session.write(c.Offer(session.stamp, tuple(evidence), job.id))
        case AuditJob():
            await _audit(job, session, prover.apart)
        case _:
            assert_never(job)


async def _run_live(
    job: LiveJob, final: tuple[Setback, ...], session: Session, apart: Apart, folder: Path
) -> None:
    from rbfoundry.live import prune_runs, run_live_async  # Most workers never need it.

    seed = secrets.randbelow(2**31)
    folder = folder / "live" / f"{job.key[:16]}-{seed}"
    try:
        folder.mkdir(parents=True, exist_ok=True)
        (folder / "protocol.rbp").write_text(job.source, encoding="utf-8")  # A full disk shows at once.
        result = await run_live_async(
            job.source, job.model, seed=seed, folder=folder, blind=True, nice=LIVE_NICENESS
        )
        report = result.to_json()
        if result.outcome == "unfinished" and shutil.disk_usage(folder).free < LIVE_BYTES:
            raise _Unable(f"the disk is full, and {result.reason}")
    except Exception as error:  # Somebody may be waiting, so it must end in a result.
        if _setback(error) == "unable" and "unable" not in final:
            shutil.rmtree(folder, ignore_errors=True)
            raise
        _log.exception("a live run failed", extra={"key": job.key})
        report = {"outcome": "unfinished", "reason": str(error)}
    outcome = _LIVE_OUTCOMES.get(report["outcome"], "inconclusive")
    run = api.LiveRun(outcome, session.stamp.worker, str(folder), time.time(), report)
    await session.write(c.SaveLive(session.stamp, job.key, job.attempt, run))
    await apart.on_thread(partial(prune_runs, folder.parent))


async def _check(job: CheckJob, final: tuple[Setback, ...], session: Session, prover: Prover) -> None:
    """Whatever goes wrong, the engineer gets an answer in the end: inconclusive, with the reason."""
    question = job.question
    source, model = question.source, Model.parse(question.n, question.fault)
    reduce = Reduction(question.reduce or Reduction.FULL)
    try:
        evidence = await prover.evidence(source, model, None, reduce, question.max_states, question.shards)
        body = await prover.apart.in_child("replay", partial(_for_caller, source, evidence), bytes)
        await session.write(c.SaveCheck(session.stamp, job.id, body, evidence))
    except (ChildFailed, InputError, OSError, MemoryError) as error:
        if _setback(error) not in final:
            raise
        nothing = Verdict(Reason.ERROR, "", model, 0, None, 0, reduce, build_id(), detail=str(error))
        await session.write(c.SaveCheck(session.stamp, job.id, pack_body(nothing.to_json()), None))


def _for_caller(source: str, evidence: Evidence) -> bytes:
    """The verdict with the re-checker's word on it, or with its trace replayed in the terms of `source`."""
    verdict, second = Verdict.from_json(unpack_body(evidence.verdict.body)), evidence.recheck
    if second is not None:
        verdict = judge(
            verdict,
            Recheck(second.outcome, None, second.messages, second.steps, second.detail or "", second.build),
        )
    elif verdict.trace is not None:
        protocol = parse(source, verdict.model)
        verdict = replace(verdict, trace=canonical(protocol).trace_from_canonical(verdict.trace))
        if flaw := verdict.flaw(protocol):
            verdict = verdict.doubted(Reason.ERROR, flaw)
    return pack_body(verdict.to_json())


async def _audit(job: AuditJob, session: Session, apart: Apart) -> None:
    records: list[tuple[int, VerdictRecord]] = []
    position = job.start
    while position < job.end:
        page = await session.catalog.query(c.ReadVerdicts(position, job.end - position, "trusted"))
        records += page.verdicts
        position = page.next

    def examine() -> tuple[c.Finding, ...]:
        return tuple(finding for position, record in records if (finding := audit_verdict(position, record)))

    findings = await apart.in_child(
        "audit", examine, tuple[c.Finding, ...], nice=19 if is_background(job) else 0
    )
    await session.write(c.SaveAudit(session.stamp, job.audit, job.start, job.end, findings))


def audit_verdict(position: int, record: VerdictRecord) -> c.Finding | None:
    """Replay a failure, or decide a pass again. None for a failure that is as it says."""
    if problem := admission.problem_in_depth(record):
        return c.Finding(position, problem=problem)
    return c.Finding(position, recheck_of(record, AUDIT_SECONDS)) if record.outcome == "verified" else None
