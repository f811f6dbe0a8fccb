"""Decides what one origin's search does next: repair another shape, go on with a line, or start afresh.

Its clock counts steps, so a seed gives the same search on any machine.
"""

import math
from collections import deque
from collections.abc import Callable, Iterator, Sequence
from functools import partial

from msgspec.structs import replace

from rbfoundry.core.protocol import Protocol, Rule
from rbfoundry.core.verdict import Verdict
from rbfoundry.language.plan_bounds import floors
from rbfoundry.language.tariff import Charges
from rbfoundry.search.nodes.fitting import to_net
from rbfoundry.search.nodes.net import Net
from rbfoundry.search.plans.ground import Ground
from rbfoundry.search.plans.lines.committee import CommitteeLine, Committees
from rbfoundry.search.plans.lines.line import Line
from rbfoundry.search.plans.lines.nets import net_shape
from rbfoundry.search.plans.lines.repairs import Repairs
from rbfoundry.search.plans.lines.wiring import WiringLine
from rbfoundry.search.plans.links import DENSE_WRITERS
from rbfoundry.search.plans.referee import PlanReferee
from rbfoundry.search.plans.rescue import Rescue
from rbfoundry.search.plans.shapes.library import Library
from rbfoundry.search.plans.shapes.placing import Kin
from rbfoundry.search.plans.shapes.shape import Shape
from rbfoundry.search.plans.stopping import Outlook

_LINES = 6  # that are kept
_HOPE = 1.03  # times the best price: a run that cannot end below this is given up
_DOUBT = 1.15  # times its energy, which a line with flaws may well end at
_FAR_OFF = 3.2  # times the lower bound, which few annealed plans exceed and few built ones reach
_ALIKE_SHARE, _READ_SHARE = 0.4, 0.2  # of a committee's variants: one like it, and its plan as a wiring


