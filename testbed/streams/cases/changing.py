"""Changes of members and keys, and the closings that follow them."""

from rbfoundry.controller.config import Limits
from rbfoundry.controller.streams import wire
from rbfoundry.controller.streams.batches import Batch
from testbed.streams import lies
from testbed.streams.cases.stage import (
    A_WHILE,
    all_data,
    all_vote,
    data_of,
    data_to,
    idle_and_denying,
    is_confirmed,
    is_ready,
    listed_stream,
    set_moods,
)
from testbed.streams.designs import BRACHA, MAJORITY, mixed
from testbed.streams.liar import payload_of
from testbed.streams.tap import is_offer, is_vote
from testbed.streams.world import World


def confirmed_is_lost_over_two_changes():
    """One liar and one crash under byzantine:2. Bodies are slow to reach e, f and the newcomers."""
    world = World.running("two-liars-7", liars="g")
    world.drop(all_data)
    setting = world.send("a", wait=1)
    set_moods(world, lies.denying, a=lies.true)
    world.change(via="abcdef")
    world.run(A_WHILE)
    world.drop(data_to("efhi"))
    world.run(A_WHILE)
    world["g"].claim_to_have_drained("abcdef")
    world.run(A_WHILE)
    assert "a" in world.who_has(setting.payload) or not is_confirmed(world, setting)
    world.kill("a")
    world.change("cdefghi", gone="a", via="bcdef")
    world.run(1)
    world["g"].claim_to_have_drained("bcdefhi")
    world.run(A_WHILE)
    world.rest()


def a_uniform_broadcast_dies_with_its_deliverer():
    """Two crashes under crash:3,uniform. b hears only a, so it has not entered the new epoch."""
    world = World.running("uniform-7", source=MAJORITY)
    world.send("a", wait=1)
    world.split("ab", "acdefg")
    world.drop(lambda _, receiver, message: is_vote(message) or (is_offer(message) and receiver != "b"))
    trip = world.send("a", wait=1)
    world.change(via="a")
    world.run(A_WHILE)
    assert trip.id and world["a"].epoch == 2
    world.kill("ab")
    world.rest()


def a_change_stops_all_confirming():
    """Two faults under crash:3: one member is written off, and another gets a new key on a new device."""
    world = World.running("three-crashes-7")
    world.kill("ag")
    world.change(["a2", *"bcdefh"], gone="ag")
    world.run(A_WHILE)
    calls = [world.send(label) for label in ("a2", *"bcdef")]
    world.run(2 * A_WHILE)
    assert all(is_confirmed(world, call) for call in calls)
    world.rest()


def _renew_under_a_broadcast(world, labels):
    world.send("c", wait=1)
    world.drop(all_data)
    setting = world.send("c", wait=1)
    world.renew(labels)
    world.rest()
    alarm = world.send("c")
    world.rest()
    assert is_confirmed(world, setting) and is_confirmed(world, alarm)


def a_renewal_of_keys_silences_an_origin():
    """One crash under byzantine:2. Two members restart with new keys while a broadcast of c is under way."""
    world = World.running("two-liars-7")
    world.kill("g")
    _renew_under_a_broadcast(world, "ab")


def one_new_key_beside_two_liars_silences_an_origin():
    world = World.running("two-liars-7", liars="fg")
    set_moods(world, idle_and_denying)
    _renew_under_a_broadcast(world, "a")


def every_key_is_renewed_at_once():
    """A renewal is a restart, so what each member had accepted survives it."""
    for design in "pair", "uniform-3", "liar-4":
        world = World.running(design)
        world.drop(all_data)
        calls = [world.send(label, wait=0.5) for label in world.roster]
        world.renew(world.roster)
        world.rest()
        assert all(len(world.who_has(call.payload)) == len(world.roster) for call in calls)
        assert world.closed == 2


def a_new_key_keeps_a_lone_delivery():
    """The origin has signed while it was cut off. Two certificates follow before it hears anyone."""
    world = World.running("two-liars-7")
    world.send("a", wait=1)
    world.split()
    call = world.send("a", wait=1)
    world.renew("a", via=[])
    world.change(via=["a2"])
    world.rest()
    assert world.closed == 3 and len(world.who_has(call.payload)) == 7


def a_mistaken_certificate_is_passed_over():
    """It names four devices that are never installed. The operator signs the next number, without them."""
    world = World.running("three-crashes-7")
    world.certify("abcwxyz")
    world.kill("wxyz")
    world.record.broken.add(2)
    world.change(["a", "b", "c", "d2", "e2", "f2", "g2"], gone="wxyz")
    world.run(A_WHILE)
    alarm = world.send("a", wait=2 * A_WHILE)
    assert is_confirmed(world, alarm)
    world.rest()
    assert world.closed == 3


def the_old_epoch_runs_until_a_quorum_of_the_new_is_ready():
    world = World.running("crash-3")
    world.certify("ade")
    world.give_files("a")
    call = world.send("a", wait=A_WHILE)
    assert is_confirmed(world, call) and world["a"].epoch == 1
    world.rest()


