"""The scheduler as a pure machine, on a real catalog and a made-up clock, with scripted workers."""

from collections import Counter
from functools import cache

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.atlas.preferences import beats
from rbfoundry.catalog.records import CheckJob, LiveJob, PolishJob, ProveJob, ResizeJob, TaskJob
from rbfoundry.cluster.messages import Find, JobReport, Lead, Orders, Poll, Work, own_to_tell
from rbfoundry.coordinator.overview import overview
from rbfoundry.coordinator.scheduler import Scheduler
from rbfoundry.core.problem import Problem
from rbfoundry.language.cost import cost
from rbfoundry.language.parse import parse
from rbfoundry.worker.rewriting import _polish, _resize
from tests.catalog.bench import LIAR, Bench, proved

TICK = 0.25
proved, _resize = cache(proved), cache(_resize)


def at_once(steps):
    try:
        while True:
            next(steps)
    except StopIteration as end:
        return end.value


class World(Bench):
    """A searching worker finds only what `find` tells it to. Jobs of the kinds in `quick` take one round.

    Growing a text and shrinking it again can improve it. That is left out unless there are `round_trips`, so
    that a problem has only the protocols that its test gave it.
    """

    round_trips = False

    def __init__(self, workers, quick=(ProveJob, ResizeJob)):
        super().__init__()
        self.now, self.silent, self.quorum, self.unsaved, self.quick = 0.0, set(), True, None, quick
        self.stalled, self.setbacks, self.tries, self.finds, self.done = set(), {}, [], {}, {}
        self.frozen, self.computed, self.still, self.too_large = set(), Counter(), Counter(), set()
        self.on_shards, self.proved = False, []
        self.ledgers, self.identity = {}, self.ask(c.GetChanges(None)).ledger
        self.stamps = {f"w{i}": self.do(c.Join(f"w{i}", "life")) for i in range(workers)}
        self.do(c.Report(self.epoch, (self.stamp,)))
        self.stamp = self.stamps.get("w0")
        self.scheduler, self.cursor, self.orders = Scheduler(self.epoch, self.now), None, {}
        self.run(0)

    def run(self, seconds):
        """Returns the worker-seconds that each group size got."""
        spent = Counter()
        for step in range(round(seconds / TICK) + 1):
            self.now += TICK if step else 0
            spent.update({n: TICK * count * bool(step) for n, count in self.sizes().items()})
            self.round(TICK if step else 0)
            while self.round(0):
                pass
        return spent

    def round(self, cpu_seconds):
        """Returns whether anything has happened."""
        before = self.cursor, len(self.done), dict(self.orders)
        searches = self.scheduler.searches
        while True:
            changes = self.ask(c.GetChanges(self.cursor, searches.wanted()))
            at_once(self.scheduler.update(changes, self.now))
            self.identity = changes.ledger
            if (changes.cursor, searches.wanted()) == (self.cursor, ()):
                break
            self.cursor = changes.cursor
        for name in sorted(self.stamps.keys() - self.silent, reverse=True):
            self.scheduler.heard(self.poll(name, cpu_seconds), self.now)
        self.orders |= {worker.name: worker.orders for worker in self.plan()}
        if not self.unsaved and self.scheduler.has_news(self.now):
            self.unsaved = self.scheduler.news(self.now)
        if self.unsaved and self.quorum:
            self.scheduler.saved(self.unsaved, self.do(self.unsaved))
            self.unsaved = None
        return self.scheduler.is_behind or before != (self.cursor, len(self.done), self.orders)

    def plan(self):
        return self.scheduler.plan(self.now)

    def overview(self, later=0):
        return at_once(overview(self.scheduler, self.now + later))

    def poll(self, name, cpu_seconds=0):
        orders, work = self.orders.get(name, Orders()), {}
        if search := orders.search:
            work[search.problem_id] = Work(
                api.Effort(0, cpu_seconds, 1), finds=self.finds.pop(search.problem_id, ())
            )
        for order in orders.jobs:
            stands = name in self.stalled | self.frozen
            self.computed[name, order.handed] += 0 if stands else cpu_seconds
            self.still[name, order.handed] = stands * (self.still[name, order.handed] + cpu_seconds)
        jobs = {
            order.job.id: replace(self.report(name, order), job=own_to_tell(order.job))
            for order in orders.jobs
        }
        address, stalled = f"m{int(name[1:]) // 2}:1", "it is cut off" * (name in self.stalled)
        lead = Lead(self.ledgers.get(name, self.identity), self.epoch)
        return Poll(
            self.stamps[name], ("build",), address, 0, work=work, jobs=jobs, stalled=stalled, lead=lead
        )

    def report(self, name, order):
        job, setback, own = order.job, self.setbacks.get(name), (name, order.handed)
        if setback and (name, order) not in self.tries:
            self.tries.append((name, order))
        if setback and not order.give_up:
            return JobReport(order.handed, True, setback, why="it went wrong")
        if setback or not isinstance(job, self.quick) or name in self.stalled | self.frozen:
            report = JobReport(
                order.handed, awaited=order.awaited, computed=self.computed[own], still=self.still[own]
            )
            return replace(report, progress={"shards": 2}) if self.on_shards else report
        if order not in self.done:
            version, finds = 0, ()
            if isinstance(job, ResizeJob):
                version, finds = self.resize(job)
            elif isinstance(job, PolishJob):
                finds = _polish(replace(job, seconds=min(job.seconds, 0.3)))
            elif isinstance(job, ProveJob):
                version = self.prove(job.source, job.problem, job.grown).version
            elif isinstance(job, LiveJob):
                self.live(job.key, "confirmed", job.attempt)
            self.done[order] = JobReport(order.handed, True, None, version, finds)
        return self.done[order]

    def prove(self, text, problem, grown):
        self.proved.append((text, problem.n, grown))
        return self.offer(*(proved(text, model) for model in problem.models), grown=grown)

    def resize(self, job):
        sources = *job.sources, *((self.ask(c.GetTexts((digest,)))[0], n) for digest, n in job.stored)
        grown = {text for text, _, is_grown in self.proved if is_grown and not self.round_trips}
        finds = _resize(
            replace(job, id="", bars=(), sources=tuple(one for one in sources if one[0] not in grown))
        )
        bars, version, too_large = list(job.bars), 0, []
        for find in (find for find in finds if not any(beats(bar, find.costs) for bar in bars)):
            if job.problem.n in self.too_large:
                too_large.append(find)
                continue
            receipt = self.prove(find.source, job.problem, find.grown)
            bars, version = bars + [find.costs] * receipt.proven, receipt.version
        return version, tuple(too_large)

    def find(self, text, model=LIAR, checked=True):
        messages, steps = cost(parse(text, model), model)
        problem_id = Problem.of_models((model,)).id
        self.finds[problem_id] = (
            *self.finds.get(problem_id, ()),
            Find(text, (messages, steps or 1), checked),
        )
        self.run(0)

    def sizes(self):
        """The workers that each group size has."""
        sizes = Counter(orders.search.problem.n for orders in self.orders.values() if orders.search)
        groups = self.scheduler.groups.open
        return sizes + Counter(
            groups[job.request].record.question.n for job in self.tasks() if job.request in groups
        )

    def tasks(self):
        """Those that search."""
        jobs = (order.job for orders in self.orders.values() for order in orders.jobs)
        return [
            job for job in jobs if isinstance(job, TaskJob) and any(part.cpu_seconds for part in job.parts)
        ]

    def finished(self, kind):
        return [order.job for order in self.done if isinstance(order.job, kind)]

    def holders(self, kind):
        return [name for name in self.orders if self.job(name, kind)]

    def job(self, name, kind):
        return next((order.job for order in self.orders[name].jobs if isinstance(order.job, kind)), None)

    def fail_over(self):
        self.epoch = self.do(c.TakeLead(2, self.ask(c.GetChanges(None)).leader)).epoch
        self.scheduler, self.cursor = Scheduler(self.epoch, self.now), None

    def check(self, check_id, engineer="ada"):
        self.do(c.SubmitCheck(CheckJob(check_id, engineer, api.CheckQuestion("text", 7, "crash:1"))))

    def costs(self, request_id):
        """Of its answer, or None while it has none."""
        answer = self.request(request_id).answer
        return answer and [(protocol.messages, protocol.steps) for protocol in answer.protocols]
