"""A gap on one member's word is skipped by all or by none, whatever happens while it is being endorsed."""

import pytest
from msgspec.structs import replace

from rbfoundry.controller.machine.wire import GENERATIONS, Last, Report, Status, Votes, Witness, read_value
from tests.controller.epochs_rig import BRACHA, ONE, RING, TWO, begin, change, come_back, is_sealed, turn
from tests.controller.test_catching_up import tamper
from tests.controller.test_lone_pruner import missed, tell_some_of_a_gap
from tests.controller.test_scenarios import SEVEN, A, B, C, payloads, stream, value

MOMENTS = pytest.mark.parametrize("seconds", [0, 0.003, 0.02, 0.1, 0.2, 0.3, 0.5])


def following(claimed, count=5):
    return replace(read_value(value(2, b"open")), after=((claimed, count),))


def all_up(world, names):
    return all(world[one].machine.health().members[other] == "up" for one in names for other in names)


def true_gap(fault, names):
    """b has pruned lines that it alone has had. Returns when the first of the others has endorsed that."""
    world = begin(RING, f"crash:{len(names) - 1}", names, history_bytes=20_000)
    world.isolate("b")
    for number in range(60):
        world["b"].broadcast(b"%d" % number)
        world.run(0.05)
    world.run(1)
    change(world, BRACHA, fault, names, movers=names.replace("b", ""))
    (used,) = world["b"].machine.streams
    world.partition([])
    world["b"].move()
    assert world.until(lambda: used.id in world["a"].machine.streams.by_id, step=0.001)
    return world, used


def has_the_rest(node):
    return payloads(node)[-20:] == [b"%d" % number for number in range(40, 60)] and missed(node)


@MOMENTS
@pytest.mark.parametrize("is_old", [False, True], ids=["empty", "old"])
def test_an_endorser_that_loses_its_disk_holds_up_no_true_gap(seconds, is_old):
    world, _ = true_gap(ONE, "abcd")
    copy = world["a"].copy_disk() if is_old else ()
    world.run(seconds)
    world["a"].crash()
    world["a"].put_disk_back(copy)
    world["a"].start()
    world.run(40)
    assert all(has_the_rest(world[name]) for name in "acd")
    assert all_up(world, "abcd")


@MOMENTS
def test_a_holder_that_loses_its_disk_leaves_all_with_the_same(seconds):
    world, _ = true_gap(ONE, "abcd")
    world.run(seconds)
    world["b"].crash()
    world["b"].put_disk_back()
    world["b"].start()
    world.run(40)
    world["b"].broadcast(b"later")
    world.run(40)
    assert len({(missed(world[name]), *payloads(world[name])) for name in "acd"}) == 1
    assert payloads(world["a"])[-1] == b"later"
    assert all_up(world, "abcd")


@MOMENTS
@pytest.mark.parametrize(("fault", "names"), [(ONE, "abcd"), (ONE, "bcde"), (TWO, SEVEN)])
def test_a_second_change_holds_up_no_true_gap(seconds, fault, names):
    world, _ = true_gap(ONE, "abcd")
    world.run(seconds)
    change(world, BRACHA, fault, names, seconds=60)
    assert is_sealed(world, names)
    assert all(has_the_rest(world[name]) for name in names if name != "b")
    assert all_up(world, names)


@MOMENTS
def test_an_endorser_that_loses_its_disk_beside_a_liar_splits_nothing(seconds):
    world, liar, last = tell_some_of_a_gap(TWO, SEVEN, "")
    world["f"].stop()
    world.partition(["eb", "ec", "ed"])
    liar.say("abcd", Report([(last.stream, 5, 5)]), last)
    world.run(seconds)
    world["b"].crash()
    world["b"].put_disk_back()
    world["b"].start()
    world["f"].start()
    world.partition([])
    liar.vote("abcdef", stream("g", epoch=2), 0, A, following(last.stream))
    world.run(40)
    assert len({frozenset(payloads(node)) for node in world.nodes}) == 1


@pytest.mark.parametrize("count", [3, 59, 60])
def test_liars_neither_widen_nor_hold_up_a_true_gap(count):
    world, used = true_gap(TWO, SEVEN)
    last, floor = world["b"].machine.streams.last(used), used.floor
    liars = [turn(world, name, 2) for name in "fg"]
    for _ in range(100):
        for liar in liars:
            liar.say("acde", replace(last, endorsed=count), Report([(used.id, count, count)]), last)
        world.run(0.3)
    world.run(30)
    assert [(missed(world[name]), len(payloads(world[name]))) for name in "acde"] == [(floor, 60 - floor)] * 4


