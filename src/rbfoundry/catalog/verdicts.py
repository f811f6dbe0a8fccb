"""Saving verdicts and re-checks, and what a key is worth.

A verdict is appended once and never changed. Whatever contradicts it opens a dispute.
"""

from collections.abc import Sequence
from itertools import islice

import msgspec

from rbfoundry import api
from rbfoundry.catalog import admission, sequence
from rbfoundry.catalog.commands import Receipt
from rbfoundry.catalog.disputes import dispute, is_disputed
from rbfoundry.catalog.parcels import Label, Parcel
from rbfoundry.catalog.records import KeyEntry, RecheckRecord, VerdictRecord, text_digest, unpack_body
from rbfoundry.catalog.tables import Tables, place
from rbfoundry.core.errors import InputError

SHORTEST_PREFIX = 8


def save(tables: Tables, worker: str, parcels: Sequence[Parcel]) -> Receipt:
    batch = _Batch(tables, [key for parcel in parcels for key in parcel.keys])
    for parcel in parcels:
        batch.add(parcel, worker)
    return batch.finish()


class _Batch:
    """The keys are looked up together and filed together, which is most of what saving costs."""

    def __init__(self, tables: Tables, keys: list[bytes]) -> None:
        self._tables = tables
        self._known = tables.keys.get_many(keys)
        self._filed: dict[bytes, list[KeyEntry]] = {}
        self._by_build: dict[str, int] = {}
        self._repeated: list[str] = []
        self._refusals: list[str] = []

    def add(self, parcel: Parcel, worker: str) -> None:
        counts, withdrawn = self._tables.counts, self._tables.meta.withdrawn
        known, filed, labels, problems = self._known, self._filed, parcel.labels, parcel.problems
        first, unsaved, later, saved = counts.verdicts, [], [], [0] * len(labels)
        for at, (key, number) in enumerate(zip(parcel.keys, parcel.numbers, strict=True)):
            label, entries = labels[number], known.get(key)
            entry = KeyEntry(counts.verdicts, label.outcome, label.build, label.discovered)
            if entries is None and not problems and label.build not in withdrawn:
                known[key] = filed[key] = [entry]
            elif self._admits(key.decode(), label, entries or [], problems.get(at)):
                known[key] = filed[key] = [*(entries or ()), entry]
                if entries:
                    later.append(entry.position)
                    self._dispute_if_contradicted(key, entries, entry)
            else:
                unsaved.append(at)
                continue
            saved[number] += 1
            counts.verdicts += 1
        kept = {label: count for label, count in zip(labels, saved, strict=True) if count}
        for label, count in kept.items():
            setattr(counts, label.outcome, getattr(counts, label.outcome) + count)
            self._by_build[label.build] = self._by_build.get(label.build, 0) + count
        if kept:
            ordinary = not later and all(one.discovered and one.outcome != "inconclusive" for one in kept)
            builds = sorted({label.build for label in kept}) if ordinary else None
            row = sequence.Row(first, counts.verdicts, worker, parcel.content, unsaved, later, builds)
            sequence.append(self._tables, row)

    def finish(self) -> Receipt:
        self._tables.keys.put_many(self._filed)
        for build, count in self._by_build.items():
            _credit(self._tables, build, verdicts=count)
        return Receipt(tuple(self._repeated), tuple(self._refusals))

    def _admits(self, key: str, label: Label, entries: list[KeyEntry], problem: str | None) -> bool:
        counts = self._tables.counts
        if label.build in self._tables.meta.withdrawn:
            counts.withdrawn_build += 1
        elif any(label.build == e.build and label.outcome in (e.outcome, "inconclusive") for e in entries):
            counts.repeated += 1
            self._repeated.append(key)
        elif problem:
            counts.refused += 1
            self._refusals.append(f"{key[:64]}: {problem}")
        else:
            return True
        return False

    def _dispute_if_contradicted(self, key: bytes, entries: list[KeyEntry], new: KeyEntry) -> None:
        for entry in entries:
            contradicts = {entry.outcome, new.outcome} == {"verified", "failed"}
            if contradicts and entry.build not in self._tables.meta.withdrawn:
                self._tables.keys.put(key.decode(), self._filed[key])  # The dispute marks their positions.
                message = (
                    f"build {entry.build} said {entry.outcome}, and build {new.build} says {new.outcome}"
                )
                evidence = {"positions": [entry.position, new.position]}
                dispute(self._tables, key.decode(), "conflict", message, evidence)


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
