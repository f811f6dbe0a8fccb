"""The most that one liar can cost the others, and the orders and replays that must hold in odd moments."""

import pytest

from rbfoundry.controller.config import Limits
from rbfoundry.controller.events import Delivery, Replayed
from rbfoundry.controller.machine import batches, wire
from testbed.controller.network import Throttle
from testbed.controller.world import World
from tests.controller.machine.rig import Rig
from tests.controller.simulation.situations import a_signs_a_slot_twice, is_a, liar_in

SHARE = 64 << 10


def in_round_one(share=SHARE):
    world = World.running("liar-4", share=share, limits=Limits(history_bytes=1))
    liar = liar_in(world, "d", quiet=False)
    liar.ask("abc")
    world.run(1)
    return world, liar


def on_nothing(liar, slot, size=0):
    """A batch of round 0 whose parent never was."""
    parent = wire.Ref(1, 0, slot - 1, bytes(32))
    return liar.sign(
        None, (1, 0), size=size, false={"slot": slot, "parent": parent, "lines": 5, "size": 10**7}
    )


def serve_slowly(world, liar, bytes_per_second):
    liar.manners.piece_bytes, liar.manners.piece_seconds = 16_000, 16_000 / bytes_per_second


def all_stay_up(world, seconds):
    for _ in range(seconds):
        world.run(1)
        assert {world.shows(one, other) for one in "abc" for other in "abc"} == {"up"}


def test_bare_headers_at_old_places_cost_one_missed():
    world, liar = in_round_one()
    for batch in liar.chain(5, size=30_000):
        liar.broadcast("abc", batch)
        world.run(0.1)
    world.run(7)
    liar.manners.serves = ()
    before = world["a"].store.size
    for slot in range(2, 400, 2):
        liar.name("abc", on_nothing(liar, slot))
        world.run(0.05)
    assert len(world.missed("a")) == 1
    assert world["a"].store.size - before < 2000


def test_a_chain_that_goes_on_in_an_ended_round_costs_only_its_hashes():
    (world, liar), batch, sizes = in_round_one(), None, []
    for _ in range(2):
        for _ in range(300):
            liar.name("abc", batch := liar.sign(batch, (1, 0)))
            world.run(0.02)
        world.run(5)
        sizes.append(world["a"].store.size)
    assert len(world.got("a")) == 600
    assert sizes[1] - sizes[0] < 300 * 20