def a_removed_member_stays_until_its_signature_has_arrived():
    """It is the last to drain, so it alone knows of the closing."""
    world = World.running("crash-3")
    world.drop(lambda sender, _, message: sender == "c" and type(message) is wire.HasDrained)
    world.change("abd")
    world.run(A_WHILE)
    assert world["a"].health().closed == 1
    world.rest()
    assert world.closed == 2


def a_device_that_never_worked_is_replaced():
    """The group began without --first-start, as a rollout's does."""
    for design in "crash-3", "liar-4":
        world = World()
        world.gives_first_start = False
        world.certify("abcd"[: int(design[-1])], design)
        world.kill("c")
        world.rest()
        world.change([label.replace("c", "z") for label in world.roster], gone="c")
        call = world.send("a", wait=2 * A_WHILE)
        assert is_confirmed(world, call)
        world.rest()
        assert world.closed == 2 and not world.unrecovered


def only_a_removed_member_hears_a_new_one():
    world = World.running("pair")
    world.split("ac")
    world.change("bc", via="a")
    world.run(A_WHILE)
    call = world.send("c", wait=A_WHILE)
    assert call.id
    world.kill("c")
    world.rest()


def _straggler(design):
    """a has not heard of the change, and sends to b, which has drained. Then a loses its folder."""
    world = World.running(design)
    world.send("a", wait=1)
    world.split("bcde")
    world.change("cde", via="b")
    world.run(A_WHILE)
    call = world.send("a", wait=1)
    world.split("ab")
    world.run(A_WHILE)
    assert call.id
    world.drop(all_data)
    world.restore("a")
    world.split("abcde")
    world.run(A_WHILE)
    world.rest()


def a_straggler_is_not_confirmed():
    _straggler("crash-3")


def a_straggler_does_not_deliver_alone():
    _straggler("uniform-3")


def a_change_overtakes_an_accepted_broadcast():
    for design in "liar-4", "uniform-3":
        world = World.running(design)
        world.drop(all_data)
        call = world.send("a", wait=1)
        world.change()
        world.run(A_WHILE)
        assert call.id and world["b"].epoch == 2 and world["b"].health().closed == 1
        world.rest()
        assert world.closed == 2


def a_change_with_no_fault_confirms_what_was_under_way():
    for design in "pair", "crash-3", "uniform-3", "liar-4":
        world = World.running(design)
        world.send("a", wait=A_WHILE)
        calls = [world.send("a", 3000, urgent=urgent, wait=0.0001) for urgent in (False, True)]
        world.change()
        world.rest()
        assert all(is_confirmed(world, call) for call in calls)


def a_pair_replaces_its_only_holder():
    """a may not leave until the newcomer has what it confirmed, since b may yet lose its folder."""
    world = World.running("pair")
    call = world.send("a", wait=A_WHILE)
    world.split("ab")
    world.change("bc", via="a")
    world.run(A_WHILE)
    assert is_confirmed(world, call) and world["a"].is_running
    world.restore("b")
    world.rest()


def a_member_sleeps_through_three_changes():
    world = World.running("liar-4")
    world.crash("a")
    for roster in "abce", "abef", "aefg":
        world.send(roster[1], wait=1)
        world.change(roster, via=roster[1])
        world.run(A_WHILE)
    world.rest()
    assert len(world["a"].folder.log) == 3 and world.closed == 4


def all_who_saw_a_member_leave_lose_their_folders_in_turn():
    world = World.running("crash-3")
    call = world.send("c", wait=1)
    world.change("abd")
    world.rest()
    for label in "abd":
        world.restore(label)
        world.rest()
        assert not world.unrecovered
    assert world.who_has(call.payload) == "abcd"


def another_folder_drains_in_its_name():
    """The image comes back with a broadcast of an epoch that has closed without it."""
    world = World.running("liar-4")
    world.drop(all_data)
    world.send("a", wait=1)
    image = world["a"].backup()
    world.crash("d")
    world.restore("a")
    world.change(via="abc")
    world.run(A_WHILE)
    world.start("d")
    world.run(A_WHILE)
    world.restore("a", image, old_files=True)
    world.run(A_WHILE)
    later = world.send("a")
    world.rest()
    assert is_confirmed(world, later)


def a_copy_drains_while_a_broadcast_is_unfinished():
    """The closing loses that broadcast. One that the first copy is given meanwhile may not follow it."""
    world = World.running("liar-4")
    first = world["a"]
    old = world.tap.stream_of(world.send("a", wait=1))
    world.crash("d")
    world.drop(data_of(world, old))
    world.send("a", wait=1)
    world.change(via="abc")
    world.run(1)
    later = world.send("a", wait=1)
    world.cut("a")
    world.start_twin("a")
    world.start("d")
    world.run(A_WHILE)
    assert world["b"].health().closed == 2
    world.rest()
    assert world["a"] is first and world.who_has(later.payload) == "abcd"


