"""Work that has stopped counting makes room: a proof that nobody waits for, and a late worker's search."""

import pytest

from rbfoundry.coordinator.backlog import Want
from rbfoundry.coordinator.placing import MOST_JOBS
from rbfoundry.net import timing
from tests.coordinator.test_turns import Queue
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


def test_a_search_gets_another_worker_as_soon_as_its_own_is_late():
    world = World(2)
    world.submit("a", "ada", n=20, seconds=99)
    world.submit("b", "bob", n=21, seconds=99)
    world.run(0)
    late, other = sorted(world.orders, key=lambda name: world.orders[name].search.problem.n)
    assert world.sizes() == {20: 1, 21: 1}
    world.silent = {late}
    world.scheduler.answered(world.scheduler.workers[late], world.now)
    helped = set()
    for _ in range(round(timing.SILENT / 2 / TICK)):
        world.run(TICK)
        helped.add(world.orders[other].search.problem.n)
    assert helped == {20, 21}
