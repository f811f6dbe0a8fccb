"""Placements and links as a structure for canonical labelling. Knows nothing of names or of protocols.

A vertex is a *part*: nodes of which any two can swap places with no change to anything.
"""

from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from functools import cached_property, lru_cache
from hashlib import sha256
from itertools import chain, compress, count
from typing import Any

from rbfoundry.core.adversary import Adversary
from rbfoundry.core.labelling import Colours, canonical_labels, numbered
from rbfoundry.core.network import MAX_NETWORK_NODES, Link
from rbfoundry.core.pairs import Pairs, ends, listed, moved, swapped
from rbfoundry.core.protocol import ORIGIN, mask, ranks, split

Links = Sequence[Sequence[Link | None]]

ANY_PASSES = 1 << 40
"""No network is refused for the work of labelling it: it has at most 16 vertices."""
_COUNT_BITS = 5  # for a number of nodes
_CRASHERS, _UNIFORM = MAX_NETWORK_NODES, 2 * MAX_NETWORK_NODES  # places in a placement's number


@lru_cache(maxsize=32)
def twins(adversary: Adversary) -> tuple[int, ...]:
    """The sets of nodes within which any two can swap places and leave the same placements."""
    if adversary != adversary.normalized:
        return twins(adversary.normalized)
    by_cut: dict[Pairs, set[int]] = defaultdict(set)
    for liars, crashers, uniform, cut in adversary.placements:
        by_cut[cut].add(liars | crashers << _CRASHERS | uniform << _UNIFORM)

    def can_swap(low: int, high: int) -> bool:
        gap, at_low = high - low, (1 | 1 << _CRASHERS) << low
        for cut, numbers in by_cut.items():
            images = by_cut.get(swapped(cut, low, high), set())
            for number in numbers:
                differing = (number ^ number >> gap) & at_low
                if (differing or cut) and number ^ differing ^ differing << gap not in images:
                    return False
        return True

    return _classes(adversary.n, can_swap)


class PlacementShape:
    """`parts` divides the nodes, and each part lies within one set of `twins`."""

    def __init__(self, adversary: Adversary, parts: Sequence[int]) -> None:
        self._placements, self._parts, self._cuts = adversary.placements, parts, (0, *adversary.cuts)

    @cached_property
    def _holding(self) -> list[list[int]]:
        cut_ends = {cut: ends(cut) for cut in self._cuts}
        hit = [(liars, crashers, cut_ends[cut]) for liars, crashers, _, cut in self._placements]
        kinds = list(zip(*hit, strict=True))  # where a node lies, crashes, and is an end of a cut pair
        return [
            list(compress(count(), map((part & -part).__and__, nodes))) if any(nodes) else []
            for part in self._parts
            for nodes in kinds
        ]

    def signatures(self, colours: Colours) -> list[tuple[tuple[int, ...], ...]]:
        """For each part, the placements that hit its first node, by the colours that they hold."""
        weights = [0] * MAX_NETWORK_NODES
        for part, colour in zip(self._parts, colours, strict=False):
            for rank in ranks(part):
                weights[rank] = 1 << _COUNT_BITS * colour
        looks = [
            tuple(sorted(weights[one] + weights[other] for one, other in listed(cut))) for cut in self._cuts
        ]
        cuts = dict(zip(self._cuts, numbered(looks), strict=True))
        shades = numbered(self._weighed(weights, _COUNT_BITS * MAX_NETWORK_NODES, cuts))
        seen = [tuple(sorted(map(shades.__getitem__, indexes))) for indexes in self._holding]
        return list(zip(seen[::3], seen[1::3], seen[2::3], strict=True))

    def digest(self, order: Sequence[int]) -> str:
        """Of the placements, after the node `order[i]` has become rank `i`."""
        new_ranks = {old: new for new, old in enumerate(order)}
        weights = [1 << new_ranks[old] if old in new_ranks else 0 for old in range(MAX_NETWORK_NODES)]
        cuts = {cut: moved(cut, new_ranks) for cut in self._cuts}
        return sha256(repr(sorted(self._weighed(weights, MAX_NETWORK_NODES, cuts))).encode()).hexdigest()

    def _weighed(self, weights: Sequence[int], bits: int, cuts: Mapping[Pairs, int]) -> list[int]:
        """For each placement, one number of its liars' weight, its crashers', its flag and its cut."""
        low, high = [0], [0]
        for table, some in ((low, weights[:8]), (high, weights[8:])):
            for weight in some:
                table += [total + weight for total in table]
        return [
            ((cuts[cut] << 1 | uniform) << bits | low[crashers & 255] + high[crashers >> 8]) << bits
            | low[liars & 255] + high[liars >> 8]
            for liars, crashers, uniform, cut in self._placements
        ]


