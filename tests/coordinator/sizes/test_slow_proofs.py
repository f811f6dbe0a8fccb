"""A slow proof holds up no search. A request that has a protocol awaits it unless it needs shards."""

import pytest

from rbfoundry import api
from rbfoundry.catalog.records import LiveJob, ProveJob
from rbfoundry.cluster.messages import BorrowHosts, Find
from rbfoundry.cluster.timing import ASK_AGAIN
from rbfoundry.coordinator import policy
from rbfoundry.coordinator.workers import SLOW_JOB_SECONDS
from tests.coordinator.for_sizes import BRACHA, EVERYTHING, FAIR, TWO_STEP, asked
from tests.coordinator.world import TICK, World

SLOW = Find("# slow\n" + BRACHA, (27, 3))


def with_a_background_proof(workers, found_at=15):
    """The problem has a protocol and no open request. The proof of a cheaper find has had over 15 s."""
    world = asked(workers, seconds=3)
    world.find(FAIR)
    world.run(found_at)
    world.quick, world.on_shards = (LiveJob,), True
    world.finds["byzantine:1/07"] = (SLOW,)
    world.run(20)
    assert world.request("r").closed
    assert world.holders(ProveJob)
    return world


@pytest.mark.parametrize("options", [{}, {"seconds": 3}])
@pytest.mark.parametrize("checked", [True, False])
@pytest.mark.parametrize("takeover", [True, False])
def test_a_cheaper_find_is_in_the_answer_though_its_proof_is_slow(options, checked, takeover):
    world = asked(**options)
    world.find(TWO_STEP)
    world.run(2)
    world.quick = (LiveJob,)
    world.find(FAIR, checked=checked)
    world.run(2 * policy.LONG_PROOF)
    if takeover:
        world.fail_over()
        world.find(FAIR, checked=checked)
    world.run(10 * policy.LONG_PROOF)
    assert "30 messages" in world.overview().delays["byzantine:1/07"]
    world.quick = EVERYTHING
    world.run(TICK)
    assert world.costs("r") == [(30, 2)]


def with_unchecked_finds(*finds):
    """A default request has 48 messages, and its search has just ended. These finds' proofs do not end."""
    world = asked(8)
    world.find(TWO_STEP)
    world.run(policy.LONG_TIME_LIMIT - 1)
    world.quick, world.finds["byzantine:1/07"] = (LiveJob,), finds
    world.run(1 + TICK)
    return world


def test_a_default_request_awaits_the_slow_proof_of_a_slightly_cheaper_find_until_that_needs_shards():
    world = with_unchecked_finds(Find(SLOW.source, (47, 3)))
    world.run(5 * policy.LONG_PROOF)
    assert not world.request("r").closed
    world.on_shards = True
    world.run(1)
    assert (world.costs("r"), world.request("r").unproven) == ([(48, 2)], api.Unproven(47, 3))
    assert world.holders(ProveJob)


@pytest.mark.parametrize("takeover", [True, False])
def test_a_default_answer_holds_a_cheaper_find_that_one_worker_can_prove(takeover):
    world = with_unchecked_finds(Find(FAIR, (30, 2)))
    if takeover:
        world.fail_over()
        world.find(FAIR, checked=False)
    world.run(2 * policy.LONG_PROOF)
    world.quick = EVERYTHING
    world.run(1)
    assert world.costs("r") == [(30, 2)]


def test_a_request_that_needs_no_search_is_not_held_up_by_the_slow_proof_of_idle_workers_find():
    world = asked()
    world.find(FAIR)
    world.run(15)
    world.quick = (LiveJob,)
    world.finds["byzantine:1/07"] = (SLOW,)
    world.run(20)
    world.submit("again")
    world.run(policy.LONG_PROOF)
    assert world.costs("again") == [(30, 2)]


def test_the_only_worker_searches_beside_a_slow_proof_that_nobody_needs():
    world = with_a_background_proof(1, found_at=2)
    world.submit("again", seconds=1)
    world.submit("easy", "bob", ("crash:2",), n=9, seconds=1)
    world.run(SLOW_JOB_SECONDS + 3)
    assert world.request("easy").closed
    world.run(policy.LONG_PROOF)
    assert world.costs("again") == [(30, 2)]


def test_the_only_worker_searches_beside_the_slow_proof_of_a_requests_only_protocol():
    world = asked(1, quick=(), first=True)
    world.find(FAIR)
    world.submit("other", "bob", ("crash:2",), n=9, seconds=5)
    assert not world.run(SLOW_JOB_SECONDS - TICK)
    world.run(1)
    assert (world.sizes(), world.holders(ProveJob)) == ({9: 1}, ["w0"])


@pytest.mark.parametrize("has_protocol", [True, False])
def test_a_proof_that_other_checks_leave_no_host_holds_up_only_a_request_with_no_protocol(has_protocol):
    world = asked(1, seconds=3)
    if has_protocol:
        world.find(FAIR)
    world.run(2)
    world.quick = (LiveJob,)
    world.finds["byzantine:1/07"] = (SLOW,)
    world.check("k", "bob")
    world.run(SLOW_JOB_SECONDS + 2)
    proof = world.job("w0", ProveJob)
    world.on_shards = True  # A worker reports that while it waits for hosts, too.
    for _ in range(round((policy.LONG_PROOF + 2) / ASK_AGAIN)):
        assert world.scheduler.lend(BorrowHosts("w0", 9, "k", "check"), world.now)
        assert not world.scheduler.lend(BorrowHosts("w0", 9, proof.id, "proof"), world.now)
        world.computed.clear()
        world.run(ASK_AGAIN)
    assert world.costs("r") == ([(30, 2)] if has_protocol else None)


def test_the_crashes_of_a_check_that_is_called_audit_are_counted():
    world = World(2)
    world.setbacks = dict.fromkeys(world.stamps, "crashed")
    world.check("audit")
    for _ in range(20):
        world.now += TICK
        world.round(TICK)
    assert any(order.give_up for _, order in world.tries)
