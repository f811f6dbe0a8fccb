"""One line of descent on a network: a walk that leaves its best net again and again."""

import math
from collections.abc import Iterator
from random import Random

from msgspec.structs import replace

from rbfoundry.search.nodes.layout import Layout
from rbfoundry.search.nodes.line import ASYMMETRIC, SLICE
from rbfoundry.search.nodes.net import Net
from rbfoundry.search.nodes.walk import LATE, Group, Proved, Walk
from rbfoundry.search.plans.tactics import PlanTactics

_LEAST_EFFORT, _REPLAYS_AN_EFFORT = 0.3, 400

Slices = Iterator[list[Proved]]
"""What each slice proved within the limits."""


class PlanLine:
    def __init__(self, layout: Layout, most_sends: int, tactics: PlanTactics, random: Random) -> None:
        self._layout, self._tactics, self._random, self._most_sends = layout, tactics, random, most_sends
        self._prices = sorted({price for row in layout.prices for price in row} - {0})
        self.walk = Walk(Group.on(layout), tactics.walk, layout.limit, random.getrandbits(64), most_sends)
        self.best: Proved | None = None
        self.idle = 0  # excursions since it last gained
        self.effort = 0.0  # about how long its last slice took, in the annealer's slices
        self.dropped = False  # the checker has failed one of its nets

    @property
    def is_within_limits(self) -> bool:
        return self.best is not None and not self._excess(self.best)

    @property
    def standing(self) -> float:
        """Its best price. A net that is over a limit comes after all others, and by how far it is over."""
        if not self.best:
            return math.inf
        return LATE * self._excess(self.best) ** 2 + self.best.messages

    def staleness(self, bar: float) -> float:
        return math.log(self.idle + 1) + (self.standing / bar - 1) / self._tactics.tolerance

    def start(self, net: Net, *, is_right: bool) -> bool:
        """False if the net does not fit. One that is thought to be right is proved before any edit."""
        if not self.walk.start(net):
            return False
        self.best, self.idle, self.dropped = None, 0, False
        self.walk.shun({}, 0)  # It may have been stopped in a drift.
        if is_right:
            self.walk.prove()
        return True

    def excursion(self) -> Slices:
        """A dear unit moves the messages between sites. A cheap one, at the end, tidies those within them."""
        tactics, random, walk = self._tactics, self._random, self.walk
        unit = random.choice(self._prices[1:] or self._prices) * tactics.unit
        unit = max(unit * random.lognormvariate(0, tactics.unit_spread), self._prices[0])
        heat = tactics.walk.heat * random.lognormvariate(0, tactics.heat_spread)
        if self._excess(self.best) if self.best else walk.delay > (self._layout.limit or math.inf):
            unit *= tactics.hurry
        self.idle += 1
        if self.best:
            yield from self._drift(self.best, unit, heat * tactics.drift_heat)
        yield from self._descend(unit, heat, tactics.stall)
        if 0 < walk.lows[0] <= self.standing + unit:
            fine_unit = max(unit * tactics.fine_unit, self._prices[0])
            yield from self._descend(fine_unit, heat, tactics.stall * tactics.fine_stall)

    def _drift(self, best: Proved, unit: float, heat: float) -> Slices:
        tactics, random, walk = self._tactics, self._random, self.walk
        ended, reach = walk.last(), unit * self.idle**tactics.boldness
        is_near = (
            self._excess(ended) <= self._excess(best)
            and ended.messages <= best.messages + tactics.keep * reach
        )
        self._steer(unit, heat)
        walk.resume(base := ended if is_near else best)
        if random.random() < tactics.toll_share:
            walk.shun(self._draw_shunned(base), tactics.toll)
        else:
            walk.drift_to(base.messages + 1 + int(random.random() * tactics.kick * reach))
        for _ in range(1 + int(2 * random.random() * tactics.drift / SLICE)):
            yield self._slice()
        walk.shun({}, 0)
        walk.drift_to(0)

    def _draw_shunned(self, base: Proved) -> dict[int, int]:
        """A few of its messages, the dearer the likelier. A node shuns the sender, or the sender's site."""
        layout, random = self._layout, self._random
        messages = [(node, writer) for node in range(layout.n) for writer in base.writers(node)]
        odds = [layout.prices[node][writer] for node, writer in messages]
        drawn = random.choices(messages, odds, k=1 + int(random.expovariate(1 / self._tactics.tolls)))
        return {node: layout.near[writer] if random.random() < 0.5 else 1 << writer for node, writer in drawn}

    def _steer(self, unit: float, heat: float) -> None:
        self.walk.steer(replace(self._tactics.walk, unit=unit, heat=heat), ASYMMETRIC)

    def _descend(self, unit: float, heat: float, stall: float) -> Slices:
        """Proofs take longer than the descent between them, so only where it ends is proved."""
        progress = self.walk.progress
        self._steer(unit, heat)
        lowest, gained = progress.lowest, progress.moves
        while progress.moves - gained < (stall if lowest else self._tactics.repair):
            yield self._slice()
            if progress.lowest != lowest:
                lowest, gained = progress.lowest, progress.moves
        is_wanted = lowest <= self.standing + self._tactics.keep * unit * self.idle**self._tactics.boldness
        progress.concluding = bool(lowest) and is_wanted
        while progress.concluding:
            yield self._slice()

    def _excess(self, proved: Proved) -> float:
        """How many times its limits it takes, or 0 if it is within them."""
        delay, sends = self._layout.limit or math.inf, self._most_sends or math.inf
        ratio = max(proved.steps / delay, proved.most_sends / sends)
        return ratio if ratio > 1 else 0

    def _slice(self) -> list[Proved]:
        replays = self.walk.progress.replays
        self.walk.run(SLICE)
        self.effort = _LEAST_EFFORT + (self.walk.progress.replays - replays) / _REPLAYS_AN_EFFORT
        found = self.walk.take_cheapest()
        for proved in found:
            if not self.best or self._rank(proved) <= self._rank(self.best):
                self.idle *= bool(self.best and self._rank(proved) == self._rank(self.best))
                self.best = proved
        return [proved for proved in found if not self._excess(proved)]

    def _rank(self, proved: Proved) -> tuple[float, int]:
        return self._excess(proved), proved.messages
