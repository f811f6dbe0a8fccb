"""After many changes of key, a removed member exits with 3 without handing over what it has accepted.

The control makes only a few of those changes.
"""

import asyncio

import nodes_rig as rig

CHANGES = 5 if rig.CONTROL else 130


async def scenario(g):
    await g.begin("abc", "crash:1")
    for number in range(CHANGES):
        await asyncio.gather(g.send("c", [f"setting={number}"]), g.send("c", ["ALARM"], urgent=True))
        await g.certify(None, None, "--new-key", "c")
        await g.give_files("ab")
        await rig.require("the old key's exit", lambda: not g.runs("c"))
        await g.give_files("c")
        await g.start("c")
        await rig.require("all being up", g.all_up)
        g.say("epoch", g.epoch)
    await g.send("c", ["hello"])
    events = await g.follow("a")
    g.cut("c", "abd*")
    await g.send("c", ["breaker7=open"], until="accepted")
    await g.certify(None, None, "--remove", "c", f"d=127.0.0.1:{g.port('d')}")
    g.members = list("abd")
    await g.give_files()
    await g.start("d")
    await rig.require("all being up", g.all_up)
    g.mend()
    await rig.require("the removed member's exit", lambda: not g.runs("c"))
    print("c's exit code:", g.processes["c"].returncode)
    arrived = await rig.within(30, lambda: any(e.get("text") == "breaker7=open" for e in events))
    print("a's last event:", events[-1], "and its warnings:", (await g.health("a"))["warnings"])
    return not arrived


rig.main(scenario)