def _lone_count_in_a_closed_epoch():
    """Only a decides the liar's last slot, after all have drained. The liar then lets the epoch close."""
    world = World.running("liar-4", liars="d")
    set_moods(world, idle_and_denying)
    batch = world["d"].forge(listed_stream(world, world["d"]))
    world.change()
    world.run(1)
    world.drop(lambda _, receiver, message: receiver in "bc" and is_ready(message))
    all_vote(world, batch, "abc", "abc", "a")
    world["d"].claim_to_have_drained("abc")
    world.run(1)
    world.rest()
    assert world.closed == 2 and not world.who_has(payload_of(batch))
    return world, wire.Counts(batch.header.stream, False, 1, 1)


def _second(liar, counts):
    liar.set_bend(lambda _, message: counts if isinstance(message, wire.Counts) else lies.idle(liar, message))


def a_liar_seconds_a_lone_count_of_a_closed_epoch():
    """The two are an honest set, and yet the slot can never be fetched. Nobody may wait for it."""
    world, counts = _lone_count_in_a_closed_epoch()
    _second(world["d"], counts)
    world.send("a", wait=1)
    world.restart("b")
    world.run(2 * A_WHILE)
    world.rest()


def a_lone_count_of_a_closed_epoch_does_not_silence_a_new_key():
    """The liar's name gets a new key, and the next liar seconds the count."""
    world, counts = _lone_count_in_a_closed_epoch()
    world.change([*"abc", "d2"], gone="d")
    world.send("a")
    world.rest()
    world.corrupt("c")
    _second(world["c"], counts)
    world.restore("d2")
    world.unrecovered.clear()
    call = world.send("d2", wait=3 * A_WHILE)
    assert call.id


def a_removed_member_that_starts_late_still_votes():
    """It is installed only after the change, and the old epoch needs it, since the liar has gone."""
    world = World()
    world.certify("abcd", "liar-4")
    world.corrupt("a")
    world.start("cd")
    world.run(1)
    set_moods(world, lies.idle)
    call = world.send("c", wait=1)
    world.change("cdef", gone="a")
    world.run(A_WHILE)
    assert call.id and not world.who_has(call.payload)
    world.rest()


def _a_batch_that_only_its_origin_has_decided(takers):
    """No vote leaves the origin, e. The liar seconds its offer to the takers."""
    world = World.running("mixed-6", liars="f", source=mixed(6, 1, 1) + "on broadcast: deliver\n")
    set_moods(world, lies.idle)
    world.drop(
        lambda sender, receiver, message: is_vote(message) or (is_offer(message) and receiver not in takers)
    )
    call = world.send("e", confirm=True, wait=A_WHILE)
    digest = bytes.fromhex(call.id[:64])
    world["f"].offer(takers + "e", Batch(digest, world.tap.headers[digest], world.tap.bodies[digest]))
    world.run(A_WHILE)
    assert world.holders(call.payload) == {*takers, "e"}
    return world, call


def a_batch_on_the_word_of_a_liar_and_a_dead_origin_does_not_hold_up_a_closing():
    world, _ = _a_batch_that_only_its_origin_has_decided("a")
    world.kill("e")
    world.change("abcdfg", gone="e", via="a")
    world.run(1)
    world["f"].claim_to_have_drained("abcdg")
    world.rest()
    assert world["a"].health().closed == 2


def a_batch_that_nobody_owes_is_not_confirmed():
    """The two takers do not hear of each other, so the origin alone sees the slot as stable."""
    world, call = _a_batch_that_only_its_origin_has_decided("")
    world.network.drop = lambda sender, receiver, message: (
        is_vote(message) or {sender, receiver} == {"a", "b"} or (is_offer(message) and receiver in "cd")
    )
    digest = bytes.fromhex(call.id[:64])
    world["f"].offer("ab", Batch(digest, world.tap.headers[digest], world.tap.bodies[digest]))
    world.run(3 * A_WHILE)
    assert world.holders(call.payload) == {*"abe"} and not is_confirmed(world, call)
    world.rest()
    assert is_confirmed(world, call)


def a_removed_member_votes_on_though_it_may_not_deliver():
    """No lasting set runs, so d delivers nothing of e's first stream. The second needs its votes."""
    world = World.running("liar-5", limits=Limits(slots=2), source=BRACHA)
    world.crash("d")
    world.send("e", wait=1)
    world.restart("e")
    world.run(1)
    world.drop(all_data)
    *_, call = [world.send("e", wait=0.1) for _ in range(5)]
    world.crash("c")
    world.change("abc", "two-crashes-3", via="a")
    world.run(1)
    world.start("d")
    world.run(1)
    world.drop(None)
    world.run(3 * A_WHILE)
    assert world.who_has(call.payload) == "ab"
    world.rest()


def a_straggler_delivers_nothing_uniform_that_only_it_would_owe():
    """c does not hear the new members, so it stays in the epoch that the others have drained."""
    world = World.running("uniform-liar-4")
    world.split("abcd", "abdefg")
    world.change("defg", via="d")
    world.run(A_WHILE)
    call = world.send("c", wait=A_WHILE)
    assert world["c"].epoch == 1 and world.holders(call.payload) >= {*"abcd"}
    assert "c" not in world.who_has(call.payload)
    world.rest()
