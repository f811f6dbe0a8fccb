"""After an origin has skipped lines of its own, its program gets the alarms written meanwhile as `replayed`.

a goes down with lines in flight, which its peers deliver and prune. d loses its disk and is level again. a
returns on its own disk with `--after` while c is down, and writes an alarm. `--control` leaves c up.
"""

import asyncio
import shutil
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "liars"))
import group_rig as rig

FLAGS = "--history", "1"


async def main():
    epoch = rig.Epoch("abcd", "byzantine:1", rig.bracha(4, 1))
    a, b, c, d = nodes = [rig.Node(name, epoch) for name in "abcd"]
    for node in nodes:
        await node.start("--first-start", *FLAGS)
    await rig.all_up(nodes)
    a.say("first")
    await rig.must(lambda: all(node.has("first") for node in nodes), 20, "no delivery")
    await c.stop(), await d.stop()
    a.say(*["x" * 50_000] * 40, "last")
    await asyncio.sleep(2)
    for old, new in (b, c), (c, d):  # it meets one peer at a time, so nothing is decided
        await old.stop()
        await new.start(*FLAGS)
        await rig.must(lambda new=new: new.health, 20, "no start")
        await asyncio.sleep(3)
    await a.stop(signal.SIGKILL)
    await b.start(*FLAGS), await c.start(*FLAGS)
    await rig.must(lambda: all(node.has("last") for node in (b, c, d)), 20, "the peers lack the lines")
    await asyncio.sleep(2)
    await d.stop()
    shutil.rmtree(d.dir / "state")
    await d.start(*FLAGS)
    await rig.all_up([b, c, d])
    await asyncio.sleep(3)
    if not rig.CONTROL:
        await c.stop()
    await a.start(*FLAGS, "--after", a.events[-1]["position"])
    a.say("ALARM")
    await rig.must(lambda: a.has("ALARM") and b.has("ALARM"), 40, "no alarm")
    kinds = {x.name: [e["event"] for e in x.events if e["text"] == "ALARM"] for x in (a, b)}
    return "delivery" not in kinds["a"], f"the alarm came as {kinds}; a missed {a.missed()}"


rig.run(main)
