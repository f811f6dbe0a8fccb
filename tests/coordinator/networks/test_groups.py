"""How requests on networks are cut into tasks, in the scheduler and a real catalog."""

from collections import Counter
from itertools import count

import pytest

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import LiveJob, ProveJob, TaskJob
from rbfoundry.catalog.requests.origins import prepared_or_refused
from rbfoundry.cluster.messages import JobReport
from rbfoundry.coordinator import policy, timing
from rbfoundry.worker.pricing import Pricing
from tests.catalog.bench import committee
from tests.coordinator.for_batches import FROM_A, UNEVEN, batch, until_closed
from tests.coordinator.for_networks import (
    DEAR,
    FAULTS,
    GOOD,
    LOCAL,
    PAIR,
    Networked,
    everywhere,
    price,
    tariff,
)
from tests.coordinator.for_sizes import die
from tests.coordinator.scripted import STALL
from tests.coordinator.world import TICK


def uneven(line):
    return UNEVEN.replace("price = 20", f"price = {line}")


def find_both(world, network):
    for ranks in FROM_A, FROM_A[5:] + FROM_A[:5]:
        world.find_plan(committee(9), ranks, network)


def test_under_a_backlog_a_group_is_one_task_and_one_write_of_its_last_plans():
    world, networks = Networked(2), [uneven(31 - number) for number in range(12)]
    names, writes, do = batch(world, networks), Counter(), world.do
    world.do = lambda command: writes.update([type(command)]) or do(command)
    assert {job.request: len(job.parts) for job in world.tasks()} == dict.fromkeys(names[:2], 2)
    for network in networks:
        world.find_plan(committee(9, core=4), FROM_A, network)
        find_both(world, network)
    until_closed(world)
    tasks = Counter(job.request for job in world.finished(TaskJob))
    assert [tasks[name] for name in names[:10]] == [1] * 10 and writes[c.OfferAll] <= tasks.total()
    assert {find.source for find in world.chosen} == {committee(9)}
    assert all(len(world.prices(name)) == 9 for name in names)


def test_a_worker_begins_its_next_task_while_a_write_waits_and_no_more_than_that():
    world, networks = Networked(1), [tariff(25 - number) for number in range(6)]
    names, world.is_vetting = batch(world, networks), True
    for network in networks:
        world.find_plan(GOOD, LOCAL, network)
    world.run(6 * STALL)
    assert [job.request for job in world.tasks()] == names[:2]
    world.is_vetting = False
    until_closed(world)


def test_a_long_task_leaves_its_last_origins_to_others(monkeypatch):
    monkeypatch.setattr("rbfoundry.worker.tasks.TASK_CPU", STALL)
    (world := Networked(1)).search("r", UNEVEN)
    find_both(world, UNEVEN)
    until_closed(world)
    assert [len(job.parts) for job in world.finished(TaskJob)] == [2, 1]
    assert world.request("r").effort.cpu_seconds >= 2 * STALL and not world.request("r").unserved


def test_a_lone_request_has_each_origin_searched_on_several_workers_with_different_seeds():
    (world := Networked(12)).search("r", UNEVEN, seed=1)
    parts = [part for job in world.tasks() for part in job.parts]
    assert len(world.tasks()) == len({(part.problem_id, part.stream) for part in parts}) == 12
    assert set(Counter(part.problem_id for part in parts).values()) == {6}
    assert sum(part.prices for part in parts) == 2


def test_a_worker_that_comes_late_joins_a_lone_request_and_ends_with_the_others():
    (world := Networked(2)).search("r")
    world.run(0.5)
    world.stamps["w2"] = world.do(c.Join("w2", "life"))
    world.run(TICK)
    *first, late = sorted((job.parts[0] for job in world.tasks()), key=lambda part: part.stream)
    assert [part.ends_after for part in first] == [policy.SPARE_CPU] * 2
    assert late.ends_after == pytest.approx(policy.SPARE_CPU - 0.5, abs=2 * TICK)


def test_a_lone_request_waits_for_no_clock():
    world = Networked(1)
    world.search("r")
    world.find_plan(GOOD)
    until_closed(world, STALL + 2 * TICK)
    assert world.prices("r") == everywhere(price(GOOD))


