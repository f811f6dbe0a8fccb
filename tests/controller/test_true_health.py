"""Health shows what a member lacks, also where nobody can tell that it is stable."""

import pytest

from rbfoundry.controller.machine.health import WITHHELD
from testbed.controller.changes import ChangingRun
from testbed.controller.cunning import CunningRun
from testbed.controller.judge import Violation
from testbed.controller.scenario import simulate
from tests.controller.epochs_rig import BRACHA, ONE, RING, begin, change, warnings
from tests.controller.test_scenarios import payloads


def test_an_origin_that_has_forgotten_a_confirmation_does_not_show_a_peer_without_it_as_up():
    world = begin(BRACHA, ONE, "abcd")
    world.isolate("d")
    key = world["b"].broadcast(b"line")
    assert world.until(lambda: key in world["b"].confirmed, step=0.0001)
    world["b"].crash(keep_unsynced=False)
    world["c"].crash()
    world.partition([("a", "d")])
    world["b"].start()
    world.run(9)
    assert not payloads(world["d"])
    assert world["b"].machine.health().members["d"] == "behind"


def test_a_new_member_warns_of_history_that_it_holds_back_though_its_own_links_are_up():
    world = begin(BRACHA, ONE, "abcd")
    world["d"].crash()
    world["a"].broadcast(b"line")
    world.run(1)
    world.partition((one, other) for one in "df" for other in "abc")
    world["d"].start()
    change(world, BRACHA, ONE, "abcdef", seconds=20)
    assert not payloads(world["e"])
    assert WITHHELD in warnings(world, "e")
    world.partition([])
    world.run(20)
    assert payloads(world["e"]) == [b"line"] and not warnings(world, "e")


def test_nor_does_it_once_it_has_heard_again_that_the_line_is_stable():
    world = begin(BRACHA, ONE, "abcd")
    world.isolate("d")
    key = world["b"].broadcast(b"line")
    assert world.until(lambda: key in world["b"].confirmed, step=0.0001)
    world["b"].crash(keep_unsynced=False)
    world.partition((one, other) for one in "bd" for other in "ac")
    world["b"].start()
    world.run(7)
    world.partition(("d", other) for other in "ac")
    assert not world.until(lambda: world["b"].machine.health().members["d"] == "up", seconds=7)
    assert not payloads(world["d"])


def test_nobody_is_behind_for_what_one_peer_holds_after_a_removed_liars_value_that_waits_for_ever():
    left_out = frozenset({*range(1, 7), 8, 10, 11, *range(13, 22)})
    assert simulate(7800170, left_out, CunningRun)["epochs"]


def test_a_member_is_behind_while_one_peer_alone_is_slow_to_serve_a_line_of_a_sealed_epoch():
    world = begin(RING, "crash:3", "abcdefg")
    world.partition((one, other) for one in "ab" for other in "cdefg")
    world["b"].broadcast(bytes(500_000))
    world.run(3)
    world["b"].crash()
    change(world, RING, "crash:3", "abcdefg", movers="cdefg")
    world.uplinks = {"a": 8000}
    world["a"].move()
    world.partition([])
    world.run(15)
    assert (payloads(world["d"]), world["d"].machine.health().members["d"]) == ([], "behind")


@pytest.mark.xfail(strict=False, raises=Violation, reason="the counts are equal until a parcel lands")
def test_a_member_that_lacks_the_second_value_of_a_slot_is_not_up_once_enough_members_are_back():
    """g lacks one that b and j have. The judge must happen to look in the moment before b carries it."""
    simulate(10001920, frozenset([4, 5, *range(7, 22)]), ChangingRun)
