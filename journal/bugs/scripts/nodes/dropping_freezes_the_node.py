"""A node is cut off, and 1,100 connections each leave it 100 readings. It must go on answering.

In the control each leaves 50, which is within the bound, so none is dropped.
"""

import asyncio
import time

from nodes_rig import CONTROL, main


async def scenario(group):
    await group.begin("abc", "crash:1")
    await group.send("a", ["first"])
    group.cut("a", "bc*")
    await group.send("a", ["x" * 500_000] * 30, until=None)
    await asyncio.sleep(2)
    watcher, longest = await group.client("a"), 0
    for _ in range(1100):
        client = await group.client("a")
        for number in range(50 if CONTROL else 100):
            client.ask("send", text=f"reading {number}")
        client.writer.close()
        began = time.monotonic()
        watcher.ask("health")
        await watcher.next()
        longest = max(longest, time.monotonic() - began)
    group.say(f"the longest wait for health: {longest:.1f} s")
    return longest > 5


main(scenario)
