"""Draws the nodes whose locks keep a lying origin to one value, and the quorums among them."""

import math
from collections.abc import Generator, Sequence
from functools import cache
from itertools import accumulate
from operator import or_
from random import Random
from typing import NamedTuple

from rbfoundry.core.families import (
    ONLY_EMPTY,
    Family,
    complements,
    family_of,
    has,
    holding,
    largest,
    sets_of,
    subsets,
    unions,
    with_any,
)
from rbfoundry.core.protocol import ORIGIN, mask, ranks
from rbfoundry.language.cost import at_least
from rbfoundry.search.plans._native import lib
from rbfoundry.search.plans.layout import Layout

_UNITS_SHARE = 0.9
_MOST_FORGERIES: int = 64 * lib.FORGERY_WORDS  # the annealer over wirings refuses more


class Forgery(NamedTuple):
    """A way to push a value that must not be delivered: the liars send it, and the barred voters do not."""

    liars: int
    barred: int = 0


class Vote(NamedTuple):
    voters: int
    forgeries: tuple[Forgery, ...]  # those in which the origin does not lie come first
    order: tuple[int, ...] = ()  # with `by_units`, what `Voting.among` made it from
    by_units: bool = False


class Voting:
    def __init__(self, layout: Layout, random: Random) -> None:
        self._layout, self._random, n = layout, random, layout.n
        self._others = largest((liars & ~ORIGIN for liars in layout.forgers), n)
        self._honest = [0] if layout.signed else self._others  # the forgers under an origin that does not lie
        self._false = largest([liars for liars in layout.forgers if liars & ORIGIN], n)
        self._silent = subsets(silent := family_of(layout.silent_sets, n), n)
        self.too_few = subsets(unions(unions(silent, family_of(self._false, n), n), silent, n), n)
        self._fellows = layout.fellows

    def can_vote(self, voters: int) -> bool:
        """Whether any two sets of them that a correct origin can count on share a node that does not lie."""
        return not has(self.too_few, voters)

    def smallest_committees(self) -> list[int]:
        """The sets without the origin that can vote, and of which no node can be spared.

        If the group allows, their correct nodes also outnumber a faulty origin's fellows and any liars.
        """
        n, everyone = self._layout.n, (1 << self._layout.n) - 1
        hostile = family_of((one.faulty for one in self._layout.placements if one.faulty & ORIGIN), n)
        unsure = subsets(unions(unions(self._silent, hostile, n), family_of(self._others, n), n), n)
        able = self._within(everyone - ORIGIN) & ~self.too_few
        return [everyone - rest for rest in largest(sets_of(complements(able & ~unsure or able, n)), n)]

    def fewest(self, order: Sequence[int]) -> list[int]:
        """Voters of whom none can be spared, and as early in the order as can be."""
        voters = next(filter(self.can_vote, accumulate((1 << node for node in order), or_)))
        for node in reversed(order):
            if self.can_vote(fewer := voters & ~(1 << node)):
                voters = fewer
        return [node for node in order if voters >> node & 1]

    def by_distance(self) -> list[int]:
        """The origin first, and then each node near those before it, and not far from the rest."""
        layout, random, order = self._layout, self._random, [0]
        noise = random.choice([0.1, 0.5, 1.2])
        crowding = random.choice([1, 2, 8, 64])  # a node is this much further for each that fails with it
        luck = {site: random.lognormvariate(0, noise) for site in layout.sites}
        if random.random() < 0.25:  # The origin's site is no nearer to the others than it is.
            luck[next(site for site in layout.sites if site & ORIGIN)] = math.inf
        dearest, centrality = 2 * max(map(max, layout.prices)), random.choice([0, 1, 1, 2, 3]) / layout.n

        def remoteness(node: int) -> tuple[bool, float]:
            site = next(site for site in layout.sites if site >> node & 1)
            distance = sum(layout.prices[node][other] or dearest for other in order)
            distance += round(centrality * sum(price or dearest for price in layout.prices[node]))
            crowded: float = crowding ** (self._fellows[node] & mask(order[1:])).bit_count()
            is_last = luck[site] == math.inf or not layout.linked[0] >> node & 1
            return is_last, distance * crowded * luck[site] * random.lognormvariate(0, noise / 3)

        while rest := [node for node in range(layout.n) if node not in order]:
            order.append(min(rest, key=remoteness))
        return order

    def draw(
        self, first: Sequence[int] = (), last: Sequence[int] = (), by_units: bool | None = None
    ) -> Generator[None, None, Vote]:
        """Voters of whom none can be spared: the `first` by choice, then near nodes, and then the `last`.

        It yields every few milliseconds. With `by_units`, a quorum is most of the voters in most of the
        units, if the faults allow that.
        """
        order = [*first, *(node for node in self.by_distance() if node not in (*first, *last)), *last]
        by_units = self._random.random() < _UNITS_SHARE if by_units is None else by_units
        return (yield from self.among(self.fewest(order), by_units=by_units, most=_MOST_FORGERIES))

    def among(
        self, order: Sequence[int], *, by_units: bool, most: float = math.inf
    ) -> Generator[None, None, Vote]:
        """The vote of these nodes, of which the first break ties. It is cut short past `most` forgeries."""
        voters, singles = mask(order), [1 << node for node in order]
        units = list(dict.fromkeys(self._fellows[node] & voters for node in order))
        by_units = (
            by_units
            and sum(units) == voters
            and all(
                self._minorities([unit & ~liars for unit in units]) & silent == silent
                for liars in self._false
                for silent in [self._silent & self._within(voters & ~liars)]
            )
        )
        blocs = units if by_units else singles
        losing = cache(lambda honest: self._losing([bloc & honest for bloc in blocs]))
        forgeries = [Forgery(liars) for liars in self._honest]
        for index, liars in enumerate(self._false):
            forgeries += [Forgery(liars, voters & ~liars & ~votes) for votes in losing(voters & ~liars)]
            if len(forgeries) > most:
                break
            if index % 4 == 3:
                yield
        return Vote(voters, tuple(forgeries), tuple(order), by_units)

    def _losing(self, blocs: list[int]) -> list[int]:
        """The largest sets of voters that are no quorum. Of a set and the rest, at least one is none.

        A set that may be silent must lose, and so the rest must win. Otherwise the majority does.
        """
        n, voters = self._layout.n, sum(blocs)
        silent = self._silent & self._within(voters)
        needed = complements(silent, n) >> ((1 << n) - 1 - voters)
        return largest(sets_of(self._minorities(blocs) & ~needed | silent), n)

    def _minorities(self, blocs: list[int]) -> Family:
        """The sets that lack a majority in most of the blocs."""
        n, within = self._layout.n, self._within(sum(blocs))
        carried = [_most([holding(node, n) for node in ranks(bloc)], within) for bloc in blocs if bloc]
        return within & ~_most(carried, within)

    def _within(self, nodes: int) -> Family:
        return with_any(ONLY_EMPTY, nodes, self._layout.n)


def _most(families: list[Family], within: Family) -> Family:
    """The sets that are in most of these families. The first breaks a tie."""
    odd = families if len(families) % 2 else [*families, families[0]]
    return at_least(len(odd) // 2 + 1, (1 << len(odd)) - 1, odd, within)
