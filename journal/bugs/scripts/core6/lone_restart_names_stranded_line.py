"""A member that restarts alone lets a new line overtake a stranded one.

A pair is upgraded from 0.4.0 (RBF_OLD) and gets new keys. b is put back to before that, confirms a line
alone, and gets the newest files. Just after its seal both lose power. b is back first, and sends another
line. Then c and d join, and b sends a third. `--control` has a back before that second line.
"""

import asyncio
import shutil
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "epochs"))
from epoch_rig import FLOOD, rig, upgraded

LINES = ["stranded", "next", "new"]


async def change(nodes, names, faults, after):
    epoch = rig.Epoch(names, faults, FLOOD, after=after)
    for node in nodes:
        node.move(epoch)
    for name in names[len(nodes) :]:
        nodes.append(rig.Node(name, epoch))
        await nodes[-1].start("--first-start")
    await rig.all_up(nodes)
    await asyncio.sleep(10)
    return epoch


async def main():
    first, nodes = await upgraded("ba", "crash:1", FLOOD)
    b, a = nodes
    await b.stop()
    shutil.copytree(b.dir / "state", b.dir / "copy")
    await b.start()
    await rig.all_up(nodes)
    second = await change(nodes, "ba", "crash:1", first)
    await b.stop()
    shutil.rmtree(b.dir / "state")
    shutil.copytree(b.dir / "copy", b.dir / "state")
    b.install(first)
    await b.start()
    await rig.must(lambda: b.health, 20, "b does not start")
    b.say("stranded")
    await rig.must(lambda: b.has("stranded"), 20, "b does not deliver alone")
    b.move(second)
    await rig.must(lambda: b.health["epoch"] == 2 and not b.health["warnings"], 20, "b does not seal")
    for node in nodes:
        await node.stop(signal.SIGKILL)
    await b.start()
    if rig.CONTROL:
        await a.start()
    await asyncio.sleep(3)
    b.say("next")
    await asyncio.sleep(1)
    if not rig.CONTROL:
        await a.start()
    await rig.must(lambda: a.has("stranded") and a.has("next"), 40, "no spread")
    await rig.all_up(nodes)
    third = await change(nodes, "bac", "crash:1", second)
    await change(nodes, "bacd", "crash:1", third)
    b.say("new")
    await rig.until(lambda: all(x.has(line) for x in nodes for line in LINES), 30)
    got = {x.name: list(dict.fromkeys(e["text"] for e in x.got("b") if e["text"] in LINES)) for x in nodes}
    return any(lines != LINES for lines in got.values()), f"b sent {LINES}; the members got {got}"


rig.run(main)
