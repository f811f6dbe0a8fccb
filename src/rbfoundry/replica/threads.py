"""Work that should not hold up the replica's heartbeats."""

import asyncio
from collections.abc import Callable
from typing import TypeVar

Result = TypeVar("Result")


async def off_the_loop(work: Callable[[], Result]) -> Result:
    """Run it on a thread, or here if none can start. It may then run twice, so it must change nothing."""
    try:
        running = asyncio.get_running_loop().run_in_executor(None, work)
    except RuntimeError:
        return work()
    return await running
