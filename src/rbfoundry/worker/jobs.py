"""A worker's jobs: tasks, proofs, resizing, polish, live runs, engineers' checks and audits.

Each saves its result, or is handed back so that another worker may try. A result is never made of a failure
to work: only the coordinator gives a job up (coordinator/retries.py).
"""

import asyncio
import logging
import secrets
import shutil
import time
from dataclasses import replace
from functools import partial
from itertools import accumulate
from pathlib import Path
from typing import assert_never

from msgspec import msgpack, structs

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.outdated import as_it_was_read, is_outdated
from rbfoundry.catalog.records import (
    AuditJob,
    CheckJob,
    Evidence,
    LiveJob,
    OffersJob,
    PolishJob,
    PrepareJob,
    ProveJob,
    ReproveJob,
    ResizeJob,
    TaskJob,
    VerdictRecord,
    is_background,
    pack_body,
    size_of,
)
from rbfoundry.catalog.verdicts import admission
from rbfoundry.check import build_id
from rbfoundry.cluster.messages import JobOrder, JobReport
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Reason, Verdict
from rbfoundry.language.canonical import canonical
from rbfoundry.language.parse import parse
from rbfoundry.ledger.application import FORMAT_VERSION
from rbfoundry.proof.prove import judge
from rbfoundry.recheck import Recheck
from rbfoundry.system import template, timeouts
from rbfoundry.worker import offers, pace, preparing, rewriting
from rbfoundry.worker.indexing import index
from rbfoundry.worker.offload import Offload, Refusal, Unable, setback_of
from rbfoundry.worker.proving import RECHECK_SECONDS, Prover, is_decided, recheck_within, why_open
from rbfoundry.worker.session import LeaseOver, Session
from rbfoundry.worker.tasks import Kept, Task

AUDIT_SECONDS = 60.0
"""Of CPU time, for each re-check."""
AUDIT_BYTES = 1 << 20
"""A finding holds its whole text, so one command has those of at most this much text, or of one verdict."""
SPARE_NICENESS = 19
"""For what nobody waits for."""
STILL_SECONDS = 6.0
"""A live run that has had no CPU time for this long is begun again on new processes, which costs a second."""
_log = logging.getLogger(__name__)


async def do(order: JobOrder, session: Session, prover: Prover, folder: Path, kept: Kept) -> JobReport:
    job, done = order.job, JobReport(order.handed, done=True)
    nice = 0 if order.awaited else SPARE_NICENESS
    try:
        match job:
            case CheckJob():
                await _check(job, order.give_up, session, prover)
            case OffersJob():
                await offers.examine(job, order.give_up, session, prover)
            case PrepareJob():
                await preparing.prepare(job, order.give_up, session, prover.offload)
            case _ if order.give_up:
                return structs.replace(done, undecided=True, why=order.give_up)
            case ProveJob():
                saved = await index(job, nice, session, prover)
                version, is_proven = saved.receipt.version, saved.receipt.proven
                return structs.replace(
                    done, version=version, undecided=not saved.is_decided, is_proven=is_proven
                )
            case TaskJob():
                return structs.replace(done, turns=await Task(job, session, prover.offload, kept).run())
            case ResizeJob():
                version, too_large = await rewriting.resize(job, nice, session, prover)
                return structs.replace(done, version=version, finds=too_large)
            case PolishJob():
                return structs.replace(done, finds=await rewriting.polish(job, nice, session, prover))
            case LiveJob():
                await _run_live(job, nice, session, prover.offload, folder)
            case ReproveJob():
                await index(job, 0, session, prover)
            case AuditJob():
                await _audit(job, session, prover.offload)
            case _:
                assert_never(job)
    except LeaseOver:
        raise
    except Exception as error:
        setback, why = setback_of(error), str(error)[:300] or repr(error)
        if setback == "crashed" and not isinstance(error, Refusal):
            _log.exception("a job failed", extra={"job": job.id})
        else:
            _log.warning("a job could not be finished here", extra={"job": job.id, "why": why})
        return structs.replace(done, setback=setback, why=why)
    return done


async def _run_live(job: LiveJob, nice: int, session: Session, offload: Offload, folder: Path) -> None:
    seed, seconds = secrets.randbelow(2**31), timeouts.LIVE_RUN * 2 ** session.overruns[job.key]
    folder = folder / "live" / f"{job.key[:16]}-{seed}"
    sources = await _texts_of(job, session)
    given = [(text.ranks, sources[text.digest]) for text in job.texts]
    if job.problem.is_threshold:
        name, text = "protocol.rbp", given[0][1]
    else:
        name, text = "network.toml", job.problem.network_text
    request = msgpack.encode((given, job.problem, seed, str(folder.absolute()), seconds))  # a `runner.Job`
    try:
        folder.mkdir(parents=True, exist_ok=True)
        (folder / name).write_text(text, encoding="utf-8")  # A full disk shows at once.
        patience = STILL_SECONDS * 2 ** session.overruns[job.key]
        if (answer := await pace.current().unless_still(_report(request, nice, offload), patience)) is None:
            session.overruns[job.key] += 1
            raise Unable(f"the run stood still for {patience:g} s: one of its processes may be paused")
    except BaseException:
        shutil.rmtree(folder, ignore_errors=True)
        raise
    report = msgpack.decode(answer)
    if report["outcome"] == "unfinished":
        if report["seconds"] >= seconds:
            session.overruns[job.key] += 1
        raise Unable(f"the run did not finish: {report['reason']}")
    report["ledger_format"] = FORMAT_VERSION  # The catalog counts no confirmation by an earlier release.
    if not job.problem.is_threshold:
        report["design"] = job.problem.design
        report["plans"] = [api.LiveRun.placed_name(job.problem.ranks, *plan) for plan in given]
    result = api.LiveRun(report["outcome"], session.stamp.worker, str(folder), time.time(), report)
    # Once it has a result, which may be a violation, that is saved even if the job is taken away.
    saving = asyncio.ensure_future(session.write(_saving(job, session, result)))
    saving.add_done_callback(lambda _: saving.cancelled() or saving.exception())
    await asyncio.shield(saving)


