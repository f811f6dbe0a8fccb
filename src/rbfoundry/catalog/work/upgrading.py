"""What the first command of a format does to the rows of earlier ones."""

from msgspec.structs import replace

from rbfoundry.catalog import outdated
from rbfoundry.catalog.atlas import fronts, starts
from rbfoundry.catalog.records import LiveJob, ReproveJob
from rbfoundry.catalog.requests import lifecycle, plan_answers
from rbfoundry.catalog.tables import Tables
from rbfoundry.catalog.work import checks, jobs


def begin_format(tables: Tables) -> None:
    if tables.format >= 9 and tables.meta.upgraded_at is None:
        _end_outdated_work(tables)
    if tables.format >= 10 and not tables.meta.lists_sizes:
        tables.meta.lists_sizes = True
        for problem in fronts.problems_after(tables, ""):
            for entry in tables.fronts.values(f"{problem.id}/"):
                starts.note_protocol(tables, problem, entry.digest)


def _end_outdated_work(tables: Tables) -> None:
    """Or repeat it (catalog/outdated.py). Closed requests stay as they are, since each read tests them."""
    tables.meta.upgraded_at = outdated.upgraded_at(tables.meta)
    waiting = (tables.requests[name] for name in tables.open.values(f"{plan_answers.SHELF}/"))
    for record in list(filter(outdated.is_outdated_request, waiting)):
        if record.offers_job:
            jobs.dequeue(tables, record.offers_job)
        ended = replace(plan_answers.without_plans(record), state="cancelled", finished=tables.now)
        lifecycle.save_ended(tables, ended)
    for job in [job for job in tables.jobs.values() if isinstance(job, LiveJob | ReproveJob)]:
        if outdated.has_changed(job.problem.network_text, job.problem.faults):
            jobs.dequeue(tables, job.id)
    for check in list(filter(outdated.is_outdated_check, tables.checks.values())):
        checks.reopen_check(tables, check)
