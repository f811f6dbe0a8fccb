"""The one position that a member saves for its program, which all readers without their own share."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass


@dataclass(eq=False)
class Hold:
    """How far one reader lets the bookmark go."""

    by_hand: bool  # its program calls `handled`
    position: int | None = None  # None until it has finished an event
    is_open: bool = True
    is_relieved: bool = False  # another reader has begun since its last event, and so gets that event too


class Bookmark:
    """It follows the slowest reader. One that has ended holds it until another has taken its place."""

    def __init__(self, number_of: Callable[[int], int], save: Callable[[int], None]) -> None:
        """Readers may have different positions for one event, so `number_of` gives its place in the log."""
        self._number_of, self._save = number_of, save
        self._holds: list[Hold] = []

    @contextmanager
    def held(self, by_hand: bool) -> Iterator[Hold]:
        if others := [other for other in self._holds if not other.is_open] or self._holds:
            # Nothing shows whose place it takes, so it is that of the one with the least to lose.
            furthest = max(
                others, key=lambda other: self._number_of(other.position) if other.position else -1
            )
            furthest.is_relieved = True
            if not furthest.is_open:
                self._holds.remove(furthest)
        self._holds.append(hold := Hold(by_hand))
        try:
            yield hold
        finally:
            hold.is_open = False
            if hold.is_relieved:
                self._holds.remove(hold)

    def move(self, position: int, hold: Hold | None = None) -> None:
        """For one reader, or else for all whose program moves it by hand."""
        for each in self._holds:
            if each is hold or (hold is None and each.by_hand):
                each.position = position
        positions = [each.position for each in self._holds if each.position is not None]
        if len(positions) == len(self._holds):
            self._save(min(positions, key=self._number_of) if len({position, *positions}) > 1 else position)
