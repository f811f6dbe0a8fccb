"""Explores the circuits of crowds for one group, set of fault models and limit on steps.

Its unit of effort is an excursion: a start, and a descent from there. The start is a climb from nothing, a
seed, a slower circuit that was made fast enough, or a circuit of the archive after a drift.
"""

import math
import time
from collections import deque
from collections.abc import Callable, Iterator
from functools import partial
from random import Random

from rbfoundry.search.crowds.archive import Archive, Lineage
from rbfoundry.search.crowds.circuit import MOST_NODES, Circuit
from rbfoundry.search.crowds.tactics import Tactics, draw, during
from rbfoundry.search.crowds.walk import Snapshot, Walk, degree_of
from rbfoundry.search.dials import Dials
from rbfoundry.search.goal import Goal
from rbfoundry.search.shares import Shares

SLICE = 5_000
"""The most work in one native call, which is about a millisecond."""
_LEAST_HOPE = 0.3
_EXTRA_NODES = (0, 1, 1, 2, 3)  # of a climb near the request's size; a descent soon retires a few senders
_MOST_ROOM = (3, 4, 5)  # and its most nodes for each fault, beyond the smallest group
_MOST_OWN_SIZE = 0.5  # the share of such climbs, since some cheap circuits descend only from small groups

OnFind = Callable[[Snapshot, int, Callable[[], None]], None]
"""It is given where a descent ended, its messages in the request's group, and what to call if it is wrong."""


