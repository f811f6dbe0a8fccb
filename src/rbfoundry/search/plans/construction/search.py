"""Decides which outline is constructed next, and which circuits are worth a proof."""

import math
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import cached_property
from itertools import accumulate, cycle
from operator import or_
from random import Random

import numpy as np

from rbfoundry.core.families import family_of, has, subsets, unions
from rbfoundry.core.protocol import MAX_RULES, ORIGIN, Rule, mask, ranks
from rbfoundry.search.plans.construction.cases import Cases, Outline
from rbfoundry.search.plans.construction.circuit import DONE, Circuit, StuckError
from rbfoundry.search.plans.construction.construct import Construction
from rbfoundry.search.plans.construction.tables import size_of
from rbfoundry.search.plans.layout import Layout
from rbfoundry.search.plans.links import DENSE_WRITERS, fewest_writers
from rbfoundry.search.plans.referee import SWEPT_COUNTERS, SWEPT_RULES
from rbfoundry.search.plans.voting import Voting

_SIGNALS = 128  # the most that the checker sweeps
_LANES, _MOST_LANES = 50_000, 2_000_000  # of one table: more with each try that fails, and at most
_DRAWS = 16, 1  # in turn: orders of the nodes, of which the one that seems quickest is taken
_FEW_PLACEMENTS = 300  # with a faulty origin
_CREDIT = 4  # all tries together may have so many times the cases of their fewest voters
_PATIENCE = 1200  # steps, after which the smallest circuit is offered, even if its proof will be slow


class Constructions:
    def __init__(self, layout: Layout, voting: Voting, random: Random, most_sends: int = 0) -> None:
        self._most_sends, self._credit, self._draws = most_sends, 0, cycle(_DRAWS)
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
                    if (steps := steps + 1) >= due and waiting:
                        offer(waiting)
                        waiting, due = [], 2 * steps
                    yield
                rules = construction.circuit.rules(layout.sure_of_itself)
                if len(rules) <= MAX_RULES and (bulk := _bulk(construction.circuit)) <= smallest:
                    waiting, smallest = rules, max(bulk, 1)
            if waiting and smallest == 1:
                offer(waiting)
                waiting, due = [], 2 * steps

    def _outline(self, cases: Cases, lanes: float) -> Outline:
        """The fewest near nodes that the faults allow, and then some more, while the tables stay small."""
        layout, random, n = self._layout, self._random, self._layout.n
        has_vote = any(liars & ORIGIN for liars in cases.forgers)
        is_tight = has_vote and (layout.limit or fewest_writers(layout) >= DENSE_WRITERS)
        order = self._close_order(cases) if is_tight else self._voting.by_distance()[1:]
        voters = mask(self._voting.fewest(order)) if has_vote else 0
        hostile = family_of((one.faulty for one in cases.hostile), n)
        unsure = unions(family_of(layout.silent_sets, n), hostile, n)
        too_few = subsets(unions(unsure, family_of([0, *(one & ~ORIGIN for one in cases.forgers)], n), n), n)

        def wider(nodes: int) -> list[int]:
            return [*accumulate((1 << node for node in order if not nodes >> node & 1), or_, initial=nodes)]

        def grown(nodes: int, more: int, lanes: float) -> int:
            fitting = (one for one in wider(nodes)[: more + 1] if size_of(cases.hostile_blocks(one)) <= lanes)
            return max(fitting, default=nodes)

        if layout.limit and has_vote:
            self._credit += _CREDIT * size_of(cases.hostile_blocks(voters))
            voters = grown(voters, random.choice([0, 0, 1, 2, n]), min(lanes, self._credit))
            self._credit -= size_of(cases.hostile_blocks(voters))
        core = next((one for one in wider(voters) if not has(too_few, one)), mask(order))
        core = grown(core, random.choice([0, 2, 2 if self._most_sends else n, n]), lanes)
        is_mixed = len({one.uniform for one in layout.placements if one.crashers}) > 1
        is_hasty = has_vote and size_of(cases.hostile_blocks(voters)) <= lanes
        return Outline(voters, core, not is_mixed or random.random() < 0.5, is_hasty, bool(self._most_sends))

    def _close_order(self, cases: Cases) -> list[int]:
        """Of the nodes but the origin. Voters that are close together need the fewest forwarders.

        Under a limit on delay it is often random if tries are quick, since faults change delays.
        """
        random, sites = self._random, self._layout.sites
        if self._layout.limit and len(cases.hostile) <= _FEW_PLACEMENTS and random.random() < 0.5:
            return [node for site in random.sample(sites, len(sites)) for node in ranks(site & ~ORIGIN)]
        return min((self._voting.by_distance()[1:] for _ in range(next(self._draws))), key=self._delay_of)

    def _delay_of(self, order: list[int]) -> float:
        """About that of the three stages, if the first nodes of this order vote and are the core."""
        voters, delays = self._voting.fewest(order), self._delays
        ready = (delays[0, voters, None] + delays[np.ix_(voters, voters)]).max(0)
        return float((ready[:, None] + delays[voters]).mean(0).max())

    @cached_property
    def _delays(self) -> np.ndarray:
        """Of the fastest path from each node to each."""
        layout = self._layout
        is_linked = np.array(layout.linked)[:, None] >> np.arange(layout.n) & 1
        delays = np.where(is_linked, layout.ticks, np.inf)
        for node in range(layout.n):
            delays = np.minimum(delays, delays[:, node, None] + delays[node])
        return delays


def _bulk(circuit: Circuit) -> float:
    """How many times too large it is for the checker's sweep, without which a proof takes far longer."""
    bulk = len(circuit.readers()) / _SIGNALS
    for node, own in circuit.by_node().items():
        rules = sum(len(triggers) * (1 + (signal.type == DONE)) for signal, triggers in own)
        counters = len({(test.type, test.senders) for test in circuit.tests_at(node)})
        bulk = max(bulk, rules / SWEPT_RULES, counters / SWEPT_COUNTERS)
    return bulk
