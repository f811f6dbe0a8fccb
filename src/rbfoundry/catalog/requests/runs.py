"""Live runs: which one an answer needs, queueing it, and saving its result.

A protocol's run is kept under its key. A run of plans opens only the links that exist and adds their delays,
so it has a key of its own, made of its network's design and of all its plans with their problems and ranks.
"""

from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from rbfoundry.catalog.atlas import proofs
from rbfoundry.catalog.commands import SaveLive
from rbfoundry.catalog.records import LiveJob, Models, Origin, Origins, RunText, text_digest
from rbfoundry.catalog.tables import Tables
from rbfoundry.catalog.verdicts.disputes import dispute
from rbfoundry.catalog.verdicts.standing import live_name
from rbfoundry.catalog.work.jobs import dequeue, enqueue
from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem

LISTED_RUNS = 8
"""A plan's report lists so many of the first runs that it was in, and any later violation."""


def live_job_id(key: str) -> str:
    return f"live/{key}"


def of_protocol(digest: str, keys: Sequence[str], models: Models) -> Iterator[LiveJob]:
    """A protocol is run under each model by itself."""
    for key, model in zip(keys, models, strict=True):
        yield LiveJob(live_job_id(key), key, Problem.of_models((model,)), (RunText(digest, key),))


def key_of_plans(asked: Origins, served: Sequence[Origin]) -> str:
    """A run numbers its nodes by their places in the file, so their names need be no part of its key."""
    name = {node: str(place) if asked.design else node for place, node in enumerate(asked.nodes)}.__getitem__
    lines = (f"{o.problem_id} {o.plan.digest} {','.join(map(name, o.ranks))}" for o in served if o.plan)
    return text_digest("\n".join([f"live run{asked.design}", *sorted(lines)]))


def next_attempt(tables: Tables, key: str) -> int:
    """The number of the live run that a key needs next, or 0 once it has its result."""
    runs = proofs.live_runs(tables, key)
    return 0 if any(run.outcome != "inconclusive" for run in runs) else len(runs) + 1


def order(tables: Tables, lacking: Sequence[LiveJob], is_bulk: bool = False) -> None:
    for job in lacking:
        if not tables.jobs.has(job.id):
            enqueue(tables, replace(job, attempt=next_attempt(tables, job.key)), is_bulk)


def take_from_batch(tables: Tables, job: LiveJob) -> None:
    """The news of a batch's run would reach a single request only after all other news of batches."""
    if isinstance(queued := tables.jobs[job.id], LiveJob) and _is_for_batch(tables, queued):
        enqueue(tables, replace(queued, request=job.request))


def _is_for_batch(tables: Tables, job: LiveJob) -> bool:
    return tables.batch_open.has(f"{job.request.rpartition('.')[0]}/{job.request}")


def save(tables: Tables, command: SaveLive) -> str:
    """Of two runs with one number, the first counts, unless it did not finish. A violation always does.

    Returns the request on a network for which the run was ordered, if its job was still queued.
    """
    key, run, keys = command.key, command.run, command.keys or (command.key,)
    if not set(command.broken) <= set(keys):
        raise InputError("expected the keys of a live run's plans, with any that it broke among them")
    if unknown := [ran for ran in keys if tables.keys.get(ran) is None]:
        raise InputError(f"a live run of {unknown[0][:64]} has no verdict to stand beside")
    wanted, is_violated = next_attempt(tables, key), run.outcome == "violated"
    if is_violated or (wanted and (command.attempt == wanted or run.outcome == "confirmed")):
        name = live_name(tables, key)
        tables.live.put(name, [*(tables.live.get(name) or ()), run])
        tables.counts.live_runs += 1
        tables.touch("live", key, is_of_plans=key not in keys)
    if is_violated:
        logs = f"its logs are in {run.folder} on {run.worker}"
        for broken in command.broken or keys:
            message = f"a live run of a verified protocol broke a promise; {logs}"
            dispute(tables, broken, "live-violation", message, run.report)
    for plan in command.keys:
        listed = tables.plan_runs.get(plan) or []
        if key not in (plan, *listed) and (len(listed) < LISTED_RUNS or is_violated):
            tables.plan_runs.put(plan, [*listed, key])
    if not isinstance(job := tables.jobs.get(live_job_id(key)), LiveJob):
        return ""
    is_bulk = _is_for_batch(tables, job)
    if attempt := next_attempt(tables, key):
        enqueue(tables, replace(job, attempt=attempt), is_bulk)
    else:
        dequeue(tables, job.id, is_bulk)
    return job.request
