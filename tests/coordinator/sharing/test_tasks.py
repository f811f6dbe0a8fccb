"""All that a worker does is listed, and can be cancelled by the id that it is listed under."""

import random

import pytest

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import AuditJob, CheckJob, LiveJob, ProveJob, ReproveJob, ResizeJob
from rbfoundry.cluster.messages import BorrowHosts
from rbfoundry.coordinator import policy
from rbfoundry.ledger.application import Rejected
from tests.catalog.bench import LIAR, evidence, proved
from tests.coordinator.for_sizes import (
    ADA,
    BOB,
    EVERYTHING,
    FAIR,
    OPTIMAL,
    TWO_STEP,
    asked,
    cancel,
    overview,
    task_for,
    told_to_drop,
    with_a_find_left_out,
    with_shards,
)
from tests.coordinator.world import TICK, World


def test_a_proof_that_outlasts_its_request_is_counted_and_listed_with_its_hosts():
    world = with_a_find_left_out()
    (director,) = world.holders(ProveJob)
    world.scheduler.lend(BorrowHosts(director, 9, world.job(director, ProveJob).id, "space"), world.now)
    task, seen = task_for(world, "proving"), overview(world)
    assert (task.kind, task.about, task.workers["holding shards"]) == ("atlas", "n=7, byzantine:1", 4)
    assert [*task.workers][-1] == "holding shards"
    assert seen.jobs == len({order.job.id for orders in world.orders.values() for order in orders.jobs}) > 0
    assert api.require_name("the id", task.id) in [check["id"] for check in seen.on_shards]


@pytest.mark.parametrize("takeover", [False, True])
def test_a_cancelled_proof_stays_stopped_until_a_request_needs_it(takeover):
    world = with_a_find_left_out()
    name = task_for(world, "proving").id
    assert cancel(world, name, BOB) == api.Cancellation(name, "atlas", True)
    if takeover:
        world.fail_over()
        world.find(FAIR)
    for _ in range(40):
        world.run(policy.FIRST_REST / 10)
        assert not world.sizes()
        assert all(world.job(worker, ProveJob).problem.n != 7 for worker in world.holders(ProveJob))
    assert cancel(world, name).cancelled
    world.quick = EVERYTHING
    world.submit("again")
    world.run(policy.LONG_PROOF)
    assert world.submit("later", seconds=0).front[0].messages == 30
    assert world.sizes()


def test_background_work_that_has_given_way_to_a_request_is_still_cancelled():
    world = asked(seconds=1)
    world.find(FAIR)
    world.run(1 + 3 * policy.CALM)
    name = task_for(world, "searching").id
    world.submit("other", "bob", ("byzantine:2",), 40, 9, seconds=2)
    world.run(1)
    assert name not in [task.id for task in overview(world).tasks]
    assert cancel(world, name, BOB) == api.Cancellation(name, "atlas", True)
    world.run(policy.OVERDUE)
    assert list(world.sizes()) == [9]


def test_a_call_for_hosts_that_arrives_after_the_cancel_gets_none():
    world = World(3)
    world.check("c")
    world.run(TICK)
    ask = BorrowHosts(world.holders(CheckJob)[0], 9, "c", "space")
    assert world.scheduler.lend(ask, world.now)
    cancel(world, "c")
    assert not world.scheduler.lend(ask, world.now)
    assert {worker.doing for worker in overview(world).workers} == {"idle"}


def test_one_cancel_ends_the_resizing_to_all_other_sizes():
    world = asked(seconds=1)
    world.find(FAIR)
    world.run(1)
    world.quick = (LiveJob,)
    world.run(2 * policy.CALM)
    (task,) = (task for task in overview(world).tasks if "resizing" in task.workers)
    cancel(world, task.id, BOB)
    world.run(policy.OVERDUE)
    assert not world.holders(ResizeJob)
    world.quick = EVERYTHING
    world.submit("larger", n=9, seconds=0)
    world.run(TICK)
    assert world.costs("larger")


def test_work_for_the_atlas_is_listed_while_it_waits_for_a_worker():
    world = asked(seconds=1)
    world.find(FAIR)
    world.run(1)
    world.quick = (LiveJob,)
    world.run(2 * policy.CALM)
    (name,) = (task.id for task in overview(world).tasks if "resizing" in task.workers)
    world.silent.update(world.stamps)
    world.run(policy.OVERDUE)
    assert {task.id: task.workers for task in overview(world).tasks}[name] == {}
    cancel(world, name, BOB)
    world.run(policy.OVERDUE)
    assert name not in [task.id for task in overview(world).tasks]


def test_work_that_a_request_waits_for_is_listed_and_cancelled_as_that_request():
    world = with_a_find_left_out()
    name = task_for(world, "proving").id
    world.submit("again", seconds=60)
    world.run(TICK)
    task = task_for(world, "proving")
    assert (task.id, task.kind, task.engineer) == ("again", "request", "ada")
    with pytest.raises(Rejected, match="Conflict: request again is waiting"):
        cancel(world, name)
    with pytest.raises(Rejected, match="Forbidden"):
        cancel(world, "again", BOB)
    assert cancel(world, "again", ADA) == api.Cancellation("again", "request", True)
    assert cancel(world, "r", ADA) == api.Cancellation("r", "request", False)


