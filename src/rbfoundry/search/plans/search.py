"""Decides what the walks try under one pair of limits: which line goes on, and where a new one starts."""

import math
from collections import Counter, deque
from collections.abc import Generator, Iterator
from functools import partial
from random import Random

from rbfoundry.core.protocol import ORIGIN, Protocol, Rule
from rbfoundry.language.tariff import Charges
from rbfoundry.search.goal import Limits
from rbfoundry.search.nodes.fitting import to_net
from rbfoundry.search.nodes.layout import Layout
from rbfoundry.search.nodes.net import Net
from rbfoundry.search.nodes.walk import Proved
from rbfoundry.search.plans.annealing import Annealing
from rbfoundry.search.plans.building import Builder, Built
from rbfoundry.search.plans.committees.search import Committees
from rbfoundry.search.plans.construction.search import Constructions
from rbfoundry.search.plans.line import PlanLine
from rbfoundry.search.plans.links import DENSE_WRITERS, fewest_writers
from rbfoundry.search.plans.referee import Candidate, PlanReferee
from rbfoundry.search.plans.sidelines import Sideline
from rbfoundry.search.plans.steering import Steering
from rbfoundry.search.plans.thresholds import Thresholds
from rbfoundry.search.plans.voting import Voting

_BUILD_EFFORT = 60  # about what building a start takes, in the annealer's slices
_STEP_EFFORT = 0.5  # and one step of that, or the upkeep of a walk's slice
_OPENING = 30  # the most steps by which any policy can let the annealer hold up the first build
_QUICK_BUILD = 6  # nodes, for which a build is over before even a short run
_ROOM = 1.6  # times the lower bound
_THRESHOLD_RESCUE = 0.25  # is enough, since that search has its quickest protocols almost at once
_LINES = 8  # kept, at half a megabyte each
_OLD, _BUILT, _ADAPTED = "old", "built", "adapted"  # the kinds of line that share the time


