"""Slow, long and stalling links, and slow members, cost time but hold up no alarm and leave nobody behind."""

import pytest

from rbfoundry.controller.config import Limits
from rbfoundry.controller.streams import wire
from testbed.streams.designs import design
from tests.controller.traffic.links import MIB, LinkedWorld


@pytest.mark.parametrize("name", ["two-liars-7", "two-liars-16"])
def test_a_file_on_slow_links_is_sent_once_and_holds_up_no_alarm(name):
    world = LinkedWorld.running(name, source=design(name).sources[-1])
    for label in world.roster:
        world.narrow(label, world.roster, 250_000)
    calm = max(world.delay(label, 300) for label in world.roster)
    before = world.bytes.total()
    world.delay("a", 256 << 10)
    assert world.bytes.total() - before < 1.3 * (len(world.roster) - 1) * (256 << 10)
    world.send("a", 256 << 10)
    for label in "bcde":
        world.run(0.05)
        assert world.delay(label, 300) < calm + 0.2
        assert world.delay("a", 300, urgent=True) < calm + 0.2
    world.rest()


@pytest.mark.parametrize("lies", [False, True])
def test_a_distant_peer_cannot_keep_a_long_queue_on_an_uplink_that_all_connections_share(lies):
    """d pulls a file from a. If it lies, it acknowledges pieces before they can have come."""
    world = LinkedWorld.running("two-liars-7")
    file = world.send("a", MIB - 100, wait=4)
    liar = world.corrupt("d")
    world.network.route(liar, world["a"]).latency = 0.12
    uplink = world.narrow("a", world.roster, 250_000)
    world.run(1)
    liar.say("a", wire.Pull(world.tap.stream_of(file), False, 0, 0, 1))
    queues = []
    for step in range(700):
        if step == 400:
            before, queues = world.bytes["a", "d"], []
        liar.say("a" * lies, wire.Received(1 << 40))
        world.run(0.005)
        queues.append(uplink.free_at - world.now)
    assert max(queues) < 0.15
    assert sorted(queues)[len(queues) // 2] < 0.05
    assert lies or world.bytes["a", "d"] - before > 0.6 * 1.5 * 250_000


@pytest.mark.parametrize("seconds", [0.1, 0.5, 1.5, 4])
def test_a_peer_that_feigns_stalls_keeps_a_bounded_queue_on_the_uplink(seconds):
    world = LinkedWorld.running("pair")
    uplink, queues = world.narrow("a", "b", 50_000), []
    world.send_many("a", 4, MIB - 100)
    for _ in range(round(40 / seconds)):
        world.stall("b", "a")
        world.run(seconds)
        world.network.resume()
        world.run(0.01)
        queues.append(uplink.free_at - world.now)
    assert max(queues) < 2.2


@pytest.mark.parametrize("origin", "ad")
@pytest.mark.parametrize("rate", [8000, 250_000])
@pytest.mark.parametrize("round_trip", [0.05, 0.64, 1.5])
def test_a_member_on_a_long_or_slow_link_keeps_up_with_half_its_rate(round_trip, rate, origin):
    world = LinkedWorld()
    world.certify("abcd", "liar-4")
    for near in "abc":
        for ends in (world[near], world["d"]), (world["d"], world[near]):
            world.network.route(*ends).latency = round_trip / 2
    world.narrow("abc", "d", rate)
    world.narrow("d", "abc", rate)
    world.start("abcd")
    world.run(10)
    copies = 3 if origin == "d" else 1
    sent = world.send_many(origin, 100 if rate > 8000 else 20, 40_000, gap=copies * 40_000 / (rate / 2))
    world.run(15)
    assert [len(world.got(label)) for label in "abcd"] == [len(sent)] * 4


def test_a_member_on_a_slow_downlink_keeps_up_with_most_of_its_rate():
    world = LinkedWorld.running("liar-4")
    world.narrow("abc", "d", 8000)
    sent = world.send_many("a", 60, 40_000, gap=6)
    world.run(30)
    assert len(world.got("d")) == len(sent)


@pytest.mark.parametrize(
    ("size", "load"), [(4000, 0.6), (4000, 0.7), (40_000, 0.7), (40_000, 0.8), (40_000, 0.9)]
)
def test_a_member_on_a_slow_downlink_catches_up_under_load(size, load):
    """It gets four times as long as the spare rate takes for what it has missed."""
    world = LinkedWorld.running("liar-4")
    world.cut("d")
    sent = world.send_many("a", 280_000 // size, size)
    world.mend()
    world.narrow("abc", "d", 8000)
    gap = size / (8000 * load)
    sent += world.send_many("a", int(4 * 35 / (1 - load) / gap), size, gap=gap)
    world.run(10)
    assert len(world.got("d")) == len(sent)


@pytest.mark.parametrize("name", ["crash-4", "liar-4"])
def test_members_with_five_turns_a_second_keep_up_with_a_megabyte_a_second(name):
    world = LinkedWorld.running(name)
    for label in world.roster:
        world[label].sync_seconds = 0.2
    for _ in range(150):
        for label in "bcd":
            world.send(label)
        world.send("a", 100_000, wait=0.1)
    assert min(sum(len(payload) == 100_000 for payload in world.got(label)) for label in "bcd") > 120


def test_a_member_catches_up_over_a_new_link_that_stalls_most_of_the_time():
    world = LinkedWorld.running("crash-3")
    world.cut("c")
    sent = world.send_many("a", 40, 100_000)
    world.mend()
    world.run(0.03)
    for _ in range(20):
        sent += world.send_many("a", 3, 100_000, gap=0)
        world.run(0.0015)
        world.stall("c", "ab")
        world.stall("ab", "c")
        world.run(0.3)
        world.network.resume()
    assert len(world.got("c")) >= 90


def test_a_batch_that_waits_behind_its_origins_others_is_not_fetched_too():
    world = LinkedWorld.running("liar-4")
    world.narrow("a", "d", 500_000)
    sent = world.send_many("a", 8, 100_000)
    world.run_until(lambda: world.got("d") == sent, 4)
    world.run(2)
    assert sum(world.bytes[label, "d"] for label in "abc") < 1.15 * 800_000


@pytest.mark.parametrize("load", [0.2, 0.5, 0.8])
def test_an_emptied_member_catches_up_about_as_fast_as_its_spare_capacity_allows(load):
    capacity, origins = 2e6, "abcdef"
    world = LinkedWorld.running("two-liars-7", share=MIB, limits=Limits(history_bytes=4 * MIB))
    for origin in origins:
        world.send_many(origin, 30, 100_000, gap=0.06)
    world.rest()
    world.narrow(origins, "g", capacity)
    world["g"].sync_seconds = 0.02
    world.restore("g")
    due = world.now + 1.5 * len(origins) * MIB / (capacity * (1 - load))
    for labels, by in ("g", due), (world.roster, due + world.limits.timing.heartbeat):
        while not world.are_up(labels):  # The peers learn of its counts with a heartbeat.
            assert world.now < by
            world.send(world.random.choice(origins), 60_000, wait=60_000 / (capacity * load))
    world.rest()


def test_a_file_goes_on_as_soon_as_its_connection_is_back():
    world = LinkedWorld.running("liar-4")
    world.narrow("a", "bcd", 25e6)
    world.send("a", MIB - 100)
    world.cut("a")
    world.run(0.1)
    assert not world.got("b")
    world.mend()
    world.run_until(lambda: world.got("b"), 0.5)


@pytest.mark.parametrize(("rate", "lifetime", "seconds"), [(500_000, 1.8, 30), (130_000, 3, 2000)])
def test_files_arrive_over_connections_that_never_last_for_a_whole_one(rate, lifetime, seconds):
    world = LinkedWorld.running("two-crashes-3")
    world.crash("c")
    sent = world.send_many("a", 5, 1_000_000)
    world.run(4)
    world.crash("b")
    world.narrow("a", "c", rate)
    world.start("c")
    due = world.now + seconds
    while len(world.got("c")) < len(sent):
        assert world.now < due
        world.run(lifetime)
        world.reset("c")


@pytest.mark.parametrize(("before", "after"), [(0.02, 0.2), (0.05, 0.64), (0.64, 1.0)])
def test_files_keep_their_rate_when_the_round_trip_grows_during_a_connection(before, after):
    world = LinkedWorld()
    world.certify("ab", "pair")
    routes = world.network.route(world["a"], world["b"]), world.network.route(world["b"], world["a"])
    for route in routes:
        route.latency = before / 2
    world.narrow("a", "b", 100_000)
    world.start("ab")
    sent = world.send_many("a", 10, 50_000, gap=1)
    for route in routes:
        route.latency = after / 2
    sent += world.send_many("a", 120, 50_000, gap=1)
    world.run(5)
    assert world.got("b") == sent


@pytest.mark.parametrize("ends", [("a", "bcdefg"), ("bcdefg", "a")])
def test_a_queue_that_several_links_share_is_not_taken_for_a_longer_round_trip(ends):
    """Their least windows alone keep it too long, and their round trips differ."""
    world = LinkedWorld()
    world.certify("abcdefg", "two-liars-7")
    for far, latency in zip("bcdefg", (0.001, 0.001, 0.01, 0.05, 0.1, 0.3), strict=True):
        world.network.route(world[far], world["a"]).latency = latency
        world.network.route(world["a"], world[far]).latency = latency
    link, queues = world.narrow(*ends, 100_000), []
    world.start("abcdefg")
    for origin in ends[0]:
        world.send_many(origin, 6, 900_000)
    for _ in range(240):
        world.run(1)
        queues.append(link.free_at - world.now)
    assert max(queues) < 0.5
