"""A new member's first line is `replayed` at a member that runs with `--after`.

One change adds h and replaces the dead e. Both new machines start before the rest have their files, h with an
alarm on its input. d has once started without a position. `--control` starts e after the rest have moved.
"""

import asyncio
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "epochs"))
from epoch_rig import FLOOD, rig


async def main():
    epoch = rig.Epoch("abcde", "crash:2", FLOOD)
    *old, dead = nodes = [rig.Node(name, epoch) for name in "abcde"]
    a, d = old[0], old[3]
    for node in nodes:
        await node.start("--first-start")
    await rig.all_up(nodes)
    await d.stop(9)
    await d.start()
    await rig.all_up(nodes)
    a.say("before")
    await rig.must(lambda: d.has("before"), 20, "no delivery")
    await d.stop()
    await d.start("--after", d.events[-1]["position"])
    await rig.all_up(nodes)
    await dead.stop(9)

    epoch = rig.Epoch("abcdeh", "crash:2", FLOOD, after=epoch)
    e, h = rig.Node("e", epoch), rig.Node("h", epoch)
    if not rig.CONTROL:
        await e.start()
    await h.start("--first-start")
    h.say("alarm")
    await rig.must(lambda: h.accepted, 20, "not accepted")
    await asyncio.sleep(8)
    for node in old:
        node.move(epoch)
    if rig.CONTROL:
        await e.start()
    await rig.all_up([*old, e, h])
    await rig.must(lambda: all(node.has("alarm") for node in old), 20, "no delivery")
    kinds = {node.name: node.got("h")[0]["event"] for node in old}
    return "replayed" in kinds.values(), f"the alarm came as {kinds}"


rig.run(main)
