"""Syncs the store in a thread, since any disk can hang and the event loop must go on to say so.

The loop does wait for a disk that has been quick, for a moment. That saves it a wake-up, and the inputs that
arrive meanwhile share the next sync.
"""

import asyncio
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from queue import Empty, SimpleQueue

_QUICK_SECONDS, _LONGEST_WAIT_SECONDS = 0.003, 0.02


class Saver:
    """`done` is called in the loop after each sync, with any error, and perhaps before `start` returns."""

    def __init__(self, sync: Callable[[], None], done: Callable[[Exception | None], None]) -> None:
        self._sync, self._done, self._loop = sync, done, asyncio.get_running_loop()
        self._mean_seconds = 1.5 * _QUICK_SECONDS
        self._orders: SimpleQueue[bool] = SimpleQueue()
        self._results: SimpleQueue[Exception | None] = SimpleQueue()
        self._loop_waits = False
        self._thread = threading.Thread(target=self._serve, daemon=True)
        self._thread.start()

    def start(self) -> None:
        waits = self._loop_waits = self._mean_seconds <= _QUICK_SECONDS
        self._orders.put(True)
        if waits:
            try:
                result = self._results.get(timeout=_LONGEST_WAIT_SECONDS)
            except Empty:
                self._loop_waits = False
                self._collect()  # The sync may have ended just before the thread could see that.
            else:
                self._done(result)

    def stop(self) -> None:
        self._orders.put(False)

    async def finish(self) -> None:
        """Stop after the present sync. It needs no callback, since a signal's handler can raise in one."""
        self.stop()
        while self._thread.is_alive():
            await asyncio.sleep(_QUICK_SECONDS)
        self._collect()

    def _collect(self) -> None:
        if not self._results.empty():
            self._done(self._results.get())

    def _serve(self) -> None:
        while self._orders.get():
            began, result = time.monotonic(), None
            try:
                self._sync()
            except Exception as error:
                result = error
            self._mean_seconds += (time.monotonic() - began - self._mean_seconds) / 16
            self._results.put(result)
            if not self._loop_waits:
                with suppress(RuntimeError):  # The loop has been closed meanwhile.
                    self._loop.call_soon_threadsafe(self._collect)
