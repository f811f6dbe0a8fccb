"""Sparing five replicas from each looking up every key of a batch, when nearly all are new.

The replica that takes a batch looks them up once, in whatever state it has, and the log carries what it saw.
A key that it did not find can only have been saved since, and every replica remembers the latest keys. One
that remembers too few looks them all up, with the same result.
"""

from binascii import hexlify
from collections import deque
from collections.abc import Collection
from itertools import compress

from rbfoundry.catalog.parcels import Parcel, Sighting
from rbfoundry.catalog.tables import Tables

SPAN_KEYS = 1 << 15
"""A batch that has queued long is tested against each span since, and freeing one stops the loop."""
SPANS = 9


def names_of(tables: Tables, parcel: Parcel) -> list[bytes]:
    """Its keys as the store knows them."""
    prefix = tables.keys.prefix
    return [prefix + hexlify(key) for key in parcel.keys]


def sight(tables: Tables, parcels: list[Parcel]) -> Sighting:
    names = [name for parcel in parcels for name in names_of(tables, parcel)]
    return Sighting(tables.counts.verdicts, list(compress(range(len(names)), tables.reader.get_many(names))))


class Recent:
    """The names of the keys saved up to position `_end`, in spans, each with the position where it starts."""

    def __init__(self) -> None:
        self._spans: deque[tuple[int, set[bytes]]] = deque(maxlen=SPANS)
        self._end = -1

    def doubtful(self, names: list[bytes], sighting: Sighting | None, end: int) -> list[bytes]:
        """Those of `names` that may have a verdict, now that the ledger has `end`."""
        if end != self._end:  # The replica has just started, or a command was undone.
            self._spans.clear()
            self._spans.append((end, set()))
            self._end = end
        if sighting is None or not self._spans[0][0] <= sighting.end <= end:
            return names
        wanted, found = set(names), [names[at] for at in sighting.known]
        for start, saved in reversed(self._spans):
            found += saved & wanted
            if start <= sighting.end:
                break
        return found

    def note(self, names: Collection[bytes], end: int) -> None:
        """Follows each `doubtful`, with the keys that have got a verdict since."""
        self._end, (_, saved) = end, self._spans[-1]
        saved.update(names)
        if len(saved) >= SPAN_KEYS:
            self._spans.append((end, set()))
