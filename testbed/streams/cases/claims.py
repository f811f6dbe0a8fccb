"""What the liar of a pair claims, with a proof that does not hold or that has since become void."""

from rbfoundry.controller.streams import batches, wire
from testbed.streams.cases.stage import A_WHILE, SHARE
from testbed.streams.liar import payload_of
from testbed.streams.world import World


def _add_slots(proof_for):
    """The liar b says that a's old stream has five slots, which a's own mark would then report as missed."""
    world = World.running("lying-pair", liars="b", share=SHARE)
    stream = world.tap.stream_of(world.send("a", wait=1))
    world.restart("a")
    calls = [world.send("a", SHARE // 4, wait=1) for _ in range(6)]
    headers = [world.tap.headers[bytes.fromhex(call.id[:64])] for call in calls]
    world["b"].say("a", wire.Counts(stream, False, 5, 5, 5, proof_for(world["b"], stream, headers[4])))
    world.run(A_WHILE)
    assert not world.missed("a")


def a_liar_proves_its_partners_slots_with_its_own_signature():
    _add_slots(lambda liar, stream, _: liar.forge(stream, 4).header)


def a_liar_proves_its_partners_slots_with_a_header_of_another_stream():
    _add_slots(lambda _liar, _stream, header: header)


def _fill_an_earlier_claim(claims_again):
    """The liar's old key claims a slot while it is in force, and serves the batch once it is retired."""
    world = World.running("lying-pair", liars="b")
    thief, context = world["b"], world["a"].machine.context
    stream = thief.own_streams()[-1]
    world.drop(lambda _sender, _receiver, message: type(message) is wire.MayRetire)
    world.renew("b")
    liar = world.corrupt("b2")
    liar.set_bend(lambda _, message: None if type(message) is wire.MayRetire else message)
    world.drop(None)  # It would lose the claim too.
    world.run(1)
    batch = thief.forge(stream)
    claim = wire.Counts(stream, False, 1, 1, 0, batch.header)
    liar.offered["a", stream, False] = {}
    liar.say("a", claim)
    world.run(1)
    assert any(said.count for said in context.streams[stream].rows[0].said.values())
    liar.say("a", wire.MayRetire(2))
    world.run(1)
    assert context.folder.retired == 2
    liar.offered["a", stream, False][0] = batch
    liar.say("a", *[claim] * claims_again)
    world.run(6 * A_WHILE)
    assert not world.who_has(payload_of(batch))
    assert not any(said.count for said in context.streams[stream].rows[0].said.values())


def a_liar_serves_what_it_had_claimed_once_its_key_is_retired():
    _fill_an_earlier_claim(claims_again=False)


def a_liar_claims_again_with_a_proof_from_before_its_key_was_retired():
    _fill_an_earlier_claim(claims_again=True)


def a_liar_gives_leave_to_retire_keys_of_epochs_to_come():
    """Keys that are replaced later would be retired before anything of theirs had been handed over."""
    world = World.running("lying-pair", liars="b")
    world["b"].say("a", wire.MayRetire(9))
    world.run(1)
    assert not world["a"].machine.context.folder.retired


def a_liar_signs_a_mark_beyond_its_keys_epochs():
    world = World.running("lying-pair", liars="b")
    place = wire.Place(wire.Order(2, 0, b""), 0)
    liar = world["b"]
    liar.say("a", batches.sign_mark(liar.key, world.files.chain.first.group, "b", False, place))
    world.run(1)
    assert not world["a"].machine.context.lanes["b"][0].signed_mark
