"""Among liars, folders are moved or lost again and again while a member is dead. Give the name of a case.

It fails if an alarm that is sent once the others are `up` takes over three seconds to be confirmed, or if
they never are. In the control nobody is dead.
"""

import asyncio
import shutil
import signal
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "nodes"))
import nodes_rig as rig

CASES = {  # members, fault, whose folders go, whether they are lost, and who else then stops
    "site": ("abcd", "byzantine:1", "abc", False, ""),
    "moved": ("abcd", "byzantine:1", "a", False, ""),
    "lost": ("abcdefg", "byzantine:2", "a", True, "f"),
}


async def scenario(g):
    members, fault, names, is_lost, other = CASES[sys.argv[1]]
    await g.begin(members, fault)
    await g.send("b", ["first"], urgent=True)
    if not rig.CONTROL:
        await g.stop(members[-1])
    slowest = 0
    for turn in range(10):
        for name in names:
            await g.stop(name, signal.SIGTERM)
            left = g.data(name).rename(g.folder / f"left-{name}-{turn}")
            if not is_lost:
                shutil.copytree(left, g.data(name))
        await asyncio.gather(*map(g.start, names))
        if not await rig.within(90, lambda: g.all_up(members[:-1])):
            health = await g.health("a")
            g.say("not up:", health["members"], health["faults_left"], health["warnings"])
            return True
        await g.stop(other)
        began, health = time.monotonic(), await g.health("a")
        await g.send("b", [f"ALARM {turn}"], urgent=True, seconds=90)
        slowest = max(slowest, took := time.monotonic() - began)
        g.say(f"{took:.1f} s, round {health['round']}", health["faults_left"], health["warnings"])
        await asyncio.gather(*map(g.start, other))
        await asyncio.sleep(3)
    return slowest > 3


rig.main(scenario)
