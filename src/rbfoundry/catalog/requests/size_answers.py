"""The answer to a request without a network: a front of protocols, whose winner has been run live."""

import math
from bisect import bisect_right
from collections.abc import Hashable
from itertools import starmap

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.atlas import problems
from rbfoundry.catalog.atlas.fronts import Fronts
from rbfoundry.catalog.atlas.preferences import bounds, goals, winner_of
from rbfoundry.catalog.atlas.proofs import latest_run
from rbfoundry.catalog.atlas.resizing import needed_by, untried
from rbfoundry.catalog.records import (
    BACKGROUND_AUDIT,
    Indexed,
    LiveJob,
    Origin,
    Origins,
    ReproveJob,
    RequestRecord,
    SearchRecord,
    aim_of,
    other_sizes,
    text_digest,
)
from rbfoundry.catalog.requests import runs
from rbfoundry.catalog.tables import Tables
from rbfoundry.catalog.work import checked, jobs
from rbfoundry.catalog.work.withdrawals import reproof_id
from rbfoundry.core.errors import InputError

_RETRACTED = "what was found has since been disputed or withdrawn, or awaits a new proof: ask again"


def admitted(fronts: Fronts, question: api.Question) -> list[Indexed]:
    return [entry for entry in fronts.front(question.problem().id) if question.admits(*entry.costs)]


def origins(question: api.Question, given: Origins | None) -> Origins:
    if given:
        raise InputError("expected origins only for a question on a network")
    question.models()  # It tests every field.
    return Origins((Origin(question.problem().id),))


def shelf(record: RequestRecord) -> str:
    return record.question.problem().id


def note_asked(tables: Tables, record: RequestRecord) -> None:
    """A size that a request has to wait for is also taken up by idle workers."""
    problem = record.question.problem()
    tables.asked.put(problem.id, (tables.asked.get(problem.id) or 0) + 1)
    if not record.closed:
        problems.note_wanted(tables, problem.family)
        jobs.resume(tables, problem.id, other_sizes(problem.family), BACKGROUND_AUDIT)
        # The scheduler hears of short texts only while a request waits.
        if record.question.prefer == "simplest":
            tables.touch("cell", problem.id)


def is_known(tables: Tables, fronts: Fronts, record: RequestRecord) -> bool:
    question = record.question
    costs = [entry.costs for entry in admitted(fronts, question)]
    if question.seconds == 0 or (question.first and costs):
        return True
    search = problems.load(tables, question.problem().id)
    if question.seconds is not None or _awaits_proof(question, search):
        return False
    return all(
        (aim := search.aims.get(aim_of(goal)))
        and aim.is_over(goal.most_messages, any(starmap(goal.admits, costs)))
        for goal in goals(question, costs)
    )


def has_untried(tables: Tables, fronts: Fronts, record: RequestRecord) -> bool:
    """A protocol of another size might do better, or its only or its simplest protocol awaits a proof."""
    question, problem = record.question, record.question.problem()
    search = problems.load(tables, problem.id)
    hopeful = needed_by(question, fronts.resizes(problem), fronts.front(problem.id))
    if untried(hopeful, set(search.resized)) or _proofs_of_simpler(tables, fronts, question):
        return True
    return question.seconds != 0 and _awaits_proof(question, search) and not admitted(fronts, question)


def _awaits_proof(question: api.Question, search: SearchRecord) -> bool:
    return any(starmap(question.admits, search.unproven))


def _winner(fronts: Fronts, question: api.Question) -> Indexed | None:
    return winner_of(question, fronts.standing(question.problem().id))


def _proofs_of_simpler(tables: Tables, fronts: Fronts, question: api.Question) -> list[str]:
    """The jobs that may bring back a text which it prefers. A search redoes only cheaper ones' proofs."""
    is_choosy = question.prefer == "simplest" and not question.first
    if not (is_choosy and tables.meta.generation and (winner := _winner(fronts, question))):
        return []
    simpler = (
        reproof_id(entry.digest, model)
        for entry in fronts.indexed(question.problem().id)
        if entry.lines < winner.lines and question.admits(*entry.costs)
        for model in question.saved_models
    )
    return [job_id for job_id in simpler if tables.meta.reviewing or tables.jobs.get(job_id)]


