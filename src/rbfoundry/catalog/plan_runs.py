"""The live run of an answer on a network: one run, in which every origin that has a plan broadcasts.

A run opens only the links that exist and adds their delays, so a plan's key does not name it. It is kept
under a key of its own, made of all its plans with their problems and ranks. A repeated answer has the same.
"""

from collections.abc import Sequence

from rbfoundry.catalog import plans, runs
from rbfoundry.catalog.commands import SavePlansLive
from rbfoundry.catalog.jobs import enqueue
from rbfoundry.catalog.records import Origin, PlansLiveJob, RequestRecord, RunPlan, text_digest
from rbfoundry.catalog.tables import Tables
from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem

LISTED_RUNS = 8
"""A key's report lists so many of the first runs that its plan was in, and any later violation."""


def refusal(tables: Tables, record: RequestRecord) -> str | None:
    """Why nothing answers a request that an earlier release took, and that would be refused today."""
    return record.question.refusal if tables.format >= 7 else None


def standing(tables: Tables, record: RequestRecord) -> list[Origin]:
    """The origins of an answer that have a plan that stands."""
    each = record.origins.each if record.origins and not refusal(tables, record) else ()
    return [one for one in each if one.plan and plans.still_stands(tables, one.problem_id, one.plan)]


def run_key(origins: Sequence[Origin]) -> str:
    lines = (f"{one.problem_id} {one.plan.digest} {','.join(one.ranks)}" for one in origins if one.plan)
    return text_digest("\n".join(["live run", *sorted(lines)]))


def order(tables: Tables, record: RequestRecord) -> str | None:
    """Queue the run of a request's plans, unless they have had it. Returns the id of its job."""
    origins, question = standing(tables, record), record.question
    key = run_key(origins)
    if not (record.origins and origins and (attempt := runs.next_attempt(tables, key))):
        return None
    if tables.jobs.get(job_id := runs.live_job_id(key)) is None:
        problem = Problem(question.n, question.faults, question.network or "", record.origins.nodes)
        entries = ((one.plan, one.ranks) for one in origins if one.plan)
        run = (
            RunPlan(plan.digest, tables.texts[plan.digest].proofs[0].key, ranks) for plan, ranks in entries
        )
        enqueue(tables, PlansLiveJob(job_id, key, record.id, problem, tuple(run), attempt))
    return job_id


def save(tables: Tables, command: SavePlansLive) -> str | None:
    """Returns the request for which the run was ordered, if its job was still queued."""
    if not command.plans or not set(command.broken) <= set(command.plans):
        raise InputError("expected the keys of a live run's plans, with any that it broke among them")
    job = tables.jobs.get(runs.live_job_id(command.key))
    runs.save_live(tables, command, command.plans, command.broken or command.plans)
    for key in command.plans:
        listed = tables.plan_runs.get(key) or []
        if command.key not in listed and (len(listed) < LISTED_RUNS or command.run.outcome == "violated"):
            tables.plan_runs.put(key, [*listed, command.key])
    return job.request if isinstance(job, PlansLiveJob) else None
