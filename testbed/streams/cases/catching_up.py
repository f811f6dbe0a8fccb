"""Members that lag, and the only reasons for `missed`."""

from dataclasses import replace

from rbfoundry.controller.config import Limits
from testbed.streams import lies
from testbed.streams.cases.stage import (
    A_WHILE,
    CRAMPED,
    SHARE,
    all_vote,
    data_to,
    idle_and_denying,
    is_confirmed,
    is_ready,
    listed_stream,
    payloads,
    set_moods,
)
from testbed.streams.designs import mixed
from testbed.streams.idling import idle
from testbed.streams.liar import payload_of
from testbed.streams.tap import is_data, is_offer, is_vote
from testbed.streams.world import World

FILE = SHARE // 8


def one_lost_vote_under_steady_load():
    """The origin never pauses, and g loses the votes of one broadcast with its connections."""
    for design in "three-crashes-7", "two-liars-7":
        world = World.running(design)
        for number in range(30):
            world.drop(
                (lambda _, receiver, message: receiver == "g" and is_vote(message)) if number == 4 else None
            )
            world.send("a", wait=0.4)
        assert len(payloads(world, "g")) == 30
        world.rest()


def _burst(design):
    """Forty files, which are five shares. Bodies are slower than statuses."""
    world = World.running(design, **CRAMPED)
    world.send("a", wait=1)
    world.slow_down(world.roster, world.roster, 80_000)
    calls = [world.send("a", FILE, wait=0.01) for _ in range(40)]
    world.run(3 * A_WHILE)
    assert all(is_confirmed(world, call) for call in calls)
    assert not any(map(world.missed, world.roster))
    world.rest()


def a_burst_of_files_with_no_fault():
    _burst("three-crashes-7")


def a_burst_of_files_in_a_pair():
    _burst("pair")


def a_burst_of_files_where_half_may_fail():
    _burst("two-crashes-4")


def a_burst_of_files_beside_one_slower_member():
    """A quorum could run ahead of it. It is connected and makes progress, and nobody may lie about that."""
    world = World.running("crash-3", **CRAMPED)
    world.send("a", wait=1)
    world.slow_down("ab", "c", 80_000)
    for _ in range(40):
        world.send("a", FILE)
    world.run(3 * A_WHILE)
    assert not world.missed("c")
    world.rest()


def a_stalled_partner_does_not_stop_its_pair():
    world = World.running("pair", **CRAMPED)
    world.send("a", wait=1)
    world["b"].sync_seconds = 1000
    world.disturb()
    calls = [world.send("a", FILE) for _ in range(20)]
    world.run(3 * A_WHILE)
    assert world.who_has(calls[-1].payload) == "a"
    world.restart("b")
    world.rest()


def catching_up_is_slower_than_the_origin():
    """The origin fills more than a window in each heartbeat, before, during and after a cut."""
    world = World.running("crash-3", limits=replace(Limits(), slots=8))
    for number in range(600):
        if number in (20, 200):
            world.split(*["ab"] if number == 20 else ["abc"])
        world.send("a", wait=0.02)
    assert len(payloads(world, "c")) >= 600 - 8
    world.rest()


def votes_outrun_a_small_window():
    """Every vote is needed, and two members have room for only two slots. No offer can help."""
    world = World()
    world.certify("abcd", "liar-4")
    for label in "bc":
        world[label].limits = replace(world.limits, slots=2)
    world.network.latencies = (0.02,)
    world.kill("d")
    world.rest()
    for _ in range(12):
        world.send("a", wait=0.006)
    world.rest()


def a_member_that_was_away_misses_only_what_is_old():
    for design in "pair", "crash-3", "liar-4":
        world = World.running(design, **CRAMPED)
        world.send("a", wait=1)
        world.crash("b")
        alarm = world.send("a", urgent=True)
        calls = [world.send("a", FILE, wait=0.5) for _ in range(30)]
        world.run(A_WHILE)
        world.rest()
        assert world.missed("b") and {alarm.payload, calls[-7].payload} <= {*payloads(world, "b")}
        world.judge_folders()