class PlanSearch:
    def __init__(
        self, ground: Ground, library: Library, kin: Sequence[Kin], checker: Callable[..., Verdict]
    ) -> None:
        self._ground, self._tactics, self._random = ground, ground.tactics, ground.random
        self.referee = PlanReferee(ground.problem, ground.limits, checker)
        self._repairs, self._committees = Repairs(ground, library, kin), Committees(ground)
        self._rescue = Rescue(ground, checker, self._take_rules)
        self._lines: list[Line] = []
        self._seeds: deque[Net] = deque()
        self._bulky: tuple[float, Net] | None = None  # with its price
        self.clock = 0

    @property
    def price(self) -> float:
        """Of the cheapest plan within the limits, which the checker may not have seen yet."""
        return min([self.referee.price, *(line.price for line in self._lines)])

    @property
    def is_far_off(self) -> bool:
        """Whether a far cheaper plan than the best seems within reach."""
        return self.hope < self.price or self.price > _FAR_OFF * floors(self._ground.problem).price

    @property
    def hope(self) -> float:
        """The least price that a line may come to, once its flaws are mended."""
        return _DOUBT * min((line.energy for line in self._lines), default=math.inf)

    @property
    def outlook(self) -> Outlook:
        best = min(self._lines, key=lambda line: line.price, default=None)
        return Outlook(self.price, best.idle if best else 0, self._repairs.forecast, self._repairs.failing)

    def add_seed(self, net: Net) -> None:
        self._seeds.append(net)

    def run(self) -> Iterator[bool]:
        """Yields after each step, without end. It is True between two runs."""
        tactics, first = self._tactics, self._tactics.first_steps * self._ground.difficulty
        while True:
            for _ in self._act(math.ceil(min(first + tactics.lengthening * self.clock, tactics.most_steps))):
                is_alone = all(line.price == math.inf for line in self._lines)
                due = self._rescue.steps_due(self.price, is_far_off=self.is_far_off, is_alone=is_alone)
                for _ in range(1 + due):
                    self.clock += 1
                    yield False
                    self._rescue.step()
            self.clock += 1
            yield True

    def hand_over(self) -> None:
        """Takes the cheapest plan to the checker, and the next for as long as they are refused.

        It takes no step, so that no turn ends halfway. A run that is under way may lose its place.
        """
        while (
            self._lines and (line := min(self._lines, key=lambda one: one.price)).price < self.referee.price
        ):
            net = line.net()
            if net and self.referee.is_bulky(net):
                self._bulky = min((line.price, net), self._bulky or (math.inf, net), key=lambda one: one[0])
            elif net:
                self._judged(partial(self.referee.judge, net), partial(self._shape, line), line.parent)
            if line.price < self.referee.price:
                line.refuse()

    def hand_over_bulky(self) -> None:
        """The cheapest plan that was too large for a quick proof, if nothing else comes near it."""
        if self._bulky and self._bulky[0] * _DOUBT < self.price:
            self.referee.judge(self._bulky[1])
        self._bulky = None

    def _shape(self, line: Line) -> Shape:
        """A net is hard to repair, so a wiring that is nearly as cheap makes a better shape."""
        wirings = (
            one for one in self._lines if isinstance(one, WiringLine) and one.price <= _HOPE * line.price
        )
        return min(wirings, key=lambda one: one.price, default=line).shape()

    def _act(self, steps: int) -> Iterator[None]:
        tactics, price, line = self._tactics, self.price, self._promising()
        promise = self._repairs.promise(price)
        if self._seeds:
            return self._take_up(self._seeds.popleft(), steps)
        if price == math.inf and self.clock and self._rescue.has_flood:
            return self._rescue.flood()
        if self._ground.is_dense and self._repairs.failing and self._committees.is_new and self.clock:
            return self._start_afresh(steps, 1)
        if self.is_far_off and (unmended := self._unmended()):
            return self._go_on(unmended, steps)
        if self._repairs.count < tactics.opening and promise > 0.5:
            return self._repair()
        if line and line.price == price < math.inf and not line.idle and line.runs < tactics.eager_runs:
            return self._go_on(line, steps)
        need = max(self._repairs.failing**2, self.is_far_off)
        odds: dict[Callable[[], Iterator[None]], float] = {
            self._repair: tactics.shape_odds * promise / (1 + tactics.souring * self._repairs.failures),
            partial(self._start_afresh, steps, self._committee_share()): tactics.fresh_odds
            + tactics.rescue_odds * need,
        }
        if line:
            odds[partial(self._go_on, line, steps)] = 1 / (
                1 + line.idle if line.price < math.inf else line.runs**2
            )
            odds[partial(self._vary, line, steps)] = tactics.variant_odds * (price < math.inf)
        return self._random.choices(list(odds), list(odds.values()))[0]()

    def _unmended(self) -> Line | None:
        """A line that its first run has left with few flaws, or the most promising one if it has many."""
        waiting = [line for line in self._lines if line.runs == 1 and line.price == math.inf]
        near = (
            line for line in waiting if line.flaws <= self._tactics.few_flaws and line.energy < self.price
        )
        best = self._promising() if self._repairs.count > 1 else None
        return min(near, key=self._standing, default=best if best in waiting else None)

    def _standing(self, line: Line) -> float:
        """A line with flaws is not trusted to beat the best plan, unless that is far dearer."""
        return min(line.price, max(line.energy, min(_HOPE * self.price, _DOUBT * line.energy)))

    def _promising(self) -> Line | None:
        """The line that is cheap, and has not been tried in vain for long."""
        least = min(map(self._standing, self._lines), default=math.inf)

        def staleness(line: Line) -> float:
            waited = line.idle if line.price < math.inf else line.runs
            excess = self._standing(line) / least - 1 - self._tactics.youth * (not line.idle)
            return math.log(waited + 1) + excess / self._tactics.tolerance

        return min(self._lines, key=staleness) if least < math.inf else None

    def _try(self, line: Line | None, steps: int, warmth: float, parent: bytes = b"") -> Iterator[None]:
        if line:
            line.parent = line.parent or parent
            yield from line.run(steps, warmth, _HOPE * self.price)
            self._lines = [one for one in dict.fromkeys([*self._lines, line]) if one.energy < math.inf]
            if len(self._lines) > _LINES:
                earlier = (one for one in self._lines if one is not line)
                self._lines.remove(
                    max(earlier, key=lambda one: (one.price > self.price, self._standing(one)))
                )

    def _repair(self) -> Iterator[None]:
        if taken := self._repairs.take_net():
            net, placed = taken
            if placed.price < self.price:
                self._judged(partial(self.referee.judge, net), None, placed.entry.digest)
            return
        line = yield from self._repairs.next_line()
        steps = self._tactics.repair_steps * self._ground.difficulty
        yield from self._try(line, round(steps) or 1, self._tactics.repair_warmth)
        self._repairs.ended(line)

    def _go_on(self, line: Line, steps: int) -> Iterator[None]:
        tactics = self._tactics
        warmth = tactics.warmth * self._random.lognormvariate(0, tactics.warmth_spread)
        return self._try(line, steps, min(warmth, 1) if line.idle else tactics.gaining_warmth)

    def _start_afresh(self, steps: int, committee_share: float) -> Iterator[None]:
        if not self._committees.is_spent and self._random.random() < committee_share:
            yield from self._try((yield from self._committees.fresh()), steps, 1)
        else:
            yield from self._try((yield from WiringLine.fresh(self._ground)), steps, 1)

    def _committee_share(self) -> float:
        """Under dense faults a committee is the quickest way to a first plan, and usually to the best."""
        is_stuck = self.price == math.inf and self.clock > self._tactics.head_start / 4
        if self._ground.is_dense:
            return self._tactics.committee_share * self._committees.luck
        return 0.3 if is_stuck or self._ground.writers >= DENSE_WRITERS - 1 else 0

    def _vary(self, line: Line, steps: int) -> Iterator[None]:
        """Other voters, another committee, or the wiring that is nearest to the plan of another engine."""
        variant: Line | None = None
        warmth, random = self._tactics.warmth, self._random
        if isinstance(line, WiringLine):
            variant = yield from line.revoted()
        elif isinstance(line, CommitteeLine) and random.random() >= _READ_SHARE:
            if line.committee.relays_votes or not line.charges or random.random() < _ALIKE_SHARE:
                variant, warmth = (yield from self._committees.fresh(line.committee.members)), 1
            else:
                variant = yield from line.relaying()
        elif line.charges and (net := line.net()):
            variant, warmth = (yield from WiringLine.reading(self._ground, net)), self._tactics.repair_warmth
        yield from self._try(variant, steps, warmth, line.parent)

    def _take_up(self, net: Net, steps: int) -> Iterator[None]:
        line = yield from WiringLine.reading(self._ground, net)
        yield from self._try(line, steps, self._tactics.repair_warmth)

    def _take_rules(self, rules: list[Rule]) -> Charges | None:
        """If it is the most promising plan, it is a seed even if it is late, since a repair can mend that."""
        ground, before = self._ground, self.price
        net = to_net(Protocol("plan", ground.layout.n, (), (), tuple(rules)))
        shape = (lambda: net_shape(ground, self.referee.best, net)) if net else None
        charges = self._judged(partial(self.referee.judge_rules, rules), shape)
        if net and charges and charges.price < min([before, *(_DOUBT * one.energy for one in self._lines)]):
            self._seeds = deque([net])
        return charges if charges and ground.limits._replace(budget=None).admit(charges) else None

    def _judged(
        self, judge: Callable[[], Charges | None], shape: Callable[[], Shape] | None, parent: bytes = b""
    ) -> Charges | None:
        """A plan that the checker passes gets a note. One that is far from the best possible has no shape."""
        found, count = self.referee.harvest.found, len(self.referee.harvest.found)
        charges = judge()
        if len(found) > count:
            kept = shape() if shape and self.price <= self.hope else None
            found[-1] = replace(found[-1], note=self._repairs.note(kept, parent, self.referee.price))
        return charges
