"""Groups of permutations, each given by generators. Knows nothing of what is permuted."""

from collections.abc import Iterable, Sequence

Permutation = bytes
"""The image of each of 256 points, so that `a.translate(b)` is a and then b."""
_IDENTITY = bytes(range(256))


def permutation(images: Sequence[int]) -> Permutation:
    return bytes(images) + _IDENTITY[len(images) :]


def orbits(points: Iterable[int], group: Sequence[Permutation]) -> list[list[int]]:
    """Each begins with the first of `points` that is in it."""
    found: list[list[int]] = []
    for point in points:
        if not any(point in orbit for orbit in found):
            found.append(list(_routes(point, group)))
    return found


def stabiliser(point: int, group: Sequence[Permutation]) -> list[Permutation]:
    """All that leaves `point` alone, by Schreier's lemma. Sims's filter keeps the generators few."""
    routes = _routes(point, group)
    back = {end: _inverse(route) for end, route in routes.items()}
    loops = (
        route.translate(step).translate(back[step[end]]) for end, route in routes.items() for step in group
    )
    kept: dict[tuple[int, int], Permutation] = {}  # by the first point that each moves, and its image
    for loop in dict.fromkeys(loops):
        while loop != _IDENTITY:
            move = next((start, end) for start, end in enumerate(loop) if start != end)
            loop = loop.translate(_inverse(kept.setdefault(move, loop)))
    return list(kept.values())


def _routes(point: int, group: Sequence[Permutation]) -> dict[int, Permutation]:
    """For each point of its orbit, a permutation that takes it there."""
    routes, reached = {point: _IDENTITY}, [point]
    for end in reached:
        for step in group:
            if step[end] not in routes:
                routes[step[end]] = routes[end].translate(step)
                reached.append(step[end])
    return routes


def _inverse(images: Permutation) -> Permutation:
    return bytes.maketrans(images, _IDENTITY)
