"""Idle workers search a batch's origins once more, and give way to all other work."""

import pytest

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import PRACTICE, TaskJob, is_background, task_id
from rbfoundry.coordinator.networks import practice
from tests.coordinator.for_batches import batch, until_closed
from tests.coordinator.for_networks import DEAR, GOOD, LOCAL, PAIR, Networked, tariff


@pytest.fixture
def world(monkeypatch):
    monkeypatch.setattr(practice, "IDLE_SECONDS", 3)
    monkeypatch.setattr(practice, "CPU_SECONDS", 2)
    batch(world := Networked(2), [PAIR])
    world.find_plan(DEAR)
    until_closed(world)
    world.run(2.5)
    assert not world.tasks()
    world.run(1)
    assert [is_background(job) for job in world.tasks()] == [True]
    return world


def test_each_origin_is_searched_once_more_and_a_cheaper_plan_is_kept(world):
    before = world.prices(name := api.batched_id("b", 0))
    world.find_plan(GOOD)
    world.run(10)
    assert (len([*filter(is_background, world.finished(TaskJob))]), world.tasks()) == (1, [])
    world.search("again", seconds=0)
    until_closed(world)
    assert world.prices(name) == before and max(world.prices("again").values()) < min(before.values())


def test_it_leaves_for_a_request_and_comes_back(world):
    world.search("r", tariff(30))
    assert world.tasks() and not any(map(is_background, world.tasks()))
    world.find_plan(GOOD, LOCAL, tariff(30))
    until_closed(world)
    world.run(10)
    assert len([*filter(is_background, world.finished(TaskJob))]) == 1


def test_any_engineer_can_cancel_it(world):
    subject = world.ask(c.FindTask(name := task_id(PRACTICE))).subject
    assert world.do(c.CancelTask(name, api.Engineer("olga"), subject)).cancelled
    world.run(10)
    assert not (world.tasks() or any(map(is_background, world.finished(TaskJob))))
