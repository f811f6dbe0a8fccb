"""The queue of work that is no search, and the limits on open work.

A job stays in the queue until the command that saves its result takes it out, so none can be lost.
"""

from rbfoundry import api
from rbfoundry.catalog.records import (
    AnyJob,
    task_id,
)
from rbfoundry.catalog.tables import Tables


def enqueue(tables: Tables, job: AnyJob, is_bulk: bool = False) -> None:
    """It `is_bulk` if it is for a batch."""
    tables.jobs.put(job.id, job)
    tables.touch("bulk-job" if is_bulk else "job", job.id)


def dequeue(tables: Tables, job_id: str, is_bulk: bool = False) -> None:
    tables.jobs.delete(job_id)
    tables.touch("bulk-job" if is_bulk else "job", job_id)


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
