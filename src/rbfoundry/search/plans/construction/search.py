"""Decides which outline is constructed next, and which circuits are worth a proof."""

import math
from collections.abc import Callable, Iterator
from contextlib import suppress
from itertools import accumulate, cycle
from operator import or_
from random import Random

from rbfoundry.core.families import family_of, has, subsets, unions
from rbfoundry.core.protocol import MAX_RULES, ORIGIN, Rule, mask
from rbfoundry.search.nodes.layout import Layout
from rbfoundry.search.plans.construction.cases import Cases, Outline
from rbfoundry.search.plans.construction.circuit import DONE, Circuit, StuckError
from rbfoundry.search.plans.construction.construct import Construction
from rbfoundry.search.plans.construction.tables import size_of
from rbfoundry.search.plans.referee import SWEPT_COUNTERS, SWEPT_RULES
from rbfoundry.search.plans.voting import Voting

_SIGNALS = 64  # the most that the checker sweeps
_LANES, _MOST_LANES = 50_000, 2_000_000  # of one table: more with each try that fails, and at most
_PATIENCE = 1200  # steps, after which the smallest circuit is offered, even if its proof will be slow


class Constructions:
    def __init__(self, layout: Layout, voting: Voting, random: Random) -> None:
        self._layout, self._voting, self._random = layout, voting, random

    def run(self, offer: Callable[[list[Rule]], object]) -> Iterator[None]:
        """Yields every few milliseconds."""
        layout, smallest, waiting, steps, due = self._layout, math.inf, list[Rule](), 0, _PATIENCE
        kinds = [Cases(layout, restarts=restarts) for restarts in (False, True)[: 1 + layout.signed]]
        for tries, cases in enumerate(cycle(kinds), 2):
            yield
            outline = self._outline(cases, min(_LANES * (tries if smallest > 1 else 2), _MOST_LANES))
            construction = Construction(cases, outline, self._random)
            with suppress(StuckError):
                for _ in construction.run():
                    steps += 1
                    yield
                rules = construction.circuit.rules(layout.sure_of_itself)
                if len(rules) <= MAX_RULES and (bulk := _bulk(construction.circuit)) <= smallest:
                    waiting, smallest = rules, max(bulk, 1)
            if waiting and (smallest == 1 or steps >= due):
                offer(waiting)
                waiting, due = [], 2 * steps

    def _outline(self, cases: Cases, lanes: float) -> Outline:
        """The fewest near nodes that the faults allow, and then some more, while the tables stay small."""
        layout, random, n = self._layout, self._random, self._layout.n
        order = self._voting.by_distance()[1:]
        has_vote = any(liars & ORIGIN for liars in cases.forgers)
        voters = mask(self._voting.fewest(order)) if has_vote else 0
        hostile = family_of((one.faulty for one in cases.hostile), n)
        unsure = unions(family_of(layout.silent_sets, n), hostile, n)
        too_few = subsets(unions(unsure, family_of([0, *(one & ~ORIGIN for one in cases.forgers)], n), n), n)

        def wider(nodes: int) -> list[int]:
            return [*accumulate((1 << node for node in order if not nodes >> node & 1), or_, initial=nodes)]

        def grown(nodes: int, more: int) -> int:
            fitting = (one for one in wider(nodes)[: more + 1] if size_of(cases.hostile_blocks(one)) <= lanes)
            return max(fitting, default=nodes)

        if layout.limit and has_vote:
            voters = grown(voters, random.choice([0, 1, 2, 4, n]))
        core = next((one for one in wider(voters) if not has(too_few, one)), mask(order))
        core = grown(core, random.choice([0, 2, n, n]))
        is_mixed = len({one.uniform for one in layout.placements if one.crashers}) > 1
        return Outline(voters, core, heeds_crashers=not is_mixed or random.random() < 0.5)


def _bulk(circuit: Circuit) -> float:
    """How many times too large it is for the checker's sweep, without which a proof takes far longer."""
    bulk = len(circuit.readers()) / _SIGNALS
    for node, own in circuit.by_node().items():
        rules = sum(len(triggers) * (1 + (signal.type == DONE)) for signal, triggers in own)
        counters = len({(test.type, test.senders) for test in circuit.tests_at(node)})
        bulk = max(bulk, rules / SWEPT_RULES, counters / SWEPT_COUNTERS)
    return bulk
