"""Canonical labelling of a coloured structure, by refining colours and individualising ties.

Knows nothing of protocols. Keys depend on the labelling chosen, so it is ours and not a library's, whose
choice could change with its version.
"""

from collections.abc import Callable, Sequence
from typing import Any

Colours = list[int]
Signatures = Callable[[Colours], Sequence[Any]]
Certificate = Callable[[Colours], Any]


def canonical_labels(first: Sequence[Any], signatures: Signatures, certificate: Certificate) -> Colours:
    """Number the vertices so that isomorphic structures get the same certificate.

    `first` has a sortable colour for each vertex, and the numbers keep that order. `signatures` describes
    each vertex in terms of colours alone. `certificate` writes the whole structure under a numbering.
    """
    refined = _refine(numbered(first), signatures)
    if max(refined) == len(refined) - 1:  # The usual case: no ties, so nothing to compare.
        return refined
    leaves: dict[Any, tuple[list[int], Colours]] = {}
    automorphisms: list[list[int]] = []

    def visit(colours: Colours, path: list[int]) -> int:
        """Returns the depth at which the search goes on."""
        colours = _refine(colours, signatures)
        if max(colours) == len(colours) - 1:
            earlier_path, earlier = leaves.setdefault(certificate(colours), (path, colours))
            if earlier_path == path:
                return len(path)
            automorphisms.append([earlier.index(colour) for colour in colours])
            # This branch mirrors one that is finished, from where the two paths part.
            return next(depth for depth, vertex in enumerate(path) if vertex != earlier_path[depth])
        tied = min(colour for colour in colours if colours.count(colour) > 1)
        tried: set[int] = set()
        for vertex, colour in enumerate(colours):
            if colour != tied or vertex in _orbit(tried, automorphisms, path):
                continue
            tried.add(vertex)
            depth = visit(numbered([(c, v != vertex) for v, c in enumerate(colours)]), [*path, vertex])
            if depth < len(path):
                return depth
        return len(path)

    visit(refined, [])
    return leaves[min(leaves)][1]


def numbered(colours: Sequence[Any]) -> Colours:
    """Each colour's place among the distinct colours, sorted."""
    numbers = {colour: number for number, colour in enumerate(sorted(set(colours)))}
    return [numbers[colour] for colour in colours]


def _refine(colours: Colours, signatures: Signatures) -> Colours:
    while max(colours) < len(colours) - 1:
        finer = numbered(list(zip(colours, signatures(colours), strict=True)))
        if finer == colours:
            break
        colours = finer
    return colours


def _orbit(vertices: set[int], automorphisms: list[list[int]], fixed: list[int]) -> set[int]:
    """Where the known automorphisms that leave `fixed` alone can take `vertices`."""
    usable = [image for image in automorphisms if all(image[vertex] == vertex for vertex in fixed)]
    orbit = set(vertices)
    while more := {image[vertex] for image in usable for vertex in orbit} - orbit:
        orbit |= more
    return orbit
