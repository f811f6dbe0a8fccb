"""While the old epoch still serves, a member that is to be removed gets new lines as `replayed`.

a and h have once started without a position, and h now runs with `--after`. Only a has the files that remove
h, and restarts with them. Its alarms are written seconds later. `--control` keeps h in the new files.
"""

import asyncio
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "epochs"))
from epoch_rig import FLOOD, rig


async def main():
    epoch = rig.Epoch("abcdefgh", "crash:3", FLOOD)
    a, *_, h = nodes = [rig.Node(name, epoch) for name in "abcdefgh"]
    for node in nodes:
        await node.start("--first-start")
    await rig.all_up(nodes)
    for node in a, h:
        await node.stop(9)
        await node.start()
        await rig.all_up(nodes)
    a.say("before")
    await rig.must(lambda: h.has("before"), 20, "no delivery")
    await h.stop()
    await h.start("--after", h.events[-1]["position"])
    await rig.all_up(nodes)

    await a.stop()
    a.install(rig.Epoch("abcdefgh" if rig.CONTROL else "abcdefg", "crash:3", FLOOD, after=epoch))
    await a.start()
    for number in range(3):
        await asyncio.sleep(4)
        a.say(text := f"alarm {number}")
        await rig.must(lambda text=text: h.has(text), 20, "no delivery")
    kinds = [event["event"] for event in h.events[-3:]]
    return "replayed" in kinds, f"h got the alarms as {kinds} {h.shown()}"


rig.run(main)
