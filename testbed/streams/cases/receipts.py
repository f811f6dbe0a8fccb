"""A command is a `delivery` once, through its reader's restarts and restores."""

from itertools import product

from msgspec.structs import replace

from rbfoundry.controller.streams import wire
from testbed.streams import lies
from testbed.streams.cases.stage import A_WHILE, data_to, kinds, send_command, set_moods
from testbed.streams.designs import EAGER
from testbed.streams.judge.record import DELIVERY, REPLAYED
from testbed.streams.world import World


def _is_new_after(world, meanwhile=lambda: None, start=World.start):
    """The command is sent while b is down."""
    reader = world.add_reader("b", "bridge")
    world.crash("b")
    world.run(1)
    command = send_command(world)
    meanwhile()
    start(world, "b")
    world.run(A_WHILE)
    return kinds(reader, command) == [DELIVERY]


def a_command_that_was_sent_while_a_member_was_down_is_new():
    for name, start in product(("pair", "three-crashes-7", "two-liars-7"), (World.start, World.restore)):
        assert _is_new_after(World.running(name), start=start)


def a_command_that_was_sent_during_a_restart_is_new_beside_faults():
    for name in "three-crashes-7", "two-liars-7":
        for fault, labels in (World.kill, "a"), (World.kill, "ag"), (World.restart, "acdefg"):
            world = World.running(name)
            assert _is_new_after(world, lambda: fault(world, labels))  # noqa: B023


def a_command_is_new_though_connections_have_lingered_or_ended_before_their_first_word():
    world = World.running("crash-4")
    reader = world.add_reader("b", "bridge")
    world.stall("acd", "b")
    command = send_command(world, wait=0.1)
    world.crash("b")
    world.mend()
    world["c"].machine.connect(world["b"].key.public)
    world["c"].machine.disconnect(world["b"].key.public)
    world.start("b")
    world.run(A_WHILE)
    assert kinds(reader, command) == [DELIVERY]


def a_command_is_new_though_its_witnesses_answer_after_it_has_come():
    world = World.running("three-crashes-7")

    def start_beside_a_quorum(world, label):
        world.split("acdefg", "abcd")
        world.start(label)
        world.run(1.5)
        world.mend()

    assert _is_new_after(world, start=start_beside_a_quorum)


def a_command_that_was_sent_during_a_renewal_of_keys_is_new():
    world = World.running("liar-4")
    assert _is_new_after(world, start=lambda world, label: world.renew(label))


def a_liar_cannot_raise_a_receipt():
    world = World.running("liar-4", liars="d")

    def raising(liar, message):
        if type(message) is wire.Kept and message.receipt:
            far = wire.Place(wire.Order(1, 99, b""), 0)
            return replace(message, receipt=replace(message.receipt, places=[("a", True, far)]))
        return lies.true(liar, message)

    set_moods(world, raising)
    assert _is_new_after(world)


def _lose_a_run(world, *sides):
    """b hands a command over while the network is split, and stops. Returns what a restore needs."""
    reader, image = world.add_reader("b", "bridge"), world["b"].backup()
    world.split(*sides)
    world.run(1)
    command = send_command(world)
    world.crash("b")
    return image, lambda: kinds(reader, command)


def a_command_that_a_lost_run_has_had_is_not_new():
    for name, is_emptied in product(("crash-4", "liar-4"), (False, True)):
        world = World.running(name)
        image, had = _lose_a_run(world, "abcd")
        world.restore("b", None if is_emptied else image)
        world.rest()
        assert had() == [DELIVERY, REPLAYED]


def a_command_waits_until_a_quorum_has_its_receipt():
    world = World.running("three-crashes-7", source=EAGER)
    image, had = _lose_a_run(world, "acdefg", "ab")
    world.split("acdefg", "bcdefg")
    world.restore("b", image)
    world.run(A_WHILE)
    assert had() == [DELIVERY]


