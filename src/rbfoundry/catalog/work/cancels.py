"""Cancelling any task that `status` lists.

A request, a check or an audit ends for good. Background work has no record to end, since the coordinator
derives it anew in each plan. Its cancellation is therefore a record itself, which outlasts a coordinator, and
holds until a request has to wait for that work.

The id of such work is a digest of its subject. Every subject comes from something that the ledger holds, so
the ledger alone says what an id means, whatever a coordinator knows or has forgotten.
"""

from collections.abc import Iterator
from typing import Protocol

from rbfoundry import api
from rbfoundry.catalog.atlas.fronts import Fronts
from rbfoundry.catalog.commands import Cancel, CancelCheck, CancelTask, FindTask, TaskPage
from rbfoundry.catalog.records import (
    BACKGROUND_AUDIT,
    PRACTICE,
    BatchRecord,
    CheckRecord,
    LiveJob,
    ReproveJob,
    background_kind,
    other_sizes,
    task_id,
)
from rbfoundry.catalog.requests.lifecycle import Requests
from rbfoundry.catalog.requests.runs import live_job_id
from rbfoundry.catalog.tables import Tables
from rbfoundry.catalog.work import audits, checks, jobs
from rbfoundry.core.model import MAX_NODES
from rbfoundry.core.problem import Problem

PAGE_SUBJECTS = 256


class _Request(Protocol):
    @property
    def engineer(self) -> str: ...

    @property
    def closed(self) -> bool: ...


def find(tables: Tables, query: FindTask) -> TaskPage:
    seen = 0
    for subjects, position in _subjects(tables, *query.after):
        if subject := next((one for one in subjects if task_id(one) == query.id), None):
            return TaskPage(subject, None)
        if (seen := seen + 1 + len(subjects)) >= PAGE_SUBJECTS and position != query.after:
            return TaskPage("", position)
    return TaskPage("", None)


def _subjects(tables: Tables, problem_id: str, job_id: str) -> Iterator[tuple[list[str], tuple[str, str]]]:
    """Those of each family after that problem, and then each stored job after that one, with its position."""
    yield [BACKGROUND_AUDIT, PRACTICE], (problem_id, job_id)
    fronts = Fronts(tables)
    while entry := next(tables.asked.items(start=f"{problem_id}0"), None):
        first = Problem.named(entry[0])
        solved = fronts.sizes(first.family)
        problems = [first.resized(n).id for n in range(min([first.n, *solved]), MAX_NODES + 1)]
        winners = (
            fronts.found(best.digest, one.thresholds)
            for one in solved.values()
            for best in fronts.front(one.id)[:1]
        )
        runs = [live_job_id(proof.key) for one in winners if one for proof in one.proofs if not proof.live]
        yield [other_sizes(first.family), *problems, *runs], (problem_id := problems[-1], job_id)
    for job in tables.jobs.values(start=f"{job_id}\0"):
        yield [job.id] * isinstance(job, LiveJob | ReproveJob), (problem_id, job.id)


def cancel(tables: Tables, command: CancelTask) -> api.Cancellation:
    """Work of several kinds may share an id. It then means the caller's own, and the first that is open."""
    name, by = command.id, command.by
    request, check = tables.requests.get(name), tables.checks.get(name)
    audit = None if name == BACKGROUND_AUDIT else tables.audits.get(name)
    batch = tables.batches.get(name) if command.may_be_batch else None
    subject = command.subject or tables.cancelled.get(name)
    if command.only_audit:
        if audit is None:
            raise api.NotFound(f"no engineer has asked for an audit {name[:80]!r}")
        request = check = subject = batch = None
    elif by.operator:
        require_one_meaning(name, by.name, request, check, audit, batch)
    if any(one and one.engineer == by.name for one in (request, check and check.job, audit, batch)):
        request = request if request and request.engineer == by.name else None
        check = check if check and check.job.engineer == by.name else None
        audit = audit if audit and audit.engineer == by.name else None
        batch = batch if batch and batch.engineer == by.name else None
    has_open_check = check is not None and check.state == "queued"
    has_open_batch = batch is not None and batch.answered < batch.size
    has_other = bool(subject) or has_open_batch or (audit is not None and not audit.done)
    if request and not (request.closed and (has_open_check or has_other)):
        ended = Requests(tables, Fronts(tables)).cancel(Cancel(name, by))
        return api.Cancellation(name, "request", ended.state == "cancelled")
    if check and (has_open_check or not has_other):
        state = checks.cancel_check(tables, CancelCheck(name, by)).state
        return api.Cancellation(name, "check", state == "cancelled")
    if audit and not (audit.done and has_other):
        return api.Cancellation(name, "audit", audits.cancel(tables, audit, by).cancelled)
    if batch and (has_open_batch or not subject):
        return api.Cancellation(name, "batch", batch.cancelled)
    if not subject or name != task_id(subject):
        raise api.NotFound(f"there is no request, check, audit or running task {name[:80]!r}")
    return api.Cancellation(name, _cancel_background(tables, subject, by), True)


def require_one_meaning(
    name: str,
    operator: str,
    request: _Request | None,
    check: CheckRecord | None,
    audit: api.Audit | None,
    batch: BatchRecord | None = None,
) -> None:
    """A cancel of the operator's own task may come late or twice, and must then end nobody else's."""
    named = [(request.engineer, "request", not request.closed)] if request else []
    named += [(check.job.engineer, "check", check.state == "queued")] if check else []
    named += [(audit.engineer or "an unknown engineer", "audit", not audit.done)] if audit else []
    named += [(batch.engineer, "batch", batch.answered < batch.size)] if batch else []
    waiting = {engineer for engineer, _, is_open in named if is_open}
    meant = [one for one in named if one[2] or one[0] == operator]
    if operator not in waiting and len({engineer for engineer, _, _ in meant}) > 1:
        tasks = " and ".join(f"{who}'s {'' if is_open else 'ended '}{kind}" for who, kind, is_open in meant)
        raise api.Conflict(f"the id {name} names {tasks}: say which with `rbfoundry cancel --kind`")


def _cancel_background(tables: Tables, subject: str, by: api.Engineer) -> api.TaskKind:
    kind, name = background_kind(subject), task_id(subject)
    if kind != "atlas" and not by.operator:
        raise api.Forbidden(f"{name} guards other engineers' answers: only an operator may cancel it")
    waiting = next(tables.open.values(f"{subject}/"), None)
    if isinstance(job := tables.jobs.get(subject), LiveJob | ReproveJob):
        waiting = Requests(tables, Fronts(tables)).waiting_for(job)
    if waiting:
        raise api.Conflict(f"request {waiting} is waiting for {name}: cancel the request first")
    if kind in ("live-run", "repeated-proof"):
        jobs.dequeue(tables, subject)
    tables.cancelled.put(name, subject)
    tables.touch("cancelled", name)
    return kind
