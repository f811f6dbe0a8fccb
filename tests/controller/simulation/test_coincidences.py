"""Faults that seldom meet in a seeded run, each brought together by a script."""

import pytest
from msgspec.structs import replace

from rbfoundry.controller.config import Limits
from rbfoundry.controller.machine import wire
from testbed.controller.network import Throttle
from testbed.controller.world import World
from tests.controller.simulation.situations import (
    ECHO,
    INIT,
    NO_ROUNDS,
    READY,
    SHARE,
    is_a,
    liar_in,
    payloads,
    short,
)


def test_a_member_is_not_up_while_it_lacks_a_line_that_its_lost_folder_confirmed():
    world = World.running("uniform-3")
    world.cut("a")
    lines = world.send("c", size=2000, confirm=True)
    assert world.record.programs["c"].sent[0].confirmed_at
    world.lose_folder("b")
    world.mend()
    world.hold("c", trap=is_a(wire.Batch))
    world.start("b")
    world.run(8)
    assert world.shows("c", "b") == "recovering"
    world.mend()
    world.run_until(world.all_are_up, step=0.001)
    world.lose_folder("c")
    world.rest()
    assert world.got("a") == lines


def flood(world, liar, labels):
    """These members give the liar's lane up, and the rest never hear of the forks."""
    for _ in range(5):
        liar.broadcast(labels, liar.sign(size=SHARE), types=[READY])
    world.run(1)
    assert [label for label in world.honest if world.missed(label)] == list(labels)


@pytest.mark.parametrize("size", [0, 1500])
def test_a_member_that_has_given_a_lane_up_still_helps_the_others_to_agree(size):
    world = short("liar-4", limits=NO_ROUNDS)
    liar = liar_in(world, "d")
    liar.manners.serves = "abc"
    flood(world, liar, "c")
    liar.manners.serves, batch = "ab", liar.sign(size=size)
    liar.broadcast("a", batch)
    liar.broadcast("b", batch, types=[INIT, ECHO])
    world.run(1)
    world.rest()
    assert world.got("a") == world.got("b") == payloads(world, batch)


def test_a_peer_that_has_given_a_lane_up_is_not_behind_in_it():
    world = short("liar-4", limits=NO_ROUNDS)
    liar = liar_in(world, "d")
    liar.manners.serves, batch = "abc", liar.sign()
    flood(world, liar, "bc")
    for told in "a", "bc":  # these have room for it only once a has voted
        liar.broadcast(told, batch)
        world.run(0.1)
    world.run(15)
    assert world.got("a") == payloads(world, batch)
    assert {world.shows("a", peer) for peer in "abc"} == {"up"}


def closed():
    world = World.running("liar-4")
    lines = world.send("a", 3)
    for close in False, True:
        world.change(close=close)
        world.rest()
    return world, lines


def test_a_new_member_does_not_report_a_closed_history_whose_holders_are_slow():
    world, lines = closed()
    liar_in(world, "d", quiet=False)
    world.cut("b")
    world.change("liar-4", "abde")
    world.run(30)
    assert world["e"].machine.started
    world.rest()
    assert (world.got("e"), world.missed("e")) == (lines, [])


def test_a_new_member_reports_a_closed_line_once_an_older_member_does():
    world = World.running("liar-4")
    world.cut("a")
    world.send("a")
    copy = world["a"].backup()
    world.lose_folder("a")
    for close in False, True:
        world.rest()
        world.change(close=close)
    world.lose_folder("a", copy)
    world.crash("b")
    world.start("a")
    world.change("liar-4", "abde", via="d")
    world.run(30)
    assert world.missed("e") == world.missed("d") == [("a", 1)]


def test_an_origin_keeps_what_is_unconfirmed_though_a_lost_branch_makes_it_old():
    world = short("uniform-3")
    world.cut("c")
    world.send("a", 20)
    world.run(4)
    world.lose_folder("a")
    world.mend()
    world.cut("b")
    world.start("a")
    world.run(3)
    world.crash("c")
    lines = world.send("a", 3)
    world.mend()
    world.run(30)
    world.rest()
    assert world.got("b")[-3:] == lines


