"""A line in the per-node walk, which leaves its best net again and again. Its rules may be of any form."""

import math
from collections.abc import Iterator, Sequence
from typing import cast

import msgspec
from msgspec.structs import replace

from rbfoundry.core.protocol import mask
from rbfoundry.language.tariff import Charges
from rbfoundry.search.nodes.line import ASYMMETRIC, SLICE
from rbfoundry.search.nodes.net import WIDTH, Gate, Net, delivery, is_delivery, reads, slots
from rbfoundry.search.nodes.walk import LATE, Group, Proved, Walk
from rbfoundry.search.plans.ground import Ground
from rbfoundry.search.plans.lines.line import Line, Steps, shape_of
from rbfoundry.search.plans.shapes.placing import GONE
from rbfoundry.search.plans.shapes.shape import NetRules, Shape

Slices = Iterator[None]


class WalkLine(Line):
    def __init__(self, ground: Ground) -> None:
        super().__init__(ground)
        layout, self._tactics, self._random = ground.layout, ground.tactics, ground.random
        self._layout, self._most_sends = layout, ground.most_sends
        self._prices = sorted({price for row in layout.prices for price in row} - {0})
        self.walk = Walk(
            Group.on(layout),
            self._tactics.walk,
            layout.limit,
            self._random.getrandbits(64),
            ground.most_sends,
        )
        self.best: Proved | None = None

    @classmethod
    def started(cls, ground: Ground, net: Net | None, *, is_right: bool) -> "WalkLine | None":
        """None if the net does not fit. One that is thought to be right is proved before any edit."""
        line = cls(ground)
        if not net or not line.walk.start(net):
            return None
        if is_right:
            line.walk.prove()
        return line

    @classmethod
    def placed(cls, ground: Ground, rules: NetRules, places: Sequence[int]) -> "WalkLine | None":
        """A new node delivers as the node does whose messages would be cheapest for it."""
        net, layout = Net(len(places), msgspec.json.decode(rules.gates, type=dict[int, Gate])), ground.layout
        placed = {place: node for node, place in enumerate(places) if place != GONE}
        moved = net.among([placed.get(place, GONE + place) for place in range(layout.n)])
        gates = dict(moved.gates)

        def price(node: int, like: int) -> float:
            senders = [slot // WIDTH for slot in slots(reads(gates.get(delivery(like), ())))]
            return sum(layout.prices[node][one] or math.inf for one in senders) or math.inf

        for node in range(layout.n):
            if node not in placed:
                gates[delivery(node)] = gates.get(
                    delivery(min(list(placed)[1:] or [0], key=lambda like: price(node, like))), ()
                )
        return cls.started(ground, Net(layout.n, gates), is_right=True)

    @property
    def charges(self) -> Charges | None:
        if not self.best or self._excess(self.best):
            return None
        return Charges(self.best.messages, self.best.steps * self._layout.tick, self.best.most_sends)

    def net(self) -> Steps[Net | None]:
        yield
        return self.best.net() if self.best else None

    def shape(self) -> Shape:
        return net_shape(self._ground, self.charges, cast(Proved, self.best).net())

    def refuse(self) -> None:
        """Its nets are much alike, so the line ends."""
        self.best = None

    @property
    def standing(self) -> float:
        """Its best price. A net that is over a limit comes after all others, and by how far it is over."""
        if not self.best:
            return math.inf
        return LATE * self._excess(self.best) ** 2 + self.best.messages

    def _flawed_energy(self) -> float:
        return self.best.messages * self._excess(self.best) ** 4 if self.best else math.inf

    def _run(self, steps: int, warmth: float, bar: float) -> Iterator[None]:
        return self.excursion()

    def excursion(self) -> Slices:
        """A dear unit moves the messages between sites. A cheap one, at the end, tidies those within them."""
        tactics, random, walk = self._tactics, self._random, self.walk
        unit = random.choice(self._prices[1:] or self._prices) * tactics.unit
        unit = max(unit * random.lognormvariate(0, tactics.unit_spread), self._prices[0])
        heat = tactics.walk.heat * random.lognormvariate(0, tactics.heat_spread)
        if self._excess(self.best) if self.best else walk.delay > (self._layout.limit or math.inf):
            unit *= tactics.hurry
        if self.best:
            yield from self._drift(self.best, unit, heat * tactics.drift_heat)
        yield from self._descend(unit, heat, tactics.stall)
        if 0 < walk.lows[0] <= self.standing + unit:
            fine_unit = max(unit * tactics.fine_unit, self._prices[0])
            yield from self._descend(fine_unit, heat, tactics.stall * tactics.fine_stall)

    def _drift(self, best: Proved, unit: float, heat: float) -> Slices:
        tactics, random, walk = self._tactics, self._random, self.walk
        ended, reach = walk.last(), unit * (1 + self.idle) ** tactics.boldness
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
            yield from self._slice()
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
            yield from self._slice()
            if progress.lowest != lowest:
                lowest, gained = progress.lowest, progress.moves
        is_wanted = (
            lowest <= self.standing + self._tactics.keep * unit * (1 + self.idle) ** self._tactics.boldness
        )
        progress.concluding = bool(lowest) and is_wanted
        while progress.concluding:
            yield from self._slice()

    def _excess(self, proved: Proved) -> float:
        """How many times its limits it takes, or 0 if it is within them."""
        delay, sends = self._layout.limit or math.inf, self._most_sends or math.inf
        ratio = max(proved.steps / delay, proved.most_sends / sends)
        return ratio if ratio > 1 else 0

    def _slice(self) -> Slices:
        self.walk.run(SLICE)
        for proved in self.walk.take_cheapest():
            if not self.best or self._rank(proved) <= self._rank(self.best):
                self.best = proved
        yield

    def _rank(self, proved: Proved) -> tuple[float, int]:
        return self._excess(proved), proved.messages


def net_shape(ground: Ground, charges: Charges | None, net: Net) -> Shape:
    """Of any plan that a net expresses. `heard` says only how many messages each node sends to each."""
    net, heard = net.pruned(), [0] * net.size
    for node in range(net.size):
        signals = reads(
            tuple(term for slot, gate in net.gates.items() if slot // WIDTH == node for term in gate)
        )
        for sender in range(net.size):
            heard[node] |= (1 << min((signals >> WIDTH * sender & 255).bit_count(), 4)) - 1 << 4 * sender
    core = mask(slot // WIDTH for slot in net.gates if not is_delivery(slot))
    return shape_of(ground, charges, heard, core, (), NetRules(msgspec.json.encode(net.gates)))
