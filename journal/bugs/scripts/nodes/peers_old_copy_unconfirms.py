"""A peer's folder from before a closing makes a sound origin say that it had lost its own.

In the control the epoch is not closed.
"""

import asyncio
import shutil
import signal

import nodes_rig as rig


async def scenario(g):
    g.options = ["--history", "4"]
    await g.begin("abc", "crash:1", "--share", 4)
    seen = [await g.follow(name) for name in "ab"]
    await g.send("a", ["first"])
    await rig.require("all being up", g.all_up)
    await g.stop("c", signal.SIGTERM)
    shutil.copytree(g.data("c"), g.folder / "copy")
    await g.start("c")
    for _ in range(20):
        await g.send("a", ["file".ljust(900_000)])
    await g.begin(None, None)
    await g.begin(None, None, *["--close"] * (not rig.CONTROL))
    await asyncio.sleep(4)
    await g.stop("c")
    shutil.rmtree(g.data("c"))
    shutil.copytree(g.folder / "copy", g.data("c"))
    client = await g.client("a")
    answers = client.collect()
    await g.start("c", wait=False)
    for number in range(2000):
        client.ask("send", text=f"relay={number}", confirm=True)
        await asyncio.sleep(0.002)
    await asyncio.sleep(15)
    failed = [e for e in answers if e["event"] in ("unconfirmed", "refused")]
    print(len(failed), "were not confirmed:", failed[:1])
    print("missed at a and b:", [e for events in seen for e in events if e["event"] == "missed"])
    print("all are up:", await g.all_up(), "and a's alarms:", (await g.health("a"))["alarms"])
    return failed


rig.main(scenario)
