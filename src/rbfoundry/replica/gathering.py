"""Makes one call of many. A lone item leaves at once, and those that come while it is away share a call."""

import asyncio
from collections import deque
from collections.abc import Awaitable, Callable, Sequence
from typing import Generic, TypeVar

GROUP_BYTES = 1 << 20

Item = TypeVar("Item")
Result = TypeVar("Result")


class Gathering(Generic[Item, Result]):
    def __init__(
        self,
        send: Callable[[list[Item]], Awaitable[Sequence[Result]]],
        seconds: float,
        most_away: int,
        hold: Callable[[], Awaitable[None]] | None = None,
    ) -> None:
        """A group waits until the last is back or `seconds` old, then for room, and then for `hold`."""
        self._send, self._seconds, self._most_away, self._hold = send, seconds, most_away, hold
        self._waiting = deque[tuple[Item, int, asyncio.Future[Result]]]()
        self._away: set[asyncio.Task[None]] = set()
        self._sender: asyncio.Task[None] | None = None

    def ask(self, item: Item, size: int = 0) -> asyncio.Future[Result]:
        """The item joins no call that has begun. If the future is cancelled in time, it is never sent."""
        self._waiting.append((item, size, result := asyncio.Future[Result]()))
        if self._sender is None or self._sender.done():
            self._sender = asyncio.create_task(self._send_all())
        return result

    async def _send_all(self) -> None:
        while self._waiting:
            while len(self._away) >= self._most_away:
                await asyncio.wait(self._away, return_when=asyncio.FIRST_COMPLETED)
            if self._hold is not None:
                await self._hold()
            self._away.add(latest := asyncio.create_task(self._send_group()))
            latest.add_done_callback(self._away.discard)
            await asyncio.wait([latest], timeout=self._seconds)

    async def _send_group(self) -> None:
        items, results, room = [], [], GROUP_BYTES
        while self._waiting and room > 0:
            item, size, result = self._waiting.popleft()
            if not result.done():
                items.append(item)
                results.append(result)
                room -= size
        try:
            for result, value in zip(results, await self._send(items) if items else (), strict=True):
                if not result.done():
                    result.set_result(value)
        except Exception as error:
            for result in results:
                if not result.done():
                    result.set_exception(error)
