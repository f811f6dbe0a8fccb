"""A removed member that only takes connections is never dialled again once it has named its heads.

Its links are reset once during the handover. In the control they are not. With `--dials` it can dial too.
"""

import asyncio
import sys

import nodes_rig as rig


async def scenario(g):
    if "--dials" not in sys.argv:
        g.routes = {("e", peer): "nobody" for peer in "abcd"}
    await g.begin("abcde", "byzantine:1")
    await g.send("e", ["hello"])
    events = await g.follow("a")
    g.cut("e", "abcd*")
    await g.send("e", [f"file{number}".ljust(900_000) for number in range(6)] + ["ALARM"], until="accepted")
    await g.begin("abcd", "byzantine:1")
    g.delays = {frozenset(("e", peer)): 0.1 for peer in "abcd*"}  # 640 KiB a second
    g.mend()

    async def is_leaving():
        return any("removed" in warning for warning in (await g.health("e"))["warnings"])

    await rig.require("e's learning of its removal", is_leaving)
    await asyncio.sleep(3)
    if not rig.CONTROL:
        g.cut("e", "abcd*")
        g.mend()
    g.delays = {}
    await rig.within(90, lambda: not g.runs("e"))
    await asyncio.sleep(2)
    print("a has:", [e.get("text", "missed").strip() for e in events])
    print("all are up:", await g.all_up(), "and a warns:", (await g.health("a"))["warnings"])
    print("e's exit code:", g.processes["e"].poll())
    return not any(e.get("text") == "ALARM" for e in events)


rig.main(scenario)
