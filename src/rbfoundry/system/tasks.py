"""Lasting tasks, whose errors must not go unnoticed."""

import asyncio
import contextlib
from collections.abc import Awaitable
from typing import Any, TypeVar

Result = TypeVar("Result")


async def beside(work: Awaitable[Result], *lasting: Awaitable[object]) -> Result:
    """Run the others for as long as `work` runs. An error in any ends all, and is raised as it is."""
    working = asyncio.ensure_future(work)
    running: set[asyncio.Future[Any]] = {working, *map(asyncio.ensure_future, lasting)}
    try:
        while not working.done():
            done, running = await asyncio.wait(running, return_when=asyncio.FIRST_COMPLETED)
            for task in done:
                task.result()
        return working.result()
    finally:
        for task in running:
            task.cancel()
        await asyncio.gather(*running, return_exceptions=True)


async def wait_at_most(seconds: float, event: asyncio.Event) -> None:
    """Before Python 3.12, `asyncio.wait_for` drops a cancellation that comes just as the event is set."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            await event.wait()
