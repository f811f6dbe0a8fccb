"""Saving verdicts. One is appended once and never changed, and whatever contradicts it opens a dispute."""

from collections import Counter
from collections.abc import Sequence

from rbfoundry import api
from rbfoundry.catalog.commands import Receipt
from rbfoundry.catalog.records import KeyEntry
from rbfoundry.catalog.tables import Tables
from rbfoundry.catalog.verdicts import sequence
from rbfoundry.catalog.verdicts.disputes import dispute, note_pass
from rbfoundry.catalog.verdicts.parcels import Label, Parcel


def save(tables: Tables, worker: str, parcels: Sequence[Parcel]) -> Receipt:
    counts, repeated, refusals, by_build = tables.counts, [], [], Counter[str]()
    for parcel in parcels:
        first, unsaved, later = counts.verdicts, [], []
        for at, (key, number) in enumerate(zip(map(bytes.hex, parcel.keys), parcel.numbers, strict=True)):
            new, entries = parcel.labels[number], tables.keys.get(key) or []
            if new.build in tables.meta.withdrawn:
                counts.withdrawn_build += 1
            elif any(new.build == e.build and new.outcome in (e.outcome, "inconclusive") for e in entries):
                counts.repeated += 1
                repeated.append(key)
            elif at in parcel.flaws:
                counts.refused += 1
                refusals.append(parcel.flaws[at])
            else:
                if entries:
                    later.append(counts.verdicts)
                _index(tables, key, entries, new)
                by_build[new.build] += 1
                continue
            unsaved.append(at)
        if counts.verdicts > first:
            sequence.append(
                tables, sequence.Row(first, counts.verdicts, worker, parcel.content, unsaved, later)
            )
    for build, count in by_build.items():
        credit(tables, build, verdicts=count)
    return Receipt(tuple(repeated), tuple(refusals))


def _index(tables: Tables, key: str, entries: list[KeyEntry], new: Label) -> None:
    """Give a verdict the next position, after the `entries` that its key has."""
    counts, position = tables.counts, tables.counts.verdicts
    counts.verdicts += 1
    setattr(counts, new.outcome, getattr(counts, new.outcome) + 1)
    tables.keys.put(key, [*entries, KeyEntry(position, new.outcome, new.build, new.discovered)])
    for entry in entries:
        if {entry.outcome, new.outcome} == {
            "verified",
            "failed",
        } and entry.build not in tables.meta.withdrawn:
            message = f"build {entry.build} said {entry.outcome}, and build {new.build} says {new.outcome}"
            dispute(tables, key, "conflict", message, {"positions": [entry.position, position]})
    if new.outcome == "verified":
        note_pass(tables, key)


def credit(tables: Tables, build: str, verdicts: int = 0, rechecks: int = 0) -> None:
    before = tables.builds.get(build) or api.Build(build)
    tables.builds.put(build, api.Build(build, before.verdicts + verdicts, before.rechecks + rechecks))
