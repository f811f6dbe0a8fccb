"""A worker with a small part of a core keeps the same plans as one with a whole core."""

from types import SimpleNamespace

import pytest

from rbfoundry.check import check
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import Charges
from rbfoundry.search.plans.referee import PlanReferee
from testbed.networks.known import known_plans
from tests.search.on_networks import ANY


@pytest.mark.parametrize("share", [1, 0.3, 0.02])
@pytest.mark.parametrize("needed", [0.4, 3.0])
def test_only_the_cpu_time_of_its_check_decides_whether_a_plan_is_kept(share, needed, monkeypatch):
    used = [0.0]

    def starved(*arguments, seconds, **options):
        used[0] += min(needed, share * seconds)
        return check(*arguments, seconds=None if share * seconds >= needed else 0, **options)

    monkeypatch.setattr("rbfoundry.search.plans.referee.time", SimpleNamespace(thread_time=lambda: used[0]))
    known = known_plans("pair-8")[0]
    referee = PlanReferee(problem := known.problem, ANY, starved)
    referee.best = Charges(10**6, 1, 1)
    referee.judge_plan(known.source, problem.ranks, parse(known.source, problem.adversary), is_new=True)
    assert len(referee.harvest.found) == (needed < 2)
