"""What a group sends, against the design's count, and how long lines take beside heavy traffic."""

from math import ceil

import pytest

from rbfoundry.controller.machine import wire
from rbfoundry.language.cost import messages_of
from testbed.controller.designs import DESIGNS
from testbed.controller.network import Throttle
from testbed.controller.world import World
from tests.controller.simulation.situations import delay, liar_in, rounds

SEAL_BYTES = 20  # what a link adds to each frame


def traffic(world):
    routes = world.network.routes.values()
    return sum(route.frames for route in routes), sum(route.bytes for route in routes)


def settled(design, source=None):
    world = World()
    world.certify(design, "abcdefghijklmnop"[: DESIGNS[design].n], source=source)
    world.start(world.roster)
    world.run(0.1)
    world.send("a")
    world.run(7)
    return world


@pytest.mark.parametrize("confirm", [False, True])
@pytest.mark.parametrize(
    ("design", "source"),
    [
        pytest.param(name, source, id=f"{name}-{index}")
        for name, design in DESIGNS.items()
        for index, source in enumerate(design.sources[:2])
        if design.faults
    ],
)
def test_a_lone_line_keeps_the_count_of_frames(design, source, confirm):
    world = settled(design, source)
    n, seconds = len(world.roster), 6
    protocol, _ = world.terms.plans["a"]
    messages = messages_of(protocol)
    (frames, size), counts = traffic(world), world.tap.counts.copy()
    world.send("a", gap=seconds, confirm=confirm)
    sent = world.tap.counts - counts
    assert (sent["Vote"], set(sent) - {"Vote", "Status", "Receipt"}) == (messages, set())
    assert traffic(world)[0] - frames <= messages + confirm * (n - 1) + n * (n - 1) * ceil(seconds / 3)
    assert traffic(world)[1] - size <= 140 * messages + 100 * n * (n - 1)
    assert all(len(world.got(label)) == 2 for label in world.roster)


def test_seven_idle_members_send_under_500_bytes_a_second():
    world = settled("two-liars-7")
    for label in world.roster:
        world.send(label)
    world.change()
    world.run(10)
    frames, size = traffic(world)
    world.run(300)
    frames, size = traffic(world)[0] - frames, traffic(world)[1] - size
    assert frames == 42 * 100
    assert size / frames < 32
    assert (size + SEAL_BYTES * frames) / 300 < 500


@pytest.mark.parametrize("design", ["two-liars-7", "two-liars-16"])
def test_a_file_on_slow_links_is_sent_once_and_holds_up_no_alarm(design):
    world = settled(design, DESIGNS[design].sources[-1])
    for label in world.roster:
        world.throttle(label, None, Throttle(250_000))
    calm = max(delay(world, label, 300) for label in world.roster)
    before = traffic(world)[1]
    delay(world, "a", 256 << 10)
    assert traffic(world)[1] - before < 1.3 * (len(world.roster) - 1) * (256 << 10)
    world.send("a", size=256 << 10)
    for label in "bcde":
        world.run(0.05)
        assert delay(world, label, 300) < calm + 0.2
        assert delay(world, "a", 300, urgent=True) < calm + 0.2
    world.rest()


