"""Checks, audits, cancels and the review of doubted proofs, up to format 7."""

from collections.abc import Iterator

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.atlas.proofs import proof_of, proof_stands
from rbfoundry.catalog.records import (
    BACKGROUND_AUDIT,
    CheckJob,
    CheckNumber,
    CheckRecord,
    Text,
    background_kind,
    task_id,
    unpack_verdict,
)
from rbfoundry.catalog.tables import EVERYONE, place
from rbfoundry.catalog.verdicts import sequence
from rbfoundry.catalog.verdicts import standing as verdicts
from rbfoundry.catalog.verdicts.disputes import MAX_LISTED, dispute, is_disputed
from rbfoundry.catalog.work import audits, checked
from rbfoundry.catalog.work.cancels import require_one_meaning
from rbfoundry.catalog.work.checks import cancel_check, is_doubted
from rbfoundry.catalog.work.jobs import dequeue
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Outcome
from rbfoundry.upgrade.earlier import requests
from rbfoundry.upgrade.earlier.protocols import Fronts
from rbfoundry.upgrade.earlier.rows import (
    LiveJob,
    PlansLiveJob,
    ReproveJob,
    Tables,
    enqueue,
)

PAGE_KIB = 512


def submit_check(tables: Tables, job: CheckJob) -> None:
    api.require_name("the check's id", job.id)
    if earlier := tables.checks.get(job.id):
        if earlier.job != job:
            raise api.Conflict(f"the id {job.id} already names a different check")
    else:
        requests.take_slot(tables, job.engineer)
        if tables.format >= 6:
            _number_check(tables, job)
        tables.checks.put(job.id, CheckRecord(job, "queued"))
        enqueue(tables, job)


def _number_check(tables: Tables, job: CheckJob) -> None:
    count, has_earlier = tables.old_check_count.get("") or (0, next(tables.checks.items(), None) is not None)
    tables.old_check_count.put("", (number := count + 1, has_earlier))
    tables.check_numbers.put(job.id, CheckNumber(number, tables.now))
    for owner in EVERYONE, job.engineer:
        tables.numbered_checks.put(f"{owner}/{place(number)}", job.id)


def reopen_check(tables: Tables, record: CheckRecord) -> None:
    """Queue a finished check again. Its engineer did not ask for that, so it counts toward no limit."""
    if has_slot := tables.format < 5:
        tables.load.put(record.job.engineer, tables.load[record.job.engineer] + 1)
        tables.counts.open_requests += 1
    tables.checks.put(record.job.id, CheckRecord(record.job, "queued", has_slot=has_slot))
    redone = tables.format >= 5 and unpack_verdict(record.body).outcome is not Outcome.INCONCLUSIVE
    enqueue(tables, replace(record.job, redone=redone))


def review(tables: Tables) -> None:
    """Queue the next page of what must be proved again, if a review is under way."""
    start, tables.meta.reviewing, size = tables.meta.reviewing, None, 0
    for table, name, record in _records(tables, *start) if start else ():
        if size >= PAGE_KIB:
            tables.meta.reviewing = table, name
            return
        size += _size(record)
        if isinstance(record, CheckRecord):
            if tables.format >= 7:
                checked.note(tables, record)
            if is_doubted(tables, record):
                if tables.format >= 5:
                    tables.relied.put(name, _keys_by_build(tables, record))
                reopen_check(tables, record)
            continue
        if plan := record.proofs[0].problem:
            if not (proof_of(tables, name) or is_disputed(tables, record.proofs[0].key)):
                enqueue(
                    tables, ReproveJob(f"reprove/{name}", record.source, (), plan, record.proofs[0].order)
                )
            continue
        standing = {proof.model for proof in record.proofs if proof_stands(tables, proof)}
        doubted = {proof.model for proof in record.proofs if not is_disputed(tables, proof.key)}
        for model in sorted(model for model in doubted - standing if isinstance(model, Model)):
            enqueue(tables, ReproveJob(requests.reproof_id(name, model), record.source, (model,)))


def _keys_by_build(tables: Tables, check: CheckRecord) -> dict[str, str]:
    """Of every result that the check has had."""
    return (tables.relied.get(check.job.id) or {}) | dict.fromkeys(check.builds, check.key)


def _records(tables: Tables, table: str, start: str) -> Iterator[tuple[str, str, Text | CheckRecord]]:
    if table == "text":
        yield from (("text", digest, text) for digest, text in tables.texts.items(start=start))
        start = ""
    yield from (("check", check_id, check) for check_id, check in tables.checks.items(start=start))


def _size(record: Text | CheckRecord) -> int:
    return 1 + (len(record.source) if isinstance(record, Text) else record.job.size) // 1024


