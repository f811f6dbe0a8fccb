"""What can still go wrong, although another runtime could prevent it. docs/known-issues.md lists these."""

import pytest

from rbfoundry.controller.streams import wire
from testbed.streams import lies
from testbed.streams.cases.stage import (
    A_WHILE,
    INIT,
    idle_and_denying,
    is_confirmed,
    is_ready,
    listed_stream,
    set_moods,
)
from testbed.streams.designs import EAGER, mixed
from testbed.streams.fate import simulate
from testbed.streams.judge.record import Violation
from testbed.streams.tap import is_offer
from testbed.streams.world import World

pytestmark = pytest.mark.xfail(strict=True, raises=(AssertionError, Violation), reason="a known issue")


def test_a_liar_that_stays_in_the_group_does_not_hold_up_a_closing():
    world = World.running("liar-4", liars="d")
    set_moods(world, lies.mute)
    world.change()
    world.run(6 * A_WHILE)
    assert world["a"].health().closed == 2


def test_a_liars_open_slot_does_not_keep_an_emptied_member_recovering():
    world = World.running("mixed-6", liars="f")
    set_moods(world, lies.idle)
    world["f"].vote("a", world["f"].forge(listed_stream(world, world["f"])), INIT)
    world.run(1)
    world.restore("a")
    world.run(6 * A_WHILE)
    assert world["a"].health().states["a"] == "up"


def test_a_second_copy_and_an_image_do_not_reverse_two_confirmed_broadcasts():
    """Two faults under crash:2. Only b could tell a's first folder of the copy, and it is put back."""
    world = World.running("two-crashes-5", source=EAGER)
    world.send("a", confirm=True, wait=1)
    image = world["b"].backup()
    world.cut("ae")
    twin = world.start_twin("a", world["a"].backup())
    world.cut([twin], "e")
    world.run(1)
    earlier = world.send(twin, confirm=True, wait=1)
    twin.crash()
    world.mend()
    world.cut("abe")
    world.restore("b", image)
    later = world.send("a", confirm=True, wait=A_WHILE)
    versions = world.record.versions()
    is_reversed = versions[later.payload] < versions[earlier.payload]
    assert not (is_confirmed(world, earlier) and is_confirmed(world, later) and is_reversed)


def test_a_folder_that_only_the_origin_and_a_liar_knew_is_not_taken_for_a_new_members():
    """The emptied b is `up` without a broadcast that was confirmed on its word, which the liar f denies."""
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
    world.crash("b")
    world.split("bcdef")
    liar.set_bend(lambda name, message: hiding_b(name, message) and idle_and_denying(liar, message))
    world.drop(lambda _sender, _receiver, message: is_ready(message))
    world.restore("b")
    world.run(A_WHILE)
    has_too_few = is_confirmed(world, call) and world.who_has(call.payload) == "ac"
    assert not (has_too_few and world["b"].health().states["b"] == "up")


def test_an_empty_second_copy_of_a_key_delivers_the_first_copys_confirmed_broadcast_before_its_own():
    assert simulate(32021528)["confirmed"]
