"""Makes a protocol readable: fewer rules, like nodes in one role, and the listeners last.

It is as untrusted as the rest of the search. What it returns is what the two checkers are then given.
"""

import math
import time
from collections.abc import Callable, Sequence
from functools import cache
from random import Random
from typing import NamedTuple

from rbfoundry.core.model import Model
from rbfoundry.core.protocol import MAX_RULES, MAX_TESTS, Protocol, Rule
from rbfoundry.language.cost import cost
from rbfoundry.language.parse import parse
from rbfoundry.language.roles import with_roles, written
from rbfoundry.search.tidy.annealing import polish
from rbfoundry.search.tidy.guesses import guesses, lines_of, nudged
from rbfoundry.search.tidy.restate import restated

__all__ = ["Shorter", "polish", "shortened"]


class Shorter(NamedTuple):
    """Not proven. `steps` is the worst under the models."""

    source: str
    messages: int
    steps: int


def shortened(source: str, models: Sequence[Model], seconds: float, seed: int = 0) -> Shorter | None:
    """A text with fewer lines that is no dearer or slower, if `polish` finds one in about `seconds`."""
    worst = max(models, key=lambda model: model.f)
    protocol = polish(parse(source, worst), models, seconds, seed)
    messages, steps = reckoned = cost(protocol, worst)
    text = written(protocol, reckoned)
    if steps is None or len(text.splitlines()) >= len(source.splitlines()):
        return None
    return Shorter(text, messages, steps)


Accept = Callable[[Protocol], bool]
"""Whether a protocol is right, and no dearer or slower than the one being tidied."""

_NUDGES, _SLACK = 60, 3  # between two descents, and the lines that they may add
_SHORT_ENOUGH = 12  # lines


def tidy(protocol: Protocol, accept: Accept | None = None, seconds: float | None = None) -> Protocol:
    """Without `accept`, only changes that keep a verified protocol verified are made.

    With it, bolder ones are tried until none helps or `seconds` are over. If there is time left, it goes to
    random changes that get it out of that dead end.
    """
    best = min(
        with_roles(protocol.n, protocol.rules), _shortest(protocol.n, protocol.rules) or protocol, key=length
    )
    if accept is None:
        return best
    trials, chance = _Trials(protocol.n, accept, seconds), Random(0)
    best = current = trials.descend(best)
    while seconds is not None and trials.has_time() and length(best)[0] > _SHORT_ENOUGH:
        for _ in range(_NUDGES):
            current = trials.attempt(nudged(current, chance), (length(best)[0] + _SLACK, 0, 0)) or current
        current = trials.descend(current)
        best = min(best, current, key=length)
    return best


class _Trials:
    def __init__(self, n: int, accept: Accept, seconds: float | None) -> None:
        self._n, self._accept = n, cache(accept)
        self._deadline = math.inf if seconds is None else time.monotonic() + seconds

    def has_time(self) -> bool:
        return time.monotonic() < self._deadline

    def attempt(self, rules: list[Rule], below: tuple[int, int, int]) -> Protocol | None:
        tried = _shortest(self._n, rules) if self.has_time() else None
        return tried if tried and length(tried) < below and self._accept(tried) else None

    def descend(self, protocol: Protocol) -> Protocol:
        start = 0
        while True:
            changes, bar = list(enumerate(guesses(protocol))), length(protocol)
            # Go on from the last gain, since the guesses before it have just failed.
            for index, rules in changes[start:] + changes[:start]:
                if shorter := self.attempt(rules, bar):
                    protocol, start = shorter, index
                    break
            else:
                return protocol


def length(protocol: Protocol) -> tuple[int, int, int]:
    """Its lines of roles and rules; then its tests and its actions."""
    heads = lines_of(protocol)
    roles = sum(role.name != "others" for role in protocol.roles[1:])
    return roles + len(heads), sum(len(tests) for _, tests in heads), len(protocol.rules)


def _shortest(n: int, rules: Sequence[Rule]) -> Protocol | None:
    again = restated(n, rules)
    if not again or len(again) > MAX_RULES or any(len(rule.tests) > MAX_TESTS for rule in again):
        return None
    return with_roles(n, again)
