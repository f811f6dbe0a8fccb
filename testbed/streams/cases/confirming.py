"""What `confirmed` promises, and what it waits for."""

from rbfoundry.controller.streams import wire
from testbed.streams import lies
from testbed.streams.cases.stage import (
    A_WHILE,
    SHARE,
    all_data,
    feign_a_blank_folder,
    is_confirmed,
    set_moods,
)
from testbed.streams.designs import EAGER, MAJORITY, RELAYED_TWICE, Design, mixed
from testbed.streams.tap import is_data, is_offer, is_vote
from testbed.streams.world import World


def a_restart_beside_two_dead():
    """It delivers, names the absent, and confirms once it is attested."""
    world = World.running("three-crashes-7")
    world.kill("fg")
    world.restart("a")
    alarm = world.send("a", urgent=True, wait=2 * A_WHILE)
    assert world.who_has(alarm.payload) == "abcde" and not is_confirmed(world, alarm)
    world.rest()
    assert world["a"].run.attested[0] <= alarm.confirmed_at < world.now


def _change_beside_a_second_copy():
    """Only a knows that b's copy has confirmed a broadcast. It is down while d takes its place."""
    world = World.running("pair")
    world.send("b", confirm=True, wait=1)
    world.cut("b", "a")
    twin = world.start_twin("b")
    world.run(1)
    assert is_confirmed(world, world.send(twin, confirm=True, wait=1))
    world.crash("a")
    twin.crash()
    call = world.send("b", confirm=True, wait=1)
    world.change("bd", via="b")
    world.run(A_WHILE)
    assert world.who_has(call.payload) == "bd"
    return world, call


def a_new_epoch_does_not_confirm_what_a_second_copy_has_outranked_in_the_old():
    world, call = _change_beside_a_second_copy()
    assert not is_confirmed(world, call)
    assert any(warning.endswith(": a") for warning in world["b"].health().warnings)


def a_closing_in_the_files_does_not_confirm_what_a_second_copy_has_outranked():
    """The first folder still has d's count from before d was handed the copy's broadcast."""
    world, call = _change_beside_a_second_copy()
    world.cut("b")
    world.twins["b"].start()
    world.start("a")
    world.run(A_WHILE)
    assert world["d"].health().closed == 2
    world["b"].give_files(world.files._replace(drained=tuple(world["d"].machine.drained)))
    world.run(A_WHILE)
    assert world["b"].health().closed == 2 and not is_confirmed(world, call)


def a_batch_of_a_closed_epoch_does_not_wait_for_a_strong_set_of_later_ones():
    """Its origin c hears only d until the closing. It is then removed, while the new member e is down."""
    world = World.running("crash-3")
    world.send("c", confirm=True, wait=1)
    world.drop(lambda sender, receiver, _: receiver == "c" and sender in "ab")
    call = world.send("c", confirm=True, wait=1)
    world.change("acd")
    world.run(A_WHILE)
    assert world["c"].health().closed == 2 and not is_confirmed(world, call)
    world.change("aef", via="a")
    world.rest(away="e")
    assert is_confirmed(world, call) and not call.run.attested


def attest_confirms_without_the_members_of_an_earlier_epoch():
    world = World.running("pair")
    world.send("b", confirm=True, wait=1)
    world.kill("a")
    call = world.send("b", confirm=True, wait=1)
    world.change("bd", via="b")
    world.run(A_WHILE)
    world["b"].attest()
    world.run(1)
    assert is_confirmed(world, call)


def attest_ends_with_the_change_that_removes_its_member():
    """Only a, c and d know that a later copy of b has confirmed a broadcast in a higher stream."""
    world = World.running("two-crashes-5", source=EAGER)
    world["b"].attest()
    world.send("b", confirm=True, wait=1)
    world.cut("be")
    twin = world.start_twin("b")
    world.cut([twin], "e")
    twin.attest()
    world.run(1)
    assert is_confirmed(world, world.send(twin, confirm=True, wait=1))
    twin.crash()
    call = world.send("b", confirm=True, wait=1)
    world.split("bexy", "acd")
    world.change("acexy", via="be")
    world.run(A_WHILE)
    assert world.who_has(call.payload) == "bexy" and not is_confirmed(world, call)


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
    assert world.who_has(call.payload) in ("", "a") and len(world.holders(call.payload)) == 7
    world.kill("a")
    world.restart("bcdefg")
    world.rest()


