"""Which proven texts that are not on a problem's front might improve it. Pure arithmetic on costs.

The catalog asks before it closes a request, and the scheduler to know what to try, so both mean the same.
"""

from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import NamedTuple

from rbfoundry.api import Question
from rbfoundry.catalog.atlas.preferences import bounds, is_beaten, winner_of
from rbfoundry.catalog.records import Costs, Indexed
from rbfoundry.core.problem import Problem


class Resize(NamedTuple):
    """A protocol for `n` nodes, with the least that it could cost once resized."""

    costs: Costs
    n: int
    digest: str
    is_likely: bool = True
    """If not, it improves the front only if it happens to lose its slowest nodes, which is rare."""

    @property
    def name(self) -> str:
        return f"{self.n}:{self.digest[:10]}"


def resizes(problem: Problem, own: Sequence[Indexed], held: Mapping[int, Sequence[Indexed]]) -> list[Resize]:
    """Those worth trying beside the problem's `own` front, of the texts that are `held` for each group size.

    A text that is beaten at its own size may still resize best. One of this size that nothing beats is off
    the front because it awaits a new proof. One that was grown is not grown again if its source will do,
    but it may shrink to less than that grows to, by losing the source's dearer listeners.
    """
    size, each = problem.n, _each(problem)
    if all(is_beaten(corner, own) for corner in bounds(problem)):
        return []
    sources = [(n, entry) for n, entries in held.items() for entry in entries if n < size and not entry.grown]

    def has_source(entry: Indexed, n: int) -> bool:
        return any(
            other.cost + each * (n - smaller) <= entry.cost and other.time <= entry.time
            for smaller, other in sources
            if smaller < n
        )

    hopeful = []
    for n, entries in held.items():
        for entry in (entry for entry in entries if not (entry.grown and n < size and has_source(entry, n))):
            if (least := _least(problem, each, entry, n)) and not is_beaten(least, own):
                is_likely = not is_beaten((least[0], _likely_steps(entry, n - size)), own)
                hopeful.append(Resize(least, n, entry.digest, is_likely))
    return hopeful


def _least(problem: Problem, each: int, entry: Indexed, n: int) -> Costs | None:
    """The least that a text for `n` nodes could cost once resized, or None if it has too few listeners.

    Every node but the origin needs f+B+1 messages (docs/bounds.md, Theorem 1), or f+B if it is signed
    (Theorem S4). So a new listener costs at least that, and so does each node of a ring that closes sooner.
    The nodes that a text loses may have been its slowest, so only the theorems bound the steps of one that
    shrinks.
    """
    size = problem.n
    if n <= size:
        return entry.cost + each * (size - n), entry.time
    fewest_steps = bounds(problem)[-1][1]
    if entry.savings is None:
        return min(each, size - 1) * (size - 1), fewest_steps
    if len(entry.savings) < n - size:
        return None
    return entry.cost - sum(entry.savings[: n - size]), fewest_steps


def _likely_steps(entry: Indexed, lost: int) -> int:
    """A smaller ring may be quicker, and the last step may have been the listeners' alone."""
    if lost <= 0:
        return entry.time
    return entry.time - (lost if entry.savings is None else len(entry.savings) == lost)


def needed_by(question: Question, hopeful: Iterable[Resize], own: Sequence[Indexed]) -> list[Resize]:
    """Those that a request waits for. An unlikely one counts only if it could beat the request's winner."""
    winner = winner_of(question, own)

    def could_win(resize: Resize) -> bool:
        if winner is None:
            return True
        return resize.costs[0] < winner.cost or (
            question.prefer == "fastest" and resize.costs[1] < winner.time
        )

    return [
        resize
        for resize in hopeful
        if question.admits(*resize.costs) and (resize.is_likely or could_win(resize))
    ]


def _each(problem: Problem) -> int:
    models = problem.thresholds
    return max(model.f for model in models) + max(model.liars for model in models) + (not problem.signed)


def untried(hopeful: Iterable[Resize], tried: Collection[str]) -> list[Resize]:
    return [resize for resize in hopeful if resize.name not in tried]
