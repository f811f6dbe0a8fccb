"""Which proven texts that are not on a problem's front might improve it. Pure arithmetic on costs.

The catalog asks before it closes a request, and the scheduler to know what to try, so both mean the same.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence
from functools import lru_cache
from typing import NamedTuple

from rbfoundry.catalog.records import MOST_STEPS, Indexed, Models
from rbfoundry.language.theorems import lower_bound


class Resize(NamedTuple):
    """A protocol for `n` nodes, with the least that it could cost once resized."""

    messages: int
    steps: int
    n: int
    digest: str

    @property
    def name(self) -> str:
        return f"{self.n}:{self.digest[:10]}"


@lru_cache(maxsize=4096)
def bounds(models: Models) -> list[tuple[int, int]]:
    """The best front that the theorems allow, as (messages, steps), cheapest first."""
    corners: list[tuple[int, int]] = []
    for steps in range(MOST_STEPS + 1):
        least = lower_bound(models, None if steps == MOST_STEPS else steps)
        if least is not None and (not corners or least < corners[0][0]):
            corners.insert(0, (least, steps))
    return corners


def is_beaten(messages: int, steps: int, front: Iterable[Indexed]) -> bool:
    return any(entry.messages <= messages and entry.steps <= steps for entry in front)


def resizes(
    models: Models,
    own: Sequence[Indexed],
    held: Mapping[int, Sequence[Indexed]],
    *,
    regrow: bool = True,
    sure: bool = True,
) -> list[Resize]:
    """Those worth trying beside the problem's `own` front, of the texts that are `held` for each group size.

    A text that is beaten at its own size may still resize best. One of this size that nothing beats is off
    the front because it awaits a new proof. One that was grown is not grown again if its source will do,
    but it may shrink to less than that grows to, by losing the source's dearer listeners.

    A find is resized while it is being proved, so its source may not be held. Then, with `regrow`, it counts.
    """
    size, corners = models[0].n, bounds(models)
    if all(is_beaten(*corner, own) for corner in corners):
        return []
    each = _each(models)
    sources = [(n, entry) for n, entries in held.items() for entry in entries if n < size and not entry.grown]

    def has_source(entry: Indexed, n: int) -> bool:
        return not regrow or any(
            other.messages + each * (n - smaller) <= entry.messages and other.steps <= entry.steps
            for smaller, other in sources
            if smaller < n
        )

    hopeful = []
    for n, entries in held.items():
        for entry in (entry for entry in entries if not (entry.grown and n < size and has_source(entry, n))):
            if least := _least(models, entry, n):
                messages, steps = least
                if sure and n > size:  # The nodes that it loses may have been its slowest.
                    steps = corners[-1][1]
                elif entry.savings is None and n > size:  # A smaller ring may be quicker.
                    steps = max(steps - (n - size), 0)
                if not is_beaten(messages, steps, own):
                    hopeful.append(Resize(messages, steps, n, entry.digest))
    return hopeful


def earlier_resizes(models: Models, fronts: Mapping[int, Sequence[Indexed]]) -> list[Resize]:
    """Up to format 4, only the searched texts of the other sizes' fronts counted."""
    size = models[0].n
    return [
        Resize(*least, n, entry.digest)
        for n, front in fronts.items()
        for entry in front
        if n != size and not entry.grown
        if (least := _least(models, entry, n)) and not is_beaten(*least, fronts.get(size, ()))
    ]


def _least(models: Models, entry: Indexed, n: int) -> tuple[int, int] | None:
    """The least that a text for `n` nodes could cost once resized, or None if it has too few listeners.

    Every node but the origin needs f+B+1 messages (docs/bounds.md, Theorem 1). So a new listener costs at
    least that, and so does each node of a ring that closes sooner.
    """
    size, each = models[0].n, _each(models)
    if n <= size:
        return entry.messages + each * (size - n), entry.steps
    if entry.savings is None:
        return min(each, size - 1) * (size - 1), entry.steps
    if len(entry.savings) < n - size:
        return None
    # The last step may have been the listeners' alone.
    return entry.messages - sum(entry.savings[: n - size]), entry.steps - (len(entry.savings) == n - size)


def _each(models: Models) -> int:
    return max(model.f for model in models) + max(model.liars for model in models) + 1


def untried(hopeful: Iterable[Resize], tried: Collection[str]) -> list[Resize]:
    return [resize for resize in hopeful if resize.name not in tried]
