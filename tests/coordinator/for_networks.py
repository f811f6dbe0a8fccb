"""A scripted world with requests on a small network, and plans for its workers to find."""

from functools import cache

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import LiveJob, ProveJob, ReproveJob, TaskJob, costs_of, in_order, plan_digest
from rbfoundry.catalog.requests.origins import submission
from rbfoundry.check import check
from rbfoundry.cluster.messages import Find, JobReport
from rbfoundry.coordinator import policy
from rbfoundry.core.problem import Problem
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import charges
from rbfoundry.worker import plans
from rbfoundry.worker.offload import ChildFailed
from rbfoundry.worker.pricing import Pricing
from rbfoundry.worker.proving import evidence_of
from testbed.known import source
from tests.catalog.bench import committee, proved, rebuilt
from tests.coordinator.scripted import ScriptedTask
from tests.coordinator.world import World

PAIR = """lan = { price = 1, delay = 1 }
links = [{ between = ["a", "b"], price = 20, delay = 10 }]
[sites]
a = ["a1", "a2", "a3", "a4"]
b = ["b1", "b2", "b3", "b4"]
"""
FAULTS = ("byzantine:1",)
LOCAL, SPREAD = (
    ("a1", "a2", "a3", "a4", "b1", "b2", "b3", "b4"),
    ("a1", "a2", "a3", "b1", "a4", "b2", "b3", "b4"),
)
GOOD, DEAR = committee(8), committee(8, core=4)
WRONG = "protocol naive\non broadcast: send A to all\non A from origin: deliver\n"
LONG = policy.PATIENCE + 5


@cache
def evidence(text, ranked):
    return evidence_of(text, check(parse(text, ranked.adversary), ranked.adversary), b"", on=ranked)


def price(text, ranks=LOCAL, network=PAIR):
    ranked = Problem.on_network(network, FAULTS, ranks)
    return charges(parse(text, ranked.adversary), ranked.adversary, ranked.network).price


def listed(*plan):
    return plans.listing(*plan)[0]


class Networked(World):
    def __init__(self, workers=4):
        self.release = {"ledger_format": 7}
        self.proofs, self.build, self.endless = 0, None, set()
        self.under_way, self.kept, self.searchers, self.priced, self.chosen = {}, {}, {}, [], []
        self.groups, self.held, self.is_vetting = [], {}, False
        super().__init__(workers, quick=(ProveJob, LiveJob, Pricing, ReproveJob))

    def search(self, name, network=PAIR, engineer="ada", faults=FAULTS, **fields):
        self.do(submission(name, engineer, api.Question(faults=faults, network=network, **fields)))
        self.run(0)

    def found(self, text, ranks=LOCAL, network=PAIR, checked=True):
        ranked = Problem.on_network(network, FAULTS, ranks)
        charged = charges(parse(text, ranked.adversary), ranked.adversary, ranked.network)
        order = tuple(map(ranked.identity.ranks.index, ranks))
        return ranked.id, Find(text, costs_of(charged), checked, False, order)

    def find_plan(self, *plan, **options):
        problem_id, find = self.found(*plan, **options)
        self.finds[problem_id] = (*self.finds.get(problem_id, ()), find)
        self.run(0)

    def finds_for(self, searcher):
        return self.finds.pop(searcher._problem.id, ())

    def crashes(self, name, compute):
        return False

    def lose_all(self):
        """The coordinator, and all that the workers held."""
        self.fail_over()
        self.orders = {}

    def plan_offer(self, text, listed, job=None):
        piece, listed = None, replace(listed, builds=(self.build,)) if self.build else listed
        if not self.ask(c.IsProven(plan_digest(listed.key, text))):
            piece = evidence(text, in_order(listed.problem, listed.order))
            piece, self.proofs = rebuilt(piece, self.build), self.proofs + 1
        return c.Offer(self.stamp, (piece,) if piece else (), job, plan=listed)

    def report(self, name, order):
        job, receipt = order.job, c.Receipt()
        if isinstance(job, TaskJob):
            return self.report_task(name, order)
        if isinstance(job, ProveJob) and job.order and job.source in self.endless:
            return JobReport(
                order.handed, done=job.local, undecided=job.local, progress={} if job.local else {"shards": 2}
            )
        if not isinstance(job, self.quick) or (job.problem.is_threshold and not isinstance(job, ReproveJob)):
            return super().report(name, order)
        if order not in self.done:
            if isinstance(job, LiveJob):
                receipt = self.save_run(job)
            elif isinstance(job, ProveJob):
                receipt = self.do(self.plan_offer(job.source, listed(job.source, job.problem, job.order)))
            elif job.problem.is_threshold:
                self.offer(*(proved(job.source, model) for model in job.problem.models), job=job.id)
            else:
                self.do(self.plan_offer(job.source, listed(job.source, job.problem, job.order), job.id))
            self.done[order] = JobReport(order.handed, True, None, receipt.version, is_proven=receipt.proven)
        return self.done[order]

    def report_task(self, name, order):
        if order.give_up:
            return JobReport(order.handed, True, undecided=True, why=order.give_up)
        if name in self.setbacks or name in self.stalled | self.frozen:
            return super().report(name, order)
        if (own := (self.stamps[name], order.job.id, order.handed)) not in self.under_way:
            self.under_way[own] = ScriptedTask(self, name, order.job)
        if (task := self.under_way[own]).turns is None:
            try:
                task.advance(self.computed[name, order.handed])
            except ChildFailed as error:
                del self.under_way[own]
                return JobReport(order.handed, True, "crashed", why=str(error))
        if task.turns is None:
            return JobReport(order.handed, awaited=True, is_saving=task.is_saving)
        return self.done.setdefault(order, JobReport(order.handed, True, awaited=True, turns=task.turns))

    def save_run(self, job, outcome="confirmed", broken=()):
        run = api.LiveRun(outcome, "w0", "folder", 0.0, {"outcome": outcome, "drills": 1} | self.release)
        keys = tuple({plan.key for plan in job.texts})
        return self.do(c.SaveLive(self.stamp, job.key, job.attempt, run, keys, broken))

    def prices(self, name):
        request = self.request(name)
        return request.answer and {plan.origin: plan.price for plan in request.plans}

    def solved(self, text=GOOD):
        self.search("first")
        self.find_plan(text)
        self.run(5)
        return self.request("first")


def everywhere(value):
    return dict.fromkeys(LOCAL, value)


UNEVEN = PAIR.replace("}]", '}, { between = ["a3", "b"], price = 5, delay = 10 }]')


def tariff(price):
    return PAIR.replace("price = 20", f"price = {price}")


def hold(world, text, network=PAIR, ranks=LOCAL, faults=FAULTS):
    world.do(world.plan_offer(text, listed(text, Problem.on_network(network, faults, ranks))))


SLOW = """protocol slow
role core = 3
role rest = remaining
on broadcast: send INIT to core, deliver
at core on INIT from origin: send ECHO to core
at core on ECHO from 2 of core: deliver, send DONE to rest
at rest on DONE from 2 of core: deliver
"""


SHORT = "\n".join(line for line in source("bracha").splitlines() if line and not line.startswith("#"))