def test_the_windows_under_batches_that_never_win_count_as_forks():
    world, liar = in_round_one()
    liar.manners.votes = ()
    for turn in range(24):
        window = liar.sign(on_nothing(liar, 10 * turn + 5, 40_000), (1, 0), size=40_000)
        liar.vote("a", liar.chain(turn // 4 + 1, window, (1, 1))[-1], types=[1])
        world.run(1)
    world.run(100)
    assert world["a"].store.size < 10 * SHARE


def test_a_long_gap_that_only_a_liar_serves_leaves_everyone_up():
    world, liar = in_round_one()
    serve_slowly(world, liar, 70_000)
    liar.name("abc", liar.chain(30, epoch=(1, 0), size=100_000)[-1])
    world.run(3)
    all_stay_up(world, 30)


def test_a_liar_that_keeps_handing_over_leaves_everyone_up():
    (world, liar), chain = in_round_one(), [None]
    for pair in "ab", "ba", "ac", "ca":
        world.network.route(*pair).latency = 0.1
    world.every(0.05, lambda: (chain.append(liar.sign(chain[-1], (1, 0))), liar.name("a", chain[-1])))
    all_stay_up(world, 20)


def test_pieces_that_nobody_signed_do_not_put_off_a_round():
    world = World.running("two-liars-7")
    liar = liar_in(world, "g", quiet=False)
    liar.manners.votes = liar.manners.serves = ()
    lines = a_signs_a_slot_twice(world, "bc")
    world.mend()
    header = wire.Header(1, 1, 0, 1, None, bytes(32), 1, 1, False, bytes(64))
    liar.say("a", wire.Vote(1, 1, 1, batches.ref_of(world.operator.chain.first.group, header).hash))
    world.run(0.3)
    offsets = iter(range(0, 1 << 20, 8192))
    world.every(0.2, lambda: liar.say("a", wire.Batch(header, 1 << 20, next(offsets), bytes(8192))))
    world.run_until(lambda: lines[-1] in world.got("e"), 15)


def test_a_new_member_does_not_wait_for_a_head_that_only_a_liar_shows():
    world = World.running("liar-4")
    liar = liar_in(world, "d", quiet=False)
    liar.manners.signs_ready, liar.manners.greets = (), "abc"
    serve_slowly(world, liar, 80_000)
    world.certify("liar-5", "abcde")
    world.give_files("a")
    world.start("e")
    world.run(0.2)
    liar.greet("e", [liar.chain(3, epoch=(1, 1), size=900_000)[-1].header])
    world.run_until(lambda: world["a"].machine.epoch[0] == 2, 5)


def test_a_source_that_is_just_fast_enough_gives_way_to_a_faster_one():
    world = World.running("liar-4")
    liar = liar_in(world, "d", quiet=False)
    serve_slowly(world, liar, 70_000)
    liar.manners.vouches = "ab"
    world.stop("c")
    lines = world.send("a", 40, 100_000, gap=0.1)
    world.run(4)
    world.tap.bodies |= {
        ref.hash: world["a"].machine.chains.body(world["a"].machine.context.own_lane(False), ref)
        for ref in world.tap.refs.values()
    }
    world.hold("ab", "c")
    world.start("c")
    world.run(1.2)
    liar.say("c", wire.Status([(0, [(10**9, bytes(32))])], True, True, 0))
    world.run(0.01)
    world.mend()
    world.run_until(lambda: world.got("c") == lines, 15)


def test_an_origin_keeps_its_order_when_a_lost_folders_longer_one_arrives():
    world = World.running("crash-3")
    world.cut("b")
    world.send("a", 5, urgent=True)
    world.lose_folder("a")
    world.mend()
    world.cut("c")
    world.start("a")
    lines = world.send("a", urgent=True)
    world.run_until(lambda: world.record.programs["a"].sent[-1].line, step=0.1)
    world.mend()
    world.run(2)
    lines += world.send("a", urgent=True)
    world.run(30)
    first, second = (each.line for each in world.record.programs["a"].sent[-2:])
    assert [join.ref.hash for join in world.tap.headers[second.batch].joins] == [first.batch]
    assert world.got("c")[-2:] == lines


def test_a_full_window_in_a_closed_epoch_leaves_room_for_the_batch_that_carries_it():
    world = World.running("liar-4", limits=Limits(window=8))
    world.cut("a")
    lines = world.send("a", 8)
    copy = world["a"].backup()
    world.lose_folder("a")
    world.mend()
    world.start("a")
    for close in False, True:
        world.run_until(world.all_are_up)
        world.change(close=close)
    world.lose_folder("a", copy)
    world.start("a")
    world.run(3)
    lines += world.send("a")
    world.run_until(lambda: world.got("b") == lines, 30)


def versions(rig):
    return [event.payload for event in sorted(rig.events["b"], key=lambda event: event.version)]


def test_versions_rise_across_the_lanes_though_the_clock_goes_back_in_a_restart():
    rig = Rig()
    rig["a"].broadcast(b"1", time_ns=10**15)
    rig.run()
    rig.restart("a")
    rig["a"].broadcast(b"2", urgent=True)
    rig.connect("ab")
    rig.run()
    assert versions(rig) == [b"1", b"2"]


def test_versions_rise_across_the_lanes_though_a_certificate_comes_between_two_batches():
    rig = Rig()
    for payload, urgent in (b"1", False), (b"2", False), (b"3", True):
        rig["a"].broadcast(payload, urgent)
        rig.run()
    rig.certify("ab")
    rig.give("a")
    rig.run(1)
    assert versions(rig) == [b"1", b"2", b"3"]


def kinds(rig, after):
    reader = rig["b"].open_reader(after, from_oldest=after is None)
    rig.run()
    return [(type(event), event.payload) for event in reader.read()]


def test_a_visitor_that_leaves_in_the_middle_of_its_replay_changes_nothing_for_others():
    rig = Rig()
    for payload in b"1", b"2":
        rig["a"].broadcast(payload)
    rig.run(1)
    visitor = rig["b"].open_reader(None, from_oldest=True)
    rig.run()
    [first] = visitor.read(1)
    assert kinds(rig, rig.events["b"][0].position) == [(Delivery, b"2")]
    assert kinds(rig, first.position) == [(Replayed, b"2")]


def test_a_replay_on_an_old_copy_lasts_until_the_origin_has_been_met():
    rig = Rig()
    rig["a"].broadcast(b"1")
    rig.run(1)
    copy = rig.stores["b"].copy()
    rig["a"].broadcast(b"2")
    rig.run(1)
    rig.start("b", copy, after=0)
    rig.run(3)
    visitor = rig["b"].open_reader(None, from_oldest=True)
    rig.run()
    [last] = visitor.read() + visitor.read()
    rig.connect("ab")
    rig.run(1)
    assert kinds(rig, last.position) == [(Replayed, b"2")]


def test_versions_rise_across_the_lanes_though_one_is_full_when_the_certificate_changes():
    rig = Rig("abc", "crash:1,uniform", "majority-ack", share=512)
    rig.cut("a")
    for payload, urgent in (b"1", False), (b"2", False), (b"3", True):
        rig["a"].broadcast(payload, urgent)
        rig.run(0.01)
    rig.certify("abc", "crash:1,uniform", "majority-ack")
    rig.give("b")
    rig.run()
    rig.connect("abc")
    rig.run(5)
    assert versions(rig) == [b"1", b"2", b"3"]


def a_cannot_fetch_its_lost_share():
    """It has seen the lost branch's last header, and is given an urgent line, which waits for no body."""
    world = World.running("liar-4", share=SHARE)
    world.send("a", 10, size=20_000, urgent=True)
    world.run(4)
    world.lose_folder("a")
    world.hold("bcd", "a", trap=is_a(wire.Batch))
    world.start("a")
    lines = world.send("a", urgent=True)
    machine = world["a"].machine
    world.run_until(lambda: machine.context.own_lane(True).caught_up, step=0.1)
    world.mend()
    return world, lines


def test_an_origin_whose_next_place_is_old_keeps_its_lines_in_order():
    world, lines = a_cannot_fetch_its_lost_share()
    world.run(2)
    lines += world.send("a", urgent=True)
    world.run(60)
    assert world.got("b")[-2:] == lines


def test_a_member_is_behind_while_it_fills_a_gap_that_its_peers_are_past():
    world = World.running("liar-4", share=SHARE)
    world.cut("c")
    world.send("a", 30, size=200_000, gap=0.1)
    world.throttle("abd", "c", Throttle(200_000))
    world.mend()
    world.run(20)
    assert len(world.got("c")) < 30
    assert (world.shows("a", "c"), world.shows("c", "c")) == ("behind", "behind")


def test_delay_does_not_close_the_window_of_a_link_that_has_been_fast():
    world = World.running("pair")
    world.send("a", size=1 << 20, gap=1)
    world.network.route("b", "a").latency = 0.1
    lines = world.send("a", 5, 1 << 20)
    world.run_until(lambda: world.got("b")[1:] == lines, 4)


def test_delay_that_even_a_lone_frame_meets_does_not_keep_the_window_closed():
    world = World.running("pair")
    world.network.route("b", "a").latency = 0.1
    lines = world.send("a", 2, 1 << 20)
    world.run_until(lambda: world.got("b") == lines, 4)


@pytest.mark.parametrize("restarts", [False, True])
def test_an_origin_does_not_leave_an_old_branch_that_it_has_confirmed_alone(restarts):
    rig = Rig(share=1024)
    copy = rig.stores["a"].copy()
    for _ in range(5):
        rig["a"].broadcast(b"lost")
        rig.run(0.01)
    rig.start("a", copy)
    rig["a"].broadcast(b"open")
    rig.run(3)
    rig.connect("ab")
    rig.run(1)
    if restarts:
        rig.restart("a")
        rig.connect("ab")
    rig["a"].broadcast(b"close")
    rig.run(15)
    assert rig.got("b")[5:] == [b"open", b"close"]


def test_a_broadcast_after_a_lost_share_is_not_confirmed_while_only_its_origin_has_it():
    world, [line] = a_cannot_fetch_its_lost_share()
    sent = world.record.programs["a"].sent[-1]
    world.hold("a", trap=is_a(wire.Batch))
    world.run(12)
    assert sent.line
    assert sent.confirmed_at is None or line in world.got("b")
