"""Known faults of requests and jobs. Each has a file in journal/bugs."""

import pytest

from rbfoundry.catalog.records import LiveJob
from rbfoundry.catalog.verdicts.disputes import MAX_LISTED
from rbfoundry.core.model import Model
from rbfoundry.net import timing
from tests.catalog.bench import Bench, committee, evidence, proved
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


@known("a request that has a protocol allows a cheaper one's proof at most 10 s of computing")
def test_a_cheaper_find_is_in_the_answer_though_its_proof_is_slow():
    world = asked(seconds=3)
    world.find(TWO_STEP)
    world.run(2)
    world.quick = (LiveJob,)
    world.find(FAIR)
    world.run(2 * timing.GAIN_GRACE)
    world.quick = EVERYTHING
    world.run(timing.CALM + TICK)
    assert world.costs("r") == [(30, 2)]


@known("idle workers drop a resized text whose proof needs shards, and count it as tried")
def test_a_resized_text_that_needs_shards_is_served_though_idle_workers_met_it_first():
    world = World(2, EVERYTHING)
    world.too_large = {7}
    world.offer(proved(committee(5), Model(5, liars=1)))
    world.submit("small", n=5)
    world.run(3 * timing.CALM)
    world.submit("r", seconds=1)
    world.run(2)
    assert world.costs("r") == [(18, 2)]


@known("an alarm is one record, and holds at most 1,000 requests")
def test_an_alarm_lists_every_request_that_was_given_the_disputed_key():
    bench, bracha = Bench(), evidence("bracha")
    bench.offer(bracha)
    for number in range(MAX_LISTED + 1):
        bench.submit(f"r{number}", seconds=0)
    bench.live(bracha.verdict.key, "violated")
    assert len(bench.alarms[0].requests) == MAX_LISTED + 1
