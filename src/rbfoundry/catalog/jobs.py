"""The queue of work that is no search, engineers' checks in it, and the limits on open work.

A job stays in the queue until the command that saves its result takes it out, so none can be lost.
"""

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import checked, proofs
from rbfoundry.catalog.commands import CancelCheck, SaveCheck
from rbfoundry.catalog.records import (
    AnyJob,
    CheckJob,
    CheckNumber,
    CheckRecord,
    VerdictRecord,
    task_id,
    unpack_verdict,
)
from rbfoundry.catalog.tables import EVERYONE, Tables, place
from rbfoundry.catalog.verdicts.disputes import is_disputed
from rbfoundry.core.errors import InputError
from rbfoundry.core.verdict import Outcome, Reason
from rbfoundry.language.tariff import Charges


def enqueue(tables: Tables, job: AnyJob) -> None:
    tables.jobs.put(job.id, job)
    tables.touch("job", job.id)


def dequeue(tables: Tables, job_id: str) -> None:
    tables.jobs.delete(job_id)
    tables.touch("job", job_id)


def resume(tables: Tables, *subjects: str) -> None:
    """Background work stays cancelled only until a request has to wait for it."""
    for name in map(task_id, subjects):
        if tables.cancelled.get(name) is not None:
            tables.cancelled.delete(name)
            tables.touch("cancelled", name)


def require_slots(tables: Tables, engineer: str, count: int) -> None:
    for whose, held, limit, advice in (
        (
            engineer,
            tables.load.get(engineer) or 0,
            api.MAX_OPEN_REQUESTS_EACH,
            "wait for some, or cancel some",
        ),
        ("the cluster", tables.counts.open_requests, api.MAX_OPEN_REQUESTS, "try later"),
    ):
        if count and held + count > limit:
            past = "the limit" if held >= limit else f"and {count:,} more would pass the limit of {limit:,}"
            raise api.Overloaded(f"{whose} has {held:,} open requests, {past}: {advice}")


def take_slot(tables: Tables, engineer: str, count: int = 1) -> None:
    require_slots(tables, engineer, count)
    free_slot(tables, engineer, -count)


def free_slot(tables: Tables, engineer: str, count: int = 1) -> None:
    tables.load.put(engineer, (tables.load.get(engineer) or 0) - count)
    tables.counts.open_requests -= count


def require_owner(caller: api.Engineer, owner: str, what: str) -> None:
    if caller.name != owner and not caller.operator:
        raise api.Forbidden(f"{what} belongs to {owner}: only they or an operator may cancel it")


def submit_check(tables: Tables, job: CheckJob) -> api.Check:
    api.require_name("the check's id", job.id)
    if earlier := tables.checks.get(job.id):
        if earlier.job != job:
            raise api.Conflict(f"the id {job.id} already names a different check")
    else:
        take_slot(tables, job.engineer)
        number_check(tables, job, (tables.check_count.get("") or 0) + 1, tables.now)
        tables.checks.put(job.id, CheckRecord(job, "queued"))
        enqueue(tables, job)
    return view_check(tables, job.id)


def number_check(tables: Tables, job: CheckJob, number: int, submitted: float | None) -> None:
    tables.check_count.put("", number)
    tables.check_numbers.put(job.id, CheckNumber(number, submitted))
    for owner in EVERYONE, job.engineer:
        tables.numbered_checks.put(f"{owner}/{place(number)}", job.id)


def cancel_check(tables: Tables, command: CancelCheck) -> api.Check:
    record = load_check(tables, command.id)
    require_owner(command.by, record.job.engineer, f"check {command.id}")
    if record.state == "queued":
        _close_check(tables, replace(record, state="cancelled"))
    return view_check(tables, command.id)


def save_check(tables: Tables, command: SaveCheck) -> None:
    if done := finish_check(tables, command):
        checked.note(tables, done)


