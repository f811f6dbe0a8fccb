"""Explores the circuits of crowds for one group, set of fault models and limit on steps.

Its unit of effort is an excursion: a start, and a descent from there. The start is a climb from nothing, a
seed, or a circuit of the archive after a drift. With many liars it may also be scaled up from the same
search for fewer, which is much quicker.
"""

import math
from collections import deque
from collections.abc import Callable, Generator, Iterator
from functools import cached_property, partial
from random import Random
from typing import Protocol

from rbfoundry.core.model import Model
from rbfoundry.search.crowds.archive import Archive
from rbfoundry.search.crowds.circuit import MOST_NODES, Circuit
from rbfoundry.search.crowds.tactics import Table, Tactics, draw, during
from rbfoundry.search.crowds.walk import Snapshot, Walk, degree_of
from rbfoundry.search.goal import Goal
from rbfoundry.search.shares import Shares

SLICE = 5_000
"""The most work in one native call, which is about a millisecond."""
_LADDER_LIARS = 3  # from here on, the search for one liar fewer runs too
_DOUBTS = 4  # refuted ends of one descent, after which it is given up
_LEAST_HOPE = 0.3

Task = Generator[None, None, bool]
"""It yields between native calls, and returns whether it succeeded."""


class Client(Protocol):
    """Whoever takes an explorer's results."""

    def wants(self, messages: int, steps: int) -> bool: ...

    def take(self, circuit: Circuit, messages: int, steps: int, refuted: Callable[[], None]) -> None: ...


class Explorer:
    def __init__(self, goal: Goal, table: Table, random: Random, client: Client | None = None) -> None:
        self._goal, self._table, self._random, self._client = goal, table, random, client
        self._faults, self._degree = max(model.f for model in goal.models), degree_of(goal.models)
        self._smallest = goal.smallest_group(goal.max_steps)
        self._walk, self._climber = (Walk(goal.models, goal.max_steps, random.getrandbits(64)) for _ in range(2))
        self.archive, self.seeds = Archive(goal.n), deque[Callable[[], Circuit | None]](maxlen=4)
        self._shares = Shares[Callable[[Tactics], Iterator[None]]]()
        self._steps, self._work_below = self._run(), 0

    @property
    def work(self) -> int:
        return int(self._walk.panel.clock + self._climber.panel.clock + self._work_below)

    @property
    def climbed_steps(self) -> int:
        """Of the circuit at which the last climb arrived."""
        return int(self._climber.panel.steps)

    def step(self) -> int:
        """Returns its work."""
        before = self.work
        next(self._steps)
        return self.work - before

    def draw_tactics(self) -> Tactics:
        return draw(self._table, self._degree, self._random)

    def climb(self, nodes: int, tactics: Tactics) -> Circuit | None:
        """One slice of a climb from nothing, and the circuit at which it arrived, if it did."""
        climber = self._climber
        climber.steer(during("climb", tactics))
        arrived = climber.climb(nodes, SLICE) and climber.prove(SLICE, tactics["answer_states"]) is not False
        return climber.best.circuit if arrived else None

    @cached_property
    def _below(self) -> "Explorer | None":
        if (liars := max(model.liars for model in self._goal.models)) < _LADDER_LIARS:
            return None
        ratio = (liars - 1) / liars
        n = 1 + math.ceil((self._goal.n - 1) * ratio)
        models = (Model(n, round(m.liars * ratio), int(m.crashes * ratio), m.uniform) for m in self._goal.models)
        return Explorer(Goal(n, tuple(models), max_steps=self._goal.max_steps), self._table, self._random)

    def _run(self) -> Iterator[None]:
        while True:
            tactics, below, before = self.draw_tactics(), self._below, self.work
            excursion = self._shares.choose(
                {
                    self._from_seed: bool(self.seeds),
                    self._from_nothing: tactics["share.fresh"],
                    self._from_archive: bool(self.archive),
                    self._from_below: tactics["share.lift"] if below and below.archive else 0,
                    self._search_below: tactics["share.below"] if below else 0,
                }
            )
            yield from excursion(tactics)
            self._shares.charge(self.work - before + 1)
            self.archive.age(self.work - before, tactics["restart"])
            yield

    def _from_nothing(self, tactics: Tactics) -> Iterator[None]:
        largest = MOST_NODES if self.archive.fewest < math.inf else self._goal.n
        nodes = min(self._smallest + round(tactics["climb_room"] * self._faults), largest)
        for _ in range(math.ceil(tactics["climb_work"] / SLICE)):
            if start := self.climb(nodes, tactics):
                yield from self._set_out(start, tactics)
                return
            yield

    def _from_seed(self, tactics: Tactics) -> Iterator[None]:
        if start := self.seeds.pop()():
            yield from self._set_out(start, tactics | {"imagined": 0})

    def _search_below(self, tactics: Tactics) -> Iterator[None]:
        for _ in range(4):
            self._work_below += self._below.step() if self._below else 0
            yield

    def _from_below(self, tactics: Tactics) -> Iterator[None]:
        if below := self._below:
            entry, _ = below.archive.draw(tactics | {"fatigue": 0}, self._random)
            ratio = (self._degree - 1) / (below._degree - 1)
            guesses = (entry.snapshot.circuit.scaled(ratio, self._random) for _ in range(6))
            if start := next(filter(self._walk.start, guesses), None):
                yield from self._set_out(start, tactics)

    def _from_archive(self, tactics: Tactics) -> Iterator[None]:
        (entry, bar), walk = self.archive.draw(tactics, self._random), self._walk
        entry.visits += 1
        if not self._start(entry.snapshot, tactics):
            return
        height = walk.panel.best.messages + 1 + int(self._random.random() * tactics["kick"])
        walk.steer(tactics | {"heat": tactics["heat"] * tactics["drift_heat"]}, height)
        if walk.prove(tactics["recheck_work"], tactics["proof_states"]) is False:
            self.archive.remove(entry.snapshot)
            return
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

    def _set_out(self, start: Circuit, tactics: Tactics) -> Iterator[None]:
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
        surplus = (sum(panel.best.size) - self._goal.n) * self._degree
        walk.steer(tactics)
        for _ in range(_DOUBTS):
            while True:
                hope = max(math.exp(min(1 - (panel.rank - surplus) / max(bar, 1), 0) / tactics["hope"]), _LEAST_HOPE)
                if (left := panel.gained + hope * tactics["stall"] - panel.clock) < 1:
                    break
                walk.run(min(left, SLICE))
                yield
            if not walk.has_best:
                return
            if (yield from self._keep_best(tactics, surplus)):
                return

    def _keep_best(self, tactics: Tactics, surplus: int) -> Task:
        """False if it is refuted. One that the client wants must survive a longer proof."""
        walk, client, n = self._walk, self._client, self._goal.n
        if not (yield from survives(walk, tactics["proof_work"], tactics["proof_states"])):
            return False
        best = walk.best
        if client and best.senders <= n and client.wants(messages := best.messages - surplus, walk.panel.steps):
            if not (yield from survives(walk, tactics["answer_work"], tactics["answer_states"])):
                return False
            if answer := best.circuit.resized(n, self._random):
                client.take(answer, messages, walk.panel.steps, partial(self.archive.remove, best))
        if best.senders <= n + self._faults:
            self.archive.add(best, best.messages - surplus)
        return True


def survives(walk: Walk, work: float, states: float) -> Task:
    """Whether so much work finds no attack on the walk's best circuit."""
    end = walk.panel.clock + work
    while (verdict := walk.prove(min(work, SLICE), states)) is None and walk.panel.clock < end:
        yield
    return verdict is not False
