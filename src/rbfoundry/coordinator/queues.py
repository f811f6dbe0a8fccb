"""The priority queues that let the scheduler look only at what is next. Pure."""

import heapq
from collections.abc import Iterator
from itertools import count, islice
from typing import Any, Generic, TypeVar

K = TypeVar("K", bound=str)


class KeyedQueue(Generic[K]):
    """Holds each key once, lowest rank first. A key can be moved or removed in logarithmic time."""

    __slots__ = "_heap", "ranks"

    def __init__(self) -> None:
        self.ranks: dict[K, Any] = {}
        self._heap: list[tuple[Any, K]] = []
        """Also holds outdated entries, which are skipped when they come to the top."""

    def __len__(self) -> int:
        return len(self.ranks)

    def put(self, key: K, rank: Any) -> None:
        if self.ranks.get(key) == rank:
            return
        self.ranks[key] = rank
        heapq.heappush(self._heap, (rank, key))
        if len(self._heap) > 3 * len(self.ranks) + 32:
            self._heap = list(zip(self.ranks.values(), self.ranks, strict=True))
            heapq.heapify(self._heap)

    def advance(self, key: K, rank: Any) -> None:
        """Like `put`, but never moves a key back."""
        if key not in self.ranks or rank < self.ranks[key]:
            self.put(key, rank)

    def discard(self, key: K) -> None:
        if self.ranks.pop(key, None) is not None and not self.ranks:
            self._heap.clear()

    @property
    def first(self) -> K:
        """Raises IndexError if it is empty."""
        return self._top()[1]

    @property
    def lowest(self) -> Any:
        return self._top()[0]

    def take(self, until: Any = None) -> Iterator[K]:
        """Remove and yield the keys up to that rank, for as long as the caller asks for more."""
        while self.ranks and (until is None or self._top()[0] <= until):
            del self.ranks[key := self._top()[1]]
            heapq.heappop(self._heap)
            yield key

    def _top(self) -> tuple[Any, K]:
        while self.ranks.get((top := self._heap[0])[1]) != top[0]:
            heapq.heappop(self._heap)
        return top


class FairQueue(Generic[K]):
    """Keys that fall due. Their owners take turns, so that nobody's key waits behind another's flood."""

    def __init__(self) -> None:
        self._due: dict[str, KeyedQueue[K]] = {}
        self._owners, self._turns = KeyedQueue[str](), count()

    def advance(self, owner: str, key: K, at: float) -> None:
        self._due.setdefault(owner, KeyedQueue()).advance(key, at)
        self._owners.advance(owner, (at, next(self._turns)))

    def discard(self, owner: str, key: K) -> None:
        if owner in self._due:
            self._due[owner].discard(key)

    def has_due(self, now: float) -> bool:
        """It may also say so once for a key that was discarded."""
        return bool(self._owners) and self._owners.lowest[0] <= now

    def take(self, now: float) -> list[K]:
        """Remove the next owner's earliest key that is due, if it has one."""
        if not self.has_due(now):
            return []
        self._owners.discard(owner := self._owners.first)
        taken = list(islice((due := self._due[owner]).take(now), 1))
        if due:
            self._owners.put(owner, (max(due.lowest, now), next(self._turns)))
        else:
            del self._due[owner]
        return taken