@pytest.mark.parametrize("lies", [False, True])
def test_a_distant_peer_cannot_keep_a_long_queue_on_an_uplink_that_all_connections_share(lies):
    """d fetches a file from a. If it lies, it acknowledges pieces before they can have come."""
    world = World.running("two-liars-7")
    world.send("a", size=1 << 20, gap=4)
    liar = liar_in(world, "d")
    world.network.route("d", "a").latency = 0.12
    world.throttle("a", None, uplink := Throttle(250_000))
    world.reset("a", "d")
    world.run(1)
    file = liar.batch(world.record.lane(("a", False))[0].hash)
    liar.say("a", wire.Fetch(0, file.ref, 0, wire.NOWHERE))
    if lies:
        world.every(0.005, lambda: liar.say("a", wire.Received(1 << 40)))
    world.run(2)
    before, queues = world.network.route("a", "d").bytes, []
    for _ in range(150):
        world.run(0.01)
        queues.append(uplink.free_at - world.now)
    assert max(queues) < 0.15
    assert sorted(queues)[len(queues) // 2] < 0.05
    assert lies or world.network.route("a", "d").bytes - before > 0.6 * 1.5 * 250_000


def test_a_file_goes_on_as_soon_as_its_connection_is_back():
    world = World.running("liar-4")
    world.throttle("a", None, Throttle(25e6))
    world.send("a", size=1 << 20)
    world.cut("a")
    world.run(0.1)
    world.mend()
    world.run_until(lambda: world.got("b"), 0.5)


def test_an_urgent_line_does_not_wait_for_room_in_the_other_lane():
    world = World.running("liar-4", share=4096)
    world.send("a", 30, 2000, gap=0)
    assert delay(world, "a", urgent=True) < 0.02
    assert len(world.got("b")) < 10
    world.rest()


@pytest.mark.parametrize("decidable", [False, True])
def test_a_liars_flood_is_passed_on_no_faster_than_an_origin_may_send(decidable):
    world = World.running("liar-4")
    liar, head = liar_in(world, "d"), None
    for step in range(100):
        if step == 50:
            world.record.votes.clear()
        for _ in range(20):
            for peers in ["abc"] if decidable else "abc":
                liar.broadcast(peers, batch := liar.sign(head))
            head = batch
        world.send("c", gap=0.01)
    relayed = [vote for vote in world.record.votes if (vote.sender, vote.receiver) == ("a", "b")]
    flood = sum(world.record.batches[vote.batch].origin == "d" for vote in relayed)
    assert flood / 0.5 <= 1.2 * 2 * 200 * decidable  # two types of vote, for a batch every 5 ms
    world.run(0.05)
    assert len(world.got("b", "c")) == 100


def test_one_alarm_names_a_peer_that_votes_beyond_its_quota():
    world = World.running("liar-4")
    liar = liar_in(world, "d", quiet=False)
    for number in range(100):
        liar.say("a", wire.Vote(world.tap.lane("b"), 0, 1, number.to_bytes(32)))
    lines = world.send("b", 200, gap=0.005)
    world.rest()
    assert world.got("a") == lines
    assert [world[label].alarms for label in "abc"] == [
        ["d has used up its quota with votes for rival broadcasts of b"],
        [],
        [],
    ]


@pytest.mark.parametrize("design", ["crash-4", "uniform-3", "liar-4", "liar-5"])
def test_steady_traffic_and_restarts_need_no_round(design):
    world = World.running(design)
    for label in world.roster:
        world.crash(label)
        for turn in range(40):
            sender = world.roster[turn % 3]
            world.send(sender, sender != label, gap=0.4)
        world.start(label)
    world.rest()
    assert rounds(world) == 0


def test_a_liars_files_are_paced_while_nobody_else_broadcasts():
    world = World.running("liar-4")
    liar = liar_in(world, "d", quiet=False)
    liar.broadcast("abc", *liar.chain(60, size=1_000_000))
    world.run(1.5)
    assert 8 < len(world.got("a")) < 20
    world.run_until(lambda: all(len(world.got(label)) == 60 for label in "abc"), 10, step=0.5)


def test_a_liar_gets_only_the_sure_rate_for_a_window_that_it_hands_over_at_once():
    world = World.running("liar-4")
    liar = liar_in(world, "d", quiet=False)
    liar.ask("abc")
    world.run(1)
    liar.name("abc", liar.chain(150, None, (1, 0), payloads=[b"x"] * 200)[-1])
    world.run(3)
    assert len(world.got("a")) < 20_000
    world.run_until(lambda: len(world.got("a")) == 30_000, 15, step=1)


@pytest.mark.parametrize("origin", "ad")
@pytest.mark.parametrize("rate", [8000, 250_000])
@pytest.mark.parametrize("round_trip", [0.05, 0.64, 1.5])
def test_a_member_on_a_long_or_slow_link_keeps_up_with_half_its_rate_without_a_round(
    round_trip, rate, origin
):
    world = World()
    world.certify("liar-4", "abcd")
    for near in "abc":
        world.network.route(near, "d").latency = world.network.route("d", near).latency = round_trip / 2
    world.throttle("abc", "d", Throttle(rate))
    world.throttle("d", "abc", Throttle(rate))
    world.start("abcd")
    world.run(10)
    copies = 3 if origin == "d" else 1
    lines = world.send(origin, 100 if rate > 8000 else 20, 40_000, gap=copies * 40_000 / (rate / 2))
    world.run(15)
    assert [world.got(label) == lines for label in "abcd"] == [True] * 4
    assert not rounds(world)


def test_a_member_on_a_slow_downlink_keeps_up_with_most_of_its_rate():
    world = World.running("liar-4")
    world.throttle("abc", "d", Throttle(8000))
    lines = world.send("a", 60, 40_000, gap=6)
    world.run(30)
    assert len(world.got("d")) == len(lines)


CRAWLS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/slow-downlink-fetches-twice.md"
)


@pytest.mark.parametrize(
    ("size", "load"), [(4000, 0.6), (40_000, 0.7), (40_000, 0.8), pytest.param(40_000, 0.9, marks=CRAWLS)]
)
def test_a_member_on_a_slow_downlink_catches_up_under_load(size, load):
    """It gets four times as long as the spare rate takes for what it has missed."""
    world = World.running("liar-4")
    world.throttle("abc", "d", Throttle(8000))
    world.cut("d")
    lines = world.send("a", 280_000 // size, size)
    world.mend()
    gap = size / (8000 * load)
    lines += world.send("a", int(4 * 35 / (1 - load) / gap), size, gap=gap)
    world.run(10)
    assert len(world.got("d")) == len(lines)
