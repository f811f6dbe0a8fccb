"""The order in which one lane's deliveries run.

One runs at a time, in the order in which they were begun. One that meets a batch which nobody serves steps
aside, and so do those that come after it on its branch. A hole thus holds up only what descends from it.
"""

from collections import deque
from collections.abc import Generator, Iterator
from dataclasses import dataclass
from enum import Enum, auto

from rbfoundry.controller.machine.wire import Ref


class Aside(Enum):
    STALLED = auto()  # it goes on asking for a batch
    BEHIND = auto()  # it can do nothing until a stalled one has moved on


Step = bool | Aside  # True if it waits and keeps its turn


@dataclass(eq=False, slots=True)
class Task:
    """The delivery of a batch."""

    ref: Ref
    steps: Generator[Step, None, None]
    is_done: bool = False


class Tasks:
    def __init__(self) -> None:
        self._open: deque[Task] = deque()  # from the first that is not done
        self._ready: deque[Task] = deque()
        self._running: Task | None = None
        self._behind: dict[Ref, list[Task]] = {}
        self.stalled: list[Task] = []
        self.done = 0  # the first so many are

    def __len__(self) -> int:
        return len(self._open)

    def add(self, task: Task) -> None:
        self._open.append(task)
        self._ready.append(task)

    def is_stalled(self, ref: Ref) -> bool:
        return any(task.ref == ref for task in self.stalled)

    def is_aside(self, ref: Ref) -> bool:
        return ref in self._behind or self.is_stalled(ref)

    def recall(self) -> None:
        """A hole may have closed, so those behind one look again."""
        self._ready.extendleft(reversed([task for tasks in self._behind.values() for task in tasks]))
        self._behind.clear()

    def run(self) -> Iterator[None]:
        """Yields after each step of work, where the caller may stop. Ends once all must wait."""
        stalled = iter(self.stalled.copy())
        while task := self._running or self._take(next(stalled, None)):
            self._running = task
            step = next(task.steps, None)
            if step is True:
                return
            if step is False:
                yield
                continue
            self._running = None
            if step is Aside.STALLED:
                self.stalled.append(task)
            elif step is Aside.BEHIND:
                self._behind.setdefault(task.ref, []).append(task)
                yield
            else:
                self._finish(task)

    def _take(self, stalled: Task | None) -> Task | None:
        if stalled:
            self.stalled.remove(stalled)
        return stalled or (self._ready.popleft() if self._ready else None)

    def _finish(self, task: Task) -> None:
        task.is_done = True
        while self._open and self._open[0].is_done:
            self._open.popleft()
            self.done += 1

    def close(self) -> None:
        for task in self._open:
            task.steps.close()
        self.done += len(self._open)
        self._running = None
        for tasks in (self._open, self._ready, self._behind, self.stalled):
            tasks.clear()
