"""A request's life: it is open, and then done or cancelled, with an answer that is fixed in that command.

A request is a list of problems: one for a size, and one for each distinct origin on a network. The protocols
that it offers are proved first, by a stored job. Only a cancel closes it before that has ended. The scheduler
then says when it has had enough search, unless the ledger knows that it needs none.

One rule closes a request, whatever the scheduler says: the atlas holds nothing that is yet to be tried for
it, and the live runs of its answer have their results. While a run is lacking, a size's answer stays open to
cheaper protocols. Plans are fixed instead, since a gain at any of 16 origins would void their run. The
request is then `confirming`, and goes back to `searching` if a plan is disputed or withdrawn.
"""

from collections.abc import Hashable
from itertools import islice
from typing import Protocol

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.atlas import problems
from rbfoundry.catalog.atlas.fronts import Fronts
from rbfoundry.catalog.commands import Cancel, SaveOffers, Submit
from rbfoundry.catalog.records import (
    LiveJob,
    OffersJob,
    Origins,
    ReproveJob,
    RequestRecord,
)
from rbfoundry.catalog.requests import history, plan_answers, runs, size_answers
from rbfoundry.catalog.tables import EVERYONE, Tables, place
from rbfoundry.catalog.work import jobs
from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import ProblemId

MOST_CLOSED_BY_A_PROOF = 8
"""How many of a problem's open requests the command that saves a proof looks at."""
REVIEW_PAGE, REVIEW_BYTES = 256, 2 << 20


class Answers(Protocol):
    """What differs between the answer for a size (size_answers.py) and on a network (plan_answers.py)."""

    def origins(self, question: api.Question, given: Origins | None, /) -> Origins:
        """Those of a new request. Raises InputError."""

    def shelf(self, record: RequestRecord, /) -> str:
        """Under which name it is listed while it is open."""

    def note_asked(self, tables: Tables, record: RequestRecord, /) -> None:
        """List in the atlas a new request that no theorem rules out."""

    def is_known(self, tables: Tables, fronts: Fronts, record: RequestRecord, /) -> bool:
        """Whether a new request needs no search."""

    def has_untried(self, tables: Tables, fronts: Fronts, record: RequestRecord, /) -> bool:
        """Whether a job must end first, because it may improve the answer."""

    def likeness(self, tables: Tables, fronts: Fronts, record: RequestRecord, /) -> Hashable:
        """Open requests for which it is equal, and not None, get the same answer if that is `found`."""

    def drawn(self, fronts: Fronts, record: RequestRecord, /) -> RequestRecord:
        """The request with the answer that the atlas gives now."""

    def live_jobs(self, tables: Tables, fronts: Fronts, record: RequestRecord, /) -> list[LiveJob]:
        """The runs that its answer needs. It may leave out those that have their results."""

    def stays_open(self, tables: Tables, answer: RequestRecord, awaited: list[LiveJob], /) -> bool:
        """Whether it may not close yet, given the runs that it awaits. It stores what that changes."""

    def waiting_for(self, tables: Tables, fronts: Fronts, job: LiveJob | ReproveJob, /) -> str | None:
        """An open request that cannot close before this job has ended."""

    def handed_out(
        self, tables: Tables, fronts: Fronts, record: RequestRecord, /
    ) -> tuple[RequestRecord, list[str]]:
        """The request as it is stored when it closes, and the keys of its answer."""

    def view(
        self, tables: Tables, fronts: Fronts, record: RequestRecord, request: api.Request, /
    ) -> api.Request:
        """Adds the answer to the `request`'s view."""


def answers_for(question: api.Question) -> Answers:
    return plan_answers if question.is_on_network else size_answers


def load(tables: Tables, request_id: str) -> RequestRecord:
    record = tables.requests.get(request_id)
    if record is None:
        raise api.NotFound(f"there is no request {request_id[:80]!r}")
    return record


def places(record: RequestRecord) -> list[str]:
    """Its keys in the indexes by number."""
    return [f"{owner}/{place(record.number)}" for owner in (EVERYONE, record.engineer)]


def _open_name(record: RequestRecord) -> str:
    return f"{answers_for(record.question).shelf(record)}/{record.id}"


def save_ended(tables: Tables, record: RequestRecord) -> None:
    """Store the end of a request that was open."""
    tables.requests.put(record.id, record)
    tables.open.delete(_open_name(record))
    for name in places(record):
        tables.waiting.delete(name)
    jobs.free_slot(tables, record.engineer)
    tables.touch_request(record)
    if record.batch:
        tables.batch_open.delete(f"{record.batch}/{record.id}")
        note_end(tables, record.batch, _index_in_batch(record))


def _index_in_batch(record: RequestRecord) -> int:
    return int(record.id.rpartition(".")[2])


