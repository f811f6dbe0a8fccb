"""Canonical labelling of a coloured structure, by refining colours and individualising ties.

Knows nothing of protocols. Keys depend on the labelling chosen, so it is ours and not a library's, whose
choice could change with its version.
"""

from collections.abc import Sequence
from typing import Any, Protocol

Colours = list[int]


class Structure(Protocol):
    def first_colours(self) -> Sequence[Any]:
        """A sortable colour for each vertex. The labels keep that order."""

    def signatures(self, colours: Colours) -> Sequence[Any]:
        """Each vertex, described in terms of colours alone."""

    def certificate(self, colours: Colours) -> tuple[Any, ...]:
        """The whole structure, written under a labelling.

        While colours are tied, only its beginning: as much as is the same however the ties are broken.
        """


def canonical_labels(structure: Structure) -> Colours:
    """The labelling with the least certificate, which is the same for isomorphic structures.

    The search skips a branch that mirrors a finished one, and one whose certificates all begin too high.
    """
    refined = _refine(numbered(structure.first_colours()), structure)
    if max(refined) == len(refined) - 1:  # The usual case: no ties, so nothing to compare.
        return refined
    leaves: dict[Any, tuple[list[int], Colours]] = {}
    automorphisms: list[list[int]] = []
    least: tuple[Any, ...] = ()

    def visit(colours: Colours, path: list[int]) -> int:
        """Returns the depth at which the search goes on."""
        nonlocal least
        colours = _refine(colours, structure)
        certificate = structure.certificate(colours)
        if max(colours) == len(colours) - 1:
            least = min(least, certificate) if leaves else certificate
            earlier_path, earlier = leaves.setdefault(certificate, (path, colours))
            if earlier_path == path:
                return len(path)
            automorphisms.append([earlier.index(colour) for colour in colours])
            # This branch mirrors one that is finished, from where the two paths part.
            return next(depth for depth, vertex in enumerate(path) if vertex != earlier_path[depth])
        if leaves and certificate > least[: len(certificate)]:
            return len(path)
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
    return leaves[least][1]


def numbered(colours: Sequence[Any]) -> Colours:
    """Each colour's place among the distinct colours, sorted."""
    numbers = {colour: number for number, colour in enumerate(sorted(set(colours)))}
    return [numbers[colour] for colour in colours]


def _refine(colours: Colours, structure: Structure) -> Colours:
    while max(colours) < len(colours) - 1:
        finer = numbered(list(zip(colours, structure.signatures(colours), strict=True)))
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
