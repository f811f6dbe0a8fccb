"""A shard is listed under a task that can be cancelled, or else its host is told to drop it."""

import random

import pytest
from msgspec.structs import replace

from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import ProveJob
from rbfoundry.cluster.messages import BorrowHosts
from rbfoundry.coordinator import timing
from tests.coordinator.for_networks import GOOD, Networked
from tests.coordinator.for_sizes import (
    ADA,
    FAIR,
    cancel,
    task_for,
    told_to_drop,
    with_a_find_left_out,
    with_shards,
)
from tests.coordinator.world import TICK, World


def hosts_listed(world):
    return sum(task.workers.get("holding shards", 0) for task in world.overview().tasks)


def with_a_check():
    world = World(3)
    world.check("k")
    world.run(TICK)
    with_shards(world, "k")
    return world, lambda: None


def with_a_proof():
    world = with_a_find_left_out()
    with_shards(world, world.job(world.holders(ProveJob)[0], ProveJob).id)
    return world, lambda: world.find(FAIR)


def with_a_plan():
    world = Networked()
    world.endless.add(GOOD)
    world.search("r", seconds=99)
    world.find_plan(GOOD, checked=False)
    world.run(2)
    with_shards(world, world.job(world.holders(ProveJob)[0], ProveJob).id)
    return world, lambda: world.find_plan(GOOD, checked=False)


EACH_KIND = pytest.mark.parametrize("begin", [with_a_check, with_a_proof, with_a_plan])


def test_a_new_coordinator_has_the_shards_of_a_check_that_ended_before_it_dropped():
    world, _ = with_a_check()
    world.do(c.CancelCheck("k", ADA))
    world.fail_over()
    world.run(0)
    assert told_to_drop(world) == {"space"}


@EACH_KIND
def test_inherited_shards_are_listed_and_can_be_cancelled_before_a_director_asks_for_them(begin):
    world, _ = begin()
    world.fail_over()
    world.run(TICK)
    assert (told_to_drop(world), hosts_listed(world)) == ({""}, len(world.orders))
    assert cancel(world, task_for(world, "holding shards").id).cancelled
    assert (told_to_drop(world), hosts_listed(world)) == ({"space"}, 0)


@EACH_KIND
def test_they_are_kept_if_their_job_comes_back(begin):
    world, repeat_find = begin()
    world.fail_over()
    for tick in range(round(2 * timing.LEASE / TICK)):
        world.run(TICK)
        if tick * TICK == timing.SILENT:
            repeat_find()
        assert (told_to_drop(world), hosts_listed(world)) == ({""}, len(world.orders))


@pytest.mark.parametrize("begin", [with_a_proof, with_a_plan])
def test_they_are_dropped_if_it_does_not_and_allowed_again_if_it_does_later(begin):
    world, repeat_find = begin()
    job, poll = world.poll("w0").shard_job, world.poll
    world.fail_over()
    world.orders = {}
    world.run(timing.LEASE + TICK)
    world.poll = lambda *arguments: replace(poll(*arguments), shard=("", 0), shard_job="")
    world.run(1)
    assert told_to_drop(world) == {"space"}
    repeat_find()
    world.run(4)
    assert world.scheduler.lend(BorrowHosts("w0", 9, job, "space"), world.now)
    world.run(0)
    assert told_to_drop(world) == {""}


@pytest.mark.parametrize("seed", range(10))
def test_that_holds_whoever_has_handed_the_shards_out(seed):
    world, chance, shards, draining, is_open = World(4), random.Random(seed), {}, set(), {}
    poll = world.poll

    def polled(name, seconds):
        job = shards.get(name, "")
        return replace(poll(name, seconds), shard=(job, 1), shard_job=job, draining=name in draining)

    world.poll = polled
    for number in range(60):
        name, job = chance.choice(list(world.stamps)), f"k{chance.randint(number // 10, number // 10 + 2)}"
        if job not in is_open:
            world.check(job)
            is_open[job] = True
        match chance.choice(["host", "host", "lend", "cancel", "drain", "takeover", "lose"]):
            case "host":
                shards[name] = job
            case "lend":
                world.scheduler.lend(BorrowHosts(name, 2, job, job), world.now)
            case "cancel":
                world.do(c.CancelCheck(job, ADA))
                is_open[job] = False
            case "drain":
                draining ^= {name}
            case "takeover":
                world.fail_over()
            case "lose":
                world.scheduler.lose(name)
        world.run(chance.choice([0, TICK, 3]))
        seen = world.overview()
        listed = {task.id: task.workers.get("holding shards", 0) for task in seen.tasks}
        for host, held in shards.items():
            assert world.orders[host].drop_shard == ("" if is_open[held] else held)
            assert listed[held] >= [*shards.values()].count(held) if is_open[held] else held not in listed
        busy = [worker for worker in seen.workers if worker.doing not in ("idle", "drained")]
        assert len(busy) <= sum(sum(task.workers.values()) for task in seen.tasks)