def a_command_is_not_new_while_all_that_have_its_receipt_are_unheard():
    world = World.running("three-crashes-7", source=EAGER)
    image, had = _lose_a_run(world, "acdefg", "abcd")
    world.split("acdefg", "befg")
    world.restore("b", image)
    world.run(A_WHILE)
    assert had() == [DELIVERY, REPLAYED]


def witnesses_on_images_do_not_make_a_command_new():
    world = World.running("three-crashes-7", source=EAGER)
    images = {label: world[label].backup() for label in "cd"}
    images["b"], had = _lose_a_run(world, "acdefg", "abcd")
    world.split("acdefg", "bcdefg")
    for label, image in images.items():
        world.restore(label, image)
    world.run(A_WHILE)
    assert had() == [DELIVERY, REPLAYED]


def a_member_that_is_written_off_while_it_runs_carries_out_no_command_alone():
    world = World.running("crash-4")
    world.cut("d")
    world.change("abc", "crash-3", gone="d")
    world.run(A_WHILE)
    command = send_command(world, "d", wait=A_WHILE)
    world.mend()
    world.run(A_WHILE)
    assert command.id and not world.who_has(command.payload)


def half_of_a_pair_hands_a_command_over_alone_and_once():
    world = World.running("pair")
    world.drop(lambda sender, _receiver, _message: sender == "b")
    image, had = _lose_a_run(world, "ab")
    world.mend()
    world.restore("b", image)
    world.rest()
    assert had() == [DELIVERY, REPLAYED]


def a_command_that_an_earlier_release_has_handed_over_is_not_new():
    """b is upgraded on an empty folder, or loses its folder after the upgrade."""
    for restarts_first in False, True:
        world = World()
        world.certify("abcd", "liar-4")
        world.start("abcd")
        receipts = world["b"].machine.receipts
        receipts.advance, receipts.is_saved = lambda *_: None, lambda *_: True
        world.rest()
        _, had = _lose_a_run(world, "abcd")
        if restarts_first:
            world.start("b")
            world.run(A_WHILE)
        world.restore("b")
        world.rest()
        assert had() == [DELIVERY, REPLAYED]


def a_position_that_was_restored_with_its_folder_repeats_no_command():
    """The folder is seen to be a copy, or the peers show that it has run since, or that it has had more."""
    for is_copy, restarts in (True, False), (False, True), (False, False):
        world = World.running("crash-4")
        keeper = world.add_reader("b")
        send_command(world)
        backup, position = world["b"].backup(), keeper._position
        if restarts:
            world.restart("b")
            world.run(1)
        command = send_command(world)
        world.crash("b")
        keeper._position = position
        world.restore("b", backup, is_copy=is_copy)
        world.run(A_WHILE)
        assert kinds(keeper, command) == [DELIVERY, REPLAYED]
        assert kinds(keeper, send_command(world)) == [DELIVERY]


def an_old_receipt_that_names_a_removed_origin_is_no_sign_of_a_restore():
    """c has been cut off since b dropped e from its receipt."""
    world = World.running("liar-5")
    keeper = world.add_reader("b")
    send_command(world, "e")
    world.change("abcd", "liar-4")
    world.rest()
    world.cut("b", "c")
    keeper.paused = True
    command = send_command(world)
    world.restart("b")
    world.mend()
    world.run(1)
    world.rest()
    assert kinds(keeper, command) == [DELIVERY]


def half_of_a_pair_whose_count_has_outrun_its_receipt_repeats_no_command():
    world = World.running("pair")
    reader = world.add_reader("b", "bridge")
    world.drop(lambda _sender, _receiver, message: type(message) is wire.Deposited)
    commands = [send_command(world, wait=0.1) for _ in range(2)]
    world.run(A_WHILE)
    world.crash("b")
    world.drop(None)
    world.restore("b")
    world.rest()
    assert all(kinds(reader, command) == [DELIVERY, REPLAYED] for command in commands)


