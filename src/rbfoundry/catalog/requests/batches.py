"""Batches: questions that are saved as they came, and the order in which their requests ended.

A question on a network takes up to seconds to prepare, so it waits in a stored job until a worker has done
that. It counts as open from the start, and becomes a request when the job ends. The result is kept for the
next batch that asks the same.
"""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from hashlib import sha256
from itertools import islice

from msgspec import UNSET, json, to_builtins
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog.atlas.fronts import Fronts
from rbfoundry.catalog.commands import (
    BatchPage,
    Cancel,
    CancelBatch,
    GetBatch,
    GetBatchPage,
    SavePrepared,
    Submit,
    SubmitBatch,
)
from rbfoundry.catalog.records import BatchRecord, Prepared, PrepareJob, Staff, encode, text_digest
from rbfoundry.catalog.requests import lifecycle, origins, views
from rbfoundry.catalog.tables import Tables, place
from rbfoundry.catalog.work import jobs
from rbfoundry.check import build_id
from rbfoundry.core.errors import InputError

QUESTIONS_A_JOB = 4
"""At most. They are spread over all workers, since one slow question holds up the others of its job."""
CANCELLED_AT_ONCE = 64
PAGE_ANSWERS, PAGE_BYTES = 64, 1 << 20
CANCELLED = "the batch was cancelled"


def load(tables: Tables, batch_id: str) -> BatchRecord:
    record = tables.batches.get(batch_id)
    if record is None:
        raise api.NotFound(f"there is no batch {batch_id[:80]!r}")
    return record


def submission(batch_id: str, engineer: str, part: api.BatchPart) -> SubmitBatch:
    """The command that saves a part. Raises InputError."""
    part.require_askable()
    taken = list(map(_taken, part.questions))
    part = replace(part, questions=tuple(question for question, _ in taken))
    return SubmitBatch(batch_id, engineer, part, tuple(prepared for _, prepared in taken), build_id())


def _taken(question: api.Question) -> tuple[api.Question, Prepared | str | None]:
    """A refused question is replaced by its digest, since its numbers may be too large for a record."""
    try:
        question.require_askable()
        return question, None if question.is_on_network else origins.prepared(question)
    except InputError as error:
        return api.Question(label=sha256(json.encode(question)).hexdigest()), str(error)