def stays_open(tables: Tables, answer: RequestRecord, awaited: list[LiveJob]) -> bool:
    """Nothing is stored. The scheduler has the winner run, and a cheaper one may yet take its place."""
    return bool(awaited)


def waiting_for(tables: Tables, fronts: Fronts, job: LiveJob | ReproveJob) -> str | None:
    for name, request_id in tables.open.items():
        is_alike = f"/{job.problem.n:02}/" in name and job.problem.faults[0] in name
        if is_alike and _waits_for(tables, fronts, tables.requests[request_id], job):
            return request_id
    return None


def _waits_for(tables: Tables, fronts: Fronts, record: RequestRecord, job: LiveJob | ReproveJob) -> bool:
    """A request that still has a `--time` to search for may get another winner, and so needs no run yet."""
    question = record.question
    if isinstance(job, ReproveJob):
        return job.id in _proofs_of_simpler(tables, fronts, question)
    needed = live_jobs(tables, fronts, drawn(fronts, record))
    if not (question.awaits_live_run and any(run.id == job.id for run in needed)):
        return False
    costs = [entry.costs for entry in admitted(fronts, question)]
    is_optimal = all(corner in costs for corner in bounds(question.problem()) if question.admits(*corner))
    return is_optimal or problems.with_effort(tables, record).effort.seconds >= (question.seconds or 0)


def likeness(tables: Tables, fronts: Fronts, record: RequestRecord) -> Hashable:
    """All that its answer depends on, beside the atlas. A budget counts only for the texts that fit it."""
    question, problem = record.question, record.question.problem()
    if question.offered or question.prefer == "simplest":  # Those depend on jobs too.
        return None
    search = problems.load(tables, record.origins.each[0].problem_id)
    fitting = bisect_right(fronts.thresholds(problem), question.most_messages)
    wishes = question.faults, fitting, question.max_steps, question.prefer, question.first
    return record.origins, record.has_history, wishes, search.effort, search.resized


def drawn(fronts: Fronts, record: RequestRecord) -> RequestRecord:
    question = record.question
    if texts := tuple(entry.digest for entry in admitted(fronts, question)):
        simplest = _winner(fronts, replace(question, prefer="simplest"))
        return replace(record, outcome="found", texts=texts, simplest=simplest and simplest.digest)
    front = fronts.front(question.problem().id)
    nearest = [entry for entry in front if question.in_time(entry.time)][:1] or front[-1:]
    return replace(record, outcome="none-found", nearest=nearest[0].digest if nearest else None)


def handed_out(tables: Tables, fronts: Fronts, record: RequestRecord) -> tuple[RequestRecord, list[str]]:
    """An answer names a checked file that beats it. Only one that is empty names the jobs that failed."""
    if record.outcome == "impossible":
        return record, []
    question, protocols = record.question, _found(fronts, record, *record.texts)
    if not protocols or question.preference == "cheapest":
        messages = protocols[0].messages if protocols else None
        record = replace(record, checked=checked.better(tables, question, messages))
    shown = *protocols, *_found(fronts, record, record.simplest, record.nearest)
    keys = [proof.key for protocol in shown for proof in protocol.proofs]
    return replace(record, given_up=()) if protocols else record, keys


def live_jobs(tables: Tables, fronts: Fronts, record: RequestRecord) -> list[LiveJob]:
    """The runs of an answer's winner, which is the best of its texts that stand."""
    question = record.question
    if (winner := winner_of(question, _found(fronts, record, *_contenders(record)))) is None:
        return []
    keys = [proof.key for proof in winner.proofs]
    return list(runs.of_protocol(text_digest(winner.source), keys, question.saved_models))


def _found(fronts: Fronts, record: RequestRecord, *texts: str | None) -> list[api.Found]:
    models = record.question.saved_models
    return [found for text in texts if text and (found := fronts.found(text, models))]


