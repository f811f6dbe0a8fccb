"""Saving verdicts and re-checks, and what a key is worth.

A verdict is appended once and never changed. Whatever contradicts it opens a dispute.
"""

from collections import Counter
from collections.abc import Sequence
from itertools import islice
from typing import cast

import msgspec

from rbfoundry import api
from rbfoundry.catalog import admission, sequence
from rbfoundry.catalog.commands import Page, ReadVerdicts, Receipt
from rbfoundry.catalog.disputes import dispute, is_disputed
from rbfoundry.catalog.records import KeyEntry, RecheckRecord, VerdictRecord, text_digest, unpack_body
from rbfoundry.catalog.sequence import Sealed
from rbfoundry.catalog.tables import Tables, place
from rbfoundry.core.errors import InputError

MAX_PAGE = 2048
MAX_PAGE_BYTES = 4 << 20
SHORTEST_PREFIX = 8

AnyVerdict = VerdictRecord | Sealed


def save(
    tables: Tables, worker: str, verdicts: Sequence[AnyVerdict], problems: Sequence[str | None]
) -> Receipt:
    """`problems` holds what `admission.problem_with` said of each verdict."""
    counts, withdrawn = tables.counts, tables.meta.withdrawn
    first, saved, later, repeated, refusals = counts.verdicts, [], [], [], []
    indexed: dict[str, list[KeyEntry]] = {}
    stored = tables.keys.get_many([verdict.key for verdict in verdicts])
    for verdict, problem, stored_entries in zip(verdicts, problems, stored, strict=True):
        entries = indexed.get(verdict.key, stored_entries) or []
        if verdict.build in withdrawn:
            counts.withdrawn_build += 1
        elif entries and any(_repeats(verdict, entry) for entry in entries):
            counts.repeated += 1
            repeated.append(verdict.key)
        elif problem:
            counts.refused += 1
            refusals.append(f"{verdict.key[:64]}: {problem}")
        else:
            if entries:
                later.append(counts.verdicts)
                _dispute_if_contradicted(tables, entries, verdict)
            saved.append(verdict)
            entry = KeyEntry(counts.verdicts, verdict.outcome, verdict.build, verdict.note is not None)
            indexed[verdict.key] = [*entries, entry]
            counts.verdicts += 1
    sequence.append(tables, sequence.Row(first, cast(list[Sealed], saved), worker, later))
    tables.keys.put_many(indexed)
    for (build, outcome), count in Counter([(one.build, one.outcome) for one in saved]).items():
        setattr(counts, outcome, getattr(counts, outcome) + count)
        _credit(tables, build, verdicts=count)
    return Receipt(tuple(repeated), tuple(refusals))


def _repeats(verdict: AnyVerdict, entry: KeyEntry) -> bool:
    return verdict.build == entry.build and verdict.outcome in (entry.outcome, "inconclusive")


def _dispute_if_contradicted(tables: Tables, entries: list[KeyEntry], verdict: AnyVerdict) -> None:
    for entry in entries:
        contradicts = {entry.outcome, verdict.outcome} == {"verified", "failed"}
        if contradicts and entry.build not in tables.meta.withdrawn:
            message = (
                f"build {entry.build} said {entry.outcome}, and build {verdict.build} says {verdict.outcome}"
            )
            evidence = {"positions": [entry.position, tables.counts.verdicts]}
            dispute(tables, verdict.key, "conflict", message, evidence)


def save_recheck(tables: Tables, verdict: VerdictRecord, recheck: RecheckRecord, kind: api.AlarmKind) -> bool:
    """Keep the re-check of a pass, and dispute the key if the two differ. True if they agree."""
    if recheck.key != verdict.key or recheck.source != verdict.source:
        raise InputError(f"the re-check of {recheck.key[:64]} is for another text than its verdict")
    if recheck.build in tables.meta.withdrawn:
        return False
    recheck = msgspec.structs.replace(recheck, checker=verdict.build)
    earlier = tables.rechecks.get(recheck.key) or []
    if recheck not in earlier:
        tables.rechecks.put(recheck.key, [*earlier, recheck])
        _credit(tables, recheck.build, rechecks=1)
    if recheck.outcome == "inconclusive":
        return False
    body = unpack_body(verdict.body)
    if not recheck.agrees_with(body):
        said = "{} at {} messages and {} steps".format
        checker = said(verdict.outcome, body["messages"], body["steps"])
        rechecker = said(recheck.outcome, recheck.messages, recheck.steps)
        evidence = {"checker": body, "rechecker": msgspec.structs.asdict(recheck)}
        dispute(
            tables, verdict.key, kind, f"the checker says {checker}, and the re-checker {rechecker}", evidence
        )
    return recheck.agrees_with(body)