def submit(tables: Tables, command: SubmitBatch) -> api.Batch:
    """Questions that the batch has already must be the same, and only the others are added."""
    name, part = api.require_batch_id(command.id), command.part
    record = tables.batches.get(name) or BatchRecord(command.engineer)
    if record.engineer != command.engineer:
        raise api.Conflict(f"the id {name} already names another engineer's batch")
    if part.first > record.size:
        raise api.Conflict(f"batch {name} has {record.size:,} questions, so none can begin at {part.first:,}")
    new = []
    for index, (question, prepared) in enumerate(
        zip(part.questions, command.prepared, strict=True), part.first
    ):
        digest = question_digest(question)
        if index >= record.size:
            tables.batched.put(f"{name}/{place(index)}", digest)
            kept = prepared or tables.prepared.get(_preparing(tables, command.build, question))
            new.append((index, question, kept))
        elif tables.batched[f"{name}/{place(index)}"] != digest:
            raise api.Conflict(f"batch {name} already has a different question at {index:,}")
    if new and record.cancelled:
        raise api.Conflict(f"batch {name} was cancelled, and takes no more questions")
    if new:
        jobs.require_slots(tables, record.engineer, len(new) + part.more)
    if part.first + len(part.questions) >= record.size and not record.cancelled and tables.format >= 11:
        record = replace(record, more=part.more)
    tables.batches.put(name, replace(record, size=record.size + len(new)))
    unprepared = [(index, question) for index, question, prepared in new if prepared is None]
    jobs.take_slot(tables, record.engineer, len(unprepared))
    total, workers = part.first + len(part.questions) + part.more, (tables.staff.get("") or Staff()).fit
    if tables.format >= 10:  # The workers are shared with all that is open.
        total = max(total, tables.counts.open_requests + part.more)
    each = min(1 + total // workers, QUESTIONS_A_JOB) if workers and tables.format >= 9 else QUESTIONS_A_JOB
    _order_preparing(tables, name, record.engineer, unprepared, each)
    _admit(tables, name, (item for item in new if item[2] is not None))
    return _summary(tables, name)


def question_digest(question: api.Question) -> bytes:
    return bytes.fromhex(_digest(question))[:16]


def _digest(question: api.Question) -> str:
    return text_digest(encode(to_builtins(question)).hex())


def _preparing(tables: Tables, build: str, question: api.Question) -> str:
    """Names what its preparation depends on. Once anything has been doubted, it is made again."""
    bare = replace(question, label="", seconds=None, seed=None, first=False, offered=UNSET, live=UNSET)
    name = f"{tables.meta.generation}/{_digest(bare)}"
    return f"{build}/{name}" if tables.format >= 9 else name


def _order_preparing(
    tables: Tables, batch: str, engineer: str, questions: list[tuple[int, api.Question]], each: int
) -> None:
    for start in range(0, len(questions), each):
        some = tuple(questions[start : start + each])
        job = PrepareJob(f"prepare/{batch}/{place(some[0][0])}/{len(some)}", batch, engineer, some)
        jobs.enqueue(tables, job, is_bulk=True)


def save_prepared(tables: Tables, command: SavePrepared) -> None:
    """If a job is given up, its questions are tried one by one, so that only the one at fault is refused."""
    if command.build in tables.meta.withdrawn or not isinstance(
        job := tables.jobs.get(command.job), PrepareJob
    ):
        return
    jobs.dequeue(tables, job.id, is_bulk=True)
    if command.given_up and len(job.questions) > 1:
        return _order_preparing(tables, job.batch, job.engineer, list(job.questions), 1)
    results = (f"it could not be prepared: {command.given_up}",) if command.given_up else command.results
    if len(results) != len(job.questions):
        raise InputError("expected one result for each question")
    for (_, question), result in zip(job.questions, results, strict=True):
        if isinstance(result, Prepared):
            tables.prepared.put(_preparing(tables, command.build, question), result)
    _end_preparing(tables, job, results)


def _end_preparing(tables: Tables, job: PrepareJob, results: Iterable[Prepared | str]) -> None:
    jobs.free_slot(tables, job.engineer, len(job.questions))
    _admit(
        tables, job.batch, ((*asked, result) for asked, result in zip(job.questions, results, strict=True))
    )


def _admit(
    tables: Tables, batch: str, items: Iterable[tuple[int, api.Question, Prepared | str | None]]
) -> None:
    engineer, served = tables.batches[batch].engineer, lifecycle.Requests(tables, Fronts(tables))
    for index, question, prepared in items:
        name = api.batched_id(batch, index)
        with _refusing(tables, batch, index):
            if not isinstance(prepared, Prepared):
                raise InputError(prepared)
            question.require_askable()
            if tables.requests.get(name):
                raise InputError(f"the id {name} already names a request that is not of this batch")
            question = replace(question, n=prepared.n, faults=prepared.faults)
            served.submit(Submit(name, engineer, question, prepared.impossible, prepared.origins), batch)


@contextmanager
def _refusing(tables: Tables, batch: str, index: int) -> Iterator[None]:
    try:
        yield
    except InputError as error:
        lifecycle.note_end(tables, batch, index, str(error))


def cancel(tables: Tables, command: CancelBatch) -> api.Batch:
    """Ends some of what is open, and is sent until the batch is closed.

    A part may still be on its way, so even a batch with nothing open is cancelled, and so is an unknown id.
    """
    name = command.id
    record = load(tables, name) if command.only_known else tables.batches.get(api.require_batch_id(name))
    record = record or BatchRecord(command.by.name)
    jobs.require_owner(command.by, record.engineer, f"batch {name}")
    tables.batches.put(name, replace(record, cancelled=True, more=0))
    unprepared = list(islice(tables.jobs.values(f"prepare/{name}/"), CANCELLED_AT_ONCE))
    for job in unprepared:
        if isinstance(job, PrepareJob):
            jobs.dequeue(tables, job.id, is_bulk=True)
            _end_preparing(tables, job, [CANCELLED] * len(job.questions))
    served = lifecycle.Requests(tables, Fronts(tables))
    for request_id in list(islice(tables.batch_open.values(f"{name}/"), CANCELLED_AT_ONCE)):
        served.cancel(Cancel(request_id, command.by))
    return _summary(tables, name)


def _summary(tables: Tables, name: str) -> api.Batch:
    record = load(tables, name)
    flags = record.cancelled, record.answered == record.size
    return api.Batch(name, record.engineer, record.size, record.answered, *flags, more=record.more)


def position(tables: Tables, after: str) -> int:
    """A cursor holds until something saved is doubted. The answers are then told again from the start."""
    count, _, lineage = after.partition("-")
    if after and not (count.isascii() and count.isdigit() and len(count) < 10 and lineage):
        raise InputError(f"after is {after[:80]!r}: expected the `next` of an earlier page")
    return int(count) if after and lineage == _lineage(tables) else 0


def _lineage(tables: Tables) -> str:
    """No cursor of format 8 holds, since the upgrade takes some answers back (catalog/outdated.py)."""
    return text_digest(f"9/{tables.meta.lineage}")[:12]


def has_news(tables: Tables, name: str, after: str) -> bool:
    record = load(tables, name)
    return record.answered == record.size + record.more or position(tables, after) < record.answered


def read(tables: Tables, query: GetBatch) -> api.Batch:
    page = read_page(tables, GetBatchPage(query.id, query.after), as_json=False)
    return replace(page.batch, answers=tuple(page.answers))


def read_page(tables: Tables, query: GetBatchPage, as_json: bool = True) -> BatchPage:
    batch, start = _summary(tables, query.id), position(tables, query.after)
    fronts, answers, size = Fronts(tables), list[bytes | api.BatchAnswer](), 0
    ends = tables.batch_ends.values(f"{query.id}/", start=f"{query.id}/{place(start)}")
    for index, refusal in islice(ends, PAGE_ANSWERS):
        name = api.batched_id(query.id, index)
        request = views.view(tables, fronts, tables.requests[name]) if refusal is None else None
        text = json.encode(answer := api.BatchAnswer(index, request, refusal))
        answers.append(text if as_json and not (request and request.unproven) else answer)
        if (size := size + len(text)) >= PAGE_BYTES:
            break
    end = start + len(answers)
    return BatchPage(replace(batch, closed=end >= batch.size, next=f"{end}-{_lineage(tables)}"), answers)
