"""Times the first alarm of b's new key beside faults within the model. Give the name of a case.

It fails if a running member takes over three seconds. In the control b keeps its key.
"""

import asyncio
import shutil
import signal
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "nodes"))
import nodes_rig as rig

CASES = {  # members, fault, those that fail after the change, how, and what then happens to a
    "seven": ("abcdefg", "crash:3", "efg", "kill", ""),
    "seven-restart": ("abcdefg", "crash:3", "efg", "kill", "restart"),
    "seven-lost": ("abcdefg", "crash:3", "fg", "kill", "lost"),
    "four-copy": ("abcd", "crash:2", "d", "kill", "copy"),
    "four-lost": ("abcd", "byzantine:1", "", "", "lost"),
    "three-paused": ("abc", "crash:1", "c", "pause", "epoch"),
    "three-slow": ("abc", "crash:1", "c", "slow", "epoch"),
}


async def scenario(g):
    members, fault, failing, how, then = CASES[sys.argv[1]]
    await g.begin(members, fault)
    await g.send("b", ["old"], urgent=True)
    if not rig.CONTROL:
        await g.certify(None, None, "--new-key", "b")
        await g.give_files(members.replace("b", ""))
        await rig.require("the old key's exit", lambda: not g.runs("b"))
        await g.give_files("b")
        await g.start("b")
        await rig.require("all being up", g.all_up)
    await g.send("b", ["reading"])
    for name in failing:
        if how == "kill":
            await g.stop(name)
        elif how == "pause":
            g.tell(name, signal.SIGSTOP)
        else:
            g.delays |= {frozenset((name, other)): 2.5 for other in [*members, "*"]}
    if then == "epoch":
        await g.certify()
        await g.give_files("a")
        await asyncio.sleep(1)
    elif then:
        await g.stop("a")
        if then != "restart":
            g.data("a").rename(g.folder / "aside")
        if then == "copy":
            shutil.copytree(g.folder / "aside", g.data("a"))
        await g.start("a")
        await asyncio.sleep(12)
    logs = {name: await g.follow(name, None) for name in members if name not in failing}
    began = time.monotonic()
    await g.send("b", ["ALARM"], until=None, urgent=True)

    async def wait(log):
        await rig.within(40, lambda: any(event.get("text") == "ALARM" for event in log))
        return round(time.monotonic() - began, 1)

    waits = await asyncio.gather(*map(wait, logs.values()))
    g.say(dict(zip(logs, waits, strict=True)), [(e["event"], e.get("text")) for e in logs["a"]])
    return max(waits) > 3


rig.main(scenario)