class PlanSearch:
    def __init__(
        self,
        layout: Layout,
        limits: Limits,
        referee: PlanReferee,
        steering: Steering,
        thresholds: Thresholds,
        random: Random,
    ) -> None:
        self._layout, self._limits, self._referee = layout, limits, referee
        self.steering, self._tactics, self._random = steering, steering.tactics, random
        voting = Voting(layout, random)
        self._builder = Builder(layout, voting, random)
        self._may_flood = not any(one.liars or one.uniform for one in layout.placements)
        self._lines: list[PlanLine] = []
        self._leader: tuple[int, Net] | None = (
            None  # the cheapest seed within the limits, until it is taken up
        )
        self._follower: PlanLine | None = None  # the line that took up the last one
        self._guesses: deque[Net] = deque(maxlen=_LINES)  # the other seeds, which need repair
        self._slices: Counter[str] = Counter()
        self._annealing = Annealing(layout, limits.max_sends or 0, voting, steering, random)
        self._annealer_steps = self._annealing.run(
            lambda: referee.cheapest(limits)[0], self._take_annealed, referee.is_awaited
        )
        self._committees = Committees(layout, limits.max_sends or 0, voting, self._tactics.committee, random)
        self._committee_steps = self._committees.run(lambda: referee.cheapest(limits)[0], self._take_annealed)
        self._committee_due = 0.0
        self._sidelines = []
        if thresholds.can_fit:
            run = partial(thresholds.run, limits)
            self._sidelines.append(Sideline(run, self._take_rules, _THRESHOLD_RESCUE, thresholds.promise))
        if not self._may_flood and voting.can_vote((1 << layout.n) - 1 - ORIGIN):
            constructions = Constructions(layout, voting, random)
            self._sidelines.append(Sideline(constructions.run, self._take_rules, 1))
        self._writers = fewest_writers(layout)
        self._walk_steps = self._run()
        is_quicker = self._tactics.first_slices <= _OPENING / 3 and layout.n > _QUICK_BUILD
        self._opening = _OPENING * (self._tactics.anneals_first and is_quicker)
        self._owed = 0.0  # the walks' work, in the annealer's slices, that the annealer has yet to match
        self._idle = 0  # the annealer's slices since it, or another worker, last gained

    def add_seed(self, net: Net, charges: Charges | None) -> None:
        """It has `charges` if it is this origin's and is thought to be right."""
        charges = charges if charges and self._limits.admit(charges) else None
        self._idle *= not charges
        self._annealing.add_seed(net, charges.price if charges else None)
        self._add_start(net, charges)

    def step(self) -> None:
        """One slice of either annealer, of one walk, or of building a start, or one step of a sideline."""
        if any(sideline.step() for sideline in self._sidelines):
            return
        for sideline in self._sidelines:
            sideline.earn(self._referee.cheapest(self._limits)[0])
        self._committee_due += self._committee_share()
        if self._committee_due >= 1 and next(self._committee_steps, True) is None:
            self._committee_due -= 1
            return
        if self._opening and not self._annealing.has_run and next(self._annealer_steps, True) is None:
            self._opening -= 1
            return
        share = self._annealed_share()
        if share * self._owed > 0 and next(self._annealer_steps, True) is None:
            self._owed, self._idle = self._owed - (1 - share) / share, self._idle + 1
        else:
            next(self._walk_steps)
            self._owed += _STEP_EFFORT * self._has_plan  # Until then, nothing interrupts a build.

    def last_refuted(self) -> Net | None:
        nets = (line.walk.last_refuted() for line in self._lines)
        return self._annealing.last_refuted() or next(filter(None, nets), None)

    @property
    def _has_plan(self) -> bool:
        return self._referee.cheapest(self._limits)[0] < math.inf

    def _committee_share(self) -> float:
        """Under dense faults they are the quickest way to a first plan, and usually to the best.

        Under others they wait until the annealer's first run has left room for them. Their cases
        give every node the same messages, so they have no part under cuts.
        """
        if self._layout.adversary.cuts_links:
            return 0
        tactics, own = self._tactics, self._committees.cheapest
        is_dense, is_thin = self._writers >= DENSE_WRITERS, self._writers < DENSE_WRITERS - 1
        has_room = not self._has_plan if is_thin else self._referee.room(self._limits) > _ROOM
        if not (self._layout.covering.liars and (is_dense or (has_room and self._annealing.has_run))):
            return 0
        if is_dense and self._committees.is_in_first_run:
            return 1
        share = tactics.dense_share if is_dense else tactics.sparse_share
        share /= 1 + (self._committees.idle / tactics.committee_patience) ** 2
        if own < math.inf:
            behind = max(own / self._referee.cheapest(self._limits)[0] - 1, 0)
            share *= math.exp(-behind / tactics.committee_tolerance)
        return max(share, tactics.least_committee_share)

    def _annealed_share(self) -> float:
        """The walks are the surer way to a first plan, and the better one where wirings must be dense."""
        tactics = self._tactics
        if self._annealing.is_failing:
            return tactics.failing_share
        return (
            tactics.idle_share
            if self._idle > tactics.patience or not self._has_plan
            else tactics.annealed_share
        )

    def _add_start(self, net: Net, charges: Charges | None) -> None:
        if not charges:
            self._guesses.append(net)
        elif charges.price < min(self._bar, self._leader[0] if self._leader else math.inf):
            self._leader = charges.price, net

    @property
    def _bar(self) -> float:
        return min((line.standing for line in self._lines), default=math.inf)

    def _run(self) -> Iterator[None]:
        tactics, slices = self._tactics, self._slices
        if self._may_flood and self._layout.adversary.cuts_links:  # It is right wherever any plan is.
            self._take_annealed(flood := self._builder.flood(), self._referee.judge(flood))
        while True:
            if self._leader and self._leader[0] < self._bar:
                yield from self._take_up(self._leader[1])
            elif self._guesses and slices[_ADAPTED] <= tactics.adapted_share * slices.total():
                yield from self._try_start(self._new_line(), self._guesses.pop(), _ADAPTED)
            elif not self._lines or slices[_BUILT] < self._built_share() * slices.total():
                built = yield from self._build()
                if not self._has_plan and not any(built.flaws):
                    self._referee.judge(built.net)
                yield from self._try_start(self._new_line(), built.net, _BUILT)
            else:
                bar = self._bar
                yield from self._follow(min(self._lines, key=lambda line: line.staleness(bar)), _OLD)

    def _take_annealed(self, net: Net, charges: Charges | None) -> bool:
        if charges:
            if not (charges := self._referee.judge(net)):
                return False
            self._idle = 0
        self._add_start(net, charges)
        return True

    def _take_rules(self, rules: list[Rule]) -> Charges | None:
        if not (charges := self._referee.judge_rules(rules)):
            return None
        if net := to_net(Protocol("plan", self._layout.n, (), (), tuple(rules))):
            self.add_seed(net, charges)
        return charges if self._limits.admit(charges) else None

    def _build(self) -> Generator[None, None, Built]:
        """The first net that has no flaw, or else the best of a few."""
        tactics, tried = self._tactics, list[Built]()
        while len(tried) < tactics.drafts and (not tried or any(tried[-1].flaws)):
            hasty = bool(tried) or self._random.random() < tactics.hasty_share
            tried.append((yield from self._builder.build(round(tactics.thinning), hasty)))
            if self._may_flood and tried[-1].flaws[0] and not self._has_plan:
                self._may_flood = False  # It may be over the limits.
                return Built((0, 0), self._builder.flood())
            self._owed += 0 if self._has_plan else _BUILD_EFFORT
        return min(tried, key=lambda built: built.flaws)

    def _built_share(self) -> float:
        is_stuck = not self._lines[0].is_within_limits or self._lines[0].idle > self._tactics.stale
        return self._tactics.stuck_share if is_stuck else self._tactics.built_share

    def _new_line(self) -> PlanLine:
        return PlanLine(self._layout, self._limits.max_sends or 0, self._tactics, self._random)

    def _take_up(self, net: Net) -> Iterator[None]:
        """Successive leaders are much alike, so one line's pool of attacks serves them all."""
        self._follower, self._leader = self._follower or self._new_line(), None
        yield from self._try_start(self._follower, net, _OLD)

    def _try_start(self, line: PlanLine, net: Net, kind: str) -> Iterator[None]:
        self._slices[kind] += 1
        yield
        if line.start(net, is_right=kind == _OLD):
            yield from self._follow(line, kind)

    def _follow(self, line: PlanLine, kind: str) -> Iterator[None]:
        for found in line.excursion():
            self._slices[kind] += 1
            self._owed += line.effort
            for proved in found:
                self._offer(proved, line)
            yield
            if line.dropped or (self._leader and line is self._follower and self._leader[0] < line.standing):
                break
        kept = [one for one in dict.fromkeys([*self._lines, line]) if one.best and not one.dropped]
        self._lines = sorted(kept, key=lambda one: one.standing)[:_LINES]

    def _offer(self, proved: Proved, line: PlanLine) -> None:
        charges = Charges(proved.messages, proved.steps * self._layout.tick, proved.most_sends)
        self._referee.offer(Candidate(charges, proved.net, partial(self._drop, line)))

    def _drop(self, line: PlanLine) -> None:
        line.dropped = True
        self._lines = [other for other in self._lines if other is not line]