def test_a_count_covers_a_lost_branch_that_the_member_had_delivered():
    world = short("three-crashes-4")
    world.cut("ab", "cd")
    world.send("a", 3)
    world.stop("b")
    world.lose_folder("a")
    world.mend()
    world.start("a")
    world.run(3)
    world.send("a", 30)
    world.start("b")
    world.run(40)
    world.change()
    world.run(30)
    assert len(world.got("b")) + sum(count for _, count in world.missed("b")) == 33


def overtaken_until_all_are_up(changes):
    world = short("liar-4")
    world.cut("a")
    lines = world.send("a", 1, SHARE)
    lines += world.send("a", 3, SHARE, gap=0, writer=0)
    lines += world.send("a", urgent=True, writer=0)
    for _ in range(changes):
        world.change(via="b")
    world.mend()
    world.run_until(world.all_are_up, step=0.001)
    return world, lines


@pytest.mark.parametrize("changes", [1, 2])
def test_lines_that_were_overtaken_keep_their_versions_through_changes_and_a_closing(changes):
    world, lines = overtaken_until_all_are_up(changes)
    world.change(close=True)
    lines += world.send("a")
    world.rest()
    events = sorted(world.record.programs["b"].events, key=lambda event: event.version)
    assert [event.payload for event in events] == lines
    assert all(each.confirmed_at for each in world.record.programs["a"].sent)


@pytest.mark.parametrize("changes", [1, 2])
def test_lines_that_were_accepted_before_a_change_are_confirmed_once_all_are_up(changes):
    world, _ = overtaken_until_all_are_up(changes)
    sent = world.record.programs["a"].sent
    earlier = [each for each in sent if each.line and each.accepted_at < world.terms.at]
    assert [each.urgent for each in earlier] == [False, True]
    assert all(each.confirmed_at for each in earlier)


@pytest.mark.parametrize("changes", [1, 2])
def test_lines_that_were_overtaken_are_confirmed_once_all_are_up(changes):
    world, _ = overtaken_until_all_are_up(changes)
    assert all(each.confirmed_at for each in world.record.programs["a"].sent[:4])


def test_a_replay_ends_though_its_program_is_away_when_the_origin_is_met():
    world = World.running("pair")
    world.send("b")
    world.cut("b")
    world.crash("b")
    world.start("b", gives_position=False)
    world.run(3)
    world.send("b")
    world.mend()
    world.stop("b")
    world.start("b", gives_position=False)
    world.run(3)
    world.stop("b")
    lines = world.send("a")
    world.rest()
    assert world.got("b", "a", "delivery") == lines


def test_a_liar_gets_only_the_sure_rate_in_an_epoch_that_has_ended():
    world = World.running("liar-4")
    liar, chain = liar_in(world, "d", quiet=False), [None]
    liar.ask("abc")
    world.run(1)
    for _ in range(150):
        chain.append(liar.sign(chain[-1], (1, 0), payloads=[b"x"] * 200))
        liar.name("abc", chain[-1])
        world.run(0.02)
    assert 5000 < len(world.got("a")) < 20_000


def test_a_false_first_start_out_of_reach_accepts_nothing_until_it_has_met_its_peers():
    world = World.running("liar-4")
    lines = world.send("a", 3)
    world.rest()
    world.crash("bcd")
    world.lose_folder("a")
    world["a"].start(first_start=True)
    lines += world.send("a", gap=5)
    assert world.record.programs["a"].sent[-1].line is None
    world.rest()
    assert world.got("b", kind="delivery") == lines


@pytest.mark.parametrize("first_start", [False, True])
def test_an_empty_folder_waits_for_a_quorum(first_start):
    world = World.running("liar-4")
    world.crash("cd")
    world.lose_folder("a")
    world.lose_folder("b", world["b"].backup() if first_start else None)
    world.start("b")
    world["a"].start(first_start=first_start)
    world.send("a", gap=5)
    assert world.record.programs["a"].sent[0].line is None


def test_a_gap_does_not_lead_forward_to_a_batch_that_nobody_has_decided():
    world = short("liar-4")
    liar = liar_in(world, "d", quiet=False)
    world.change()
    serve = liar._serve  # one body at a time, or it would be found out too soon
    liar._serve = lambda peer, fetch: serve(
        peer, replace(fetch, above=fetch.ref.place) if fetch.bodies else fetch
    )
    undecided = liar.sign(size=SHARE)
    misplaced = liar.sign(undecided, size=SHARE, false={"certificate": 1})
    liar.name("abc", liar.chain(2, misplaced, (1, 0), size=SHARE)[-1])
    world.run(10)
    world.rest()
    assert payloads(world, undecided)[0] not in world.got("a")