def test_a_search_that_still_gains_when_its_turn_ends_gets_another():
    (world := Networked(1)).search("r")
    for text in committee(8, core=5), DEAR, GOOD:
        world.find_plan(text)
        world.run(STALL - TICK)
    until_closed(world)
    assert world.prices("r") == everywhere(price(GOOD)) and len(world.finished(TaskJob)) > 1


def test_in_a_batch_that_turn_goes_on_with_the_same_search(monkeypatch):
    monkeypatch.setattr(policy, "BATCH_TURN", policy.TURN)
    world, searchers = Networked(3), set()
    name, *others = batch(world, [tariff(20 - number) for number in range(20)])
    for number in range(len(others)):
        world.find_plan(DEAR, LOCAL, tariff(19 - number))
    for core in 6, 5, 4:
        world.find_plan(committee(8, core=core))
        world.run(STALL - TICK)
        searchers.add(world.searchers[name, "a1"])
    assert len(searchers) == 1 and [job.request for job in world.finished(TaskJob)].count(name) == 1


def test_groups_of_one_design_are_searched_once():
    world = Networked(8)
    names = batch(world, [PAIR.replace('"b4"', f'"z{number}"') for number in range(3)])
    assert {job.request for job in world.tasks()} == {names[0]}
    world.find_plan(GOOD)
    until_closed(world)
    searched = {job.request for job in world.finished(TaskJob) if any(part.cpu_seconds for part in job.parts)}
    assert searched == {names[0]} and world.proofs == 1
    assert all(set(world.prices(name).values()) == {price(GOOD)} for name in names)


def test_a_design_that_many_groups_share_gets_more_seeds_even_under_a_backlog():
    world = Networked(1)
    batch(world, [PAIR.replace('"b4"', f'"z{number}"') for number in range(9)])
    world.find_plan(GOOD)
    until_closed(world)
    assert sum(bool(part.cpu_seconds) for job in world.finished(TaskJob) for part in job.parts) == 3


def test_the_search_goes_on_for_the_others_when_its_request_is_cancelled():
    world = Networked(2)
    first, second = batch(world, [PAIR, PAIR.replace('"b4"', '"z"')])
    world.do(c.Cancel(first, api.Engineer("ada")))
    world.run(0)
    assert {job.request for job in world.tasks()} == {second}


@pytest.mark.parametrize("engineer", ["ada", "bob"])
def test_a_single_request_starts_at_once_beside_a_batch(engineer):
    world = Networked(4)
    batch(world, [tariff(21 + number) for number in range(20)])
    world.run(1)
    world.search("single", UNEVEN, engineer)
    assert sorted(len(job.parts) for job in world.tasks() if job.request == "single") == [1, 1]
    assert all(job.yields == (job.request != "single") for job in world.tasks())


def test_two_engineers_batches_get_equal_shares():
    world, had = Networked(8), Counter()
    batch(world, [tariff(201 + number) for number in range(60)])
    batch(world, [tariff(100 + number) for number in range(90)], "bob", "c")
    world.run(10)
    for _ in range(40):
        world.run(TICK)
        had.update(job.request[0] for job in world.tasks())
    assert 0.7 < had["b"] / had["c"] < 1.4


def test_a_lost_task_is_done_again():
    (world := Networked(1)).search("r")
    world.run(1)
    (job,) = world.tasks()
    die(world, "w0")
    world.stamp = world.stamps["w0"]
    world.run(2)
    assert world.tasks() == [job]
    world.find_plan(GOOD)
    until_closed(world)
    assert world.prices("r") == everywhere(price(GOOD))


@pytest.mark.parametrize("is_done", [False, True])
def test_a_new_coordinator_takes_over_the_tasks_that_are_under_way(is_done):
    (world := Networked(1)).search("r")
    world.find_plan(GOOD)
    world.run(STALL - TICK)
    (job,) = world.tasks()
    if is_done:
        assert world.poll("w0", TICK).jobs[job.id].done
    world.fail_over()
    until_closed(world)
    assert world.finished(TaskJob) == [job] and world.prices("r") == everywhere(price(GOOD))


