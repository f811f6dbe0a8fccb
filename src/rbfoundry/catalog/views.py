"""Requests as engineers see them. A stored answer names texts, and each is looked up again at every read."""

import math
from collections.abc import Iterator, Sequence
from itertools import starmap

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import checked, conversion, history, plan_requests, plan_runs, problems, requests, runs
from rbfoundry.catalog.commands import Listing, ListRequests, Submitted
from rbfoundry.catalog.fronts import Fronts, latest_run
from rbfoundry.catalog.preferences import winner_of
from rbfoundry.catalog.records import RequestRecord, encode
from rbfoundry.catalog.tables import EVERYONE, Tables, place
from rbfoundry.catalog.verdicts.standing import is_retracted
from rbfoundry.language.theorems import lower_bound

MOST_SCANNED = 1000
PAGE_BYTES = 1 << 20
_RETRACTED_OFFER = "its verdict has since been disputed or withdrawn, or awaits a new proof"
_OWN = "id", "engineer", "question", "state", "submitted", "finished"
_OWN_IF_CLOSED = "effort", "failures"
_RETRACTED = "what was found has since been disputed or withdrawn, or awaits a new proof: ask again"


def view(tables: Tables, fronts: Fronts, record: RequestRecord) -> api.Request:
    origins = record.origins
    request = plan_requests.view(tables, record, origins) if origins else _of_size(tables, fronts, record)
    if record.offers:
        request = replace(request, offers=tuple(_offer_today(tables, one) for one in record.offers))
    if record.given_up and (answer := request.answer):
        if record.outcome == "none-found":
            answer = replace(answer, reason=f"{answer.reason}. But {'; and '.join(record.given_up)}")
        warnings = (f"This answer may lack something better, since {why}." for why in record.given_up)
        request = replace(request, answer=answer, warnings=(*request.warnings, *warnings))
    if record.checked and checked.stands(tables, record.checked):
        request = replace(request, warnings=(*request.warnings, checked.warning(record.checked)))
    if record.outcome != "impossible" and (refusal := plan_runs.refusal(tables, record)):
        return _refused(request, record, refusal)
    return request


def _refused(request: api.Request, record: RequestRecord, reason: str) -> api.Request:
    """What it was given is no answer to it. The keys are sound for other requests, so none is retracted."""
    if record.texts or (record.origins and any(one.plan for one in record.origins.each)):
        reason = f"what an earlier release answered is not proved to be uniform: {reason}"
    answer = request.answer and api.Answer("none-found", reason=reason, searched=record.searched)
    return replace(request, answer=answer, front=(), cheaper=None, unproven=None, history=())


def _offer_today(tables: Tables, result: api.OfferResult) -> api.OfferResult:
    said = {"proven": "verified", "failed": "failed"}.get(result.outcome)
    if said and result.key and is_retracted(tables, result.key, said):
        return replace(result, outcome="undecided", detail=_RETRACTED_OFFER)
    return result


