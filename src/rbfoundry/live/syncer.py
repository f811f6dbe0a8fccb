"""A thread that waits for the disk, so that the event loop need not. It costs less than an executor."""

import asyncio
import threading
from collections.abc import Callable
from queue import SimpleQueue

from rbfoundry.live.history import History


class Syncer:
    """Syncs `history` once for each `start`, and then runs `done` in the loop, with any error."""

    def __init__(self, history: History, done: Callable[[Exception | None], None]) -> None:
        self._history, self._done, self._loop = history, done, asyncio.get_running_loop()
        self._wanted: SimpleQueue[bool] = SimpleQueue()
        self._thread = threading.Thread(target=self._serve, daemon=True)
        self._thread.start()

    def start(self) -> None:
        self._wanted.put(True)

    async def close(self) -> None:
        self._wanted.put(False)
        await asyncio.to_thread(self._thread.join)

    def _serve(self) -> None:
        while self._wanted.get():
            failure = None
            try:
                self._history.sync()
            except Exception as error:
                failure = error
            self._loop.call_soon_threadsafe(self._done, failure)
