"""A find that one worker can prove is in the answer, however many cheaper ones need shards."""

import pytest

from rbfoundry.catalog.records import ProveJob
from rbfoundry.cluster.messages import Find, JobReport
from rbfoundry.coordinator.sizes.candidates import MOST_PROOFS
from tests.catalog.bench import committee
from tests.coordinator.for_networks import DEAR, GOOD, Networked, price
from tests.coordinator.for_sizes import EVERYTHING, FAIR, TWO_STEP
from tests.coordinator.world import World


class Sharding(World):
    def report(self, name, order):
        if not (isinstance(order.job, ProveJob) and order.job.source.startswith("large")):
            return super().report(name, order)
        computed = self.computed[name, order.handed]
        progress = {"shards": 2} if computed > 12 else {}
        return JobReport(order.handed, awaited=order.awaited, computed=computed, progress=progress)


@pytest.mark.parametrize("workers", [2, 16], ids=["crowded", "roomy"])
@pytest.mark.parametrize("large", [1, 4, 9])
def test_it_is_proved_and_few_proofs_stay_on_shards(large, workers):
    (world := Sharding(workers, EVERYTHING)).submit("r", seconds=3)
    world.submit("other", "bob", faults=("crash:1",), seconds=600)
    world.run(0)
    world.find(TWO_STEP)
    world.finds["byzantine:1/07"] = tuple(Find(f"large {at}", (20 + at, 2), False) for at in range(large))
    world.find(FAIR, checked=False)
    world.run(30 + 15 * large)
    assert world.costs("r") == [(30, 2)]
    held = {one.job for orders in world.orders.values() for one in orders.jobs}
    assert (
        1 <= sum(isinstance(job, ProveJob) and job.source.startswith("large") for job in held) <= MOST_PROOFS
    )


@pytest.mark.parametrize("seconds", [2, 40])
def test_so_is_a_plan(seconds):
    class Slow(Networked):
        def report(self, name, order):
            computed = self.computed[name, order.handed]
            if isinstance(order.job, ProveJob) and order.job.source == DEAR and computed < seconds:
                return JobReport(order.handed, awaited=order.awaited, computed=computed)
            return super().report(name, order)

    (world := Slow()).endless = {GOOD}
    world.search("r", origins=("a1",))
    world.find_plan(committee(8, core=5))
    for text in GOOD, DEAR:
        world.find_plan(text, checked=False)
    world.run(60)
    assert world.prices("r") == {"a1": price(DEAR)}
