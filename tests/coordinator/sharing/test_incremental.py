"""An event costs what it changes, and the indexes that make it so agree with a count from scratch."""

import asyncio
import random
from collections import Counter
from itertools import islice

import pytest
from msgspec.structs import replace

from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import LiveJob, ProveJob
from rbfoundry.coordinator import policy, timing
from rbfoundry.coordinator.backlog import Kind
from rbfoundry.coordinator.holding import MOST_IN_A_TURN, Holding
from rbfoundry.coordinator.phases import Phase
from rbfoundry.coordinator.queues import KeyedQueue
from rbfoundry.coordinator.shares import SWAPS_A_SECOND, Claim, Shares
from rbfoundry.core.model import Model
from rbfoundry.worker.pricing import Pricing
from tests.catalog.bench import committee
from tests.coordinator.for_networks import GOOD, LOCAL, PAIR, SPREAD, Networked, hold, price
from tests.coordinator.for_sizes import EVERYTHING, FAIR, TWO_STEP, die
from tests.coordinator.world import TICK, World, at_once


def reviews_of(world):
    """A list that gains the problem of each review."""
    searches, reviewed = world.scheduler.searches, []
    review = searches.review
    searches.review = lambda problem_id, moment: (reviewed.append(problem_id), review(problem_id, moment))
    return reviewed


def test_a_worker_that_ends_a_job_gets_the_next_in_a_plan_that_reviews_only_its_search():
    world = World(1, quick=())
    for n in range(8, 32):
        world.submit(f"other-{n}", faults=("byzantine:2",), budget=999, n=n, seconds=99)
    world.submit("r", first=True)
    while 7 not in world.sizes():
        world.run(TICK)
    world.find(FAIR)
    world.quick, reviewed = (ProveJob,), reviews_of(world)
    assert world.scheduler.heard(world.poll("w0"), world.now)[1]
    (worker,) = world.scheduler.plan(world.now)
    assert worker.orders.search and not any(isinstance(order.job, ProveJob) for order in worker.orders.jobs)
    assert set(reviewed) == {"byzantine:1/07"}


def test_a_request_passes_through_its_phases():
    world, phases = World(2, quick=()), []
    world.submit("r", seconds=1)
    world.run(0)
    world.find(FAIR)
    for seconds, world.quick in (0, ()), (2, ()), (0, (ProveJob,)):
        world.run(seconds)
        phases.append(world.scheduler.searches.requests["r"].phase)
    assert phases == [Phase.SEARCHING, Phase.PROVING, Phase.CONFIRMING] and world.holders(LiveJob)


def test_a_new_search_on_a_large_cluster_reports_its_effort_as_soon_as_on_a_small_one():
    world = World(300)
    world.submit("r")
    world.run(0)
    holds = {(bool(one.search), world.scheduler.hold(one)) for one in world.scheduler.workers.values()}
    assert holds == {(True, timing.SHORTEST_HOLD), (False, 1.2)}


@pytest.mark.parametrize("seed", range(5))
def test_a_keyed_queue_agrees_with_a_dictionary(seed):
    chance, queue, ranks = random.Random(seed), KeyedQueue(), {}
    for _ in range(2000):
        key = str(chance.randrange(12))
        if chance.random() < 0.8:
            queue.put(key, rank := chance.randrange(20))
            ranks[key] = rank
        else:
            queue.discard(key)
            ranks.pop(key, None)
        assert not ranks or (queue.lowest, queue.first) == min((rank, key) for key, rank in ranks.items())
    assert sorted(queue.take(10)) == sorted(key for key, rank in ranks.items() if rank <= 10)


@pytest.mark.parametrize("seed", range(20))
def test_shares_come_to_rest_with_every_worker_given_that_has_room(seed):
    chance, shares = random.Random(seed), Shares()
    for step in range(200):
        name, engineers = str(chance.randrange(12)), frozenset(chance.sample("abcd", chance.randint(1, 2)))
        used = chance.choice([0, 0.3, 2, 15, 400]) * chance.random()
        claim = Claim(name, engineers, used, chance.random() < 0.1)
        shares.put(name, claim if chance.random() < 0.8 else None)
        workers = chance.randrange(30)
        assert len(list(islice(shares.balance(workers, step / 10), 1000))) < 1000
        assert shares.total == shares.given.total() <= workers and set(+shares.given) <= set(shares.claims)
        assert all(shares.given[one.problem_id] <= 1 for one in shares.claims.values() if one.suspect)
        assert shares.total == workers or all(one.used < 2 or one.suspect for one in shares.claims.values())


