"""A `Controller` that is entered again after its disk was full hangs in every call.

Run it under `unshare -m`, as root. In the control the disk is never full.
"""

import asyncio

import nodes_rig as rig

from rbfoundry.live import Controller, ControllerStopped, Group, Keys, load_bundle


async def scenario(g):
    g.mount("a", 60)
    await g.certify("abc", "crash:1")
    await g.give_files()
    await asyncio.gather(g.start("b"), g.start("c"))
    group, keys = Group.load(g.folder / "a.json"), Keys.load(g.folder / "a.keys")
    bundle = load_bundle(g.folder / "a.bundle", group)
    node = Controller(bundle, group, keys, g.data("a"), listening=f"127.0.0.1:{g.port('a')}")
    try:
        async with node:
            if not rig.CONTROL:
                g.fill("a")
            for _ in range(8):
                await node.broadcast(bytes(900_000))
    except ControllerStopped as error:
        print(error)
    g.unfill("a")
    async with node:
        try:
            await asyncio.wait_for(node.broadcast(b"ALARM", urgent=True), 30)
        except TimeoutError:
            print("no answer in 30 s:", node.health())
            return True
    return False


rig.main(scenario)
