"""After a change, a liar tells one member alone that it has pruned five lines, and then broadcasts a sixth.

With `--control` it tells all three.
"""

import asyncio

from epoch_rig import rig
from msgspec.structs import replace

from rbfoundry.controller.machine import wire


async def main():
    first = rig.Epoch("xabc", "byzantine:1", rig.bracha(4, 1))
    second = rig.Epoch("xabc", "byzantine:1", rig.bracha(4, 1), after=first)
    nodes = [rig.Node(name, first) for name in "abc"]
    for node in nodes:
        await node.start("--first-start")
    liar = rig.Liar("x", first)
    liar.agrees = False
    await rig.all_up(nodes)
    for node in nodes:
        node.move(second)
    liar.use(second, "abc")
    await asyncio.sleep(8)
    old = liar.stream()
    last = wire.Last(old, 4, liar.signed(old, 4, liar.value(b"x")))
    liar.tell(list("abc" if rig.CONTROL else "a"), wire.Report([(old, 5, 5)]), last)
    await asyncio.sleep(5)
    liar.vote(list("abc"), liar.stream(epoch=2), [(0, replace(liar.value(b"OPEN"), after=((old, 5),)))])
    await asyncio.sleep(20)
    seen = {node.name: (bool(node.missed()), bool(node.has("OPEN"))) for node in nodes}
    return len(set(seen.values())) > 1, f"missed and delivered: {seen}"


rig.run(main)
