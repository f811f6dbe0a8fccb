"""How many workers each search gets. Pure arithmetic: it knows no worker by name.

Nobody knows in advance which request is hopeless, but one that has already had much CPU probably is. So a
search's weight falls with the CPU it has had. An engineer has one weight however many searches they have
open, and engineers of equal weight get equal shares over time.

A free worker goes to the engineer who has had least for their weight, and there to the search that has had
least. A worker is taken from the opposite end. Both ends are kept in queues, so each move costs a logarithm.
"""

import math
from bisect import bisect_right
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field
from itertools import islice

from msgspec import Struct

from rbfoundry.coordinator import policy
from rbfoundry.coordinator.queues import K, KeyedQueue
from rbfoundry.core.problem import ProblemId

FIRST_WORKERS, WORKERS_A_SECOND = 4, 40
"""A search starts on a few workers, and may have more for each CPU-second that it has had. Most end within
20 ms on one, and hundreds would only all report the same answer."""
AGES = (0.1, 0.5, 2.0, 8.0, 32.0, 128.0)
"""The CPU-seconds at which a search's weight drops by `AGE_FACTOR`."""
AGE_FACTOR = 3
SLICE_SECONDS = 2.0
"""The most CPU-seconds by which one search may lead another of the same engineer before they swap."""
BATCH_SECONDS = 128.0
STAYING = 0.04
"""The lead in recent workers that one engineer may have over another before a worker moves between them."""
MEMORY_SECONDS, REFRESH_SECONDS = 4.0, 0.05
"""How far back an engineer's recent share of the workers looks, and how often it is worked out."""
MOST_REFRESHED = 256
"""Engineers at a time."""
SWAPS_A_SECOND = 300.0
"""The most workers that leave one search for another. Each costs the coordinator a millisecond."""
BATCH_SWAPS, KEPT_SWAPS = 4, 100
"""A move to a batch counts as so many, and so many are kept for others. A request on a network that did not
get all its workers at once would have several origins searched in one task, one after another."""
TURN_SECONDS = 10.0
"""An engineer who has had no worker for this long has the full weight for one, for as long again."""


class Claim(Struct, frozen=True):
    """A problem that wants workers, with the CPU time it has `used`. It is `suspect` while they die.

    A line of requests on networks claims them under its name, and says the `most` that it has tasks for.
    """

    problem_id: ProblemId
    engineers: frozenset[str]
    used: float
    suspect: bool = False
    most: int | None = None
    tasks: int = 0
    """A task runs to its end even if its worker is given to another, so its engineer is charged for it."""
    yields: bool = False
    """It comes after its engineer's other claims, until those have had `BATCH_SECONDS` more than it."""

    @property
    def most_workers(self) -> int:
        return self.most or (1 if self.suspect else FIRST_WORKERS + int(self.used * WORKERS_A_SECOND))

    def cost(self, worker: int, staying: bool) -> float:
        """Of its first, second or later worker. A move leaves progress behind, so `staying` costs less."""
        length = min(max(self.used, AGES[0]), SLICE_SECONDS)
        return self.used + BATCH_SECONDS * self.yields + length * (worker - staying / 2)


@dataclass(slots=True)
class _Engineer:
    name: str
    recent_at: float
    recent: float = 0.0
    """How many workers they have had lately. It makes engineers take turns if they outnumber the workers."""
    workers: int = 0
    tasks: int = 0
    waited: float = 0.0
    """For how much longer their searches have lately had no worker than some."""
    turn_until: float = 0.0
    claims: KeyedQueue[ProblemId] = field(default_factory=KeyedQueue)
    """Youngest first."""
    to_give: KeyedQueue[ProblemId] = field(default_factory=KeyedQueue)
    to_take: KeyedQueue[ProblemId] = field(default_factory=KeyedQueue)

    @property
    def in_use(self) -> int:
        return max(self.workers, self.tasks)

    def price(self) -> int:
        """The inverse of their weight.

        Their searches age together, so the youngest one's use times their number is what they have had for
        the work at hand. So a flood ages as fast as one request, and an old request never ages a new one.
        """
        used = (self.claims.lowest + AGES[0] / 10) * len(self.claims) if self.claims else 0.0
        price: int = AGE_FACTOR ** bisect_right(AGES, used)
        return price


