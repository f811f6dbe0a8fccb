"""What a group sends and keeps, and how little of it a Byzantine member's flood can take."""

import gc
from math import ceil

import pytest

from rbfoundry.controller.streams import wire
from rbfoundry.controller.streams.forgetting import CRAMPED
from rbfoundry.language.cost import messages_of
from testbed.streams.designs import WEIGHTS, design
from tests.controller.rules.bench import Bench
from tests.controller.traffic.links import MIB, LinkedWorld

SEAL_BYTES = 20  # what a link adds to each frame


@pytest.mark.parametrize("confirm", [False, True])
@pytest.mark.parametrize("name", [name for name in WEIGHTS if not design(name).network])
def test_a_lone_alarm_costs_its_votes_and_counts_that_ride_on_heartbeats(name, confirm):
    """It is the first of its stream."""
    world = LinkedWorld.running(name, source=design(name).sources[-1])
    world.run(7)
    n, seconds = len(world.roster), 6
    messages = messages_of(world["a"].machine.context.entered.plans[0].protocol)
    frames, size = world.frames.total(), world.bytes.total()
    world.send("a", confirm=confirm, wait=seconds)
    assert sum(world[label].machine.health().messages_sent for label in world.roster) == messages
    waits_for_counts = name.startswith("uniform")  # by rule 6, so they leave at once
    statuses = confirm * (n - 1) + n * (n - 1) * (ceil(seconds / 3) + waits_for_counts)
    votes = sum(len({kind for kind, *_ in world.tap.cast[label]}) for label in world.roster)
    intents = 2 * votes * (n - 1) * (name == "mixed-9")  # with their answers, where a member is to spare
    assert world.frames.total() - frames <= messages + statuses + intents
    assert world.bytes.total() - size <= 190 * messages + 100 * n * (n - 1) + 130 * intents
    assert all(len(world.got(label)) == 1 for label in world.roster)


def test_seven_idle_members_send_under_500_bytes_a_second():
    world = LinkedWorld.running("two-liars-7")
    for label in world.roster:
        world.send(label)
    world.change()
    world.run(10)
    frames, size = world.frames.total(), world.bytes.total()
    world.run(300)
    frames, size = world.frames.total() - frames, world.bytes.total() - size
    assert frames == 42 * 100
    assert (size + SEAL_BYTES * frames) / 300 < 500


def test_a_peer_that_has_deleted_a_stream_at_a_closing_is_shown_it_again():
    """c closes the epoch while the stream's first count is on its way."""
    bench = Bench("abc", "crash:1", "eager")
    bench.cut("b", "c")
    receive, late = bench["c"].receive, []
    bench["c"].receive = lambda *frame: late.append(frame)
    bench["a"].broadcast(b"alarm")
    bench.run(4)
    bench.operator.certify("abc", [bench.fault], bench.bundle, force=True)
    bench["c"].receive = receive
    bench["c"].take_certificate(bench.operator.chain.latest.to_bytes())
    bench.round()
    assert bench["c"].closed == 2
    for frame in late:
        receive(*frame)
    bench.run(1)
    assert bench.payloads("c") == [b"alarm"]


def test_an_urgent_broadcast_does_not_wait_for_room_in_the_other_lane():
    world = LinkedWorld.running("liar-4", share=4096)
    world.send_many("a", 30, 2000, gap=0)
    assert world.delay("a", urgent=True) < 0.02
    assert len(world.got("b")) < 10
    world.rest()


def test_files_pass_at_8_mib_a_second_among_liars_and_hold_up_no_alarm():
    world = LinkedWorld.running("liar-4")
    world.send("a")
    world.send_many("d", 32, MIB - 100, gap=0)
    began = world.now
    while world.now < began + 2:
        assert world.delay("a") < 0.05
        world.run(0.1)
    assert 12 <= sum(len(payload) > 1000 for payload in world.got("b")) <= 8 * (world.now - began) + 4


def test_a_liars_files_are_paced_while_nobody_else_broadcasts():
    world = LinkedWorld.running("liar-4", liars="d")
    liar = world["d"]
    stream = liar.open_stream(rank=9)
    liar.say("abc", wire.Listed(world.tap.streams[stream]))
    world.run(1)
    for slot in range(30):
        liar.vote("abc", batch := liar.forge(stream, slot, size=1_000_000), 0, 1, 2)
        for name in "abc":
            liar.offered[name, stream, False][slot] = batch
    world.run(1.5)
    assert 8 < len(world.got("a")) < 20
    world.run_until(lambda: all(len(world.got(label)) == 30 for label in "abc"), 10, step=0.5)


@pytest.mark.parametrize("others_broadcast", [False, True])
def test_among_liars_a_flood_of_broadcasts_waits_only_while_others_broadcast(others_broadcast, monkeypatch):
    monkeypatch.setattr("tests.controller.rules.bench.LIMITS", LinkedWorld().limits)
    bench = Bench()
    for _ in range(20):
        while bench["a"].has_room(False):
            bench["a"].broadcast(b"spam")
        if others_broadcast:
            bench["b"].broadcast(b"alarm")
        bench.run(0.1)
    while events := bench._readers["c"].read():
        bench.events["c"] += events
    got = bench.payloads("c")
    assert got.count(b"alarm") == 20 * others_broadcast
    assert got.count(b"spam") <= 5 * 2048 if others_broadcast else got.count(b"spam") >= 19 * 2048


def test_a_history_is_cut_short_before_it_fills_the_disk():
    world, disk = LinkedWorld.running("crash-3", share=MIB), 40 * MIB
    world.record.is_roomy = False
    for _ in range(100):
        world["b"].store.spare_bytes = disk - 2 * world["b"].store.size
        world.send("a", 300_000, wait=0.3)
    assert 2 * MIB < world["b"].store.size < 8 * MIB
    assert (len(world.got("b")), world["b"].alarms.count(CRAMPED)) == (100, 1)


def test_a_member_makes_room_on_its_disk_for_what_it_fetches():
    world, spare = LinkedWorld.running("crash-3", share=16 * MIB), []
    world.record.is_roomy = False

    def run(seconds, step):
        for _ in range(round(seconds / step)):
            spare.append(152 * MIB - 3 * world["b"].store.size)
            world["b"].store.spare_bytes = spare[-1]
            world.run(step)

    for _ in range(45):
        world.send("a", 1_000_000)
        run(0.3, 0.3)
    world.cut("b")
    world.send_many("a", 16, 1_000_000)
    world.run(2)
    world.mend()
    run(2, 0.001)
    assert len(world.got("b")) == 61
    assert min(spare) > 0


def test_steady_traffic_leaves_no_cycles_whose_collection_would_hold_up_alarms():
    bench = Bench()
    gc.collect()
    gc.disable()
    try:
        for _ in range(100):
            bench["a"].broadcast(b"alarm")
            bench.run(0.1)
        assert gc.collect() < 100
    finally:
        gc.enable()