def _credit(tables: Tables, build: str, verdicts: int = 0, rechecks: int = 0) -> None:
    before = tables.builds.get(build) or api.Build(build)
    tables.builds.put(build, api.Build(build, before.verdicts + verdicts, before.rechecks + rechecks))


def read(tables: Tables, query: ReadVerdicts) -> Page:
    kept: list[tuple[int, Sealed]] = []
    if query.start < 0 or query.limit < 0:
        raise InputError(f"{query.limit} verdicts from position {query.start}: expected neither below 0")
    position, stop, size = query.start, query.start + min(query.limit, MAX_PAGE), 0
    trusted = query.keep == "trusted"
    for row in sequence.rows(tables, query.start):
        for verdict in row.verdicts[position - row.first : stop - row.first]:
            if _stands(tables, verdict) and (trusted or _teaches(tables, verdict, position, row)):
                kept.append((position, verdict))
                size += len(verdict.body) + len(verdict.source)
            position += 1
        if position >= stop or size > MAX_PAGE_BYTES:
            break
    verdicts = cast(list[tuple[int, VerdictRecord]], kept)
    return Page(verdicts, query.start, position, tables.counts.verdicts, tables.meta.lineage)


def _stands(tables: Tables, verdict: Sealed) -> bool:
    return (
        verdict.outcome != "inconclusive"
        and verdict.build not in tables.meta.withdrawn
        and not is_disputed(tables, verdict.key)
    )


def _teaches(tables: Tables, verdict: Sealed, position: int, row: sequence.Row) -> bool:
    """Of the search's own verdicts for a key, the learner gets the first that stands."""
    if verdict.note is None or position not in row.later:
        return verdict.note is not None
    return not any(
        entry.position < position
        and entry.discovered
        and entry.outcome != "inconclusive"
        and entry.build not in tables.meta.withdrawn
        for entry in tables.keys[verdict.key]
    )


def report(tables: Tables, prefix: str) -> api.KeyReport:
    key, entries = _find(tables, prefix)
    withdrawn = tables.meta.withdrawn
    # What stands comes first, so that the report's text is the one its first trace speaks of.
    entries.sort(key=lambda entry: (entry.build in withdrawn, entry.outcome == "inconclusive"))
    saved = [sequence.saved_at(tables, entry.position) for entry in entries]
    rechecks = tables.rechecks.get(key) or []
    first, _ = saved[0]
    source, standing = _standing(tables, first, rechecks)
    return api.KeyReport(
        key=key,
        n=first.model.n,
        fault=first.model.fault,
        source=source,
        standing=standing,
        verdicts=tuple(
            api.SavedVerdict(one.build, worker, unpack_body(one.body), one.build in withdrawn)
            for one, worker in saved
        ),
        rechecks=tuple(
            api.SavedRecheck(r.outcome, text_digest(r.source), r.build, r.build in withdrawn)
            for r in rechecks
        ),
        live=tuple(tables.live.get(key) or ()),
        disputes=tuple(tables.alarms[place(number)] for number in tables.disputes.get(key) or ()),
    )


def _standing(
    tables: Tables, verdict: VerdictRecord, rechecks: list[RecheckRecord]
) -> tuple[str, api.Standing]:
    """A key's standing, with the text to show: for "verified", one that both checkers have read."""
    if is_disputed(tables, verdict.key):
        return verdict.source, "disputed"
    if verdict.build in tables.meta.withdrawn:
        return verdict.source, "withdrawn"
    if verdict.outcome != "verified":
        return verdict.source, verdict.outcome
    for recheck in rechecks:
        if recheck.outcome == "verified" and {recheck.build, recheck.checker}.isdisjoint(
            tables.meta.withdrawn
        ):
            return recheck.source, "verified"
    return verdict.source, "unconfirmed"


def _find(tables: Tables, prefix: str) -> tuple[str, list[KeyEntry]]:
    if not admission.is_hex(prefix.lower(), SHORTEST_PREFIX):
        raise InputError(f"the key is {prefix[:80]!r}: expected {SHORTEST_PREFIX} to 64 hexadecimal digits")
    if entries := tables.keys.get(prefix.lower()):  # A whole key needs no scan, and so one block of one file.
        return prefix.lower(), entries
    matches = list(islice(tables.keys.items(prefix.lower()), 2))
    if not matches:
        raise api.NotFound(f"the ledger has no key that starts with {prefix}")
    if len(matches) > 1:
        raise InputError(f"several keys start with {prefix}: expected more digits")
    return matches[0]
