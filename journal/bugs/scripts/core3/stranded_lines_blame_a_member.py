"""After a restored member has sent its lines again, a member that joins shows a level one `behind` for good.

A pair under `crash:1` has been upgraded from RBF_OLD. b is put back to before its first new epoch, confirms
one line there, and gets the newest files. Later e joins. `--control` leaves that line out.
"""

import asyncio
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "epochs"))
from epoch_rig import FLOOD, rig, upgraded


async def main():
    first, nodes = await upgraded("ab", "crash:1", FLOOD)
    a, b = nodes
    await b.stop()
    shutil.copytree(b.dir, snapshot := rig.WORK / "snapshot")
    await b.start()
    second = rig.Epoch("ab", "crash:1", FLOOD, after=first)
    await rig.all_up(nodes)
    for node in nodes:
        node.move(second)
    await asyncio.sleep(10)
    await b.stop()
    shutil.rmtree(b.dir)
    shutil.copytree(snapshot, b.dir)
    await b.start()
    if not rig.CONTROL:
        b.say("with old files")
    await asyncio.sleep(5)
    b.move(second)
    await asyncio.sleep(10)
    await rig.all_up(nodes)
    rig.note("a has the line:", a.has("with old files"))

    third = rig.Epoch("abe", "crash:1", FLOOD, after=second)
    nodes.append(e := rig.Node("e", third))
    await e.start("--first-start")
    for node in a, b:
        node.move(third)
    await asyncio.sleep(15)
    for _ in range(2):
        for node in nodes:
            rig.note(node.name, len(node.events), node.shown())
        for node in nodes:
            await node.stop()
            await node.start()
        await asyncio.sleep(12)
    wrong = {x.name: x.health["members"] for x in nodes if set(x.health["members"].values()) != {"up"}}
    return wrong, f"not all up: {wrong}"


rig.run(main)