def canonical_order(adversary: Adversary, links: Links | None) -> tuple[tuple[int, ...], str]:
    """The nodes in an order that their ranks do not affect, the origin first, and a digest in that order.

    Two digests are equal just if a renaming keeps the origin, the placements and the links.
    """
    return _canonical_order(adversary.normalized, links and tuple(map(tuple, links)))


@lru_cache(maxsize=256)
def _canonical_order(adversary: Adversary, links: Links | None) -> tuple[tuple[int, ...], str]:
    group = _Group(adversary, links or [[None] * adversary.n] * adversary.n)
    labels = canonical_labels(group, ANY_PASSES)
    return group.order(labels), _digest(group.certificate(labels))


def digest_in(order: Sequence[int], adversary: Adversary, links: Links | None) -> str:
    """The digest of `canonical_order`, if this is that order or as good. Otherwise it is no network's digest.

    So a claimed digest can be tested without the search for an order.
    """
    rows = [[tuple((links and links[one][other]) or (0, 0)) for other in order] for one in order]
    return _digest((tuple(chain(*rows)), PlacementShape(adversary, ()).digest(order)))


def _digest(certificate: tuple[Any, ...]) -> str:
    return sha256(repr(certificate).encode()).hexdigest()


class _Group:
    def __init__(self, adversary: Adversary, links: Links) -> None:
        n = adversary.n
        self._links = rows = [[tuple(link or (0, 0)) for link in row] for row in links]

        def can_swap(low: int, high: int) -> bool:
            return all(
                rows[low][other] == rows[high][other] for other in range(n) if other not in (low, high)
            )

        self._parts = split((1 << n) - 1, [ORIGIN, *twins(adversary), *_classes(n, can_swap)])
        self._placements = PlacementShape(adversary, self._parts)

    def first_colours(self) -> list[int]:
        return [0 if part == ORIGIN else part.bit_count() for part in self._parts]

    def signatures(self, colours: Colours) -> list[Any]:
        nodes = [
            (rank, colour) for part, colour in zip(self._parts, colours, strict=True) for rank in ranks(part)
        ]
        rows = (self._links[part.bit_length() - 1] for part in self._parts)
        linked = [tuple(sorted([(colour, row[rank]) for rank, colour in nodes])) for row in rows]
        return list(zip(linked, self._placements.signatures(colours), strict=True))

    def certificate(self, colours: Colours) -> tuple[Any, ...]:
        if len(set(colours)) < len(colours):
            return ()
        order = self.order(colours)
        return tuple(self._links[one][other] for one in order for other in order), self._placements.digest(
            order
        )

    def order(self, labels: Colours) -> tuple[int, ...]:
        return tuple(
            rank for _, part in sorted(zip(labels, self._parts, strict=True)) for rank in ranks(part)
        )


def _classes(n: int, can_swap: Callable[[int, int], bool]) -> tuple[int, ...]:
    """Swaps that keep a structure form a group, so one member stands for its class."""
    classes: list[list[int]] = []
    for rank in range(n):
        if home := next((members for members in classes if can_swap(members[0], rank)), None):
            home.append(rank)
        else:
            classes.append([rank])
    return tuple(map(mask, classes))
