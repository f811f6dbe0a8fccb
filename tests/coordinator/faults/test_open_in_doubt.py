"""A withdrawal costs an open request only time, whenever it comes."""

import pytest
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import (
    LiveJob,
    ProveJob,
    ReproveJob,
    ResizeJob,
    task_id,
)
from rbfoundry.cluster.messages import JobReport
from rbfoundry.ledger.application import Rejected
from rbfoundry.worker.pricing import Pricing
from tests.catalog.bench import LIAR, committee, proved, rebuilt
from tests.coordinator.for_networks import DEAR, GOOD, LOCAL, SHORT, SLOW, Networked, hold


class Upgraded(Networked):
    """The build "old" proves first. Repeated ones are far back in line, and reports may be late."""

    def __init__(self):
        self.is_late = False
        super().__init__()
        self.quick, self.build = (Pricing, ProveJob, ResizeJob, LiveJob), "old"

    def offer(self, *pieces, **options):
        return super().offer(*(rebuilt(one, self.build) for one in pieces), **options)

    def report(self, name, order):
        report = super().report(name, order)
        if self.is_late and isinstance(order.job, ProveJob):
            self.withdraw()  # The scheduler reads of the proof and the withdrawal at once, before the report.
            return JobReport(order.handed, awaited=order.awaited)
        return report

    def withdraw(self):
        self.build = None
        self.do(c.Withdraw("old", "olga"))
        self.is_late = False


def with_a_sound_plan():
    (world := Upgraded()).build = None
    hold(world, GOOD)
    world.build = "old"
    return world


@pytest.mark.parametrize("is_late", [False, True])
def test_it_keeps_its_installed_plan(is_late):
    (world := with_a_sound_plan()).is_late = is_late
    world.search("r", seconds=3, origins=("a1",), installed=(api.InstalledPlan(f"{GOOD}# ours\n", LOCAL),))
    world.run(2)
    world.withdraw()
    world.run(20)
    request = world.request("r")
    assert (request.state, [plan.kept for plan in request.plans], request.warnings) == ("done", [True], ())


@pytest.mark.parametrize("on_network", [False, True])
def test_it_keeps_a_find_whose_proof_is_saved_before_and_reported_after(on_network):
    (world := Upgraded()).is_late = True
    if on_network:
        world.search("r", seconds=1, origins=("a1",))
        world.find_plan(GOOD)
    else:
        world.submit("r", seconds=1)
        world.run(0)
        world.find(committee(7, core=4))
    world.run(20)
    assert world.request("r").answer.outcome == "found"


def test_a_replaced_plan_is_called_unsafe_only_until_it_is_proved_again():
    (world := with_a_sound_plan()).quick = ProveJob, Pricing
    world.search("r", seconds=1, origins=("a1",), installed=(api.InstalledPlan(DEAR, LOCAL),))
    world.run(3)
    world.withdraw()
    world.quick += (LiveJob,)
    world.run(3)
    assert (ended := world.request("r")).closed and "may be unsafe" in ended.warnings[0]
    world.quick += (ReproveJob,)
    world.run(5)
    assert world.request("r") == replace(ended, warnings=())


@pytest.mark.parametrize("seconds", [0, 1])
def test_it_waits_for_the_new_proof_of_the_simplest_text(seconds):
    (world := Upgraded()).offer(proved(SHORT, LIAR))
    world.withdraw()
    world.offer(proved(SLOW, LIAR))
    world.submit("r", prefer="simplest", seconds=seconds)
    world.submit("cheapest", seconds=seconds)
    world.run(5)
    assert world.request("cheapest").closed
    [job] = (job.id for job in world.jobs if isinstance(job, ReproveJob))
    with pytest.raises(Rejected, match="request r is waiting"):
        world.do(c.CancelTask(task_id(job), api.Engineer("olga", operator=True), job))
    world.quick += (ReproveJob,)
    world.run(5)
    assert world.request("r").answer.winner.source == SHORT
