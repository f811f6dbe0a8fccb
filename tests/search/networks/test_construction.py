"""Plans on networks whose voters lack links, and plans that have time for only two links in a row."""

from collections import deque
from dataclasses import replace
from itertools import combinations, islice, product
from random import Random
from statistics import fmean

import pytest

from rbfoundry.core.protocol import Protocol, mask
from rbfoundry.language.parse import parse
from rbfoundry.language.plan_bounds import least_delay, lowest_price
from rbfoundry.language.tariff import charges, undelayed
from rbfoundry.search.goal import Limits
from rbfoundry.search.plans.construction import circuit
from rbfoundry.search.plans.construction.cases import Cases, Outline
from rbfoundry.search.plans.construction.construct import Construction
from rbfoundry.search.plans.construction.search import Constructions
from rbfoundry.search.plans.layout import Layout
from rbfoundry.search.plans.referee import PlanReferee
from rbfoundry.search.plans.voting import Voting
from testbed.known import DATA
from testbed.networks import cuts, drawing
from testbed.networks.topologies import cloud_regions, drawn_request, graph, ring
from tests.search.on_networks import assert_proven, finished, patient_check, searching, until

THREE_CRASH_OR_TWO_LIE = ["crash:3", "byzantine:2"]


def first_plan(problem, limits):
    found = until(searching(problem, limits), lambda found: found and limits.admit(found[-1].charges), 6000)[
        -1
    ]
    assert_proven(problem, found)
    return found


def constructed(problem, max_delay=None, steps=5000):
    """The first circuit that the construction offers, if any, with no other search. It must be right."""
    layout, random, found = Layout(problem, max_delay), Random(0), []

    def offer(rules):
        referee = PlanReferee(problem, Limits(), patient_check)
        assert referee.judge_rules(rules)
        found.extend(referee.harvest.found)
        assert_proven(problem, found[-1])

    for _ in zip(
        range(steps), Constructions(layout, Voting(layout, random), random).run(offer), strict=False
    ):
        if found:
            break
    return found


@pytest.mark.parametrize(("sites", "signed"), [(4, False), (5, False), (5, True)])
def test_a_ring_of_substations_survives_three_crashes_or_two_liars(sites, signed):
    first_plan(replace(ring([3] * sites, THREE_CRASH_OR_TWO_LIE), signed=signed), Limits())


@pytest.mark.parametrize(("nodes", "faults"), [(16, ["byzantine:2"]), (10, THREE_CRASH_OR_TWO_LIE)])
def test_two_liars_allow_a_delay_of_two_links(nodes, faults):
    first_plan(graph([1] * nodes, combinations(range(nodes), 2), faults), Limits(max_delay=4))


def test_ten_cloud_regions_get_a_faster_and_cheaper_plan_than_the_record_in_the_files_order():
    problem = cloud_regions(["byzantine:2"])
    record = (DATA.parents[1] / "examples/records/n10/byzantine2-n10-69-at-2.rbp").read_text()
    price, delay, _ = charges(parse(record, problem.adversary), problem.adversary, problem.network)
    first_plan(problem, Limits(price - 1, delay - 1))


@pytest.mark.parametrize(
    "problem",
    [
        graph([1] * 8, [(at, at ^ bit) for at in range(8) for bit in (1, 2, 4)], ["byzantine:1"]),
        ring([2] * 6, ["byzantine:1,crash:1"]),
        ring([1] * 12, ["crash:3,uniform"], reach=2),
        ring([3] * 4, ["byzantine:1,cut:1"]),
    ],
    ids=["cube", "ring of pairs", "uniform", "cut"],
)
def test_the_least_connectivity_that_the_theorems_allow_is_enough(problem):
    assert constructed(problem)


@pytest.mark.parametrize("signed", [False, True])
def test_it_succeeds_on_every_small_network_that_no_theorem_rules_out(signed):
    rng, planned = Random(signed), 0
    while planned < 40:
        n = rng.randint(4, 8)
        problem = cuts.draw_problem(rng, n) if planned % 4 else drawing.draw_problem(rng, n, missing=0.2)
        problem = replace(problem, signed=signed and any(problem.adversary.liar_sets))
        if lowest_price(problem) and any(one.liars or one.uniform for one in problem.adversary.placements):
            assert constructed(problem), (problem.network_text, problem.faults, problem.ranks)
            planned += 1


