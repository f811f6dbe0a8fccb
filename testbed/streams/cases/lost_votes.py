"""Byzantine origins beside members that have forgotten their votes. A slot must still have one batch."""

from rbfoundry.controller.streams import wire
from testbed.streams import lies
from testbed.streams.cases.stage import (
    A_WHILE,
    INIT,
    all_vote,
    idle_and_denying,
    is_confirmed,
    listed_stream,
    set_moods,
)
from testbed.streams.designs import BRACHA
from testbed.streams.liar import payload_of
from testbed.streams.tap import is_data, is_vote
from testbed.streams.world import World


def _rivals(world, label):
    """Two batches for the first slot of a new stream."""
    set_moods(world, idle_and_denying)
    stream = listed_stream(world, world[label])
    return world[label].forge(stream), world[label].forge(stream)


def _voters(world, batch):
    """The correct members that have voted for the batch."""
    return world.tap.voters(batch.digest)


def one_liar_and_two_disks_lost_in_turn():
    """Each emptied member hears all before the next fault. Both still count as faults, and neither lies."""
    world = World.running("two-liars-7", liars="g")
    set_moods(world, lies.idle)
    stream = listed_stream(world, world["g"])
    opening, closing = world["g"].forge(stream), world["g"].forge(stream)
    all_vote(world, opening, "abcd", "ab")
    assert _voters(world, opening) == "abcd"
    for label in "ab":
        world.restore(label)
        world.run(A_WHILE)
        assert world[label].health().states[label] == "recovering"
    world.split("abefg", "cdg")
    all_vote(world, opening, "", "cd", "cd")
    all_vote(world, closing, "abef", "abef", "abef")
    world.mend()
    world.run(A_WHILE)
    world.judge()
    assert _voters(world, closing) == "ef"


def one_liar_and_one_empty_folder():
    """Within byzantine:1,crash:1. The two peers that have the emptied member's vote are slow to reach it."""
    world = World.running("mixed-6", liars="f")
    opening, closing = _rivals(world, "f")
    world.split("abcf", "def")
    all_vote(world, opening, "abc", "abc", "abc")
    assert world.who_has(payload_of(opening)) == "abc"
    world.split("adef", "bcf")
    world.restore("a")
    world.run(A_WHILE)
    all_vote(world, closing, "ade", "ade", "ade")
    assert "a" not in _voters(world, closing)
    world.run(A_WHILE)
    set_moods(world, lies.true)
    world.rest()


def _forget_a_stable_slot(is_slow, stable_at="bc"):
    """The liar lets some members hold the slot to be stable. d and e have not heard of it."""
    world = World.running("mixed-6", liars="f")
    opening, closing = _rivals(world, "f")
    image = world["a"].backup()
    world.split("abcf", "adef")
    unreached = "de" if "c" in stable_at else "cde"  # by the votes of a

    def is_lost(sender, receiver, message):
        return is_vote(message) and receiver in unreached if sender == "a" else False

    world.drop(lambda *sent: is_lost(*sent) or (sent[1] in "de" and is_data(sent[2])))
    all_vote(world, opening, "abc", "abc", "abc")
    world["f"].offer(stable_at, opening)
    world.run(A_WHILE)
    assert world.who_has(payload_of(opening)).startswith("ab")
    world.crash("a")
    world.network.drop = lambda sender, _, message: is_slow and sender in "bc" and is_data(message)
    return world, image, closing


def _is_not_persuaded(world, closing):
    world.run(A_WHILE)
    all_vote(world, closing, "ade", "ade", "ade")
    world.run(A_WHILE)
    world.rest()
    assert "a" not in _voters(world, closing)


def an_emptied_member_hears_all_and_has_yet_to_fetch_a_stable_slot():
    world, _, closing = _forget_a_stable_slot(is_slow=True)
    world.restore("a")
    _is_not_persuaded(world, closing)


def an_emptied_member_forgets_a_slot_that_a_quorum_knows_to_be_stable():
    """No instance is left to hand its vote back."""
    world, _, closing = _forget_a_stable_slot(is_slow=True, stable_at="abc")
    world.restore("a")
    _is_not_persuaded(world, closing)


def an_emptied_member_forgets_a_slot_that_its_only_witness_holds_to_be_stable():
    """One member's word that it is stable could be a lie, so that member must still have the vote."""
    world, _, closing = _forget_a_stable_slot(is_slow=True, stable_at="b")
    world.restore("a")
    _is_not_persuaded(world, closing)


def an_emptied_member_has_fetched_a_slot_and_is_offered_its_rival():
    world, _, closing = _forget_a_stable_slot(is_slow=False)
    world.restore("a")
    _is_not_persuaded(world, closing)


def an_old_image_hears_all_and_is_offered_the_rival_of_a_stable_slot():
    world, image, closing = _forget_a_stable_slot(is_slow=True)
    world.restore("a", image)
    _is_not_persuaded(world, closing)


