"""Keys that lie after they have left the group."""

from testbed.streams import lies
from testbed.streams.cases.stage import (
    A_WHILE,
    is_confirmed,
    set_moods,
)
from testbed.streams.tap import is_data
from testbed.streams.world import World


def _forge(world, label, names, stream):
    """The key shows its first epoch as open, and offers a rival for its old slot, and new batches."""
    liar = world[label]
    world.run(0.1)
    liar.pose_in(names, 1)
    for batch in liar.forge(stream), liar.forge(stream, 1), liar.forge(liar.open_stream(1, rank=9)):
        liar.offer(names, batch)
        liar.vote(names, batch, 0)
    world.run(A_WHILE)


def a_closed_epoch_forges_at_a_new_member():
    """The group has gone from crash:1 to byzantine:1, and closed that epoch. Only then does d lie."""
    world = World.running("crash-4")
    true = world.send("d", wait=1)
    world.change(name="liar-4")
    world.rest()
    assert world.closed == 2
    world.corrupt("d")
    set_moods(world, lies.mute)
    world.split("abcd", "de")
    world.change("abde", via="abc")
    _forge(world, "d", "e", world.tap.stream_of(true))
    world.rest()
    assert "e" in world.who_has(true.payload) and not any(map(world.who_has, world.record.lies))


def _retire_g():
    world = World.running("three-crashes-7")
    true = world.send("g", wait=1)
    world.change("abcdefh")
    world.rest()
    assert world["g"].run.exited and "g" in world.record.retired
    world.corrupt("g").hides_certificates = True
    set_moods(world, lies.mute)
    return world, world.tap.stream_of(true)


def a_retired_key_forges_at_a_new_member():
    """Under crash:3, where one member's word is enough, with the key of a device that left in good order."""
    world, stream = _retire_g()
    world.split("abcdefh", "gi")
    world.change("abcdehi")
    _forge(world, "g", "i", stream)
    world.rest()


def a_retired_key_forges_at_a_quorum_of_new_folders():
    """Three members are new, and a fourth has lost its folder. For a while they reach only each other."""
    world, stream = _retire_g()
    world.split("ghijk", "abcdef")
    world.change("abchijk", via="ah")
    world.restore("h")
    _forge(world, "g", "hijk", stream)
    world.rest()


def a_retired_key_forges_at_an_old_image():
    """The image has its old files, by which the key's epoch is open. Its other peers know better."""
    world = World.running("liar-4")
    true, image = world.send("d", wait=1), world["a"].backup()
    world.change("abce")
    world.rest()
    world.corrupt("d").hides_certificates = True
    world.split("ad", "bce")
    world.restore("a", image, old_files=True)
    _forge(world, "d", "a", world.tap.stream_of(true))
    world.unrecovered.clear()  # The image is a second fault in the old epoch, but no harm may come of it.
    world.rest()


def a_retired_key_and_an_old_image_are_no_quorum():
    """Under crash:3 one member's word is enough, but only in an epoch that a quorum shows as open."""
    world = World.running("three-crashes-7")
    image = world["a"].backup()
    world.change("abcdefh")
    world.rest()
    world.corrupt("g").hides_certificates = True
    set_moods(world, lies.mute)
    world.split("ag")
    world.restore("a", image, old_files=True)
    stream = world["g"].open_stream(1)
    _forge(world, "g", "a", stream)
    assert "a" in world["g"].links and not any(map(world.who_has, world.record.lies))


def a_gone_key_forges_at_a_member_that_was_down():
    """The member has missed the change, and has the new files when it starts. The stolen key is quickest."""
    world = World.running("liar-4")
    world.crash("c")
    world.corrupt("d")
    world.change("abce", gone="d")
    world.run(A_WHILE)
    world.give_files("c")
    world.split("cd", "abe")
    world.start("c")
    _forge(world, "d", "c", world["d"].open_stream(1))
    world.rest()
    assert not any(map(world.who_has, world.record.lies))


def a_removed_liar_does_not_hold_up_its_successor():
    """It claims a slot of its own that it never serves, and a stream that follows a slot that never comes."""
    world = World.running("liar-4", liars="d")
    set_moods(world, lies.boasting)
    world["d"].broadcast()
    world.run(1)
    world.drop(lambda sender, _, message: sender == "d" and is_data(message))
    world["d"].broadcast()
    world.change([*"abc", "d2"], gone="d")
    call = world.send("d2")
    world.rest()
    assert is_confirmed(world, call)
