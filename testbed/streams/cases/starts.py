"""No start is trusted: what waits for a strong set, and the alarms that never do."""

from dataclasses import replace

from rbfoundry.controller.config import Limits
from rbfoundry.controller.streams import wire
from testbed.streams.cases.stage import (
    A_WHILE,
    all_data,
    data_of,
    data_to,
    idle_and_denying,
    is_confirmed,
    is_ready,
    payloads,
)
from testbed.streams.designs import EAGER, mixed
from testbed.streams.judge.record import DELIVERY
from testbed.streams.tap import is_offer
from testbed.streams.world import World

HOUR = 3600


def _command(world, origin, wait=1):
    return world.send(origin, urgent=True, lifetime=HOUR, confirm=True, wait=wait)


def _alarm(world, origin, wait=1):
    return world.send(origin, urgent=True, confirm=True, wait=wait)


def _carry_out(world, call):
    """The members whose programs act on it, by the manual's rule for commands."""
    logs = {label: world[label].folder.log for label in world.correct()}
    return "".join(
        label
        for label, log in logs.items()
        if any(each.payload == call.payload and each.kind == DELIVERY and not each.late for each in log)
    )


def _restore_beside_strangers(name, before, after, restored="a", is_empty=False, source=None):
    """a confirms a command among the members `before`, loses it, and can then reach only those `after`."""
    world = World.running(name, source=source)
    images = {label: None if is_empty else world[label].backup() for label in restored}
    world.split(before, "".join(sorted({*world.roster} - {*before})))
    first = _command(world, "a", wait=A_WHILE)
    assert is_confirmed(world, first)
    world.crash(restored)
    world.split(after)
    for label, image in images.items():
        world.restore(label, image)
    return world, first


def _next_command_waits(*stage, **options):
    world, first = _restore_beside_strangers(*stage, **options)
    second = _command(world, "a", wait=2 * A_WHILE)
    assert not second.id and any("only urgent" in each for each in world["a"].health().warnings)
    world.rest()
    assert {*stage[2]} - {*stage[1]} <= {*_carry_out(world, first)} and is_confirmed(world, second)


def an_image_sends_no_command_beside_those_that_lack_its_last():
    _next_command_waits("three-crashes-7", "abcd", "aefg")


def an_empty_folder_sends_no_command_beside_those_that_lack_its_last():
    _next_command_waits("three-crashes-7", "abcd", "aefg", is_empty=True)


def three_images_send_no_command_beside_six_of_seven():
    _next_command_waits("three-crashes-7", "abcd", "abcefg", restored="abc")


def an_image_follows_a_command_that_no_honest_set_in_reach_shows():
    """A quorum is a strong set here, and only d and e have the command."""
    _next_command_waits("two-liars-7", "abcde", "adefg")


def an_ordinary_broadcast_waits_like_a_command():
    world = World.running("three-crashes-7")
    world.kill("g")
    world.restart("a")
    assert not world.send("a", wait=A_WHILE).id
    world.rest()


def an_early_alarm_makes_no_command_late():
    world, command = _restore_beside_strangers("three-crashes-7", "abcd", "aefg", source=EAGER)
    alarm = _alarm(world, "a", wait=A_WHILE)
    assert world.who_has(alarm.payload) == "aefg" and not is_confirmed(world, alarm)
    world.rest()
    versions = world.record.versions()
    assert versions[command.payload] < versions[alarm.payload] and {*"efg"} <= {*_carry_out(world, command)}


def a_command_follows_one_that_an_early_alarm_has_not():
    """The alarm's stream lies between the two commands, and names nothing of the first."""
    world, first = _restore_beside_strangers("three-crashes-7", "abcd", "aefg", source=EAGER)
    assert _alarm(world, "a").id
    is_first = data_of(world, world.tap.stream_of(first))
    world.mend()
    world.drop(lambda sender, receiver, message: receiver in "efg" and is_first(sender, receiver, message))
    world.restore("a")
    world.run(A_WHILE)
    second = _command(world, "a")
    header = world.tap.headers[bytes.fromhex(second.id[:64])]
    assert world.tap.stream_of(first) in [after.order.id for after in header.afters]
    world.rest()
    assert {*"efg"} <= {*_carry_out(world, first)}


def a_command_follows_the_past_that_came_after_its_streams_first_alarm():
    world, first = _restore_beside_strangers("three-crashes-7", "abcd", "aefg", source=EAGER)
    assert _alarm(world, "a").id
    world.rest()
    header = world.tap.headers[bytes.fromhex(_command(world, "a").id[:64])]
    assert world.tap.stream_of(first) in [after.order.id for after in header.afters]


