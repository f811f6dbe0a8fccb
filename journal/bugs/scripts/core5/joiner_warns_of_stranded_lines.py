"""A member that joins after stranded lines warns for good that it holds a broadcast that it cannot deliver.

A pair is upgraded from 0.4.0 (RBF_OLD) and grows. b is put back to before that, confirms a line alone, and
gets the newest files. Its line reaches all. Then d joins. `--control` leaves that line out.
With `--seal`, d then goes down and the others move to liars, which they never seal.
"""

import asyncio
import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "epochs"))
from epoch_rig import FLOOD, rig, upgraded


async def grow(nodes, name, after):
    epoch = rig.Epoch([*after.names, name], "crash:1", FLOOD, after=after)
    for node in nodes:
        node.move(epoch)
    nodes.append(rig.Node(name, epoch))
    await nodes[-1].start("--first-start")
    await rig.all_up(nodes)
    await asyncio.sleep(10)
    return epoch


async def main():
    first, nodes = await upgraded("ab", "crash:1", FLOOD)
    b = nodes[1]
    await b.stop()
    shutil.copytree(b.dir / "state", b.dir / "copy")
    await b.start()
    await rig.all_up(nodes)
    second = await grow(nodes, "c", first)
    await b.stop()
    shutil.rmtree(b.dir / "state")
    shutil.copytree(b.dir / "copy", b.dir / "state")
    b.install(first)
    await b.start()
    await rig.must(lambda: b.health, 20, "b does not start")
    if not rig.CONTROL:
        b.say("stranded")
        await rig.must(lambda: b.has("stranded"), 20, "b does not deliver alone")
    b.move(second)
    await rig.must(lambda: rig.CONTROL or all(x.has("stranded") for x in nodes), 40, "it does not spread")
    await rig.all_up(nodes)
    third = await grow(nodes, "d", second)
    await asyncio.sleep(15)
    if "--seal" in sys.argv:
        await nodes.pop().stop()
        fourth = rig.Epoch("abcd", "byzantine:1", rig.bracha(4, 1), after=third)
        for node in nodes:
            node.move(fourth)
        await asyncio.sleep(5)
        is_sealed = await rig.until(lambda: not any(x.health["warnings"] for x in nodes), 330)
        return not is_sealed, str({x.name: x.health["warnings"] for x in nodes})
    shown = {x.name: x.shown() for x in nodes if x.health["warnings"] or x.health["faults_left"] < 1}
    return shown, str(shown)


rig.run(main)
