"""Bringing the rows of earlier formats up to the present one.

The first command of a format converts what must be whole at once, which is bounded by the open work. The
ended requests follow, by one page in each coordinator's report.
"""

from collections import Counter
from itertools import islice

from msgspec.structs import replace

from rbfoundry.catalog import jobs, plan_runs, problems, requests
from rbfoundry.catalog.fronts import Fronts
from rbfoundry.catalog.records import (
    BACKGROUND_AUDIT,
    Conversion,
    Indexed,
    RequestRecord,
)
from rbfoundry.catalog.resizing import is_beaten
from rbfoundry.catalog.tables import EVERYONE, Tables, place
from rbfoundry.language.theorems import impossible_together
from rbfoundry.ledger.application import Context, Reader, Store
from rbfoundry.ledger.state import Transaction

PAGE = 500
_FORMAT_5, _FORMAT_7 = "5", "7"


def tables_for_command(store: Store, context: Context) -> Tables:
    tables = Tables(store, context.time, context.memory, context.format)
    # Up to format 3, every entry had findings.
    if not tables.meta.upgraded and (context.format >= 5 or not context.findings):
        _to_format_4(tables)
    if context.format >= 5 and tables.converted.get(_FORMAT_5) is None:
        _close_the_impossible(tables)
        _to_format_5(tables)
    if context.format >= 7 and tables.converted.get(_FORMAT_7) is None:
        tables.converted.put(_FORMAT_7, Conversion(tables.meta.revision, None))
        _close_the_refused(tables)
        # The review of answers notes their ranks, mends their prices, and has them run live again.
        tables.meta.winners_reviewed = None
        if next(tables.checks.items(), None) and (tables.meta.reviewing or ("",))[0] != "text":
            tables.meta.reviewing = "check", ""  # That review indexes their passes.
    return tables


def tables_for_query(store: Reader) -> Tables:
    """A query that comes before that first command sees the rows converted all the same."""
    if (tables := Tables(store)).converted.get(_FORMAT_5) is None:
        _to_format_5(tables := Tables(Transaction(store)))
    return tables


def _to_format_4(tables: Tables) -> None:
    tables.meta.upgraded = True
    unfinished = (audit.id for audit in tables.audits.values() if not audit.done)
    tables.meta.auditing = [audit_id for audit_id in unfinished if audit_id != BACKGROUND_AUDIT]


def _to_format_5(tables: Tables) -> None:
    meta = tables.meta
    meta.revision += 1
    tables.converted.put(_FORMAT_5, Conversion(meta.revision, 1 if tables.counts.requests else None))
    if meta.withdrawn or meta.restored_at:
        meta.reviewing = "text", ""  # A proof to redo could leave the queue undone.
    for record in _open(tables):
        for name in requests.places(record):
            tables.waiting.put(name, record.id)
    go_on(tables)


def _close_the_impossible(tables: Tables) -> None:
    """Theorems are applied when a request is submitted, and an earlier release knew fewer."""
    for record in _open(tables):
        question = record.question
        if reason := impossible_together(question.models(), question.most_messages, question.max_steps):
            ended = replace(record, state="done", finished=tables.now, outcome="impossible", reason=reason)
            requests.save_ended(tables, ended)


def _close_the_refused(tables: Tables) -> None:
    for record in _open(tables):
        if reason := plan_runs.refusal(tables, record):
            if record.offers_job:
                jobs.dequeue(tables, record.offers_job)
            ended = replace(record, state="done", finished=tables.now, outcome="none-found", reason=reason)
            requests.save_ended(tables, ended)


def _open(tables: Tables) -> list[RequestRecord]:
    return [tables.requests[request_id] for request_id in tables.open.values()]


def go_on(tables: Tables) -> None:
    """Up to format 3, a problem's requests were not counted, nor was it noted what a cancelled one held."""
    conversion = tables.converted[_FORMAT_5]
    if (first := conversion.next_request) is None:
        return
    everyone, fronts, asked = f"{EVERYONE}/", Fronts(tables), Counter[str]()
    page = list(islice(tables.numbered.values(everyone, everyone + place(first)), PAGE))
    for record in (tables.requests[request_id] for request_id in page):
        if record.origins:
            continue
        problem, models = record.question.problem(), record.question.models()
        asked[problem.id] += record.outcome != "impossible"
        if not record.closed and problem.family not in (tables.recent.get("") or ()):
            problems.note_wanted(tables, problem.family)
        if record.closed and record.outcome is None:
            for text in with_answer(tables, fronts, record).texts:
                for proof in (one for one in tables.texts[text].proofs if one.model in models):
                    tables.handed.put(f"{proof.key}/{record.id}", record.id)
    for name, count in (+asked).items():
        tables.recounted.put(name, count := count + (tables.recounted.get(name) or 0))
        tables.asked.put(name, max(count, tables.asked.get(name) or 0))
    following = first + PAGE if len(page) == PAGE else None
    tables.converted.put(_FORMAT_5, replace(conversion, next_request=following))


def with_answer(tables: Tables, fronts: Fronts, record: RequestRecord) -> RequestRecord:
    """Up to format 3, cancelling fixed no answer, and the request went on showing the best so far.

    Its answer is the best that was known at the conversion. A text that has been doubted stays in it, to be
    shown as retracted, and no longer hides the next best.
    """
    if not record.closed or record.outcome is not None:
        return record
    question, texts = record.question, [*record.texts]
    conversion, standing = tables.converted.get(_FORMAT_5), list[Indexed]()
    for entry in () if texts else fronts.indexed(question.problem()):
        known = conversion is None or entry.number < conversion.revision
        if (
            known
            and question.admits(entry.messages, entry.steps)
            and not is_beaten(entry.messages, entry.steps, standing)
        ):
            texts.append(entry.digest)
            standing += [entry] if fronts.found(entry.digest, question.models()) else []
    return replace(record, outcome="found" if texts else "none-found", texts=tuple(texts))
