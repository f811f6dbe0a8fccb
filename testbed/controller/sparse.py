"""The seeded runs of `fate`, with real plans on networks that lack links.

Two members without a link connect through others. Their connection ends with any of its relays or hops, and
a liar that relays it cuts it at will. Run it with `python -m testbed.controller.sparse`.
"""

from collections import Counter
from dataclasses import replace
from functools import cache
from itertools import pairwise
from math import inf
from unittest.mock import patch

from rbfoundry.controller.routes import cheapest_route
from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import mask, ranks
from testbed.controller import __main__ as runner
from testbed.controller.designs import DESIGNS, Design
from testbed.controller.fate import Fate
from testbed.controller.network import Network
from testbed.controller.world import World
from testbed.networks.bundles import proven_bundle, spokes, square
from testbed.networks.known import problem_of

WEIGHTS = {
    **{"pair-8": 1, "triangle-9": 1, "vendors-12": 0.3, "mesh-12-outage": 0.3},
    **{"ring-15": 0.2, "hard-ring-16": 0.1, "dual-hub-16": 0.1},
}


def _design(problem: Problem, bundle, weight):
    plans = {problem.ranks.index(plan.ranks[0]): plan for plan in bundle.origins}
    worst = [one for one in problem.adversary.placements if one.faulty in problem.adversary.faulty_sets]

    def plan(origin):
        return tuple(map(problem.ranks.index, plans[origin].ranks)), plans[origin].source

    plan.network, plan.placements = problem.network, problem.adversary.placements
    placements = tuple((tuple(ranks(one.liars)), tuple(ranks(one.crashers))) for one in worst)
    return Design(problem.n, (plans[0].source,), (), placements, plan, weight=weight)


@cache
def network_designs():
    examples = {
        name: _design(problem_of(name), proven_bundle(name), often) for name, often in WEIGHTS.items()
    }
    return {"square": _design(*square(), 5), "spokes": _design(*spokes(), 8), **examples}


class SparseNetwork(Network):
    """The links are those of the newest certificate. Members that it does not list can reach anyone."""

    world = None

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.paths, self.relayed = {}, 0

    def _is_connected(self, one, other):
        ends = self.endpoints
        return one in ends and other in ends and other in ends[one].links and one in ends[other].links

    def _shake_hands(self, one, other):
        world, pair = self.world, (one.label, other.label)
        network, roster, relays = getattr(world.design.plan, "network", None), world.roster, ()
        if network and {*pair} <= {*roster}:
            shunned = world.liars if world.random.random() < 0.7 else ()
            usable = [
                label for label in roster if label not in shunned and self._is_connected(pair[0], label)
            ]
            relays = self._relays(network, pair, usable)
        if relays is None:
            return
        super()._shake_hands(one, other)
        if self._is_connected(*pair):
            self.redial()  # It may be a hop that others have waited for.
            self.paths[frozenset(pair)] = path = (pair[0], *relays, pair[1])
            self.relayed += bool(relays)
            if relays and not world.liars.keys().isdisjoint(relays):
                self._timeline.after(world.random.choice((0.003, 0.1, 4)), self._sever, path)

    def _relays(self, network, pair, usable):
        roster = self.world.roster
        if network.links[roster.index(pair[0])][roster.index(pair[1])]:
            return ()
        working = tuple(
            tuple(
                link if self._is_connected(one, other) else None
                for other, link in zip(roster, row, strict=True)
            )
            for one, row in zip(roster, network.links, strict=True)
        )
        route = cheapest_route(
            replace(network, links=working), *map(roster.index, pair), mask(map(roster.index, usable))
        )
        return route and tuple(roster[at] for at in route)

    def _sever(self, path):
        if self.paths.get(frozenset((path[0], path[-1]))) is path:
            del self.paths[frozenset((path[0], path[-1]))]
            self.reset(path[0], path[-1])

    def _dial(self):
        for path in list(self.paths.values()):
            if path[2:] and not all(self._is_connected(*hop) for hop in pairwise(path)):
                self._sever(path)
        super()._dial()


class SparseWorld(World):
    def rest(self, dead=(), **options):
        """A plan for `outage` owes nothing to the rest of a site that is partly down. Only rounds serve it.

        So in a run without rounds, the rest of the site goes down too.
        """
        if self.limits.timing.stuck == inf and (placements := getattr(self.design.plan, "placements", ())):
            lying, down = (
                mask(map(self.roster.index, {*each} & {*self.roster})) for each in (self.liars, dead)
            )
            covering = (one.faulty for one in placements if not (lying & ~one.liars or down & ~one.faulty))
            others = min(covering, key=int.bit_count) & ~(lying | down)
            dead = [*dead, *(self.roster[at] for at in ranks(others))]
        return super().rest(dead, **options)


class SparseFate(Fate):
    def __init__(self, seed, **options):
        with (
            patch("testbed.controller.world.Network", SparseNetwork),
            patch("testbed.controller.fate.World", SparseWorld),
        ):
            super().__init__(seed, **options)
        self.world.network.world = self.world

    def _draw(self, choices, weight):
        """The group begins on a network, and may change to any design."""
        return super()._draw(choices if self.world.design else network_designs(), weight)


def simulate(seed, **options):
    with patch.dict(DESIGNS, network_designs()):
        fate = SparseFate(seed, **options)
        return fate.run() + Counter(relayed=int(fate.world.network.relayed > 0))


if __name__ == "__main__":
    network_designs()  # before the workers are forked
    with patch.object(runner.fate, "simulate", simulate):
        runner.main()
