"""Liars that keep one member back, or make it look bad, by doing a little at a time."""

import pytest

from rbfoundry.controller.config import Limits
from rbfoundry.controller.machine import wire
from testbed.controller.designs import DESIGNS
from testbed.controller.world import World
from tests.controller.simulation.situations import ECHO, INIT, delay, liar_in, short
from tests.controller.simulation.test_bounds import growth, memory
from tests.controller.simulation.test_catching_up import gets_all, gets_the_last, lagging


def keeps_broadcasting(world, liar, peers, seconds, parent=None, **options):
    """Returns the list of its batches, which grows."""
    signed = []

    def step():
        signed.append(liar.sign(signed[-1] if signed else parent, **options))
        liar.broadcast(peers, signed[-1])

    world.every(seconds, step)
    return signed


def test_a_lane_that_grows_behind_a_hole_keeps_no_restarted_member_recovering():
    world = World.running("liar-4")
    liar = liar_in(world, "d", quiet=False)
    liar.manners.serves = ()
    keeps_broadcasting(world, liar, "abc", 2, parent=liar.sign())
    world.run(5)
    for label in "abc":
        world.stop(label)
        world.start(label)
        world.run_until(world.all_are_up, 10)
    for _ in range(45):
        world.run(1)
        assert world.all_are_up()
        assert min(world[label].health().faults_left for label in "abc") >= 0
    assert not world.got("a")


def test_rising_claims_hold_up_no_alarm_that_needs_the_vote_of_a_member_that_must_skip():
    world, lines = lagging(keepers="", lines=500)
    liar = liar_in(world, "d")
    batches = iter(world.record.lane(("a", False)))
    world.every(0.5, lambda: liar.vouch("c", liar.batch(next(batches).hash)))
    world.start("c")
    lines += world.send("a")
    world.run_until(lambda: all(lines[-1] in world.got(label) for label in "abc"), 15, step=0.1)
    gets_the_last(world, lines, 0)


def test_a_liar_that_serves_every_second_pruned_batch_does_not_make_a_skip_crawl():
    world, lines = lagging("two-liars-7", keepers="", lines=300)
    liar = liar_in(world, "d", quiet=False)
    say, withheld = liar.say, []

    def say_half(peers, *messages):
        if any(isinstance(each, wire.Batch) and each.header.slot % 2 for each in messages):
            withheld.extend(messages)
        else:
            say(peers, *messages)

    liar.say = say_half
    world.start("c")
    lines += world.send("a")
    gets_the_last(world, lines, 15)
    assert withheld
    assert len(world.missed("c")) == 1


def test_a_liar_that_answers_first_and_serves_slowly_does_not_pace_a_dead_origins_history():
    world = World.running("mixed-6")
    world.stop("c")
    lines = world.send("a", 600, 600)
    world.run(4)
    world.crash("a")
    liar_in(world, "b", quiet=False).manners.piece_seconds = 2.8
    world.cut("c", "def")
    world.start("c")
    world.run(0.5)
    world.mend()
    gets_all(world, lines, 8)


def test_a_liar_that_serves_its_own_lines_slowly_to_one_member_makes_it_miss_none():
    world = short("liar-4", share=1 << 20, limits=Limits(history_bytes=8 << 20))
    liar, signed = liar_in(world, "d", quiet=False), []
    liar.manners.piece_seconds = 2.8
    for _ in range(1500):
        signed.append(liar.sign(signed[-1] if signed else None, size=10_000))
        liar.broadcast("ab", signed[-1])
        liar.vote("c", signed[-1])
        world.run(0.02)
    world.run(10)
    assert not world.missed("c")
    assert [len(world.got(label)) for label in "abc"] == [1500] * 3
    world.judge()


def test_a_greeting_from_before_a_lost_folder_makes_no_later_restart_doubt_the_new_one():
    world = World.running("two-liars-7")
    world.send("f", 3)
    world.run(4)
    world.stop("f")
    world.start("f")
    greetings = []
    world.hold("g", "f", trap=lambda message: isinstance(message, wire.Hello) and greetings.append(message))
    world.run(1)
    world.mend()
    [stale] = greetings
    assert stale.met and stale.highest
    world.lose_folder("f")
    world.rest()
    world.send("f")
    liar = liar_in(world, "g", quiet=False)
    liar.manners.greets = "abcde"
    for _ in range(3):
        world.stop("f")
        alarms, lines = list(world["f"].alarms), world.send("a")
        world.hold("abcde", "f")
        world.start("f")
        world.run_until(lambda: "f" in liar.links)
        liar.say("f", stale)
        world.run(0.1)
        world.rest()
        assert (world.got("f", kind="delivery")[-1:], world["f"].alarms) == (lines, alarms)


def test_unfinished_bodies_in_ever_lower_slots_take_no_more_room_than_the_quota():
    limits = Limits(payload_bytes=1 << 20)
    world = World.running("liar-4", limits=limits)
    liar, before = liar_in(world, "d"), memory(world["a"])
    for batch in liar.chain(limits.slots, size=100_000)[::-1]:
        liar.vote("a", batch)
        for at in range(0, len(batch.body) - 1, 1 << 14):
            liar.say("a", wire.Batch(batch.header, len(batch.body), at, batch.body[:-1][at : at + (1 << 14)]))
        world.run(1)
        assert memory(world["a"]) - before + world["a"].store.size < 1.5 * limits.payload_bytes


