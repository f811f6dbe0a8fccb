"""What 0.6.0 got wrong is not served after an upgrade."""

from unittest.mock import patch

import pytest
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import PriceJob, ReproveJob
from tests.catalog.bench import Bench
from tests.catalog.test_runs import BRACHA, queued
from tests.coordinator.test_networks import GOOD, Networked
from tests.coordinator.test_outcomes_last import hold


def in_format_6():
    return patch("rbfoundry.ledger.state._MARK", bytes([6]))


@pytest.mark.parametrize("seconds", [0, 60], ids=["ended", "open"])
def test_a_request_for_uniform_against_liars_alone_gets_the_refusal_and_no_plans(seconds):
    faults = ("byzantine:1,uniform",)
    with (
        in_format_6(),
        patch.object(api.Question, "askable_problem", api.Question.problem),
        patch("rbfoundry.catalog.plan_runs.refusal", return_value=None),
    ):
        hold(world := Networked(), GOOD, faults=faults)
        world.search("r", faults=faults, seconds=seconds)
        world.search("sound", seconds=0)
        assert world.request("r").plans and world.request("r").closed == (not seconds)
    world.time_up()
    world.run(3)
    request = world.request("r")
    assert (request.state, request.plans, request.fronts) == ("done", (), ())
    assert request.answer.outcome == "none-found"
    assert "ask for both byzantine:1 and crash:1,uniform" in request.answer.reason
    assert world.request("sound").plans and not world.counts.open_requests and not world.sizes()


def test_plans_that_it_confirmed_are_run_again_before_a_new_answer_is_confirmed():
    with in_format_6():
        (world := Networked()).release = {}
        old = world.solved().plans[0].proof.live
    quick, world.quick, world.release = world.quick, (PriceJob, ReproveJob), {"ledger_format": 7}
    world.fail_over()
    world.done.clear()
    world.search("r")
    world.search("lookup", seconds=0)
    world.run(10)
    assert world.request("first").plans[0].proof.live == old and old.outcome == "confirmed"
    assert (world.request("r").state, world.request("lookup").plans[0].proof.live) == ("confirming", None)
    world.quick = quick
    world.run(10)
    assert world.request("r").closed and not world.jobs
    assert all(world.request(name).plans[0].proof.live not in (None, old) for name in ("first", "r"))


def test_a_protocol_that_it_confirmed_is_run_again_unasked_by_an_upgraded_worker():
    run = api.LiveRun("confirmed", "worker", "folder", 1.0, {"outcome": "confirmed", "drills": 9000})
    with in_format_6():
        (bench := Bench()).offer(BRACHA)
        bench.do(saved := c.SaveLive(bench.stamp, BRACHA.verdict.key, 1, run))
        bench.submit("ended", seconds=0)
        bench.submit("open", seconds=1)
        assert not queued(bench)
    assert queued(bench) == {BRACHA.verdict.key}
    bench.do(saved)
    bench.time_up("open")
    assert not bench.request("open").closed
    assert bench.submit("new", seconds=0).front[0].proofs[0].live is None
    bench.do(replace(saved, run=(run := replace(run, report=run.report | {"ledger_format": 7}))))
    assert bench.request("ended").front[0].proofs[0].live == run and not queued(bench)
