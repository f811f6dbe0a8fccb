"""A coordinator runs only a few studies at a time, at a low priority, and none can stall another."""

import asyncio
import os
from contextlib import closing, suppress
from functools import partial
from random import Random
from unittest.mock import Mock

import pytest

from rbfoundry.study import supervising
from rbfoundry.study.places import FIRST_TURN_SECONDS, MOST_RUNNING, Places
from rbfoundry.system.pools import Pool


async def test_two_hundred_studies_run_a_few_at_a_time_and_all_end(monkeypatch):
    waiting, running, counts = [f"s{number}" for number in range(200)], set(), []

    async def run(_, name):
        running.add(name)
        await asyncio.sleep(0)
        counts.append(len(running))
        running.remove(name)
        waiting.remove(name)

    async def query(*_):
        await asyncio.sleep(0)
        if not waiting:
            supervisor.cancel()
        return list(waiting)

    monkeypatch.setattr(supervising, "_run", run)
    supervisor = asyncio.create_task(supervising.supervise(Mock(catalog=Mock(query=query))))
    with suppress(asyncio.CancelledError):
        await supervisor
    assert (len(counts), max(counts)) == (200, MOST_RUNNING)


def test_a_new_study_waits_one_turn_at_most_behind_endless_ones():
    places, endless = Places(), [f"long{number}" for number in range(3 * MOST_RUNNING)]
    for now in range(5000):
        assert len(places.deal(endless, now)) == MOST_RUNNING
    assert any("new" in places.deal([*endless, "new"], 5000 + wait) for wait in (0, FIRST_TURN_SECONDS))


@pytest.mark.parametrize("gap", [4, 45])
def test_a_study_that_gave_way_gets_an_unbroken_run_beside_endless_and_ever_new_ones(gap):
    places, endless, had = Places(), [f"long{number}" for number in range(MOST_RUNNING)], 0
    places.deal(["old"], 0)
    for now in range(3600, 3600 + 3000):
        small = [f"small{now // gap}"] * (now % gap < 3)
        had = had + 1 if "old" in places.deal(["old", *endless, *small], now) else 0
        if had == 200 and now > 3600 + 200:
            return
    pytest.fail("it starved")


def test_no_place_is_free_while_a_study_waits():
    places, names = Places(), [f"s{number}" for number in range(MOST_RUNNING)]
    places.deal(names, 0)
    assert set("abcd") < places.deal([*names, *"abcd"], 100)
    assert all(places.deal(names, now) == set(names) for now in range(110, 1000))


def test_no_study_is_interrupted_while_none_waits():
    places, names = Places(), [f"s{number}" for number in range(MOST_RUNNING)]
    assert places.deal(names, 0) == places.deal(names, 1e6) == set(names)


@pytest.mark.parametrize("seed", range(5))
def test_studies_that_need_one_unbroken_run_all_end_and_repeat_little(seed):
    rng, places, had = Random(seed), Places(), {}
    needs = {f"s{number}": rng.choice([2, 40, 100, 700]) for number in range(40)}
    least, spent, now = sum(needs.values()), 0, 0
    while needs:
        had = {name: had.get(name, 0) + 1 for name in places.deal(list(needs), now)}
        needs = {name: need for name, need in needs.items() if had.get(name, 0) < need}
        spent, now = spent + len(had), now + 1
        assert spent < 3 * least


async def test_a_pools_processes_can_have_a_lower_priority():
    with closing(Pool(1, nice=3)) as pool:
        assert await pool.run(partial(os.nice, 0)) == min(os.nice(0) + 3, 19)