def members_that_were_handed_a_vote_back_let_the_rival_reach_all():
    """Two emptied members had echoed the batch that loses. Unless they count as faults, they must help."""
    world = World.running("two-liars-7", liars="g")
    losing, winning = _rivals(world, "g")
    all_vote(world, losing, "ab")
    world.restore("a")
    world.rest()
    if "a" in world.unrecovered:
        assert any(warning.endswith(": g") for warning in world["a"].health().warnings)
    else:
        world.restore("b")
        world.rest()
    all_vote(world, winning, "cdef", "cdef", "c")
    world.rest()
    assert world.who_has(payload_of(winning)) == "abcdef"


def two_liars_and_one_empty_folder():
    """That is three faults, yet an empty folder can abstain, which costs only time."""
    world = World.running("two-liars-7", liars="fg")
    opening, closing = _rivals(world, "g")
    world.split("abcfg", "defg")
    all_vote(world, opening, "abc", "abc", "abc")
    assert world.who_has(payload_of(opening)) == "abc"
    world.split("adefg", "bcfg")
    world.restore("a")
    world.run(A_WHILE)
    all_vote(world, closing, "ade", "ade", "ade")
    world.mend()
    world.run(3 * A_WHILE)
    assert not world.who_has(payload_of(closing))
    world.judge()


def _rollout(absent=""):
    """It begins without --first-start, so every folder is blank at first."""
    world = World()
    world.gives_first_start = False
    world.certify("abcdefg", "two-liars-7", source=BRACHA)
    for label in "fg":
        world.corrupt(label)
    world["f"].set_bend(lambda name, message: message if name == "a" else None)
    world.start(label for label in "abcde" if label not in absent)
    world.run(A_WHILE)
    return world


def a_new_group_stays_blank_and_splits():
    """No folder is ever lost. The liar's stream names only three of the five correct members' folders."""
    world = _rollout()
    stream = listed_stream(world, world["g"], blanks=list(world.record.blanks)[:3])
    world["f"].set_bend(None)
    set_moods(world, idle_and_denying)
    batch = world["g"].forge(stream)
    all_vote(world, batch, "abc", "abc", "a")
    world.rest()
    assert world.who_has(payload_of(batch)) == "abcde"


def a_new_group_stays_blank_and_an_origin_is_stuck():
    """Two members are installed after the first broadcast. The liars then fall silent."""
    world = _rollout(absent="de")
    world["f"].set_bend(None)
    set_moods(world, lies.idle)
    first = world.send("a", wait=A_WHILE)
    assert first.id and not world.who_has(first.payload)
    set_moods(world, lies.mute)
    world.start("de")
    world.run(A_WHILE)
    alarm = world.send("a", urgent=True)
    world.rest()
    assert world.who_has(alarm.payload) == world.who_has(first.payload) == "abcde"


def a_silent_liar_keeps_an_emptied_member_blank():
    """Health counts it as a fault, and names the liar. After `attest` two liars cannot split it off."""
    world = World.running("two-liars-7", liars="g")
    world.send("e", wait=1)
    set_moods(world, lies.idle, e=lies.mute)
    stream = listed_stream(world, world["g"])
    world.restore("e")
    world.rest()
    health = world["e"].health()
    assert health.states["e"] == world["a"].health().states["e"] == "recovering"
    assert any(warning.endswith(": g") for warning in health.warnings) and not world.allows(liars="f")
    world["e"].attest()
    world.rest()
    assert world.allows(liars="f")
    world.corrupt("f")
    set_moods(world, idle_and_denying)
    batch = world["g"].forge(stream)
    all_vote(world, batch, "abc", "abc", "a")
    world.rest()
    assert world.who_has(payload_of(batch)) == "abcde"


def a_second_vote_long_after_catching_up():
    """The emptied member hears every peer, and later restarts while the one that has its vote is slow."""
    world = World.running("two-liars-7", liars="g")
    opening, closing = _rivals(world, "g")
    world.drop(lambda sender, receiver, message: is_vote(message) and sender == "a" and receiver != "b")
    world["g"].vote("a", opening, INIT)
    world.run(1)
    world.crash("a")
    world.drop(lambda sender, _, message: is_data(message) and sender == "a")
    world.restore("a")
    world.run(A_WHILE)
    world.crash("a")
    world.mend()
    world.cut("a", "b")
    world.start("a")
    world.run(A_WHILE)
    world["g"].vote("a", closing, INIT)
    world.rest()
    assert _voters(world, opening) == "a" and not _voters(world, closing)


def an_old_image_hears_only_a_liar():
    """The slot is long decided, and the liar offers the image a rival for it."""
    world = World.running("two-liars-7", liars="g")
    image = world["b"].backup()
    stream = listed_stream(world, world["g"])
    first, rival = world["g"].forge(stream), world["g"].forge(stream)
    all_vote(world, first, "abcdef")
    world.rest()
    world.split("bg", "acdefg")
    set_moods(world, idle_and_denying)
    world.restore("b", image)
    world.run(1)
    all_vote(world, rival, "b", "b", "b")
    world["g"].offer("b", rival)
    world.run(A_WHILE)
    world.rest()
    assert not _voters(world, rival)


