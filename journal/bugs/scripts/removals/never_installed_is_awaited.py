"""A new group starts without `--first-start`, as in a rollout. One device never works, and is replaced.

The others then stay `behind`, and wait for it. In the control it has run once.
"""

import asyncio

from removals_rig import rig


async def scenario(g):
    await g.certify("abc", "crash:1")
    await g.give_files()
    g.used, first = set("abcd"), "abc" if rig.CONTROL else "ab"
    await asyncio.gather(*map(g.start, first))
    await rig.require("their being up", lambda: g.all_up(first))
    await asyncio.sleep(2)
    await g.stop("c")
    await g.certify("abd")
    await g.give_files()
    await g.start("d")
    is_up = await rig.within(40, g.all_up)
    events = await g.send("a", ["x"], until=None)
    await asyncio.sleep(5)
    print([e["event"] for e in events])
    for name in g.members:
        health = await g.health(name)
        print(name, health["epoch"], health["members"], health["warnings"])
    return not is_up


rig.main(scenario)
