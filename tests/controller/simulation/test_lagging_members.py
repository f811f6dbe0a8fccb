"""Members that sleep, pause or go back in time while liars act: nothing is split, miscounted or repeated."""

import pytest

from rbfoundry.core.errors import InputError
from testbed.controller.world import World
from tests.controller.simulation.situations import (
    ECHO,
    INIT,
    liar_in,
    only_a_decides,
    only_b_hears_a,
    payloads,
    short,
    vouches,
)


def accounted(world, label, origin):
    """The lines of that origin which a program has, or has been told of."""
    missed = sum(count for name, count in world.missed(label) if name in (origin, None))
    return missed + len(set(world.got(label, origin)))


def test_files_that_a_dead_origin_gave_one_member_are_deliveries_after_a_change_to_liars():
    world = World.running("three-crashes-4")
    world.cut("ab", "cdefg")
    lines = world.send("a", 3, 1 << 20, gap=0.5)
    assert (world.got("b"), world.got("c")) == (lines, [])
    world.crash("ab")
    world.change("two-liars-7", "abcdefg", via="c")
    world.run(30)
    world.rest(dead="a")
    assert [world.got(label, kind="delivery") for label in "bcd"] == [lines] * 3
    assert world.got("g") == lines


def test_what_a_liar_makes_a_paused_member_deliver_after_the_change_reaches_all():
    world = World.running("liar-4")
    liar = liar_in(world, "d")
    batch = liar.sign()
    world.cut("c", "abd")
    liar.broadcast("ab", batch, types=[INIT, ECHO])
    world.run(0.1)
    world.cut("a", "bce")
    world.mend("c", "b")
    assert not any(world.got(label) for label in "abc")
    world.change("liar-4", "abce", via="b")
    world.run(30)
    assert [world[label].machine.epoch for label in "ab"] == [(1, 0), (2, 0)]
    liar.vote("a", batch)
    world.run(1)
    assert world.got("a") == payloads(world, batch)
    world.rest()
    assert [world.got(label) for label in "abce"] == [payloads(world, batch)] * 4


def test_a_confirmed_line_outlives_the_removal_of_a_holder_beside_a_liar():
    world = World.running("liar-4")
    world.crash("c")
    lines = world.send("a", confirm=True)
    assert world.record.programs["a"].sent[0].confirmed_at
    world.crash("b")
    liar_in(world, "d")
    world.change("liar-4", "acde")
    world.start("c")
    lines += world.send("a")
    world.rest()
    assert [world.got(label) for label in "ace"] == [lines] * 3


def test_under_a_uniform_model_a_lagging_member_that_only_voted_brings_a_line_to_a_larger_group():
    world = World.running("uniform-5")
    world.cut("abc", "defg")
    world.cut("b", "c")
    lines = world.send("a", 2)
    assert [world.got(label) for label in "abc"] == [lines, [], []]
    world.crash("abc")
    world.change("uniform-7", "abcdefg", via="d")
    world.run(400)
    assert world["d"].machine.epoch == (2, 0)
    world.rest(dead="ab")
    assert [world.got(label) for label in "cdefg"] == [lines] * 5


def test_what_a_liar_made_one_member_deliver_reaches_all_though_it_is_replaced_and_the_other_voter_lies():
    world = World.running("liar-4")
    batch = only_a_decides(world, liar_in(world, "d"))
    world.stop("ab")
    world.certify("liar-4", ["a", "b", "c", "d2"])
    world.mend()
    world.give_files("c")
    world.start(["d2"])
    liar = liar_in(world, "b")
    liar.manners.signs_ready = "c", "d2"
    world.run(400)
    assert (world["c"].machine.epoch, world.got("c")) == ((2, 0), [])
    world.rest()
    assert [world.got(label) for label in world.honest] == [payloads(world, batch)] * 3