def a_replaced_device_does_not_overwrite_its_successors_receipt():
    world = World.running("crash-4")
    send_command(world)
    world.crash("b")
    world.change(["a", "b2", "c", "d"])
    world.run(A_WHILE)
    reader = world.add_reader("b2", "bridge")
    command = send_command(world)
    world.rest()
    world.restore("b2")
    world.rest()
    assert kinds(reader, command) == [DELIVERY, REPLAYED]


def a_receipt_says_nothing_of_a_release_that_was_put_back():
    world = World.running("crash-4")
    world.restart("b")
    machine = world["b"].machine
    machine.receipts.advance, machine.receipts.is_saved = lambda *_: None, lambda *_: True
    machine.statuses.restate = lambda *_: None
    machine.statuses._standing = wire.Standing(1, 1, ((1, world.files.bundle.digest),), started=True)
    world.run(1)
    _, had = _lose_a_run(world, "abcd")
    world.restore("b")
    world.rest()
    assert had() == [DELIVERY, REPLAYED]


def what_a_member_has_handed_over_alone_is_not_new_after_the_closing():
    world = World.running("two-crashes-3")
    world.drop(lambda sender, _receiver, _message: sender == "b")
    _, had = _lose_a_run(world, "abc")
    world.drop(data_to("b"))
    world.change(name="crash-3")
    world.restore("b")
    world.give_files("b")
    world.run(1)
    assert world["b"].health().closed == 2
    world.rest()
    assert had() == [DELIVERY, REPLAYED]


def copies_that_have_recovered_beside_an_absent_member_are_not_its_witnesses():
    world = World.running("crash-4")
    copies = {label: world[label].backup() for label in "ac"}
    image, had = _lose_a_run(world, "abc", "acd")
    world.mend()
    for label, copy in copies.items():
        world.restore(label, copy, is_copy=True)
        world.run(2 * A_WHILE)
        assert world[label].health().states[label] == "up"
    world.restore("b", image)
    world.run(A_WHILE)
    assert had() == [DELIVERY, REPLAYED]


def a_command_is_new_though_its_epoch_has_closed_without_one_member():
    """b owes nothing, so it drains before it has fetched the command."""

    def start_after_a_change(world, label):
        world.kill("g")
        world.change("abcdefh", gone="g", via="a")
        world.run(A_WHILE)
        world.drop(data_to(label))
        world.start(label)
        world.run(1)
        assert world[label].health().closed == 2
        world.drop(None)

    for name in "two-liars-7", "three-crashes-7":
        assert _is_new_after(World.running(name), start=start_after_a_change)


def a_closed_epochs_command_is_not_new_while_those_with_its_receipt_may_all_have_failed():
    """Only e, f and g have b's receipt. Two are removed, and e loses its folder together with b."""
    world = World.running("three-crashes-7", source=EAGER)
    _, had = _lose_a_run(world, "acdefg", "befg")
    world.split("acdefg", "abcde")
    world.restore("e")
    world.change("abcde", "two-crashes-5", via="a")
    world.drop(data_to("b"))
    world.restore("b")
    world.run(A_WHILE)
    assert world["b"].health().closed == 2
    world.run(A_WHILE)
    world.restore("b")
    world.rest()
    assert had() == [DELIVERY, REPLAYED]


def a_liar_that_shows_a_members_own_old_stream_replays_nothing():
    """b has deleted that stream at a closing, and has since forgotten the start that opened it."""
    world = World.running("liar-4", liars="d")
    keeper, old = world.add_reader("b"), world["b"].machine.opening.stream.signed
    for _ in range(33):
        world.restart("b")
        world.run(0.2)
    world.change()
    world.rest()
    send_command(world)
    keeper.paused = True
    command = send_command(world)
    world.restart("b")
    world.run(1)
    world["d"].say("b", wire.Listed(old))
    world.run(1)
    world.rest()
    assert kinds(keeper, command) == [DELIVERY]
