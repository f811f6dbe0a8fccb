"""When a fault ends. Once health says `up`, the next fault may follow at once."""

from dataclasses import replace

from rbfoundry.controller.config import Limits
from rbfoundry.controller.streams import wire
from testbed.streams import lies
from testbed.streams.cases.stage import (
    A_WHILE,
    ECHO,
    INIT,
    all_data,
    all_vote,
    data_to,
    idle_and_denying,
    is_confirmed,
    listed_stream,
    set_moods,
)
from testbed.streams.designs import BRACHA, EAGER, MAJORITY, mixed
from testbed.streams.liar import payload_of
from testbed.streams.tap import is_data, is_offer, is_vote
from testbed.streams.world import World


def _states(world, label):
    return set(world[label].health().states.values())


def _is_count(message):
    return isinstance(message, wire.Counts | wire.Offers)


def _link(world, *pairs):
    world.network.cuts -= {frozenset(map(world.devices.get, pair)) for pair in pairs}
    world.network.redial()


def an_old_image_is_not_up_before_it_has_what_its_partner_shows():
    world = World.running("pair")
    image = world["a"].backup()
    call = world.send("a", 3000, confirm=True, wait=1)
    assert is_confirmed(world, call)
    world.drop(all_data)
    world.restore("a", image)
    for _ in range(100):
        world["a"].health()
        world.run(0.01)
    assert world.who_has(call.payload) == "b" and _states(world, "a") != {"up"}
    world.rest()


def a_new_device_is_not_up_while_an_open_epoch_needs_its_vote():
    """The seat's vote has stayed with the old folder, so c's slot needs d, which dies."""
    world = World.running("liar-4", source=BRACHA)
    world.drop(all_data)
    world.send("c", wait=1)
    world.crash("a")
    world.change(["a2", *"bcd"], gone="a")
    world.run(A_WHILE)
    assert world["a2"].health().closed == 1 and world["a2"].health().states["a"] == "recovering"
    world.rest()


def a_change_to_byzantine_faults_does_not_make_a_member_that_is_up_a_fault():
    world = World.running("two-crashes-5")
    world.kill("e")
    world.restore("a")
    world.run(A_WHILE)
    before = world["a"].health().states["a"]
    world.change("abcde", "liar-5")
    world.run(A_WHILE)
    assert world["a"].health().states["a"] == before


def an_empty_folder_follows_what_it_has_delivered_of_an_epoch_that_closed_without_it():
    """Otherwise a member that gets the later broadcast before any whole status delivers that one first."""
    world = World.running("crash-3")
    first = world.send("b", confirm=True, wait=1)
    for _ in range(2):
        world.change(via="abc")
        world.rest()
    world.restore("b")
    world.rest()
    second = world.send("b", confirm=True, wait=1)
    header = world.tap.headers[bytes.fromhex(second.id[:64])]
    assert header.after and header.after.order.id == world.tap.stream_of(first)


def a_member_that_alone_has_followed_a_removed_one_does_not_call_the_others_recovering():
    """Only the pair's epoch trusts a's word, and a dies. The batch is never delivered in the new group."""
    world = World.running("pair")
    world.cut("a", "b")
    world.send("a", wait=1)
    world.drop(lambda _, receiver, message: receiver != "c" and is_data(message))
    world.change("bcde", "liar-4", via="ab")
    world.run(A_WHILE)
    world.kill("a")
    world.restart("b")
    world.rest()


def a_batch_that_needs_an_absent_member_does_not_make_its_other_holder_a_fault():
    """Only b and d show the batch. With b away, c cannot take it, which is no fault of d's."""
    world = World.running("liar-4")
    image, call = world["c"].backup(), world.send("b", wait=A_WHILE)
    world.change()
    world.rest()
    world.drop(lambda sender, receiver, message: receiver == "c" and (sender == "a" or is_data(message)))
    world.restore("c", image)
    world.run(1)
    world.crash("b")
    world.drop(lambda sender, receiver, message: (sender, receiver) == ("a", "c") and _is_count(message))
    world.run(2 * A_WHILE)
    assert "c" not in world.who_has(call.payload)
    assert [world["c"].health().states[name] for name in "bcd"] == ["unreachable", "up", "up"]
    world.rest()


