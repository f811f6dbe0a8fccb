"""Decides which outline is constructed next, and which circuits are worth a proof."""

import math
from collections.abc import Callable, Generator, Iterator
from itertools import accumulate, count
from operator import or_
from random import Random

from rbfoundry.core.families import family_of, has, subsets, unions
from rbfoundry.core.protocol import MAX_RULES, ORIGIN, Rule, mask
from rbfoundry.search.nodes.layout import Layout
from rbfoundry.search.plans.construction.cases import Cases, Outline
from rbfoundry.search.plans.construction.circuit import DONE, Circuit, StuckError
from rbfoundry.search.plans.construction.construct import Construction
from rbfoundry.search.plans.construction.tables import size_of
from rbfoundry.search.plans.voting import Voting

_SIGNALS, _RULES, _COUNTERS = 66, 64, 32  # the most that the checker sweeps: in all, and the rest at one node
_FIRST_LANES, _MOST_LANES = 100_000, 4_000_000  # of one table
_LANES_GROWTH = 1.5  # with each try
_FIRST_TRIES = 3  # after which the smallest circuit is offered, even if its proof will be slow


class Constructions:
    def __init__(self, layout: Layout, voting: Voting, random: Random) -> None:
        self._layout, self._voting, self._random = layout, voting, random

    def run(self, offer: Callable[[list[Rule]], object]) -> Iterator[None]:
        """Yields every few milliseconds. `offer` says whether the plan could be used."""
        kinds = [Cases(self._layout, restarts=one) for one in (False, True)[: 1 + self._layout.signed]]
        lanes, smallest, due = float(_FIRST_LANES), math.inf, _FIRST_TRIES
        waiting: Construction | None = None
        for tries in count(1):
            yield
            cases = kinds[(tries - 1) % len(kinds)]
            construction = yield from self._construct(cases, self._outline(cases, lanes))
            if construction and (bulk := _bulk(construction.circuit)) <= smallest:
                waiting, smallest = construction, max(bulk, 1)
            lanes = min(lanes * _LANES_GROWTH, _MOST_LANES) if smallest > 1 else lanes
            if waiting and (smallest == 1 or tries >= due):
                yield from self._hand_over(waiting, offer)
                waiting, due = None, 2 * tries

    def _construct(self, cases: Cases, outline: Outline) -> Generator[None, None, Construction | None]:
        construction = Construction(cases, outline, self._random)
        try:
            yield from construction.build()
            if self._layout.limit:
                yield from construction.hasten()
        except StuckError:
            return None
        return construction

    def _hand_over(self, construction: Construction, offer: Callable[[list[Rule]], object]) -> Iterator[None]:
        def rules() -> list[Rule]:
            return construction.circuit.rules(self._layout.sure_of_itself)

        if _bulk(construction.circuit) > 1 or len(rules()) > MAX_RULES:
            yield from construction.thin(messages=False)
        if offer(rules()):
            yield from construction.thin(messages=True)
            offer(rules())

    def _outline(self, cases: Cases, lanes: float) -> Outline:
        """The fewest near nodes that the faults allow, and then some more, while the tables stay small."""
        layout, random, n = self._layout, self._random, self._layout.n
        order = self._voting.by_distance()[1:]
        has_vote = any(liars & ORIGIN for liars in cases.forgers)
        voters = mask(self._voting.fewest(order)) if has_vote else 0
        hostile = family_of((one.faulty for one in cases.hostile), n)
        unsure = unions(family_of(layout.silent_sets, n), hostile, n)
        too_few = subsets(unions(unsure, family_of([0, *(one & ~ORIGIN for one in cases.forgers)], n), n), n)

        def grown(nodes: int, more: int) -> int:
            sets = accumulate((1 << node for node in order if not nodes >> node & 1), or_, initial=nodes)
            return [one for one in sets if one == nodes or size_of(cases.hostile_blocks(one)) <= lanes][
                : more + 1
            ][-1]

        if layout.limit and has_vote:
            voters = grown(voters, random.choice([0, 1, 2, 4, n]))
        core = next(
            (
                one
                for one in accumulate((1 << node for node in order), or_, initial=voters)
                if not has(too_few, one)
            ),
            mask(order),
        )
        is_mixed = len({one.uniform for one in layout.placements if one.crashers}) > 1
        core = grown(core, random.choice([0, 2, n, n]))
        return Outline(voters, core, heeds_crashers=not is_mixed or random.random() < 0.5)


def _bulk(circuit: Circuit) -> float:
    """How many times too large it is for the checker's sweep, without which a proof takes far longer."""
    bulk = len(circuit.readers()) / _SIGNALS
    for node, own in circuit.by_node().items():
        rules = sum(len(triggers) * (1 + (signal.type == DONE)) for signal, triggers in own)
        counters = len({(test.type, test.senders) for test in circuit.tests_at(node)})
        bulk = max(bulk, rules / _RULES, counters / _COUNTERS)
    return bulk