def _of_size(tables: Tables, fronts: Fronts, record: RequestRecord) -> api.Request:
    record = conversion.with_answer(tables, fronts, record)
    question, models = record.question, record.question.models()
    least, problem = lower_bound(models, question.max_steps), question.problem()

    def shown(text: str | None) -> api.Found | None:
        found = fronts.found(text, models) if text else None
        if found and record.format < tables.format:
            proofs = (replace(one, live=latest_run(tables, one.key, record.format)) for one in found.proofs)
            found = replace(found, proofs=tuple(proofs))
        if found and found.messages == least and question.in_time(found.steps):
            return replace(found, optimal=True)
        return found

    def best_so_far() -> tuple[api.Found, ...]:
        return tuple(
            filter(None, (shown(one.digest) for one in in_time if one.messages <= question.most_messages))
        )

    in_time = [entry for entry in fronts.front(problem) if question.in_time(entry.steps)]
    gains = history.of_protocols(fronts, record)
    blank = api.Request(
        "", "", question, "queued", 0.0, lower_bound=least, offers=record.offers, history=gains
    )
    request = completed(record, blank)
    search = problems.load(tables, problem.id)
    if not record.closed:
        effort = record.effort + (search.effort - record.searched)
        failures = tuple(key for key in search.failures if tables.keys.get(key))
        return replace(request, front=best_so_far(), effort=effort, failures=failures)

    named = {
        text: shown(text) if text == record.nearest or _fits(fronts, record, text) else None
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
    elif outcome in (None, "none-found") and reason is None:
        reason = _why_none(record, least, nearest)
    simplest = named.get(record.simplest or "") or min(protocols, key=lambda one: one.lines, default=None)
    winner = winner_of(question, filter(None, map(named.get, runs.contenders(record))))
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
    improved = in_time and (best is None or in_time[0].messages < best.messages)
    to_beat = in_time[0].messages if in_time else math.inf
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


def completed(record: RequestRecord, like: api.Request) -> api.Request:
    """A request's view, given that of one with the same protocols."""
    return replace(like, **{name: getattr(record, name) for name in _OWN + _OWN_IF_CLOSED * record.closed})


def submitted(tables: Tables, fronts: Fronts, results: Sequence[RequestRecord | str]) -> Submitted:
    numbers: dict[object, int] = {}
    batch = Submitted([], [])
    for record in results:
        if isinstance(record, str):
            batch.results.append(record)
            continue
        alike = (
            _shared(fronts, record) if record.outcome and record.closed and not record.origins else record.id
        )
        if alike not in numbers:
            numbers[alike] = len(batch.views)
            batch.views.append(view(tables, fronts, record))
        batch.results.append((record, numbers[alike]))
    return batch


def _shared(fronts: Fronts, record: RequestRecord) -> bytes:
    """The whole record, less what `completed` puts back. A budget shows only in which texts it admits."""
    question = replace(record.question, label="", seed=None, budget=None)
    fitting = [_fits(fronts, record, text) for text in (*record.texts, record.simplest) if text]
    return encode((replace(record, number=0, **dict.fromkeys(_OWN + _OWN_IF_CLOSED)), question, fitting))


def _fits(fronts: Fronts, record: RequestRecord, text: str) -> bool:
    """A new proof may give a text other costs than the withdrawn one by which it was chosen."""
    found = fronts.found(text, record.question.models())
    return found is not None and record.question.admits(found.messages, found.steps)


def listed(tables: Tables, query: ListRequests) -> Listing:
    fronts, page, size = Fronts(tables), [], 0
    for scanned, record in enumerate(_newest_first(tables, query), 1):
        if _matches(record, query):
            request = view(tables, fronts, record)
            if query.outcome in (None, _ending(request)):
                page.append(request)
            size += len(encode(request))
        if len(page) >= query.limit or scanned == MOST_SCANNED or size > PAGE_BYTES:
            return Listing(page[: query.limit], record.id)
    return Listing(page, None)


def _newest_first(tables: Tables, query: ListRequests) -> Iterator[RequestRecord]:
    below = requests.load(tables, query.before).number if query.before else tables.counts.requests + 1
    owner = f"{query.engineer or EVERYONE}/"
    index = tables.waiting if query.open_only else tables.numbered
    names = index.values(owner, owner + place(below - 1), reverse=True)
    return (tables.requests[request_id] for request_id in names)


def _matches(record: RequestRecord, query: ListRequests) -> bool:
    text = query.text or ""
    named = record.id.startswith(text) or text.casefold() in record.question.label.casefold()
    # Only a view says how a request reads today, and making one is the dear part of a listing.
    endings = (
        ("cancelled",) if record.state == "cancelled" else (record.outcome, "none-found") * record.closed
    )
    return named and query.n in (None, record.question.n) and query.outcome in (None, *endings)


def _ending(request: api.Request) -> api.Ending | None:
    if request.state == "cancelled":
        return "cancelled"
    return request.answer.outcome if request.answer else None
