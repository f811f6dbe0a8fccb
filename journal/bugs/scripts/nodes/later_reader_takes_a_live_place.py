"""A task that begins to read takes the place of one that still runs, which skips commands after a restart.

The actuator has left its loop on the first of five commands, and waits to try again. With `--busy` it is
still in its loop, fails later, and is begun again as a new task, with no restart. With `--by-hand` both read
from the start, and call `handled`. The control has no historian.
"""

import asyncio
import sys

import nodes_rig as rig

from rbfoundry.live import Controller, Group, Keys, load_bundle

BUSY, BY_HAND = "--busy" in sys.argv, "--by-hand" in sys.argv
COMMANDS = [f"breaker{number}=open" for number in range(5)]


async def read(node, got):
    async for event in node.deliveries(confirm=not BY_HAND):
        got.append(event.payload.decode())
        if BY_HAND:
            node.handled(event.position)


async def fail_on_the_first(node):
    async for _ in node.deliveries(confirm=not BY_HAND):
        await asyncio.sleep(60 if BY_HAND else 3 * BUSY)
        break
    await asyncio.sleep(0 if BUSY else 60)


async def scenario(g):
    async def try_again(node):
        task = asyncio.create_task(read(node, done))
        await asyncio.sleep(5)
        task.cancel()

    await g.certify("abc", "crash:1")
    await g.give_files()
    await asyncio.gather(g.start("b"), g.start("c"))
    group, keys = Group.load(g.folder / "a.json"), Keys.load(g.folder / "a.keys")
    files = load_bundle(g.folder / "a.bundle", group), group, keys, g.data("a")
    done, address = [], f"127.0.0.1:{g.port('a')}"
    async with Controller(*files, listening=address, first_start=True) as node:
        await rig.require("all being up", lambda: set(node.health().members.values()) == {"up"})
        tasks = [asyncio.create_task(fail_on_the_first(node))]
        if BY_HAND and not rig.CONTROL:
            tasks.append(asyncio.create_task(read(node, [])))
        await g.send("b", COMMANDS)
        await asyncio.sleep(1)
        if not BY_HAND and not rig.CONTROL:
            tasks.append(asyncio.create_task(read(node, [])))
        await asyncio.sleep(3)
        if BUSY:
            await g.send("b", ["later"])
            await asyncio.sleep(1)
            await try_again(node)
        for task in tasks:
            task.cancel()
    if not BUSY:
        async with Controller(*files, listening=address) as node:
            await try_again(node)
    print("the actuator carried out:", done)
    return set(COMMANDS) - set(done)


rig.main(scenario)
