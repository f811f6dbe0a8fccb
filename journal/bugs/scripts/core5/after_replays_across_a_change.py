"""Among liars, a member that returns with `--after` gets lines as `replayed` if it slept through a change.

d has once restarted without a position, and has had new lines as deliveries since. It then stops, and a
writes before and after a change of keys. `--control` gives that earlier restart a position too.
"""

import asyncio
import signal
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "epochs"))
from epoch_rig import rig


async def spread(text, nodes):
    nodes[0].say(text)
    await rig.must(lambda: all(node.has(text) for node in nodes), 30, f"{text} does not arrive")


async def main():
    first = rig.Epoch("abcd", "byzantine:1", rig.bracha(4, 1))
    second = rig.Epoch("abcd", "byzantine:1", rig.bracha(4, 1), after=first)
    nodes = *rest, d = [rig.Node(name, first) for name in "abcd"]
    for node in nodes:
        await node.start("--first-start")
    await rig.all_up(nodes)
    await d.stop(signal.SIGKILL)
    await d.start(*(["--after", 0] if rig.CONTROL else []))
    await rig.all_up(nodes)
    await spread("calm", nodes)
    await d.stop()
    await spread("before", rest)
    for node in rest:
        node.move(second)
    await asyncio.sleep(3)
    await rig.must(lambda: not any(node.health["warnings"] for node in rest), 40, "no seal")
    await spread("after", rest)
    d.install(second)
    await d.start("--after", d.events[-1]["position"])
    await rig.must(lambda: d.has("before") and d.has("after"), 30, "d does not catch up")
    kinds = {event["text"]: event["event"] for event in d.events}
    return "replayed" in kinds.values(), str(kinds)


rig.run(main)