def a_member_with_a_small_window_does_not_hold_up_alarms():
    """Its peers tell their counts only after half of their own, larger windows."""
    world = World.running("uniform-3")
    world["c"].limits = replace(world.limits, slots=3)
    world.kill("b")
    world.restart("c")
    world.rest()
    for _ in range(12):
        assert world.who_has(world.send("a", urgent=True, wait=0.3).payload) == "ac"


def a_witness_that_answers_last_does_not_let_an_emptied_member_vote_again():
    """Only c has a's votes. It ends its instance after b has answered a, and before it does so itself."""
    world = World.running("mixed-6", liars="f", source=mixed(6, 1, 1))
    set_moods(world, idle_and_denying)
    liar = world["f"]
    stream = listed_stream(world, liar, rank=9)
    opening, closing = liar.forge(stream), liar.forge(stream)
    world.cut("bc", "de")
    world.drop(lambda sender, receiver, message: sender == "a" and receiver != "c" and is_vote(message))
    world.cut("a", "de")
    all_vote(world, opening, "abc", "abc", "abc")
    liar.offer("ac", opening)
    world.run(A_WHILE)
    assert "c" in world.who_has(payload_of(opening))
    world.crash("a")
    world.network.drop, world.network.cuts = None, set()
    world.cut("c", "ade")
    world.cut("b", "de")
    liar.offered.clear()
    world.restore("a")
    world.run(1)
    all_vote(world, closing, "de")
    silent = {"ba", "da", "bd"}  # Each pair's messages are slow from now on, in this direction.
    world.network.drop = lambda sender, receiver, message: sender + receiver in silent
    _link(world, "cd", "bd")
    liar.offer("bcd", opening)
    world.run(A_WHILE)
    _link(world, "ac")
    world.run(1)
    all_vote(world, closing, "ade", "ade", "ade")
    assert not world.who_has(payload_of(closing))


def a_lost_folders_count_does_not_confirm_once_its_member_is_up():
    """The origin has b's count, and is cut off while b recovers from the others. Then c makes a third."""
    world = World.running("two-crashes-5", source=EAGER)
    world.send("a", confirm=True, wait=1)
    world.cut("ab", "cde")
    call = world.send("a", confirm=True, wait=A_WHILE)
    assert world.who_has(call.payload) == "ab"
    world.crash("b")
    world.mend()
    world.cut("a")
    world.restore("b")
    world.run(A_WHILE)
    is_up = world["b"].health().states["b"] == "up"
    world.cut("c", "bde")
    _link(world, "ac")
    world.run(A_WHILE)
    assert not (is_up and is_confirmed(world, call)), "the deaths of a and c would lose it"


def a_lost_folders_vote_does_not_decide_once_its_member_is_up():
    """Under `uniform`. The origin keeps b's vote, but b does not get the body again. Then c makes a third."""
    world = World.running("uniform-5", source=MAJORITY)
    world.drop(data_to("cde"))
    call = world.send("a", 3000, wait=1)
    assert world.holders(call.payload) == {"a", "b"}
    world.crash("b")
    world.network.drop = lambda _, receiver, message: (
        is_offer(message) or (receiver != "b" and is_vote(message))
    )
    world.restore("b")
    world.run(A_WHILE)
    is_up = world["b"].health().states["b"] == "up"
    world.cut("ac", "bde")
    world.drop(None)
    world.run(A_WHILE)
    assert not (is_up and world.who_has(call.payload)), "the deaths of a and c would lose it"


def an_open_slot_of_an_absent_origin_makes_no_other_member_a_fault():
    """Under `uniform`, b restarts while c has voted in a slot of a's, and then a dies."""
    world = World.running("uniform-5", source=MAJORITY)
    world.drop(lambda _, receiver, message: is_data(message) and receiver != "c")
    world.send("a", 3000, wait=1)
    world.kill("a")
    world.drop(lambda _sender, _receiver, message: is_offer(message))
    world.restart("b")
    world["b"].attest()
    world.run(2 * A_WHILE)
    health = world["b"].health()
    assert health.faults_left == 1 and not health.warnings


