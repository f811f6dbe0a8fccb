"""The one position that a member saves for its program, which all readers without their own share."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from weakref import WeakKeyDictionary


@dataclass(eq=False)
class Hold:
    """How far one loop over the log lets the bookmark go."""

    position: int
    by_hand: bool  # its program calls `handled`
    is_in_use: Callable[[], bool]  # false as soon as the loop is left, though Python closes it later
    given: int = 0  # the position of its last event
    is_open: bool = True
    is_relieved: bool = False  # another loop has taken its place since its last event, and gets that too

    @property
    def has_ended(self) -> bool:
        return not (self.is_open and self.is_in_use())


class Bookmark:
    """It follows the slowest loop. One that has ended holds it until another has taken its place.

    A reader is a task. Its next loop goes on from its last, whatever the other readers have done meanwhile.
    """

    def __init__(self, number_of: Callable[[int], int], save: Callable[[int], None]) -> None:
        """Readers may have different positions for one event, so `number_of` gives its place in the log."""
        self._number_of, self._save = number_of, save
        self._holds: list[Hold] = []
        self._own: WeakKeyDictionary[object, list[Hold]] = WeakKeyDictionary()  # by reader

    def place_of(self, reader: object) -> int | None:
        """None for a new reader, which begins at the bookmark."""
        return self._slowest(own) if (own := self._own.get(reader)) else None

    @contextmanager
    def held(self, reader: object, hold: Hold) -> Iterator[None]:
        own = self._own.setdefault(reader, [])

        def release(hold: Hold) -> None:
            for holds in own, self._holds:
                holds[:] = (each for each in holds if each is not hold)

        if others := own or [each for each in self._holds if each.has_ended]:
            # Nothing more shows whose place it takes, so it is that of the one with the least to lose.
            last = max(others, key=lambda other: (other.has_ended, self._number_of(other.position)))
            last.is_relieved = True
            if last.has_ended:
                release(last)
        own.append(hold)
        self._holds.append(hold)
        self.move(hold.position, hold)
        try:
            yield
        finally:
            hold.is_open = False
            if hold.is_relieved:
                release(hold)
                own[:] = own or [hold]  # It is still this reader's place, if another has taken it.

    def handled(self, reader: object, position: int) -> None:
        """For the caller's loop. Of several, it is for the one that gave the position, if only one did."""
        loops = [each for each in self._holds if each.by_hand]
        loops = [each for each in loops if each in self._own.get(reader or self, ())] or loops
        if loops[1:]:
            loops = [each for each in loops if each.position <= position <= each.given]
        self.move(position, loops[0] if len(loops) == 1 else None)

    def move(self, position: int, hold: Hold | None) -> None:
        if hold:
            hold.position = position
        self._save(self._slowest(self._holds) if self._holds else position)

    def _slowest(self, holds: list[Hold]) -> int:
        positions = {hold.position for hold in holds}
        return min(positions, key=self._number_of) if len(positions) > 1 else positions.pop()
