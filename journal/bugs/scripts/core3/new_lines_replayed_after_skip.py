"""Among liars, a member that crashed and then skipped gets `replayed` for all that was sent meanwhile.

Nobody lies, no disk is lost, and no other member is down. `--control` keeps the default history.
"""

import asyncio
import signal
import sys
from collections import Counter
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "liars"))
import group_rig as rig

FLAGS = () if rig.CONTROL else ("--history", "1")


async def main():
    epoch = rig.Epoch("abcd", "byzantine:1", rig.bracha(4, 1))
    a, _, _, d = nodes = [rig.Node(name, epoch) for name in "abcd"]
    for node in nodes:
        await node.start("--first-start", *FLAGS)
    await rig.all_up(nodes)
    a.say("first")
    await rig.must(lambda: d.has("first"), 20, "no delivery")
    await d.stop(signal.SIGKILL)
    await asyncio.sleep(3)
    a.say(*["x" * 100_000] * 30, *(f"pulse {number}" for number in range(20)))
    await rig.must(lambda: len(a.confirmed) == 51, 30, "not confirmed")
    await asyncio.sleep(2)
    await d.start(*FLAGS)
    await rig.must(lambda: d.has("pulse 19"), 40, "no catching up")
    kinds = Counter(event["event"] for event in d.got("a") if event["text"].startswith("pulse"))
    return kinds["replayed"], f"the pulses came as {dict(kinds)}; missed {d.missed()}"


rig.run(main)
