"""A liar's parcel lands at one correct member only, which then delivers two broadcasts that no other gets.

Member c is down during a change. Before the seal the liar lets only a decide a value that waits for a stream
which does not exist. Afterwards it carries a second such value for the slot. With `--control` b decides too.
"""

import asyncio
import sys
from pathlib import Path

from msgspec.structs import replace

sys.path.insert(0, str(Path(__file__).parent.parent / "liars"))
import group_rig as rig

from rbfoundry.controller.machine import wire
from rbfoundry.controller.machine.signatures import Parcel


async def main():
    first = rig.Epoch("xabc", "byzantine:1", rig.bracha(4, 1))
    second = rig.Epoch("xabc", "byzantine:1", rig.bracha(4, 1), after=first)
    a, b, c = nodes = [rig.Node(name, first) for name in "abc"]
    for node in nodes:
        await node.start("--first-start")
    liar = rig.Liar("x", first)
    liar.agrees = False
    await rig.all_up(nodes)
    await rig.must(lambda: all(map(liar.connected, "abc")), 20, "the liar is not connected")
    await c.stop()
    stream, never = liar.stream(), ((liar.stream(generation=1), 1),)
    one, other = (replace(liar.value(text), after=never) for text in (b"breaker7=open", b"breaker8=open"))
    liar.vote(["a", "b"], stream, [(0, one)], [rig.INIT, rig.ECHO])
    liar.vote(["a", "b"] if rig.CONTROL else ["a"], stream, [(0, one)], [rig.READY])
    await asyncio.sleep(1)
    a.move(second), b.move(second)
    liar.use(second, "abc")
    await asyncio.sleep(1)
    await rig.must(
        lambda: all(node.health["epoch"] == 2 and not node.health["warnings"] for node in (a, b)),
        30,
        "no seal",
    )
    c.install(second)
    await c.start()
    await rig.all_up(nodes)
    await asyncio.sleep(8)  # all have handed over
    raw = liar.signed(stream, 0, other)
    parcel = liar.value(Parcel(stream, 0, raw, wire.read_value(raw), b"").packed())
    liar.vote(list("abc"), liar.stream(epoch=2, lane=wire.CARRY), [(0, parcel)])
    await rig.until(lambda: a.events, 20)  # it may also land nowhere
    await rig.until(lambda: all(len(node.events) == len(a.events) for node in nodes), 40)
    for node in nodes:
        rig.note(node.name, [(event["event"], event["text"]) for event in node.events], node.shown())
    sets = {node.name: sorted(event["text"] for event in node.events) for node in nodes}
    return any(each != sets["a"] for each in sets.values()), f"the correct members have {sets}"


rig.run(main)