@pytest.mark.parametrize("seed", range(12))
def test_plans_of_one_step_a_stage_keep_the_indexes_right_and_answer_everything(seed):
    chance, world = random.Random(seed), World(5, EVERYTHING)

    def plans():
        for _ in range(10_000):
            yield from world.scheduler.plan(world.now, lambda steps: islice(steps, 1))
            if not world.scheduler.is_behind:
                return
        pytest.fail("the plans do not come to an end")

    world.plan = plans

    def some_workers():
        return set(chance.sample(sorted(world.stamps), chance.randrange(3)))

    steps = [
        lambda name: world.submit(
            name, chance.choice("ab"), n=chance.choice([7, 8]), seconds=chance.choice([1, None])
        ),
        lambda name: world.check(name),
        lambda _: world.find(chance.choice([FAIR, TWO_STEP])),
        lambda _: world.find(committee(8), Model(8, liars=1)),
        lambda _: setattr(world, "quick", tuple(chance.sample(EVERYTHING, chance.randrange(3)))),
        lambda _: setattr(world, chance.choice(["stalled", "frozen"]), some_workers()),
        lambda _: setattr(world, "setbacks", dict.fromkeys(some_workers(), "unable")),
        lambda _: die(world, chance.choice(sorted(world.stamps))),
        lambda _: world.fail_over(),
    ]
    for number in range(25):
        chance.choice(steps)(f"id-{number}")
        world.run(chance.choice([0, TICK, 2]))
        scheduler, workers = world.scheduler, list(world.scheduler.workers.values())
        held = Counter(job_id for worker in workers for job_id in worker.jobs)
        assert held == {job_id: len(holders) for job_id, holders in scheduler.placing.holders.items()}
        assert {job_id for lane in scheduler.backlog.lanes(*Kind) for job_id in lane.running} <= held.keys()
        assert scheduler.workers.ready == len(ready := [one for one in workers if one.is_ready(world.now)])
        staff = {name: search.workers for name, search in scheduler.searches.active.items() if search.workers}
        assert staff == Counter(worker.orders.search.problem_id for worker in ready if worker.orders.search)
    world.stalled, world.frozen, world.setbacks, world.quick = set(), set(), {}, EVERYTHING
    for _ in range(3 * round(policy.PATIENCE)):
        world.run(1 if world.scheduler.searches.requests else 0)
    assert not world.scheduler.searches.requests


def test_workers_leave_one_search_for_another_no_faster_than_the_coordinator_can_afford():
    shares = Shares()
    for second, (name, used) in enumerate([("old", 500.0), ("new", 100.0), ("new", 100.0)]):
        shares.put(name, Claim(name, frozenset([name]), used))
        list(shares.balance(2000, second))
        assert (shares.total, shares.given["new"]) == (2000, second * SWAPS_A_SECOND)


def test_a_worker_keeps_a_search_that_the_new_coordinator_has_yet_to_load():
    world = World(2)
    for faults in "crash:1", "crash:2", "crash:3", "byzantine:1":
        world.submit(faults.replace(":", ""), faults=(faults,), budget=99, seconds=99)
    world.run(TICK)
    before = {name: orders.search.id for name, orders in world.orders.items()}
    world.fail_over()
    at_once(world.scheduler.update(changes := world.ask(c.GetChanges(None)), world.now))
    for name in world.stamps:
        poll = replace(world.poll(name), holding=(world.orders[name].search.problem_id,))
        world.scheduler.heard(poll, world.now)
    assert world.plan() == []
    world.cursor, world.silent, world.orders = changes.cursor, set(world.stamps), {}
    world.run(TICK)
    assert {name: orders.search.id for name, orders in world.orders.items()} == before


def test_after_a_takeover_a_worker_does_not_wait_for_the_reviews_of_other_searches():
    world = World(1)
    for n in range(8, 32):
        world.submit(f"r{n}", faults=("byzantine:2",), budget=999, n=n, seconds=99)
    while 31 not in world.sizes():
        world.run(TICK)
    held = world.orders["w0"].search.problem_id
    world.fail_over()
    for _ in range(2):
        changes = world.ask(c.GetChanges(world.cursor, world.scheduler.searches.wanted()))
        at_once(world.scheduler.update(changes, world.now))
        world.cursor = changes.cursor
    world.scheduler.heard(replace(world.poll("w0"), holding=(held,)), world.now)
    (worker,) = world.scheduler.plan(world.now, lambda steps: islice(steps, 1))
    assert worker.orders.search.problem_id == held


@pytest.mark.parametrize("seconds", [None, 2])
def test_an_answer_holds_a_plan_whose_proof_is_slow_though_another_proof_has_outgrown_a_worker(seconds):
    world, network = Networked(), PAIR.replace("}]", '}, { between = ["a4", "b"], price = 19, delay = 10 }]')
    hold(world, GOOD, network, SPREAD)
    world.search("r", network, origins=("a1",), seconds=seconds)
    world.endless.add(large := f"# large\n{GOOD}")
    world.find_plan(large, LOCAL, network, checked=False)
    world.quick = (Pricing, LiveJob)
    world.find_plan(GOOD, LOCAL, network, checked=False)
    world.run(100)
    assert not (world.request("r").closed or world.sizes())
    world.quick = (Pricing, LiveJob, ProveJob)
    world.run(3)
    assert world.prices("r") == {"a1": price(GOOD, LOCAL, network)}


async def test_held_calls_go_a_few_in_a_turn_and_those_with_news_first():
    holding = Holding()
    replaced = holding.hold("0", 60)
    calls = [holding.hold(str(number), 0) for number in range(3 * MOST_IN_A_TURN)]
    urgent, resting = holding.hold("urgent", 60), holding.hold("resting", 60)
    holding.release("urgent")
    await urgent
    assert sum(call.done() for call in calls) < 2 * MOST_IN_A_TURN
    await asyncio.gather(*calls)
    assert replaced.cancelled() and not resting.done()
