"""Saving verdicts. One is appended once and never changed, and whatever contradicts it opens a dispute.

Every verdict passes through here on five replicas' loops. So a batch's keys are looked up together and filed
together, and a verdict whose key is new costs no object but its bytes in the index.
"""

from binascii import hexlify
from collections.abc import Sequence
from itertools import chain, compress
from typing import cast

from rbfoundry import api
from rbfoundry.catalog.commands import Receipt
from rbfoundry.catalog.records import KeyEntry, decode, encode
from rbfoundry.catalog.tables import Tables
from rbfoundry.catalog.verdicts import sequence
from rbfoundry.catalog.verdicts.disputes import dispute
from rbfoundry.catalog.verdicts.parcels import Label, Parcel
from rbfoundry.ledger.application import Store


def save(tables: Tables, worker: str, parcels: Sequence[Parcel]) -> Receipt:
    batch = _Batch(tables, parcels)
    for parcel, names in zip(parcels, batch.names, strict=True):
        batch.add(parcel, names, worker)
    return batch.finish()


def credit(tables: Tables, build: str, verdicts: int = 0, rechecks: int = 0) -> None:
    before = tables.builds.get(build) or api.Build(build)
    tables.builds.put(build, api.Build(build, before.verdicts + verdicts, before.rechecks + rechecks))


def _first_entry(label: Label) -> list[bytes]:
    """A key's value in the index if it has one verdict: the bytes before and after its position's eight."""
    entry = KeyEntry((1 << 64) - 1, label.outcome, label.build, label.discovered)
    return encode([entry]).split(b"\xff" * 8, 1)


class _Batch:
    """`names` are each parcel's keys as the store knows them."""

    def __init__(self, tables: Tables, parcels: Sequence[Parcel]) -> None:
        self._tables, self._store = tables, cast(Store, tables.reader)
        self.names = [[tables.keys.prefix + hexlify(key) for key in parcel.keys] for parcel in parcels]
        names = list(chain(*self.names))
        stored = cast(list[bytes], self._store.get_many(names) if names else [])
        self._index = dict(compress(zip(names, stored, strict=True), stored))
        self._stored = dict(self._index)
        self._by_build: dict[str, int] = {}
        self._repeated: list[str] = []
        self._refusals: list[str] = []

    def add(self, parcel: Parcel, names: list[bytes], worker: str) -> None:
        counts, index, labels = self._tables.counts, self._index, parcel.labels
        suspect = parcel.problems or any(label.build in self._tables.meta.withdrawn for label in labels)
        first = position = counts.verdicts
        molds, later = list(map(_first_entry, labels)), []
        unsaved: list[int] = []
        for name, number in zip(names, parcel.numbers, strict=True):
            if suspect or name in index:
                at = position - first + len(unsaved)
                key = parcel.keys[at].hex()
                entries = decode(index[name], list[KeyEntry]) if name in index else []
                if not self._admits(key, labels[number], entries, parcel.problems.get(at)):
                    unsaved.append(at)
                    continue
                if entries:
                    later.append(position)
                    self._add_later(key, name, entries, labels[number], position)
                    position += 1
                    continue
            index[name] = position.to_bytes(8).join(molds[number])
            position += 1
        counts.verdicts = position
        if position > first:
            self._count(parcel, unsaved)
            row = sequence.Row(first, position, worker, parcel.content, unsaved, later)
            sequence.append(self._tables, row)

    def finish(self) -> Receipt:
        for name, value in self._stored.items():
            if self._index[name] is value:
                del self._index[name]
        self._store.put_many(self._index)
        for build, count in self._by_build.items():
            credit(self._tables, build, verdicts=count)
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
            self._refusals.append(problem)
        else:
            return True
        return False

    def _add_later(self, key: str, name: bytes, entries: list[KeyEntry], new: Label, position: int) -> None:
        self._index[name] = encode([*entries, KeyEntry(position, new.outcome, new.build, new.discovered)])
        for entry in entries:
            contradicts = {entry.outcome, new.outcome} == {"verified", "failed"}
            if contradicts and entry.build not in self._tables.meta.withdrawn:
                message = (
                    f"build {entry.build} said {entry.outcome}, and build {new.build} says {new.outcome}"
                )
                dispute(self._tables, key, "conflict", message, {"positions": [entry.position, position]})

    def _count(self, parcel: Parcel, unsaved: list[int]) -> None:
        """Count a parcel's saved verdicts by outcome and by build."""
        counts, numbers = self._tables.counts, bytearray(parcel.numbers)
        for at in reversed(unsaved):
            del numbers[at]
        for number, label in enumerate(parcel.labels):
            if count := numbers.count(number):
                setattr(counts, label.outcome, getattr(counts, label.outcome) + count)
                self._by_build[label.build] = self._by_build.get(label.build, 0) + count
