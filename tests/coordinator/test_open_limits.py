"""Known faults of requests and jobs. Each has a file in journal/bugs."""

import pytest

from rbfoundry.catalog.records import LiveJob
from rbfoundry.net import timing
from tests.catalog.bench import evidence
from tests.coordinator.test_closing import EVERYTHING, FAIR, TWO_STEP, asked
from tests.coordinator.world import TICK, World


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@known("nothing tells a run that can never finish from one that trouble keeps from finishing")
def test_a_request_ends_though_no_worker_can_ever_finish_its_live_run():
    world = World(2)
    world.offer(evidence("bracha"))
    world.setbacks = dict.fromkeys(world.stamps, "unable")
    world.submit("r", seconds=0.1)
    world.run(600)
    assert world.request("r").closed


@known("a proof on shards may take days, so a request that has a protocol allows it at most 10 s")
def test_a_cheaper_find_is_in_the_answer_though_its_proof_needs_shards():
    world = asked(seconds=3)
    world.find(TWO_STEP)
    world.run(2)
    world.quick, world.on_shards = (LiveJob,), True
    world.find(FAIR)
    world.run(2 * timing.GAIN_GRACE)
    world.quick = EVERYTHING
    world.run(timing.CALM + TICK)
    assert world.costs("r") == [(30, 2)]
