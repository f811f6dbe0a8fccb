"""Members behind slow links, and small disks. They cost time, and lose nothing that peers still have."""

from dataclasses import replace
from unittest.mock import patch

from rbfoundry.controller.config import Limits
from rbfoundry.controller.streams import wire
from rbfoundry.controller.streams.bodies.pulling import Pulling
from rbfoundry.controller.streams.forgetting import RESERVE_BYTES
from rbfoundry.controller.streams.reading import log
from testbed.streams.cases.stage import A_WHILE, CRAMPED, SHARE, is_confirmed, payloads, shrink_disk
from testbed.streams.tap import is_offer
from testbed.streams.world import World

FILE = SHARE // 8
SLOW = 20_000  # bytes a second, which is five files


def _with_a_slow_member(design="crash-3", **settings):
    """The last member is the slow one."""
    world = World.running(design, **settings)
    world.send("a", wait=1)
    world.slow_down(world.roster, world.roster[-1], SLOW)
    return world


def _has_all(world, calls):
    world.run(6 * A_WHILE)
    assert not world.missed(slow := world.roster[-1])
    assert {call.payload for call in calls} <= {*payloads(world, slow)}
    world.rest()


def a_slow_member_is_waited_for_through_resets():
    for design in "crash-3", "pair":
        world = _with_a_slow_member(design, **CRAMPED)
        calls = [world.send("a", FILE) for _ in range(80)]
        for _ in range(3):
            world.run(1.5)
            world.cut("a", world.roster[-1])
            world.run(0.5)
            world.network.cuts.clear()
            world.network.redial()
        _has_all(world, calls)
        assert all(is_confirmed(world, call) for call in calls)


def a_slow_member_is_waited_for_after_it_has_been_away():
    """It comes back far behind, though within the history."""
    world = _with_a_slow_member(share=SHARE, limits=replace(Limits(), history_bytes=6 * SHARE))
    world["b"].limits = replace(Limits(), history_bytes=5 * SHARE)
    world.restart("b")
    world.crash("c")
    calls = [world.send("a", FILE, wait=0.3) for _ in range(24)]
    world.start("c")
    world.run(1)
    calls += [world.send("a", FILE) for _ in range(120)]
    while not is_confirmed(world, calls[-1]) and world.now < 12 * A_WHILE:
        world.run(0.1)
    world.kill("a")  # b keeps nothing longer for c's sake.
    _has_all(world, calls)


