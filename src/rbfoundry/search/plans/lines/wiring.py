"""A line in the annealer over wirings. Its pool of counterexamples moves with its shape."""

import math
from collections.abc import Iterator, Sequence
from functools import reduce
from operator import or_

import numpy as np
from msgspec.structs import replace

from rbfoundry.core.protocol import mask, ranks
from rbfoundry.language.tariff import Charges
from rbfoundry.search.nodes.net import Net
from rbfoundry.search.plans._native import lib
from rbfoundry.search.plans.annealer import TRACE_WORDS, Annealed, Annealer, Traces
from rbfoundry.search.plans.ground import Ground
from rbfoundry.search.plans.lines.line import Line, Steps, moved_slots, shape_of, slots_of
from rbfoundry.search.plans.shapes.placing import GONE
from rbfoundry.search.plans.shapes.shape import Shape, WiringRules
from rbfoundry.search.plans.voting import Vote
from rbfoundry.search.plans.wirings import KINDS, Wiring, blank, fitted, read, with_vote_moved

_SHAPE_TRACES, _HANDED_TRACES = 64, 300  # that a shape keeps, and that a line passes to one like it


class WiringLine(Line):
    def __init__(self, ground: Ground, vote: Vote, wiring: Wiring) -> None:
        super().__init__(ground)
        self._annealer = Annealer(ground.layout, ground.most_sends, ground.tactics.cooling, ground.random)
        self._refusals = 0
        self._best = Annealed(vote, fitted(wiring, vote.voters, ground.layout, ground.random))

    @classmethod
    def fresh(cls, ground: Ground) -> Steps["WiringLine | None"]:
        if not ground.voting.can_vote((1 << ground.layout.n) - 1):
            return None
        return cls(ground, (yield from ground.voting.draw()), blank(ground.layout.n))

    @classmethod
    def placed(
        cls, ground: Ground, shape: Shape, rules: WiringRules, places: Sequence[int]
    ) -> Steps["WiringLine | None"]:
        """Voters are added or dropped, if these faults need others."""
        layout, (heard, flipped) = ground.layout, blank(ground.layout.n)
        if not ground.voting.can_vote((1 << layout.n) - 1):
            return None
        voters = [places[node] for node in dict.fromkeys(shape.voters) if places[node] != GONE]
        vote = yield from ground.voting.draw(voters, by_units=rules.by_units)
        for node, place in enumerate(places):
            if place != GONE:
                heard[place] = moved_slots(shape.heard[node], places)
                for kind in range(KINDS):
                    flipped[KINDS * place + kind] = moved_slots(rules.flipped[KINDS * node + kind], places)
        line = cls(ground, vote, _with_near_flipped(Wiring(heard, flipped), ground))
        if ground.tactics.moves_traces:
            line._annealer.give_traces(_moved_traces(rules.traces, places))
        return line

    @classmethod
    def reading(cls, ground: Ground, net: Net) -> Steps["WiringLine | None"]:
        """A net does not say what its quorums are, so it takes those with which it has the fewest flaws."""
        if not ground.voting.can_vote((1 << ground.layout.n) - 1):
            return None
        wiring, lines = read(net, ground.layout), []
        for by_units in (False, True):
            lines.append(
                cls(
                    ground, (yield from ground.voting.draw(wiring.likely_voters(), by_units=by_units)), wiring
                )
            )
        return min(lines, key=lambda line: line._annealer.flaws(line._best))

    def revoted(self) -> Steps["WiringLine | None"]:
        """With one voter replaced."""
        wiring, voters = self._best.wiring, self._best.vote.voters
        if not voters:
            return None
        staying = self._ground.random.sample(ranks(voters), voters.bit_count())
        vote = yield from self._ground.voting.draw(staying[1:], staying[:1])
        for old, new in zip(ranks(voters & ~vote.voters), ranks(vote.voters & ~voters), strict=False):
            wiring = with_vote_moved(wiring, old, new)
        line = WiringLine(self._ground, vote, wiring)
        line._annealer.give_traces(self._annealer.traces(_HANDED_TRACES))
        return line

    @property
    def charges(self) -> Charges | None:
        return self._best.charges

    def net(self) -> Net | None:
        return self._annealer.net(self._best)

    def shape(self) -> Shape:
        vote, (heard, flipped) = self._best.vote, _with_near_flipped(self._best.wiring, self._ground)
        rules = WiringRules(tuple(flipped), vote.by_units, self._annealer.traces(_SHAPE_TRACES).T.tobytes())
        return shape_of(self._ground, self.charges, heard, vote.voters, vote.order, rules)

    def refuse(self) -> None:
        self._best, self._refusals = self._best._replace(charges=None), self._refusals + 1

    def _flawed_energy(self) -> float:
        return math.inf if self._best.is_new else self._best.energy

    def _run(self, steps: int, warmth: float, bar: float) -> Iterator[None]:
        tactics = self._ground.tactics
        cooling = tactics.stubborn if self.runs and not self.charges else tactics.cooling
        if self._refusals:  # It must lose some rules, even if that makes it dearer.
            plainness = tactics.plainness * self._refusals
            cooling = replace(cooling, step_toll=plainness * cooling.step_toll, keeps_start=False)
        self._annealer.take(cooling)
        ended = yield from self._annealer.run(
            self._best, steps, warmth, min(bar, self.price), self._ground.enough
        )
        self.flaws = self._annealer.flaws_left
        self._best = min(ended, self._best, key=lambda one: (not one.charges, one.energy))


def wiring_shape(ground: Ground, net: Net) -> Shape:
    """Of the wiring that is nearest to a net."""
    heard, flipped = wiring = _with_near_flipped(read(net, ground.layout), ground)
    voters = wiring.likely_voters()
    return shape_of(ground, None, heard, mask(voters), voters, WiringRules(tuple(flipped), True, b""))


def _with_near_flipped(wiring: Wiring, ground: Ground) -> Wiring:
    """What a HEARD signal reads depends on the sites, so a shape has it as if no node were near."""
    sent, flipped = reduce(or_, wiring.heard), list(wiring.flipped)
    for node, heard in enumerate(wiring.heard):
        if sent >> (slot := KINDS * node + lib.HEARD) & 1:
            flipped[slot] ^= heard & slots_of(ground.layout.near[node])
    return Wiring(wiring.heard, flipped)


def _moved_traces(stored: bytes, places: Sequence[int]) -> Traces:
    """Every word of a trace is a set of nodes, and its last words are one for each node."""
    traces = (
        np.frombuffer(stored, np.uint16, len(stored) // (2 * TRACE_WORDS) * TRACE_WORDS)
        .reshape(TRACE_WORDS, -1)
        .T
    )
    nodes = [node for node, place in enumerate(places) if place != GONE]
    kept = np.array([places[node] for node in nodes])
    sets = ((traces[..., None] >> np.array(nodes) & 1) << kept).sum(-1).astype(np.uint16)
    first, moved = TRACE_WORDS - GONE, np.zeros(sets.shape, np.uint16)
    moved[:, :first], moved[:, first + kept] = sets[:, :first], sets[:, first + np.array(nodes)]
    return moved
