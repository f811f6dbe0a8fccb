"""Studies: saved before they are confirmed, run by the active coordinator, and kept with their rows.

A study's questions go into one batch, whose answers outlast any run. So a later run computes the study anew,
and searches for nothing twice. The catalog never looks into a study's question or rows.
"""

from itertools import islice
from typing import assert_never

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import BatchRecord, StudyGroup, StudyRecord, encode
from rbfoundry.catalog.requests import batches
from rbfoundry.catalog.tables import Tables, place
from rbfoundry.catalog.verdicts.batches import credit
from rbfoundry.catalog.work import jobs
from rbfoundry.core.errors import InputError
from rbfoundry.ledger.application import Wait

MOST_RUNNING_EACH = 4
PAGE_GROUPS, PAGE_BYTES = 256, 1 << 20


def apply(tables: Tables, command: c.StudyCommand) -> object:
    match command:
        case c.SubmitStudy():
            _submit(tables, command)
        case c.BeginStudy():
            return _begin(tables, command)
        case c.AskForStudy():
            record = _in_run(tables, command.id, command.run)
            if record.token.startswith(tuple(tables.meta.revoked)):
                raise InputError(f"the token with which {record.engineer} sent the study has been revoked")
            batches.submit(tables, command.submission)
        case c.SaveStudy():
            _save(tables, command)
        case c.EndStudy():
            record = _in_run(tables, command.id, command.run)
            if command.error is not None and tables.batches[record.batch].cancelled:
                _end(tables, replace(record, state="cancelled"))
            elif command.error is not None:
                _end(tables, replace(record, state="failed", error=command.error))
            else:  # This run has replaced every row.
                _end(tables, replace(record, state="done", builds=record.builds[-1:]))
        case c.CancelStudy():
            record = _load(tables, command.id)
            jobs.require_owner(command.by, record.engineer, f"study {record.id}")
            return _end(tables, replace(record, state="cancelled") if record.state == "running" else record)
        case _:
            assert_never(command)
    return None


def _load(tables: Tables, name: str) -> StudyRecord:
    if (record := tables.studies.get(name)) is None:
        raise api.NotFound(f"there is no study {name[:80]!r}")
    return record


def _open(tables: Tables) -> list[str]:
    return tables.open_studies.get("") or []


def _submit(tables: Tables, command: c.SubmitStudy) -> None:
    name, engineer = command.id, command.engineer
    if earlier := tables.studies.get(name):
        if (earlier.engineer, tables.study_questions[name]) != (engineer, command.question):
            raise api.Conflict(f"the id {name} already names a different study")
        return
    others = (tables.studies[other] for other in _open(tables))
    if sum(other.engineer == engineer and other.state == "running" for other in others) >= MOST_RUNNING_EACH:
        raise api.Overloaded(f"you have {MOST_RUNNING_EACH} studies running: wait for one, or cancel it")
    if tables.batches.get(command.batch):
        raise api.Conflict(f"the id {command.batch} already names a batch")
    latest = next(tables.numbered_studies.values(reverse=True), None)
    number = tables.studies[latest].number + 1 if latest else 1
    sent = command.label, command.is_of_workbook, command.batch, command.token
    record = StudyRecord(name, engineer, *sent, tables.now, tables.meta.lineage, number)
    tables.studies.put(name, record)
    tables.study_questions.put(name, command.question)
    tables.numbered_studies.put(place(number), name)
    tables.batches.put(command.batch, BatchRecord(engineer))
    tables.open_studies.put("", [*_open(tables), name])


def _begin(tables: Tables, command: c.BeginStudy) -> StudyRecord | None:
    if command.epoch != tables.meta.leader.epoch:
        raise c.Fenced(f"epoch {command.epoch} is over")
    if (record := _load(tables, command.id)).state != "running":
        _end(tables, record)
        return None
    if build := command.build:
        credit(tables, build)  # Only a known build can be withdrawn.
        record = replace(record, builds=(*(other for other in record.builds if other != build), build))
    tables.studies.put(record.id, record := replace(record, run=record.run + 1))
    return record


def _in_run(tables: Tables, name: str, run: int) -> StudyRecord:
    if (record := _load(tables, name)).state != "running" or record.run != run:
        raise c.Fenced(f"run {run} of study {name} is over")
    return record


def _save(tables: Tables, command: c.SaveStudy) -> None:
    """A run that has just begun knows less than the one before it, and must not undo its rows."""
    record = _in_run(tables, command.id, command.run)
    for group in command.groups:
        saved = tables.study_groups.get(key := f"{record.id}/{place(group.index)}")
        if saved is None or saved.answered <= group.answered:
            tables.study_groups.put(key, group)
    if command.notes is not None:
        tables.study_notes.put(record.id, command.notes)
    if command.progress is not None:
        tables.studies.put(record.id, replace(record, progress=command.progress))


def _end(tables: Tables, record: StudyRecord) -> bool:
    """One command cancels only some requests, so the study is listed as open until none is left."""
    tables.studies.put(record.id, record)
    cancel = c.CancelBatch(record.batch, api.Engineer(record.engineer))
    if is_closed := record.state == "done" or batches.cancel(tables, cancel).closed:
        tables.open_studies.put("", [name for name in _open(tables) if name != record.id])
    return is_closed


def reply(tables: Tables, query: c.StudyQuery) -> bytes | Wait:
    match query:
        case c.GetStudy():
            record, notes = _load(tables, query.id), tables.study_notes.get(query.id) or ()
            is_withdrawn = not set(record.builds).isdisjoint(tables.meta.withdrawn)
            answer = encode(c.SavedStudy(record, notes, record.lineage != tables.meta.lineage, is_withdrawn))
            is_running = record.state == "running"
            return Wait([tables.studies.prefix + query.id.encode()], answer) if is_running else answer
        case c.GetStudyQuestion():
            return encode(tables.study_questions[_load(tables, query.id).id])
        case c.GetStudyAsked():
            return encode(list(tables.batched.values(f"{_load(tables, query.id).batch}/")))
        case c.GetStudyGroups():
            return encode(_groups(tables, query))
        case c.ListStudies():
            start = None if query.before is None else place(query.before - 1)
            names = islice(tables.numbered_studies.values(start=start, reverse=True), query.limit)
            return encode([tables.studies[name] for name in names])
        case c.ListOpenStudies():
            answer = encode(names_open := _open(tables))
            return Wait([tables.open_studies.prefix], answer) if names_open == query.known else answer
        case _:
            assert_never(query)


def _groups(tables: Tables, query: c.GetStudyGroups) -> list[StudyGroup]:
    groups, size = list[StudyGroup](), 0
    saved = tables.study_groups.values(f"{query.id}/", start=f"{query.id}/{place(query.first)}")
    for group in islice(saved, PAGE_GROUPS):
        groups.append(group)
        if (size := size + len(group.rows)) >= PAGE_BYTES:
            break
    return groups
