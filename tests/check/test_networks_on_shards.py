"""Plans on the shards' production machines, under the seeded simulator's faults."""

from functools import cache

import pytest

from rbfoundry.check import check
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.problem import Problem
from rbfoundry.language.parse import parse
from rbfoundry.shard.job import draft_job
from testbed.networks.known import known_plans
from testbed.shard.storm import keyed_storm, storm, totals

STORMS = pytest.mark.parametrize("weather", [storm, keyed_storm])
SEEDS = pytest.mark.parametrize("seed", range(8))


@cache
def job_and_verdict(*faults):
    plan = known_plans("vendors-12")[0]
    adversary = Problem.on_network(plan.problem.network_text, faults, plan.problem.ranks).adversary
    protocol = parse(plan.source, adversary)
    return draft_job(protocol, adversary, Reduction.BOUNDS), check(
        protocol, adversary, reduce=Reduction.BOUNDS
    )


@STORMS
@SEEDS
def test_faults_change_no_tally(weather, seed):
    job, alone = job_and_verdict("byzantine:1@vendor", "crash:1@vendor")
    verdict = weather(job, seed).run()
    assert (verdict.outcome, verdict.key, verdict.faults) == ("verified", alone.key, alone.faults)
    assert totals(verdict.accounts) == totals(alone.accounts)


@STORMS
@SEEDS
def test_faults_hide_no_violation_that_only_the_uniform_placements_have(weather, seed):
    job, _ = job_and_verdict("byzantine:1@vendor", "crash:1@vendor", "crash:1,uniform")
    verdict = weather(job, seed).run()
    assert (verdict.violation, verdict.trace.crashers) == ("totality", (0,))