def _contenders(record: RequestRecord) -> tuple[str, ...]:
    is_simplest = record.question.prefer == "simplest"
    return (record.simplest, *record.texts) if is_simplest and record.simplest else record.texts


def fits(fronts: Fronts, record: RequestRecord, text: str) -> bool:
    """A new proof may give a text other costs than the withdrawn one by which it was chosen."""
    found = fronts.found(text, record.question.saved_models)
    return found is not None and record.question.admits(*found.costs)


def view(tables: Tables, fronts: Fronts, record: RequestRecord, request: api.Request) -> api.Request:
    """Adds the protocols to the `request`'s view."""
    question, models, problem_id = record.question, record.question.saved_models, record.question.problem().id
    least, search = question.lower_bound(question.max_steps), problems.load(tables, problem_id)

    def shown(text: str) -> api.Found | None:
        found = fronts.found(text, models)
        if found and record.rigour < api.Rigour.FULL:
            proofs = (
                replace(proof, live=latest_run(tables, proof.key, record.rigour)) for proof in found.proofs
            )
            found = replace(found, proofs=tuple(proofs))
        if found and found.messages == least and question.in_time(found.steps):
            return replace(found, optimal=True)
        return found

    request = replace(request, lower_bound=least)
    if not record.closed:
        front = filter(None, map(shown, record.texts))
        return replace(request, front=tuple(front), failures=problems.failures(tables, problem_id))

    named = {
        text: shown(text) if text == record.nearest or fits(fronts, record, text) else None
        for text in (*record.texts, record.simplest, record.nearest)
        if text
    }
    retracted = tuple(
        next(proof.key for proof in tables.texts[text].proofs if proof.model == models[0])
        for text, protocol in named.items()
        if protocol is None
    )
    protocols = tuple(filter(None, (named[text] for text in record.texts)))
    nearest, outcome, reason = named.get(record.nearest or ""), record.outcome, record.reason
    if record.texts and not protocols:
        outcome, reason = None, _RETRACTED
    elif outcome == "impossible" and least is not None and least <= question.most_messages:
        outcome, reason = None, "the theorem that ruled it out has since been corrected: ask again"
    elif outcome in (None, "none-found") and reason is None:
        reason = _why_none(record, least, nearest)
    simplest = named.get(record.simplest or "") or min(protocols, key=lambda one: one.lines, default=None)
    winner = winner_of(question, filter(None, map(named.get, _contenders(record))))
    answer = api.Answer(
        outcome or "none-found",
        protocols,
        reason,
        nearest,
        retracted,
        least,
        simplest if protocols else None,
        record.searched,
        winner_key=winner.key if winner and protocols else None,
    )
    best = protocols[0] if protocols else nearest if nearest and question.in_time(nearest.steps) else None
    request = replace(request, front=protocols, answer=answer)
    if outcome == "impossible":
        return request
    in_time = [entry for entry in fronts.front(problem_id) if question.in_time(entry.time)]
    improved = in_time and (best is None or in_time[0].cost < best.messages)
    to_beat = in_time[0].cost if in_time else math.inf
    finds = (cost for cost in sorted(search.unproven) if cost[0] < to_beat and question.in_time(cost[1]))
    return replace(
        request,
        cheaper=shown(in_time[0].digest) if improved else None,
        unproven=next(starmap(api.Unproven, finds), None),
    )


def _why_none(record: RequestRecord, least: int | None, nearest: api.Found | None) -> str:
    if record.state == "cancelled":
        return "the request was cancelled"
    if record.question.seconds == 0:
        return "the atlas held no protocol within these limits, and no search was asked for"
    steps = nearest and f"{nearest.steps} step{'s' * (nearest.steps != 1)}"
    known = nearest and f", and the atlas's nearest takes {nearest.messages:,} in {steps}"
    return (
        f"{record.searched.proposed:,} candidates in {record.searched.cpu_seconds:,.0f} CPU-seconds gave no "
        f"protocol within these limits, but one may exist: "
        f"the lower bound is {least or 0:,} messages{known or ''}"
    )
