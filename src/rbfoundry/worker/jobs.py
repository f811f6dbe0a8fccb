"""A worker's jobs: proofs, resizing, polish, live runs, engineers' checks and audits.

Each saves its result, or is handed back so that another worker may try.
"""

import asyncio
import logging
import secrets
import shutil
import time
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any, Literal, assert_never

from msgspec import structs

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import (
    AuditJob,
    CellJob,
    CheckJob,
    Evidence,
    LiveJob,
    PolishJob,
    ProveJob,
    ReproveJob,
    ResizeJob,
    VerdictRecord,
    is_background,
    pack_body,
)
from rbfoundry.catalog.verdicts import admission
from rbfoundry.check import build_id
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Reason, Verdict
from rbfoundry.language.canonical import canonical
from rbfoundry.language.parse import parse
from rbfoundry.language.resize import resized, savings
from rbfoundry.net import timing
from rbfoundry.net.messages import Find, JobOrder, JobReport, Setback
from rbfoundry.proof.prove import judge
from rbfoundry.recheck import Recheck
from rbfoundry.search.tidy import shortened
from rbfoundry.worker.offload import ChildFailed, Offload, OutOfTime, Unable
from rbfoundry.worker.proving import Prover, recheck_of
from rbfoundry.worker.session import LeaseOver, Session

AUDIT_SECONDS = 60.0
LIVE_BYTES = 64 << 20
"""With less free than this, a run that did not finish is put down to the disk."""
SPARE_NICENESS = 19
"""For what nobody waits for."""
_LIVE_OUTCOMES: dict[str, Literal["confirmed", "violated", "inconclusive"]] = {
    "confirmed": "confirmed",
    "violated": "violated",
}
_log = logging.getLogger(__name__)


async def do(order: JobOrder, session: Session, prover: Prover, folder: Path) -> JobReport:
    """A setback that the order calls `final` becomes the job's result."""
    job, done = order.job, JobReport(order.handed, done=True)
    nice = 0 if order.awaited else SPARE_NICENESS
    try:
        match job:
            case ProveJob():
                return structs.replace(done, version=await _prove(job, nice, session, prover))
            case ResizeJob() | PolishJob():
                write = partial(_resize, job) if isinstance(job, ResizeJob) else partial(_polish, job)
                cpu_seconds = timing.CARRY_CPU + (job.seconds if isinstance(job, PolishJob) else 0)
                finds = await prover.offload.in_child("rewriting", write, tuple[Find, ...], nice, cpu_seconds)
                return structs.replace(done, finds=finds)
            case LiveJob():
                await _run_live(job, order.final, nice, session, prover.offload, folder)
            case CheckJob():
                await _check(job, order.final, session, prover)
            case ReproveJob():
                evidence = [await prover.evidence(job.source, model, note=b"") for model in job.models]
                await session.write(c.Offer(session.stamp, tuple(evidence), job.id))
            case AuditJob():
                await _audit(job, session, prover.offload)
            case _:
                assert_never(job)
    except LeaseOver:
        raise
    except Exception as error:
        _log.exception("a job failed", extra={"job": job.id})
        if not (
            isinstance(job, CellJob) and (isinstance(error, OutOfTime) or _setback(error) in order.final)
        ):
            return structs.replace(done, setback=_setback(error))
    return done


def _setback(error: Exception) -> Setback:
    return "unable" if isinstance(error, Unable | OSError | MemoryError) else "crashed"


async def _prove(job: ProveJob, nice: int, session: Session, prover: Prover) -> int:
    """Returns the version of the catalog that holds the result."""

    async def prove(model: Model) -> Evidence:
        quick = await prover.quick_evidence(job.source, model) if job.quick else None
        return quick or await prover.evidence(job.source, model, b"", nice=nice, cpu_seconds=job.cpu_seconds)

    proofs = [asyncio.ensure_future(prove(model)) for model in job.models]
    evidence = []
    try:
        for proof in asyncio.as_completed(proofs):
            evidence.append(piece := await proof)
            if piece.recheck is None or piece.recheck.outcome != "verified":
                evidence = [piece]  # A failure is kept under its canonical text, and an offer has one text.
                break
    finally:
        for proof in proofs:
            proof.cancel()
    offer = c.Offer(
        session.stamp, tuple(evidence), None, job.grown, savings(parse(job.source, job.models[0]))
    )
    return (await session.write(offer)).version


def _resize(job: ResizeJob) -> tuple[Find, ...]:
    size = job.models[0].n
    ways = ((way, n) for source, n in job.sources for way in resized(source, n, job.models))
    return tuple(Find(way.source, way.messages, way.steps, grown=n < size) for way, n in ways)


def _polish(job: PolishJob) -> tuple[Find, ...]:
    text = shortened(job.source, job.models, job.seconds, secrets.randbits(32))
    return (Find(text.source, text.messages, text.steps, checked=True),) if text else ()


