"""While one link is down, a member that has restarted gets every new line from its other end as `replayed`.

Only the link between a and b is cut. b restarts without a position, and then once more with `--after`.
Each alarm is written seconds after b is back. `--control` leaves the link up.
"""

import asyncio
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "epochs"))
from epoch_rig import FLOOD, rig


async def main():
    liars = "--liars" in sys.argv
    names = "abcd" if liars else "abc"
    epoch = rig.Epoch(names, *(("byzantine:1", rig.bracha(4, 1)) if liars else ("crash:1", FLOOD)))
    nodes = a, b, *_ = [rig.Node(name, epoch) for name in names]
    for node in nodes:
        await node.start("--first-start")
    await rig.all_up(nodes)
    a.say("before")
    await rig.must(lambda: b.has("before"), 20, "no delivery")
    await b.stop()  # It comes back where a cannot dial it. It dials the others itself.
    own = [] if rig.CONTROL else ["--listen", f"127.0.0.1:{rig.port()}"]
    kinds = []
    await b.start(*own)
    for round_ in "without", "after":
        if round_ == "after":
            await b.stop()
            await b.start(*own, "--after", b.events[-1]["position"])
        await rig.must(lambda: b.health and b.health["members"]["b"] == "up", 30, "b is not up")
        for number in range(3):
            await asyncio.sleep(3)
            a.say(text := f"alarm {round_} {number}")
            await rig.must(lambda text=text: b.has(text), 20, "no delivery")
        kinds += [(e["text"], e["event"]) for e in b.events[-3:]]
    return any(kind != "delivery" for _, kind in kinds), f"{kinds} {b.shown()}"


rig.run(main)
