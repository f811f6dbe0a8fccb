"""Proposes committees, and the dense wirings from which their annealing starts."""

from collections.abc import Iterator
from random import Random
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from rbfoundry.core.protocol import ORIGIN, mask, ranks
from rbfoundry.search.plans.committees._native import lib
from rbfoundry.search.plans.committees.cases import Committee
from rbfoundry.search.plans.layout import Layout

KINDS: int = lib.KINDS
_MESSAGES_A_PAIR = 1.3  # from one member to another, in a usual plan
_GAP = 0.04  # the share that each missing link among the members adds to a guess
_REPEAT = 1.2  # by which a guess grows when one that equals it has been tried
_MOST_GUESS = 1e15
_NOISE = 0.06  # of a guess


class Wiring(NamedTuple):
    heard: list[int]  # by each node
    source: list[int]  # for each slot, the signal that it forwards, or else the slot itself


class Chooser:
    """It ranks sets of members by a guess at the price of their plans, and gives each only once."""

    def __init__(self, layout: Layout, candidates: list[int], random: Random) -> None:
        self._layout, self._random = layout, random
        direct = np.array(layout.prices, float)
        self._missing = (direct == 0) & ~np.eye(layout.n, dtype=bool)
        self._prices = np.where(self._missing, direct.max(1, keepdims=True), direct)
        self._sets = np.array(random.sample(candidates, len(candidates)), np.int64)
        self._guesses, self._gaps = self._guess()
        self.shun_gaps()

    def members(self, like: int = 0) -> int | None:
        """Cheap ones, which differ from `like` in a node or two if that is given. None if all are used."""
        places = np.flatnonzero(np.bitwise_count(self._sets ^ like) <= (2 if like else self._layout.n))
        guesses, first = np.unique(self._guesses[places], return_index=True)
        if not len(guesses):
            return None
        choice = min(range(len(guesses)), key=lambda i: guesses[i] * self._random.lognormvariate(0, _NOISE))
        members = int(self._sets[places[first[choice]]])
        self._guesses[self._guesses == guesses[choice]] *= _REPEAT
        rest = self._sets != members
        self._sets, self._guesses, self._gaps = self._sets[rest], self._guesses[rest], self._gaps[rest]
        return members

    def shun_gaps(self) -> None:
        """Sets that lack links among their members count as dearer from now on."""
        self._guesses = np.minimum(self._guesses * (1 + _GAP * self._gaps), _MOST_GUESS).round()

    def by_distance(self, nodes: int, members: int) -> list[int]:
        """These nodes, roughly from the nearest to the members."""
        distances = self._prices[:, ranks(members | ORIGIN)].sum(1)
        return sorted(ranks(nodes), key=lambda node: distances[node] * self._random.lognormvariate(0, 0.3))

    def _guess(self) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
        """Each set's price, and its missing links.

        The members all write to each other. Each other node needs what its own site cannot supply.
        """
        layout, prices = self._layout, self._prices
        inside = (self._sets[:, None] >> np.arange(layout.n) & 1).astype(bool)
        total = (inside * (prices[0] + _MESSAGES_A_PAIR * np.einsum("ci,ij->cj", inside, prices))).sum(1)
        gaps = (inside * (self._missing[0] + np.einsum("ci,ij->cj", inside, self._missing / 2))).sum(1)
        writers = layout.covering.f + layout.covering.liars + (not layout.signed)
        for node in range(1, layout.n):
            far = sorted(ranks((1 << layout.n) - 1 & ~layout.near[node]), key=prices[node].__getitem__)
            wanted = max(writers + 1 - layout.near[node].bit_count(), 1)
            heard = inside[:, far] & (inside[:, far].cumsum(1) <= wanted)
            from_members, from_any = (heard * prices[node, far]).sum(1), prices[node, far[:wanted]].sum()
            total += ~inside[:, node] * (from_members + from_any) / 2
        return total, gaps


def dense_wirings(layout: Layout, committee: Committee, random: Random) -> Iterator[Wiring]:
    """At first only the members hear each other, and the rest are told. Then all hear more.

    An origin that tells of its delivery must first hear of others', so it may need more links than it has.
    """
    everyone, seen = (1 << layout.n) - 1, []
    others, hearers = everyone - ORIGIN, everyone - ORIGIN * layout.sure_of_itself
    first, second = random.sample([others, everyone], 2)
    for is_rich, tellers, is_bridged in [(0, first, 1), (1, first, 1), (1, second, 1), (1, first, 0)]:
        wiring = Wiring([0] * layout.n, list(range(lib.SLOTS)))
        for node in ranks(hearers | tellers):
            linked, is_member = layout.linked[node] & ~(1 << node), committee.members >> node & 1
            senders = {
                lib.VOTE: ORIGIN | committee.voters * is_member,
                lib.UNIQUE: committee.members * (is_rich or is_member),
                lib.FINAL: tellers * (is_rich or not is_member),
            }
            wiring.heard[node] = mask(
                KINDS * other + kind for kind, nodes in senders.items() for other in ranks(linked & nodes)
            )
        if is_bridged:
            _bridge(wiring, layout, committee, random)
        if wiring not in seen:
            seen.append(wiring)
            yield wiring


def _bridge(wiring: Wiring, layout: Layout, committee: Committee, random: Random) -> None:
    """A member that lacks links to others gets a proxy of its own, which gives the liars no further voice."""
    linked, members = layout.linked, committee.members
    spare = (1 << layout.n) - 1 & ~members & ~ORIGIN
    for member in sorted(
        ranks(members), key=lambda one: random.random() - (members & ~linked[one]).bit_count()
    ):
        cut_off = members & ~linked[member]
        offers = [
            (-reached.bit_count(), sum(layout.prices[node][j] for j in ranks(reached | 1 << member)), node)
            for node in ranks(spare & linked[member])
            if (reached := linked[node] & cut_off)
        ]
        if not offers:
            continue
        spare ^= 1 << (proxy := min(offers)[-1])
        for kind in (lib.VOTE, lib.UNIQUE) if committee.voters >> member & 1 else (lib.UNIQUE,):
            wiring.source[KINDS * proxy + kind] = KINDS * member + kind
            wiring.heard[proxy] |= 1 << KINDS * member + kind
            for node in ranks(cut_off & linked[proxy]):
                wiring.heard[node] |= 1 << KINDS * proxy + kind
                wiring.heard[node] &= ~(1 << KINDS * proxy + lib.FINAL)
