"""A program has one reader. It reads once in its main task, and then under `wait_for`, through two functions.

The second function gets again all that the first has handled. The control uses one function.
"""

import asyncio
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "programs"))
from programs_rig import embed, rig


async def read_until(node, last):
    got = []
    async for event in node.deliveries():
        got.append((type(event).__name__, event.payload.decode()))
        if event.payload == last:
            return got


async def wind_down(node):
    return await read_until(node, b"end")


async def scenario(g):
    await g.certify("abc", "crash:1")
    await g.give_files()
    await asyncio.gather(g.start("b"), g.start("c"))
    async with embed(g, "a", first_start=True) as node:
        await g.send("b", ["hello", "one", "two", "three", "stop", "end"])
        await read_until(node, b"hello")
        await asyncio.wait_for(read_until(node, b"stop"), 30)
        got = await asyncio.wait_for(read_until(node, b"end") if rig.CONTROL else wind_down(node), 30)
    print(got)
    return len(got) > 2


rig.main(scenario)
