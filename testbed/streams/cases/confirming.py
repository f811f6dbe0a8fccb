"""What `confirmed` promises, and what it waits for."""

from testbed.streams.cases.stage import A_WHILE, all_data, is_confirmed
from testbed.streams.designs import MAJORITY, RELAYED_TWICE
from testbed.streams.tap import is_data, is_offer, is_vote
from testbed.streams.world import World


def a_restart_beside_two_dead():
    """It delivers, names the absent, and confirms once it is attested."""
    world = World.running("three-crashes-7")
    world.kill("fg")
    world.restart("a")
    alarm = world.send("a", wait=2 * A_WHILE)
    assert world.who_has(alarm.payload) == "abcde" and not is_confirmed(world, alarm)
    world.rest()
    assert world["a"].run.attested[0] <= alarm.confirmed_at < world.now


def a_member_that_kept_running_confirms_beside_three_dead():
    world = World.running("three-crashes-7")
    world.run(2 * A_WHILE)
    world.kill("efg")
    call = world.send("a", confirm=True, wait=1)
    assert is_confirmed(world, call)
    world.rest()


def half_of_a_pair_delivers_and_does_not_confirm():
    world = World.running("pair")
    world.send("a", wait=1)
    world.crash("b")
    world.restart("a")
    call = world.send("a", wait=A_WHILE)
    world["a"].attest()
    world.run(A_WHILE)
    assert world.who_has(call.payload) == "a" and not is_confirmed(world, call)
    world.rest()


def a_lone_decision_and_then_all_restart():
    """Under `uniform`, only the origin has had enough votes. It dies, and the others lose their memory."""
    world = World.running("uniform-7", source=MAJORITY)
    world.send("a", wait=1)
    world.drop(lambda sender, receiver, message: is_data(message) and "a" not in (sender, receiver))
    call = world.send("a", wait=0.01)
    assert world.who_has(call.payload) == "a"
    world.kill("a")
    world.restart("bcdefg")
    world.rest()


def a_vote_is_no_receipt_for_a_body_that_has_not_come():
    """Under `uniform`, the origin would deliver on those votes, and the file would die with it."""
    world = World.running("uniform-3")
    world.drop(lambda _sender, _receiver, message: is_offer(message))
    call = world.send("a", 3000, wait=1)
    assert call.id
    world.kill("a")
    world.rest()


def written_off_members_are_not_waited_for():
    """Three of seven are dead. Two are gone, and the third keeps the old epoch open."""
    world = World.running("three-crashes-7")
    world.kill("efg")
    world.change("abcdhij", gone="fg")
    world.run(1)
    call = world.send("a", wait=A_WHILE)
    assert is_confirmed(world, call) and world["a"].health().closed == 1
    world.rest()


def the_only_holders_die():
    """Two of four are a quorum. The origin has only its own copy of what they delivered."""
    world = World.running("two-crashes-4", source=RELAYED_TWICE)
    world.send("a", wait=1)
    world.drop(lambda _, receiver, message: receiver in "ad" and is_data(message))
    call = world.send("a", wait=A_WHILE)
    assert {*"bc"} <= {*world.who_has(call.payload)}
    world.kill("bc")
    world.rest()


def power_fails_everywhere_with_three_dead():
    world = World.running("three-crashes-7")
    world.send("a", wait=1)
    world.split("abcd", "efg")
    call = world.send("a", confirm=True, wait=1)
    assert is_confirmed(world, call)
    world.kill("abc")
    world.restart("defg")
    world.rest()


def the_first_alarm_outruns_the_statuses():
    """After a start, the votes reach the peers before their statuses reach each other, as on sparse links."""
    world = World.running("two-liars-7")
    for sender in "bcdefg":
        for receiver in "bcdefg":
            world.network.route(world[sender], world[receiver]).latency = 0.2
    world.restart("a")
    world.drop(lambda _sender, _receiver, message: is_offer(message))
    alarm = world.send("a", urgent=True, wait=1.5)
    assert world.who_has(alarm.payload) == "abcdefg"
    world.rest()


def an_alarm_passes_files_on_slow_links():
    world = World.running("liar-4")
    world.send("a", wait=1)
    world.slow_down("a", "bcd", 100_000)
    files = [world.send("a", 200_000) for _ in range(4)]
    world.run(0.5)
    alarm = world.send("a", urgent=True, wait=1)
    assert world.who_has(alarm.payload) == "abcd" and "b" not in world.who_has(files[-1].payload)
    world.rest()


def an_alarm_passes_a_stuck_ordinary_lane():
    world = World.running("liar-4")
    tap = world.tap
    world.drop(lambda _sender, _receiver, message: is_vote(message) and not tap.header_of(message).urgent)
    stuck = [world.send("a", wait=0.01) for _ in range(100)]
    alarm = world.send("a", urgent=True, confirm=True, wait=1)
    assert is_confirmed(world, alarm) and not world.who_has(stuck[0].payload)
    world.rest()


def a_verdict_outlives_a_restart():
    for design in "pair", "liar-4":
        world = World.running(design)
        world.drop(all_data)
        call = world.send("a", wait=1)
        world.restart("a")
        world.rest()
        assert is_confirmed(world, call)


def attest_outlasts_a_stream_that_is_opened_for_a_blank_folder():
    """All are connected when f shows its folder, so a gives up its stream. d and e have fallen silent."""
    world = World.running("mixed-6")
    world["a"].attest()
    world.run(1)
    world.drop(lambda sender, receiver, _: sender in "de" and receiver == "a")
    world.restore("f")
    world.run(1)
    world.crash("de")
    world["f"].attest()
    assert is_confirmed(world, world.send("a", confirm=True, wait=A_WHILE))
