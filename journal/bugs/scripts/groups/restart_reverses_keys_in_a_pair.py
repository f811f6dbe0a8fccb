"""In a pair, a confirms a file and a setting, gets a new key, and confirms another value.

b loses its folder, and is restarted while it fetches the file. In the control it is not restarted.
"""

import asyncio
import shutil
import signal

from groups_rig import main, rig


async def scenario(g):
    g.links = "all"
    await g.begin("ab", "crash:1")
    await g.send("a", ["file".ljust(1_000_000), "breaker=open"])
    await g.certify(None, None, "--new-key", "a")
    await g.give_files("b")
    await rig.require("the old key's stop", lambda: not g.runs("a"))
    await g.give_files("a")
    await g.start("a")
    await rig.require("all being up", g.all_up)
    await g.send("a", ["breaker=closed"])
    await g.certify(None, None, "--close")
    await g.give_files()
    await rig.require("all being up", g.all_up)
    await g.stop("b")
    shutil.rmtree(g.data("b"))
    g.rates = dict.fromkeys(g.wires, 125_000)
    await g.start("b")
    await asyncio.sleep(4)
    if not rig.CONTROL:
        await g.stop("b", signal.SIGTERM)
        await g.start("b")
    events = await g.follow("b")
    await rig.require("b's catching up", lambda: len(events) == 3)
    print([event["text"].strip() for event in events])
    return events[-1]["text"] != "breaker=closed"


main(scenario)
