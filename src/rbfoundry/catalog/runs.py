"""Live runs: which count, which a key still needs, and that every answer's winner gets its own.

An answer's winner is the best of its texts that stand, so it changes with a dispute, a withdrawal or a
restore. Each of those starts a review of all answers, which goes on by one page in each coordinator's report.
"""

import sys
from collections.abc import Sequence

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import fronts
from rbfoundry.catalog.commands import SaveLive, SavePlansLive
from rbfoundry.catalog.jobs import dequeue, enqueue
from rbfoundry.catalog.preferences import winner_of
from rbfoundry.catalog.records import AnyLiveJob, LiveJob, Models, RequestRecord
from rbfoundry.catalog.tables import Tables
from rbfoundry.catalog.verdicts.disputes import dispute
from rbfoundry.catalog.verdicts.standing import live_name
from rbfoundry.core.errors import InputError

EARLIER_ATTEMPTS = 3
"""Up to format 4, this many unfinished runs settled a key."""
REVIEW_PAGE, REVIEW_BYTES = 256, 2 << 20


def live_job_id(key: str) -> str:
    return f"live/{key}"


def next_attempt(tables: Tables, key: str) -> int:
    """The number of the live run that a key needs next, or 0 once it has its result."""
    runs = fronts.live_runs(tables, key)
    given_up = tables.format < 5 and len(runs) >= EARLIER_ATTEMPTS
    return 0 if given_up or any(run.outcome != "inconclusive" for run in runs) else len(runs) + 1


def order_live_runs(tables: Tables, winner: api.Found, models: Models) -> None:
    """Queue a run under each model that has had none."""
    for proof, model in zip(winner.proofs, models, strict=True):
        job = LiveJob(
            live_job_id(proof.key), proof.key, winner.source, model, next_attempt(tables, proof.key)
        )
        if job.attempt and tables.jobs.get(job.id) is None:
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
    if isinstance(job := tables.jobs.get(live_job_id(key)), AnyLiveJob):
        if attempt := next_attempt(tables, key):
            enqueue(tables, replace(job, attempt=attempt))
        else:
            dequeue(tables, job.id)


def next_reviewed(tables: Tables) -> list[RequestRecord]:
    """The next page of requests whose answers may lack a run.

    While proofs are being redone, winners keep changing, so the review starts again once they are all done.
    """
    meta = tables.meta
    redoing = meta.reviewing is not None or next(tables.jobs.items("reprove/"), None) is not None
    if meta.winners_reviewed != (meta.generation, redoing):
        meta.winners_reviewed, meta.next_winner = (meta.generation, redoing), ""
    if meta.next_winner is None:
        return []
    most_bytes = REVIEW_BYTES if tables.format >= 7 else sys.maxsize
    page, meta.next_winner = tables.requests.page(meta.next_winner, REVIEW_PAGE, most_bytes)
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
            question, filter(None, (fronts.found(tables, text, models) for text in texts))
        ):
            order_live_runs(tables, winner, models)
