"""`confirmed` needs every drill and a checker's word, and names only faults that happened."""

import asyncio

import pytest

from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.live import OriginPlan, orders, run_live, run_plans
from rbfoundry.live.stage import Stage
from testbed.known import source
from testbed.networks.known import problem_of
from tests.catalog.bench import committee
from tests.live.cases import SIGNED_BRACHA, SUBTLE, saved
from tests.live.planted import plant

DIES = """
import os, pathlib
from rbfoundry.live.actor import Actor
honest, deaths = Actor.obey, pathlib.Path({deaths!r})
async def obey(self, order):
    if {when} and len(deaths.read_text()) < {times}:
        deaths.write_text(deaths.read_text() + "x")
        os.kill(os.getpid(), 9)
    await honest(self, order)
Actor.obey = obey
"""
MOMENTS = {
    "a liar before its attack": "'Attack' in repr(order)",
    "a liar in the change": "'Straddle' in repr(order)",
    "a crasher before the storm": "self._keys.member == 'n4' and 'Disturb' in repr(order)",
    "a crasher before its last frame": "getattr(order, 'what', '') == 'Die'",
    "a node that starts again": "self._setup.disk",
}


@pytest.mark.parametrize(("times", "outcome"), [(1, "confirmed"), (3, "unfinished")])
@pytest.mark.parametrize("moment", MOMENTS)
def test_a_run_that_loses_a_faulty_node_begins_again(tmp_path, monkeypatch, moment, times, outcome):
    (deaths := tmp_path / "deaths").touch()
    plant(monkeypatch, DIES.format(deaths=str(deaths), when=MOMENTS[moment], times=times))
    model = Model.parse(7, "byzantine:1,crash:1")
    result = run_live(source("bracha"), model, folder=tmp_path, faulty=[3, 4], blind=True)
    assert result.outcome == outcome, result.summary()
    assert (tmp_path / "report.txt").read_text().count("a try was given up") == times


@pytest.mark.parametrize("origins", [1, 9])
def test_a_liar_is_said_to_fork_only_if_it_has_a_plan(tmp_path, origins):
    plans, problem = saved("triangle-9")[0][:origins], problem_of("triangle-9")
    result = run_plans(plans, problem, folder=tmp_path, blind=True, slowest=5)
    assert result.outcome == "confirmed" and result.liars
    for lie in "fork", "conflicting values":
        assert (lie in result.faults) == (origins == 9)


def test_plans_get_as_many_drills_as_protocols(tmp_path):
    result = run_plans(saved("pair-8")[0], problem_of("pair-8"), folder=tmp_path, blind=True, slowest=5)
    assert result.outcome == "confirmed" and result.drills >= 8000


def test_a_single_node_is_not_said_to_be_cut_off(tmp_path):
    result = run_live(source("eager"), Model.parse(1, "crash:0"), folder=tmp_path)
    assert result.faults == ["change of epoch", "flood", "pause"]


def test_a_wrong_protocol_that_the_blind_attacks_miss_is_not_confirmed(tmp_path):
    result = run_live(SUBTLE, Model.parse(9, "byzantine:1"), folder=tmp_path, blind=True)
    assert (result.outcome, result.checked) == ("unfinished", "failed")


def test_a_liar_is_said_to_be_silent_only_if_it_had_something_to_say(tmp_path):
    problem, seen = problem_of("pair-8"), set()
    plans = [OriginPlan(problem.ranks, committee(8))]
    for seed in range(5):
        result = run_plans(plans, problem, folder=tmp_path / str(seed), proven=True, slowest=5, seed=seed)
        assert result.outcome == "confirmed"
        seen.add((result.liars[0] in (1, 2), "silence" in result.faults))
    assert seen == {(True, True), (False, False)}


def test_a_liar_that_gets_its_orders_late_still_lies_in_the_storm(tmp_path, monkeypatch):
    tell = Stage.tell

    async def late(stage, node, *given):
        await asyncio.sleep(0.5 * (orders.Do("Attack") in given))
        return await tell(stage, node, *given)

    monkeypatch.setattr(Stage, "tell", late)
    problem = problem_of("pair-8")
    plans = [OriginPlan(problem.ranks, committee(8))]
    result = run_plans(plans, problem, folder=tmp_path, proven=True, slowest=5, seed=4)
    assert (result.liars, result.outcome) == ([2], "confirmed")
    assert "silence" in result.faults


@pytest.mark.parametrize("seed", range(3))
def test_each_fault_model_of_a_network_gets_its_own_faults(tmp_path, seed):
    models = ["crash:1", "byzantine:1", "crash:0"]
    problem = Problem.on_network(problem_of("pair-8").network_text, models)
    result = run_plans(saved("pair-8")[0], problem, folder=tmp_path, blind=True, slowest=5, seed=seed)
    assert result.outcome == "confirmed", result.summary()
    assert {"kill", "forgery", "conflicting values"} <= set(result.faults)
    crashing, lying = result.storms
    assert (crashing.models, crashing.liars, len(crashing.crashers)) == (["crash:1"], [], 1)
    assert (lying.models, len(lying.liars), lying.crashers) == (["byzantine:1"], 1, [])
    assert b"forgery" in (tmp_path / "storm-2" / f"node-{lying.liars[0]}.jsonl").read_bytes()


@pytest.mark.parametrize("text", [source("bracha"), SIGNED_BRACHA], ids=["unsigned", "signed"])
@pytest.mark.parametrize("method", ["attack", "_say"])
def test_a_storm_in_which_no_lie_is_told_is_not_confirmed(tmp_path, monkeypatch, text, method):
    plant(monkeypatch, f"from rbfoundry.live.liar import Liar\nLiar.{method} = lambda *_: None\n")
    result = run_live(text, Model(4, 1), folder=tmp_path, proven=True)
    assert result.outcome == "unfinished" and "no lie" in result.reason


def test_each_storm_of_a_network_needs_its_own_lie(tmp_path, monkeypatch):
    plant(monkeypatch, "from rbfoundry.live.liar import Liar\nLiar._say = lambda *_: None\n")
    problem = Problem.on_network(problem_of("pair-8").network_text, ["crash:1", "byzantine:1"])
    result = run_plans(saved("pair-8")[0], problem, folder=tmp_path, proven=True, slowest=5)
    assert (result.outcome, len(result.storms)) == ("unfinished", 2) and "no lie" in result.reason


@pytest.mark.parametrize(("faulty", "lacking"), [([], "no lie"), ([3], "no node was killed")])
def test_a_caller_that_picks_too_few_faulty_nodes_gets_no_confirmation(tmp_path, faulty, lacking):
    model = Model.parse(7, "byzantine:1,crash:1")
    result = run_live(source("bracha"), model, folder=tmp_path, faulty=faulty, proven=True)
    assert result.outcome == "unfinished" and lacking in result.reason