def test_a_liar_that_tells_each_member_of_another_gap_splits_nothing():
    world, liar, last = tell_some_of_a_gap(TWO, SEVEN, "")
    for count, name in enumerate("abcdef", 3):
        own = Last(last.stream, count - 1, world.signed(last.stream, count - 1, value(1, b"x")))
        liar.say(name, Report([(last.stream, count, count)]), own)
    for count in range(3, 9):
        liar.vote(
            "abcdef",
            stream("g", count - 3, 2),
            0,
            A,
            replace(following(last.stream, count), body=b"%d" % count),
        )
    world.run(30)
    assert len({(missed(node), *sorted(payloads(node))) for node in world.nodes}) == 1
    assert payloads(world["a"])


def leave_a_value_waiting(holders):
    """The liar d has made them take a value that waits for ever, in the epoch before this one."""
    world = begin(BRACHA, ONE, "abcd")
    liar, claimed = turn(world, "d", 1, 2), stream("d")
    world.run(1)

    def hide(_, receiver, section):
        is_hidden = isinstance(section, Votes | Witness) and section.stream == claimed
        return [] if is_hidden and receiver not in holders and not is_echo(section) else [section]

    tamper(world, hide)
    for kind in A, B, C:
        liar.vote("abc", claimed, 0, kind, following(stream("d", 1), 1))
    world.run(1)
    assert [bool(node.machine.streams.by_id[claimed].taken) for node in world.nodes] == [
        name in holders for name in "abc"
    ]
    change(world, BRACHA, ONE, "abcd")
    return world, liar, claimed


@pytest.mark.parametrize("holders", ["a", "ab", "abc"])
def test_a_gap_is_skipped_also_where_its_first_value_is_taken_and_waits_for_ever(holders):
    world, liar, claimed = leave_a_value_waiting(holders)
    liar.say("abc", Report([(claimed, 5, 5)]), Last(claimed, 4, world.signed(claimed, 4, value(1, b"x"))))
    liar.vote("abc", stream("d", epoch=2), 0, A, following(claimed))
    world.run(60)
    assert [(missed(node), payloads(node)) for node in world.nodes] == [(5, [b"open"])] * 3
    assert all_up(world, "abc")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an endorsement cannot be taken back")
def test_a_liar_that_has_handed_over_cannot_complete_a_gap_that_it_had_told_one_member_of():
    world, liar, last = tell_some_of_a_gap(ONE, "abcd", "a")
    world.run(1)
    liar.say("abc", Status(2, False, [], b"", 2, 2, 0))
    world.run(30)
    was_up = all(node.machine.health().members["d"] == "up" for node in world.nodes)
    liar.say("abc", replace(last, endorsed=5))
    world.run(30)
    assert not (was_up and any(map(missed, world.nodes)))


def is_echo(section):
    return isinstance(section, Votes) and all(kind != C for _, kind, *_ in section.items)


def skip_at_one():
    """a has skipped the liar's gap and delivered what follows. b has only endorsed it, and c is off."""
    world, liar, last = tell_some_of_a_gap(ONE, "abcd", "")
    liar.vote("abc", stream("d", epoch=2), 0, A, following(last.stream))
    world.run(1)
    world["c"].stop()
    liar.say("a", Report([(last.stream, 5, 5)]), last)
    liar.say("b", Report([(last.stream, 5, 5)]), last)
    world.run(0.01)
    world.reset("b", "d")
    world.run(5)
    assert [payloads(world[name]) for name in "ab"] == [[b"open"], []]
    return world


@pytest.mark.parametrize(
    ("fault", "names"),
    [(ONE, "abcd"), (ONE, "abce"), (ONE, "acde"), (ONE, "acef"), (TWO, "abcefgh")],
)
def test_a_gap_that_one_has_skipped_is_skipped_by_all_after_a_second_change(fault, names):
    world = skip_at_one()
    world["d"].epochs = (2, 3)
    change(world, BRACHA, fault, names, seconds=400)
    come_back(world["c"])
    world.run(400)
    assert all(payloads(world[name]) == [b"open"] for name in names if name != "d")


