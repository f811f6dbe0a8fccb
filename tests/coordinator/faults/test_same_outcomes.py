"""The same questions get the same answers, through failovers, restores and changes of tariff."""

from functools import cache
from itertools import pairwise
from random import Random

import pytest
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import LiveJob, ProveJob, ReproveJob, ResizeJob
from rbfoundry.catalog.requests.origins import submission
from rbfoundry.cluster.messages import Find, JobReport
from rbfoundry.coordinator.phases import Phase
from rbfoundry.core.problem import Problem
from rbfoundry.language.cost import cost
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import charges
from tests.catalog.bench import committee
from tests.coordinator.for_networks import DEAR, FAULTS, GOOD, LOCAL, PAIR, SPREAD, Networked, price
from tests.coordinator.world import TICK

QUESTIONS = 6


def scaled(factor):
    return PAIR.replace("price = 20", f"price = {20 * factor}").replace("price = 1,", f"price = {factor},")


@cache
def find_for(problem):
    if problem.is_threshold:
        text, (model,) = committee(problem.n, core=4), problem.models
        return Find(text, cost(parse(text, model), model), True)
    ranked = Problem.on_network(problem.network_text, FAULTS, LOCAL)
    charged = charges(parse(GOOD, ranked.adversary), ranked.adversary, ranked.network)
    return Find(GOOD, tuple(charged), True, False, tuple(map(ranked.identity.ranks.index, LOCAL)))


class Busy(Networked):
    """Each search has one thing to find, and each job takes a moment, in which trouble may come.

    Idle workers get nothing done, so that no answer depends on how long the cluster has run.
    Proofs are redone only once no request is open, as if they stood in a long queue.
    """

    def __init__(self):
        super().__init__()
        self.quick += ProveJob, ResizeJob, LiveJob

    def poll(self, name, cpu_seconds=0):
        poll, search = super().poll(name, cpu_seconds), name in self.orders and self.orders[name].search
        if not (search and cpu_seconds):
            return poll
        work = replace(poll.work[search.problem_id], finds=(find_for(search.problem),))
        return replace(poll, work={search.problem_id: work})

    def finds_for(self, searcher):
        find = find_for(searcher._problem)
        return () if searcher.best == find.costs else (find,)

    def report(self, name, order):
        is_idle = isinstance(order.job, ResizeJob) and not order.awaited
        is_idle |= isinstance(order.job, ReproveJob) and bool(self.scheduler.searches.requests)
        seconds = 2 if isinstance(order.job, ProveJob) else 2 * TICK
        if is_idle or self.computed[name, order.handed] < seconds:
            return JobReport(order.handed, awaited=order.awaited)
        return super().report(name, order)

    def strike(self, trouble):
        if trouble == "restore":
            self.do(c.Restored(f"backup-{self.now}"))
        self.fail_over()
        if trouble != "failover":  # The workers' finds and jobs are lost too.
            self.stamps = {name: self.do(c.Join(name, f"life-{self.now}")) for name in self.stamps}
            self.stamp, self.orders = self.stamps["w0"], {}


def question(random, factor):
    timing = random.choice([{}, {"first": True}, {"seconds": 1}, {"seconds": 0}, {"seconds": 0}])
    options = timing | {"prefer": random.choice(api.PREFERENCES), "faults": FAULTS}
    if random.random() < 0.4:
        return api.Question(random.choice([7, 9]), budget=random.choice([25, 200]), **options)
    installed = random.choice([(), (), (api.InstalledPlan(DEAR, SPREAD),), (api.InstalledPlan(GOOD, LOCAL),)])
    budget = random.choice([None, price(GOOD) * factor, price(GOOD) * factor - 1])
    origins = random.choice([LOCAL, ("a1", "b3")])
    return api.Question(
        network=scaled(factor), budget=budget, origins=origins, installed=installed, **options
    )


def outcome(request, factor):
    assert request.closed and not request.warnings
    costs = [(one.messages, one.steps) for one in request.answer.protocols]
    return (
        request.answer.outcome,
        costs,
        [(one.origin, one.price / factor, one.kept) for one in request.plans],
    )


@cache
def outcomes(seed, *troubles, in_runs=False):
    """Of each question when it closed, which must still hold once all is calm."""
    world, questions, random, said = Busy(), Random(seed), Random(f"{seed} {troubles}"), {}
    for name in (f"r{number}" for number in range(QUESTIONS)):
        factor = random.randint(1, 4) if "tariff" in troubles else 1
        asked = question(questions, factor)
        world.do(
            submission(name, "ada", asked) if asked.is_on_network else c.Submit(name, "ada", asked, None)
        )
        moments = {random.randrange(*span) for span in pairwise((0, 1, 5, 9, 24)) if random.random() < 0.5}
        is_due = in_runs
        for tick in range(600):
            if world.request(name).closed:
                break
            waiting = world.scheduler.searches.requests.get(name)
            if is_due and waiting and waiting.phase is Phase.CONFIRMING:
                moments, is_due = moments | {tick}, False
            if tick in moments and (kinds := [one for one in troubles if one != "tariff"]):
                world.strike(random.choice(kinds))
            world.run(TICK)
        said[name, factor] = outcome(world.request(name), factor)
    world.run(20)
    assert {(name, factor): outcome(world.request(name), factor) for name, factor in said} == said
    return list(said.values())


@pytest.mark.parametrize("seed", [*range(12), 66, 75, 84])
def test_no_question_loses_its_outcome(seed):
    kinds = "failover", "restart", "restore", "tariff"
    for troubles in *((kind,) for kind in kinds), kinds:
        assert outcomes(seed, *troubles) == outcomes(seed), troubles


@pytest.mark.parametrize("seed", range(6))
def test_nor_if_each_also_meets_trouble_in_its_live_run(seed):
    assert outcomes(seed, "failover", "restart", "restore", in_runs=True) == outcomes(seed)
