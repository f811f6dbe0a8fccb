"""A request's life: searching, perhaps confirming its winner on real nodes, then done or cancelled.

The command that saves a protocol also closes the requests that it answers, so no crash can part the two.
"""

from itertools import islice

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import fronts, jobs
from rbfoundry.catalog.commands import Cancel, ListRequests, Submit
from rbfoundry.catalog.records import RequestRecord, scope_of
from rbfoundry.catalog.tables import Tables, place

MAX_LISTED = 1000
_EVERYONE = "*"
_CLOSED = ("done", "cancelled")

Front = list[tuple[str, api.Found]]


class Requests:
    """Serves one command or query, and works out each front once for all the requests that share it."""

    def __init__(self, tables: Tables) -> None:
        self._tables = tables
        self._fronts: dict[fronts.Models, Front] = {}

    def submit(self, command: Submit) -> api.Request:
        tables, question = self._tables, command.question
        api.require_name("the request's id", command.id)
        api.require_name("the engineer", command.engineer)
        if earlier := tables.requests.get(command.id):
            if (earlier.engineer, earlier.question) != (command.engineer, question):
                raise api.Conflict(f"the id {command.id} already names a different request")
            return self.view(earlier)
        scope = scope_of(question.models())
        tables.counts.requests += 1
        number = tables.counts.requests
        record = RequestRecord(command.id, number, command.engineer, question, "searching", tables.now)
        if command.impossible is not None:
            record = self._close(record, "impossible", reason=command.impossible)
        else:
            record = self._advance(record, time_up=question.seconds == 0 or self._searched_before(question))
        if record.state not in _CLOSED:
            jobs.take_slot(tables, record.engineer)
            tables.open.put(f"{scope}/{record.id}", record.id)
            tables.touch("request", record.id)
        tables.requests.put(record.id, record)
        for owner in (_EVERYONE, record.engineer):
            tables.numbered.put(f"{owner}/{place(number)}", record.id)
        return self.view(record)

    def cancel(self, command: Cancel) -> api.Request:
        record = self.load(command.id)
        jobs.require_owner(command.by, record.engineer, f"request {record.id}")
        if record.state not in _CLOSED:
            record = replace(record, state="cancelled", finished=self._tables.now)
            self._store(record)
        return self.view(record)

    def note_effort(self, request_id: str, effort: api.Effort) -> None:
        record = self.load(request_id)
        self._tables.requests.put(request_id, replace(record, effort=effort))

    def run_winner_early(self, request_id: str) -> None:
        record = self.load(request_id)
        if record.state == "searching" and (chosen := self._admitted(record.question)):
            jobs.order_live_runs(self._tables, chosen[0][1], record.question.models())

    def end_search(self, request_id: str) -> None:
        record = self.load(request_id)
        if record.state == "searching":
            if _is_default(record.question) and self._admitted(record.question):
                self._tables.searched.put(_shape(record.question), True)
            self._store(self._advance(record, time_up=True))

    def reconsider(self, scope: str = "", only: api.RequestState | None = None) -> None:
        """Move on the open requests of a scope, or all of them, after a change to what is proven."""
        for request_id in list(self._tables.open.values(scope and f"{scope}/")):
            record = self.load(request_id)
            if only in (None, record.state):
                self._store(self._advance(record, time_up=False))

    def _store(self, record: RequestRecord) -> None:
        """Save a request that was open."""
        tables = self._tables
        tables.requests.put(record.id, record)
        tables.touch("request", record.id)
        if record.state in _CLOSED:
            tables.open.delete(f"{scope_of(record.question.models())}/{record.id}")
            jobs.free_slot(tables, record.engineer)

    def _advance(self, record: RequestRecord, time_up: bool) -> RequestRecord:
        question, models = record.question, record.question.models()
        if record.state == "confirming":
            # Its answer is fixed, or another request's search could keep changing the winner for ever.
            chosen = [(text, p) for text in record.texts if (p := fronts.found(self._tables, text, models))]
            if len(chosen) < len(record.texts):
                chosen = self._admitted(question)
            if not chosen:
                return replace(record, state="searching", texts=())
        else:
            chosen = self._admitted(question)
            if not (time_up or (chosen and question.first)):
                return record
            if not chosen:
                return self._close_empty(record)
        record = replace(record, texts=tuple(text for text, _ in chosen))
        running = jobs.order_live_runs(self._tables, chosen[0][1], models)
        if running and not question.first and question.seconds != 0:
            return replace(record, state="confirming")
        self._hand_out(record, chosen)
        return self._close(record, "found")

    def _close_empty(self, record: RequestRecord) -> RequestRecord:
        question = record.question
        whole = self._front(question)
        nearest = [entry for entry in whole if _quick_enough(question, entry[1])][:1] or whole[-1:]
        self._hand_out(record, nearest)
        if question.seconds == 0:
            reason = "the ledger holds no proven protocol within these bounds, and no search was asked for"
        else:
            effort = record.effort
            reason = (
                f"{effort.proposed:,} candidates and {effort.checked:,} exhaustive checks in "
                f"{effort.seconds:.0f} s found no protocol within these bounds; one may still exist"
            )
        return self._close(replace(record, nearest=nearest[0][0] if nearest else None), "none-found", reason)

    def _close(self, record: RequestRecord, outcome: api.Outcome, reason: str | None = None) -> RequestRecord:
        return replace(record, state="done", finished=self._tables.now, outcome=outcome, reason=reason)

    def _hand_out(self, record: RequestRecord, protocols: Front) -> None:
        for _, protocol in protocols:
            for proof in protocol.proofs:
                self._tables.handed.put(f"{proof.key}/{record.id}", record.id)

    def _searched_before(self, question: api.Question) -> bool:
        """The default effort is spent once for a shape, as long as what it found still stands."""
        spent = _is_default(question) and self._tables.searched.get(_shape(question))
        return bool(spent and self._admitted(question))

    def _front(self, question: api.Question) -> Front:
        models = question.models()
        if models not in self._fronts:
            self._fronts[models] = fronts.front(self._tables, models)
        return self._fronts[models]

    def _admitted(self, question: api.Question) -> Front:
        return [
            (text, protocol)
            for text, protocol in self._front(question)
            if protocol.messages <= question.budget and _quick_enough(question, protocol)
        ]

    def load(self, request_id: str) -> RequestRecord:
        record = self._tables.requests.get(request_id)
        if record is None:
            raise api.NotFound(f"there is no request {request_id[:80]!r}")
        return record

    def view(self, record: RequestRecord) -> api.Request:
        answer = self._answer(record, record.outcome) if record.outcome else None
        front = answer.protocols if answer else tuple(found for _, found in self._admitted(record.question))
        times = record.submitted, record.finished
        return api.Request(
            record.id, record.engineer, record.question, record.state, *times, record.effort, 0, front, answer
        )

    def _answer(self, record: RequestRecord, outcome: api.Outcome) -> api.Answer:
        tables, models = self._tables, record.question.models()
        resolved = {text: fronts.found(tables, text, models) for text in record.texts}
        protocols = tuple(protocol for protocol in resolved.values() if protocol)
        retracted = tuple(
            next(proof.key for proof in tables.texts[text].proofs if proof.model == models[0])
            for text, protocol in resolved.items()
            if protocol is None
        )
        if retracted and not protocols:
            reason = "what was found has since been disputed or withdrawn: see the alarms, and ask again"
            return api.Answer("none-found", reason=reason, retracted=retracted)
        nearest = fronts.found(tables, record.nearest, models) if record.nearest else None
        return api.Answer(outcome, protocols, record.reason, nearest, retracted)

    def listed(self, query: ListRequests) -> list[api.Request]:
        tables = self._tables
        below = self.load(query.before).number if query.before else tables.counts.requests + 1
        if query.open_only:
            opened = (self.load(request_id) for request_id in tables.open.values())
            wanted = (r for r in opened if r.number < below and query.engineer in (None, r.engineer))
            records = iter(sorted(wanted, key=lambda record: -record.number))
        else:
            owner = f"{query.engineer or _EVERYONE}/"
            records = map(self.load, tables.numbered.values(owner, owner + place(below - 1), reverse=True))
        return [self.view(record) for record in islice(records, max(0, min(query.limit, MAX_LISTED)))]


def _quick_enough(question: api.Question, protocol: api.Found) -> bool:
    return question.max_steps is None or protocol.steps <= question.max_steps


def _is_default(question: api.Question) -> bool:
    return question.seconds is None and question.seed is None and not question.first


def _shape(question: api.Question) -> str:
    return f"{scope_of(question.models())}/{question.budget}/{question.max_steps}"
