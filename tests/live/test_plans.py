"""Live runs of plans on networks."""

import json

import pytest

from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import mask
from rbfoundry.live import OriginPlan, run_plans
from testbed.networks.known import ANSWERS, load_plan, problem_of
from tests.cli.plans import ANSWER, LIAR, MORE, PAIR, PLAN, RANKS, run
from tests.live.cases import saved
from tests.live.planted import plant

ONLY_LINKS = """
from rbfoundry.live import actor
status = actor.Actor.status
async def checked(self):
    links = self._setup.links
    assert all(links[node] for node in actor.ranks(self._connected())), "a missing link is open"
    return await status(self)
actor.Actor.status = checked
"""
DEAR_VOTES = """
from rbfoundry.live import voting
cast = voting.DisturbedVoting.cast
def twice(self, instance, *vote):
    for _ in range(1 + (instance.slots.row.lane.name == "b2")):
        cast(self, instance, *vote)
voting.DisturbedVoting.cast = twice
"""


def live(folder, *arguments):
    result = run("live", *arguments, "--out", folder, "--json")
    return result.returncode, json.loads(result.stdout or "null"), result.stderr


@pytest.mark.parametrize("name", ["ring-15", "dual-hub-16", "triangle-9"])
def test_each_origin_pays_its_price_on_the_links_that_exist(name, tmp_path, monkeypatch):
    plant(monkeypatch, ONLY_LINKS)
    (plans, prices), problem = saved(name), problem_of(name)
    result = run_plans(plans, problem, folder=tmp_path, blind=True, slowest=5)
    assert (result.outcome, result.prices) == ("confirmed", prices), result.reason
    assert result.liars and problem.adversary.placement(mask(result.liars), mask(result.crashers))
    assert result.placements_covered == len(problem.adversary.placements)


def test_a_wrong_price_is_a_violation_that_names_its_origin(tmp_path, monkeypatch):
    plant(monkeypatch, DEAR_VOTES)
    result = run_plans(saved("pair-8")[0], problem_of("pair-8"), folder=tmp_path, blind=True)
    assert (result.outcome, result.violation, result.prices["b2"]) == ("violated", "cost", 156)
    assert {finding.origin for finding in result.findings} - {None} == {"b2"}


def test_links_hold_frames_for_their_delays(tmp_path):
    problem = Problem.on_network('lan = { price = 3, delay = 400 }\n[sites]\na = ["x", "y"]\n', ["crash:0"])
    source = "protocol back\non broadcast: send A to others\non A from all: send A to origin, deliver\n"
    result = run_plans([OriginPlan(("y", "x"), source)], problem, folder=tmp_path, blind=True)
    assert (result.outcome, result.prices, result.speed) == ("confirmed", {"y": 6}, 1)
    lines = (tmp_path / "report.txt").read_text().splitlines()
    start, calm, storm = (
        next(float(line.split()[0]) for line in lines if note in line)
        for note in ("all are connected", "votes are delayed", "held back arrive")
    )
    assert min(calm - start, storm - calm) > 0.79  # Each has a broadcast, which goes there and back.


TRAPS = [case for case in ANSWERS if case["verdict"] == "failed" and case["traps"]]


@pytest.mark.parametrize("case", TRAPS[::4], ids=lambda case: str(TRAPS.index(case)))
@pytest.mark.parametrize("blind", [False, True])
def test_a_plan_that_fails_under_few_placements_is_caught(case, blind, tmp_path):
    problem = load_plan(case)
    plans = [OriginPlan(problem.ranks, case["source"])]
    result = run_plans(plans, problem.ranked(sorted(problem.ranks)), folder=tmp_path, blind=blind)
    assert (result.outcome, result.findings[0].origin) == ("violated", problem.ranks[0])


def test_a_trace_may_have_a_liar_write_where_it_has_no_link(tmp_path):
    network = (
        'lan = { price = 1, delay = 1 }\nlinks = [{ between = ["y", "z"], absent = true }]\n'
        '[sites]\na = ["x", "y", "z"]\n[domains]\nbad = [["z"]]\n'
    )
    problem = Problem.on_network(network, ["byzantine:1@bad", "crash:0"])
    source = "protocol credulous\non broadcast: send A to others, deliver\nat others on A from all: deliver\n"
    result = run_plans([OriginPlan(problem.ranks, source)], problem, folder=tmp_path)
    assert (result.outcome, result.violation, result.liars) == ("violated", "integrity", [2])


def test_the_command_runs_an_answer_or_one_plan(tmp_path):
    code, result, _ = live(tmp_path / "all", ANSWER, *LIAR)
    assert (code, result["outcome"], result["prices"]) == (0, "confirmed", saved("pair-8")[1])
    (plan := tmp_path / "plan.rbp").write_text(PLAN.source)
    code, result, _ = live(tmp_path / "one", plan, *LIAR, "--ranks", RANKS)
    assert (code, result["prices"], result["warnings"]) == (0, {PLAN.problem.ranks[0]: 78}, [])


def test_the_command_follows_the_trace_of_a_plan(tmp_path):
    (plan := tmp_path / "plan.rbp").write_text(PLAN.source)
    (trace := tmp_path / "T.json").write_text(run("check", plan, *MORE, "--ranks", RANKS, "--json").stdout)
    for number, file in enumerate((plan, ANSWER)):
        code, result, _ = live(tmp_path / f"{number}", file, *MORE, "--trace", trace)
        assert (code, result["violation"]) == (10, json.loads(trace.read_text())["violation"])
    code, _, error = live(
        tmp_path / "other", plan, *MORE, "--ranks", "b4,b3,b2,b1,a4,a3,a2,a1", "--trace", trace
    )
    assert code == 2 and "which no plan has" in error


def test_plans_that_do_not_fit_are_bad_input(tmp_path):
    (network := tmp_path / "net.toml").write_text(PAIR.read_text().replace('"b4"', '"b5"'))
    code, _, error = live(tmp_path / "run", ANSWER, "--network", network, "--fault", "byzantine:1")
    assert code == 2 and "needs b4" in error
    assert live(tmp_path / "run", ANSWER, *LIAR, "--n", 8)[0] == 2
    with pytest.raises(InputError, match="one at most from each origin"):
        run_plans(saved("pair-8")[0] * 2, problem_of("pair-8"), folder=tmp_path)
