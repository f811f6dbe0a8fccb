"""The learned policy in the search on networks."""

from random import Random

import pytest

from rbfoundry.check import check
from rbfoundry.core.problem import Problem
from rbfoundry.language.parse import parse
from rbfoundry.proof.prove import prove_plan
from rbfoundry.search.plans._native import lib
from rbfoundry.search.plans.searcher import PlanSearcher
from rbfoundry.search.policy.notes import Note
from rbfoundry.search.policy.plan_heads import (
    AUDITS,
    EDITS,
    HEADS,
    MOTIFS,
    RUN_DIALS,
    RUNS,
    SEARCH_DIALS,
    SEARCHES,
)
from rbfoundry.search.policy.training import Folded, Trainer
from rbfoundry.search.policy.weights import ONE, UNTRAINED, Policy, Table, shipped
from testbed.networks.known import problem_of


def patient_check(*question, seconds, **options):
    return check(*question, seconds=None, **options)


def harvests(policy, period, steps=300, seed=1):
    searcher = PlanSearcher(problem_of("mesh-12-outage"), seed, policy=policy, checker=patient_check)
    searcher.take_notes(period)
    return [searcher.run(0) for _ in range(steps)]


def plans(harvests):
    return [found for harvest in harvests for found in harvest.found]


def test_an_untrained_search_goes_the_same_way_with_notes():
    assert plans(harvests(UNTRAINED, 0.1)) == plans(harvests(UNTRAINED, None)) != []


def test_notes_teach_every_head_and_come_with_failed_verdicts():
    policy = Policy({head.name: Table(1, (0,) * head.contexts * head.features) for head in HEADS})
    taken, trainer = harvests(policy, 0.1), Trainer(policy)
    notes = [note for harvest in taken for note in harvest.notes]
    assert Folded.MALFORMED not in map(trainer.fold, notes)
    assert {lesson.head for note in notes for lesson in Note.from_bytes(note).lessons} == set(policy.tables)
    failures = [one for harvest in taken for one in harvest.checked]
    assert failures
    for one in failures:
        adversary = problem_of("mesh-12-outage").ranked(one.ranks).adversary
        verdict = check(parse(one.source, adversary), adversary)
        assert (verdict.outcome, verdict.key) == ("failed", one.key)


def test_the_heads_have_a_weight_for_each_native_feature():
    traits = {EDITS: lib.EDIT_TRAITS, AUDITS: lib.AUDIT_TRAITS, MOTIFS: lib.MOTIF_TRAITS}
    assert all(head.features == count * lib.TRAIT_VALUES for head, count in traits.items())


@pytest.mark.parametrize("seed", range(4))
def test_the_wildest_weights_cost_only_time(seed):
    random, problem = Random(seed), problem_of("mesh-12-outage")
    tables = {
        head.name: Table(1, tuple(random.choices([-100 * ONE, 100 * ONE], k=head.contexts * head.features)))
        for head in HEADS
    }
    taken = harvests(Policy(tables), 0.1, steps=150)
    assert all(harvest.screened for harvest in taken)
    for found in plans(taken):
        assert prove_plan(found.source, problem.ranked(found.ranks)).verdict.outcome == "verified"


@pytest.mark.parametrize(("size", "length", "most_later"), [(2, -3, 0), (4, 6, 0), (4, -6, 30)])
def test_no_policy_holds_up_the_first_plan_for_long(size, length, most_later):
    sites = "".join(f"{site} = {[f'{site}{i}' for i in range(size)]}\n" for site in "abc")
    links = ", ".join(f"{{ between = {list(pair)}, price = 10, delay = 5 }}" for pair in ("ab", "bc", "ac"))
    network = f"lan = {{ price = 1, delay = 1 }}\nlinks = [{links}]\n[sites]\n{sites}"
    turns = {"anneals_first": 6, "first_slices": length, "thinning": 6}
    weights = [
        ONE * turns.get(name, 0) * (not row) for row in range(SEARCHES.contexts) for name in SEARCH_DIALS
    ]

    def steps_to_a_plan(policy):
        problem = Problem.on_network(network, ["crash:1@site,uniform"])
        searcher = PlanSearcher(problem, 1, policy=policy, checker=patient_check)
        return next(step for step in range(1000) if searcher.run(0).found)

    eager = Policy({SEARCHES.name: Table(1, tuple(weights))})
    assert steps_to_a_plan(eager) <= steps_to_a_plan(UNTRAINED) + most_later


def test_the_shipped_policy_reaches_a_cheap_plan_in_fewer_steps_from_the_start_and_from_a_first_plan():
    def steps(policy):
        to_first = to_cheap = 0
        for seed in range(4):
            taken = enumerate(harvests(policy, None, seed=seed))
            prices = {step: found.charges.price for step, harvest in taken for found in harvest.found}
            to_first += min(prices)
            to_cheap += next((step for step, price in prices.items() if price < 700), 300)
        return to_cheap, to_cheap - to_first

    (trained, trained_later), (untrained, untrained_later) = steps(shipped()), steps(UNTRAINED)
    assert 1.5 * trained <= untrained
    assert 3 * trained_later <= untrained_later


def test_a_search_whose_trained_runs_prove_nothing_goes_on_with_the_tuned_annealer():
    lax = [-6 * ONE * name.startswith(("weight", "rise", "growth", "stakes.")) for name in RUN_DIALS]
    policy = Policy({RUNS.name: Table(1, (*lax, *[0] * (RUNS.contexts - 1) * RUNS.features))})
    assert plans(harvests(policy, None, steps=600))[-1].charges.price < 700
