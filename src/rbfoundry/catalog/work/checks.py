"""Engineers' checks of their own files: saving, cancelling, showing and listing them."""

import re

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.atlas import proofs
from rbfoundry.catalog.commands import CancelCheck, CheckListing, ListChecks, SaveCheck
from rbfoundry.catalog.outdated import is_outdated_check
from rbfoundry.catalog.records import (
    CheckJob,
    CheckNumber,
    CheckRecord,
    VerdictRecord,
    unpack_verdict,
)
from rbfoundry.catalog.tables import EVERYONE, Tables, place
from rbfoundry.catalog.verdicts.disputes import is_disputed
from rbfoundry.catalog.work import checked
from rbfoundry.catalog.work.jobs import dequeue, enqueue, free_slot, require_owner, take_slot
from rbfoundry.core.errors import InputError
from rbfoundry.core.verdict import Outcome, Reason
from rbfoundry.language.tariff import Charges

PAGE_BYTES = 4 << 20
"""Of texts and verdicts that are read for one page."""
_NAME = re.compile(r"(?:\A|[\r\n])[^\S\r\n]*protocol\s+([\w-]+)")
"""The text was parsed when it was submitted, and parsing a page of them would hold up the leader."""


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
    is_outdated = tables.format >= 9 and tables.meta.upgraded_at is None and is_outdated_check(record)
    if not record.body or is_outdated or is_doubted(tables, record):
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


def listed(tables: Tables, query: ListChecks) -> CheckListing:
    newest, owner = tables.check_count.get("") or 0, f"{query.engineer or EVERYONE}/"
    if query.before is not None:
        load_check(tables, query.before)
        newest = tables.check_numbers[query.before].number - 1
    page, size = list[api.ListedCheck](), 0
    for name in tables.numbered_checks.values(owner, owner + place(newest), reverse=True):
        record = load_check(tables, name)
        size += record.job.size + len(record.body)
        page.append(_summary(view_check(tables, name), tables.check_numbers[name].at))
        if len(page) >= query.limit or size > PAGE_BYTES:
            return CheckListing(page[: query.limit], name)
    return CheckListing(page, None)


def _summary(check: api.Check, submitted: float | None) -> api.ListedCheck:
    question, verdict = check.question, check.verdict or {}
    return api.ListedCheck(
        check.id,
        check.engineer,
        submitted,
        name[1] if (name := _NAME.search(question.source)) else "",
        question.n or 0,
        " or ".join(question.faults),
        check.state,
        verdict.get("verdict"),
        verdict.get("key") or None,
        question.ranks[0] if question.ranks else None,
        verdict.get("price"),
        verdict.get("delay"),
    )