def test_it_delivers_on_the_votes_themselves_if_time_is_short():
    problem = graph([2] * 5, combinations(range(5), 2), ["byzantine:1,cut:1"])
    assert constructed(problem, max_delay=6)[0].charges.delay <= 6
    assert least_delay(problem) <= 6


@pytest.mark.parametrize("seed", range(2))
def test_it_adds_shortcuts_where_its_paths_are_too_slow(seed):
    """The voters are the origin's site and its two neighbours on a ring of four, and all are in the core."""
    _, problem, limits = drawn_request(30090)
    problem = problem.from_origin("a3")
    voters = mask(rank for rank, name in enumerate(problem.ranks) if rank and name[0] in "abd")
    outline, layout = Outline(voters, (1 << problem.n) - 2, is_hasty=True), Layout(problem, limits.max_delay)
    finished((construction := Construction(Cases(layout), outline, Random(seed))).run())
    referee = PlanReferee(problem, limits, patient_check)
    assert limits.admit(referee.judge_rules(construction.circuit.rules(layout.sure_of_itself)))
    assert_proven(problem, *referee.harvest.found)


@pytest.mark.xfail(strict=True, reason="docs/known-issues.md: a tight limit is met only by trying again")
def test_a_search_of_the_usual_length_finds_a_plan_that_only_just_meets_its_limit_on_delay():
    """The test above proves that there is one."""
    _, problem, limits = drawn_request(30090)
    first_plan(problem.from_origin("a3"), limits)


def test_a_ring_in_which_each_node_has_only_six_links_gets_a_plan_with_a_quick_proof():
    assert constructed(ring([1] * 13, THREE_CRASH_OR_TWO_LIE, reach=3))


def offers(problem, steps, most_sends=0):
    """The rules of the circuits that the construction offers in so many steps. They are not checked."""
    layout, random, offered = Layout(problem), Random(0), []
    deque(
        islice(Constructions(layout, Voting(layout, random), random, most_sends).run(offered.append), steps),
        0,
    )
    return [Protocol("plan", problem.n, tuple("ABCDEFGHIJKLMNOP"), (), tuple(one)) for one in offered]


def test_it_spares_the_busiest_senders_under_a_limit_on_sends():
    spans = [(at, at ^ bit) for at in range(16) for bit in (1, 2, 4, 8)]
    problem = graph([1] * 16, spans, ["byzantine:1,cut:1"])
    free, limited = (
        fmean(undelayed(one, problem.network).most_sends for one in offers(problem, 2000, most))
        for most in (0, 13)
    )
    assert limited < free - 0.5


def test_a_plan_with_too_many_rules_is_as_right_once_its_nodes_deliver_on_their_own_word(monkeypatch):
    problem = ring([3] * 4, THREE_CRASH_OR_TWO_LIE)
    layout, random = Layout(problem), Random(0)
    cases = Cases(layout)
    outline = Constructions(layout, Voting(layout, random), random)._outline(cases, 100_000)
    finished((construction := Construction(cases, outline, random)).run())
    plain = construction.circuit.rules(True)
    monkeypatch.setattr(circuit, "MAX_RULES", len(plain) - 1)
    short = construction.circuit.rules(True)
    first, second = (PlanReferee(problem, Limits(), patient_check) for _ in range(2))
    assert len(short) < len(plain) and first.judge_rules(plain) == second.judge_rules(short)
    assert_proven(problem, *second.harvest.found)


def test_a_ring_of_sixteen_with_six_links_each_gets_a_plan_in_a_few_tries():
    assert offers(ring([1] * 16, THREE_CRASH_OR_TWO_LIE, reach=3), 1500)


def test_a_signed_plan_needs_one_link_fewer_into_a_far_node():
    problem = graph(
        [1] * 10, [*combinations(range(9), 2), *product(range(1, 6), [9])], ["byzantine:2,crash:1"]
    )
    assert lowest_price(problem) is None
    assert constructed(replace(problem, signed=True))


def test_a_crasher_may_deliver_early_under_the_model_that_is_not_uniform():
    assert constructed(graph([2, 2], [(0, 1)], ["crash:1@site", "crash:1,uniform"]))