def an_emptied_member_is_not_up_because_its_only_source_has_gone():
    world = World.running("pair")
    call = world.send("a", 3000, confirm=True, wait=1)
    world.drop(all_data)
    world.restore("b")
    world.run(1)
    world.cut("b")
    world.run(1)
    assert is_confirmed(world, call) and world["b"].health().states["b"] != "up"


def an_emptied_member_is_not_up_without_what_its_partner_has_of_an_earlier_epoch():
    world = World.running("pair")
    call = world.send("a", 3000, confirm=True, wait=1)
    world.change()
    world.rest()
    world.drop(all_data)
    world.restore("b")
    world.run(1)
    assert is_confirmed(world, call) and world["b"].health().states["b"] != "up"


def vacant_seats_of_an_old_group_file_do_not_make_an_emptied_member_seem_new():
    world = World.running("crash-3")
    files = world.files
    world.kill("a")
    world.change("bcd", gone="a", via="bc")
    world.rest()
    world.cut("d")
    first = world.send("c", confirm=True, wait=1)
    world.mend()
    world.cut("b")
    world["c"].files = files
    world.restore("c")
    world.run(A_WHILE)
    assert is_confirmed(world, first) and not world.send("c", wait=A_WHILE).id
    world.rest()


def a_vote_that_is_handed_back_after_attest_does_not_silence_its_member():
    """Only the liar has had the vote. It withholds its answer, so the operator attests."""
    world = World.running("mixed-6", liars="f", source=mixed(6, 1, 1))
    set_moods(world, lambda liar, message: lies.unfinished(liar, idle_and_denying(liar, message)))
    liar = world["f"]
    stream = listed_stream(world, liar)
    opening, closing = liar.forge(stream), liar.forge(stream)
    world.drop(lambda sender, _, message: sender == "a" and is_vote(message))
    liar.vote("a", opening, INIT)
    world.run(0.5)
    tag = world.tap.tags[-1]
    world.restore("a")
    world.rest()
    world["a"].attest()
    world.run(A_WHILE)
    assert world["a"].health().states["a"] == "up"
    world.kill("e")
    liar.say("a", wire.Recalled(world.tap.streams[stream], opening.header, ECHO, tag))
    all_vote(world, closing, "bcd", "bcd", "b")
    world.run(60)
    assert world.who_has(payload_of(closing)) in ("", "abcd")


def an_origins_lost_vote_does_not_decide_once_it_is_up():
    """Under `uniform`. c has the second batch with its vote, and cannot hold it before it has the first."""
    world = World.running("uniform-3", source=MAJORITY)
    world.drop(lambda _, receiver, message: receiver == "c" and is_offer(message))
    world.send("a", 3000, confirm=True, wait=1)
    world.cut("b")
    call = world.send("a", wait=1)
    world.crash("a")
    _link(world, "ab", "bc")
    world.restore("a")
    world.run(A_WHILE)
    is_up = world["a"].health().states["a"] == "up"
    world.cut("a")
    world.drop(lambda sender, _, message: sender == "c" and is_vote(message))
    world.run(0.1)
    assert not (is_up and world.who_has(call.payload) == "c"), "c's death would lose it"


def a_copy_finishes_its_own_slot_beside_a_dead_member():
    """It stays blank, but no folder can have voted for another batch in a slot that this one has signed."""
    world = World.running("two-liars-7", limits=Limits(slots=2))
    world.kill("g")
    world.drop(all_data)
    *_, call = [world.send("a", wait=1) for _ in range(3)]  # The last is beyond the window, and has no vote.
    world.crash("a")
    world.drop(None)
    world.restore("a", world["a"].backup(), is_copy=True)
    world.run(A_WHILE)
    assert world.who_has(call.payload) == "abcdef"


