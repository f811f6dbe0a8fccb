"""Cancelling any task that `status` lists.

A request, a check or an audit ends for good. Background work has no record to end, since the coordinator
derives it anew in each plan. Its cancellation is therefore a record itself, which outlasts a coordinator, and
holds until a request has to wait for that work.
"""

from rbfoundry import api
from rbfoundry.catalog import audits, jobs
from rbfoundry.catalog.commands import Cancel, CancelCheck, CancelTask
from rbfoundry.catalog.fronts import Fronts
from rbfoundry.catalog.records import BACKGROUND_AUDIT, PlansLiveJob, background_kind, task_id
from rbfoundry.catalog.requests import Requests
from rbfoundry.catalog.tables import Tables


def cancel(tables: Tables, command: CancelTask) -> api.Cancellation:
    """Work of several kinds may share an id. It then means the first that has not ended."""
    name, by = command.id, command.by
    request, check = tables.requests.get(name), tables.checks.get(name)
    audit = None if name == BACKGROUND_AUDIT else tables.audits.get(name)
    subject = command.subject or tables.cancelled.get(name)
    has_open_check = check is not None and check.state == "queued"
    has_other = bool(subject) or (audit is not None and not audit.done)
    if request and not (request.closed and (has_open_check or has_other)):
        ended = Requests(tables, Fronts.remembered(tables)).cancel(Cancel(name, by))
        return api.Cancellation(name, "request", ended.state == "cancelled")
    if check and (has_open_check or not has_other):
        state = jobs.cancel_check(tables, CancelCheck(name, by)).state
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
    if isinstance(job := tables.jobs.get(subject), PlansLiveJob) and not tables.requests[job.request].closed:
        waiting = job.request
    if waiting:
        raise api.Conflict(f"request {waiting} is waiting for {name}: cancel the request first")
    if kind in ("live-run", "repeated-proof"):
        jobs.dequeue(tables, subject)
    tables.cancelled.put(name, subject)
    tables.touch("cancelled", name)
    return kind
