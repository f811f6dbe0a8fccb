"""A proof that nobody waits for makes room, and no search counts on a worker that is late."""

import pytest

from rbfoundry.coordinator import timing
from rbfoundry.coordinator.backlog import Want
from rbfoundry.coordinator.placing import MOST_JOBS
from tests.coordinator.for_sizes import Queue
from tests.coordinator.world import TICK, World


@pytest.mark.parametrize("held", [MOST_JOBS - 1, MOST_JOBS])
def test_a_proof_that_nobody_waits_for_leaves_a_worker_only_if_that_is_full(held):
    queue = Queue(1, seconds=1e9)
    spare, *awaited = (queue.add("proof", f"ada{engineer}") for engineer in range(held))
    queue.run(10)
    assert queue.workers["w0"].jobs.keys() == {spare, *awaited}
    queue.backlog.want(spare, [Want(queue.backlog.get(spare))])
    queue.run(1)
    assert queue.workers["w0"].jobs.keys() == ({*awaited} if held == MOST_JOBS else {spare, *awaited})


@pytest.mark.parametrize(("late", "other"), [("w0", "w1"), ("w1", "w0")])
def test_a_late_worker_is_given_no_search_until_it_is_heard_again(late, other):
    world = World(2)
    world.run(0)
    world.silent = {late}
    world.scheduler.answered(world.scheduler.workers[late], world.now)
    world.run(timing.LATE + TICK)
    world.submit("a", n=20, seconds=99)
    world.run(1)
    assert world.orders[other].search and not world.orders[late].search
    world.silent = set()
    world.run(1)
    assert world.sizes() == {20: 2}
