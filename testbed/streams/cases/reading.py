"""What readers see across restarts and restores."""

from testbed.streams.cases.stage import A_WHILE, kinds, send_command
from testbed.streams.designs import EAGER, mixed
from testbed.streams.judge.record import DELIVERY, EXPIRED, REPLAYED
from testbed.streams.world import World


def _readers(world, label):
    return [world.add_reader(label, name) for name in (None, "default")]


def an_unnoticed_restore_does_not_repeat_a_command():
    for design in "pair", "crash-3", "liar-4":
        world = World.running(design)
        readers = _readers(world, "b")
        world.send("a")
        world.rest()
        image = world["b"].backup()
        command = world.send("a")
        world.rest()
        world.restore("b", image)
        world.rest()
        fresh = world.send("a")
        world.rest()
        for reader in readers:
            assert kinds(reader, command) == [DELIVERY, REPLAYED] and kinds(reader, fresh) == [DELIVERY]


def a_restore_does_not_repeat_what_a_lost_folder_sent():
    """The origin is restored too, and meets the reader's member with a lower stream than the command's."""
    world = World.running("two-crashes-5")
    readers = _readers(world, "b")
    images = {label: world[label].backup() for label in "ab"}
    world.split("abd", "ce")
    for _ in range(3):
        world.restart("a")
        command = world.send("a", urgent=True, wait=A_WHILE)
    world.split("abc")
    for label, image in images.items():
        world.restore(label, image)
    world.send("a", urgent=True, wait=A_WHILE)
    world.rest()
    assert all(kinds(reader, command) == [DELIVERY, REPLAYED] for reader in readers)


def a_restore_does_not_repeat_what_a_second_copy_sent():
    """The restored member meets the copy with the lower stream first."""
    world = World.running("crash-3")
    readers = _readers(world, "b")
    world.send("a", wait=A_WHILE)
    image = world["b"].backup()
    world.cut("a")
    twin = world.start_twin("a", world["a"].backup())
    command = world.send(twin, wait=A_WHILE)
    world.end_twin("a")
    world.restore("b", image)
    world.mend()
    world.split("ab")
    world.run(A_WHILE)
    world.mend()
    world.run(A_WHILE)
    world.judge()
    assert all(kinds(reader, command) == [DELIVERY, REPLAYED] for reader in readers)


def a_reader_with_a_position_gets_what_it_slept_through_as_new():
    world = World.running("crash-3")
    keeper = world.add_reader("b")
    world.send("a")
    world.rest()
    world.crash("b")
    command = world.send("a", wait=1)
    world.restart("a")
    later = world.send("a", wait=1)
    world.rest()
    assert kinds(keeper, command) == kinds(keeper, later) == [DELIVERY]


def the_first_broadcast_after_an_origins_restart_is_new():
    """The reader's member has forgotten the origin, and has never met this run of it."""
    world = World.running("crash-3")
    readers = _readers(world, "b")
    world.send("a", wait=1)
    world.restore("b")
    world.rest()
    world.restart("a")
    call = world.send("a")
    world.rest()
    assert all(kinds(reader, call) == [DELIVERY] for reader in readers)


def an_alarm_from_a_restart_beside_a_dead_member_is_new():
    """The origin signs it before it has met the reader's member again, which has kept running."""
    world = World.running("two-crashes-3")
    world.kill("c")
    world.restart("ab")
    readers = _readers(world, "b")
    world.rest()
    world.restart("a")
    alarm = world.send("a", urgent=True)
    world.rest()
    assert all(kinds(reader, alarm) == [DELIVERY] for reader in readers)


def named_readers_keep_their_own_places():
    world = World.running("pair")
    quick, slow = world.add_reader("b", "quick"), world.add_reader("b", "slow")
    world.rest()
    slow.paused = True
    call = world.send("a", wait=1)
    world.restart("b")
    world.rest()
    assert kinds(quick, call) == [DELIVERY] and kinds(slow, call) == [REPLAYED]


def a_late_command_expires():
    world = World.running("crash-3")
    reader = world.add_reader("b")
    world.split("ac")
    call = world.send("a", lifetime=5, wait=A_WHILE)
    world.rest()
    assert kinds(reader, call) == [EXPIRED]


def an_origins_word_outlives_the_change_that_it_came_in():
    """c has it before it has a quorum of its epoch, and gets one only by entering the next."""
    world = World.running("liar-4")
    world.crash("c")
    world.change("bcde", "liar-4", via="b", source=mixed(4, 1, 0))  # c must fetch this protocol first.
    world.run(A_WHILE)
    world.split("bce")
    world.start("c")
    reader = world.add_reader("c")
    world.run(A_WHILE)
    world["e"].machine.meetings.heard_of = lambda _: set()  # Release 0.8.0 names none in a batch.
    call = world.send("e", wait=A_WHILE)
    assert kinds(reader, call) == [DELIVERY]


def a_command_is_new_though_an_honest_set_has_it_when_it_first_answers():
    """g has restarted and reached only the origin. f is dead."""
    world = World.running("two-liars-7")
    world.kill("f")
    world.split("abcde", "ag")
    world.restart("g")
    reader = world.add_reader("g", "bridge")
    world.run(A_WHILE)
    calls = [send_command(world), world.send("a", wait=1)]
    world.rest()
    assert all(kinds(reader, call) == [DELIVERY] for call in calls)


def a_command_is_new_to_a_start_that_cannot_reach_its_origin():
    for is_emptied in False, True:
        world = World.running("crash-4", source=EAGER)
        world.cut("a", "d")
        world.restart("d")
        reader = world.add_reader("d", "bridge")
        if is_emptied:
            world.restore("a")
        world.run(A_WHILE)
        calls = [send_command(world), send_command(world), world.send("a", wait=1)]
        assert all(kinds(reader, call) == [DELIVERY] for call in calls)


def a_command_is_new_to_members_that_are_cut_off_from_all_when_its_origin_starts():
    """The origin has lost its folder, or was down when they started."""
    for is_emptied in False, True:
        world = World.running("two-liars-7")
        if not is_emptied:
            world.crash("a")
        world.restart("fg")
        reader = world.add_reader("g", "bridge")
        world.run(A_WHILE)
        world.split("abcde", "fg")
        world.restore("a") if is_emptied else world.start("a")
        world.run(A_WHILE)
        calls = [send_command(world), world.send("a", wait=1)]
        world.rest()
        assert all(kinds(reader, call) == [DELIVERY] for call in calls)


def a_new_key_leaves_its_names_unread_commands_as_they_were():
    world = World.running("crash-4")
    keeper = world.add_reader("b")
    keeper.paused = True
    command = send_command(world)
    world.renew("a")
    world.rest()
    assert kinds(keeper, command) == [DELIVERY]