class Shares:
    """`given` has each problem's workers, and `changed` the problems whose number is news."""

    def __init__(self) -> None:
        self.given: Counter[ProblemId] = Counter()
        self.changed: dict[ProblemId, None] = {}
        self.claims: dict[ProblemId, Claim] = {}
        self.total = self.young = 0
        self._charged: dict[ProblemId, Counter[str]] = {}
        self._engineers: dict[str, _Engineer] = {}
        self._to_give, self._to_take = KeyedQueue[str](), KeyedQueue[str]()
        self._to_refresh, self._to_sort = KeyedQueue[str](), KeyedQueue[str]()
        self._now, self._swaps = 0.0, SWAPS_A_SECOND

    def put(self, problem_id: ProblemId, claim: Claim | None) -> None:
        if (earlier := self.claims.get(problem_id)) == claim:
            return
        for name in sorted(earlier.engineers - (claim.engineers if claim else set())) if earlier else ():
            engineer = self._engineers[name]
            self._charge(engineer, problem_id, -self._charged[problem_id][name])
            self._count_tasks(engineer, -earlier.tasks if earlier else 0)
            for queue in engineer.claims, engineer.to_give, engineer.to_take:
                queue.discard(problem_id)
            self._rank_engineer(engineer)
        self.young += _is_young(claim) - _is_young(earlier)
        if claim is None:
            del self.claims[problem_id], self._charged[problem_id], self.given[problem_id]
            return
        self.claims[problem_id] = claim
        if earlier is None:
            self._charged[problem_id] = Counter()
        for name in claim.engineers:
            if name not in self._engineers:
                self._engineers[name] = _Engineer(name, self._now)
                self._to_refresh.put(name, self._now)
            self._count_tasks(self._engineers[name], claim.tasks - (earlier.tasks if earlier else 0))
            self._engineers[name].claims.put(problem_id, claim.used)
        self._rank(problem_id)

    def resume(self, problem_id: ProblemId) -> bool:
        """Count a worker that arrives with that search under way, if there is room for it."""
        claim = self.claims.get(problem_id)
        if claim is None or self.given[problem_id] >= claim.most_workers:
            return False
        self._move(self._engineers[min(claim.engineers)], problem_id, 1)
        return True

    def shrink(self, workers: int) -> ProblemId | None:
        """Give up one worker if more than these are shared. Returns the problem that would lose the next."""
        if self.total > workers:
            self._take(self._to_take.first)
        return self._engineers[self._to_take.first].to_take.first if self.total else None

    def balance(self, workers: int, now: float) -> Iterator[None]:
        """Share that many workers, a step at a time. A later call goes on where this one was left."""
        self._swaps = min(self._swaps + (now - self._now) * SWAPS_A_SECOND, SWAPS_A_SECOND)
        self._now = now
        for name in islice(self._to_refresh.take(now), MOST_REFRESHED):
            self._rank_engineer(engineer := self._engineers[name])
            if engineer.claims or engineer.recent > 1e-3:
                self._to_refresh.put(name, now + (REFRESH_SECONDS if engineer.claims else MEMORY_SECONDS))
            else:
                del self._engineers[name]
                self._to_sort.discard(name)
        while self._step(workers):
            yield

    def _step(self, workers: int) -> bool:
        if self.total > workers:
            self._take(self._to_take.first)
        elif self.total < workers and self._to_give:
            self._give(self._to_give.first)
        elif self._swaps < 1:
            return False
        elif self._to_give and self._to_take and self._to_give.lowest < -self._to_take.lowest:
            return self._swap(self._to_take.first, self._to_give.first) or self._sort()
        else:
            return self._sort()
        return True

    def _sort(self) -> bool:
        """Move a worker between one engineer's own claims, if that is due."""
        if not self._to_sort:
            return False
        own = self._engineers[name := self._to_sort.first]
        self._to_sort.discard(name)
        if own.to_give and own.to_take and own.to_give.lowest[0] < -own.to_take.lowest[0]:
            self._swap(name, name)
        return True

    def _swap(self, loser: str, gainer: str) -> bool:
        is_batch = self.claims[self._engineers[gainer].to_give.first].yields
        if is_batch and self._swaps < KEPT_SWAPS:
            return False
        self._swaps -= BATCH_SWAPS if is_batch else 1
        self._take(loser)
        self._give(gainer)
        return True

    def _give(self, name: str) -> None:
        self._move(engineer := self._engineers[name], engineer.to_give.first, 1)

    def _take(self, name: str) -> None:
        self._move(engineer := self._engineers[name], engineer.to_take.first, -1)

    def _move(self, engineer: _Engineer, problem_id: ProblemId, workers: int) -> None:
        self._charge(engineer, problem_id, workers)
        self._rank(problem_id)

    def _charge(self, engineer: _Engineer, problem_id: ProblemId, workers: int) -> None:
        if workers:
            self._age(engineer)
            if engineer.waited >= TURN_SECONDS:
                engineer.turn_until, engineer.waited = self._now + TURN_SECONDS, 0.0
            engineer.workers += workers
            self._charged[problem_id][engineer.name] += workers
            self.given[problem_id] += workers
            self.total += workers
            self.changed[problem_id] = None

    def _count_tasks(self, engineer: _Engineer, more: int) -> None:
        if more:
            self._age(engineer)
            engineer.tasks += more

    def _rank(self, problem_id: ProblemId) -> None:
        claim, charged = self.claims[problem_id], self._charged[problem_id]
        while (excess := self.given[problem_id] - claim.most_workers) > 0:
            name, count = charged.most_common(1)[0]
            self._charge(self._engineers[name], problem_id, -min(excess, count))
        given, shared = self.given[problem_id], len(claim.engineers)
        one_more = (claim.cost(given + 1, False), -shared) if excess else None
        one_less = -claim.cost(given, True), shared
        for name in claim.engineers:
            engineer = self._engineers[name]
            _file(engineer.to_give, problem_id, one_more)
            _file(engineer.to_take, problem_id, one_less if charged[name] else None)
            self._rank_engineer(engineer)
            if engineer.workers:
                self._to_sort.advance(name, self._now)

    def _rank_engineer(self, engineer: _Engineer) -> None:
        self._age(engineer)
        had, price = engineer.recent + engineer.in_use, engineer.price()
        has_turn = engineer.waited >= TURN_SECONDS or self._now < engineer.turn_until
        of_next, of_last = (1 if has_turn and engineer.workers == count else price for count in (0, 1))
        _file(self._to_give, engineer.name, (had + 1) * of_next if engineer.to_give else None)
        _file(self._to_take, engineer.name, -(had - STAYING) * of_last if engineer.workers else None)

    def _age(self, engineer: _Engineer) -> None:
        if engineer.recent_at != self._now:
            kept = math.exp((engineer.recent_at - self._now) / MEMORY_SECONDS)
            engineer.recent = engineer.recent * kept + engineer.in_use * (1 - kept)
            waited = engineer.waited + (self._now - engineer.recent_at) * (-1 if engineer.in_use else 1)
            engineer.waited = max(waited, 0.0) if engineer.claims else 0.0
            engineer.recent_at = self._now


def _is_young(claim: Claim | None) -> bool:
    return claim is not None and claim.used < policy.TIME_LIMIT_CPU


def _file(queue: KeyedQueue[K], key: K, rank: object) -> None:
    if rank is None:
        queue.discard(key)
    else:
        queue.put(key, rank)
