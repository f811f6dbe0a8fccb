"""Decides what the per-node walks try: which line goes on, and where and with what values a new one starts.

New lines start in pairs, from one net and with opposite perturbations of the values. Which of the two gets
further is the learner's reward. Old lines go on in turn, the cheaper and the less tried ones more often.
"""

import math
from collections import Counter, deque
from collections.abc import Callable, Iterator
from functools import cache, partial
from random import Random

from msgspec.structs import replace

from rbfoundry.core.protocol import Protocol
from rbfoundry.search.goal import Goal
from rbfoundry.search.lessons import Lessons, Race, perturbed
from rbfoundry.search.nodes.export import to_protocol
from rbfoundry.search.nodes.fitting import to_net
from rbfoundry.search.nodes.line import Line
from rbfoundry.search.nodes.net import Net
from rbfoundry.search.nodes.tactics import Tactics
from rbfoundry.search.nodes.walk import MOST_NODES, Group, Proved, Walk
from rbfoundry.search.referee import Candidate, Referee

_YOUTH = 2.0  # seconds in which only what is asked for counts; the role search sees to the rest of the front
_LINES = 16  # kept, at a third of a megabyte each
_STARTS = 24  # kept, of each source

Start = tuple[int, Callable[[], Net | None]]
"""Its steps, and its net, which is worked out only if it is chosen."""


class NodeSearch:
    def __init__(self, goal: Goal, referee: Referee, tactics: Tactics, random: Random) -> None:
        self._goal, self._referee, self._tactics, self._random = goal, referee, tactics, random
        self._whole = Group(goal.models, goal.n)
        self._smallest = cache(goal.smallest_group)
        self.lessons = Lessons()
        self._lines: list[Line] = []
        self._from_roles: deque[Start] = deque(maxlen=_STARTS)
        self._from_ledger: deque[Start] = deque(maxlen=_STARTS)
        self._slices: Counter[tuple[int | None, bool]] = (
            Counter()
        )  # by limit on steps, and whether in a trial
        self._steps = self._run()

    @property
    def ready(self) -> bool:
        return bool(self._from_roles or self._from_ledger) and bool(self._sizes(None))

    def add_start(self, protocol: Protocol, steps: int, *, from_ledger: bool = False) -> None:
        """A protocol for these faults in a group of any size."""
        starts = self._from_ledger if from_ledger else self._from_roles
        starts.append((steps, cache(partial(to_net, protocol))))

    def step(self) -> None:
        """One slice of one walk, or one try at a start."""
        next(self._steps)

    def near_miss(self) -> Protocol | None:
        """A recent net that passed a pool and was then refuted."""
        line = self._random.choice(self._lines) if self._lines else None
        net = line.walk.last_refuted() if line else None
        return to_protocol(net, locks_matter=self._whole.liars > 0) if net else None

    def _run(self) -> Iterator[None]:
        while True:
            limit = self._referee.front.choose_limit(self._random, only_asked=self._referee.clock < _YOUTH)
            lines = [line for line in self._lines if line.steps == limit]
            trials, others = self._slices[limit, True], self._slices[limit, False]
            if lines and trials > self._tactics.fresh_share * (trials + others):
                yield from self._follow(min(lines, key=self._staleness), in_trial=False)
            else:
                yield from self._race(limit)

    def _follow(self, line: Line, *, in_trial: bool) -> Iterator[None]:
        for found in line.excursion():
            self._slices[line.steps, in_trial] += 1
            for proved in found:
                build, refuted = partial(self._export, proved), partial(self._drop, line)
                self._referee.offer(Candidate(proved.messages, proved.steps, build, refuted))
            yield
            if line.refuted:
                return

    def _drop(self, line: Line) -> None:
        line.refuted = True
        self._lines = [other for other in self._lines if other is not line]

    def _staleness(self, line: Line) -> float:
        excess = _messages(line) - min(_messages(other) for other in self._lines if other.steps == line.steps)
        return math.log(line.idle + 1) + excess / self._tactics.tolerance

    def _race(self, limit: int | None) -> Iterator[None]:
        start = self._choose_start(limit)
        yield
        if start is None:
            return
        signs, runners = self._random.getrandbits(32), []
        for direction in (1, -1):
            tactics = replace(
                self._tactics, values=perturbed(self._tactics.values, self.lessons, signs, direction)
            )
            walk = Walk(Group(self._goal.models, start.size), tactics, limit, self._random.getrandbits(64))
            if not walk.start(start):
                return
            for attack in self.lessons.attacks:
                walk.remember(attack)
            line = Line(walk, tactics, limit, self._random)
            while walk.progress.moves < tactics.trial:
                yield from self._follow(line, in_trial=True)
                if line.refuted or not line.best:
                    return
            runners.append(line)
            self._lines.append(line)
            if len(self._lines) > _LINES:
                self._lines.remove(max(self._lines, key=self._staleness))
        self._referee.races.append(
            Race(signs, max(-2, min(_messages(runners[1]) - _messages(runners[0]), 2)))
        )

    def _choose_start(self, limit: int | None) -> Net | None:
        tactics, random = self._tactics, self._random
        own: list[Start] = [
            (line.best.steps, line.best.net)
            for line in sorted(self._lines, key=self._staleness)[:4]
            if line.best
        ]
        sources = [
            (own, tactics.reuse),
            ([*self._from_ledger], tactics.seeded),
            ([*self._from_roles], 1 - tactics.reuse - tactics.seeded),
        ]
        # Each step over the limit has to be repaired, and the newest starts are the likeliest to be good.
        starts, odds = [], []
        for source, share in sources:
            for age, (steps, start) in enumerate(reversed(source)):
                starts.append(start)
                odds.append(
                    max(share, 0.01) / len(source) * 0.2 ** max(steps - (limit or steps), 0) / (1 + age / 8)
                )
        net, sizes = random.choices(starts, odds)[0](), self._sizes(limit)
        if net is None or not sizes:
            return None
        whole = self._whole
        wanted = sizes[0] + round(2 * random.random() * tactics.spare_nodes * whole.faults)
        size = min(max(wanted, len(net.senders()) + 1), sizes[-1], sizes[0] + 3 * whole.faults)
        core = Group(self._goal.models, size).core
        if len(net.senders()) > core:
            net = net.resized(core, whole.degree, whole.liars, random)
        return net.resized(size, whole.degree, whole.liars, random)

    def _sizes(self, limit: int | None) -> list[int]:
        """Of the walks that can stand for the whole group."""
        n, models = self._goal.n, self._goal.models
        sizes = range(min(self._smallest(limit) + 1, n), min(n, MOST_NODES) + 1)
        return [size for size in sizes if _walkable(Group(models, size))]

    def _export(self, proved: Proved) -> Protocol:
        return to_protocol(proved.net().with_copies(proved.group.copies), locks_matter=self._whole.liars > 0)


@cache
def _walkable(group: Group) -> bool:
    return group.walkable


def _messages(line: Line) -> int:
    return line.best.messages if line.best else 0