def test_a_cancelled_audit_is_not_taken_for_one_that_passed_and_keeps_what_it_found():
    world = World(2)
    world.offer(piece := evidence("bracha"))
    world.do(c.StartAudit("a", "ada"))
    world.run(TICK)
    with pytest.raises(Rejected, match="Forbidden"):
        cancel(world, task_for(world, "auditing").id, BOB)
    assert cancel(world, task_for(world, "auditing").id, ADA) == api.Cancellation("a", "audit", True)
    assert not world.holders(AuditJob)
    world.do(c.SaveAudit(world.stamp, "a", 0, 1, (c.Finding(0, flaw="it is wrong"),)))
    assert world.ask(c.GetAudit("a")) == api.Audit("a", 1, 0, 1, (piece.verdict.key,), True, True, "ada")


@pytest.mark.parametrize("kind", [LiveJob, ReproveJob, AuditJob])
def test_only_an_operator_cancels_what_guards_the_answers(kind):
    world = World(2)
    world.offer(piece := evidence("bracha"))
    if kind is LiveJob:
        world.submit("r", seconds=0)
    elif kind is ReproveJob:
        world.do(c.Withdraw(piece.verdict.build, "root"))
    world.run(2 * policy.CALM)
    (task,) = (task for task in overview(world).tasks if task.kind != "atlas")
    assert world.holders(kind)
    with pytest.raises(Rejected, match="only an operator"):
        cancel(world, task.id, ADA)
    cancel(world, task.id)
    world.fail_over()
    world.run(2 * policy.OVERDUE)
    assert not world.holders(kind)


def test_an_id_that_several_kinds_share_means_the_one_that_is_open():
    world = World(1)
    world.submit("same", seconds=0)
    world.check("same")
    world.run(TICK)
    assert cancel(world, "same", ADA) == api.Cancellation("same", "check", True)
    assert not world.holders(CheckJob)
    with pytest.raises(Rejected, match="NotFound"):
        cancel(world, "task-000000000000")


@pytest.mark.parametrize("seed", range(12))
def test_cancelling_all_that_is_listed_idles_every_worker(seed):
    chance, world = random.Random(seed), World(6, EVERYTHING)
    world.offer(evidence("bracha"))
    steps = [
        lambda name: world.submit(name, n=chance.choice([7, 8]), seconds=chance.choice([0, 1, None, 600])),
        world.check,
        lambda name: world.do(c.StartAudit(name, "ada")),
        lambda name: world.find(chance.choice([FAIR, TWO_STEP])),
        lambda name: setattr(world, "quick", tuple(chance.sample(EVERYTHING, chance.randrange(3)))),
        lambda name: world.fail_over(),
    ]
    for number in range(12):
        chance.choice(steps)(f"id-{number}")
        world.run(chance.choice([TICK, 2, 5]))
    world.quick = ()
    for _ in range(100):
        world.run(TICK)
        world.run(0 if overview(world).tasks else 2 * policy.OVERDUE)
        orders, seen = world.orders.values(), overview(world)
        assert sum(task.workers.get("searching", 0) for task in seen.tasks) == world.sizes().total()
        assert sum(sum(task.workers.values()) for task in seen.tasks) >= sum(bool(o.jobs) for o in orders)
        assert seen.jobs >= len({order.job.id for o in orders for order in o.jobs})
        assert seen.searches >= len(world.sizes())
        if not seen.tasks:
            break
        assert cancel(world, chance.choice(seen.tasks).id).cancelled
    assert not any(orders.search or orders.jobs for orders in world.orders.values())


def test_a_host_of_shards_is_not_handed_the_idle_audit_anew_in_each_plan():
    world = with_a_find_left_out()
    world.scheduler.lend(BorrowHosts("w0", 9, "job", "space"), world.now)
    world.round(0)
    assert (world.round(0), world.holders(AuditJob)) == (False, [])


@pytest.mark.parametrize("ending", ["cancelled", "beaten", "a cancelled check"])
def test_the_hosts_of_a_job_that_has_ended_drop_its_shards(ending):
    world = with_a_find_left_out()
    world.check("k")
    world.run(TICK)
    proof = next(order.job for o in world.orders.values() for order in o.jobs if "/07/" in order.job.id)
    with_shards(world, "k" if "check" in ending else proof.id)
    assert told_to_drop(world) == {""}
    if ending == "beaten":
        world.offer(proved(OPTIMAL, LIAR))
        world.run(TICK)
    else:
        cancel(world, task_for(world, "holding shards").id)
    assert told_to_drop(world) == {"space"}


@pytest.mark.parametrize("event", ["takeover", "put off"])
def test_the_shards_of_a_proof_that_leaves_the_queue_for_a_moment_are_kept(event, monkeypatch):
    world = with_a_find_left_out()
    proof = next(order.job for o in world.orders.values() for order in o.jobs if "/07/" in order.job.id)
    with_shards(world, proof.id)
    if event == "takeover":
        world.fail_over()
        world.run(0)
        world.scheduler.lend(BorrowHosts("w0", 9, proof.id, "space"), world.now)
    else:
        monkeypatch.setattr("rbfoundry.coordinator.sizes.search.Search.jobs", lambda *_: ())
    for _ in range(20):
        world.run(TICK)
        assert (world.scheduler.backlog.get(proof.id), told_to_drop(world)) == (None, {""})
