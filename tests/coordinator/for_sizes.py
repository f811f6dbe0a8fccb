"""Requests for a group size in a scripted world, and the steps that tests take with them."""

import asyncio
from itertools import count
from types import SimpleNamespace
from unittest.mock import DEFAULT, patch

from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.api import Audit, CheckQuestion
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import CheckJob, LiveJob, ProveJob, ReproveJob, ResizeJob, Stamp
from rbfoundry.catalog.work import cancels
from rbfoundry.cluster.messages import BorrowHosts, JobReport, Poll
from rbfoundry.coordinator import backlog, policy, process
from rbfoundry.coordinator.placing import Placing
from rbfoundry.coordinator.serving import service
from rbfoundry.coordinator.workers import WorkerRecord, Workers
from rbfoundry.core.problem import Problem
from testbed.known import source
from tests.catalog.bench import LIAR, committee, proof_job
from tests.coordinator.world import TICK, World

EVERYTHING = ProveJob, ResizeJob, LiveJob
OPTIMAL = committee(7)
BRACHA, TWO_STEP = source("bracha"), source("imbs-raynal")  # 90@3 and 48@2
FAIR = committee(7, core=5)  # 30@2


def asked(workers=4, quick=EVERYTHING, **options):
    world = World(workers, quick)
    world.submit("r", **options)
    world.run(0)
    return world


ADA, BOB, OPERATOR = api.Engineer("ada"), api.Engineer("bob"), api.Engineer("root", operator=True)


def overview(world):
    return world.overview()


def cancel(world, name, by=OPERATOR):
    """Through a standby that can reach the ledger, and has never heard from the active coordinator."""

    async def call(message):
        return world.do(message) if isinstance(message, c.Command) else world.ask(message)

    with patch.multiple(process, Credentials=DEFAULT, CatalogClient=DEFAULT):
        standby = process.Coordinator(2, SimpleNamespace(credentials=None, coordinators=()))
    with patch.multiple(service, Tokens=DEFAULT, CatalogClient=DEFAULT):
        served = service.Service(standby)
    with patch.object(served, "_call", call), patch.object(cancels, "PAGE_SUBJECTS", 1, create=True):
        result = asyncio.run(served.cancel_task(by, name))
    world.run(TICK)
    return result


def task_for(world, activity):
    (task,) = (t for t in overview(world).tasks if activity in t.workers and "sizes" not in t.about)
    return task


def with_a_find_left_out():
    """The request has closed with 48 messages, while the proof of 30 goes on on shards."""
    world = asked(seconds=3)
    world.find(TWO_STEP)
    world.run(2)
    world.quick, world.on_shards = (LiveJob,), True
    world.find(FAIR)
    world.run(2 * policy.LONG_PROOF)
    assert world.costs("r") == [(48, 2)]
    return world


def with_shards(world, job):
    """Each worker holds a shard of the job."""
    poll = world.poll
    world.poll = lambda *arguments: replace(poll(*arguments), shard=("space", 1), shard_job=job)
    world.scheduler.lend(BorrowHosts("w0", 9, job, "space"), world.now)
    world.run(TICK)


def told_to_drop(world):
    return {orders.drop_shard for orders in world.orders.values()}


def seconds_until_closed(world, request_id="r"):
    while world.costs(request_id) is None:
        assert world.now < policy.PATIENCE
        world.run(TICK)
    return world.now


def die(world, name):
    world.scheduler.lose(name)
    world.stamps[name] = world.do(c.Join(name, f"life-{world.now}"))
    world.orders.pop(name)
    world.run(TICK)


def dispute(world, position):
    finding = c.Finding(position, flaw="wrong")
    world.do(c.SaveAudit(world.stamp, "background", position, position + 1, (finding,)))


class Lending(World):
    """Each check's director asks for hosts, and those hold a shard of `size` bytes at once."""

    size, states = 1 << 30, 1

    def __init__(self, workers):
        self.shards = {}
        super().__init__(workers)

    def poll(self, name, cpu_seconds=0):
        poll = super().poll(name, cpu_seconds)
        jobs = {job: replace(report, progress={"states": self.states}) for job, report in poll.jobs.items()}
        shard = self.shards.get(name, ""), self.size
        return replace(poll, shard_address=f"{name}:1", shard=shard, shard_job=shard[0], jobs=jobs)

    def order(self, job):
        held = ((name, order) for name, orders in self.orders.items() for order in orders.jobs)
        return next(((name, order) for name, order in held if order.job.id == job), (None, None))

    def borrow(self, job, most=100, least=0, shunned=()):
        ask = BorrowHosts(self.order(job)[0], most, job, job, least, tuple(f"{w}:1" for w in shunned))
        hosts = {address.partition(":")[0] for address in self.scheduler.lend(ask, self.now)}
        self.shards |= dict.fromkeys(hosts if most else (), job)
        self.run(0)
        return hosts

    def hold(self, job, seconds, **options):
        for _ in range(round(seconds)):
            self.run(1)
            hosts = self.borrow(job, **options)
        return hosts


class Queue:
    """A backlog and its workers. Every job takes the same `seconds`, and the searches never end."""

    def __init__(self, workers, seconds):
        self.backlog, self.seconds, self.now = backlog.Backlog(), seconds, 0.0
        self.workers = Workers(self.backlog.owners, self.now)
        for stamp in (Stamp(f"w{i}", "life", 1) for i in range(workers)):
            poll = Poll(stamp, (), f"{stamp.worker}:1", 0)
            self.workers[stamp.worker] = WorkerRecord(stamp, 0.0, poll, is_seen=True)
        self.placing = Placing(self.workers, self.backlog, 1)
        self.started, self.numbers, self.progress = {}, count(), {}

    def store(self, jobs=(), audits=()):
        self.backlog.update(
            SimpleNamespace(fresh=False, withdrawn=(), jobs=dict(jobs), audits=dict(audits)), -policy.OVERDUE
        )

    def add(self, kind, engineer):
        name = f"{kind}/{engineer}/{next(self.numbers)}"
        if kind == "proof":
            job = proof_job(name, "", LIAR)
            self.backlog.want(name, [backlog.Want(job, engineer)])
        elif kind == "audit":
            self.store(audits={engineer: Audit(engineer, total=10**6)})
            return f"audit/{engineer}/0"
        else:
            jobs = {
                "check": CheckJob(name, engineer, CheckQuestion("text", 7, "crash:1")),
                "redo": ReproveJob(name, "", Problem.of_models((LIAR,))),
                "run": LiveJob(name, name, Problem.of_models((LIAR,)), ()),
            }
            self.store({name: jobs[kind]})
        return name

    def run(self, seconds, calm=False):
        for _ in range(round(seconds / TICK)):
            self.now = self.workers.now = self.now + TICK
            for worker in self.workers.values():
                for name in [name for name in worker.jobs if self.now >= self.started[name] + self.seconds]:
                    self.backlog.finish(name)
                    self.store({name: None})
                    self.placing.take(worker, name)
                reports = {
                    name: JobReport(o.handed, progress=self.progress) for name, o in worker.jobs.items()
                }
                worker.poll = Poll(worker.stamp, (), worker.address, 0, jobs=reports)
                self.workers.changed(worker)
            for name in list(self.placing.holders):
                self.placing.review(name, True, True)
            list(self.backlog.wake(self.now))
            list(self.placing.place_awaited())
            list(self.placing.place_others(True, calm))
            for name in self.placing.holders:
                self.started.setdefault(name, self.now)
