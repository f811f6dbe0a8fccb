"""A liar that reports nothing makes a restarted origin send its whole unsigned history again.

Four members are upgraded from RBF_OLD and move to new keys and then to `byzantine:1`, with everyone up. Much
later a and c restart, and c takes eight seconds longer. `--control` starts both at once.
"""

import asyncio
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "epochs"))
from epoch_rig import FLOOD, rig, upgraded

LINES = 30_000


async def main():
    epoch, nodes = await upgraded("xabc", "crash:1", FLOOD)
    x, a, b, c = nodes
    a.say(*(f"ALARM {number}" for number in range(LINES)))
    await rig.must(lambda: all(len(node.events) >= LINES + 4 for node in nodes), 90, "no history")
    for model in ("crash:1", FLOOD), ("byzantine:1", rig.bracha(4, 1)):
        epoch = rig.Epoch("xabc", *model, after=epoch)
        for node in nodes:
            node.move(epoch)
        await asyncio.sleep(8)
    await rig.all_up(nodes)
    for node in x, a, c:
        await node.stop()
    liar = rig.Liar("x", epoch)
    liar.agrees, liar.oldest_open = False, epoch.group.epoch
    a.confirmed.clear()
    await a.start()
    await asyncio.sleep(0 if rig.CONTROL else 8)
    await c.start()
    await rig.must(lambda: c.health and c.health["members"]["c"] == "up", 30, "c is not back")
    began = time.time()
    a.say("new")
    await rig.until(lambda: b.has("new"), 90)
    took = time.time() - began
    return len(a.confirmed) > 1, f"the new line took {took:.1f} s, and a confirmed {len(a.confirmed)} lines"


rig.run(main)
