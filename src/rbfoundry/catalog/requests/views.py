"""Requests as engineers see them. A stored answer names texts, and each is looked up again at every read."""

from collections.abc import Iterator, Sequence

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.atlas.fronts import Fronts
from rbfoundry.catalog.commands import Listing, ListRequests, Submitted
from rbfoundry.catalog.outdated import is_outdated_request
from rbfoundry.catalog.records import RequestRecord, encode
from rbfoundry.catalog.requests import history, lifecycle, plan_answers, size_answers
from rbfoundry.catalog.tables import EVERYONE, Tables, place
from rbfoundry.catalog.verdicts.standing import is_retracted
from rbfoundry.catalog.work import checked
from rbfoundry.core.caveats import RELIES_ON_SIGNATURES

MOST_SCANNED = 1000
PAGE_BYTES = 1 << 20
_RETRACTED_OFFER = "its verdict has since been disputed or withdrawn, or awaits a new proof"
_OWN = "id", "engineer", "question", "state", "submitted", "finished"
_OWN_IF_CLOSED = "effort", "failures"


def view(tables: Tables, fronts: Fronts, record: RequestRecord) -> api.Request:
    record, question = lifecycle.as_it_stands(tables, fronts, record), record.question
    if (record.closed or tables.format >= 9) and is_outdated_request(record):
        # One that is open is shown as the first command after the upgrade will leave it.
        record = plan_answers.without_plans(record if record.closed else replace(record, state="cancelled"))
    request = api.Request(
        **{name: getattr(record, name) for name in _OWN + _OWN_IF_CLOSED},
        offers=tuple(_offer_today(tables, result) for result in record.offers),
        history=history.shown(tables, fronts, record),
    )
    request = lifecycle.answers_for(question).view(tables, fronts, record, request)
    if record.given_up and (answer := request.answer):
        if record.outcome == "none-found":
            answer = replace(answer, reason=f"{answer.reason}. But {'; and '.join(record.given_up)}")
        warnings = (f"This answer may lack something better, since {why}." for why in record.given_up)
        request = replace(request, answer=answer, warnings=(*request.warnings, *warnings))
    if record.checked and checked.stands(tables, record.checked):
        request = replace(request, warnings=(*request.warnings, checked.warning(record.checked)))
    if question.refusal:  # Nothing that the atlas holds for its problems is an answer to it.
        unbounded = request.answer and replace(request.answer, lower_bound=None)
        request = replace(request, answer=unbounded, cheaper=None, unproven=None, fronts=())
    return replace(request, relies_on=RELIES_ON_SIGNATURES) if _shows_signed(request) else request


def _shows_signed(request: api.Request) -> bool:
    answer = request.answer or api.Answer("none-found")
    shown = *request.front, *request.plans, request.cheaper, answer.simplest, answer.cheapest_over_budget
    return any(one and one.signed for one in shown)


def _offer_today(tables: Tables, result: api.OfferResult) -> api.OfferResult:
    said = {"proven": "verified", "failed": "failed"}.get(result.outcome)
    if said and result.key and is_retracted(tables, result.key, said):
        return replace(result, outcome="undecided", detail=_RETRACTED_OFFER)
    return result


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
        alike = _shared(fronts, record) if record.closed and not record.question.is_on_network else record.id
        if alike not in numbers:
            numbers[alike] = len(batch.views)
            batch.views.append(view(tables, fronts, record))
        batch.results.append((record, numbers[alike]))
    return batch


def _shared(fronts: Fronts, record: RequestRecord) -> bytes:
    """The whole record, less what `completed` puts back. A budget shows only in which texts it admits."""
    question = replace(record.question, label="", seed=None, budget=None)
    fitting = [size_answers.fits(fronts, record, text) for text in (*record.texts, record.simplest) if text]
    return encode((replace(record, number=0, **dict.fromkeys(_OWN + _OWN_IF_CLOSED)), question, fitting))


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
    below = lifecycle.load(tables, query.before).number if query.before else tables.counts.requests + 1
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
