"""One line of descent on a network: a walk that leaves its best net again and again."""

import math
from collections.abc import Iterator
from random import Random

from msgspec.structs import replace

from rbfoundry.search.nodes.layout import Layout
from rbfoundry.search.nodes.line import ASYMMETRIC, SLICE
from rbfoundry.search.nodes.walk import LATE, Group, Proved, Walk
from rbfoundry.search.plans.tactics import PlanTactics

Slices = Iterator[list[Proved]]
"""What each slice proved in full, within the limits."""


class PlanLine:
    def __init__(self, layout: Layout, most_sends: int, tactics: PlanTactics, random: Random) -> None:
        self._layout, self._tactics, self._random, self._most_sends = (
            layout,
            tactics,
            random,
            most_sends,
        )
        self.walk = Walk(Group.on(layout), tactics.walk, layout.limit, random.getrandbits(64), most_sends)
        self.best: Proved | None = None
        self.bar = math.inf  # the lowest price of any line
        self.idle = 0  # excursions since it last gained
        self.dropped = False  # the checker has failed one of its nets

    @property
    def standing(self) -> float:
        """Its best price, and more if that net is over a limit or has had only a brief proof."""
        if not (best := self.best):
            return math.inf
        return (
            best.messages
            * (1.1 if best.brief else 1)
            * (2 * self._excess(best) ** 2 if self._excess(best) else 1)
        )

    def excursion(self) -> Slices:
        """A dear unit moves the messages between sites. A cheap one, at the end, tidies those within them."""
        tactics, random, walk = self._tactics, self._random, self.walk
        prices = sorted({price for row in self._layout.prices for price in row} - {0})
        unit = (
            random.choice(prices[1:] or prices) * tactics.unit * random.lognormvariate(0, tactics.unit_spread)
        )
        heat = tactics.walk.heat * random.lognormvariate(0, tactics.heat_spread)
        self.idle += 1
        if best := self.best:
            ended = walk.last()
            near = (
                not (ended.brief or self._excess(ended))
                and ended.messages <= best.messages + tactics.keep * unit
            )
            self._steer(unit, heat * tactics.drift_heat)
            walk.resume(base := ended if near else best)
            if random.random() < tactics.drift_share:
                walk.drift_to(base.messages + 1 + int(random.random() * tactics.kick * unit))
                for _ in range(1 + int(2 * random.random() * tactics.drift / SLICE)):
                    yield self._slice()
                walk.drift_to(0)
        self._steer(unit, heat)
        yield from self._descend(tactics.stall * self.idle**tactics.persistence)
        if walk.lows[0]:
            self._steer(max(unit * tactics.fine_unit, prices[0]), heat)
            yield from self._descend(tactics.stall * tactics.fine_stall)

    def _steer(self, unit: float, heat: float) -> None:
        usual = self._tactics.walk
        self.walk.steer(replace(usual, unit=unit, heat=heat, slack=usual.slack + 1 / unit), ASYMMETRIC)

    def _descend(self, stall: float) -> Slices:
        walk = self.walk
        lows, gained = walk.lows, walk.progress.moves
        while True:
            hope = math.exp(-max(lows[0] % LATE / self.bar - 1, 0) / self._tactics.hope) if lows[0] else 0
            if walk.progress.moves - gained > stall * max(hope, 0.4):
                return
            yield self._slice()
            if walk.lows != lows:
                lows, gained = walk.lows, walk.progress.moves

    def _excess(self, proved: Proved) -> float:
        """How many times its limits it takes, or 0 if it is within them."""
        ratio = max(
            proved.steps / (self._layout.limit or math.inf),
            proved.most_sends / (self._most_sends or math.inf),
        )
        return ratio if ratio > 1 else 0

    def _slice(self) -> list[Proved]:
        best = self.best
        ceiling = best.messages if best and not best.brief and not self._excess(best) else LATE - 1
        self.walk.run(SLICE, int(min(ceiling, (1 + self._tactics.proof_margin) * self.bar)))
        found = self.walk.take_cheapest()
        for proved in found:
            if not self.best or self._rank(proved) <= self._rank(self.best):
                self.idle *= bool(self.best and proved.messages >= self.best.messages)
                self.best = proved
        return [proved for proved in found if not proved.brief and not self._excess(proved)]

    def _rank(self, proved: Proved) -> tuple[float, bool, int]:
        return self._excess(proved), proved.brief, proved.messages
