"""With `--after` on its own disk, a member gets a new member's broadcasts as `replayed`.

d has once crashed and started without `--after`. Later it stops, e joins and sends pulses, and d starts
with `--after`. `--control` gives `--after` at the earlier start too.
"""

import asyncio
import signal
import sys
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "epochs"))
from epoch_rig import FLOOD, rig


async def main():
    epoch = rig.Epoch("abcd", "crash:1", FLOOD)
    a, b, c, d = nodes = [rig.Node(name, epoch) for name in "abcd"]
    for node in nodes:
        await node.start("--first-start")
    await rig.all_up(nodes)
    await d.stop(signal.SIGKILL)
    await d.start(*(("--after", 0) if rig.CONTROL else ()))
    await rig.all_up(nodes)
    a.say("before")
    await rig.must(lambda: d.has("before"), 20, "no delivery")
    await d.stop()

    epoch = rig.Epoch("abcde", "crash:1", FLOOD, after=epoch)
    e = rig.Node("e", epoch)
    await e.start("--first-start")
    for node in (a, b, c):
        node.move(epoch)
    await rig.all_up([a, b, c, e])
    await asyncio.sleep(4)
    e.say(*(f"pulse {number}" for number in range(10)))
    await rig.must(lambda: len(e.confirmed) == 10, 30, "not confirmed")
    d.install(epoch)
    await d.start("--after", d.events[-1]["position"])
    await rig.must(lambda: d.has("pulse 9"), 30, "no catching up")
    kinds = Counter(event["event"] for event in d.got("e"))
    return kinds["replayed"], f"the pulses came as {dict(kinds)}"


rig.run(main)
