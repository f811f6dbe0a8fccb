"""A pair whose model has liars. One member may speak for its own name, and never for the other's."""

from functools import partial
from itertools import product
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from rbfoundry.controller.certificates.certificate import Chain
from rbfoundry.controller.streams import batches, listing, wire
from rbfoundry.core.errors import InputError
from testbed.streams import lies
from testbed.streams.cases.stage import A_WHILE, CRAMPED, SHARE, is_confirmed, payloads, set_moods
from testbed.streams.liar import payload_of
from testbed.streams.tap import is_offer
from testbed.streams.world import World


def _is_up(world, label):
    return world[label].health().states[label[0]] == "up"


def _is_leave_to_retire(message):
    return type(message) is wire.MayRetire


def a_liar_claims_slots_of_its_partner_that_were_never_signed():
    world = World.running("lying-pair", liars="b")
    first = world.send("a", wait=1)
    set_moods(world, lies.idle)
    world.restart("a")
    world.run(1)
    world["b"].call_old("a", world.tap.stream_of(first), 5)
    second = world.send("a", wait=A_WHILE)
    assert payloads(world, "a") == [first.payload, second.payload] and not world.missed("a")


def a_liar_adds_slots_to_an_old_stream_of_its_partner():
    world = World.running("lying-pair", liars="b", share=SHARE)
    stream = world.tap.stream_of(world.send("a", wait=1))
    world.restart("a")
    for _ in range(6):
        world.send("a", SHARE // 4, wait=1)
    world["b"].call_old("a", stream, 5)
    world.run(A_WHILE)
    assert not world.missed("a")


def a_liar_calls_old_what_its_partner_has_just_sent():
    world = World.running("lying-pair", liars="b")
    stream = world.tap.stream_of(world.send("a", wait=1))
    set_moods(world, lies.mute)
    call = world.send("a", wait=1)
    world["b"].pose_in("a", 1)
    world["b"].call_old("a", stream, 5)
    world.run(A_WHILE)
    assert call.unconfirmed_at > world.now


def a_liar_calls_old_what_its_partner_has_lost():
    """It has kept the header of an unconfirmed batch, and never had the body."""
    world = World.running("lying-pair")
    world.drop(lambda _sender, _receiver, message: is_offer(message))
    stream = world.tap.stream_of(world.send("a", 3000, wait=0.1))
    world.restore("a")
    world.rest()
    liar = world.corrupt("b")
    set_moods(world, lies.idle)
    world.run(1)
    liar.call_old("a", stream, 1)
    world.run(3 * A_WHILE)
    assert not world.missed("a")


def _have_mark_signed(by, renews):
    """The liar b calls all of a's first epoch old, with that key's signature. Returns a's mark."""
    world = World.running("lying-pair")
    if renews:
        world.renew("a")
        world.rest()
        world.corrupt("a")
    liar, label = world.corrupt("b"), world.roster[0]
    set_moods(world, lies.mute)
    call = world.send(label, wait=1)
    place = wire.Place(wire.Order(1, 1 << 40, b""), 0)
    liar.pose_in("a", len(world.bundles))
    mark = batches.sign_mark(world[by].key, world.files.chain.first.group, "a", False, place)
    liar.say("a", mark, replace(mark, key=world[label].key.public))
    world.run(A_WHILE)
    assert call.unconfirmed_at > world.now
    return world[label].machine.context.lanes["a"][0].mark


def a_liar_signs_a_mark_in_its_partners_name():
    assert _have_mark_signed(by="b", renews=False) == wire.NOWHERE


def a_liar_passes_on_a_mark_of_its_partners_retired_key():
    assert _have_mark_signed(by="a", renews=True) == wire.NOWHERE


def _send_many_shares(world, origin):
    for _ in range(16):
        origin(400_000)
        world.run(1)
    world.run(A_WHILE)


def a_liar_signs_no_marks():
    world = World.running("lying-pair", liars="b", **CRAMPED)
    set_moods(world, lambda _, message: None if isinstance(message, wire.Mark) else message)
    _send_many_shares(world, world["b"].broadcast)
    assert 0 < world["a"].machine.history.kept < 3 << 20
    assert world.who_has(world.send("a", wait=1).payload) == "a"


def a_partner_whose_marks_come_late_is_heard_again():
    world = World.running("lying-pair", **CRAMPED)
    world.drop(lambda _sender, _receiver, message: isinstance(message, wire.Mark))
    _send_many_shares(world, partial(world.send, "b"))
    world.rest()


def an_origin_sends_a_little_in_each_of_many_runs():
    """No run sends the eighth of a share by which a mark moves. Together they overflow the history."""
    share = 1 << 20
    world = World.running("lying-pair", **CRAMPED | {"share": share})
    for _ in range(40):
        world.restart("a")
        call = world.send("a", share // 8 - 1000, wait=1)
    assert world.who_has(call.payload) == "ab"
    world.rest()


def an_emptied_member_skips_what_only_its_partner_has_seen_a_share_after():
    """Two lost folders have each sent less than a share, and knew nothing of each other."""
    world = World.running("lying-pair", **CRAMPED)
    image = world["a"].backup()
    for _ in range(2):
        world.cut("a")
        world.restore("a", image)
        for _ in range(7):
            world.send("a", SHARE // 8, wait=0.1)
        world.mend()
        world.drop(lambda sender, _receiver, message: sender == "b" and is_offer(message))
        world.run(A_WHILE)
    world.restore("a")
    world.rest()
    assert set(payloads(world, "b")) >= set(payloads(world, "a")) != set()


def a_liar_hands_its_partner_a_vote_in_a_slot_of_its_own():
    world = World.running("lying-pair", liars="b")
    set_moods(world, lies.unfinished)
    world.restart("a")
    world.run(1)
    world["b"].recall("a", world["b"].forge(world["b"].own_streams()[-1], 3), 0)
    world.run(A_WHILE)
    assert _is_up(world, "a")


def a_liar_never_serves_what_it_has_signed():
    world = World.running("lying-pair", liars="b")
    liar = world["b"]
    header = liar.forge(liar.own_streams()[-1]).header
    counts = wire.Counts(header.stream, False, 1, 1, 0, header)
    liar.set_bend(lambda _, message: None if type(message) is wire.Complete else message)
    world.restart("a")
    world.run(1)
    liar.say("a", counts, wire.Complete())
    world.run(A_WHILE)
    assert _is_up(world, "a")


def a_liar_passes_on_what_its_partners_retired_key_has_signed():
    world = World.running("lying-pair")
    stream = world.tap.stream_of(world.send("a", wait=1))
    world.renew("a")
    world.rest()
    thief, liar = world.corrupt("a"), world.corrupt("b")
    world.run(1)
    liar.offer("a", batch := thief.forge(stream, 1))
    world.run(A_WHILE)
    assert not world.who_has(payload_of(batch))


def a_forced_closing_is_signed_by_other_means_than_the_operators_tools():
    """The liar has not let a retire its old key. Both a group file and a peer's word are refused."""
    world = World.running("lying-pair", liars="b")
    world["b"].set_bend(lambda _, message: None if _is_leave_to_retire(message) else message)
    world.renew("a")
    world.run(1)
    last, machine = world.files.chain.latest, world["a2"].machine
    forced = replace(last, number=3, previous=last.digest, gone=(), force=True).signed(world.operator.key)
    with pytest.raises(InputError, match="closes by force"):
        Chain([*world.files.chain, forced])
    world["b"].say("a", wire.Certified(forced.to_bytes()))
    world.run(A_WHILE)
    assert (machine.chain.latest.number, machine.closed) == (2, 1)


def a_liar_uses_a_right_that_its_new_key_lacks():
    world = World.running("lying-pair")
    stream = world.tap.stream_of(world.send("b", wait=1))
    world.renew("b", prefixes={"b": ()})
    world.rest()
    thief, liar = world.corrupt("b"), world.corrupt("b2")
    world.run(1)
    forged = [thief.forge(stream, 1), thief.forge(thief.open_stream(rank=2))]
    for _ in range(2):
        for batch in forged:
            liar.offer("a", batch)
        world.run(A_WHILE)
        world.restart("a")
        world.run(1)
    assert not any(world.who_has(payload_of(batch)) for batch in forged)


def a_liar_claims_slots_before_its_key_is_retired_and_fills_them_later():
    world = World.running("lying-pair", liars="b")
    thief = world["b"]
    stream = thief.own_streams()[-1]
    world.drop(lambda _sender, _receiver, message: _is_leave_to_retire(message))
    world.renew("b")
    liar = world.corrupt("b2")
    liar.set_bend(lambda _, message: None if _is_leave_to_retire(message) else message)
    world.drop(None)  # It would lose the claim too.
    world.run(1)
    liar.say("a", wire.Counts(stream, False, 9, 9, 0, thief.forge(stream, 8).header))
    world.run(1)
    assert [said.count for said in world["a"].machine.context.streams[stream].rows[0].said.values()] == [9]
    liar.say("a", wire.MayRetire(2))
    liar.claim_to_have_drained("a")
    world.run(1)
    assert world["a"].health().closed == 2
    liar.offer("a", batch := thief.forge(stream))
    world.run(A_WHILE)
    assert not world.who_has(payload_of(batch)) and world["a"].health().states["b"] == "up"


def a_liar_feigns_another_folder_of_its_partner_with_a_retired_key():
    world = World.running("lying-pair")
    world.renew("a")
    world.rest()
    thief, liar = world.corrupt("a"), world.corrupt("b")
    liar.set_bend(lambda _, message: None if _is_leave_to_retire(message) else message)
    world.run(1)
    batch = thief.forge(thief.open_stream(rank=9))
    for _ in range(2):
        liar.offer("a", batch)
        world.run(A_WHILE)
    assert not world.who_has(payload_of(batch))


def a_liar_keeps_its_partner_from_retiring_a_key():
    """It never says that the new key has all, and signs for the closing all the same."""
    world = World.running("lying-pair", liars="b")
    world["b"].set_bend(lambda _, message: None if _is_leave_to_retire(message) else message)
    world.renew("a")
    world.run(1)
    world["b"].claim_to_have_drained("a")
    world.run(2 * A_WHILE)
    health = world["a2"].health()
    assert health.closed == 1 and health.states["b"] == "recovering"
    assert any("drained" in warning and "a, b" in warning for warning in health.warnings)


def a_key_is_not_retired_before_the_partner_has_what_it_alone_had():
    world = World.running("lying-pair")
    world.drop(lambda _sender, _receiver, message: is_offer(message))
    call = world.send("b", 3000, wait=1)
    world.renew("b")
    world.run(A_WHILE)
    assert world["a"].health().closed == 1
    world.rest()
    assert world.who_has(call.payload) == "ab"


def an_emptied_member_is_not_up_before_it_has_retired_the_replaced_keys():
    world = World.running("lying-pair")
    world.renew("b")
    world.rest()
    world.drop(lambda _sender, _receiver, message: _is_leave_to_retire(message))
    world.restore("a")
    world.run(A_WHILE)
    assert not _is_up(world, "a")
    world.rest()


def _bring_back_a_batch_of_a_retired_key():
    world = World.running("lying-pair")
    world.send("b", wait=1)
    world.cut("b")
    call = world.send("b", wait=1)
    image = world["b"].backup()
    world.restore("b")
    world.rest()
    world.renew("b")
    world.rest()
    world.restore("b2", image)
    world.rest()
    return world, call


def an_image_goes_on_after_a_batch_that_its_partner_can_no_longer_take():
    world, call = _bring_back_a_batch_of_a_retired_key()
    assert world.who_has(world.send("b2", wait=1).payload) == "ab"
    world.change()
    world.rest()
    assert world.who_has(call.payload) == "b" and call.confirmed_at > world.now


def a_pair_that_moves_to_crash_faults_takes_retired_keys_batches_again():
    world, call = _bring_back_a_batch_of_a_retired_key()
    world.change(name="pair")
    world.run(A_WHILE)
    assert world.who_has(call.payload) == "ab"
    world.rest()


def the_liar_of_a_pair_opens_streams_without_end():
    with patch.object(listing, "MANY", 20), patch.object(listing, "BURST", 5):
        world = World.running("lying-pair", liars="b")
        world.change()
        world.run(1)
        world["b"].claim_to_have_drained("a")
        world.run(1)
        assert world["a"].health().closed == 2
        for epoch, rank in product((1, 2), range(100)):
            world["b"].offer("a", world["b"].forge(world["b"].open_stream(epoch, rank)))
        world.run(1)
    assert 2 * 20 <= len(world["a"].machine.context.lanes["b"][0].rows) <= 2 * 20 + 5


def an_emptied_member_takes_all_its_partners_streams_at_once():
    with patch.object(listing, "MANY", 2), patch.object(listing, "BURST", 1):
        world = World.running("lying-pair")
        world.crash("a")
        calls = []
        for _ in range(8):
            world.restart("b")
            calls.append(world.send("b", wait=1))
        world.restore("a")
        world.run(A_WHILE)
    assert all(world.who_has(call.payload) == "ab" for call in calls)


def an_image_takes_its_own_past_from_a_partner_that_may_lie():
    """The partner has deleted some of it, and the rest was signed by a key that has since been retired."""
    world = World.running("lying-pair", **CRAMPED)
    image = world["a"].backup()
    calls = [world.send("a", SHARE // 4, wait=0.1) for _ in range(12)]
    world.renew("a")
    world.rest()
    world.change()  # so that the files show the closing
    world.give_files(["a2"])
    world.rest()
    world.restore("a2", image)
    world.rest()
    assert world.missed("a2") and payloads(world, "a2")[-1] == calls[-1].payload


def a_silent_liar_does_not_hold_up_its_partners_alarms():
    world = World.running("lying-pair", liars="b", share=SHARE)
    set_moods(world, lies.mute)
    for _ in range(6):
        assert world.who_has(world.send("a", SHARE // 4, urgent=True, wait=0.5).payload) == "a"


def a_liar_has_kept_a_header_that_its_partner_has_lost():
    """It never had the body, so it showed nothing of that batch while a recovered."""
    world = World.running("lying-pair")
    world.drop(lambda _sender, _receiver, message: is_offer(message))
    lost = world.send("a", 3000, wait=0.1)
    world.restore("a")
    world.rest()
    world.corrupt("b")
    world.run(1)
    header = world.tap.headers[bytes.fromhex(lost.id[:64])]
    world["b"].say("a", wire.Counts(header.stream, False, 1, 1, 0, header))
    world.run(1)
    assert world.who_has(world.send("a", wait=A_WHILE).payload) == "a"


def a_second_copy_hands_the_partner_what_a_retired_key_had_signed():
    """The folder that stays has retired the key without that batch. Its partner has not, and takes it."""
    world = World.running("lying-pair")
    world.cut("a")
    call = world.send("a", wait=1)
    copy = world["a"].backup()
    world.renew("a")
    world.restore("a2")
    world.mend()
    world.drop(lambda sender, _receiver, message: sender == "a" and _is_leave_to_retire(message))
    world.run(A_WHILE)
    assert _is_up(world, "a2")
    world.cut(["a2"])
    world.start_twin("a2", copy)
    world.run(A_WHILE)
    assert "b" in world.who_has(call.payload)
    world.rest()


def a_silent_partner_is_waited_for_until_its_connection_would_have_timed_out():
    """It shows old batches that it still has, and then pauses. Skipping them sooner would lose them."""
    world = World.running("lying-pair", share=SHARE)
    world.crash("a")
    calls = [world.send("b", SHARE // 4, wait=0.1) for _ in range(12)]
    world.drop(lambda _sender, _receiver, message: is_offer(message))
    world.start("a")
    world.run(world.limits.silence_seconds + 1)
    world.rest()
    assert payloads(world, "a") == [call.payload for call in calls]


def a_correct_partner_on_a_slow_link_misses_no_file():
    world = World.running("lying-pair", **CRAMPED)
    world.send("a", wait=1)
    world.slow_down("a", "b", 70_000)
    calls = [world.send("a", SHARE // 2, confirm=True) for _ in range(40)]
    world.run(2 * A_WHILE)
    assert not world.missed("b") and all(is_confirmed(world, call) for call in calls)
    world.rest()
