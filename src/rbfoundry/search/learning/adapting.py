"""Turns the library's protocols into right nets for one goal, and searches on from them.

Each try draws an example, transposes it to the goal's faults and size, and gives a short walk the chance to
repair it. An example loses its turns as it fails, and wins them back when a line from it ends cheap.

These lines are kept apart from the ordinary search's, and get much time only while they lead. Among the
others, a line that is good at once took their turns even when it could get no better.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import cache, cached_property
from random import Random

from msgspec import Struct
from msgspec.structs import replace

from rbfoundry.search.goal import Goal
from rbfoundry.search.learning.library import Example, Library, Tolerance, family_of, needs_nets
from rbfoundry.search.learning.transposing import Template
from rbfoundry.search.nodes.line import SLICE
from rbfoundry.search.nodes.net import Net, delivery
from rbfoundry.search.nodes.search import NodeSearch
from rbfoundry.search.nodes.tactics import Odds, Tactics
from rbfoundry.search.nodes.walk import LATE, Group, Proved, Walk
from rbfoundry.search.referee import Referee

_REPAIR_ODDS = Odds(
    **dict.fromkeys(Odds.__struct_fields__, 0.0)
    | {
        "change_count": 3,
        "add_message": 3,
        "new_term": 2,
        "toggle_relay": 1,
        "toggle_input": 1,
        "spread_signal": 1,
        "borrow_term": 1,
        "drop_term": 0.5,
        "change_second_test": 0.5,
        "borrow_gate": 0.5,
        "new_signal": 0.3,
    }
)
"""No edit that takes a message away. With those, a wrong net sheds its layers until few attacks notice it."""
_SERVINGS = 3  # tries at an example that is right already, since the listeners that it gains are drawn
_SERVING_SHARE = 10.0  # for those tries
_READING_WORK, _GUESS_WORK = 12_000, 8000  # that take as long as it does to read a text, and to transpose


class Settings(Struct, frozen=True):
    """Set by hand (journal/search/search-library.md). Lengths of time are in the walk's work."""

    repair: float = 3000  # edits for each try
    heat: float = 0.1
    twins: float = 0.7
    spare_sender: float = 0.2  # the odds of one more than the faults call for
    spare_core: float = 0.4  # and of a listener that may come to send
    told: float = 0.5  # that a listener is made to hear the fewest messages that it can
    unchanged: float = 0.5  # that a net for more faults keeps its counts

    # An example's odds are multiplied by these.
    foreign: float = 0.5  # for other faults
    harder: float = 0.2  # for each liar and each fault that the goal has more
    easier: float = 0.7  # or fewer
    late: float = 0.2  # for each step over the limit
    crowded: float = 0.3  # for each sender that finds no room
    dearness: float = 0.04  # 1/e for this share more messages than the best so far
    thrift: float = 5  # the power of its messages by which they fall
    patience: float = 30_000  # half after this much work in vain
    merit: float = 4.0

    # Time, against 1 for the walks.
    least_share: float = 0.015
    leading_share: float = 1.6  # more while it has the cheapest net
    leading_work: float = 300_000  # without a gain, after which that is halved
    trial_share: float = 0.6  # more for a new line that does not lead yet
    repair_share: float = 0.6  # or for a try at an example with as many liars and faults as the goal
    trailing_work: float = 70_000  # without a gain, after which those two are a quarter
    deepening: float = 0.6  # the part of a leader's time that goes to its lines, and not to more tries
    margin: float = 0.15  # how much dearer than the best a net may be, and get a line; less after each miss


@dataclass(eq=False)
class _Source:
    example: Example
    wasted: float = 0  # work since it last led to the cheapest line
    tries: int = 0
    wins: int = 0

    @cached_property
    def tolerance(self) -> Tolerance:
        return Tolerance.of(self.example.family)

    @cached_property
    def template(self) -> Template | None:
        net = self.example.net()
        return Template(net, self.tolerance) if net else None