def test_a_search_that_always_fails_costs_only_its_own_origin_and_the_answer_says_so():
    class Failing(Networked):
        def report_task(self, name, order):
            parts = [part for part in order.job.parts if part.cpu_seconds and part.problem_id == doomed]
            if parts and not order.give_up:
                return JobReport(order.handed, True, "crashed", why="it went wrong")
            return super().report_task(name, order)

    doomed = prepared_or_refused(api.Question(faults=FAULTS, network=UNEVEN)).origins.each[-1].problem_id
    (world := Failing(1)).search("r", UNEVEN)
    find_both(world, UNEVEN)
    until_closed(world)
    request = world.request("r")
    assert world.prices("r")["a1"] == price(committee(9), FROM_A, UNEVEN)
    assert "the search of an origin did not finish" in request.warnings[0]
    world.search("again", UNEVEN)
    assert not world.request("again").closed


def test_under_a_backlog_a_cheaper_unchecked_find_is_still_waited_for():
    world = Networked(1)
    name, *_ = batch(world, [tariff(20 - number) for number in range(20)])
    report = world.report
    world.report = lambda worker, order: (
        JobReport(order.handed, awaited=True)
        if isinstance(order.job, ProveJob) and world.now < 9
        else report(worker, order)
    )
    world.find_plan(DEAR)
    world.find_plan(GOOD, checked=False)
    world.run(8)
    assert not world.request(name).closed
    world.run(3)
    assert world.prices(name) == everywhere(price(GOOD))


def test_no_origin_is_given_up_with_less_cpu_time_than_it_would_get_alone():
    world = Networked(3)
    names = batch(world, [tariff(20 + number) for number in range(4)])
    until_closed(world, 200)
    assert min(world.request(name).effort.cpu_seconds for name in names) >= 3 * policy.PATIENCE_CPU


def test_an_origin_without_a_plan_gets_all_the_workers():
    (world := Networked(12)).search("r", UNEVEN)
    world.find_plan(committee(9), FROM_A, UNEVEN)
    world.run(4 * policy.TURN)
    assert (
        len(world.tasks()) == 12
        and len({part.problem_id for job in world.tasks() for part in job.parts}) == 1
    )


def test_each_origin_of_a_timed_request_has_its_cpu_time_before_it_finds_none_on_one_worker():
    (world := Networked(1)).search("r", UNEVEN, seconds=4)
    until_closed(world)
    searched = Counter()
    for report in world.done.values():
        searched.update({turn.problem_id: turn.effort.cpu_seconds for turn in report.turns})
    assert len(searched) == 2 and min(searched.values()) >= 4 * api.WHOLE_CORE


def test_a_slow_ledger_has_no_task_of_a_batch_done_twice_but_a_worker_that_stays_cut_off_loses_its_own():
    world = Networked(2)
    batch(world, [PAIR])
    world.find_plan(GOOD)
    world.stalled = {holder := world.holders(TaskJob)[0]}
    (job,) = (order.job for order in world.orders[holder].jobs)
    world.run(timing.LEASE - 1)
    assert world.tasks().count(job) == 1
    world.run(1.5)
    assert world.tasks().count(job) == 2


def test_a_live_run_is_not_repeated_while_the_coordinator_has_yet_to_read_of_its_end():
    world = Networked(2)
    world.quick = ProveJob, Pricing
    batch(world, [PAIR])
    world.find_plan(GOOD)
    world.run(2 * policy.TURN)
    (holder,) = world.holders(LiveJob)
    world.report = lambda name, order: JobReport(
        order.handed, name == holder, still=2 * timing.LEASE * (name == holder)
    )
    world.run(1)
    assert len(world.holders(LiveJob)) == 1


class Endless(Networked):
    """The proof of an unchecked plan fits on one worker, and takes for ever."""

    def report(self, name, order):
        if isinstance(order.job, ProveJob):
            return JobReport(order.handed, awaited=True, computed=self.computed[name, order.handed])
        return super().report(name, order)


def test_a_group_of_a_batch_that_has_a_plan_gives_a_slow_proof_only_so_much_cpu_time():
    (name,) = batch(world := Endless(2), [PAIR])
    world.find_plan(DEAR)
    world.find_plan(GOOD, checked=False)
    until_closed(world, STALL + policy.MOST_PROOF_CPU + 2)
    assert (
        world.prices(name) == everywhere(price(DEAR)) and "proof of a find" in world.request(name).warnings[0]
    )


