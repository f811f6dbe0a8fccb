"""How formats 4, 5 and 7 converted the rows before them, as they began and then a page at a time."""

from collections import Counter
from itertools import islice

from msgspec.structs import replace

from rbfoundry.catalog.atlas.problems import note_wanted
from rbfoundry.catalog.records import (
    BACKGROUND_AUDIT,
)
from rbfoundry.catalog.tables import EVERYONE, place
from rbfoundry.catalog.work.jobs import dequeue
from rbfoundry.language.theorems import impossible_together
from rbfoundry.upgrade.earlier import protocols, requests, runs
from rbfoundry.upgrade.earlier.protocols import Fronts
from rbfoundry.upgrade.earlier.rows import (
    Conversion,
    Indexed,
    RequestRecord,
    Tables,
)

PAGE = 500
FORMAT_5, FORMAT_7 = "5", "7"


def begin_format(tables: Tables, has_findings: bool) -> None:
    """What a command did first, if it was the first of its format."""
    # Up to format 3, every entry had findings.
    if not tables.old_meta.upgraded and (tables.format >= 5 or not has_findings):
        _to_format_4(tables)
    if tables.format >= 5 and tables.converted.get(FORMAT_5) is None:
        _close_the_impossible(tables)
        _to_format_5(tables)
    if tables.format >= 7 and tables.converted.get(FORMAT_7) is None:
        tables.converted.put(FORMAT_7, Conversion(tables.meta.revision, None))
        _close_the_refused(tables)
        # The review of answers notes their ranks, mends their prices, and has them run live again.
        tables.meta.winners_reviewed = None
        if next(tables.checks.items(), None) and (tables.meta.reviewing or ("",))[0] != "text":
            tables.meta.reviewing = "check", ""  # That review indexes their passes.


def finish(tables: Tables) -> None:
    """Do all that the conversions to formats 4 and 5 have left."""
    if not tables.old_meta.upgraded:
        _to_format_4(tables)
    if tables.converted.get(FORMAT_5) is None:
        _to_format_5(tables)
    while tables.converted[FORMAT_5].next_request is not None:
        go_on(tables)


def _to_format_4(tables: Tables) -> None:
    tables.old_meta.upgraded = True
    unfinished = (audit.id for audit in tables.audits.values() if not audit.done)
    tables.meta.auditing = [audit_id for audit_id in unfinished if audit_id != BACKGROUND_AUDIT]


def _to_format_5(tables: Tables) -> None:
    meta = tables.meta
    meta.revision += 1
    tables.converted.put(FORMAT_5, Conversion(meta.revision, 1 if tables.counts.requests else None))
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
        if reason := runs.refusal(tables, record):
            if record.offers_job:
                dequeue(tables, record.offers_job)
            ended = replace(record, state="done", finished=tables.now, outcome="none-found", reason=reason)
            requests.save_ended(tables, ended)


def _open(tables: Tables) -> list[RequestRecord]:
    return [tables.old_requests[request_id] for request_id in tables.open.values()]


def go_on(tables: Tables) -> None:
    """Up to format 3, a problem's requests were not counted, nor was it noted what a cancelled one held."""
    conversion = tables.converted[FORMAT_5]
    if (first := conversion.next_request) is None:
        return
    everyone, fronts, asked = f"{EVERYONE}/", Fronts(tables), Counter[str]()
    page = list(islice(tables.numbered.values(everyone, everyone + place(first)), PAGE))
    for record in (tables.old_requests[request_id] for request_id in page):
        if record.origins:
            continue
        problem, models = record.question.problem(), record.question.models()
        asked[problem.id] += record.outcome != "impossible"
        if not record.closed and problem.family not in (tables.recent.get("") or ()):
            note_wanted(tables, problem.family)
        if record.closed and record.outcome is None:
            for text in with_answer(tables, fronts, record).texts:
                for proof in (one for one in tables.texts[text].proofs if one.model in models):
                    tables.handed.put(f"{proof.key}/{record.id}", record.id)
    for name, count in (+asked).items():
        tables.recounted.put(name, count := count + (tables.recounted.get(name) or 0))
        tables.asked.put(name, max(count, tables.asked.get(name) or 0))
    following = first + PAGE if len(page) == PAGE else None
    tables.converted.put(FORMAT_5, replace(conversion, next_request=following))


def with_answer(tables: Tables, fronts: Fronts, record: RequestRecord) -> RequestRecord:
    """Up to format 3, cancelling fixed no answer, and the request went on showing the best so far.

    Its answer is the best that was known at the conversion. A text that has been doubted stays in it, to be
    shown as retracted, and no longer hides the next best.
    """
    if not record.closed or record.outcome is not None:
        return record
    question, texts = record.question, [*record.texts]
    conversion, standing = tables.converted.get(FORMAT_5), list[Indexed]()
    for entry in () if texts else fronts.indexed(question.problem()):
        known = conversion is None or entry.number < conversion.revision
        if (
            known
            and question.admits(entry.messages, entry.steps)
            and not protocols.is_beaten(entry.messages, entry.steps, standing)
        ):
            texts.append(entry.digest)
            standing += [entry] if fronts.found(entry.digest, question.models()) else []
    return replace(record, outcome="found" if texts else "none-found", texts=tuple(texts))