def a_vote_is_no_receipt_for_a_body_that_has_not_come():
    """The origin would decide on those votes, although nobody else has the file."""
    world = World.running("uniform-3")
    world.drop(lambda _sender, _receiver, message: is_offer(message))
    call = world.send("a", 3000, wait=1)
    assert world.tap.voters(bytes.fromhex(call.id[:64])) == "a"
    world.kill("a")
    world.rest()


def written_off_members_are_not_waited_for():
    """Three of seven leave. Two are gone, and the third owes a batch, which keeps the old epoch open."""
    world = World.running("three-crashes-7")
    world.kill("fg")
    world.drop(lambda sender, _, message: sender == "e" and is_data(message))
    world.send("e", wait=1)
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


def health_names_whom_a_confirmation_waits_for_beside_a_liar_and_a_new_start():
    """No strong set answers c, so it is no holder. The liar looks like one to b, and holds nothing."""
    world = World.running("mixed-6", liars="d")
    assert is_confirmed(world, world.send("b", wait=A_WHILE))
    world.kill("f")
    set_moods(world, lies.idle, c=lies.mute, b=lies.denying)
    world.restart("c")
    world.run(A_WHILE)
    call = world.send("b", wait=3 * A_WHILE)
    assert world.who_has(call.payload) == "abce" and not is_confirmed(world, call)
    assert any(warning.endswith("c, d, f") for warning in world["b"].health().warnings)


def two_liars_do_not_make_a_running_origin_wait_for_an_attestation():
    """Three faults of nine. The six that are left can confirm in a stream that is ranked, but rank none."""
    world = World()
    world.design = Design(9, ("byzantine:2,crash:1",), (mixed(9, 2, 1),))
    world.certify("abcdefghi")
    for label in "hi":
        world.corrupt(label)
    world.rest()
    assert is_confirmed(world, world.send("a", wait=A_WHILE))
    world.kill("g")
    world.run(A_WHILE)
    world.drop(lambda sender, _, message: sender in "hi" and type(message) is wire.Listed)
    feign_a_blank_folder(world, world["h"])
    set_moods(world, lies.mute)
    alarm = world.send("a", urgent=True, wait=3 * A_WHILE)
    assert world.who_has(alarm.payload) == "abcdef"
    assert is_confirmed(world, alarm)


def the_last_alarm_of_a_removed_member_is_confirmed_if_every_member_has_it():
    """After a's restart, c is away until a has drained."""
    world = World.running("crash-3")
    world.send("a", wait=1)
    world.split("abd", "c")
    world.restart("a")
    alarm = world.send("a", urgent=True, wait=A_WHILE)
    world.change("bcd")
    world.run(A_WHILE)
    world.split("bcd", "a")
    world.run(A_WHILE)
    world.mend()
    world.run(3 * A_WHILE)
    assert world.who_has(alarm.payload) == "abcd" and world["a"].run.exited
    assert is_confirmed(world, alarm)


def a_removed_member_that_a_liar_keeps_unranked_drains_once_it_is_attested():
    """With the liar, the peers in reach would be enough to rank its stream. They never will."""
    world = World.running("mixed-6", liars="f")
    world.crash("e")
    set_moods(world, lies.true, a=lies.unfinished)
    world.restart("a")
    alarm = world.send("a", urgent=True, wait=A_WHILE)
    world.change("bcdfgh", via="b")
    world.kill("h")
    world.run(A_WHILE)
    world.start("e")
    world.run(6 * A_WHILE)
    assert any(
        "until it is attested" in each and "h" in each.split() for each in world["a"].health().warnings
    )
    world["a"].attest()
    world.run(A_WHILE)
    assert world["b"].health().closed == 2 and is_confirmed(world, alarm)


def new_starts_do_not_let_an_origin_outrun_its_confirmations():
    """Beside the dead g, the restarted e and f count as no holders. So the slow d is needed."""
    world = World.running("three-crashes-7", share=SHARE)
    world.kill("g")
    world.restart("ef")
    world.send("a", wait=A_WHILE)
    world.slow_down("abcef", "d", 2 * world.limits.progress_bytes)
    calls = [world.send("a", SHARE // 5, wait=0.01) for _ in range(30)]
    world.run(A_WHILE)
    assert all(is_confirmed(world, call) for call in calls)
