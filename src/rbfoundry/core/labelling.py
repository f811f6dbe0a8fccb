"""Canonical labelling of a coloured structure, by refining colours and individualising ties.

Knows nothing of protocols. Keys depend on the labelling chosen, so it is ours and not a library's, whose
choice could change with its version.

The ways of breaking ties form a tree, whose leaves are labellings. One search of it finds the structure's
symmetries, and a second the least leaf. Each counts its passes over the structure in a way that the order of
the vertices cannot affect, so isomorphic structures are all labelled or all refused.
"""

import heapq
import itertools
from collections import defaultdict
from collections.abc import Sequence
from typing import Any, NamedTuple, Protocol

from rbfoundry.core.symmetry import Permutation, orbits, permutation, stabiliser

Colours = list[int]
SYMMETRY_SHARE = 4
"""The first search may count this many times the passes of the second, which skips every mirror image."""


class Structure(Protocol):
    def first_colours(self) -> Sequence[Any]:
        """A sortable colour for each vertex. The labels keep that order."""

    def signatures(self, colours: Colours) -> Sequence[Any]:
        """Each vertex, described in terms of colours alone. This is one pass."""

    def certificate(self, colours: Colours) -> tuple[Any, ...]:
        """The whole structure, written under a labelling. This is one pass.

        While colours are tied, only its beginning: as much as is the same however the ties are broken.
        """


class TooManyPasses(Exception):
    pass


class _Node(NamedTuple):
    colours: Colours
    certificate: tuple[Any, ...]
    passes: int
    """What it took to make it from its parent."""

    @property
    def tied(self) -> list[int]:
        """The vertices of the lowest colour that is shared. A leaf has none."""
        shared = min((colour for colour in self.colours if self.colours.count(colour) > 1), default=None)
        return [vertex for vertex, colour in enumerate(self.colours) if colour == shared]


def canonical_labels(structure: Structure, limit: int) -> Colours:
    """The labelling with the least certificate. Raises TooManyPasses if it takes more than `limit`."""
    colours, passes = _refine(numbered(structure.first_colours()), structure, limit)
    if max(colours) == len(colours) - 1:  # The usual case: no ties, so nothing to compare.
        _require_within(passes, limit)
        return colours
    root = _Node(colours, (), passes)
    return _least_leaf(structure, root, _symmetries(structure, root, SYMMETRY_SHARE * limit), limit)


def _symmetries(structure: Structure, root: _Node, limit: int) -> list[Permutation]:
    """Generators of all automorphisms. Each maps a leaf to another with the same certificate.

    Of a node's children, it follows only those that look alike and are fewest, which every automorphism
    respects. A node costs the passes of all its children, and mirror images count once between them. A branch
    that mirrors a finished one is known by its first leaf, and is left there.
    """
    leaves: dict[Any, tuple[list[int], Colours]] = {}
    found: list[Permutation] = []
    counted: dict[tuple[int, ...], int] = {}  # by path

    def fixing(path: list[int]) -> list[Permutation]:
        return [image for image in found if all(image[vertex] == vertex for vertex in path)]

    def visit(node: _Node, path: list[int], costs: list[int]) -> int:
        """`costs` are those of the nodes above. Returns the depth at which the search goes on."""
        if not (tied := node.tied):
            earlier_path, earlier = leaves.setdefault(node.certificate, (path, node.colours))
            if earlier_path != path:
                found.append(permutation([earlier.index(colour) for colour in node.colours]))
                return next(depth for depth, vertex in enumerate(path) if vertex != earlier_path[depth])
            counted.update((tuple(path[:depth]), cost) for depth, cost in enumerate(costs))
            _require_within(sum(counted.values()), limit)
            return len(path)
        alike: dict[Any, dict[int, _Node | None]] = defaultdict(dict)
        cost = 0
        for orbit in orbits(tied, fixing(path)):
            child = _child(structure, node, orbit[0], limit)
            cost += child.passes * len(orbit)
            _require_within(sum(costs) + cost, limit)  # It will be counted, or a mirror image has been.
            look = child.certificate, tuple(sorted(child.colours)), child.passes
            alike[look] |= {**dict.fromkeys(orbit), orbit[0]: child}
        tried: list[int] = []
        for vertex, follow in alike[min(alike, key=lambda look: (len(alike[look]), look))].items():
            if follow is None or any(vertex in orbit for orbit in orbits(tried, fixing(path))):
                continue
            tried.append(vertex)
            if (depth := visit(follow, [*path, vertex], [*costs, cost])) < len(path):
                return depth
        return len(path)

    visit(root, [], [])
    return found


def _least_leaf(structure: Structure, root: _Node, group: list[Permutation], limit: int) -> Colours:
    """It opens the node with the lowest certificate first, and one child of each orbit.

    So it makes one of each set of mirror images, for just those nodes that no search could skip.
    """
    order, passes = itertools.count(), root.passes
    waiting: list[tuple[tuple[Any, ...], bool, int, _Node, int, list[Permutation]]] = []
    node = root
    while tied := node.tied:
        for vertex, *_ in orbits(tied, group):
            child = _child(structure, node, vertex, limit)
            _require_within(passes := passes + child.passes, limit)
            heapq.heappush(waiting, (child.certificate, not child.tied, next(order), child, vertex, group))
        *_, node, vertex, group = heapq.heappop(waiting)
        group = stabiliser(vertex, group)
    return node.colours


def numbered(colours: Sequence[Any]) -> Colours:
    """Each colour's place among the distinct colours, sorted."""
    numbers = {colour: number for number, colour in enumerate(sorted(set(colours)))}
    return [numbers[colour] for colour in colours]


def _child(structure: Structure, node: _Node, vertex: int, limit: int) -> _Node:
    apart = numbered([(colour, other != vertex) for other, colour in enumerate(node.colours)])
    colours, passes = _refine(apart, structure, limit)
    return _Node(colours, structure.certificate(colours), passes + 1)


def _refine(colours: Colours, structure: Structure, limit: int) -> tuple[Colours, int]:
    """Also returns how many passes it took."""
    passes = 0
    while max(colours) < len(colours) - 1:
        _require_within(passes := passes + 1, limit)
        finer = numbered(list(zip(colours, structure.signatures(colours), strict=True)))
        if finer == colours:
            break
        colours = finer
    return colours, passes


def _require_within(passes: int, limit: int) -> None:
    if passes > limit:
        raise TooManyPasses
