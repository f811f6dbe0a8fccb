"""How a member that has started without a position learns which lines are new."""

import pytest
from msgspec.structs import replace

from rbfoundry.controller.config import Limits
from rbfoundry.controller.events import Delivery, Missed
from rbfoundry.controller.machine.wire import Hello, Past, Ping, Pong, Vouch, read_frame, read_value
from testbed.controller.world import World
from tests.controller import test_scenarios as scenarios
from tests.controller.epochs_rig import BRACHA, ONE, RING, TWO
from tests.controller.test_catching_up import SMALL, group, misses, send, tamper
from tests.controller.test_needless_replays import confirm_unheard
from tests.controller.test_scenarios import A, stream, value


def kinds(node, payload):
    return [type(event) for event in node.events if getattr(event, "payload", None) == payload]


@pytest.mark.parametrize(("text", "fault"), [(BRACHA, ONE), (RING, "crash:1")], ids=["liars", "crashes"])
def test_a_member_that_has_skipped_its_greeting_gets_another(text, fault):
    world = World(0, text, fault, "abcd", Limits(history_bytes=SMALL)).start()
    send(world, "a", [0])
    for name in "bc":  # so b cannot say what c's earlier life was sent
        world[name].crash()
        world[name].start(resume=name == "b")
        world.run(3)
    world.isolate("c")
    send(world, "a", range(1, 200))
    world.run(5)
    world.partition([])
    world.run(10)
    assert misses(world["c"])
    send(world, "a", [200])
    assert kinds(world["c"], b"200") == [Delivery]


def test_an_origin_takes_its_own_greeting_from_a_line_that_it_defers():
    world = group("bracha", ONE, "abcd", **dict.fromkeys("bcd", SMALL))
    confirm_unheard(world)
    tamper(world, lambda _, to, section: [section] * (not isinstance(section, Vouch)))
    world["a"].start(resume=False)
    world["a"].broadcast(b"100")
    assert world.until(lambda: any(isinstance(event, Missed) for event in world["a"].events), 60)
    del world.send
    world.run(30)
    send(world, "a", [101])
    assert kinds(world["a"], b"101") == [Delivery]


def test_a_liar_cannot_have_its_lines_delivered_again_by_denying_that_it_had_accepted_them():
    world = scenarios.group(BRACHA, TWO, "g")
    liar, node = world["g"], world["f"]
    pulse = read_value(value(1, b"pulse"))
    liar.vote("abcdef", stream("g"), 0, A, replace(pulse, tag=pulse.tag[:-1] + b"\1", repeat=True))
    world.run(1)

    def on_frame(peer, frame):
        for section in read_frame(frame):
            if isinstance(section, Ping):
                liar.say(peer, Pong(section.token))
            elif isinstance(section, Hello):
                liar.say(peer, Hello(b"liarlife", False), Past(b"", b"", False, accepted=0))

    liar.on_frame = on_frame
    node.crash()
    node.put_disk_back()
    node.start()
    world.run(30)
    assert [kind is Delivery for kind in kinds(node, b"pulse")] == [True, False]
