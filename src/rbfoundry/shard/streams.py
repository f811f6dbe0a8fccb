"""The books that one range keeps with each other range, and how two of them resume after a change of hands.

Successors flow from a source range to a target range in the order of the source's border. Each time the
source has saved a checkpoint it puts a *mark* in that stream, and the target notes what it had received by
then. When either changes hands, the stream is closed until both have gone back to a mark that they share:

1. The target *asks*, naming the last mark that it has heard and two older ones.
2. The source *grants* the latest one that it knows, or else the start. It expands its border again from
   there, and does not count that as generated a second time. It stops where it began to *park* the stream's
   successors, and sends those as they are.
3. The target strikes from `received` and `duplicates` all that came after that mark. It keeps the states.

Each side only ever uses tallies that it has counted itself. So a wrong mark cannot hide a state: the accounts
would not balance.
"""

import hashlib
import math
from collections.abc import Iterator, Sequence

import numpy as np
from numpy.typing import NDArray

from rbfoundry.shard.counters import WIRE, new_tallies

START = 0
"""The mark before the first successor."""
_HEARD, _OLDER_EVERY = 3, 8
"""A source comes back from its backup, which may be some saves behind. So the older marks lie far apart."""
Ranges = NDArray[np.intp]
Marks = NDArray[np.uint64]
Pairs = NDArray[np.void]
_PAIR = np.dtype([("by", "<u2"), ("to", "<u2"), ("tenures", "u1", 2), ("marks", WIRE, _HEARD)])


class Streams:
    """A range's stream to itself is always open and has no marks: none of it is under way in a checkpoint."""

    def __init__(self, index: int, ranges: int) -> None:
        self.generated, self.received = new_tallies(ranges), new_tallies(ranges)
        """By the range that the states went to, and that they came from."""
        self.struck = new_tallies(1)
        self.heard = np.zeros((ranges, _HEARD, 3), np.uint64)
        """By source, its last mark and older ones, each followed by the tally received until then."""
        self._hearings = np.zeros(ranges, np.int64)
        self.heard_marks = 0
        """How often `heard` has had news."""
        self.marks = {START: 0}
        """This range's own, each with the length of the border at the time."""
        self.owed = 0
        """The length of the stretch of the border that has debts."""
        self._index, self._others = index, np.arange(ranges) != index
        self.open, self._unasked = ~self._others, self._others.copy()
        self._owed_from, self._owed_to = np.zeros((2, ranges), np.int64)
        self.parks, self._parked_from = np.zeros(ranges, np.bool_), np.zeros(ranges, np.int64)
        """The closed streams whose successors are parked, and from where along the border."""
        self._told = np.zeros(ranges, np.uint64)
        self._told_to_all: int | None = None

    def begin(self, border: int) -> None:
        """This range is about to expand its first states in this tenure."""
        self.parks[:], self._parked_from[:] = ~self.open, border

    def close(self, moved: NDArray[np.bool_], border: int) -> None:
        """These ranges have changed hands."""
        closing = self.open & moved
        self.parks[closing], self._parked_from[closing] = True, border
        self.open &= ~moved
        self._unasked |= moved
        self._owed_to[moved] = 0
        self._count_debts()

    def ask(self, owned: NDArray[np.bool_]) -> Pairs:
        sources = np.flatnonzero(self._unasked & owned)
        self._unasked[sources] = False
        return self._pairs(sources, self.heard[sources, :, 0])

    def grant(self, targets: Ranges, asked: Marks, border: int) -> Pairs:
        """Open the streams to these ranges, and owe each the `border` from its mark to what is parked.

        An earlier tenure may have told a mark that this one has made again since it began to park.
        """
        ends = np.where(self.parks[targets], self._parked_from[targets], border)
        granted = [
            next((mark for mark in some if self.marks.get(mark, math.inf) <= end), START)
            for some, end in zip(asked.tolist(), ends.tolist(), strict=True)
        ]
        self.parks[targets] = False
        self.open[targets], self._told[targets] = True, np.array(granted, np.uint64)
        self._told_to_all = None
        self._owed_from[targets], self._owed_to[targets] = [self.marks[mark] for mark in granted], ends
        self._count_debts()
        return self._pairs(targets, self._told[targets, None])

    def go_back(self, sources: Ranges, granted: Marks) -> None:
        heard = self.heard[sources]
        is_kept = np.logical_or.accumulate(heard[:, :, 0] == granted[:, None], axis=1)
        kept = heard[np.arange(len(heard)), is_kept.argmax(axis=1)] * is_kept[:, -1:]
        self.struck += (self.received[sources] - kept[:, 1:]).sum(axis=0)
        self.received[sources] = kept[:, 1:]
        self.heard[sources] = np.where(is_kept[:, :, None], heard, kept[:, None])

    def new_mark(self, border: int) -> int:
        """A mark is a hash of the tallies of all that was sent, so no other history has the same one."""
        digest = hashlib.sha256(self.generated[self._others].tobytes()).digest()
        self.marks.setdefault(mark := int.from_bytes(digest[:8]), border)
        return mark

    def tell(self, mark: int) -> list[Pairs]:
        """For the targets that have been sent everything before `mark`. Nothing may have come after it."""
        if mark == self._told_to_all:
            return []
        is_paid = self.open & self._others & (self._owed_from >= self._owed_to)
        targets = np.flatnonzero(is_paid & (self._told != np.uint64(mark)))
        self._told[targets], self._told_to_all = mark, None if self.owed else mark
        return [self._pairs(targets, self._told[targets, None])]

    def hear(self, sources: Ranges, marks: Marks) -> None:
        self.heard_marks += 1
        self._hearings[sources] += 1
        aging = sources[self._hearings[sources] % _OLDER_EVERY == 0]
        self.heard[aging, 1:] = self.heard[aging, :-1]
        self.heard[sources, 0] = np.column_stack([marks, self.received[sources]])

    def next_debt(self) -> tuple[NDArray[np.bool_], range]:
        """The targets that are furthest behind, and a stretch of the border that only they are owed."""
        is_owed = self._owed_from < self._owed_to
        low = self._owed_from[is_owed].min()
        served = is_owed & (self._owed_from == low)
        return served, range(low, np.where(served, self._owed_to, self._owed_from)[is_owed].min())

    def pay(self, served: NDArray[np.bool_], states: int) -> None:
        self._owed_from[served] += states
        self._count_debts()

    def _count_debts(self) -> None:
        is_owed = self._owed_from < self._owed_to
        self.owed = int(self._owed_to[is_owed].max() - self._owed_from[is_owed].min()) if is_owed.any() else 0

    def _pairs(self, others: Ranges, marks: Marks) -> Pairs:
        pairs = np.zeros(len(others), _PAIR)
        pairs["by"], pairs["to"], pairs["marks"] = self._index, others, marks
        return pairs