class Explorer:
    def __init__(self, goal: Goal, dials: Dials, random: Random, on_find: OnFind | None = None) -> None:
        self._goal, self._dials, self._random, self._on_find = goal, dials, random, on_find
        self._faults, self._degree = max(model.f for model in goal.models), degree_of(goal)
        self._smallest = goal.smallest_group(goal.max_steps)
        self._walk, self._climber, self._hurrier = (
            Walk(goal, limit, random.getrandbits(64)) for limit in (goal.max_steps, goal.max_steps, None)
        )
        self.archive, self.seeds = Archive(goal.n), deque[Callable[[], Circuit | None]](maxlen=4)
        self._shares = Shares[Callable[[Tactics], Iterator[None]]]()
        self._lineage, self._seconds = Lineage(), 0.0  # of the excursion under way
        self._steps = self._run()

    @property
    def work(self) -> int:
        return int(self._walk.panel.clock + self._climber.panel.clock + self._hurrier.panel.clock)

    def step(self) -> int:
        """Returns its work."""
        before, self._resumed = self.work, time.thread_time()
        next(self._steps)
        self._seconds += time.thread_time() - self._resumed
        return self.work - before

    def take_near_miss(self) -> Circuit | None:
        missed = self._walk.take_near_miss() or self._climber.take_near_miss()
        return missed.circuit.resized(self._goal.n, Random(0)) if missed else None

    def draw_tactics(self) -> Tactics:
        """A young search keeps to short proofs, so that the checker's time stays in proportion to its own."""
        tactics = draw(self._dials.table, self._degree, self._random)
        states = tactics["proof_states"] * ((self.work + 4 * SLICE) / 1e6) ** tactics["proof_growth"]
        states *= 1 + tactics["proof_crasher"] * max(model.crashes for model in self._goal.models)
        return tactics | {"proof_states": min(states, tactics["most_proof_states"])}

    def climb(self, nodes: int, tactics: Tactics) -> Snapshot | None:
        """One slice of a climb from nothing, and the circuit at which it arrived, if it did."""
        self._climber.steer(during("climb", tactics))
        return self._climber.best if self._climber.climb(nodes, SLICE) else None

    def _run(self) -> Iterator[None]:
        while True:
            (tactics, turns), before, fewest = self._excursion_tactics(), self.work, self.archive.fewest
            self._lineage, self._seconds = Lineage(), 0.0
            excursion = self._shares.choose(
                {
                    self._from_seed: tactics["share.seeds"] * bool(self.seeds),
                    self._from_nothing: tactics["share.fresh"],
                    self._from_slower: tactics["share.slower" if self.archive else "share.first_slower"]
                    * bool(self._goal.max_steps),
                    self._from_archive: bool(self.archive),
                }
            )
            yield from excursion(tactics)
            if excursion == self._from_archive:
                seconds = self._seconds + time.thread_time() - self._resumed
                self._dials.note_excursion(turns, seconds, has_gained=self.archive.fewest < fewest)
            self._shares.charge(self.work - before + 1)
            self.archive.age(self.work - before, tactics["restart"])
            yield

    def _excursion_tactics(self) -> tuple[Tactics, list[int]]:
        """The policy leaves coarse ones alone, since it knows nothing of how short an answer is."""
        tactics, random = self.draw_tactics(), self._random
        if self.archive and random.random() * (self.archive.work + tactics["youth"]) > tactics["youth"]:
            tactics = during("mature", tactics)
        elif random.random() * (self.work + tactics["infancy"]) < tactics["infancy"]:
            return during("coarse", tactics), []
        return self._dials.for_excursion(tactics)

    def _draw_size(self, tactics: Tactics) -> int:
        """Protocols differ in kind from one size to the next. Until there is an answer, the size must fit."""
        random, is_answered = self._random, self.archive.fewest < math.inf
        odds = min(tactics["own_size"], _MOST_OWN_SIZE)
        if is_answered and odds > 0 and random.random() < odds:
            roomiest = self._smallest + random.choice(_MOST_ROOM) * self._faults
            return min(self._goal.n + random.choice(_EXTRA_NODES), roomiest, MOST_NODES)
        largest = MOST_NODES if is_answered else self._goal.n
        return min(self._smallest + round(tactics["climb_room"] * self._faults), largest)

    def _from_slower(self, tactics: Tactics) -> Iterator[None]:
        """Climbs with no limit on steps, and then wanders among right circuits until one is fast enough."""
        walk, panel = self._hurrier, self._hurrier.panel
        walk.steer(during("climb", tactics))
        if not walk.climb(self._draw_size(tactics), SLICE):
            return
        walk.steer(during("hurry", tactics), hurry_to=self._goal.max_steps or 0)
        walk.start(walk.best)
        while panel.rank and panel.clock < panel.gained + tactics["hurry_stall"]:
            yield
            walk.run(SLICE / 4)
        if not panel.rank:
            yield from self._set_out(walk.best, tactics)

    def _from_nothing(self, tactics: Tactics) -> Iterator[None]:
        nodes = self._draw_size(tactics)
        for _ in range(math.ceil(tactics["climb_work"] / SLICE)):
            if start := self.climb(nodes, tactics):
                yield from self._set_out(start, tactics)
                return
            yield

    def _from_seed(self, tactics: Tactics) -> Iterator[None]:
        if start := self.seeds.pop()():
            self._walk.steer(tactics := tactics | {"imagined": 0})
            if self._start(start, tactics) and self._walk.prove():
                self._keep_best()
            yield from self._set_out(start, tactics)

    def _from_archive(self, tactics: Tactics) -> Iterator[None]:
        (entry, bar), walk = self.archive.draw(tactics, self._random), self._walk
        self._lineage = entry.lineage
        if not self._start(entry.snapshot, tactics):
            return
        height = walk.panel.best.messages + 1 + int(self._random.random() * tactics["kick"])
        walk.steer(tactics | {"heat": tactics["heat"] * tactics["drift_heat"]}, height)
        walk.run(tactics["drift"])
        yield
        yield from self._descend(tactics, bar)

    def _start(self, start: Circuit | Snapshot, tactics: Tactics) -> bool:
        """In the request's group or, for room to move, a larger one."""
        imagined = round(tactics["imagined"] * self._faults) if self.archive.fewest < math.inf else 0
        nodes = min(max(self._goal.n, start.senders) + imagined, MOST_NODES)
        if start.nodes == nodes:
            return self._walk.start(start)
        resized = (start.circuit if isinstance(start, Snapshot) else start).resized(nodes, self._random)
        return resized is not None and self._walk.start(resized)

    def _set_out(self, start: Circuit | Snapshot, tactics: Tactics) -> Iterator[None]:
        """Mends a start, which may be wrong, and descends from it."""
        walk = self._walk
        walk.steer(during("mend", tactics))
        if not self._start(start, tactics):
            return
        for work in (1, *[tactics["mend_work"] / 4] * 4):
            walk.run(work)
            if walk.has_best:
                yield from self._descend(tactics, math.inf)
                return
            yield

    def _descend(self, tactics: Tactics, bar: float) -> Iterator[None]:
        """Until it stalls, which is the sooner the further it is above `bar`."""
        walk, panel = self._walk, self._walk.panel
        surplus = self._surplus()
        walk.steer(tactics)
        while True:
            above = max((panel.rank - surplus) / max(bar, 1) - 1, 0)
            hope = max(math.exp(-above / tactics["hope"]), _LEAST_HOPE)
            if (left := panel.gained + hope * tactics["stall"] - panel.clock) < 1:
                break
            walk.run(min(left, SLICE))
            yield
        self._keep_best()

    def _surplus(self) -> int:
        """The messages of the walk's imagined listeners."""
        return int(sum(self._walk.panel.best.size) - self._goal.n) * self._degree

    def _keep_best(self) -> None:
        if self._walk.has_best and (best := self._walk.best).senders <= self._goal.n + self._faults:
            self.archive.add(best, messages := best.messages - self._surplus(), self._lineage)
            if self._on_find and best.senders <= self._goal.n:
                self._on_find(best, messages, partial(self.archive.remove, best))
