"""A request's life: it is open, and then done or cancelled, with an answer that is fixed in that command.

A request is a list of problems: one for a size, and one for each distinct origin on a network. The protocols
that it offers are proved first, by a stored job. Only a cancel closes it before that has ended. The scheduler
then says when it has had enough search, and the ledger tests that again.

Without a network, the winner is run live first, and the answer is what the atlas holds as it closes
(size_answers.py). On a network, the scheduler's word fixes the plans (plan_answers.py). The request is then
`confirming` until their live run has a result. If one no longer stands by then, it goes back to `searching`.
"""

from itertools import islice

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import history, jobs, plan_answers, problems, repeats, runs, size_answers
from rbfoundry.catalog.commands import Cancel, SaveOffers, Submit
from rbfoundry.catalog.fronts import Fronts
from rbfoundry.catalog.records import (
    BACKGROUND_AUDIT,
    LiveJob,
    OffersJob,
    Origin,
    Origins,
    ReproveJob,
    RequestRecord,
    other_sizes,
    task_id,
)
from rbfoundry.catalog.tables import EVERYONE, Tables, place
from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem, ProblemId

MOST_CLOSED_BY_A_PROOF = 8
"""How many of a problem's open requests the command that saves a proof looks at."""
REVIEW_PAGE, REVIEW_BYTES = 256, 2 << 20


def load(tables: Tables, request_id: str) -> RequestRecord:
    record = tables.requests.get(request_id)
    if record is None:
        raise api.NotFound(f"there is no request {request_id[:80]!r}")
    return record


def places(record: RequestRecord) -> list[str]:
    """Its keys in the indexes by number."""
    return [f"{owner}/{place(record.number)}" for owner in (EVERYONE, record.engineer)]


def _open_name(record: RequestRecord) -> str:
    return f"{'network' if record.question.is_on_network else record.question.problem().id}/{record.id}"


def save_ended(tables: Tables, record: RequestRecord) -> None:
    """Store the end of a request that was open."""
    tables.requests.put(record.id, record)
    tables.open.delete(_open_name(record))
    for name in places(record):
        tables.waiting.delete(name)
    jobs.free_slot(tables, record.engineer)
    tables.touch("request", record.id)


def save_offers(tables: Tables, command: SaveOffers) -> None:
    """The request's search begins now."""
    record = load(tables, command.request)
    if len(command.results) != len(record.question.offered or ()):
        raise InputError("expected one result for each offered protocol")
    if record.offers_job:
        tables.touch("request", record.id)
        jobs.dequeue(tables, record.offers_job)
        origins = problems.begun(tables, record.origins)
        tables.requests.put(record.id, replace(record, origins=origins, offers=command.results))


def as_it_stands(tables: Tables, fronts: Fronts, record: RequestRecord) -> RequestRecord:
    """With the effort so far, and on a network the atlas's plans, unless those are fixed."""
    if record.state != "searching":
        return record
    record = problems.with_effort(tables, record)
    return plan_answers.with_plans(fronts, record) if record.question.is_on_network else record


