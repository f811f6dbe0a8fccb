"""Decides which open studies run, since a coordinator's machine has room for only a few.

A study that gives up its place loses little: its searches go on, and its next run finds their answers. So one
whose turn is over makes way for one that waits. Half of the places are for first turns, which are short. The
others go to returning studies in order, and each turn there is twice the last, so that every study ends.
Those that wait for such a turn run in any free place meanwhile.
"""

from collections.abc import Iterator, Sequence
from itertools import islice
from math import inf
from typing import NamedTuple

MOST_RUNNING, FIRST_TURN_SECONDS = 8, 30.0
_FIRST, _LATER = range(MOST_RUNNING // 2), range(MOST_RUNNING // 2, MOST_RUNNING)


class _Turn(NamedTuple):
    study: str
    seconds: float
    ends: float


class Places:
    def __init__(self) -> None:
        self._turns: dict[int, _Turn] = {}  # by place
        self._returning: dict[str, float] = {}  # in their order, with the seconds of their next turns

    def deal(self, names: Sequence[str], now: float) -> set[str]:
        """Of the open studies, given oldest first, those that should be running."""
        are_open = set(names)
        self._turns = {place: turn for place, turn in self._turns.items() if turn.study in are_open}
        self._returning = {name: seconds for name, seconds in self._returning.items() if name in are_open}
        for (name, seconds), place in zip(
            list(self._returning.items()), self._on_offer(_LATER, now), strict=False
        ):
            del self._returning[name]
            self._give(place, _Turn(name, seconds, now + seconds))
        known = self._running() | self._returning.keys()
        places = [*_FIRST, *(place for place in _LATER if place not in self._turns)]
        for name, place in zip(
            (n for n in names if n not in known), self._on_offer(places, now), strict=False
        ):
            self._give(place, _Turn(name, FIRST_TURN_SECONDS, now + FIRST_TURN_SECONDS))
        return self._running() | set(islice(self._returning, MOST_RUNNING - len(self._turns)))

    def _running(self) -> set[str]:
        return {turn.study for turn in self._turns.values()}

    def _on_offer(self, places: Sequence[int], now: float) -> Iterator[int]:
        """The free ones, and then those whose turns have been over for longest."""
        ends = {place: self._turns[place].ends if place in self._turns else -inf for place in places}
        return (place for place in sorted(ends, key=ends.__getitem__) if ends[place] <= now)

    def _give(self, place: int, turn: _Turn) -> None:
        if last := self._turns.get(place):
            self._returning[last.study] = 2 * last.seconds
        self._turns[place] = turn
