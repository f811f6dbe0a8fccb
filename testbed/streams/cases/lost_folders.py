"""Origins on empty, old and copied folders. Confirmed commands must keep their order."""

from testbed.streams.cases.stage import A_WHILE, data_of, data_to, is_confirmed, payloads
from testbed.streams.designs import MAJORITY
from testbed.streams.tap import is_data, is_vote
from testbed.streams.world import World


def _reversal(again, first="abcdef"):
    """g is away for both commands. The first is the larger, and is slow to reach it."""
    world = World.running("three-crashes-7")
    world.split("abcdef")
    opening = world.send("a", 3000, wait=A_WHILE)
    origin = again(world)
    world.run(A_WHILE)
    world[origin].attest()
    closing = world.send(origin, wait=A_WHILE)
    assert is_confirmed(world, opening) and is_confirmed(world, closing)
    is_opening = data_of(world, world.tap.stream_of(opening))
    world.drop(lambda sender, receiver, message: receiver == "g" and is_opening(sender, receiver, message))
    world.split("abcdef", first + "g")
    world.run(A_WHILE)
    world.rest()
    assert payloads(world, "g") == [opening.payload, closing.payload]


def a_new_key_on_the_same_folder_reverses_commands():
    _reversal(lambda world: world.renew("a") or "a2")


def a_lost_folder_reverses_commands():
    _reversal(lambda world: world.restore("a") or "a")


def commands_are_reversed_if_three_peers_connect_first():
    _reversal(lambda world: world.restore("a") or "a", first="bcd")


def commands_are_reversed_if_only_the_origin_connects_first():
    _reversal(lambda world: world.restore("a") or "a", first="a")


def commands_are_reversed_among_liars():
    """The member that lags hears a quorum, in which only one correct member has the first command."""
    world = World.running("mixed-6", liars="f")
    world.split("abcf")
    opening = world.send("a", wait=A_WHILE)
    assert is_confirmed(world, opening)
    world.split("abcf", "abdf")
    world.drop(lambda _, receiver, message: receiver == "d" and is_data(message))
    world.restore("a")
    world.run(A_WHILE)
    closing = world.send("a", wait=0.5)
    world.crash("f")
    world.split("abc", "abde")
    world.drop(None)
    world.run(A_WHILE)
    world.rest()
    assert all(payloads(world, label) == [opening.payload, closing.payload] for label in "abcde")


def an_old_image_is_told_of_a_command_that_is_not_yet_known_to_be_stable():
    """Two of four have decided it, so it will reach all, though their counts have not yet crossed."""
    world = World.running("liar-4")
    world.send("a", wait=A_WHILE)
    image = world["a"].backup()
    world.split("acd")
    opening = world.send("a", confirm=True, wait=0.1)
    world.restore("a", image)
    closing = world.send("a", wait=0.5)
    world.rest()
    assert is_confirmed(world, opening) and payloads(world, "a")[1:] == [opening.payload, closing.payload]


def an_empty_folder_sends_only_alarms_until_it_knows_its_past():
    """A quorum is in reach, and only one of it has met the lost folder."""
    world = World.running("three-crashes-7")
    world.send("a", wait=1)
    world.split("abcd", "efg")
    first = world.send("a", wait=A_WHILE)
    world.split("adef", "bcg")
    world.drop(lambda sender, _, message: sender == "d" and is_data(message))
    world.restore("a")
    alarm = world.send("a", urgent=True, wait=1)
    setting = world.send("a", wait=A_WHILE)
    assert alarm.id and not setting.id and world["a"].health().states["a"] == "recovering"
    world.rest()
    assert is_confirmed(world, setting) and is_confirmed(world, first)


def an_empty_folder_is_told_of_its_past_and_then_cut_off():
    """It has heard that the first command exists, and has not got it. The second must still follow it."""
    for design in "pair", "crash-3":
        world = World.running(design)
        first = world.send("a", wait=A_WHILE)
        world.drop(data_to("a"))
        world.restore("a")
        second = world.send("a", wait=1)
        world.cut("a")
        world.run(A_WHILE)
        world.rest()
        assert payloads(world, "a") == [first.payload, second.payload]


def an_empty_folder_is_shown_more_of_its_past_than_an_image_has_told_it():
    """The image is a quorum, and lacks the first command. Then c shows it, and both go away."""
    world = World.running("two-crashes-3")
    image, first = world["b"].backup(), world.send("a", wait=A_WHILE)
    world.crash("a")
    world.cut("c")
    world.restore("b", image)
    world.drop(data_to("ab"))
    world.restore("a")
    world.run(1)
    world.network.cuts = set()
    world.network.redial()
    world.run(1)
    world.crash("b")
    world.cut("a")
    second = world.send("a", wait=A_WHILE)
    world.rest()
    assert payloads(world, "a") == [first.payload, second.payload]


def _hears_a_newcomer(label, **terms):
    """One peer has told a that it has a past. The next, which is a quorum too, knows nothing."""
    world = World.running("two-crashes-3")
    first = world.send("a", wait=A_WHILE)
    world.drop(data_to("a"))
    world.restore("a")
    second = world.send("a", wait=1)
    world.split("a" + label[0])
    world.kill(terms.get("gone", ""))
    world.change(["a", "b", label], via="a", **terms)
    world.run(A_WHILE)
    world.rest()
    assert payloads(world, "a") == [first.payload, second.payload]


