"""A member that returns over slow links, on which many transfers take turns."""

import pytest

from tests.controller.epochs_rig import BRACHA, ONE, RING, come_back
from tests.controller.test_scenarios import group


@pytest.mark.parametrize(("text", "fault"), [(RING, "crash:1"), (BRACHA, ONE)], ids=["crashes", "liars"])
@pytest.mark.parametrize(
    ("rate", "lives", "size"), [(8_000, 1, 20_000), (4_000, 1, 20_000), (16_000, 2, 200_000)]
)
def test_it_catches_up_in_twice_the_time_that_one_link_needs(text, fault, rate, lives, size):
    world = group(text, fault, names="abcd")
    world["d"].crash()
    for _ in range(lives):
        for name in "abc":
            world[name].crash()
            world[name].start()
            world.run(3)
        for name in "abc":
            for number in range(10):
                world[name].broadcast(bytes(size), urgent=bool(number % 2))
        world.run(3)
    world.uplinks = dict.fromkeys("abc", rate)
    come_back(world["d"])
    owed = 30 * lives * size
    assert world.until(lambda: len(world["d"].events) == 30 * lives, 2 * owed / rate)


def test_half_a_payload_that_nobody_serves_is_no_sign_of_progress():
    """An origin's earlier lines wait for a later stream as long as that makes progress."""
    world = group(RING, "crash:1", names="abc")
    world.partition([("a", "c")])
    world.uplinks = {"a": 20_000}
    world["a"].broadcast(bytes(1_000_000))
    world.run(2)
    world.delay = lambda sender, receiver, frame: 100 if sender == "a" else 0.001
    world.run(3.6)
    payloads = world["b"].machine.payloads
    world["a"].crash()
    assert not any(map(payloads.received, world["b"].machine.streams))
