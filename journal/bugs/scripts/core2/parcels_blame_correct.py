"""A liar's trickle of parcels makes health show every correct member as `behind`, for as long as it likes.

With `--control` it sends as many ordinary broadcasts.
"""

import asyncio
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parent.parent / "liars"))
import group_rig as rig

from rbfoundry.controller.machine import wire
from rbfoundry.controller.machine.signatures import Parcel


async def main():
    first = rig.Epoch("xabc", "byzantine:1", rig.bracha(4, 1))
    second = rig.Epoch("xabc", "byzantine:1", rig.bracha(4, 1), after=first)
    nodes = [rig.Node(name, first) for name in "abc"]
    for node in nodes:
        await node.start("--first-start")
    liar = rig.Liar("x", first)
    await rig.all_up(nodes)
    for node in nodes:
        node.move(second)
    liar.use(second, "abc")
    await asyncio.sleep(8)
    stream, blamed = liar.stream(), []
    for slot in range(2000):
        if rig.CONTROL:
            liar.vote(list("abc"), liar.stream(epoch=2), [(slot, liar.value(b"x"))])
        else:
            raw = liar.signed(stream, slot, liar.value(b"x"))
            parcel = liar.value(Parcel(stream, slot, raw, wire.read_value(raw), b"").packed())
            liar.vote(list("abc"), liar.stream(epoch=2, lane=wire.CARRY), [(slot, parcel)])
        await asyncio.sleep(0.02)
        blamed.append(any(node.health["members"][name] != "up" for node in nodes for name in "abc"))
    for node in nodes:
        rig.note(node.name, len(node.events), node.shown(), node.health["alarms"])
    share = sum(blamed) / len(blamed)
    return share > 0.1, f"a correct member was shown as not up for {share:.0%} of the time"


rig.run(main)