@pytest.mark.parametrize("workers", [2, 4])
def test_tasks_take_no_more_than_their_engineers_share_from_sizes_while_all_workers_have_jobs(workers):
    world, latest, had, numbers = Networked(workers), {}, Counter(), count(21)
    for number in range(workers):
        world.check(f"check-{number}", f"checker-{number}")
    world.run(0)
    for _ in range(round(60 / TICK)):
        for index in range(12):
            if index not in latest or world.request(latest[index]).closed:
                name = latest[index] = f"r{(number := next(numbers))}"
                if index < 3:
                    world.search(name, tariff(number), f"e{index}", seconds=1)
                else:
                    world.submit(name, f"e{index}", n=9 + index, budget=999, seconds=1)
        had += world.run(TICK)
    on_networks = had.pop(8)
    assert 0.5 < (on_networks / 3) / (had.total() / 9) < 2


def test_idle_workers_add_no_seeds_to_a_batch():
    batch(world := Networked(12), [UNEVEN])
    assert len(world.tasks()) == 2


def test_a_further_seed_saves_no_plan_that_another_has_beaten_meanwhile():
    (world := Networked(2)).search("r")
    first, second = sorted(world.tasks(), key=lambda job: job.parts[0].stream)
    script = {0: [(0.0, GOOD)], 1: [(STALL / 2, DEAR)]}

    def finds_for(searcher):
        due = script[searcher._part.stream]
        if due and world.now >= due[0][0]:
            yield world.found(due.pop()[1])[1]

    world.finds_for = finds_for
    until_closed(world)
    assert world.finished(TaskJob) == [first, second] and not any(script.values())
    assert [find.source for find in world.chosen] == [GOOD]


def test_a_batch_begins_with_its_largest_groups_but_not_ahead_of_an_earlier_batch():
    world = Networked(1)
    world.search("single")
    small, large = batch(world, [tariff(21), uneven(22)])
    (larger,) = batch(world, [uneven(40)], name="c")
    world.find_plan(GOOD)
    world.find_plan(GOOD, LOCAL, tariff(21))
    for line in 22, 40:
        find_both(world, uneven(line))
    until_closed(world)
    order = list(dict.fromkeys(job.request for job in world.finished(TaskJob) if job.yields))
    assert order == [large, small, larger]


def test_what_is_left_of_a_large_group_stays_ahead_of_smaller_groups(monkeypatch):
    monkeypatch.setattr("rbfoundry.worker.tasks.TASK_CPU", STALL)
    large, small = batch(world := Networked(1), [UNEVEN, tariff(30)])
    find_both(world, UNEVEN)
    world.find_plan(GOOD, LOCAL, tariff(30))
    until_closed(world)
    assert [job.request for job in world.finished(TaskJob)] == [large, large, small]


def test_the_origins_that_a_slow_task_leaves_are_searched_side_by_side(monkeypatch):
    monkeypatch.setattr("rbfoundry.worker.tasks.TASK_CPU", STALL)
    world, network = (
        Networked(2),
        UNEVEN.replace("}]", '}, { between = ["a3", "b"], price = 19, delay = 9 }]'),
    )
    large, *_ = batch(world, [network, *(tariff(20 - number) for number in range(9))])
    (job,) = (job for job in world.tasks() if job.request == large)
    world.find_plan(committee(9), FROM_A, network)
    while job in world.tasks():
        world.run(TICK)
    assert len(job.parts) == 3 and {len(one.parts) for one in world.tasks()} == {1}


def test_an_origin_whose_only_plan_is_being_proved_is_searched_again_only_once_that_is_slow():
    batch(world := Endless(8), [PAIR])
    world.find_plan(GOOD, checked=False)
    while not world.holders(ProveJob):
        world.run(TICK)
    world.run(policy.LONG_PROOF - 1)
    assert not world.tasks()
    world.run(2)
    assert world.tasks()


def test_a_batch_is_answered_once_its_only_plan_is_proved_and_is_not_searched_again():
    (name,) = batch(world := Networked(8), [PAIR])
    world.finds_for = lambda _: [world.found(GOOD, checked=False)[1]] * (world.now > policy.BATCH_TURN)
    until_closed(world)
    world.search("again", PAIR.replace('"b4"', '"z"'))
    until_closed(world)
    searches = [job for job in world.finished(TaskJob) if job.parts[0].cpu_seconds]
    assert len(searches) == 1 and world.prices(name) == everywhere(price(GOOD))