def an_answer_is_larger_than_the_cache():
    """The slot that the member needs next must not be the one that later bodies push out."""
    for design in "crash-3", "liar-4":
        world = World.running(design, limits=replace(Limits(), payload_bytes=4 * FILE))
        world.crash("b")
        for _ in range(10):
            world.send("a", FILE, wait=0.1)
        world.rest()


def a_roomy_history_serves_more_than_its_share():
    world = World.running("crash-3", share=SHARE)
    world.crash("b")
    calls = [world.send("a", FILE, wait=0.5) for _ in range(30)]
    world.rest()
    assert payloads(world, "b") == [call.payload for call in calls]


def a_member_waits_for_peers_that_have_an_old_batch_and_cannot_lie():
    """Its requests go unanswered for a minute. That proves nothing about what the peers have kept."""
    world = World.running("crash-3", share=SHARE)
    world.crash("b")
    calls = [world.send("a", FILE, wait=0.5) for _ in range(30)]
    world.drop(lambda _sender, _receiver, message: is_offer(message))
    world.start("b")
    world.run(6 * A_WHILE)
    world.rest()
    assert payloads(world, "b") == [call.payload for call in calls]


def a_liar_lets_one_member_run_ahead():
    """Only a decides the last batches, so it may not delete what the others still lack."""
    world = World.running("liar-4", liars="d", **CRAMPED)
    world.split("abd")
    for _ in range(8):
        world.send("a", FILE, wait=0.5)
    world.drop(lambda _, receiver, message: receiver == "b" and (is_ready(message) or is_offer(message)))
    for _ in range(8):
        world.send("a", FILE, wait=0.5)
    assert len(payloads(world, "a")) > len(payloads(world, "b"))
    set_moods(world, lies.mute)
    world.rest()


def a_mark_that_only_one_member_reaches_deletes_nothing():
    """Only a decides the liar's last batch, a whole share. A newcomer later needs a for the first."""
    world = World.running("liar-4", liars="d", **CRAMPED)
    set_moods(world, idle_and_denying)
    liar = world["d"]
    stream = listed_stream(world, liar)
    all_vote(world, first := liar.forge(stream, size=FILE), "abc", "abc", "abc")
    world.rest()
    world.change()
    world.run(A_WHILE)
    world.drop(lambda _, receiver, message: receiver in "bc" and is_ready(message))
    all_vote(world, liar.forge(stream, 1, size=SHARE), "abc", "abc", "a")
    liar.call_old("a", stream, 1)
    world.run(A_WHILE)
    liar.claim_to_have_drained("abc")
    world.run(1)
    world.rest()
    world.certify("abce", gone="d")
    world.rest(away="e")
    world["e"].give_files(world.files._replace(drained=world.drained, closed=world.closed))
    world.corrupt("c")
    set_moods(world, lies.mute)
    world.rest()
    assert payloads(world, "e") == [payload_of(first)]


def a_member_that_has_skipped_gives_no_receipt():
    """Only b and the liars can decide the first broadcast, and one more pushes it out."""
    world = World.running("two-liars-7", liars="fg", **CRAMPED)
    world.send("a", wait=1)
    world.drop(lambda _, receiver, message: receiver in "acde" and (is_offer(message) or is_ready(message)))
    first = world.send("a", wait=1)
    world.send("a", SHARE, wait=A_WHILE)
    assert world.who_has(first.payload) == "b"
    set_moods(world, lies.mute)
    world.rest()


