"""A breadth-first search of every state of a model, which reports the shortest run that breaks a promise.

A model's fair steps are those that must happen in the end: correct members act on what other correct members
say now. Each such step only raises counters, so every fair run comes to rest. Progress is therefore possible
from every state, and indeed certain, if the promises are kept in every state that is at rest.
"""

from collections import deque
from collections.abc import Hashable, Iterable
from random import Random
from typing import NamedTuple, Protocol


class Model(Protocol):
    start: Hashable

    def steps(self, state) -> Iterable[tuple[str, Hashable]]:
        """All that may happen next, faults and lies included, each with its description."""

    def broken(self, state) -> str | None:
        """The promise that this state breaks, either outright or by being at rest too soon."""

    def canonical(self, state) -> Hashable:
        """A value that is equal for states that differ only in the names of interchangeable members."""


class Result(NamedTuple):
    states: int
    broken: str | None = None
    trace: tuple[str, ...] = ()


def explore(model: Model, limit: int = 20_000_000) -> Result:
    """Raises `OverflowError` past `limit` states."""
    first = model.canonical(model.start)
    reached_by = {first: None}
    queue = deque([(first, model.start)])
    while queue:
        if len(reached_by) > limit:
            raise OverflowError(f"the model has more than {limit:,} states")
        key, state = queue.popleft()
        if broken := model.broken(state):
            trace = []
            while reached_by[key]:
                key, step = reached_by[key]
                trace.append(step)
            return Result(len(reached_by), broken, tuple(reversed(trace)))
        for step, successor in model.steps(state):
            if (successor_key := model.canonical(successor)) not in reached_by:
                reached_by[successor_key] = key, step
                queue.append((successor_key, successor))
    return Result(len(reached_by))


def replaced(values: tuple, at: int, value) -> tuple:
    return (*values[:at], value, *values[at + 1 :])


def replay(model: Model, trace: Iterable[str]) -> str | None:
    """The promise that is broken after these steps. None too if one of them cannot be taken."""
    state = model.start
    for step in trace:
        if (state := dict(model.steps(state)).get(step)) is None:
            return None
    return model.broken(state)


def hunt(model: Model, walks: int) -> tuple[str, ...] | None:
    """Look for a failing run by random walks, where a search is too large. Finding none proves nothing."""
    random = Random(0)
    for _ in range(walks):
        state, trace, weights = model.start, [], {}
        while steps := [one for one in model.steps(state) if one[1] != state]:
            # Each walk favours some steps and starves others, so that members fall far apart.
            chances = [weights.setdefault(step, random.random() ** 8) for step, _ in steps]
            step, state = random.choices(steps, chances)[0]
            trace.append(step)
            if model.broken(state):
                for at in reversed(range(len(trace))):
                    if replay(model, shorter := trace[:at] + trace[at + 1 :]):
                        trace = shorter
                return tuple(trace)
    return None
