"""A liar hands over, is shown as `up`, and can still forge with an old key file at any later time.

It leaves one harmless parcel decided at one member. Later it vouches for that, which lands and lets it carry
again. With `--control` it leaves no such parcel.
"""

import asyncio
import sys
from pathlib import Path

from msgspec.structs import replace

sys.path.insert(0, str(Path(__file__).parent.parent / "liars"))
import group_rig as rig

from rbfoundry.controller.group import Keys
from rbfoundry.controller.machine import wire
from rbfoundry.controller.machine.signatures import Parcel, sign


class Liar(rig.Liar):
    def finish(self, peers, landed):
        self.tell(peers, replace(self.status(), oldest=2, oldest_open=2, handed_over=landed))


def parcel(liar, stream, raw):
    return liar.value(Parcel(stream, 0, raw, wire.read_value(raw), b"").packed())


async def main():
    first = rig.Epoch("xabc", "byzantine:1", rig.bracha(4, 1))
    second = rig.Epoch("xabc", "byzantine:1", rig.bracha(4, 1), after=first)
    nodes, everyone = [rig.Node(name, first) for name in "abc"], list("abc")
    for node in nodes:
        await node.start("--first-start")
    liar = Liar("x", first)
    liar.agrees = False
    await rig.all_up(nodes)
    for node in nodes:
        node.move(second)
    liar.use(second, "abc")
    await asyncio.sleep(1)
    await rig.must(
        lambda: all(node.health["epoch"] == 2 and not node.health["warnings"] for node in nodes),
        30,
        "no seal",
    )
    lane, own = liar.stream(epoch=2, lane=wire.CARRY), liar.stream()
    reserve = liar.signed(lane, 0, parcel(liar, own, liar.signed(own, 0, liar.value(b"harmless"))))
    liar.finish("c", 0)
    await asyncio.sleep(0.3)
    if not rig.CONTROL:
        liar.vote(["a", "b"], lane, [(0, reserve)], [rig.INIT, rig.ECHO])
        liar.vote(["a"], lane, [(0, reserve)], [rig.READY])
    await asyncio.sleep(1)
    liar.finish(everyone, 0)
    await asyncio.sleep(30)

    def finished():
        return all(node.health["faults_left"] == 1 and not node.health["warnings"] for node in nodes)

    if not rig.CONTROL and nodes[0].health["members"]["x"] == "behind":
        return False, "a shows the liar as behind, so the change is not finished"
    await rig.must(
        lambda: finished() and not any(node.events for node in nodes), 1, "the change has not ended"
    )
    rig.note("the change is finished:", nodes[0].shown())
    stolen = Keys.load(first.dir / "k/b.keys").signing_key  # void since the seal
    liar.agrees = True
    liar.on = lambda peer, section: (
        isinstance(section, wire.Ask) and liar.tell(peer, wire.Witness(lane, 0, [reserve]))
    )
    liar.tell(everyone, wire.Report([(lane, 0, 1)]))
    await asyncio.sleep(2)
    theirs = liar.stream("b")
    forged = parcel(liar, theirs, sign(stolen, theirs, 0, liar.value(b"breaker7=open")))
    liar.vote(everyone, lane, [(0 if rig.CONTROL else 1, forged)])
    await rig.until(lambda: all(node.got("b") for node in nodes), 5)
    liar.finish(everyone, 2)
    got = {node.name: [(each["event"], each["text"]) for each in node.got("b")] for node in nodes}
    return any(got.values()), f"in b's name: {got}; all are shown as up: {finished()}"


rig.run(main)