def address(parts: Sequence[Pairs], tenures: bytes, owners: Sequence[int]) -> Iterator[tuple[int, bytes]]:
    """Label the pairs with their ranges' tenures, and divide them by the owner of the range addressed."""
    pairs = np.concatenate([np.zeros(0, _PAIR), *filter(len, parts)])
    pairs["tenures"] = _tenures_of(pairs, tenures)
    return ((owner, some.tobytes()) for owner, some in _grouped(pairs, np.array(owners)[pairs["to"]]))


def current(encoded: bytes, tenures: bytes) -> Iterator[tuple[int, Ranges, Marks]]:
    """Each range addressed, with the ranges that speak and their marks, unless either has changed hands."""
    pairs = np.frombuffer(encoded, _PAIR)
    pairs = pairs[(pairs["tenures"] == _tenures_of(pairs, tenures)).all(axis=1)]
    return ((to, some["by"].astype(np.intp), some["marks"]) for to, some in _grouped(pairs, pairs["to"]))


def _tenures_of(pairs: Pairs, tenures: bytes) -> NDArray[np.uint8]:
    return np.frombuffer(tenures, np.uint8).take(np.column_stack([pairs["by"], pairs["to"]]))


def _grouped(pairs: Pairs, keys: NDArray[np.integer]) -> Iterator[tuple[int, Pairs]]:
    order = np.argsort(keys, kind="stable")
    distinct, starts = np.unique(keys[order], return_index=True)
    return zip(distinct.tolist(), np.split(pairs[order], starts[1:]), strict=False)
