"""What requests do where no rule could do better. Each has a file in journal/bugs."""

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.coordinator import policy
from rbfoundry.coordinator.retries import LONGEST_RETRY_SECONDS
from tests.catalog.bench import evidence
from tests.coordinator.for_sizes import EVERYTHING, with_a_find_left_out
from tests.coordinator.world import TICK, World


def test_a_request_whose_live_run_no_worker_can_finish_says_why_and_ends_with_a_repair_or_a_cancel():
    world = World(2, EVERYTHING)
    world.offer(evidence("bracha"))
    world.setbacks = dict.fromkeys(world.stamps, "unable")
    world.submit("r", seconds=0.1), world.submit("impatient", seconds=0.1)
    world.run(600)
    assert not world.request("r").closed
    assert "is held up: it went wrong" in world.overview().delays["byzantine:1/07"]
    assert world.do(c.Cancel("impatient", api.Engineer("ada"))).answer.protocols[0].proofs[0].live is None
    del world.setbacks["w1"]
    world.run(2 * LONGEST_RETRY_SECONDS)
    assert world.request("r").answer.protocols[0].proofs[0].live.outcome == "confirmed"


def test_an_answer_names_a_cheaper_find_whose_proof_needs_shards_until_that_is_proved():
    world = with_a_find_left_out()
    assert (world.request("r").unproven, world.request("r").cheaper) == (api.Unproven(30, 2), None)
    assert world.submit("at-once", seconds=0).unproven == api.Unproven(30, 2)
    assert world.submit("too-slow", seconds=0, max_steps=1).unproven is None
    world.quick = EVERYTHING
    world.run(policy.CALM + TICK)
    assert (world.request("r").unproven, world.request("r").cheaper.messages) == (None, 30)
    assert world.costs("r") == [(48, 2)]
