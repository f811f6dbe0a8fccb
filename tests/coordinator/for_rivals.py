"""A world in which any search of one origin finds the same plans, each once its searcher is old enough."""

from typing import NamedTuple

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import ProveJob
from rbfoundry.catalog.requests.origins import prepared_or_refused, submission
from rbfoundry.cluster.messages import JobReport
from rbfoundry.core.problem import Problem
from tests.catalog.bench import committee
from tests.coordinator.for_networks import DEAR, FAULTS, GOOD, LOCAL, PAIR, SLOW, Networked, evidence, hold
from tests.coordinator.for_sizes import dispute
from tests.coordinator.world import TICK

SLOW_PROOF = 20.0
HUGE = "# huge\n" + committee(8, core=6)
"""No task can prove it, and its proof on shards never ends."""


class Findable(NamedTuple):
    """A plan that is not `checked` takes `SLOW_PROOF` seconds to prove."""

    source: str
    age: float
    checked: bool = True


FINDABLE = {
    None: [Findable(committee(8, core=5), TICK), Findable(DEAR, 1.0), Findable(GOOD, 1.5, checked=False)],
    12: [Findable(SLOW, TICK)],
    11: [Findable(GOOD, 7.0, checked=False)],
}
"""By the limit on delay. Nothing is found under another, or under a limit on sends."""


def key_of(text):
    return evidence(text, Problem.on_network(PAIR, FAULTS, LOCAL)).verdict.key


def question(**fields):
    return api.Question(faults=FAULTS, network=PAIR, origins=("a1",), **fields)


class Rivals(Networked):
    findable = FINDABLE

    def finds_for(self, searcher):
        limits = searcher._question.limits
        for source, age, checked in self.findable.get(limits.max_delay, ()):
            find, is_barred = self.found(source, checked=checked)[1], False
            if searcher.disputed:
                is_barred = key_of(source)[: c.KEY_START] in searcher.disputed
            is_better = searcher.best is None or find.costs < searcher.best
            if searcher.age + TICK >= age and is_better and not (is_barred or limits.max_sends):
                yield find

    def crashes(self, name, compute):
        return name == "proof" and any(find.source == HUGE for _, find, _ in compute.args[0])

    def report(self, name, order):
        job, computed = order.job, self.computed[name, order.handed]
        if isinstance(job, ProveJob) and job.source == HUGE:
            return JobReport(order.handed, awaited=order.awaited, computed=computed, progress={"shards": 2})
        if isinstance(job, ProveJob) and job.costs and computed < SLOW_PROOF:
            return JobReport(order.handed, awaited=order.awaited, computed=computed)
        return super().report(name, order)

    def send(self, name, asked, engineer="ada", is_bulk=False):
        """Returns the request's id."""
        if is_bulk:
            self.do(c.SubmitBatch(name, engineer, api.BatchPart((asked,)), (prepared_or_refused(asked),)))
        else:
            self.do(submission(name, engineer, asked))
        self.run(0)
        return api.batched_id(name, 0) if is_bulk else name

    def answer_to(self, name, most=400):
        began = self.now
        while not self.request(name).closed:
            assert self.now < began + most, f"{name} has not ended"
            self.run(TICK)
        return self.request(name)

    def dispute_plan(self, text):
        hold(self, text)
        dispute(self, self.position_of(key_of(text)))

    def restart(self, worker):
        """It comes back with nothing in its memory."""
        self.run(0)
        self.scheduler.lose(worker)
        self.stamps[worker] = self.do(c.Join(worker, f"life-{self.now}"))
        self.stamp = self.stamps["w0"]
        del self.orders[worker]
        self.run(TICK)

    def proving(self):
        jobs = (order.job for orders in self.orders.values() for order in orders.jobs)
        return {job.source for job in jobs if isinstance(job, ProveJob)}
