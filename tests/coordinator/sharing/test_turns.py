"""No engineer's jobs of any kind keep another's of any kind from starting."""

from dataclasses import replace
from itertools import product

import pytest

from rbfoundry.api import Engineer
from rbfoundry.catalog.commands import Cancel
from rbfoundry.catalog.records import CheckJob
from rbfoundry.coordinator import backlog
from rbfoundry.coordinator.placing import MOST_JOBS
from rbfoundry.coordinator.workers import SLOW_JOB_SECONDS
from tests.catalog.bench import LIAR
from tests.coordinator.for_sizes import TWO_STEP, Queue
from tests.coordinator.world import TICK, World

KINDS = "proof", "check", "audit", "redo", "run"
"""The last two are in nobody's name."""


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
