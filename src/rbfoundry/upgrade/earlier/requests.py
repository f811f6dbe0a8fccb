"""A request's life in formats 4 to 7."""

from itertools import islice, starmap

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.atlas.preferences import bounds
from rbfoundry.catalog.atlas.problems import note_wanted
from rbfoundry.catalog.records import (
    BACKGROUND_AUDIT,
    OffersJob,
    aim_of,
    other_sizes,
    task_id,
)
from rbfoundry.catalog.tables import EVERYONE, place
from rbfoundry.catalog.work import checked
from rbfoundry.catalog.work.jobs import dequeue, free_slot, require_owner
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.upgrade.earlier import history, networks, protocols, runs
from rbfoundry.upgrade.earlier.protocols import Fronts, goals, winner_of
from rbfoundry.upgrade.earlier.rows import (
    Indexed,
    LiveJob,
    ReproveJob,
    RequestRecord,
    SearchRecord,
    Submit,
    Tables,
    enqueue,
)

MOST_CLOSED_BY_A_PROOF = 8
"""How many of a problem's open requests the command that saves a proof looks at."""


def take_slot(tables: Tables, engineer: str) -> None:
    """What was refused under the limits of that time must be refused again."""
    if (tables.load.get(engineer) or 0) >= 2_000 or tables.counts.open_requests >= 10_000:
        raise api.Overloaded("too many requests were open")
    free_slot(tables, engineer, -1)


def load(tables: Tables, request_id: str) -> RequestRecord:
    record = tables.old_requests.get(request_id)
    if record is None:
        raise api.NotFound(f"there is no request {request_id[:80]!r}")
    return record


def places(record: RequestRecord) -> list[str]:
    """Its keys in the indexes by number."""
    return [f"{owner}/{place(record.number)}" for owner in (EVERYONE, record.engineer)]


def _open_name(record: RequestRecord) -> str:
    return f"{'network' if record.origins else record.question.problem().id}/{record.id}"


def save_ended(tables: Tables, record: RequestRecord) -> None:
    """Store the end of a request that was open."""
    tables.old_requests.put(record.id, record)
    tables.open.delete(_open_name(record))
    for name in places(record):
        tables.waiting.delete(name)
    free_slot(tables, record.engineer)
    tables.touch("request", record.id)


def save_offers(tables: Tables, command: c.SaveOffers) -> None:
    """Its search begins now, so what others have spent on its problem meanwhile is not its own."""
    record = load(tables, command.request)
    if len(command.results) != len(record.question.offered or ()):
        raise InputError("expected one result for each offered protocol")
    if record.offers_job:
        tables.touch("request", record.id)
        dequeue(tables, record.offers_job)
        if record.origins:
            record = replace(record, origins=networks.begun(tables, record.origins))
        else:
            record = replace(
                record, searched=protocols.search_of(tables, record.question.problem().id).effort
            )
        tables.old_requests.put(record.id, replace(record, offers=command.results))


def needs_live_run(question: api.Question) -> bool:
    """Whether the answer waits for it. Otherwise it follows."""
    return not question.first and question.seconds != 0


def _awaits_proof(question: api.Question, search: SearchRecord) -> bool:
    return any(question.admits(*cost) for cost in search.unproven)