def _require_own_id(tables: Tables, command: Submit) -> None:
    name, _, index = command.id.rpartition(".")
    if index.isdigit() and (batch := tables.batches.get(name)) and batch.engineer != command.engineer:
        raise api.Conflict(f"the id {command.id} is kept for a question of another engineer's batch")


def note_end(tables: Tables, batch_id: str, index: int, refusal: str | None = None) -> None:
    """Put a question next in the order of its batch's answers."""
    batch = tables.batches[batch_id]
    tables.batch_ends.put(f"{batch_id}/{place(batch.answered)}", (index, refusal))
    tables.batches.put(batch_id, replace(batch, answered=batch.answered + 1))


def save_offers(tables: Tables, command: SaveOffers) -> None:
    """The request's search begins now."""
    record = load(tables, command.request)
    if len(command.results) != len(record.question.offered or ()):
        raise InputError("expected one result for each offered protocol")
    if record.offers_job:
        tables.touch_request(record)
        jobs.dequeue(tables, record.offers_job)
        origins = problems.begun(tables, record.origins)
        tables.requests.put(record.id, replace(record, origins=origins, offers=command.results))


def as_it_stands(tables: Tables, fronts: Fronts, record: RequestRecord) -> RequestRecord:
    """With the effort so far and the atlas's answer, unless its answer is fixed."""
    if record.state != "searching":
        return record
    return answers_for(record.question).drawn(fronts, problems.with_effort(tables, record))


def _awaited(record: RequestRecord, lacking: list[LiveJob]) -> list[LiveJob]:
    return lacking if record.question.awaits_live_run else []