def an_alarm_passes_the_commands_that_wait():
    """They fill the lane's window, and more wait for room in it."""
    world = World.running("three-crashes-7", limits=replace(Limits(), window=4))
    world.kill("g")
    world.restart("a")
    setting, commands = world.send("a"), [_command(world, "a", wait=0.1) for _ in range(10)]
    alarm = _alarm(world, "a", wait=0.1)
    later = _command(world, "a")
    assert world.who_has(alarm.payload) == "abcdef"
    assert all(command.refused_at <= world.now for command in commands)
    assert not (setting.id or later.id) and min(setting.refused_at, later.refused_at) > world.now
    world.rest()
    assert is_confirmed(world, setting) and is_confirmed(world, later)


def an_early_alarm_is_told_that_it_is_outranked():
    world = World.running("three-crashes-7")
    image = world["a"].backup()
    world.split("abcd", "efg")
    for _ in range(2):
        world.restart("a")
        assert _alarm(world, "a").id
    world.split("aefg")
    world.restore("a", image)
    alarm = _alarm(world, "a")
    assert alarm.id
    world.rest()
    assert alarm.unconfirmed_at <= world.now


def an_early_alarm_is_not_confirmed_before_its_past_has_come():
    world = World.running("crash-3", source=EAGER)
    image = world["a"].backup()
    first = _command(world, "a", wait=A_WHILE)
    is_first = data_of(world, world.tap.stream_of(first))
    world.drop(is_first)
    world.restore("a", image)
    alarm = _alarm(world, "a", wait=A_WHILE)
    assert world.who_has(alarm.payload) == "bc" and not is_confirmed(world, alarm)
    world.rest()
    assert is_confirmed(world, alarm)


def a_second_copy_sends_no_command_before_it_has_the_first_copys():
    """Its peers are connected to the first copy too, and the command is slow to reach it."""
    world = World.running("liar-4")
    first = _command(world, "a", wait=A_WHILE)
    is_first = data_of(world, world.tap.stream_of(first))
    world.cut("a")
    world.drop(is_first)
    twin = world.start_twin("a")
    world.cut("a")
    second = _command(world, twin, wait=A_WHILE)
    assert not second.id
    world.end_twin("a", keeps_it=True)
    world.rest()
    assert payloads(world, "a") == [first.payload, second.payload]


def a_running_member_waits_anew_once_a_second_copy_has_outranked_it():
    world = World.running("crash-4", source=EAGER)
    world.send("a", wait=1)
    world.cut("a")
    twin = world.start_twin("a", world["a"].backup())
    first = _command(world, twin)
    assert is_confirmed(world, first)
    world.end_twin("a")
    world.mend()
    world.drop(data_of(world, world.tap.stream_of(first)))
    world.run(A_WHILE)
    assert not _command(world, "a", wait=A_WHILE).id
    world.rest()


def a_second_copy_and_an_image_do_not_reverse_two_confirmed_broadcasts():
    """Two faults under crash:2. Only b could tell a's first folder of the copy, and it is put back."""
    world = World.running("two-crashes-5", source=EAGER)
    world.send("a", confirm=True, wait=1)
    image = world["b"].backup()
    world.cut("ae")
    twin = world.start_twin("a", world["a"].backup())
    world.cut([twin], "e")
    earlier = _alarm(world, twin, wait=A_WHILE)
    assert earlier.id and not is_confirmed(world, earlier)
    twin.crash()
    world.mend()
    world.cut("abe")
    world.restore("b", image)
    _alarm(world, "a", wait=A_WHILE)
    world.rest()


def lost_folders_confirm_nothing_until_a_strong_set_has_answered_them():
    """Beyond the model: all that could tell a of its second copy lose their folders at once."""
    world = World.running("three-crashes-7", source=EAGER)
    world.send("a", confirm=True, wait=1)
    world.cut("a")
    twin = world.start_twin("a")
    assert is_confirmed(world, world.send(twin, confirm=True, wait=A_WHILE))
    world.end_twin("a")
    world.crash("bcd")
    world.mend()
    world.split("abcd", "efg")
    for label in "bcd":
        world.restore(label)
    later = world.send("a", confirm=True, wait=2 * A_WHILE)
    assert world.who_has(later.payload) == "abcd" and not is_confirmed(world, later)
    assert any(each.endswith("heard more others: b, c, d") for each in world["a"].health().warnings)


