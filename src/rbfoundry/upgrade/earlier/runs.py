"""Which live runs counted and were ordered, up to format 7."""

import sys
from collections.abc import Sequence

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.records import (
    Models,
    text_digest,
)
from rbfoundry.catalog.verdicts.disputes import dispute
from rbfoundry.catalog.verdicts.standing import live_name
from rbfoundry.catalog.work.jobs import dequeue
from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem
from rbfoundry.upgrade.earlier import plans, protocols
from rbfoundry.upgrade.earlier.protocols import winner_of
from rbfoundry.upgrade.earlier.rows import (
    AnyLiveJob,
    LiveJob,
    Origin,
    PlansLiveJob,
    RequestRecord,
    RunPlan,
    SaveLive,
    SavePlansLive,
    Tables,
    enqueue,
)

EARLIER_ATTEMPTS = 3
"""Up to format 4, this many unfinished runs settled a key."""
REVIEW_PAGE, REVIEW_BYTES, LISTED_RUNS = 256, 2 << 20, 8


def _counts(run: api.LiveRun, format: int) -> bool:
    """Up to format 4, a worker could confirm with no drill, and up to 6 with too few drills or faults."""
    if format < 5 or run.report.get("outcome") != "confirmed":
        return True
    return bool(run.report.get("drills")) and (format < 7 or "ledger_format" in run.report)


def live_job_id(key: str) -> str:
    return f"live/{key}"


def next_attempt(tables: Tables, key: str) -> int:
    """The number of the live run that a key needs next, or 0 once it has its result."""
    runs = [run for run in tables.live.get(live_name(tables, key)) or () if _counts(run, tables.format)]
    given_up = tables.format < 5 and len(runs) >= EARLIER_ATTEMPTS
    return 0 if given_up or any(run.outcome != "inconclusive" for run in runs) else len(runs) + 1


def order_live_runs(tables: Tables, winner: api.Found, models: Models) -> None:
    """Queue a run under each model that has had none."""
    for proof, model in zip(winner.proofs, models, strict=True):
        job = LiveJob(
            live_job_id(proof.key), proof.key, winner.source, model, next_attempt(tables, proof.key)
        )
        if job.attempt and tables.old_jobs.get(job.id) is None:
            enqueue(tables, job)


def save_live(
    tables: Tables, command: SaveLive | SavePlansLive, keys: Sequence[str], blamed: Sequence[str]
) -> None:
    """Of two runs with one number, the first counts, unless it did not finish. A violation always does.

    `keys` are those of the protocols that ran, and a violation disputes the `blamed` ones.
    """
    key, run = command.key, command.run
    if unknown := [one for one in keys if tables.keys.get(one) is None]:
        raise InputError(f"a live run of {unknown[0][:64]} has no verdict to stand beside")
    wanted = next_attempt(tables, key)
    if run.outcome == "violated" or (wanted and (command.attempt == wanted or run.outcome == "confirmed")):
        name = live_name(tables, key)
        tables.live.put(name, [*(tables.live.get(name) or ()), run])
        tables.counts.live_runs += 1
        tables.touch("live", key)
    for broken in blamed if run.outcome == "violated" else ():
        message = (
            f"a live run of a verified protocol broke a promise; its logs are in {run.folder} on {run.worker}"
        )
        dispute(tables, broken, "live-violation", message, run.report)
    if isinstance(job := tables.old_jobs.get(live_job_id(key)), AnyLiveJob):
        if attempt := next_attempt(tables, key):
            enqueue(tables, replace(job, attempt=attempt))
        else:
            dequeue(tables, job.id)


def next_reviewed(tables: Tables) -> list[RequestRecord]:
    """The next page of requests whose answers may lack a run.

    While proofs are being redone, winners keep changing, so the review starts again once they are all done.
    """
    meta = tables.meta
    redoing = meta.reviewing is not None or next(tables.old_jobs.items("reprove/"), None) is not None
    if meta.winners_reviewed != (meta.generation, redoing):
        meta.winners_reviewed, meta.next_winner = (meta.generation, redoing), ""
    if meta.next_winner is None:
        return []
    most_bytes = REVIEW_BYTES if tables.format >= 7 else sys.maxsize
    page, meta.next_winner = tables.old_requests.page(meta.next_winner, REVIEW_PAGE, most_bytes)
    return page


def contenders(record: RequestRecord) -> tuple[str, ...]:
    """The texts of an answer that may be its winner."""
    is_simplest = record.question.prefer == "simplest"
    return (record.simplest, *record.texts) if is_simplest and record.simplest else record.texts


def order_for_winners(tables: Tables, records: Sequence[RequestRecord]) -> None:
    answers = {
        (contenders(one), one.question.models(), one.question.prefer): one.question
        for one in records
        if one.texts
    }
    for (texts, models, _), question in answers.items():
        if winner := winner_of(
            question, filter(None, (protocols.found(tables, text, models) for text in texts))
        ):
            order_live_runs(tables, winner, models)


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
    if not (record.origins and origins and (attempt := next_attempt(tables, key))):
        return None
    if tables.old_jobs.get(job_id := live_job_id(key)) is None:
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
    job = tables.old_jobs.get(live_job_id(command.key))
    save_live(tables, command, command.plans, command.broken or command.plans)
    for key in command.plans:
        listed = tables.plan_runs.get(key) or []
        if command.key not in listed and (len(listed) < LISTED_RUNS or command.run.outcome == "violated"):
            tables.plan_runs.put(key, [*listed, command.key])
    return job.request if isinstance(job, PlansLiveJob) else None