class Requests:
    """Serves one command that changes nothing in what is proven."""

    def __init__(self, tables: Tables, fronts: Fronts) -> None:
        self._tables, self._fronts = tables, fronts

    def submit(self, command: Submit, batch: str = "") -> RequestRecord:
        """If it raises, it has written nothing."""
        tables, question = self._tables, command.question
        api.require_name("the request's id", command.id)
        api.require_name("the engineer", command.engineer)
        if earlier := tables.requests.get(command.id):
            if (earlier.engineer, earlier.question) != (command.engineer, question):
                raise api.Conflict(f"the id {command.id} already names a different request")
            return earlier
        if not batch and tables.format >= 11:
            _require_own_id(tables, command)
        if command.origins and command.origins.build in tables.meta.withdrawn:
            command = replace(command, impossible=None, origins=plan_answers.without_bounds(command.origins))
        answers, number = answers_for(question), tables.counts.requests + 1
        origins = problems.begun(tables, answers.origins(question, command.origins))
        record = RequestRecord(
            command.id, number, command.engineer, question, origins, "searching", tables.now, batch=batch
        )
        is_known = False
        if command.impossible is not None:
            record = replace(record, outcome="impossible", reason=command.impossible)
            record, _ = answers.handed_out(
                tables, self._fronts, replace(record, state="done", finished=tables.now)
            )
        else:
            is_known = not question.offered and answers.is_known(tables, self._fronts, record)
            if is_known and (answer := self._like_an_earlier(record)):
                record = answer
            elif (
                is_known
                and (answer := self._answer(record))
                and not _awaited(answer, lacking := self._lacking(answer))
            ):
                record = self._answered(answer, "done", lacking)
            else:
                record = self._open(record)
            answers.note_asked(tables, record)
        tables.counts.requests = number
        tables.requests.put(record.id, record)
        for name in places(record):
            tables.numbered.put(name, record.id)
            if not record.closed:
                tables.waiting.put(name, record.id)
        if batch and record.closed:
            note_end(tables, batch, _index_in_batch(record))
        elif batch:
            tables.batch_open.put(f"{batch}/{record.id}", record.id)
        if is_known and not record.closed:
            self.decide(record.id)
            return tables.requests[record.id]
        return record

    def _open(self, record: RequestRecord) -> RequestRecord:
        jobs.take_slot(self._tables, record.engineer)
        self._tables.open.put(_open_name(record), record.id)
        if record.offers_job:
            jobs.enqueue(self._tables, OffersJob(record.offers_job, record.id))
        self._tables.touch_request(record)
        return record

    def decide(self, request_id: str, given_up: tuple[str, ...] = ()) -> None:
        """Close a request that needs no more search, or move it as far toward that as it may go.

        What was `given_up` for it is fixed with its answer.
        """
        tables, record = self._tables, load(self._tables, request_id)
        if record.closed:
            return
        if answer := self._like_an_earlier(record):
            return save_ended(tables, self._with_failures(answer))
        if (answer := self._answer(record)) is None:
            return
        if record.state == "searching":
            answer = replace(answer, given_up=given_up)
        lacking = self._lacking(answer)
        if not answers_for(record.question).stays_open(tables, answer, _awaited(answer, lacking)):
            self._close(answer, "done", lacking)

    def _like_an_earlier(self, record: RequestRecord) -> RequestRecord | None:
        """The closed request, if an alike one has been answered since its family's atlas last changed."""
        tables = self._tables
        likeness = answers_for(record.question).likeness(tables, self._fronts, record)
        if (earlier := tables.known.values.get(likeness)) is None:
            return None
        answer, keys = earlier
        self._note_handed(record, keys)
        closed: RequestRecord = replace(
            answer,
            id=record.id,
            number=record.number,
            engineer=record.engineer,
            question=record.question,
            submitted=record.submitted,
            batch=record.batch,
            finished=tables.now,
        )
        return closed

    def _answer(self, record: RequestRecord) -> RequestRecord | None:
        """The request with its answer, or None while a job may still improve that."""
        tables, fronts = self._tables, self._fronts
        if record.offers_job or answers_for(record.question).has_untried(tables, fronts, record):
            return None
        return as_it_stands(tables, fronts, record)

    def _lacking(self, record: RequestRecord) -> list[LiveJob]:
        """The live runs of its answer that have no result yet."""
        needed = answers_for(record.question).live_jobs(self._tables, self._fronts, record)
        return [job for job in needed if runs.next_attempt(self._tables, job.key)]

    def review_answers(self) -> None:
        """Queue what the next page of answers lacks. Each dispute, withdrawal or restore starts a review.

        While proofs are being redone, winners keep changing, so it starts again once they are all done.
        """
        tables, meta = self._tables, self._tables.meta
        redoing = meta.reviewing is not None or next(tables.jobs.items("reprove/"), None) is not None
        if meta.winners_reviewed != (meta.generation, redoing):
            meta.winners_reviewed, meta.next_winner = (meta.generation, redoing), ""
        if meta.next_winner is None:
            return
        page, meta.next_winner = tables.requests.page(meta.next_winner, REVIEW_PAGE, REVIEW_BYTES)
        for record in (record for record in page if record.closed):
            runs.order(tables, self._lacking(record))
            plan_answers.price_again(tables, record)

    def answer_first(self, problem_id: ProblemId) -> None:
        """Close what waited only for a first protocol, in the write that saves it, and so one write sooner.

        A request whose search is not on record yet is left to the scheduler, or it would show no effort.
        """
        for request_id in list(islice(self._tables.open.values(f"{problem_id}/"), MOST_CLOSED_BY_A_PROOF)):
            record = problems.with_effort(self._tables, load(self._tables, request_id))
            if (
                record.question.first
                and record.effort.verified > 0
                and size_answers.admitted(self._fronts, record.question)
            ):
                self.decide(request_id)

    def cancel(self, command: Cancel) -> RequestRecord:
        record = load(self._tables, command.id)
        jobs.require_owner(command.by, record.engineer, f"request {record.id}")
        if record.closed:
            return record
        if record.offers_job:
            jobs.dequeue(self._tables, record.offers_job)
        record = as_it_stands(self._tables, self._fronts, record)
        return self._close(
            replace(record, reason="the request was cancelled"), "cancelled", self._lacking(record)
        )

    def waiting_for(self, job: LiveJob | ReproveJob) -> str | None:
        """An open request that cannot close before this job has ended."""
        answers: Answers = size_answers if job.problem.is_threshold else plan_answers
        return answers.waiting_for(self._tables, self._fronts, job)

    def _close(self, record: RequestRecord, state: api.RequestState, lacking: list[LiveJob]) -> RequestRecord:
        record = self._with_failures(self._answered(record, state, lacking))
        save_ended(self._tables, record)
        return record

    def _with_failures(self, record: RequestRecord) -> RequestRecord:
        failures = (problems.failures(self._tables, name) for name in record.origins.by_problem())
        return replace(record, failures=sum(failures, ()))

    def _answered(
        self, record: RequestRecord, state: api.RequestState, lacking: list[LiveJob]
    ) -> RequestRecord:
        tables, fronts = self._tables, self._fronts
        gains = history.so_far(fronts, record) if record.effort.seconds else ()
        given_up = (
            why for name in record.origins.by_problem() for why in problems.load(tables, name).given_up
        )
        record = replace(record, state=state, finished=tables.now, history=gains, rigour=api.Rigour.FULL)
        record = replace(record, given_up=tuple(dict.fromkeys([*record.given_up, *given_up])))
        record, keys = (answers := answers_for(record.question)).handed_out(tables, fronts, record)
        self._note_handed(record, keys := list(dict.fromkeys(keys)))
        runs.order(tables, lacking, record.bulk and record.question.is_on_network)
        is_final = state == "done" and record.outcome == "found" and not lacking
        if is_final and (likeness := answers.likeness(tables, fronts, record)):
            tables.known.keep(likeness, (record, keys), record.origins.each[0].problem_id)
        return record

    def _note_handed(self, record: RequestRecord, keys: list[str]) -> None:
        for key in keys:
            self._tables.handed.put(f"{key}/{record.id}", record.id)