def outgrow_the_endorsers():
    world = skip_at_one()
    world["d"].epochs = (2, 3)
    change(world, BRACHA, TWO, SEVEN, seconds=400)
    come_back(world["c"])
    world.run(400)
    return world


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its two endorsers look like two liars")
def test_it_is_though_more_liars_are_allowed_and_its_origin_stays():
    assert all(payloads(node) == [b"open"] for node in outgrow_the_endorsers().nodes)


def test_until_that_origin_is_removed_the_member_that_has_skipped_warns():
    world = outgrow_the_endorsers()
    assert world["a"].machine.health().warnings
    change(world, BRACHA, TWO, "abcefgh", seconds=400)
    assert all(payloads(node) == [b"open"] for node in world.nodes)
    assert all_up(world, "abcefgh")


def sleeper_among_the_removed():
    """a runs on, cut off and unaware, while c and d are removed and turn liars."""
    world = begin(BRACHA, ONE, "abcd")
    for names in "abcde", "abcef", "abefg":
        change(world, BRACHA, ONE, names, movers=names.replace("a", ""), seconds=0)
        world.isolate("a")
        world.run(30)
    assert is_sealed(world, "befg")
    liars = [turn(world, name, 1) for name in "cd"]
    world.partition(("a", other) for other in "befg")
    world.run(1)
    return world, liars


def witness(world, liars, stream_id, slot, raw):
    raw = world.signed(stream_id, slot, raw)
    for liar in liars:
        liar.say("a", Report([(stream_id, slot, slot + 1)]))
    for _ in range(40):
        world.run(0.1)
        for liar in liars:
            liar.say("a", Last(stream_id, slot, raw), Witness(stream_id, slot, [raw]))


def wake(world):
    world.partition([])
    world["a"].move()
    world.run(400)
    assert len({tuple(payloads(world[name])) for name in "abefg"}) == 1
    assert all_up(world, "abefg")


@pytest.mark.parametrize("is_same_stream", [False, True])
def test_what_follows_a_gap_that_void_keys_have_made_reaches_all(is_same_stream):
    world, liars = sleeper_among_the_removed()
    if is_same_stream:
        witness(world, liars, stream("d"), 5, value(2, b"open"))
    else:
        for liar in liars:
            liar.say("a", Report([(stream("d"), 5, 5)]))
        world.run(1)
        liars[0].say("a", Last(stream("d"), 4, world.signed(stream("d"), 4, value(1, b"x"))))
        witness(world, liars, stream("d", 1), 0, following(stream("d")))
    world.run(15)
    assert (missed(world["a"]), payloads(world["a"])) == (5, [b"open"])
    wake(world)


@pytest.mark.parametrize(("generation", "slot"), [(GENERATIONS, 0), (0, 1 << 50)], ids=["stream", "slot"])
def test_void_keys_give_a_sleeper_nothing_that_it_could_not_hand_over(generation, slot):
    world, liars = sleeper_among_the_removed()
    witness(world, liars, stream("d", generation), slot, value(2, b"open"))
    world.run(15)
    wake(world)


@pytest.mark.parametrize("holders", ["ab", "a"])
def test_a_gap_that_is_no_longer_than_what_waits_for_ever_is_skipped_by_all(holders):
    world, liar, claimed = leave_a_value_waiting(holders)
    last = Last(claimed, 0, world.signed(claimed, 0, value(1, b"x")))
    liar.say("c", Report([(claimed, 1, 1)]), last)
    liar.say("abc", replace(last, endorsed=1))
    liar.vote("abc", stream("d", epoch=2), 0, A, following(claimed, 1))
    world.run(60)
    assert [(missed(node), payloads(node)) for node in world.nodes] == [(1, [b"open"])] * 3
    assert all_up(world, "abc")


def test_a_value_that_waits_for_ever_is_skipped_though_the_group_has_just_dropped_liars():
    world, liar, claimed = leave_a_value_waiting("abc")
    for node in world.nodes:
        node.stop()
        node.start()
    world.run(2.5)
    liar.say("abc", Report([(claimed, 5, 5)]), Last(claimed, 4, world.signed(claimed, 4, value(1, b"x"))))
    assert world.until(lambda: all(each.machine.streams.by_id[claimed].overtaken for each in world.nodes))
    world.isolate("d")
    change(world, RING, "crash:1", "abc", seconds=60)
    assert [missed(node) for node in world.nodes] == [5] * 3
    assert all_up(world, "abc")
