"""Shares one slice of each turn of the event loop among all the readers of a member's log."""

import asyncio
import time
from collections import deque

_SLICE_SECONDS = 0.01  # With less, a reader falls behind a member that is busy.


class ReadingTime:
    """So a turn is no longer for having many readers. They take turns, and those that were idle go first."""

    def __init__(self) -> None:
        self._until: float | None = None  # None until this turn's first read
        self._waiting: deque[asyncio.Event] = deque()

    def is_left(self) -> bool:
        if self._until is None:
            self._until = time.monotonic() + _SLICE_SECONDS
            asyncio.get_running_loop().call_soon(self._renew)
            return True
        return time.monotonic() < self._until

    async def wait(self, *, was_idle: bool) -> None:
        """Until the caller may read once more."""
        if self.is_left():
            return
        if not self._waiting:
            await asyncio.sleep(0)
            if not self._waiting and self.is_left():
                return
        called = asyncio.Event()
        self._waiting.appendleft(called) if was_idle else self._waiting.append(called)
        if self._until is None:
            self._renew()
        try:
            while await called.wait() and not self.is_left():
                called.clear()
        finally:
            self._waiting.remove(called)

    def _renew(self) -> None:
        self._until = None
        for called in self._waiting:
            called.set()
