"""a confirms more than the history keeps, gets a new key, and confirms a setting. Then d loses its folder.

e is dead, so d waits before it skips, and is restarted meanwhile. In the control it is not restarted.
"""

import asyncio
import shutil

from groups_rig import main, rig


async def scenario(g):
    g.links, g.options = "all", ["--history", "4"]
    await g.begin("abcde", "crash:2", "--share", 4)
    await g.send("a", [*["file".ljust(500_000)] * 40, "breaker=open"])
    await g.certify(None, None, "--new-key", "a")
    await g.give_files("bcde")
    await rig.require("the old key's stop", lambda: not g.runs("a"))
    await g.give_files("a")
    await g.start("a")
    await rig.require("all being up", g.all_up)
    await g.send("a", ["breaker=closed"])
    await asyncio.sleep(4)
    await asyncio.gather(*map(g.stop, "de"))
    shutil.rmtree(g.data("d"))
    g.delays = dict.fromkeys(g.wires, 0.005)
    await g.start("d")
    await asyncio.sleep(4)
    if not rig.CONTROL:
        await g.stop("d")
        await g.start("d")
    events = await g.follow("d")
    await rig.require("d's catching up", lambda: sum("breaker" in e.get("text", "") for e in events) == 2)
    print([event.get("text", "missed").strip() for event in events])
    return events[-1].get("text") != "breaker=closed"


main(scenario)