class Requests:
    """Serves one command that changes nothing in what is proven."""

    def __init__(self, tables: Tables, fronts: Fronts) -> None:
        self._tables, self._fronts = tables, fronts

    def submit(self, command: Submit) -> RequestRecord:
        """If it raises, it has written nothing."""
        tables, question = self._tables, command.question
        api.require_name("the request's id", command.id)
        api.require_name("the engineer", command.engineer)
        if earlier := tables.requests.get(command.id):
            if (earlier.engineer, earlier.question) != (command.engineer, question):
                raise api.Conflict(f"the id {command.id} already names a different request")
            return earlier
        if question.is_on_network != bool(command.origins and command.origins.each):
            raise InputError("expected origins for a question on a network, and for no other")
        if not question.is_on_network:
            question.models()  # It tests every field.
        origins = command.origins or Origins((Origin(question.problem().id),))
        number, origins = tables.counts.requests + 1, problems.begun(tables, origins)
        record = RequestRecord(
            command.id, number, command.engineer, question, origins, "searching", tables.now
        )
        if command.impossible is not None:
            record = replace(
                record, state="done", finished=tables.now, outcome="impossible", reason=command.impossible
            )
            record = plan_answers.with_fronts(self._fronts, record) if question.is_on_network else record
        elif question.is_on_network:
            self._open(record)
            plan_answers.note_design(tables, record)
        else:
            record = self._admit(record, question.problem())
        tables.counts.requests = number
        tables.requests.put(record.id, record)
        for name in places(record):
            tables.numbered.put(name, record.id)
            if not record.closed:
                tables.waiting.put(name, record.id)
        if question.is_on_network and not record.closed and repeats.is_repeat(tables, record):
            self.decide(record.id)
            return tables.requests[record.id]
        return record

    def _admit(self, record: RequestRecord, problem: Problem) -> RequestRecord:
        tables, fronts, question = self._tables, self._fronts, record.question
        is_known = not question.offered and size_answers.needs_no_search(tables, fronts, question)
        if is_known and size_answers.may_close(tables, fronts, question):
            record = self._answered(record, "done")
        else:
            self._open(record)
            if (
                question.prefer == "simplest"
            ):  # The scheduler hears of short texts only while a request waits.
                tables.touch("cell", problem.id)
            problems.note_wanted(tables, problem.family)
            self._resume(problem.id, other_sizes(problem.family), BACKGROUND_AUDIT)
        tables.asked.put(problem.id, (tables.asked.get(problem.id) or 0) + 1)
        return record

    def _resume(self, *subjects: str) -> None:
        """Background work stays cancelled only until a request has to wait for it."""
        for name in map(task_id, subjects):
            if self._tables.cancelled.get(name) is not None:
                self._tables.cancelled.delete(name)
                self._tables.touch("cancelled", name)

    def _open(self, record: RequestRecord) -> None:
        jobs.take_slot(self._tables, record.engineer)
        self._tables.open.put(_open_name(record), record.id)
        if record.offers_job:
            jobs.enqueue(self._tables, OffersJob(record.offers_job, record.id))
        self._tables.touch("request", record.id)

    def decide(self, request_id: str) -> None:
        """The scheduler sees no reason for this request to wait."""
        tables, fronts, record = self._tables, self._fronts, load(self._tables, request_id)
        if record.closed or record.offers_job:
            return
        if not record.question.is_on_network:
            if size_answers.may_close(tables, fronts, record.question):
                self._close(record, "done")
        elif record.state == "confirming":
            self.conclude(record)
        elif plan_answers.may_close(tables, record.origins):
            self.conclude(replace(as_it_stands(tables, fronts, record), state="confirming"))

    def conclude(self, record: RequestRecord) -> None:
        """Move a request on, if its plans are fixed: to their live run, to its end, or back to its search."""
        tables, origins = self._tables, record.origins
        if record.state != "confirming":
            return
        if plan_answers.standing(tables, record) != [origin for origin in origins.each if origin.plan]:
            origins = plan_answers.reopened(tables, origins)
            self._change(replace(record, state="searching", outcome=None, origins=origins))
        elif record.question.awaits_live_run and (unfinished := self.order_runs(record)):
            self._resume(*unfinished)
            self._change(replace(record, origins=replace(origins, run=unfinished[0])))
        else:
            self._close(record, "done")

    def order_runs(self, record: RequestRecord) -> list[str]:
        """Queue the live runs that an answer lacks. Returns the ids of their jobs."""
        if record.question.is_on_network:
            needed = plan_answers.live_jobs(self._tables, record)
        else:
            needed = size_answers.live_jobs(self._fronts, record)
        return [job.id for job in needed if runs.order(self._tables, job)]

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
            self.order_runs(record)
            plan_answers.price_again(tables, record)

    def _change(self, record: RequestRecord) -> None:
        if record != self._tables.requests[record.id]:
            self._tables.requests.put(record.id, record)
            self._tables.touch("request", record.id)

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
        return self._close(replace(record, reason="the request was cancelled"), "cancelled")

    def waiting_for(self, job: LiveJob | ReproveJob) -> str | None:
        """An open request that cannot close before this job has ended."""
        tables, problem = self._tables, job.problem
        if not problem.is_threshold:
            records = (tables.requests[request_id] for request_id in tables.open.values("network/"))
            first = job.request if isinstance(job, LiveJob) else ""
            return next((r.id for r in records if r.id == first or r.origins.run == job.id), None)
        for name, request_id in tables.open.items():
            is_alike = f"/{problem.n:02}/" in name and problem.faults[0] in name
            if is_alike and size_answers.waits_for(tables, self._fronts, tables.requests[request_id], job):
                return request_id
        return None

    def _close(self, record: RequestRecord, state: api.RequestState) -> RequestRecord:
        failures = (problems.failures(self._tables, name) for name in record.origins.by_problem())
        record = self._answered(replace(record, failures=sum(failures, ())), state)
        save_ended(self._tables, record)
        if state == "done" and record.question.is_on_network:
            repeats.note_answer(self._tables, record)
        return record

    def _answered(self, record: RequestRecord, state: api.RequestState) -> RequestRecord:
        tables, fronts = self._tables, self._fronts
        record = as_it_stands(tables, fronts, record)
        gains = history.so_far(fronts, record) if record.effort.seconds else ()
        given_up = (
            why for name in record.origins.by_problem() for why in problems.load(tables, name).given_up
        )
        record = replace(record, state=state, finished=tables.now, history=gains, rigour=api.Rigour.FULL)
        record = replace(record, given_up=tuple(dict.fromkeys(given_up)))
        if record.question.is_on_network:
            record = plan_answers.answered(tables, fronts, record)
            keys = plan_answers.keys(tables, record)
        else:
            record = size_answers.answered(tables, fronts, record)
            keys = size_answers.keys(fronts, record)
        for key in dict.fromkeys(keys):
            tables.handed.put(f"{key}/{record.id}", record.id)
        self.order_runs(record)
        return record