class Requests:
    """Serves one command that changes nothing in what is proven."""

    def __init__(self, tables: Tables, fronts: Fronts) -> None:
        self._tables, self._fronts = tables, fronts
        self._searches: dict[Problem, SearchRecord] = {}

    def submit(self, command: Submit) -> RequestRecord:
        """If it raises, it has written nothing."""
        tables, question = self._tables, command.question
        api.require_name("the request's id", command.id)
        api.require_name("the engineer", command.engineer)
        if earlier := tables.old_requests.get(command.id):
            if (earlier.engineer, earlier.question) != (command.engineer, question):
                raise api.Conflict(f"the id {command.id} already names a different request")
            return earlier
        if question.is_on_network != bool(command.origins and command.origins.each):
            raise InputError("expected origins for a question on a network, and for no other")
        problem = None if command.origins else Problem.of_models(question.models())  # That tests its fields.
        number = tables.counts.requests + 1
        record = RequestRecord(
            command.id,
            number,
            command.engineer,
            question,
            "searching",
            tables.now,
            has_history=tables.format >= 6,
            format=max(tables.format, 6),
        )
        if command.origins:
            record = replace(record, origins=networks.begun(tables, command.origins))
        if command.impossible is not None:
            record = replace(
                record, state="done", finished=tables.now, outcome="impossible", reason=command.impossible
            )
            record = networks.with_fronts(tables, record)
        elif command.origins:
            self._open(record)
            networks.note_design(tables, record, command.origins)
        elif problem:
            record = self._admit(replace(record, searched=self._search(problem).effort), problem)
            tables.asked.put(problem.id, (tables.asked.get(problem.id) or 0) + 1)
        tables.counts.requests = number
        tables.old_requests.put(record.id, record)
        for name in places(record):
            tables.numbered.put(name, record.id)
            if not record.closed:
                tables.waiting.put(name, record.id)
        if record.origins and not record.closed and networks.is_repeat(tables, record):
            self.decide(record.id)
            return tables.old_requests[record.id]
        return record

    def _admit(self, record: RequestRecord, problem: Problem) -> RequestRecord:
        question = record.question
        is_known = not question.offered and self._needs_no_search(question, self._search(problem))
        if is_known and self._may_close(question):
            return self._answered(record, "done")
        self._open(record)
        if question.prefer == "simplest":  # The scheduler is told of short texts only while a request waits.
            self._tables.touch("cell", problem.id)
        note_wanted(self._tables, problem.family)
        self._resume(problem.id, other_sizes(problem.family), BACKGROUND_AUDIT)
        return record

    def _resume(self, *subjects: str) -> None:
        """Background work stays cancelled only until a request has to wait for it."""
        for name in map(task_id, subjects):
            if self._tables.cancelled.get(name) is not None:
                self._tables.cancelled.delete(name)
                self._tables.touch("cancelled", name)

    def _open(self, record: RequestRecord) -> None:
        take_slot(self._tables, record.engineer)
        self._tables.open.put(_open_name(record), record.id)
        if record.offers_job:
            enqueue(self._tables, OffersJob(record.offers_job, record.id))
        self._tables.touch("request", record.id)

    def decide(self, request_id: str) -> None:
        """The scheduler sees no reason for this request to wait."""
        record = load(self._tables, request_id)
        unchecked = self._tables.format < 5 and record.question.seconds == 0
        if record.closed or record.offers_job:
            return
        if not record.origins:
            if unchecked or self._may_close(record.question):
                self._close(record, "done")
        elif record.state == "confirming":
            self.conclude(record)
        elif networks.may_close(self._tables, record.origins):
            self.conclude(replace(networks.as_it_stands(self._tables, record), state="confirming"))

    def conclude(self, record: RequestRecord) -> None:
        """Move a request on, if its plans are fixed: to their live run, to its end, or back to its search."""
        tables, origins = self._tables, record.origins
        if not origins or record.state != "confirming":
            return
        if runs.standing(tables, record) != [one for one in origins.each if one.plan]:
            origins = networks.reopened(tables, origins)
            self._change(replace(record, state="searching", outcome=None, origins=origins))
        elif needs_live_run(record.question) and (run := runs.order(tables, record)):
            self._resume(run)
            self._change(replace(record, origins=replace(origins, run=run)))
        else:
            self._close(record, "done")

    def _change(self, record: RequestRecord) -> None:
        if record != self._tables.old_requests[record.id]:
            self._tables.old_requests.put(record.id, record)
            self._tables.touch("request", record.id)

    def answer_first(self, problem: Problem) -> None:
        """Close what waited only for a first protocol, in the write that saves it, and so one write sooner.

        A request whose search is not on record yet is left to the scheduler, or it would show no effort.
        """
        for request_id in list(islice(self._tables.open.values(f"{problem.id}/"), MOST_CLOSED_BY_A_PROOF)):
            record = load(self._tables, request_id)
            question, searched = record.question, self._search(problem).effort - record.searched
            if question.first and searched.verified > 0 and self._admitted(question):
                self.decide(request_id)

    def cancel(self, command: c.Cancel) -> RequestRecord:
        record = load(self._tables, command.id)
        require_owner(command.by, record.engineer, f"request {record.id}")
        if record.closed:
            return record
        if record.offers_job:
            dequeue(self._tables, record.offers_job)
        return self._close(replace(record, reason="the request was cancelled"), "cancelled")

    def waiting_for(self, job: LiveJob | ReproveJob) -> str | None:
        """An open request without a network that cannot close before this job has ended."""
        for model in [job.model] if isinstance(job, LiveJob) else job.models:
            for name, request_id in self._tables.open.items():
                is_alike = f"/{model.n:02}/" in name and model.fault in name
                if is_alike and self._waits_for(self._tables.old_requests[request_id], job):
                    return request_id
        return None

    def _waits_for(self, record: RequestRecord, job: LiveJob | ReproveJob) -> bool:
        """One that still has a `--time` to search for may get another winner, and so needs no run yet."""
        question, problem = record.question, record.question.problem()
        if isinstance(job, ReproveJob):
            return job.id in self._proofs_of_simpler(question)
        entry = self._winner(question)
        winner = entry and needs_live_run(question) and self._fronts.found(entry.digest, question.models())
        if not (winner and any(proof.key == job.key for proof in winner.proofs)):
            return False
        costs = [(one.messages, one.steps) for one in self._admitted(question)]
        is_optimal = all(one in costs for one in bounds(problem) if question.admits(*one))
        return is_optimal or (self._search(problem).effort - record.searched).seconds >= (
            question.seconds or 0
        )

    def _proofs_of_simpler(self, question: api.Question) -> list[str]:
        """The jobs that may bring back a text which it prefers. A search redoes only cheaper ones' proofs."""
        tables, problem = self._tables, question.problem()
        is_choosy = tables.format >= 7 and question.prefer == "simplest" and not question.first
        if not (is_choosy and tables.meta.generation and (winner := self._winner(question))):
            return []
        simpler = (
            reproof_id(one.digest, model)
            for one in self._fronts.indexed(problem)
            if one.lines < winner.lines and question.admits(one.messages, one.steps)
            for model in question.models()
        )
        return [job_id for job_id in simpler if tables.meta.reviewing or tables.old_jobs.get(job_id)]

    def _needs_no_search(self, question: api.Question, search: SearchRecord) -> bool:
        costs = [(entry.messages, entry.steps) for entry in self._admitted(question)]
        if question.seconds == 0 or (question.first and costs):
            return True
        if question.seconds is not None or _awaits_proof(question, search):
            return False
        return all(
            (aim := search.aims.get(aim_of(goal)))
            and aim.is_over(goal.most_messages, any(starmap(goal.admits, costs)))
            for goal in goals(question, costs)
        )

    def _may_close(self, question: api.Question) -> bool:
        problem, models = question.problem(), question.models()
        hopeful = [c for c in self._fronts.resizes(problem) if question.admits(c.messages, c.steps)]
        if any(resize.name not in self._search(problem).resized for resize in hopeful):
            return False
        if self._proofs_of_simpler(question):
            return False
        entry = self._winner(question)
        winner = self._fronts.found(entry.digest, models) if entry else None
        if winner is None:
            return question.seconds == 0 or not _awaits_proof(question, self._search(problem))
        unrun = (runs.next_attempt(self._tables, proof.key) for proof in winner.proofs)
        return not (needs_live_run(question) and any(unrun))

    def _close(self, record: RequestRecord, state: api.RequestState) -> RequestRecord:
        tables = self._tables
        record = replace(record, format=max(tables.format, record.format))
        if record.origins:
            record = networks.answered(tables, record)
            save_ended(tables, record := replace(record, state=state, finished=tables.now))
            if state == "done":
                networks.note_answer(tables, record)
            return record
        problem = record.question.problem()
        search = self._search(problem)
        failures = tuple(key for key in search.failures if tables.keys.get(key))
        effort = record.effort + (search.effort - record.searched)
        record = replace(record, history=history.of_protocols(self._fronts, record) if effort.seconds else ())
        record = self._answered(
            replace(record, effort=effort, searched=search.effort, failures=failures), state
        )
        save_ended(tables, record)
        return record

    def _answered(self, record: RequestRecord, state: api.RequestState) -> RequestRecord:
        question, models = record.question, record.question.models()
        record = replace(record, state=state, finished=self._tables.now)
        if admitted := self._admitted(question):
            texts, simplest = tuple(entry.digest for entry in admitted), self._fronts.simplest(question)
            record = replace(record, outcome="found", texts=texts, simplest=simplest and simplest.digest)
        else:
            front = self._fronts.front(question.problem())
            nearest = [entry for entry in front if question.in_time(entry.steps)][:1] or front[-1:]
            record = replace(
                record, outcome="none-found", texts=(), nearest=nearest[0].digest if nearest else None
            )
            record = replace(record, given_up=self._search(question.problem()).given_up)
        fewest = admitted[0].messages if admitted else None
        if self._tables.format >= 7 and (fewest is None or question.preference == "cheapest"):
            record = replace(record, checked=checked.better(self._tables, question, fewest))
        winner = self._winner(question)
        for text in dict.fromkeys(filter(None, (*record.texts, record.simplest, record.nearest))):
            if protocol := self._fronts.found(text, models):
                for proof in protocol.proofs:
                    self._tables.handed.put(f"{proof.key}/{record.id}", record.id)
                if winner and text == winner.digest:
                    runs.order_live_runs(self._tables, protocol, models)
        return record

    def _winner(self, question: api.Question) -> Indexed | None:
        if question.prefer == "simplest":
            return self._fronts.simplest(question)
        return winner_of(question, self._fronts.front(question.problem()))

    def _admitted(self, question: api.Question) -> list[Indexed]:
        front = self._fronts.front(question.problem())
        return [entry for entry in front if question.admits(entry.messages, entry.steps)]

    def _search(self, problem: Problem) -> SearchRecord:
        if problem not in self._searches:
            self._searches[problem] = protocols.search_of(self._tables, problem.id)
        return self._searches[problem]


def reproof_id(digest: str, model: Model) -> str:
    return f"reprove/{digest}/{model.n}/{model.fault}"