@pytest.mark.parametrize("company", ["nobody", "a second lagging member", "new members"])
@pytest.mark.parametrize("restarts", [False, True])
def test_a_lagging_member_brings_its_side_of_a_fork_whomever_it_meets_first(company, restarts):
    world = World.running("three-crashes-4")
    lines = world.send("c", confirm=True)
    world.stop("d")
    lines += world.send("c", confirm=True)
    world.stop("b" * (company == "a second lagging member"))
    world.change("three-crashes-4", "abde", via="a")
    liar = liar_in(world, "c", quiet=False)
    world.cut("d", "abefg")
    world.start("d")
    world.run(3)
    liar.broadcast("d", other := liar.sign(liar.own()[0], (1, 0)))
    world.run(3)
    assert world.got("d") == [lines[0], *payloads(world, other)]
    if company == "a second lagging member":
        world.cut("b", "ae")
        world.mend("b", "d")
        world.start("b")
    elif company == "new members":
        world.cut("fg", "abe")
        world.mend("d", "fg")
        world.change("mixed-6", "abdefg", via="d")
    world.run(10)
    if restarts:
        world.crash("d")
    world.rest()
    assert all(sorted(world.got(label)) == [*lines, *payloads(world, other)] for label in world.roster)


@pytest.mark.parametrize("forks_at", [0, 1, 58])
def test_each_line_of_a_lagging_members_fork_is_delivered_or_counted(forks_at):
    world = short("three-crashes-4")
    world.stop("d")
    world.send("c", 60, gap=0.1)
    world.change("liar-4", "abde")
    liar = liar_in(world, "c", quiet=False)
    world.cut("d", "abe")
    world.start("d")
    world.run(3)
    trunk = liar.own()[:forks_at]
    for batch in *trunk, (other := liar.sign(trunk[-1] if trunk else None, (1, 0))):
        liar.broadcast("d", batch)
        world.run(0.02)
    assert world.got("d")[-1:] == payloads(world, other)
    liar.manners.serves = ()
    world.rest()
    world.run(30)
    assert [accounted(world, label, "c") for label in "abde"] == [61] * 4


@pytest.mark.parametrize("told", ["a", "abcdef"])
@pytest.mark.parametrize(("forks_at", "emptied"), [(0, ""), (0, "de"), (98, ""), (98, "cde")])
def test_all_account_alike_for_a_fork_that_a_liar_hands_over_after_some_have_skipped(emptied, told, forks_at):
    world = short("two-liars-7")
    world.stop("f")
    liar = liar_in(world, "g", quiet=False)
    for batch in (signed := liar.chain(100)):
        liar.broadcast("abcde", batch)
        world.run(0.02)
    liar.manners.serves = ()
    world.rest()
    assert world.missed("f")
    for label in emptied:
        world.lose_folder(label)
        world.rest()
    world.change()
    liar.manners.serves = told
    liar.name(told, other := liar.sign(signed[forks_at - 1] if forks_at else None, (1, 0)))
    world.run(30)
    world.rest()
    is_delivered = any(payloads(world, other)[0] in world.got(label) for label in "abcdef")
    assert is_delivered or not forks_at
    assert all(100 + is_delivered <= accounted(world, label, "g") <= 101 for label in "abf")


def test_a_member_gets_past_lines_that_one_peer_holds_and_the_other_has_skipped():
    world = short("liar-4", keepers="cd")
    world.cut("c")
    lines = world.send("d", 100)
    world.run(4)
    world.mend("c", "ab")
    world.run_until(lambda: world.got("c")[-1:] == lines[-1:])
    assert world.missed("c")
    world.rest()
    world.crash("b")
    world.lose_folder("a")
    world.start("a")
    world.run_until(lambda: world.got("a", kind="replayed")[-1:] == lines[-1:])
    world.rest()


def lose_the_last_moments(world, origin):
    """b delivers lines and dies before it has vouched for them. Its folder goes back."""
    copy = world["b"].backup()
    world.hold("b", trap=vouches)
    lines = world.send(origin, 5)
    assert world.got("b")[-5:] == lines
    world.lose_folder("b", copy)
    world.mend()
    return lines


@pytest.mark.parametrize("design", ["liar-4", "two-crashes-5", "uniform-5"])
@pytest.mark.parametrize("origin", "ab")
@pytest.mark.parametrize("peers", ["run", "have restarted", "one is down", "all are down at first"])
@pytest.mark.parametrize("starts", [1, 2])
def test_a_folder_that_lacks_only_its_last_moments_repeats_no_delivery(design, origin, peers, starts):
    world = World.running(design)
    lines = lose_the_last_moments(world, origin)
    others = [label for label in world.roster if label != "b"]
    world.crash({"run": "", "one is down": "a"}.get(peers, others))
    world.start(others * (peers == "have restarted"))
    for start in range(starts):
        world.stop("b" * start)
        world.start("b", gives_position=False)
        world.run(5)
    world.rest()
    new = world.send("c")
    world.rest()
    assert world.got("b", kind="delivery") == lines + new
    assert world.got("b", kind="replayed")[-5:] == lines


