"""A member that passes a liar's flood on must not be slowed for it.

Each peer is read only as fast as its share of the processor allows. So the work that a correct peer passes on
has to stay far inside that share, however fast the liar sends.
"""

from collections import Counter

from rbfoundry.controller.machine import pace, wire
from testbed.controller.liar import Coalition, Liar
from testbed.controller.world import Node, World
from testbed.known import source

LIARS_RATE, SURE_RATE = 5000, 1000  # broadcasts a second: the flood, and what the manual allows one origin
STEP_SECONDS, SECONDS = 0.01, 1.0
TYPES, RELAYED_TYPES = range(3), 2


class Counting(Node):
    def __init__(self, world, name):
        super().__init__(world, name)
        self.votes = Counter()  # by peer, in the liar's streams

    def on_frame(self, peer, frame):
        for section in wire.read_frame(frame):
            if isinstance(section, wire.Votes) and wire.StreamName.read(section.stream).origin == "a":
                self.votes[peer] += len(section.items)
        super().on_frame(peer, frame)


def relayed_each_second(decidable):
    """The most votes that a correct peer sends b once the flood is under way. c broadcasts meanwhile."""
    coalition = Coalition(0)
    parties = {"a": lambda world, name: Liar(world, name, coalition), "b": Counting}
    world = World(0, source("bracha"), "byzantine:1", "abcd", parties=parties).start()
    world.settle()
    stream, alarms = wire.StreamName(1, 1, wire.ORDINARY, "a").id, []
    burst, steps = round(LIARS_RATE * STEP_SECONDS), round(SECONDS / STEP_SECONDS)
    offered = 0
    for step in range(2 * steps):
        if step == steps:
            world["b"].votes.clear()
        # It sends nothing that there is no room for, which would only be dropped.
        stop = min(offered + burst, coalition.taken.get(stream, 0) + world.limits.slots // 2)
        for victim in "bcd":
            body = b"flood" if decidable else victim.encode()
            values = [
                (slot, wire.Value.of(wire.TAG.pack(1, b"", slot), 1, body)) for slot in range(offered, stop)
            ]
            raws = [(slot, world.signed(stream, slot, value)) for slot, value in values]
            for kind in TYPES:
                votes = [(slot, kind, raw, b"") for slot, raw in raws]
                world["a"].tell(victim, wire.Votes(stream, votes))
        offered = stop
        alarms.append(world["c"].broadcast(b"alarm %d" % step))
        world.run(STEP_SECONDS)
    world.run(0.05)
    assert set(alarms) <= {event.id for event in world["b"].events}
    return max(world["b"].votes[peer] for peer in "cd") / SECONDS


def test_valid_broadcasts_are_passed_on_no_faster_than_any_origin_may_send():
    assert 0.5 < relayed_each_second(decidable=True) / (RELAYED_TYPES * SURE_RATE) < 1.2


def test_without_pacing_they_would_be(monkeypatch):
    monkeypatch.setattr(pace, "SURE_RATE", 1e9)
    assert relayed_each_second(decidable=True) > 2 * RELAYED_TYPES * SURE_RATE


def test_junk_is_soon_not_passed_on_at_all():
    assert relayed_each_second(decidable=False) == 0
