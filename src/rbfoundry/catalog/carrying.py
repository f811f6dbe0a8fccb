"""Which protocols of other group sizes might improve a cell's front. Pure arithmetic on costs.

The catalog asks before it closes a request, and the scheduler to know what to try, so both mean the same.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

from rbfoundry.catalog.records import Indexed, Models


class Carry(NamedTuple):
    """A protocol for `n` nodes, with the least that it could cost in the cell."""

    messages: int
    steps: int
    n: int
    digest: str

    @property
    def name(self) -> str:
        return f"{self.n}:{self.digest[:10]}"


def is_beaten(messages: int, steps: int, front: Iterable[Indexed]) -> bool:
    return any(entry.messages <= messages and entry.steps <= steps for entry in front)


def carries(models: Models, fronts: Mapping[int, Sequence[Indexed]]) -> list[Carry]:
    """Those worth trying, given the family's fronts by group size.

    Every node but the origin needs f+B+1 messages (docs/bounds.md, Theorem 1). So a new listener costs at
    least that, and so does each node of a ring that closes sooner. A text that was itself grown has no more
    to give than the one that it came from.
    """
    size = models[0].n
    each = max(model.f for model in models) + max(model.liars for model in models) + 1
    own, hopeful = fronts.get(size, ()), []
    for n, front in fronts.items():
        for entry in front if n != size else ():
            steps = entry.steps
            if n < size:
                least = entry.messages + each * (size - n)
            elif entry.savings is None:
                least = min(each, size - 1) * (size - 1)
            elif len(entry.savings) >= n - size:
                least = entry.messages - sum(entry.savings[: n - size])
                steps -= len(entry.savings) == n - size  # The last step may have been the listeners' alone.
            else:
                continue
            if not entry.grown and not is_beaten(least, steps, own):
                hopeful.append(Carry(least, steps, n, entry.digest))
    return hopeful


def untried(hopeful: Iterable[Carry], tried: Collection[str]) -> list[Carry]:
    return [carry for carry in hopeful if carry.name not in tried]
