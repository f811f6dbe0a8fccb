"""The processes in which a coordinator works on a network before it saves a request."""

import asyncio
import os
import signal
from functools import partial
from itertools import combinations

import pytest

from rbfoundry import api
from rbfoundry.coordinator.serving.computing import MOST_PROCESSES, Computing
from rbfoundry.core.errors import InputError


async def test_a_client_that_hangs_up_and_asks_again_does_not_start_the_work_anew():
    computing = Computing()
    first = asyncio.ensure_future(computing.run("call", partial(str, "once")))
    await asyncio.sleep(0)
    first.cancel()
    assert await computing.run("call", partial(str, "twice")) == "once"


async def test_a_lost_process_costs_one_try_and_bad_input_none():
    computing = Computing()
    with pytest.raises(api.Unavailable):
        await computing.run("call", partial(os._exit, 1))
    assert await computing.run("call", partial(str, "again")) == "again"
    with pytest.raises(InputError, match="not valid TOML"):
        await computing.run("bad", api.Question(faults=("crash:1",), network="[sites").problem)


async def test_only_a_lone_brief_call_does_without_a_process():
    computing = Computing()
    pids = await asyncio.gather(*(computing.run(call, os.getpid, is_brief=True) for call in range(2)))
    assert [pid == os.getpid() for pid in pids] == [True, False]


async def test_a_flood_of_networks_from_one_engineer_does_not_go_before_anothers(monkeypatch):
    monkeypatch.setattr("rbfoundry.coordinator.serving.computing.usable_cores", lambda: 32)
    computing, begun = Computing(), []

    async def compute(work):
        begun.append(work())
        await asyncio.sleep(0)

    monkeypatch.setattr(computing, "_compute", compute)
    names = [*["ada"] * 50, "bob"]
    await asyncio.gather(*(computing.run(call, partial(str, name), name) for call, name in enumerate(names)))
    assert (begun.index("bob"), len(begun)) == (MOST_PROCESSES, len(names))


async def test_one_engineers_endless_work_leaves_a_process_for_the_others(monkeypatch):
    monkeypatch.setattr("rbfoundry.coordinator.serving.computing.usable_cores", lambda: 1)
    computing = Computing()
    endless = asyncio.gather(
        *(computing.run(call, signal.pause, "ada") for call in range(3)), return_exceptions=True
    )
    await asyncio.sleep(0)
    assert await asyncio.wait_for(computing.run("small", partial(str, "done"), "bob"), 60) == "done"
    endless.cancel()


def test_fault_models_that_would_take_minutes_to_list_are_refused():
    nodes = list("abcdefghijklmnop")
    units = [list(unit) for unit in combinations(nodes[:13], 4)]
    network = f"lan = {{ price = 1, delay = 1 }}\n[sites]\nS = {nodes}\n[domains]\nd = {units}\n"
    faults = ",".join(["crash:1@d"] * 100), "crash:1"
    for question in (
        api.Question(0, faults, network=network),
        api.CheckQuestion("", None, faults, network=network),
    ):
        with pytest.raises(InputError, match="use fewer terms"):
            question.askable_problem()
