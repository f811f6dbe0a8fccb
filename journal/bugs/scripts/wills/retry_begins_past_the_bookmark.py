"""An actuator leaves its loop on a failed command, and tries again under `wait_for`, so in a new task.

Meanwhile a report has read the log and ended. The retry begins where the report ended.
The control has no report.
"""

import asyncio
import contextlib
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "nodes"))
import nodes_rig as rig

from rbfoundry.live import Controller, Group, Keys, load_bundle

COMMANDS = [f"breaker{number}=open" for number in range(5)]


async def read_for(node, seconds):
    async def read():
        async for event in node.deliveries():
            got.append(event.payload.decode())

    got = []
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(asyncio.create_task(read()), seconds)
    return got


async def scenario(g):
    await g.certify("abc", "crash:1")
    await g.give_files()
    await asyncio.gather(g.start("b"), g.start("c"))
    group, keys = Group.load(g.folder / "a.json"), Keys.load(g.folder / "a.keys")
    files = load_bundle(g.folder / "a.bundle", group), group, keys, g.data("a")
    address = f"127.0.0.1:{g.port('a')}"
    async with Controller(*files, listening=address, first_start=True) as node:
        await rig.require("all being up", lambda: set(node.health().members.values()) == {"up"})
        await g.send("b", COMMANDS)
        async for _ in node.deliveries():
            break
        if not rig.CONTROL:
            await read_for(node, 2)
        await g.send("b", ["later"])
        done = await read_for(node, 3)
    async with Controller(*files, listening=address) as node:
        print(f"the retry got {done}, and the next start {await read_for(node, 3)}")
    return set(COMMANDS) - set(done)


rig.main(scenario)