def a_folder_that_only_the_origin_and_a_liar_knew_is_not_taken_for_a_new_members():
    """The emptied b lacks a broadcast that it had counted, and the liar f denies."""
    world = World()
    world.certify("abcdef", "mixed-6", source=mixed(6, 1, 1))
    liar = world.corrupt("f")
    world.start("acde")
    world.send("a", confirm=True, wait=A_WHILE)

    def is_lost(sender, receiver, message):
        is_withheld = receiver in "de" and (is_ready(message) or is_offer(message))
        return is_withheld or (sender == "b" and receiver in "cde")

    def hiding_b(name, message):
        is_of_b = type(message) is wire.Listed and message.stream.key == world["b"].key.public
        return None if is_of_b and (name != "b" or world.unrecovered) else message

    liar.set_bend(hiding_b)
    world.drop(is_lost)
    world.start("b")
    world.run(1)
    call = world.send("a", confirm=True, wait=A_WHILE)
    assert world.who_has(call.payload) == "abc" and not is_confirmed(world, call)
    world.crash("b")
    world.split("bcdef")
    liar.set_bend(lambda name, message: hiding_b(name, message) and idle_and_denying(liar, message))
    world.drop(lambda _sender, _receiver, message: is_ready(message))
    world.restore("b")
    world.run(A_WHILE)
    assert world["b"].health().states["b"] == "recovering"


def an_attested_start_still_fetches_what_its_peers_show():
    world = World.running("crash-3", source=EAGER)
    first = _command(world, "a", wait=A_WHILE)
    world.kill("c")
    world.drop(data_to("a"))
    world.restore("a")
    world["a"].attest()
    second = _command(world, "a", wait=A_WHILE)
    assert not second.id
    world.drop(None)
    world.run(A_WHILE)
    assert payloads(world, "a") == [first.payload, second.payload]


def a_first_start_sends_beside_a_quorum():
    world = World()
    world.certify("abcdefg", "three-crashes-7")
    world.start("abcd")
    assert world.who_has(_command(world, "a", wait=A_WHILE).payload) == "abcd"


def a_network_waits_for_more_members_than_two_placements_cover():
    """Four sites of three, of which one may be down beside a liar."""
    for away, waits in ("jkl", False), ("bjkl", True):
        world = World.running("mesh-12-outage")
        world.crash(away)
        world.restart("a")
        assert _alarm(world, "a", wait=A_WHILE).id and bool(_command(world, "a").id) != waits


def a_listing_is_followed_by_the_counts_that_would_wait_for_a_heartbeat():
    """A second copy may have confirmed a batch just now, and only that copy has been told."""
    world, told = World.running("crash-4", source=EAGER), []
    world.run(world.limits.timing.heartbeat - world.now % world.limits.timing.heartbeat + 0.1)
    stream = world.tap.stream_of(world.send("a", wait=0.1))

    def note(sender, receiver, message):
        if (sender, receiver) == ("b", "a") and type(message) is wire.Counts:
            told.append(message.stream)

    world.drop(note)
    opening = world["a"].machine.opening
    opening.stream, opening.is_listed, opening.is_wanted = None, False, True
    world["a"].machine.context.must_review = True
    world["a"].wake()
    world.run(0.1)
    assert told == [stream]


def a_listing_counts_only_once_the_peers_counts_have_followed_it():
    world = World.running("crash-3", source=EAGER)
    world.drop(lambda sender, _, message: sender == "c" and type(message) is wire.Counts)
    world.restart("a")
    assert not _command(world, "a", wait=A_WHILE).id and _alarm(world, "a").id


def a_new_key_of_an_old_name_has_no_first_start():
    world = World.running("three-crashes-7")
    world.kill("ag")
    world.change(["a2", *"bcdefg"], gone="a")
    assert _alarm(world, "a2", wait=A_WHILE).id and not _command(world, "a2").id
    assert world["a2"].health().states["a"] == "recovering"


def a_restart_amid_a_broadcast_stops_no_alarm_beside_dead_members():
    """All that run must vote in the open slot, which the next alarm follows."""
    world = World.running("two-liars-7")
    world.kill("fg")
    world.drop(all_data)
    first = _alarm(world, "a")
    world.restart("b")
    world.drop(None)
    second = _alarm(world, "a", wait=A_WHILE)
    assert world.who_has(first.payload) == world.who_has(second.payload) == "abcde"


def an_image_from_before_a_write_off_waits_for_the_new_epoch():
    """With b gone, a alone would be a strong set of the pair. The new epoch has confirmed without b."""
    world = World.running("pair")
    world.kill("b")
    image, first = world["a"].backup(), world.send("a", wait=1)
    world.change("acd", "crash-3", gone="b")
    world.rest()
    assert is_confirmed(world, first)
    world.cut("a")
    world.restore("a", image)
    second = world.send("a", wait=1)
    assert not second.id
    world.rest()
    assert is_confirmed(world, second)