def test_losing_bodies_take_a_bounded_share_though_each_winners_payload_is_the_losers_digest():
    world = short("liar-4", share=100_000, limits=Limits(history_bytes=1, payload_bytes=200_000))
    liar, heads = liar_in(world, "d", quiet=False), [None]

    def step():
        liar.broadcast("a", loser := liar.sign(heads[-1], size=20_000), types=[INIT])
        world.run(0.02)
        heads.append(liar.sign(heads[-1], payloads=[loser.header.body]))
        liar.broadcast("abc", heads[-1])
        world.run(0.25)

    _, on_disk = growth(world, step, 200)
    assert on_disk < 100_000  # of the 8 MB that lost meanwhile
    world.rest()


def test_a_liars_files_in_both_lanes_hold_up_no_alarm_and_push_none_out():
    world = short("liar-4", share=4 << 20)
    liar = liar_in(world, "d", quiet=False)
    for urgent in False, True:
        liar.broadcast("abc", *liar.chain(16, size=1_000_000, urgent=urgent))
    for _ in range(30):
        assert delay(world, "a", urgent=True) < 0.13
        world.run(0.1)
    assert len(world.got("b", "d")) > 8
    assert [world.missed(label) for label in "abc"] == [[]] * 3


@pytest.mark.parametrize("design", ["liar-5", "mixed-9"])
def test_junk_in_a_correct_origins_lane_raises_no_alarm_about_a_member_that_passes_votes_on(design):
    blamed = set()  # for each alarm, whether it is about the liar
    for source in DESIGNS[design].sources:
        for label in "bcde":
            world = World(limits=Limits(vote_bytes=20_000))
            world.certify(design, "abcdefghi"[: DESIGNS[design].n], source=source)
            world.start(world.roster)
            world.run(0.1)
            liar, lane = liar_in(world, label), world.tap.lane("a")
            header = liar.sign(lane=lane).header
            for slot in reversed(range(world.limits.slots)):
                junk = [world.random.randbytes(32) for _ in range(3)]
                for peer in world.honest:
                    for kind in liar.vote_types(peer, header):
                        liar.say(peer, *(wire.Vote(lane, slot, kind, hash) for hash in junk))
            world.run(10)
            blamed |= {alarm.split()[0] == label for peer in world.honest for alarm in world[peer].alarms}
    assert blamed == {True}


@pytest.mark.parametrize("restarts", [0, 1])
@pytest.mark.parametrize("folder", ["its own", "an old copy", "an image", "empty"])
def test_a_restarted_member_never_contradicts_its_lock(folder, restarts):
    world = World.running("liar-4")
    world.restores_copies = folder != "an image"
    liar, copy = liar_in(world, "a", quiet=False), world["b"].backup()
    liar.broadcast("b", first := liar.sign(), types=[INIT])
    world.run(4)
    world.crash("b")
    if folder != "its own":
        world.lose_folder("b", None if folder == "empty" else copy)
    world.start("b")
    world.run_until(world.all_are_up)
    for _ in range(restarts):
        world.crash("b")
        world.start("b")
        world.run_until(world.all_are_up)
    liar.broadcast("b", liar.sign(None, (1, 0)), types=[INIT])
    world.run(4)
    assert {vote.batch for vote in world.record.votes if vote.sender == "b"} == {first.ref.hash}


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/second-vote-after-a-lost-folder.md"
)
def test_a_member_keeps_a_lock_that_only_an_absent_peer_knows_of():
    world = World.running("liar-4")
    liar, image = liar_in(world, "a", quiet=False), world["b"].backup()
    world.cut("b", "c")
    world.hold("b", "a")
    liar.broadcast("b", first := liar.sign(), types=[INIT])
    world.run(1)
    world.lose_folder("b", image)
    world.mend()
    world.cut("d")
    world.start("b")
    world.run(5)
    liar.broadcast("b", liar.sign(None, (1, 0)), types=[INIT])
    world.run(4)
    assert {vote.batch for vote in world.record.votes if vote.sender == "b"} == {first.ref.hash}


def test_votes_that_were_handed_back_are_forgotten_with_their_slots():
    """Or they would use up the peer's room for later ones."""
    world = World.running("liar-4")
    world.send("a", 5)
    world.reset("b")
    world.run(0.1)
    machine = world["b"].machine
    recalled = machine.voting.slots(machine.context.lane(world.tap.lane("a"))).recalled
    world.rest()
    world.run(4)
    assert recalled
    assert not any(recalled.values())


def test_a_vote_that_a_liar_hands_back_is_not_cast():
    world = World.running("liar-4")
    liar = liar_in(world, "a", quiet=False)
    world.lose_folder("b")
    world.hold("c", "b")
    world.start("b")
    world.run(1)
    liar.say("b", wire.Voted(liar.sign().header, 0b111))
    world.run(0.5)
    assert world["b"].machine.context.suspect
    world.mend()
    world.run_until(world.all_are_up)
    world.crash("b")
    world.rest()
    assert not [vote for vote in world.record.votes if vote.sender == "b"]


@pytest.mark.parametrize("helped", ["", "b", "c", "d", "bc", "bd", "cd"])
def test_a_second_vote_after_a_lost_folder_splits_nothing(helped):
    """The liar gives some members its votes for the first side, and the rest those for the second."""
    world = World.running("liar-4")
    liar = liar_in(world, "a", quiet=False)
    first, second = liar.sign(), liar.sign()
    liar.broadcast("bc", first, types=[INIT])
    liar.vote("c", first, types=[ECHO])
    world.run(0.1)
    world.lose_folder("b")
    world.start("b")
    world.run_until(world.all_are_up)
    liar.manners.vouches = ()
    liar.broadcast("bd", second, types=[INIT])
    for label in "bcd":
        liar.vote(label, first if label in helped else second)
    world.run(30)
    world.rest()
    assert set(world.got("b")) == set(world.got("c")) == set(world.got("d"))
