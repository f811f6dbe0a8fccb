"""A request's life up to format 3."""

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog import leases
from rbfoundry.catalog.tables import EVERYONE, place
from rbfoundry.catalog.work.jobs import free_slot, require_owner
from rbfoundry.core.problem import Problem
from rbfoundry.upgrade.earlier import jobs, requests, runs
from rbfoundry.upgrade.earlier.protocols import Fronts
from rbfoundry.upgrade.earlier.rows import (
    RequestRecord,
    Submit,
    Supervise,
    Tables,
    expire,
)


class Earlier:
    def __init__(self, tables: Tables) -> None:
        self._tables, self._fronts = tables, Fronts(tables)

    def apply(self, command: Submit | c.Cancel | Supervise) -> RequestRecord | None:
        if isinstance(command, Submit):
            return self._submit(command)
        if isinstance(command, Supervise):
            self._supervise(command)
            return None
        record = requests.load(self._tables, command.id)
        require_owner(command.by, record.engineer, f"request {record.id}")
        if not record.closed:
            self._store(record := replace(record, state="cancelled", finished=self._tables.now))
        return record

    def reconsider(self, problem: Problem | None = None, only: api.RequestState | None = None) -> None:
        """Move on the open requests of a problem, or all of them, after a change to what is proven."""
        while self._tables.meta.reviewing:
            jobs.review(self._tables)
        for request_id in list(self._tables.open.values(f"{problem.id}/" if problem else "")):
            if only in (None, (record := requests.load(self._tables, request_id)).state):
                self._store(self._advance(record, time_up=False))

    def _submit(self, command: Submit) -> RequestRecord:
        tables, question = self._tables, command.question
        if earlier := tables.old_requests.get(command.id):
            return earlier
        tables.counts.requests += 1
        number = tables.counts.requests
        record = RequestRecord(command.id, number, command.engineer, question, "searching", tables.now)
        if command.impossible is not None:
            record = self._closed(record, "impossible", command.impossible)
        else:
            spent = (
                _is_default(question) and tables.searched.get(_shape(question)) and self._admitted(question)
            )
            record = self._advance(record, time_up=question.seconds == 0 or bool(spent))
        if not record.closed:
            requests.take_slot(tables, record.engineer)
            tables.open.put(f"{question.problem().id}/{record.id}", record.id)
        tables.old_requests.put(record.id, record)
        for owner in (EVERYONE, record.engineer):
            tables.numbered.put(f"{owner}/{place(number)}", record.id)
        return record

    def _supervise(self, command: Supervise) -> None:
        tables = self._tables
        leases.renew_lead(tables, command.epoch)
        for request_id, effort in command.efforts.items():
            tables.old_requests.put(request_id, replace(requests.load(tables, request_id), effort=effort))
        for request_id in command.time_up:
            if (record := requests.load(tables, request_id)).state == "searching":
                if _is_default(record.question) and self._admitted(record.question):
                    tables.searched.put(_shape(record.question), True)
                self._store(self._advance(record, time_up=True))
        for request_id in command.near_end:
            record = requests.load(tables, request_id)
            if record.state == "searching" and (chosen := self._admitted(record.question)):
                self._run(record.question, chosen[0])
        expire(tables, command.expired)

    def _store(self, record: RequestRecord) -> None:
        self._tables.old_requests.put(record.id, record)
        if record.closed:
            self._tables.open.delete(f"{record.question.problem().id}/{record.id}")
            free_slot(self._tables, record.engineer)

    def _advance(self, record: RequestRecord, time_up: bool) -> RequestRecord:
        question, models = record.question, record.question.models()
        chosen = self._admitted(question)
        if record.state == "confirming":
            if all(self._fronts.found(text, models) for text in record.texts):
                chosen = record.texts
            if not chosen:
                return replace(record, state="searching", texts=())
        elif not (time_up or (chosen and question.first)):
            return record
        if chosen and self._run(question, chosen[0]) and requests.needs_live_run(question):
            return replace(record, state="confirming", texts=chosen)
        front = self._fronts.front(question.problem())
        nearest = (
            [] if chosen else [entry for entry in front if question.in_time(entry.steps)][:1] or front[-1:]
        )
        record = replace(record, texts=chosen, nearest=nearest[0].digest if nearest else None)
        for text in chosen or filter(None, [record.nearest]):
            for proof in protocol.proofs if (protocol := self._fronts.found(text, models)) else ():
                self._tables.handed.put(f"{proof.key}/{record.id}", record.id)
        if chosen or question.seconds == 0:
            return self._closed(record, "found" if chosen else "none-found", None)
        effort = record.effort
        reason = (
            f"{effort.proposed:,} candidates and {effort.checked:,} exhaustive checks in "
            f"{effort.seconds:.0f} s found no protocol within these bounds; one may still exist"
        )
        return self._closed(record, "none-found", reason)

    def _run(self, question: api.Question, text: str) -> bool:
        """Order a winner's live runs. True while a result is still to come."""
        if (winner := self._fronts.found(text, question.models())) is None:
            return False
        runs.order_live_runs(self._tables, winner, question.models())
        return any(self._tables.old_jobs.get(runs.live_job_id(proof.key)) for proof in winner.proofs)

    def _closed(self, record: RequestRecord, outcome: api.Outcome, reason: str | None) -> RequestRecord:
        return replace(record, state="done", finished=self._tables.now, outcome=outcome, reason=reason)

    def _admitted(self, question: api.Question) -> tuple[str, ...]:
        front = self._fronts.front(question.problem())
        return tuple(entry.digest for entry in front if question.admits(entry.messages, entry.steps))


def _is_default(question: api.Question) -> bool:
    return question.seconds is None and question.seed is None and not question.first


def _shape(question: api.Question) -> str:
    return f"{question.problem().id}/{question.most_messages}/{question.max_steps}"