@pytest.mark.parametrize("peers_restart", [False, True])
def test_a_reader_with_an_older_position_does_not_make_a_lost_folders_later_one_count(peers_restart):
    world = World.running("liar-4")
    world.send("c", 3)
    older = world["b"].program.position
    lines = lose_the_last_moments(world, "a")
    later = world["b"].program.facts.events[4].position
    world.crash("acd" * peers_restart)
    world.start("acd" * peers_restart)
    world["b"].program.position = older
    world.start("b")
    world.run(10)
    assert world.got("b")[8:] == lines
    with pytest.raises(InputError):
        world["b"].machine.open_reader(later)


def a_gap_is_handed_over(design, roster):
    """b has pruned the first of 60 lines that it alone has had, and returns after a change to liars."""
    world = short("three-crashes-4")
    world.cut("b")
    lines = world.send("b", 60, gap=0.05)
    world.change(design, roster, via="a")
    return world, lines


@pytest.mark.parametrize("moment", [0.003, 0.005, 0.007, 0.012, 0.02, 0.2, 0.22, 0.5])
def test_a_holder_that_loses_its_folder_during_its_handover_leaves_all_with_the_same(moment):
    world, _ = a_gap_is_handed_over("liar-4", "abcd")
    world.mend()
    world.run(0.01 + moment)
    world.lose_folder("b")
    world.rest()
    [later] = world.send("b")
    world.rest()
    assert len({(accounted(world, label, "b"), *world.got(label)) for label in "acd"}) == 1
    assert later in world.got("a")


@pytest.mark.parametrize("named", [2, 58, 59])
def test_liars_neither_widen_nor_hold_up_a_true_gap(named):
    world, lines = a_gap_is_handed_over("two-liars-7", "abcdefg")
    liars = [liar_in(world, label) for label in "fg"]
    batch = liars[0].batch(world.record.lane(("b", False))[named].hash)
    world.every(0.3, lambda: [liar.name("acde", batch) for liar in liars])
    world.run(1)
    world.rest()
    assert [(world.missed(label), world.got(label)) for label in "acde"] == [([("b", 56)], lines[56:])] * 4


def test_a_liar_cannot_make_its_peers_skip_the_lines_of_an_origin_that_is_only_away():
    world = World.running("three-crashes-4")
    lines = only_b_hears_a(world, 10)
    world.stop("a")
    liar = liar_in(world, "b")
    world.mend()
    world.change("two-liars-7", "abcdefg", via="c")
    liar.name("cdefg", liar.batch(world.record.lane(("a", False))[-1].hash))
    world.run(60)
    world.rest()
    assert [(world.got(label), world.missed(label)) for label in world.honest] == [(lines, [])] * 6


@pytest.mark.parametrize("design", ["crash-4", "liar-4"])
@pytest.mark.parametrize("crashes_after", [None, 0.012, 0.014, 0.018, 0.03])
def test_an_origin_that_never_heard_of_its_lines_gets_them_in_order_though_its_peers_have_pruned(
    design, crashes_after
):
    world = short(design, keepers="a", share=20_000)
    lines = world.send("a", 60, confirm=True)
    world.hold("bcd", "a")
    lines += world.send("a", 30)
    assert world.got("b") == lines
    world.crash("a")
    world.mend()
    world.start("a")
    if crashes_after:
        world.run(crashes_after)
        world.crash("a")
        world.start("a")
    lines += world.send("a", 100, gap=0.002)
    world.rest()
    assert [world.got(label, kind="delivery") for label in "abcd"] == [lines] * 4


def test_lines_that_a_restored_origin_accepted_alone_arrive_in_order_however_often_it_crashes():
    world = World.running("three-crashes-4")
    copy, files = world["a"].backup(), world.files
    world.change("liar-4")
    world.rest()
    world.lose_folder("a", copy)
    world["a"].files = files
    world.cut("a")
    world.start("a")
    world.run(3)
    lines = world.send("a", 30, 1000)
    world.mend()
    for step in range(12):
        world.run(0.01 + 0.002 * step)
        world.crash("a")
        world.start("a")
    lines += world.send("a")
    world.rest()
    assert [world.got(label, kind="delivery") for label in "bcd"] == [lines] * 3