def an_empty_folder_does_not_learn_its_past_from_a_newcomer():
    _hears_a_newcomer("d")


def an_empty_folder_does_not_learn_its_past_from_a_new_device_in_an_old_seat():
    _hears_a_newcomer("c2", gone="c")


def a_folder_follows_its_own_broadcast_and_not_only_its_copys():
    """Its last broadcast is still on its way when it has delivered one of the copy's, which ranks higher."""
    world = World.running("uniform-3")
    world.send("a", urgent=True, wait=1)
    first = world["a"]
    world.cut("a")
    twin = world.start_twin("a", first.backup())
    slow = world.send(first, urgent=True, wait=1)
    world.send(twin, urgent=True, wait=1)
    world.end_twin("a")
    stream = world.tap.stream_of(next(iter(world.record.calls.values())))
    world.mend()
    world.drop(data_of(world, stream))
    world.run(1)
    later = world.send(first, urgent=True, wait=1)
    world.rest()
    assert payloads(world, "b").index(slow.payload) < payloads(world, "b").index(later.payload)


def an_origin_that_forgets_an_undecided_broadcast_recovers():
    """It is handed its votes back, in a slot that too few have heard of. No liar is there to remove."""
    world = World.running("two-liars-7")
    world.drop(data_to("cdefg"))
    world.send("a", wait=1)
    world.crash("a")
    world.mend()
    world.restore("a")
    world.rest()
    assert not world.unrecovered


def a_stream_that_has_begun_waits_for_a_lower_one():
    """c has had one alarm of the image's before it hears of the confirmed one. The next must wait."""
    world = World.running("crash-3")
    image = world["a"].backup()
    world.split("ab")
    confirmed = world.send("a", urgent=True, wait=A_WHILE)
    world.restore("a", image)
    world.split("ac")
    world.send("a", urgent=True, wait=1)
    world.drop(lambda sender, _, message: sender == "b" and is_data(message))
    world.split("abc")
    world.run(1)
    later = world.send("a", urgent=True, wait=1)
    world.judge()
    assert is_confirmed(world, confirmed) and "c" not in world.who_has(later.payload)
    world.rest()


def an_old_image_meets_the_members_that_never_heard_of_it():
    world = World.running("crash-3")
    world.split("ab")
    image = world["a"].backup()
    for _ in range(2):
        world.restart("a")
        hidden = world.send("a", urgent=True, wait=A_WHILE)
    world["a"].attest()
    world.run(A_WHILE)
    assert is_confirmed(world, hidden)
    world.split("ac")
    world.restore("a", image)
    later = world.send("a", urgent=True, wait=A_WHILE)
    assert later.id and not is_confirmed(world, later)
    world.rest()


def an_old_image_returns_to_the_old_group():
    """The image has its old files. Only a and the newcomers know of the change."""
    world = World.running("crash-3")
    image = world["a"].backup()
    world.split("ade", "bc")
    world.change("ade", via="a")
    world.run(A_WHILE)
    world.send("a", wait=A_WHILE)
    world.split("abc", "de")
    world.restore("a", image, old_files=True)
    later = world.send("a", wait=A_WHILE)
    assert is_confirmed(world, later)
    world.rest()


def a_lone_start_is_lost_with_its_folder():
    """Where n > 3f, what a run sends alone cannot outrank a later run's."""
    world = World.running("liar-4")
    image = world["a"].backup()
    world.split("bcd")
    for _ in range(3):
        world.restart("a")
        assert not world.send("a", urgent=True, wait=A_WHILE).id
    world.mend()
    world.restore("a", image)
    later = world.send("a")
    world.rest()
    assert is_confirmed(world, later)


def two_folders_are_lost_with_the_clock_behind():
    for design in "pair", "crash-3", "liar-4":
        world = World.running(design)
        world.add_reader("b", "default")
        for days in 1, 2, 3:
            call = world.send("a")
            world.rest()
            assert is_confirmed(world, call)
            world["a"].clock_error = -86_400 * days
            world.restore("a")


def a_copy_is_outranked_and_confirms_nothing():
    """The first copy wakes from a long cut, and must not confirm below what the second has confirmed."""
    world = World.running("liar-4")
    first = world["a"]
    world.send("a", wait=1)
    world.cut("a")
    twin = world.start_twin("a", first.backup())
    confirmed = world.send(twin, wait=A_WHILE)
    assert is_confirmed(world, confirmed)
    stale = world.send(first, wait=1)
    world.rest()
    assert stale.id and not is_confirmed(world, stale)
    fresh = world.send(first)
    world.rest()
    assert is_confirmed(world, fresh)


def a_batch_that_is_held_without_a_vote_goes_before_the_next_stream():
    """b has only the body, and a, the other holder, is cut off. An image of the origin then sends."""
    world = World.running("crash-3", source=MAJORITY)
    image = world["c"].backup()
    world.drop(lambda _, receiver, message: receiver == "b" and is_vote(message))
    first = world.send("c", 3000, urgent=True, confirm=True, wait=0.1)
    assert is_confirmed(world, first) and "b" in world.holders(first.payload)
    world.crash("c")
    world.cut("a")
    world.drop(None)
    world.restore("c", image)
    second = world.send("c", urgent=True, wait=A_WHILE)
    assert payloads(world, "b") == payloads(world, "c") == [first.payload, second.payload]
