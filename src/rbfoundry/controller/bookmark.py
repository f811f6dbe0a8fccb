"""The one position that a member saves for its program, which all readers without their own share."""

import inspect
import traceback
from asyncio import Task
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from types import CodeType
from weakref import WeakKeyDictionary

Callers = tuple[CodeType, ...]


def callers() -> Callers:
    """The functions that have led to this call. Different ones may be another reader's."""
    return tuple(frame.f_code for frame, _ in traceback.walk_stack(inspect.currentframe()))


@dataclass(eq=False)
class Hold:
    """How far one loop over the log lets the bookmark go."""

    position: int
    by_hand: bool  # its program calls `handled`
    task: Callable[[], Task[object] | None]  # the one that began it
    loop: Callable[[], object | None]  # gone as soon as the loop is left, though Python closes it later
    callers: Callers = ()
    given: int = 0  # the position of its last event
    is_open: bool = True
    is_relieved: bool = False  # its task has begun another loop since its last event, which gets that too
    lent_to: set[Callers] = field(default_factory=set)  # tasks that began here while its own was pausing

    @property
    def has_ended(self) -> bool:
        """A task that has returned may have passed its loop on. Only one that has raised keeps a stack."""
        task = self.task()
        return (
            not self.is_open or self.loop() is None or bool(task and task.done() and task.get_stack(limit=1))
        )

    @property
    def is_vacant(self) -> bool:
        task = self.task()
        return self.has_ended and (task is None or task.done())


class Bookmark:
    """It follows the slowest reader. A reader is a task, whose next loop goes on from its last.

    Tasks that run at the same time are different readers. So a reader holds the bookmark until its task has
    ended, and another has then begun in its place.
    """

    def __init__(self, number_of: Callable[[int], int], save: Callable[[int], None]) -> None:
        """Readers may have different positions for one event, so `number_of` gives its place in the log."""
        self._number_of, self._save = number_of, save
        self._holds: list[Hold] = []
        self._own: WeakKeyDictionary[object, list[Hold]] = WeakKeyDictionary()  # by reader

    def place_of(self, reader: object, callers: Callers) -> int | None:
        """A new reader begins at the slowest that it may stand for. None is the saved position."""
        holds = self._own.get(reader) or self._holds
        if reader not in self._own and any(each.is_vacant for each in holds):
            holds = [each for each in holds if each.is_vacant or callers not in each.lent_to]
        return self._slowest(holds) if holds else None

    @contextmanager
    def held(self, reader: object, hold: Hold) -> Iterator[None]:
        own = self._own.setdefault(reader, [])
        for each in self._holds:
            if each.lent_to and not own:
                each.lent_to.add(hold.callers)

        def release(hold: Hold) -> None:
            for holds in own, self._holds:
                holds[:] = (each for each in holds if each is not hold)

        if others := own or [each for each in self._holds if each.is_vacant]:
            last = self._furthest(others)
            last.is_relieved = True
            if last.has_ended:
                release(last)
        elif pausing := [each for each in self._holds if each.has_ended and not each.lent_to]:
            self._furthest(pausing).lent_to.add(hold.callers)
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

    def _furthest(self, holds: list[Hold]) -> Hold:
        """Nothing shows whose place a loop takes, so it is that of the one with the least to lose."""
        return max(holds, key=lambda hold: (hold.has_ended, self._number_of(hold.position)))

    def _slowest(self, holds: list[Hold]) -> int:
        positions = {hold.position for hold in holds}
        return min(positions, key=self._number_of) if len(positions) > 1 else positions.pop()
