"""A thread that waits for the disk, so that the event loop need not. It costs less than an executor."""

import asyncio
import contextlib
import threading
from collections.abc import Callable
from queue import SimpleQueue

Done = Callable[[Exception | None], None]


class Syncer:
    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._jobs: SimpleQueue[tuple[Callable[[], None], Done] | None] = SimpleQueue()
        self._thread = threading.Thread(target=self._serve, daemon=True)
        self._thread.start()

    def start(self, sync: Callable[[], None], done: Done) -> None:
        """Run `sync` after those before it, and then `done` in the loop, with any error."""
        self._jobs.put((sync, done))

    def stop(self) -> None:
        """Let the thread end once its syncs have."""
        self._jobs.put(None)

    async def close(self) -> None:
        self.stop()
        await asyncio.to_thread(self._thread.join)

    def _serve(self) -> None:
        while (job := self._jobs.get()) is not None:
            sync, done = job
            failure = None
            try:
                sync()
            except Exception as error:
                failure = error
            with contextlib.suppress(RuntimeError):  # The loop has been closed meanwhile.
                self._loop.call_soon_threadsafe(done, failure)
