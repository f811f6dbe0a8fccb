"""Whether a job advances, and how much computing it has had.

The coordinator goes by these and not by a clock, so a job is neither charged for waiting nor counted on while
it stands still. Each job's task has its own `Pace`, which whatever computes for it finds with `current`.
"""

import asyncio
import contextlib
import mmap
import time
from collections.abc import Awaitable, Callable, Iterator
from contextvars import ContextVar
from typing import Any

import psutil

QUIET_SECONDS = 1.0
"""A child that has not computed for this long may be waiting for its own children, as a live run does."""
IDLE_SHARE = 0.01
"""Of a core. Children that use less between them only idle, as nodes do that wait for a paused one."""


class Gauge:
    """How far a check has come, in memory that a forked child shares with the worker."""

    def __init__(self) -> None:
        self._cells = memoryview(mmap.mmap(-1, 16)).cast("q")
        self._cells[0] = -1

    def checking(self, states: int, frontier: int = 0) -> None:
        self._cells[0], self._cells[1] = states, False

    def rechecking(self, states: int) -> None:
        self._cells[0], self._cells[1] = states, True

    def read(self) -> tuple[int | None, bool]:
        """The states, or None before a check has begun, and whether it is re-checking."""
        return None if self._cells[0] < 0 else self._cells[0], bool(self._cells[1])


class Pace:
    def __init__(self, job: str = "", handed: int = 0, on_news: Callable[[], None] = lambda: None) -> None:
        self.job, self.handed, self._on_news, self.is_saving = job, handed, on_news, False
        self.progress: dict[str, Any] = {}
        """Of the sharded check that it directs, if any."""
        self.gauge: Gauge | None = None
        self._children: dict[psutil.Process, tuple[float, float]] = {}
        """The CPU time of each, and when it last grew."""
        self._ended = self._helped = 0.0
        self._advanced_at = time.monotonic()
        self._delegated = 0

    def note_saving(self) -> None:
        """The coordinator hears of it at once, and may hand out the next task."""
        self.is_saving = True
        self._on_news()

    def advance(self, seconds: float = 0.0) -> None:
        """It has got further, by `seconds` of computing that no child of this process did."""
        self._ended += seconds
        self._advanced_at = time.monotonic()

    @contextlib.contextmanager
    def watching(self, pid: int) -> Iterator[None]:
        """The process may have computed for other jobs before. Raises OSError if it is gone."""
        try:
            before = _cpu_seconds(child := psutil.Process(pid))
        except psutil.Error as error:
            raise ProcessLookupError(pid) from error
        self._children[child], self._ended = (before, time.monotonic()), self._ended - before
        try:
            yield
        finally:
            self.advance(self._children.pop(child)[0])

    @contextlib.contextmanager
    def delegated(self) -> Iterator[None]:
        """For work that has its own ways of replacing whatever stands still."""
        self._delegated += 1
        try:
            yield
        finally:
            self._delegated -= 1
            self.advance()

    async def unless_still(self, work: Awaitable[bytes], seconds: float) -> bytes | None:
        """Cancels the work and returns None once it has stood still for so long."""
        self.advance()
        task = asyncio.ensure_future(work)
        try:
            while not (await asyncio.wait([task], timeout=QUIET_SECONDS))[0]:
                if self.read()[1] >= seconds:
                    return None
            return task.result()
        finally:
            task.cancel()
            await asyncio.gather(task, return_exceptions=True)

    def read(self) -> tuple[float, float]:
        """The seconds of computing so far, and for how long it has stood still."""
        now = time.monotonic()
        for child, (before, grown_at) in self._children.items():
            with contextlib.suppress(psutil.Error, OSError):
                if (used := _cpu_seconds(child)) > before:
                    self._children[child] = used, now
                elif now - grown_at > QUIET_SECONDS:
                    helped = sum(map(_cpu_seconds, child.children(recursive=True)))
                    if abs(helped - self._helped) > IDLE_SHARE * (now - grown_at):
                        self._children[child], self._helped = (before, now), helped
        computed = self._ended + sum(used for used, _ in self._children.values())
        advanced_at = now if self._delegated else self._advanced_at
        return computed, now - min((at for _, at in self._children.values()), default=advanced_at)


def _cpu_seconds(process: psutil.Process) -> float:
    times = process.cpu_times()
    return float(times.user + times.system)


_current: ContextVar[Pace] = ContextVar("pace")


def adopt(pace: Pace) -> None:
    """For this task and those that it starts."""
    _current.set(pace)


def current() -> Pace:
    return _current.get(None) or Pace()
