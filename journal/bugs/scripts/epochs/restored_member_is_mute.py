"""A machine is put back to a snapshot from before a change, and its peers never hear it again.

By default a pair under `crash:1` has been upgraded from RBF_OLD. With `--liars`, four members have moved from
`crash:3` to `byzantine:1` on one release. `--control` sends no line before the machine has the newest files.
"""

import asyncio
import os
import shutil
import sys

from epoch_rig import FLOOD, rig, upgraded

if LIARS := "--liars" in sys.argv:
    os.environ["RBF_OLD"] = rig.RBF
NAMES, BEFORE = ("abcd", "crash:3") if LIARS else ("ab", "crash:1")
AFTER = ("byzantine:1", rig.bracha(4, 1)) if LIARS else (BEFORE, FLOOD)


async def main():
    first, nodes = await upgraded(NAMES, BEFORE, FLOOD)
    a, b = nodes[:2]
    await a.stop()
    shutil.copytree(a.dir, snapshot := rig.WORK / "snapshot")
    await a.start()
    second = rig.Epoch(NAMES, *AFTER, after=first)
    await rig.all_up(nodes)
    for node in nodes:
        node.move(second)
    await asyncio.sleep(15)
    await rig.all_up(nodes)

    await a.stop()
    shutil.rmtree(a.dir)
    shutil.copytree(snapshot, a.dir)
    await a.start()
    if not rig.CONTROL:
        a.say("with old files")
    await asyncio.sleep(5)
    a.move(second)
    await asyncio.sleep(15)
    rig.note("before the lines:", a.shown(), b.shown())
    wanted = [f"later {number}" for number in range(5)]
    a.say(*wanted)
    wanted += [] if rig.CONTROL else ["with old files"]

    def lacking():
        return {x.name: count for x in nodes if (count := sum(not x.has(each) for each in wanted))}

    if await rig.until(lambda: not lacking(), 25):
        return False, "every member has every line"
    lacked, confirmed = lacking(), len(a.confirmed.intersection(a.accepted[-5:]))
    rig.note("after them:", a.shown(), b.shown())
    third = rig.Epoch(NAMES, *AFTER, after=second)
    for node in nodes:
        node.move(third)
    await rig.until(lambda: not lacking(), 20)
    return (
        True,
        f"{confirmed} of 5 later lines are confirmed; lacking {lacked}, after another epoch {lacking()}",
    )


rig.run(main)