async def _run_live(
    job: LiveJob, final: tuple[Setback, ...], nice: int, session: Session, offload: Offload, folder: Path
) -> None:
    from rbfoundry.live import prune_runs, run_live  # It takes 75 ms to load, and `--first` does without.

    seed = secrets.randbelow(2**31)
    folder = folder / "live" / f"{job.key[:16]}-{seed}"

    def run() -> dict[str, Any]:
        return run_live(job.source, job.model, seed=seed, folder=folder, blind=True).to_json()

    try:
        folder.mkdir(parents=True, exist_ok=True)
        (folder / "protocol.rbp").write_text(job.source, encoding="utf-8")  # A full disk shows at once.
        report = await offload.in_child("live run", run, dict[str, Any], nice)
        if report["outcome"] == "unfinished" and shutil.disk_usage(folder).free < LIVE_BYTES:
            raise Unable(f"the disk is full, and {report['reason']}")
    except asyncio.CancelledError:
        shutil.rmtree(folder, ignore_errors=True)
        raise
    except Exception as error:  # Somebody may be waiting, so it must end in a result.
        if _setback(error) == "unable" and "unable" not in final:
            shutil.rmtree(folder, ignore_errors=True)
            raise
        _log.exception("a live run failed", extra={"key": job.key})
        report = {"outcome": "unfinished", "reason": str(error)}
    outcome = _LIVE_OUTCOMES.get(report["outcome"], "inconclusive")
    result = api.LiveRun(outcome, session.stamp.worker, str(folder), time.time(), report)
    # Once it has a result, which may be a violation, that is saved even if the job is taken away.
    saving = asyncio.ensure_future(session.write(c.SaveLive(session.stamp, job.key, job.attempt, result)))
    saving.add_done_callback(lambda _: saving.cancelled() or saving.exception())
    await asyncio.gather(asyncio.shield(saving), offload.on_thread(partial(prune_runs, folder.parent)))


async def _check(job: CheckJob, final: tuple[Setback, ...], session: Session, prover: Prover) -> None:
    """Whatever goes wrong, the engineer gets an answer in the end: inconclusive, with the reason."""
    question = (await session.catalog.query(c.GetCheck(job.id))).question  # An order comes without the text.
    source, model = question.source, Model.parse(question.n, question.fault)
    reduce = Reduction(question.reduce or Reduction.FULL)
    try:
        evidence = await prover.evidence(source, model, None, reduce, question.max_states, question.shards)
        body = await prover.offload.in_child("replay", partial(_for_caller, source, evidence), bytes)
        await session.write(c.SaveCheck(session.stamp, job.id, body, evidence))
    except (ChildFailed, InputError, OSError, MemoryError) as error:
        if _setback(error) not in final:
            raise
        nothing = Verdict(Reason.ERROR, "", model, 0, None, 0, reduce, build_id(), detail=str(error))
        await session.write(c.SaveCheck(session.stamp, job.id, pack_body(nothing.to_json()), None))


def _for_caller(source: str, evidence: Evidence) -> bytes:
    """The verdict with the re-checker's word on it, or with its trace replayed in the terms of `source`."""
    verdict, second = evidence.verdict.result(), evidence.recheck
    if second is not None:
        verdict = judge(
            verdict,
            Recheck(second.outcome, None, second.messages, second.steps, second.detail or "", second.build),
        )
    elif verdict.trace is not None:
        protocol = parse(source, verdict.model)
        if evidence.verdict.source != source:
            verdict = replace(verdict, trace=canonical(protocol).trace_from_canonical(verdict.trace))
        if flaw := verdict.flaw(protocol):
            verdict = verdict.doubted(Reason.ERROR, flaw)
    return pack_body(verdict.to_json())


async def _audit(job: AuditJob, session: Session, offload: Offload) -> None:
    records: list[tuple[int, VerdictRecord]] = []
    position = job.start
    while position < job.end:
        page = await session.catalog.query(c.ReadVerdicts(position, job.end - position, "trusted"))
        records += page.verdicts
        position = page.next

    def examine() -> tuple[c.Finding, ...]:
        return tuple(finding for position, record in records if (finding := audit_verdict(position, record)))

    findings = await offload.in_child(
        "audit", examine, tuple[c.Finding, ...], nice=SPARE_NICENESS if is_background(job) else 0
    )
    await session.write(c.SaveAudit(session.stamp, job.audit, job.start, job.end, findings))


def audit_verdict(position: int, record: VerdictRecord) -> c.Finding | None:
    """Replay a failure, or decide a pass again. None for a failure that is as it says."""
    if problem := admission.problem_in_depth(record):
        return c.Finding(position, problem=problem)
    return c.Finding(position, recheck_of(record, AUDIT_SECONDS)) if record.outcome == "verified" else None
