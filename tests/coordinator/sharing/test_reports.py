"""What the coordinator asks the ledger to close: a little at a time, each once, and single requests first."""

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.requests.origins import prepared_or_refused, submission
from rbfoundry.coordinator import timing
from tests.coordinator.for_batches import UNEVEN, batch
from tests.coordinator.for_networks import FAULTS, PAIR, Networked

PRICED = api.Question(faults=FAULTS, network=PAIR, seconds=0)


def ready(count):
    """A batch, and then a single request, that need nothing more. The ledger has heard of none of that."""
    world = Networked(16)
    world.quorum, world.unsaved = False, c.Report(world.epoch)
    world.do(
        c.SubmitBatch("b", "ada", api.BatchPart((PRICED,) * count), (prepared_or_refused(PRICED),) * count)
    )
    world.run(2)
    world.do(submission("single", "bob", PRICED))
    world.run(1)
    return world


def test_a_report_is_short_and_begins_with_what_is_no_part_of_a_batch():
    world = ready(64)
    decided = world.scheduler.news(world.now).decided
    assert decided[0] == "single" and 8 * len(decided) <= 400


def test_a_coordinator_that_is_behind_in_reading_asks_for_nothing_twice():
    scheduler = (world := ready(3)).scheduler
    news = scheduler.news(world.now)
    scheduler.saved(news, world.do(news))
    assert len(news.decided) == 4 and not scheduler.news(world.now + 9 * timing.PULSE).decided


def test_on_a_large_cluster_only_the_workers_of_a_batch_poll_less_often():
    world = Networked(400)
    batch(world, [PAIR])
    world.do(submission("single", "bob", api.Question(faults=FAULTS, network=UNEVEN)))
    world.run(0)
    busy = [worker for worker in world.scheduler.workers.values() if worker.jobs]
    holds = {(order.job.yields, world.scheduler.hold(one)) for one in busy for order in one.jobs.values()}
    assert holds == {(True, 1.6), (False, timing.HOLD)}