def test_a_removed_keys_closed_lines_are_all_counted_though_an_old_copy_names_a_lower_head_first():
    world = short("three-crashes-4")
    world.send("d", 3)
    copy = world["b"].backup()
    world.send("d", 20)
    world.change("three-crashes-4", "abce")
    world.rest()
    world.change(close=True)
    world.send("a")
    world.rest()
    world.cut("bc", "ae")
    world.lose_folder("b", copy)
    world.lose_folder("c")
    world.hold("b", "c", trap=is_a(wire.Batch))
    world.give_files("bc")
    world.start("bc")
    world.run(1)
    world.crash("b")
    world.run(30)
    assert not world.missed("c")  # a and e may have them
    world.rest()
    assert len(world.got("c", "d", "replayed")) + sum(count for _, count in world.missed("c")) == 23


def test_an_empty_folder_adopts_its_own_chain_though_other_lanes_take_most_of_the_bandwidth():
    world = World.running("pair")
    world.send("a", 3, 1 << 20, gap=1)
    world.send("b", 3, 300_000, gap=1)
    world.change()
    world.lose_folder("b")
    world.throttle("a", "b", Throttle(200_000))
    world.start("b")
    world.send("b", gap=60)
    assert world.record.programs["b"].sent[-1].line
    assert len(world.record.heads(("b", False))) == 1


def test_a_liar_that_makes_just_enough_progress_does_not_keep_one_body_for_long():
    world = World.running("liar-4", limits=Limits(progress_bytes=200))
    liar = liar_in(world, "d", quiet=False)
    batch = liar.sign(size=100_000)
    liar.vote("a", batch)
    liar.broadcast("bc", batch)
    liar.manners.piece_bytes, liar.manners.piece_seconds = 100, 0.3
    world.run_until(lambda: world.got("a"), 30)


def test_a_new_member_reports_a_closed_line_in_a_lane_that_a_peer_has_given_up():
    world = short("liar-4")
    liar = liar_in(world, "d", quiet=False)
    flood(world, liar, "c")
    liar.broadcast("ab", liar.sign())
    world.run(1)
    world.cut("c")
    world.change(via="a")
    world.change(close=True, via="a")
    world.crash("b")
    world.mend()
    world.change("liar-4", "abce")
    world.run(30)
    assert world.got("a")
    assert world.missed("e")


def test_a_batch_that_a_peer_no_longer_names_does_not_keep_its_list_from_being_read():
    world = World.running("two-liars-7", limits=Limits(heads=1))
    one, other = (liar_in(world, label, quiet=False) for label in "fg")
    world.change()
    world["a"].sync_seconds = 1  # so that it fetches nothing meanwhile
    world.send("a")
    gone = one.sign(epoch=(1, 0))
    for liar in one, other:
        liar.name("a", gone)
    world.run(0.01)
    world.cut("fg", "a")
    world["a"].sync_seconds = 0
    world.run(2)
    world.mend("f", "a")
    world.run(2)
    one.name("a", batch := one.sign(epoch=(1, 0)))
    world.run(1)
    one.name("a", batch)  # a liar does not answer `More` by itself
    world.run(5)
    assert world.got("a", "f") == payloads(world, batch)


def test_a_closed_batch_gets_its_own_time_to_be_confirmed_though_delivered_ones_were_put_off_before():
    world = World.running("liar-4", limits=Limits(heads=2))
    liar = liar_in(world, "d", quiet=False)
    liar.broadcast("abc", *(signed := liar.chain(5)))
    world.rest()
    world.change()
    world.rest()
    world.change(close=True)
    liar.manners.vouches = ()
    liar.name("a", *signed[:3])
    world.run(20)
    liar.name("a", liar.sign(signed[-1], (1, 0)))
    world.run(9)
    assert not world.missed("a")
    world.run(2)
    assert world.missed("a") == [("d", 1)]