def finish_check(tables: Tables, command: SaveCheck) -> CheckRecord | None:
    """Save the evidence. Returns the check's record if that has ended it."""
    record, evidence = load_check(tables, command.job), command.evidence
    builds: tuple[str, ...] = ()
    key, proof = "", None
    if evidence is not None:
        if evidence.verdict.note is not None:
            raise InputError("an engineer's file may not be saved as the search's own")
        key, proof = evidence.verdict.key, proofs.save_evidence(tables, command.stamp.worker, evidence)
        builds = (evidence.verdict.build, *([evidence.recheck.build] if evidence.recheck else []))
    if record.state != "queued" or not set(builds).isdisjoint(tables.meta.withdrawn):
        return None
    said, question = unpack_verdict(command.body), record.job.question
    is_proven = proof and evidence and proof.key == said.key and _is_about(evidence.verdict, question)
    if said.outcome is Outcome.VERIFIED and not is_proven:
        raise InputError(f"check {command.job} is called verified without a proof of its text and model")
    plan = evidence.verdict.plan if evidence else None
    if (
        evidence
        and plan
        and not (_is_about(evidence.verdict, question) and said.faults == evidence.verdict.model)
    ):
        raise InputError(f"check {command.job} is answered with the verdict of another plan")
    if key:
        tables.handed.put(f"{key}/{command.job}", command.job)
    done = CheckRecord(record.job, "done", key, command.body, builds, tables.meta.restored_at)
    _close_check(tables, replace(done, charges=plan.charges if plan else None))
    return done


def _is_about(verdict: VerdictRecord, question: api.CheckQuestion) -> bool:
    """It lists no placements: admission has tied a plan's to its network and ranks."""
    if verdict.source != question.source or bool(verdict.plan) != bool(question.network):
        return False
    if verdict.plan:
        return question.about(verdict.plan.problem) == question
    return (verdict.model,) == question.problem().models


def _close_check(tables: Tables, record: CheckRecord) -> None:
    if tables.checks[record.job.id].has_slot:
        free_slot(tables, record.job.engineer)
    tables.checks.put(record.job.id, record)
    dequeue(tables, record.job.id)


def reopen_check(tables: Tables, record: CheckRecord) -> None:
    """Queue a finished check again. Its engineer did not ask for that, so it counts toward no limit."""
    tables.checks.put(record.job.id, CheckRecord(record.job, "queued", has_slot=False))
    redone = unpack_verdict(record.body).outcome is not Outcome.INCONCLUSIVE
    enqueue(tables, replace(record.job, redone=redone))


def is_doubted(tables: Tables, record: CheckRecord) -> bool:
    """Whether a finished check rests on a withdrawn build, or is a pass from before a restore."""
    old = record.state == "done" and record.era != tables.meta.restored_at
    if old and unpack_verdict(record.body).outcome is Outcome.VERIFIED:
        return True
    return not set(record.builds).isdisjoint(tables.meta.withdrawn)


def view_check(tables: Tables, check_id: str) -> api.Check:
    record = load_check(tables, check_id)
    check = api.Check(check_id, record.job.engineer, record.job.question, record.state)
    if not record.body or is_doubted(tables, record):
        return replace(check, state="queued") if record.body else check
    verdict = unpack_verdict(record.body)
    if verdict.outcome is not Outcome.INCONCLUSIVE and is_disputed(tables, record.key):
        why = f"its key is disputed: see `rbfoundry show {record.key[:16]}`"
        verdict = verdict.doubted(Reason.DISAGREEMENT, why)
    shown = verdict.to_json()
    if ranks := record.job.question.ranks:
        shown |= record.charges._asdict() if record.charges else dict.fromkeys(Charges._fields)
        shown |= {"origin": ranks[0], "ranks": ranks, "warnings": record.job.warnings}
    return replace(check, verdict=shown)


def load_check(tables: Tables, check_id: str) -> CheckRecord:
    record = tables.checks.get(check_id)
    if record is None:
        raise api.NotFound(f"there is no check {check_id[:80]!r}")
    return record
