"""A liar's small parcels make every correct member carry the liar's large values in its own share of history.

Their own few lines are pruned for that, and a member that was down gets `missed`. With `--control` the liar
sends as many parcels, for empty slots, and floods twice as much in its own name.
"""

import asyncio
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "liars"))
import group_rig as rig

from rbfoundry.controller.machine import wire
from rbfoundry.controller.machine.signatures import Parcel

LARGE, LINES = 24, 10


async def main():
    first = rig.Epoch("xabcdef", "byzantine:2", rig.bracha(7, 2))
    second = rig.Epoch("xabcdef", "byzantine:2", rig.bracha(7, 2), after=first)
    *nodes, away = everyone = [rig.Node(name, first) for name in "abcdef"]
    for node in everyone:
        await node.start("--first-start", "--history", "8")
    liar = rig.Liar("x", first)
    await rig.all_up(everyone)
    await rig.must(lambda: all(map(liar.connected, "abcdef")), 20, "the liar is not connected")
    await away.stop()
    lines = [f"{node.name}{number}" for node in nodes for number in range(LINES)]
    for node in nodes:
        node.say(*(line for line in lines if line[0] == node.name))
    await rig.must(lambda: all(len(node.confirmed) == LINES for node in nodes), 20, "no confirmations")
    stream, large = liar.stream(), LARGE * (2 if rig.CONTROL else 1)
    for slot in range(large):
        liar.vote(list("abcde"), stream, [(slot, liar.value(b"L" * 250_000))])
        await rig.must(lambda n=slot: all(len(node.got("x")) > n for node in nodes), 30, "no deliveries")
    for node in nodes:
        node.move(second)
    liar.use(second, "abcdef")
    await asyncio.sleep(1)
    await rig.must(
        lambda: all(node.health["epoch"] == 2 and not node.health["warnings"] for node in nodes),
        30,
        "no seal",
    )
    parcels = []
    for number in range(LARGE):
        slot = number + large * rig.CONTROL
        raw = liar.signed(stream, slot, liar.value(b"other"))
        parcels.append((number, liar.value(Parcel(stream, slot, raw, wire.read_value(raw), b"").packed())))
    liar.vote(list("abcde"), liar.stream(epoch=2, lane=wire.CARRY), parcels)
    await rig.must(lambda: all(node.has("other") for node in nodes), 20, "no parcel landed")
    await asyncio.sleep(20)
    away.install(second)
    await away.start("--history", "8")
    await rig.until(lambda: all(map(away.has, lines)), 40)
    lacking = [line for line in lines if not away.has(line)]
    missed = [each for each in away.missed() if each[0] not in ("x", None)]
    return lacking, f"f lacks {len(lacking)} of the correct origins' {len(lines)} lines; missed {missed}"


rig.run(main)