class Adapter:
    """One more part of a `Searcher`. What it finds goes to the referee, like any other candidate."""

    def __init__(
        self,
        goal: Goal,
        referee: Referee,
        rival: Callable[[int | None], float],
        tactics: Tactics,
        random: Random,
    ) -> None:
        """`rival` gives the fewest messages that the ordinary search has reached, within a limit on steps."""
        self._goal, self._front, self._rival = goal, referee.front, rival
        self._nodes = NodeSearch(goal, referee, tactics, random)
        self._settings = settings = Settings()
        self._random = random
        self._family = family_of(goal.models)
        self._tolerance, self._smallest = Tolerance.of(self._family), cache(goal.smallest_group)
        self._repairing = replace(
            tactics,
            late_price=math.inf,
            odds=_REPAIR_ODDS,
            heat=settings.heat,
            twins=settings.twins,
            calm=0,
            patience=100_000,
        )
        self._sources: dict[Example, _Source] = {}
        self._served: Counter[tuple[_Source, int | None]] = Counter()
        self._walks: dict[tuple[int, int | None], Walk] = {}  # by core and limit; each keeps its attacks
        self._fruitless = self._misses = 0  # work since it last gained, and lines that did not end cheapest
        self._limit, self._trailing_share = goal.max_steps, 0.0
        self._steps = self._run()

    @property
    def ready(self) -> bool:
        """Whether it has any example, without which it must not be stepped."""
        return bool(self._sources)

    def share(self) -> float:
        """Of the time, against 1 for the ordinary walks. It falls for as long as nothing is gained."""
        settings, fruitless = self._settings, self._fruitless
        if self._leads(self._limit):
            return settings.least_share + settings.leading_share / (1 + fruitless / settings.leading_work)
        return settings.least_share + self._trailing_share / (1 + fruitless / settings.trailing_work) ** 2

    def set_library(self, library: Library) -> None:
        """What is known of the examples that stay is kept. One that can be served ends the present try."""
        self._sources = {
            one: self._sources.get(one) or _Source(one) for one in library.examples if self._is_near(one)
        }
        if self._servable(self._limit):
            self._steps, self._fruitless, self._trailing_share = self._run(), 0, _SERVING_SHARE

    def step(self) -> int:
        """Returns its work."""
        before, work = self._best(limit := self._limit), next(self._steps)
        self._fruitless = 0 if self._best(limit) < before else self._fruitless + work
        return work

    def _is_near(self, example: Example) -> bool:
        """Nets in which a node hears too few others were hardly ever repaired, so they are not tried."""
        theirs, ours = Tolerance.of(example.family), self._tolerance
        if not needs_nets(self._family) or bool(theirs.liars) != bool(ours.liars):
            return False
        return theirs.degree >= ours.degree and all(
            abs(a - b) <= 1 for a, b in zip(theirs, ours, strict=True)
        )

    def _run(self) -> Iterator[int]:
        deepened = tried = 0
        while True:
            limit = self._limit = self._front.choose_limit(self._random, only_asked=True)
            source, as_it_is = self._choose(limit)
            if as_it_is:
                self._fruitless, self._trailing_share = 0, _SERVING_SHARE
            else:
                self._trailing_share = self._settings.repair_share * self._nearness(source)
            for work in self._try(source, as_it_is, limit):
                source.wasted, tried = source.wasted + work, tried + work
                yield work
            while self._leads(limit) and deepened < self._settings.deepening * (deepened + tried):
                deepened += (work := self._nodes.step())
                yield work

    def _best(self, limit: int | None) -> float:
        return min(self._nodes.reach.within(limit), self._rival(limit), self._front.fewest(limit))

    def _leads(self, limit: int | None) -> bool:
        return self._nodes.reach.within(limit) == self._best(limit) < self._rival(limit)

    def _servable(self, limit: int | None) -> list[_Source]:
        """The examples that are right already, and would be a gain."""
        return [
            source
            for source in self._sources.values()
            if self._served[source, limit] < _SERVINGS
            and self._covers(source.example)
            and source.example.reaches(self._goal.n, self._best(limit) - 1, limit or math.inf)
        ]

    def _choose(self, limit: int | None) -> tuple[_Source, bool]:
        """First, and as it is, the cheapest example that can be served."""
        n, sources, best = self._goal.n, list(self._sources.values()), self._best(limit)
        if right := self._servable(limit):
            source = min(right, key=lambda one: one.example.cost(n))
            self._served[source, limit] += 1
            return source, True
        return self._random.choices(sources, [self._odds(one, limit, best) for one in sources])[0], False

    def _covers(self, example: Example) -> bool:
        return all(any(theirs.cover(ours) for theirs in example.family) for ours in self._family)

    def _senders(self, source: _Source) -> int:
        """The smallest group grows by one for each liar and by two for each fault, and so do the senders."""
        theirs, ours = source.tolerance, self._tolerance
        return source.example.senders + ours.liars - theirs.liars + 2 * (ours.faults - theirs.faults)

    def _nearness(self, source: _Source) -> float:
        more = [ours - theirs for ours, theirs in zip(self._tolerance, source.tolerance, strict=True)]
        return self._settings.harder ** more.count(1) * self._settings.easier ** more.count(-1)

    def _odds(self, source: _Source, limit: int | None, best: float) -> float:
        settings, example, n = self._settings, source.example, self._goal.n
        messages, steps = example.cost(n)
        likely = messages * self._tolerance.degree / source.tolerance.degree
        return (
            self._nearness(source)
            * settings.foreign ** (example.family != self._family)
            * math.pow(likely, -settings.thrift)
            * settings.late ** max(steps - (limit or steps), 0)
            * settings.crowded ** max(self._senders(source) - n, 0)
            * math.exp(-min(max(likely / best - 1, 0) / settings.dearness, 50))
            * (1 + settings.merit * source.wins)
            / (1 + source.wasted / settings.patience)
        )

    def _try(self, source: _Source, as_it_is: bool, limit: int | None) -> Iterator[int]:
        settings, walk = self._settings, self._started_walk(source, as_it_is, limit)
        yield _GUESS_WORK + _READING_WORK * (not source.tries)
        source.tries += 1
        if walk is None:
            return
        until = walk.progress.moves + settings.repair
        while not (proved := _cheapest(walk, limit)) and walk.progress.moves < until:
            walk.run(SLICE // 4, round(min(self._best(limit), LATE)))
            yield SLICE // 4
        if proved and proved.messages <= self._best(limit) * (1 + settings.margin / (1 + self._misses)):
            yield from self._follow(source, proved, limit)

    def _follow(self, source: _Source, proved: Proved, limit: int | None) -> Iterator[int]:
        before, self._trailing_share = self._best(limit), self._settings.trial_share
        line = self._nodes.line_from(proved, limit)
        for _ in self._nodes.try_line(line):
            yield SLICE
        if line.best and line.best.messages < before and line.best.messages <= self._best(limit):
            source.wins, source.wasted = source.wins + 1, 0
        else:
            self._misses += 1

    def _started_walk(self, source: _Source, as_it_is: bool, limit: int | None) -> Walk | None:
        settings, random, n = self._settings, self._random, self._goal.n
        if source.template is None:
            return None
        net: Net | None = source.template.net
        senders = source.example.senders
        ample = senders <= n and all(a >= b for a, b in zip(source.tolerance, self._tolerance, strict=True))
        if not (as_it_is or (ample and random.random() < settings.unchanged)):
            senders = self._senders(source) + (random.random() < settings.spare_sender)
            senders = min(max(senders, self._smallest(limit) - 1), n)
            net = source.template.transposed(self._tolerance, senders, random)
        core = min(max(senders + (random.random() < settings.spare_core), self._smallest(limit)), n)
        group = Group(self._goal.models, core, signed=self._goal.signed)
        if net is None or not group.walkable:
            return None
        net = net.resized(group.size, group.degree, group.trusted, random, settings.told)
        if any(one.uniform for one in self._family) and not any(one.uniform for one in source.example.family):
            # An origin that may crash cannot deliver on its own word any more, so it waits as others do.
            net = Net(
                net.size, {**net.gates, delivery(0): net.gates[delivery(random.randrange(1, net.size))]}
            )
        if (core, limit) not in self._walks:
            self._walks[core, limit] = Walk(group, self._repairing, limit, random.getrandbits(64))
        walk = self._walks[core, limit]
        return walk if walk.start(net) else None


def _cheapest(walk: Walk, limit: int | None) -> Proved | None:
    timely = (one for one in walk.take_cheapest() if one.steps <= (limit or one.steps))
    return min(timely, key=lambda one: one.messages, default=None)