def save_audit(tables: Tables, command: c.SaveAudit) -> None:
    audit = audits.load(tables, command.audit)
    if not 0 <= command.start < command.end <= audit.total:
        raise InputError(f"positions {command.start} to {command.end} are outside audit {audit.id}")
    disputed, undecided = dict.fromkeys(audit.disputed), 0
    for finding in command.findings:
        verdict, _ = sequence.saved_at(tables, finding.position)
        if finding.flaw is not None:
            evidence = {"position": finding.position, "build": verdict.build}
            dispute(tables, verdict.key, "audit", finding.flaw, evidence)
        elif finding.recheck is not None:
            # A pass from before a restore does not count again on the re-checker's word alone.
            era = tables.meta.restored_at if finding.position >= tables.meta.restored_verdicts else 0.0
            verdicts.save_recheck(tables, verdict, finding.recheck, "audit", era)
            is_void = tables.format >= 7 and finding.recheck.build in tables.meta.withdrawn
            if is_void or finding.recheck.outcome == "inconclusive":
                undecided += tables.format < 7 or not audits.is_audited(tables, audit, finding.position)
        if is_disputed(tables, verdict.key):
            disputed[verdict.key] = None
    audit = replace(audit, disputed=tuple(disputed)[:MAX_LISTED])
    if audit.cancelled and audit.id != BACKGROUND_AUDIT:  # What it found still counts.
        tables.audits.put(audit.id, audit)
        return
    audited = audits.advance(tables, audit, command.start, command.end)
    if audit.id == BACKGROUND_AUDIT:
        tables.counts.audited = audited
    done = audited == audit.total and audit.id != BACKGROUND_AUDIT
    if done and audit.id in tables.meta.auditing:
        tables.meta.auditing.remove(audit.id)
        audit = audits.with_earlier_disputes(tables, audit) if tables.format >= 7 else audit
    tables.audits.put(
        audit.id, replace(audit, audited=audited, undecided=audit.undecided + undecided, done=done)
    )
    tables.touch("audit", audit.id)


def cancel(tables: Tables, command: c.CancelTask) -> api.Cancellation:
    """Work of several kinds may share an id. It then means the caller's own, and the first that is open."""
    name, by = command.id, command.by
    request, check = tables.old_requests.get(name), tables.checks.get(name)
    audit = None if name == BACKGROUND_AUDIT else tables.audits.get(name)
    subject = command.subject or tables.cancelled.get(name)
    if command.only_audit:
        if audit is None:
            raise api.NotFound(f"no engineer has asked for an audit {name[:80]!r}")
        request = check = subject = None
    elif tables.format >= 7 and by.operator:
        require_one_meaning(name, by.name, request, check, audit)
    if tables.format >= 7 and any(
        one and one.engineer == by.name for one in (request, check and check.job, audit)
    ):
        request = request if request and request.engineer == by.name else None
        check = check if check and check.job.engineer == by.name else None
        audit = audit if audit and audit.engineer == by.name else None
    has_open_check = check is not None and check.state == "queued"
    has_other = bool(subject) or (audit is not None and not audit.done)
    if request and not (request.closed and (has_open_check or has_other)):
        ended = requests.Requests(tables, Fronts(tables)).cancel(c.Cancel(name, by))
        return api.Cancellation(name, "request", ended.state == "cancelled")
    if check and (has_open_check or not has_other):
        state = cancel_check(tables, c.CancelCheck(name, by)).state
        return api.Cancellation(name, "check", state == "cancelled")
    if audit and not (audit.done and subject):
        return api.Cancellation(name, "audit", audits.cancel(tables, audit, by).cancelled)
    if not subject or name != task_id(subject):
        raise api.NotFound(f"there is no request, check, audit or running task {name[:80]!r}")
    return api.Cancellation(name, _cancel_background(tables, subject, by), True)


def _cancel_background(tables: Tables, subject: str, by: api.Engineer) -> api.TaskKind:
    kind, name = background_kind(subject), task_id(subject)
    if kind != "atlas" and not by.operator:
        raise api.Forbidden(f"{name} guards other engineers' answers: only an operator may cancel it")
    waiting = next(tables.open.values(f"{subject}/"), None)
    if (
        isinstance(job := tables.old_jobs.get(subject), PlansLiveJob)
        and not tables.old_requests[job.request].closed
    ):
        waiting = job.request
    elif isinstance(job, PlansLiveJob) and tables.format >= 7:  # Requests with the same plans share a run.
        others = (tables.old_requests[name] for name in tables.open.values("network/"))
        waiting = next((one.id for one in others if one.origins and one.origins.run == subject), None)
    elif isinstance(job, LiveJob | ReproveJob) and tables.format >= 7:
        waiting = requests.Requests(tables, Fronts(tables)).waiting_for(job)
    if waiting:
        raise api.Conflict(f"request {waiting} is waiting for {name}: cancel the request first")
    if kind in ("live-run", "repeated-proof"):
        dequeue(tables, subject)
    tables.cancelled.put(name, subject)
    tables.touch("cancelled", name)
    return kind
