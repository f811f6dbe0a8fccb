from collections import Counter

import pytest

from rbfoundry.language.parse import parse
from testbed.networks.differential import large_walk, regional_walk, routed_walk, signed_walk, walk
from testbed.networks.known import ANSWERS, COSTS, load_plan
from testbed.networks.traps import CUT_TRAPS
from testbed.networks.twin import twin

pytestmark = pytest.mark.slow


def test_the_twin_gives_the_known_answers():
    cases = [case for case in ANSWERS if case["verdict"] != "error" and len(case["ranks"]) <= 7]
    assert len(cases) > 60
    for case in cases:
        problem = load_plan(case)
        opinion = twin(parse(case["source"], problem.adversary), problem)
        assert (opinion.outcome, *opinion.costs) == (case["verdict"], *map(case.get, COSTS))


def test_the_two_checkers_agree_on_edits_of_the_best_known_plans():
    results = [result for seed in range(2) for result in large_walk(f"quick/{seed}")]
    assert [result.disagreement for result in results if result.disagreement] == []
    assert {fact for result in results for fact in result.facts} == {"large, verified", "large, failed"}


def test_the_checker_the_rechecker_and_the_twin_agree_on_near_misses():
    results = [result for seed in range(20) for result in walk(f"quick/{seed}")]
    assert [result.disagreement for result in results if result.disagreement] == []
    facts = Counter(fact for result in results for fact in result.facts)
    assert min(facts["verified"], facts["failed"]) > 200
    assert all(facts[fact] for fact in ("with liars, verified", "catches roles", "catches largest"))


def test_all_three_agree_where_links_are_cut():
    results = [result for seed in range(20) for result in routed_walk(f"quick/{seed}")]
    assert [result.disagreement for result in results if result.disagreement] == []
    facts = Counter(fact for result in results for fact in result.facts)
    assert min(facts["with cuts, verified"], facts["with cuts, failed"]) > 100
    assert facts["with cuts and liars, verified"] and all(facts[f"catches {name}"] for name in CUT_TRAPS)


def test_all_three_agree_where_regions_take_routes():
    results = [result for seed in range(12) for result in regional_walk(f"quick/{seed}")]
    assert [result.disagreement for result in results if result.disagreement] == []
    facts = Counter(fact for result in results for fact in result.facts)
    assert min(facts["with cuts, verified"], facts["with cuts, failed"]) > 50


def test_all_three_agree_on_signed_files():
    results = [result for seed in range(12) for result in signed_walk(f"quick/{seed}")]
    assert [result.disagreement for result in results if result.disagreement] == []
    facts = Counter(fact for result in results for fact in result.facts)
    assert min(facts["needs the signature"], facts["with liars, failed"]) > 20