def an_emptied_member_does_not_wait_again_for_a_peer_that_it_has_caught_up_with():
    """b has answered. Its next connection carries nothing, and it is down by the time that c answers."""
    world = World.running("two-crashes-5")
    world.crash("c")
    world.restore("a")
    world.run(A_WHILE)
    world.drop(lambda sender, receiver, _: sender + receiver == "ba")
    world.restart("b")
    world.run(1)
    world.kill("b")
    world.start("c")
    world.run(A_WHILE)
    assert world["a"].health().states["a"] == "up"


def a_folder_that_only_the_origin_knew_is_not_taken_for_a_new_members():
    """Only a has ever heard b. It loses its folder, on whose word a may still confirm."""
    world = World()
    world.certify("abcde", "two-crashes-5", source=EAGER)
    world.start("acde")
    world.send("a", confirm=True, wait=A_WHILE)
    world.drop(lambda sender, receiver, _: sender in "ab" and receiver in "cde")
    world.start("b")
    call = world.send("a", confirm=True, wait=A_WHILE)
    world.crash("b")
    world.split("bcde")
    world.drop(None)
    world.restore("b")
    world.run(A_WHILE)
    is_up = world["b"].health().states["b"] == "up"
    world.split("ac", "bde")
    world.run(A_WHILE)
    is_lost_with_two_deaths = is_confirmed(world, call) and world.who_has(call.payload) == "ac"
    assert not (is_up and is_lost_with_two_deaths)


def a_uniform_delivery_does_not_rest_on_a_vote_that_nobody_has_heard():
    """b decides on a's vote and its own. It is then put back, and a dies once b shows all as `up`."""
    for is_image in False, True:
        world = World.running("uniform-3", source=MAJORITY)
        image = world["b"].backup() if is_image else None
        world.drop(lambda sender, receiver, message: (is_data(message) and receiver != "b") or sender == "b")
        call = world.send("a", 3000, wait=1)
        assert world.holders(call.payload) == {*"ab"}
        world.crash("b")
        world.network.drop = lambda _, receiver, message: (
            is_offer(message) or (receiver == "c" and is_vote(message))
        )
        world.restore("b", image)
        world.run(A_WHILE)
        assert _states(world, "b") == {"up"}
        world.note_recoveries()
        world.kill("a")
        world.rest()


def an_emptied_member_recovers_beside_a_dead_peer_under_crash_faults():
    world = World.running("crash-4")
    setting = world.send("b", wait=A_WHILE)
    world.kill("d")
    world.restore("a")
    world.run(2 * A_WHILE)
    assert "a" in world.who_has(setting.payload) and world["b"].health().states["a"] == "up"


def what_a_lost_folder_has_said_counts_no_more_once_its_successor_is_up():
    """Only a has had the broadcast of d, which has been cut off since."""
    world = World.running("crash-4", source=EAGER)
    world.send("d", wait=A_WHILE)
    world.split("bc", "ad")
    call = world.send("d", confirm=True, wait=1)
    assert world.who_has(call.payload) == "ad"
    world.split("abc")
    world.crash("a")
    world.restore("a")
    world.run(2 * A_WHILE)
    assert world["a"].health().states["a"] == "up"
    world.split("ac", "bd")
    world.run(A_WHILE)
    assert world.who_has(call.payload) == "bd" and not is_confirmed(world, call)


def an_emptied_member_catches_up_with_what_was_passed_before_its_stream_was_listed():
    """b has answered a, and then passes the broadcast of d before it hears of the new folder's stream."""
    world = World.running("crash-4", source=EAGER)
    world.split("bc", "ad")
    call = world.send("d", confirm=True, wait=1)
    world.crash("a")
    world.split("abc", "bd")
    world.stall("d", "b")
    world.drop(data_to("ac"))
    world.restore("a")
    world.run(0.0205)  # The first statuses are on their way.
    world.stall("ac", "b")
    world.network.route(world["d"], world["b"]).stalled = False
    world.network.redial()
    world.run(0.1)
    assert is_confirmed(world, call) and world["a"].reach == {*"bc"}
    world.crash("d")
    world.network.resume()
    world.run(0.1)
    assert world["a"].health().states["a"] == "recovering"