def liars_cannot_make_a_member_skip():
    """They call the origin's broadcasts old to a member that lags, and hears them and one correct peer."""
    world = World.running("two-liars-7", liars="fg", **CRAMPED)
    world.split("abcdfg")
    call = world.send("a", wait=A_WHILE)
    world.split("abcdfg", "cdefg")
    world.drop(lambda _, receiver, message: receiver == "e" and (is_offer(message) or is_vote(message)))
    world.run(1)
    for liar in world.liars:
        liar.call_old("abcde", world.tap.stream_of(call), 1)
    world.run(2 * A_WHILE)
    world.rest()
    assert not world.missed("e")


def a_liar_that_serves_slowly_delays_nobody_for_long():
    world = World.running("liar-4", liars="d")
    world.crash("c")
    calls = [world.send("a", 20_000, wait=0.1) for _ in range(20)]
    set_moods(world, lies.true, c=lies.bare)
    world.start("c")
    world.run(A_WHILE)
    assert payloads(world, "c") == [call.payload for call in calls]
    world.rest()


def a_liar_answers_quickly_with_the_wrong_body():
    """Both correct sources have been slow once. The liar must not stay the member's first choice."""
    world = World.running("liar-4", liars="d")
    set_moods(world, idle_and_denying)
    stream = listed_stream(world, world["d"])
    true, false = world["d"].forge(stream, size=FILE), world["d"].forge(stream, size=FILE)
    world.drop(lambda sender, receiver, message: sender in "bc" and receiver == "a" and is_data(message))
    all_vote(world, true, "bc", "bc", "bc")
    world["d"].offer("bc", true)
    world.run(2 * A_WHILE)
    world["d"].offer("a", false)
    world.run(0.1)
    world.mend()
    world.run(3 * A_WHILE)
    assert world.who_has(payload_of(true)) == "abc"
    world.rest()


def a_member_skips_to_the_end_of_what_a_lost_folder_has_left():
    """The partner has skipped the start of a stream, and the rest is lost before it arrives."""
    world = World.running("pair", **CRAMPED)
    world.crash("b")
    for _ in range(20):
        world.send("a", FILE, wait=0.1)
    world.drop(data_to("b"))
    world.start("b")
    world.run(1)
    world.restore("a")
    alarm, setting = world.send("a", urgent=True), world.send("a")
    world.rest()
    assert world.who_has(alarm.payload) == world.who_has(setting.payload) == "ab"


def a_member_skips_during_a_change():
    """What the leaving members have deleted, the newcomers must be able to skip."""
    for design, roster in ("crash-3", "ade"), ("liar-4", "abef"):
        world = World.running(design, **CRAMPED)
        for _ in range(24):
            world.send("b", FILE, wait=0.5)
        world.change(roster)
        world.rest()
        world.restore("a")
        world.rest()
        assert world.closed == 2 and world.missed("e") and world.missed("a")


def a_relay_dies_under_load():
    world = World.running("square")
    world.send("a", wait=1)
    world.kill("b")
    world.rest(busy="ac")
    world.rest()
    assert world.network.relayed > 2 and len(payloads(world, "c")) > 2


def votes_that_came_before_their_epoch_are_asked_for_again():
    """c and d get the votes, then the protocols, and last each other's word, on which they enter."""
    world = World.running("mixed-6")
    world.crash("cd")
    world.change(name="mixed-6", source=mixed(6, 1, 1).replace("mixed", "other"), via="abef")
    world.run(1)
    world.drop(lambda _sender, receiver, message: receiver in "ef" and is_vote(message))
    call = world.send("a", urgent=True, wait=1)
    world.kill("ef")
    assert call.id and not world.who_has(call.payload)
    world.rest()
    assert world.who_has(call.payload) == "abcd"


def a_stream_that_only_the_dead_could_vouch_for_is_not_shown_for_ever():
    """Only d, which is new, has heard of c's stream. Its word alone convinces nobody."""
    world = World()
    world.certify("abc", "two-crashes-3")
    world.start("c")
    world.run(1)
    world.change("abcd", "liar-4", via="c")
    world.run(1)
    world.kill("c")
    world.rest()
    idle(world)
