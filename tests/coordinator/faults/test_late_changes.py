"""A worker's report can reach the coordinator before the change in the ledger that it speaks of."""

import pytest

from rbfoundry import api
from tests.coordinator.for_networks import LOCAL, WRONG, Networked


class Busy(Networked):
    def plan_offer(self, text, listed, job=None):
        self.check(f"unrelated-{len(self.done)}")
        return super().plan_offer(text, listed, job)


@pytest.mark.parametrize("options", [{"seconds": 0}, {"first": True}, {}])
def test_a_request_ends_though_the_proof_of_its_installed_plan_changes_no_front(options):
    world = Busy()
    world.solved()
    for name in "r", "again":
        world.search(name, installed=(api.InstalledPlan(WRONG, LOCAL),), **options)
        world.run(5)
        assert world.request(name).closed
