"""Saves new requests in batches: those that arrive while one command is under way share the next.

A lone request goes at once. Under load, each command's cost on five replicas is shared by many.
"""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable

from rbfoundry import api
from rbfoundry.catalog.commands import Submit, SubmitAll, Submitted, error_of
from rbfoundry.catalog.records import encode
from rbfoundry.catalog.requests.views import completed

MOST_IN_A_BATCH = 64
BATCH_BYTES = 1 << 20
"""A batch ends with the request that passes this. Networks and offered protocols make requests large."""
MOST_BATCHES = 2
"""At a time, so that one fills while the other is saved."""

_Waiting = tuple[Submit, "asyncio.Future[api.Request]"]


class Intake:
    def __init__(self, save: Callable[[SubmitAll], Awaitable[Submitted]]) -> None:
        self._save = save
        self._queue: deque[_Waiting] = deque()
        self._senders: set[asyncio.Task[None]] = set()

    def submit(self, command: Submit) -> "asyncio.Future[api.Request]":
        self._queue.append((command, saved := asyncio.get_running_loop().create_future()))
        self._senders = {sender for sender in self._senders if not sender.done()}
        if len(self._senders) < MOST_BATCHES:
            self._senders.add(asyncio.create_task(self._send()))
        return saved

    def _fill(self, batch: list[_Waiting]) -> None:
        size = 0
        while self._queue and len(batch) < MOST_IN_A_BATCH and size < BATCH_BYTES:
            batch.append(self._queue.popleft())
            size += len(encode(batch[-1][0]))

    async def _send(self) -> None:
        """Nobody awaits this, so any error goes to the callers."""
        while self._queue:
            batch: list[_Waiting] = []
            try:
                self._fill(batch)
                _reply(batch, await self._save(SubmitAll(tuple(command for command, _ in batch))))
            except Exception as error:
                # Those behind it have waited as long for the ledger, and may as well hear so now.
                while self._queue and isinstance(error, api.Unavailable):
                    batch.append(self._queue.popleft())
                for _, waiting in batch:
                    if not waiting.done():
                        waiting.set_exception(error)


def _reply(batch: list[_Waiting], saved: Submitted) -> None:
    for (_, waiting), result in zip(batch, saved.results, strict=True):
        if waiting.done():
            continue
        if isinstance(result, str):
            waiting.set_exception(error_of(result))
        else:
            waiting.set_result(completed(result[0], saved.views[result[1]]))
