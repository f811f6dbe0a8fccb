"""A `Controller` that is entered again keeps the last run's readers and waits.

A reader that was handling an event meanwhile gets nothing more, with no error, and one with a backlog stops
the new run. `confirmed` says that a running controller has stopped. The control makes a new object each time.
"""

import asyncio
import contextlib

from programs_rig import embed, rig

from rbfoundry.live import ControllerStopped


async def reader_across_runs(g, backlog):
    seen, go_on, node = [], asyncio.Event(), embed(g, "a")

    async def read(node):
        async for event in node.deliveries(after=0):
            seen.append(event.payload)
            if event.payload == b"slow %d" % backlog:
                await go_on.wait()

    async with node:
        reader = asyncio.create_task(read(node))
        await g.send("b", [f"slow {backlog}"])
        for number in range(backlog):
            await g.send("b", [f"more {number}".ljust(2000)])
        await rig.require("the first event", lambda: b"slow %d" % backlog in seen)
        await asyncio.sleep(1)
    async with embed(g, "a") if rig.CONTROL else node as node:
        await rig.require("all being up", lambda: g.all_up("bc"))
        go_on.set()
        await g.send("b", [alarm := f"ALARM {backlog}"])
        await rig.within(10, lambda: alarm.encode() in seen or reader.done())
        is_deaf = not (alarm.encode() in seen or reader.done())
        reader.cancel()
        try:
            print(f"backlog {backlog}: the reader is deaf: {is_deaf}; the members:", node.health().members)
        except ControllerStopped as error:
            print(f"backlog {backlog}: the new run has stopped: {error}")
            return True
    return is_deaf


async def wait_across_runs(g):
    async with embed(g, "a") as node:
        await node.confirmed(await node.broadcast(b"first"))
        g.cut("a", "bc*")
        waiting = asyncio.create_task(node.confirmed(sent := await node.broadcast(b"second")))
        await asyncio.sleep(0.5)
    with contextlib.suppress(ControllerStopped):
        await waiting
    g.mend()
    async with embed(g, "a") if rig.CONTROL else node as node:
        try:
            await asyncio.wait_for(node.confirmed(sent), 30)
        except ControllerStopped as error:
            print(f"confirmed raises '{error}' at the running member {node.health().member}")
            return True
    return False


async def scenario(g):
    await g.certify("abc", "crash:1")
    await g.give_files()
    await asyncio.gather(g.start("b"), g.start("c"))
    return any([await reader_across_runs(g, 0), await reader_across_runs(g, 300), await wait_across_runs(g)])


rig.main(scenario)
