"""A liar carries a second value for an old slot. Members that have pruned that slot's digest drop it.

The others deliver it, and nobody gets `missed`. With `--control` all keep the default history.
"""

import asyncio
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "liars"))
import group_rig as rig

from rbfoundry.controller.machine import wire
from rbfoundry.controller.machine.signatures import Parcel

SMALL, LARGE = 1600, 24


async def main():
    first = rig.Epoch("xabcdef", "byzantine:2", rig.bracha(7, 2))
    second = rig.Epoch("xabcdef", "byzantine:2", rig.bracha(7, 2), after=first)
    nodes = [rig.Node(name, first) for name in "abcdef"]
    for node in nodes:
        short = node.name in "def" and not rig.CONTROL
        await node.start("--first-start", *(["--history", "1"] if short else []))
    liar = rig.Liar("x", first)
    await rig.all_up(nodes)
    await rig.must(lambda: all(map(liar.connected, "abcdef")), 20, "the liar is not connected")
    stream, count = liar.stream(), 0
    for payloads in [[b"small"] * 50] * (SMALL // 50) + [[b"L" * 100_000]] * LARGE:
        liar.vote(
            list("abcdef"), stream, [(count + at, liar.value(each)) for at, each in enumerate(payloads)]
        )
        count += len(payloads)
        await rig.must(lambda n=count: all(len(node.events) >= n for node in nodes), 30, "no deliveries")
    await asyncio.sleep(3)
    for node in nodes:
        node.move(second)
    liar.use(second, "abcdef")
    await asyncio.sleep(1)
    await rig.must(
        lambda: all(node.health["epoch"] == 2 and not node.health["warnings"] for node in nodes),
        30,
        "no seal",
    )
    raw = liar.signed(stream, 0, liar.value(b"breaker7=open"))
    parcel = liar.value(Parcel(stream, 0, raw, wire.read_value(raw), b"").packed())
    liar.vote(list("abcdef"), liar.stream(epoch=2, lane=wire.CARRY), [(0, parcel)])
    await rig.must(lambda: any(node.has("breaker7=open") for node in nodes), 20, "the parcel did not land")
    await rig.until(lambda: all(node.has("breaker7=open") for node in nodes), 40)
    for node in nodes:
        rig.note(node.name, len(node.events), node.missed(), node.shown())
    lacking = [node.name for node in nodes if not (node.has("breaker7=open") or node.missed())]
    return lacking, f"members that lack what others delivered, with no `missed`: {lacking}"


rig.run(main)
