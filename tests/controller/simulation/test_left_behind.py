"""A line that a later run has passed by is not confirmed after that run's own lines."""

import pytest

from rbfoundry.controller.events import NotConfirmed
from rbfoundry.controller.machine import settling
from rbfoundry.core.errors import InputError
from testbed.controller import relapses
from testbed.controller.judge.record import Violation
from testbed.controller.world import World
from tests.controller.simulation.situations import short
from tests.controller.simulation.test_starts import fate, id_of, restart


def confirm_an_early_line(world, image):
    world.lose_folder("a", image)
    world.mend("a", "bc")
    world.start("a")
    [line] = world.send("a", confirm=True, gap=3)
    world.mend("a", "d")
    world.run(4)
    assert fate(world, line) == "confirmed"
    return line


@pytest.mark.parametrize("sends", [False, True])
def test_a_returning_disks_lines_are_not_confirmed_after_an_early_one(sends):
    world = World.running("two-crashes-5")
    image = world["a"].backup()
    world.cut("ae")
    earlier = world.send("a", 2)
    disk = world["a"].backup()
    confirm_an_early_line(world, image)
    world.lose_folder("a", disk)
    world.start("a")
    world.change(via="b")
    world.send("a", int(sends))
    world.rest()
    assert [fate(world, each) for each in earlier] == ["failed"] * 2


@pytest.mark.parametrize("joins", [False, True])
def test_a_program_that_asks_is_not_told_that_such_a_line_is_confirmed(joins):
    world = World.running("two-crashes-5")
    image = world["a"].backup()
    world.cut("ae", "bcd")
    [earlier] = world.send("a")
    world.crash("a")
    world.cut("e")
    confirm_an_early_line(world, image)
    world.mend()
    world.change(via="b")
    world.run(30)
    assert world.got("b")[-1] == earlier
    if joins:
        restart(world, "a")
        world.send("a", confirm=True, gap=30)
        assert world["a"].machine.context.own_lane(False).state.joined > (1, 0, 0)
    with pytest.raises(InputError, match="only the lost folder knew"):
        world["a"].machine.is_confirmed(id_of(world, earlier))


def test_the_head_of_an_image_is_no_rival_of_its_own_run_beyond_a_gap():
    world = short("crash-3")
    world.send("a")
    image = world["a"].backup()
    *_, last = world.send("a", 100, size=1000, confirm=True)
    world.lose_folder("a", image)
    world.start("a")
    world.run(30)
    assert len(world["a"].machine.chains.heads(world["a"].machine.context.own_lane(False))) == 2
    assert world["a"].machine.is_confirmed(id_of(world, last))


def test_an_adopted_line_is_not_confirmed_after_an_early_one():
    assert relapses.simulate(630000674)["delivery"]


@pytest.fixture
def twins(monkeypatch):
    """Two runs of a have taken one number, and each has sent a line. Only the first is confirmed."""
    monkeypatch.setattr(settling, "_STEP_BYTES", 0)
    world = World.running("two-crashes-5")
    image = world["a"].backup()
    for label in "abcde":
        world[label].clock_error = -3600
    world.cut("ae")
    earlier = confirm_an_early_line(world, image)
    number = world["a"].machine.settling.number
    world.lose_folder("a", image)
    world.cut("bcd")
    world.lose_folder("b")
    world.mend("abe", "abe")
    world.start("ab")
    assert world["a"].machine.settling.number == number
    [later] = world.send("a", confirm=True, gap=5)
    assert fate(world, later) == "accepted"
    return world, earlier, later


@pytest.mark.parametrize("restarts", [False, True])
def test_a_run_does_not_answer_for_another_of_its_number(twins, restarts):
    world, earlier, later = twins
    if restarts:
        restart(world, "a")
    world.mend()
    world.run(30)
    with pytest.raises(NotConfirmed):
        world["a"].machine.is_confirmed(id_of(world, later))
    world.send("a", confirm=True, gap=30)
    world["a"].machine.is_confirmed(id_of(world, earlier))
    world.run(10)
    assert world["a"].machine.is_confirmed(id_of(world, earlier))


def test_a_third_run_does_not_confirm_one_line_on_the_strength_of_the_other(twins):
    world, _, later = twins
    world.lose_folder("a")
    world.mend()
    world.change(via="c")
    world.start("a")
    world.run(30)
    with pytest.raises(InputError, match="only the lost folder knew"):
        world["a"].machine.is_confirmed(id_of(world, later))


@pytest.mark.xfail(strict=True, raises=Violation, reason="journal/bugs/two-runs-share-a-number.md")
def test_a_runs_word_does_not_make_news_of_another_of_its_number(twins):
    twins[0].rest()


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="journal/bugs/passed-line-is-confirmed.md"
)
def test_nor_is_such_a_line_confirmed_after_a_second_join():
    world, passed = World.running("two-crashes-5"), []
    for _ in range(2):
        image = world["a"].backup()
        world.cut("ae", "bcd")
        passed += world.send("a")
        world.crash("a")
        world.cut("e")
        confirm_an_early_line(world, image)
        world.mend()
        world.change(via="b")
        world.run(30)
        assert world.got("b")[-1] == passed[-1]
        restart(world, "a")
        world.send("a", confirm=True, gap=30)
    with pytest.raises(InputError, match="only the lost folder knew"):
        world["a"].machine.is_confirmed(id_of(world, passed[0]))