def an_old_image_beside_all_the_liars_of_its_model():
    """Under byzantine:1,crash:1 the image is the crash. A peer in its quorum hands its vote back."""
    world = World.running("mixed-6", liars="f")
    opening, closing = _rivals(world, "f")
    image = world["a"].backup()
    all_vote(world, opening, "abc")
    world.split("adef", "bcdef")
    world.restore("a", image)
    world.run(0.03)
    all_vote(world, closing, "ade", "ade", "ade")
    world.run(A_WHILE)
    world.rest()
    assert _voters(world, opening) == "abc" and "a" not in _voters(world, closing)


def a_restart_keeps_its_vote():
    """No peer has had the vote, so only the member's own disk can tell it."""
    world = World.running("liar-4", liars="d")
    opening, closing = _rivals(world, "d")
    world.drop(lambda sender, _, message: sender == "a" and is_vote(message))
    all_vote(world, opening, "a")
    world.restart("a")
    world.run(1)
    all_vote(world, closing, "a")
    world.rest()
    assert _voters(world, opening) == "a" and not _voters(world, closing)


def a_new_key_keeps_its_folders_vote():
    """The seat is the same in the old epoch, so the new key may not vote otherwise."""
    world = World.running("liar-4", liars="d")
    opening, closing = _rivals(world, "d")
    world.split("abd", "cd")
    all_vote(world, opening, "ab", "b", "b")
    world.split("acd", "bd")
    world.renew("a")
    world.run(A_WHILE)
    all_vote(world, closing, "ac", "ac", "ac")
    world.rest()
    assert "a" not in _voters(world, closing)


def a_new_key_on_an_empty_folder_does_not_vote_twice():
    world = World.running("mixed-6", liars="f")
    opening, closing = _rivals(world, "f")
    world.split("abcf", "def")
    all_vote(world, opening, "abc", "abc", "abc")
    world.split("adef", "bcf")
    world.kill("a")
    world.change(["a2", *"bcdef"], gone="a", via="d")
    world.run(A_WHILE)
    all_vote(world, closing, "ade", "ade", "ade")
    assert "a" not in _voters(world, closing)
    set_moods(world, lies.true)
    world.rest()


def votes_are_handed_back_before_the_old_protocol_is_fetched():
    """The emptied member has only the newest files, whose protocol is another than the open epoch's."""
    world = World.running("mixed-6", liars="f")
    opening, closing = _rivals(world, "f")
    all_vote(world, opening, "abc")
    world.shuffles_plans = True
    world.change(via="abcde")
    world.run(1)
    world.restore("a")
    world.run(A_WHILE)
    all_vote(world, closing, "ade", "ade", "ade")
    assert world["a"].health().closed == 1 and "a" not in _voters(world, closing)
    world.rest()


def a_liar_hands_back_a_vote_that_was_never_cast():
    """Were it believed, the member would hold its echo to be spent, and the true batch would lack it."""
    world = World.running("liar-4", liars="d")
    false, true = _rivals(world, "d")
    world["d"].recall("a", false, 1)
    world.run(1)
    forged = wire.Recalled(world.tap.streams[false.header.stream], false.header, 1, bytes(12))
    world["d"].bend = lambda name, message: (
        forged if name == "a" and type(message) is wire.Listed else idle_and_denying(world["d"], message)
    )
    world.restart("a")  # so that it also comes within a first status
    world.run(1)
    all_vote(world, true, "abc")
    world.rest()
    assert not _voters(world, false) and "a" in _voters(world, true)


def a_liar_gives_one_member_the_body():
    """Under `uniform`, a member that decides alone and dies may not have delivered."""
    world = World.running("uniform-mixed-6", liars="f")
    set_moods(world, lies.bare, a=lies.true)
    world.drop(lambda sender, _, message: sender == "a" and not is_vote(message) and is_data(message))
    world["f"].broadcast(size=3000)
    world.run(A_WHILE)
    assert world.tap.votes_of("a")
    world.kill("a")
    set_moods(world, lies.mute)
    world.rest()


def an_emptied_member_votes_in_new_streams_beside_a_silent_liar():
    """A liar that never answers keeps it blank, yet the origins' next broadcasts get its votes."""
    world = World.running("two-liars-7", liars="g")
    for label in "ae":
        world.send(label, wait=1)
    set_moods(world, lies.mute)
    world.restore("e")
    world.rest()
    world.send("a", wait=1)
    world.drop(lambda _, receiver, message: is_data(message) and not is_vote(message))
    call = world.send("a", confirm=True, wait=1)
    assert world.who_has(call.payload) == "abcdef" and is_confirmed(world, call)
    world.rest()


def a_member_is_not_up_while_a_vote_of_its_stopped_copy_is_open():
    world = World.running("mixed-6", liars="f")
    set_moods(world, lies.idle)
    liar, stream = world["f"], listed_stream(world, world["f"])
    world.cut("a")
    world.start_twin("a", world["a"].backup())
    world.run(A_WHILE)
    liar.vote("a", batch := liar.forge(stream), INIT)
    world.run(1)
    assert world.tap.voters(batch.digest) == "a"
    world.end_twin("a")
    world.mend()
    world.run(A_WHILE)
    assert world["a"].health().states["a"] == "recovering"