async def _report(request: bytes, nice: int, offload: Offload) -> bytes:
    if (answer := await template.ask(request, nice, pace.current().watching)) is not None:
        return answer
    from rbfoundry.live import runner  # It takes 150 ms to load, and is seldom needed here.

    return await offload.in_child("live run", partial(runner.run_alone, request), bytes, nice)


async def _texts_of(job: LiveJob, session: Session) -> dict[str, str]:
    return await session.texts(text.digest for text in job.texts)


def _saving(job: LiveJob, session: Session, run: api.LiveRun) -> c.SaveLive:
    plans = [text for text in job.texts if text.ranks]
    broken = {
        plan.key for plan in plans for finding in run.report["findings"] if finding["origin"] == plan.ranks[0]
    }
    keys = tuple(sorted({plan.key for plan in plans}))
    return c.SaveLive(session.stamp, job.key, job.attempt, run, keys, tuple(sorted(broken)))


async def _check(job: CheckJob, give_up: str, session: Session, prover: Prover) -> None:
    question = (await session.query(c.GetCheck(job.id))).question  # An order comes without the text.
    source = question.source
    problem = await prover.offload.on_thread(question.problem) if question.network else question.problem()
    (model,) = problem.models
    reduce = Reduction(question.reduce or Reduction.FULL)
    if give_up:
        nothing = Verdict(Reason.ERROR, "", model, 0, None, 0, reduce, build_id(), detail=give_up)
        await session.write(c.SaveCheck(session.stamp, job.id, pack_body(nothing.to_json()), None))
        return
    # What was decided once is decided again, though another release may need more states for it.
    limits = reduce, None if job.redone else question.max_states, question.shards
    seconds = None if job.redone else RECHECK_SECONDS
    under = model if isinstance(model, Model) else problem
    evidence = await prover.evidence(source, under, None, *limits, recheck_seconds=seconds)
    if job.redone and not is_decided(evidence):
        raise Unable(f"it was decided once, but not this time: {why_open(evidence)}")
    body = await prover.offload.in_child("replay", partial(_for_caller, source, evidence), bytes)
    await session.write(c.SaveCheck(session.stamp, job.id, body, evidence))


def _for_caller(source: str, evidence: Evidence) -> bytes:
    """The verdict with the re-checker's word on it, or with its trace replayed in the terms of `source`."""
    verdict, second = evidence.verdict.result(), evidence.recheck
    if second is not None:
        said = Recheck(second.outcome, None, second.messages, second.steps, second.detail or "", second.build)
        if second.plan and second.plan.charges:
            said = said._replace(**second.plan.charges._asdict())
        verdict = judge(verdict, said, evidence.verdict.plan.charges if evidence.verdict.plan else None)
    elif verdict.trace is not None:
        protocol = parse(source, verdict.faults)
        if evidence.verdict.source != source:
            verdict = replace(verdict, trace=canonical(protocol).trace_from_canonical(verdict.trace))
        if flaw := verdict.flaw(protocol):
            verdict = verdict.doubted(Reason.ERROR, flaw)
    return pack_body(verdict.to_json())


async def _audit(job: AuditJob, session: Session, offload: Offload) -> None:
    def examine(records: list[tuple[int, VerdictRecord]]) -> tuple[c.Finding, ...]:
        return tuple(finding for position, record in records if (finding := audit_verdict(position, record)))

    start, nice = job.start, SPARE_NICENESS if is_background(job) else 0
    while start < job.end:
        page = await session.query(c.ReadVerdicts(start, job.end - start, "trusted"))
        sizes = accumulate(size_of(record.source, record.plan) for _, record in page.verdicts)
        count = max(1, sum(size <= AUDIT_BYTES for size in sizes))
        end = page.verdicts[count][0] if count < len(page.verdicts) else page.next
        examined = partial(examine, page.verdicts[:count])
        findings = await offload.in_child("audit", examined, tuple[c.Finding, ...], nice)
        await session.write(c.SaveAudit(session.stamp, job.audit, start, end, findings))
        start = end


def audit_verdict(position: int, record: VerdictRecord) -> c.Finding | None:
    """Replay a failure, or decide a pass again. None for a failure that is as it says.

    A verdict on an earlier reading of its network is held to that reading, since it may serve another file.
    """
    read, plan = record, record.plan
    if plan and is_outdated(record.model, plan.problem):
        read = structs.replace(record, plan=structs.replace(plan, problem=as_it_was_read(plan.problem)))
    if flaw := admission.flaw_in_depth(read):
        return c.Finding(position, flaw=flaw)
    if record.outcome != "verified":
        return None
    recheck = recheck_within(read, AUDIT_SECONDS)
    if plan and recheck.plan:  # The ledger knows a verdict's re-checks by the network that it names.
        recheck = structs.replace(recheck, plan=structs.replace(recheck.plan, problem=plan.problem))
    return c.Finding(position, recheck)
