"""Lasting tasks, whose errors must not go unnoticed."""

import asyncio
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