def a_slow_member_is_waited_for_through_new_streams():
    """Each run of the origin sends less than it may be ahead of a peer."""
    world = _with_a_slow_member(share=SHARE, limits=replace(Limits(), history_bytes=3 * SHARE))
    world["b"].limits = replace(Limits(), history_bytes=2 * SHARE)
    world.restart("b")
    world.slow_down("ab", "c", SLOW // 4)
    calls = []
    for _ in range(30):
        world.restart("a")
        world.run(1.2)
        calls += [world.send("a", FILE, wait=0.03) for _ in range(4)]
    accepted = [call for call in calls if call.id]
    assert len(accepted) > 30
    world.run(1)
    world.kill("a")  # b keeps nothing longer for c's sake.
    _has_all(world, accepted)


def a_slow_member_is_waited_for_where_the_disk_limits_the_history():
    world = _with_a_slow_member(share=SHARE)
    for label in "ab":
        shrink_disk(world, label, 2 * SHARE)
    world.run(A_WHILE)
    _has_all(world, [world.send("a", FILE) for _ in range(80)])
    assert world["a"].machine.history.kept <= 2 * SHARE


def a_member_waits_for_an_honest_set_however_slow():
    """Its requests go unanswered for minutes. Three peers claim the batches, so one of them is correct."""
    world = World.running("liar-4", share=SHARE)
    world.crash("b")
    calls = [world.send("a", FILE, wait=0.5) for _ in range(30)]
    world.drop(lambda _sender, _receiver, message: is_offer(message))
    world.start("b")
    world.run(30 * A_WHILE)
    world.rest()
    assert payloads(world, "b") == [call.payload for call in calls]


def an_absent_peer_is_waited_for_once_and_not_in_each_stream():
    world = World.running("crash-3", **CRAMPED)
    world.crash("b")
    for _ in range(6):
        world.restart("a")
        world.run(2)
        calls = [world.send("a", SHARE // 2, urgent=True, wait=0.5) for _ in range(4)]
    world.run(A_WHILE)
    world.kill("c")
    world.start("b")
    world.run(3 * A_WHILE)
    assert len(world.missed("b")) > 4 and calls[-1].payload in payloads(world, "b")


def offers_pass_the_bodies_on_a_slow_link():
    """Every peer is busy with a file for b, which takes a minute. b asks for their offers again meanwhile."""
    world = World.running("liar-4")
    world.crash("b")
    for origin in "acd":
        world.send(origin, 600_000, wait=A_WHILE)
    world.slow_down("acd", "b", SLOW // 2)
    offered = set()

    def note(sender, receiver, message):
        if receiver == "b" and type(message) is wire.Offers:
            offered.add((sender, message.stream))

    world.drop(note)
    world.start("b")
    world.run(2)
    offered.clear()
    world.run(A_WHILE)
    assert not payloads(world, "b") and len(offered) == 9
    world.rest()


def a_member_starts_amid_more_votes_than_its_link_carries():
    """Both alarms must arrive while that lasts."""
    world = World.running("two-liars-7")
    world.slow_down("abcdef", "g", 3 * SLOW)
    for step in range(200):
        if step == 20:
            world.crash("g")
        elif step == 60:
            world.start("g")
            alarms = [world.send(origin, urgent=True) for origin in "ag"]
        for origin in "abcdef":
            world.send(origin, 900, wait=0.01)
    assert all({*"abcdef"} <= {*world.who_has(alarm.payload)} for alarm in alarms)
    assert "g" in world.who_has(alarms[0].payload)


def a_full_history_deletes_only_what_it_must():
    world = World.running("crash-3", share=SHARE, limits=replace(Limits(), history_bytes=6 * SHARE))
    for sent in range(80):
        world.send("a", FILE, wait=0.3)
        assert sent < 48 or 5 * SHARE < world["a"].machine.history.kept <= 6 * SHARE
    world.rest()


def a_slow_reader_does_not_fill_a_small_disk():
    world = World.running("crash-3", share=SHARE)
    shrink_disk(world, "b", room := 8 * SHARE)
    world.send("a", wait=1)
    reader = world["b"].machine.open_reader(None, from_oldest=True)
    for step in range(120):
        world.send("a", FILE, wait=0.2)
        if step % 10 == 0:
            assert reader.read(1)
        assert world["b"].machine.history.kept <= room + 2 * FILE
    world.rest()


def a_slow_member_is_waited_for_while_urgent_files_fill_its_link():
    """Its count of the ordinary lane stands still for as long as they last."""
    world = _with_a_slow_member(**CRAMPED)
    calls = [world.send("a", 300_000, urgent=True) for _ in range(3)]
    calls += [world.send("a", FILE) for _ in range(80)]
    world.run(6 * A_WHILE)
    _has_all(world, calls)


def a_full_disk_keeps_what_it_has_fetched_for_a_prompt_reader():
    """The batches are old when they arrive, and the reader has had nothing to read for a while."""
    world = World.running("crash-3", share=SHARE)
    shrink_disk(world, "c", 0)
    reader = world["c"].machine.open_reader(None, from_oldest=True)
    world.send("a", wait=1)
    assert reader.read()
    world.cut("c")
    calls = [world.send("a", FILE, wait=0.3) for _ in range(40)]
    world.mend()
    events = []
    for _ in range(A_WHILE):
        world.run(1)
        events += reader.read()
    assert [getattr(event, "payload", None) for event in events] == [call.payload for call in calls]
    assert world["c"].machine.history.kept < 2 * SHARE


def a_slow_link_that_many_origins_share_loses_nothing():
    """Each of them gets a part of it that would be too slow to count as progress."""
    world = World.running("crash-3", share=8 * SHARE, limits=CRAMPED["limits"])
    world.slow_down("ab", "c", 1500)
    calls = [world.send(origin, 2 * SHARE) for _ in range(12) for origin in "ab"]
    world.run(30 * A_WHILE)
    world.mend()
    _has_all(world, calls)


@patch.object(log, "KEPT_MISSED", 2)
def reports_of_missed_ranges_are_pruned_with_the_history():
    world, rows = World.running("crash-3", **CRAMPED), []
    for _ in range(12):
        world.crash("c")
        world.run(A_WHILE)
        for _ in range(12):
            world.send("a", SHARE // 4, wait=0.1)
        world.start("c")
        world.run(A_WHILE)
        rows.append(sum(key.startswith((b"Le", b"Lm")) for key in world["c"].store.rows))
    assert len(world.missed("c")) == 12 and rows[-1] < rows[4] + 4


def a_slow_member_is_waited_for_through_many_restarts():
    """Each run of the origin signs a file that is larger than it may be ahead of a peer."""
    world, calls = _with_a_slow_member(**CRAMPED), []
    world.slow_down("ab", "c", SLOW // 4)
    for _ in range(20):
        world.restart("a")
        calls.append(world.send("a", SHARE // 2, wait=1.2))
        assert world["a"].machine.history.kept < 3 * SHARE
    accepted = [call for call in calls if call.id]
    assert len(accepted) > 4
    _has_all(world, accepted)


def a_slow_member_that_returns_at_the_historys_end_misses_no_more():
    world = _with_a_slow_member(**CRAMPED)
    world.crash("c")
    world.run(A_WHILE)
    for _ in range(12):
        world.send("a", SHARE // 4, wait=0.1)
    world.start("c")
    world.run(1)
    calls = [world.send("a", SHARE // 4) for _ in range(40)]
    world.run(6 * A_WHILE)
    assert len(world.missed("c")) == 1 and {call.payload for call in calls} <= {*payloads(world, "c")}
    world.rest()


def a_member_whose_disk_is_full_holds_up_no_origin():
    """A slow member would get over a minute for each of these files."""
    world = World.running("crash-3", **CRAMPED | {"share": 1 << 20})
    world.send("a", wait=1)
    shrink_disk(world, "c", (8 << 20) - RESERVE_BYTES)
    calls = [world.send("a", 300_000, wait=0.2) for _ in range(12)]
    world.run(A_WHILE)
    assert {world.who_has(call.payload) for call in calls} == {"ab"}


def a_slow_member_outlives_an_origin_that_has_restarted_often(urgent=False):
    world, calls = _with_a_slow_member(share=SHARE, limits=replace(Limits(), history_bytes=3 * SHARE)), []
    world.slow_down("ab", "c", SLOW // 16)
    for _ in range(24):
        world.restart("a")
        calls.append(world.send("a", SHARE // 2, urgent=urgent, wait=4))
    world.crash("a")
    for _ in range(4):
        world.send("b", SHARE // 4, wait=0.5)
    world.run(30 * A_WHILE)
    kept = {call.payload for call in calls} & {*payloads(world, "b")}
    assert len(kept) > 4 and not world.missed("c") and kept <= {*payloads(world, "c")}


@patch.object(Pulling, "is_fetching", True)
def a_full_member_claims_no_progress_to_origins_of_an_earlier_release():
    world = World.running("crash-3")
    shrink_disk(world, "c", (8 << 20) - RESERVE_BYTES)
    world.run(A_WHILE)
    peers = world["a"].machine.context.connected()
    assert {peer.name: peer.standing.is_fetching for peer in peers if peer.link} == {"b": True, "c": False}


def a_slow_member_at_the_historys_end_misses_no_more_through_many_restarts():
    """The origin's estimates leave no room to spare, so only keeping what c lacks can save it."""
    world, calls = _with_a_slow_member(**CRAMPED), []
    world.slow_down("ab", "c", SLOW // 8)
    world.crash("c")
    world.run(A_WHILE)
    for _ in range(12):
        world.send("a", SHARE // 4, wait=0.1)
    world.start("c")
    world.run(1)
    for _ in range(20):
        world.restart("a")
        calls.append(world.send("a", 9 * SHARE // 10, wait=3.5))
        assert world["a"].machine.history.kept < 3 * SHARE
    world.run(30 * A_WHILE)
    accepted = {call.payload for call in calls if call.id}
    assert len(accepted) > 3 and len(world.missed("c")) == 1 and accepted <= {*payloads(world, "c")}
    world.rest()
