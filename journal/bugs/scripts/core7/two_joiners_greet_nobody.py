"""Two members join at once, and their first lines are `replayed` at a member that runs with `--after`.

d has once started without a position. Every member has the new files and is in reach when h and i start, each
with an alarm on its input. They meet each other first. `--control` starts i only once h is up.
"""

import asyncio
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "epochs"))
from epoch_rig import FLOOD, rig


async def main():
    epoch = rig.Epoch("abcdefg", "crash:3", FLOOD)
    nodes = [rig.Node(name, epoch) for name in "abcdefg"]
    a, d = nodes[0], nodes[3]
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

    kinds = {}
    for pair in "hi", "jk", "lm":  # the old members dial once a second, and may happen to be first
        epoch = rig.Epoch("".join(node.name for node in nodes) + pair, "crash:3", FLOOD, after=epoch)
        for node in nodes:
            node.move(epoch)
        await asyncio.sleep(5)
        for name in pair:
            nodes.append(node := rig.Node(name, epoch))
            await node.start("--first-start")
            node.say(f"alarm {name}")
            if rig.CONTROL:
                await rig.all_up(nodes)
        await rig.all_up(nodes)
        await rig.must(lambda pair=pair: all(d.has(f"alarm {name}") for name in pair), 20, "no delivery")
        kinds |= {name: d.got(name)[0]["event"] for name in pair}
        if "replayed" in kinds.values():
            break
    return "replayed" in kinds.values(), f"d got the new members' alarms as {kinds}"


rig.run(main)
