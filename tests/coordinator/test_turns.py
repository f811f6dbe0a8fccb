"""No engineer's jobs of any kind keep another's of any kind from starting."""

from dataclasses import replace
from itertools import count, product
from types import SimpleNamespace

import pytest

from rbfoundry.api import Audit, CheckQuestion, Engineer
from rbfoundry.catalog.commands import Cancel
from rbfoundry.catalog.records import CheckJob, LiveJob, ReproveJob, Stamp
from rbfoundry.coordinator import backlog, policy
from rbfoundry.coordinator.placing import MOST_JOBS, Placing
from rbfoundry.coordinator.workers import SLOW_JOB_SECONDS, WorkerRecord, Workers
from rbfoundry.core.problem import Problem
from rbfoundry.net.messages import JobReport, Poll
from tests.catalog.bench import LIAR, proof_job
from tests.coordinator.test_closing import TWO_STEP
from tests.coordinator.world import TICK, World

KINDS = "proof", "check", "audit", "redo", "run"
"""The last two are in nobody's name."""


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


@pytest.mark.parametrize("workers", [1, 2, 8])
@pytest.mark.parametrize("seconds", [TICK, 30.0])
@pytest.mark.parametrize("kind", KINDS)
def test_a_job_waits_for_at_most_one_of_each_flood(kind, seconds, workers):
    for flooders, floods in product((1, 9), [*([one] for one in KINDS), KINDS]):
        queue = Queue(workers, seconds)
        for flood, flooder, _ in product(floods, range(flooders), range(40)):
            if flood != kind or kind not in ("redo", "run"):
                queue.add(flood, f"ada{flooder}")
        queue.run(20)
        before, job = set(queue.started), queue.add(kind, "bob")
        while job not in queue.started:
            assert queue.now < 20 + (seconds + 2) * (3 * flooders + 3), (flooders, floods)
            queue.run(TICK)
        passed = [name for name, at in queue.started.items() if name not in before and at < queue.now]
        lanes = [name.rpartition("/")[0] for name in passed if name.startswith("proof") == (kind == "proof")]
        assert len(lanes) == len(set(lanes)), (flooders, floods)


@pytest.mark.parametrize(("held", "kind"), list(product(("check", "proof"), KINDS)))
def test_jobs_that_are_on_shards_for_days_leave_room_on_their_directors_worker(held, kind):
    queue = Queue(1, seconds=1e9)
    queue.progress = {"states": 1}
    for engineer in range(3 * MOST_JOBS):
        queue.add(held, f"ada{engineer}")
    queue.run(60)
    job = queue.add(kind, "bob")
    queue.run(3)
    assert job in queue.started


def test_proofs_that_no_request_waits_for_any_more_give_way_to_a_check():
    queue = Queue(1, seconds=1e9)
    proofs = [queue.add("proof", f"ada{engineer}") for engineer in range(MOST_JOBS - 1)]
    queue.run(10)
    for name in proofs:
        queue.backlog.want(name, [backlog.Want(queue.backlog.get(name))])
    job = queue.add("check", "bob")
    queue.run(1)
    assert job in queue.started


def test_a_check_that_one_worker_cannot_do_does_not_stay_there_beside_anothers():
    world = World(4)
    world.submit("r", seconds=999)
    world.check("ada-0")
    world.run(1)
    world.setbacks = dict.fromkeys(world.holders(CheckJob), "unable")
    healthy_report, broken = world.report, world.setbacks

    def report(name, order):
        world.setbacks = broken if order.job.id == "bob-0" else {}
        return healthy_report(name, order)

    world.report = report
    world.check("bob-0", "bob")
    world.run(10)
    assert len(world.holders(CheckJob)) == 2


def test_a_check_starts_though_every_worker_holds_a_job_that_a_request_waits_for():
    world = World(1, quick=())
    world.submit("r", first=True)
    world.run(1)
    world.find(TWO_STEP)
    world.run(2)
    world.check("bob-0", "bob")
    world.run(TICK)
    assert world.holders(CheckJob)


def test_a_stream_of_brief_jobs_leaves_a_lone_worker_half_of_its_time_to_search():
    world = World(1, quick=())
    world.submit("s", n=3, engineer="bob", seconds=99, faults=("crash:1",))
    searched = 0
    for number in range(10):
        world.submit(f"r{number}", n=14 - number, first=True)
        world.find(TWO_STEP, replace(LIAR, n=14 - number))
        searched += world.run(SLOW_JOB_SECONDS)[3]
        world.do(Cancel(f"r{number}", Engineer("ada")))
    assert searched >= 5 * SLOW_JOB_SECONDS - TICK
