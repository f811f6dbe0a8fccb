"""A fleet ends in about its time, and calls `none-found` only what has been searched for that time."""

from dataclasses import replace

import pytest

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import LiveJob, ProveJob, ResizeJob
from rbfoundry.core.problem import Problem
from rbfoundry.fleet.answers.asking import Asking
from rbfoundry.fleet.answers.solve import solve
from rbfoundry.fleet.inventory.reader import Group
from tests.catalog.bench import committee
from tests.coordinator.for_batches import FROM_A, UNEVEN
from tests.coordinator.for_networks import DEAR, FAULTS, GOOD, PAIR, Networked, hold
from tests.coordinator.world import World
from tests.fleet.simulated import Client

SECONDS = 10


def group(n, budget=None):
    return Group(f"{n} {budget}", "row", n, ("byzantine:1",), budget or 3 * (n - 1), None)


def outcomes(client, groups):
    return [result.outcome for result in solve(client, groups, SECONDS)]


def test_many_hopeless_sizes_on_few_workers_end_on_time_and_are_unfinished():
    said = outcomes(Client(world := World(2)), [group(n) for n in range(7, 27)])
    assert (set(said), world.now < 2.5 * SECONDS) == ({"unfinished"}, True)


def test_those_that_have_had_a_worker_each_are_none_found():
    assert outcomes(Client(World(4)), [group(7), group(8)]) == ["none-found"] * 2


def test_a_tight_budget_is_not_none_found_on_the_short_search_of_a_loose_one():
    for workers, outcome in (1, "unfinished"), (12, "none-found"):
        (world := World(workers, (ProveJob, LiveJob))).submit("earlier", first=True)
        world.run(0)
        world.find(committee(7, core=6))
        for n in range(4, 10):
            world.submit(f"other-{n}", "bob", n=n, faults=("crash:1",), seconds=600)
        assert outcomes(Client(world), [group(7, 999), group(7)]) == ["found", outcome]


def test_a_find_whose_proof_outlasts_the_time_is_still_the_answer():
    def meanwhile():
        if world.now == SECONDS:
            world.find(committee(7, core=4), checked=False)
        if world.now == 4 * SECONDS:
            world.quick += (ProveJob,)

    world = World(2, (ResizeJob, LiveJob))
    others = [Group(str(n), "row", n, ("crash:1",), 99, None) for n in range(4, 14)]
    assert outcomes(Client(world, meanwhile), [group(7, 99), *others]) == ["found", *["unfinished"] * 10]


def test_nor_is_a_plan_lost_when_its_search_is_cut_short():
    class Starved(Networked):
        def poll(self, name, cpu_seconds=0):
            return super().poll(name, cpu_seconds / 20)

    def meanwhile():
        if world.now == SECONDS:
            world.find_plan(GOOD, checked=False)
        if world.now == 2 * SECONDS:
            world.quick = quick

    quick = (world := Starved()).quick
    world.quick = tuple(kind for kind in quick if kind is not ProveJob)
    question = api.Question(faults=FAULTS, network=PAIR, origins=("a1",))
    [(request, _, was_cut_short)] = Asking(Client(world, meanwhile), [question], SECONDS).answers().values()
    assert was_cut_short
    assert [(plan.source, plan.proof.live.outcome) for plan in request.plans] == [(GOOD, "confirmed")]


@pytest.mark.parametrize(("share", "outcome"), [(1, "none-found"), (0.05, "unfinished")])
def test_plans_over_a_budget_of_messages_are_none_found_only_after_their_search(share, outcome):
    class Shared(Networked):
        def poll(self, name, cpu_seconds=0):
            return super().poll(name, cpu_seconds * share)

    hold(world := Shared(), DEAR)
    tight = replace(group(8, 22), network=Problem.on_network(PAIR, FAULTS))
    assert outcomes(Client(world), [tight]) == [outcome]


@pytest.mark.parametrize("network", [None, Problem.on_network(PAIR, FAULTS)])
def test_a_group_whose_search_an_operator_cancels_is_unfinished(network):
    def meanwhile():
        for name in list(world.scheduler.searches.requests) if world.now == 4 else ():
            world.do(c.Cancel(name, api.Engineer("olga", operator=True)))

    [result] = solve(Client(world := Networked(), meanwhile), [replace(group(8), network=network)], SECONDS)
    assert result.outcome == "unfinished" and "was cancelled" in result.why_not


@pytest.mark.parametrize("has_plans", [False, True])
def test_a_group_with_more_kinds_of_origin_than_the_cluster_has_cores_can_be_none_found(has_plans):
    world = Networked(1)
    for ranks in (FROM_A, FROM_A[5:] + FROM_A[:5]) * has_plans:
        hold(world, committee(9, core=4), UNEVEN, ranks)
    tight = replace(group(9, 22), network=Problem.on_network(UNEVEN, FAULTS))
    [result] = solve(Client(world), [tight], SECONDS)
    assert result.outcome == "none-found" and world.now < 2.5 * SECONDS
    assert result.request.effort.cpu_seconds >= 2 * api.WHOLE_CORE * SECONDS
