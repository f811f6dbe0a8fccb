"""After one lost disk, an origin's new broadcasts are `replayed` for good, at itself and at a correct peer.

Four members run `byzantine:1` with the default history. While d is down, a sends a line. a loses its disk,
and starts again with d while c is paused. Its first new line goes into the slot of the old one, and loses it
when c is back. Once all show all as `up`, a sends pulses. `--control` writes that first line after c is back.
"""

import asyncio
import shutil
import signal
import sys
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "liars"))
import group_rig as rig


async def main():
    epoch = rig.Epoch("abcd", "byzantine:1", rig.bracha(4, 1))
    a, b, c, d = nodes = [rig.Node(name, epoch) for name in "abcd"]
    for node in nodes:
        await node.start("--first-start")
    await rig.all_up(nodes)
    await d.stop(signal.SIGKILL)
    a.say("old")
    await rig.must(lambda: a.confirmed and b.has("old") and c.has("old"), 20, "not confirmed")
    await asyncio.sleep(1)

    c.process.send_signal(signal.SIGSTOP)
    await a.stop(signal.SIGKILL)
    shutil.rmtree(a.dir / "state")
    await a.start()
    await d.start()
    await asyncio.sleep(4)
    if not rig.CONTROL:
        a.say("new")
    await asyncio.sleep(1)
    c.process.send_signal(signal.SIGCONT)
    await asyncio.sleep(3)
    await rig.all_up(nodes)
    if rig.CONTROL:
        a.say("new")
    await rig.must(lambda: all(x.has("new") for x in nodes), 30, "no delivery")

    for number in range(20):
        a.say(f"pulse {number}")
        await asyncio.sleep(1)
    await rig.must(lambda: all(x.has("pulse 19") for x in nodes), 20, "no delivery")
    kinds = {x.name: dict(Counter(e["event"] for e in x.got("a") if "pulse" in e["text"])) for x in nodes}
    return any("replayed" in each for each in kinds.values()), f"20 s of new pulses came as {kinds}"


rig.run(main)
