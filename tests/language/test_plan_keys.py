import random
from dataclasses import replace
from itertools import permutations

import pytest

from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.core.protocol import ranks
from rbfoundry.language.canonical import canonical, key_of
from rbfoundry.language.normal import normal_rules
from rbfoundry.language.parse import parse
from rbfoundry.language.roles import moved
from testbed.networks.known import FIGURES, known_plans, problem_of
from testbed.networks.plans import edited, start

FLOOD = "protocol flood\non broadcast: send A to all\non A from all: send A to all, deliver"


def key(source, problem):
    return key_of(parse(source, problem.adversary), problem.adversary)


def cases(seed, count):
    rng = random.Random(seed)
    for _ in range(count):
        case = start(rng)
        for _ in range(4):
            try:
                yield rng, (case := edited(rng, case))
            except InputError:
                continue


def reordered(protocol, order):
    return replace(protocol, rules=tuple(moved(protocol.rules, order)))


def test_reordering_the_ranks_with_the_rules_keeps_the_key():
    for rng, (problem, protocol) in cases(0, 60):
        if not protocol.uses_next:
            order = [0, *rng.sample(range(1, problem.n), problem.n - 1)]
            other = problem.ranked([problem.ranks[rank] for rank in order])
            assert key_of(reordered(protocol, order), other.adversary) == key_of(protocol, problem.adversary)


def test_two_sets_of_ranks_have_one_key_just_if_they_are_mirror_images():
    """The plans here have no symmetry but that of their roles and of their nodes' own rules."""
    same = different = 0
    for rng, (problem, protocol) in cases(1, 50):
        rules = normal_rules(protocol)
        if problem.n > 5 or any(rule.next for rule in rules):
            continue
        other = problem.ranked(rng.sample(problem.ranks, problem.n))
        mirrored = any(
            sorted(normal_rules(reordered(protocol, order))) == sorted(rules)
            and other.ranked([other.ranks[rank] for rank in order]).adversary.placements
            == problem.adversary.placements
            for order in ((0, *rest) for rest in permutations(range(1, problem.n)))
        )
        assert (key_of(protocol, problem.adversary) == key_of(protocol, other.adversary)) == mirrored
        same, different = same + mirrored, different + (not mirrored)
    assert min(same, different) > 15


def test_the_canonical_form_is_the_same_plan_in_other_ranks():
    for _, (problem, protocol) in cases(2, 40):
        form = canonical(protocol, problem.adversary)
        again = problem.ranked([problem.ranks[rank] for rank in form.old_ranks])
        if form.protocol.rules:
            assert key(form.text, again) == form.key(problem.adversary)


def test_with_next_a_role_keeps_its_order():
    ring = FLOOD.replace("to all, deliver", "to next 1 of all, deliver")
    problem = problem_of("mesh-12-outage")
    swapped = problem.ranked([problem.ranks[rank] for rank in (0, 3, 2, 1, *range(4, 12))])
    assert key(FLOOD, problem) == key(FLOOD, swapped) and key(ring, problem) != key(ring, swapped)


@pytest.mark.parametrize("name", FIGURES)
def test_alike_origins_with_one_source_have_one_key(name):
    keys = {}
    for plan in known_plans(name):
        keys.setdefault((plan.source, plan.problem.digest), set()).add(key(plan.source, plan.problem))
    assert all(len(found) == 1 for found in keys.values())


def test_a_key_covers_the_placements_and_no_link_name_or_spelling():
    text = problem_of("triangle-9").network_text

    def under(*faults, text=text):
        return key(FLOOD, Problem.on_network(text, faults))

    assert under("crash:2") == under("crash:1,outage:1@node") == under("crash:1", "crash:2")
    assert under("crash:2") == under("crash:2", text=text.replace("= 40", "= 7").replace("c3", "z"))
    assert under("byzantine:1") == under("byzantine:1,uniform")
    models = ("crash:2", "crash:2,uniform", "byzantine:2", "crash:1@site", "outage:1@site")
    assert len({under("crash:2", "crash:1,uniform"), *map(under, models)}) == 6


def test_units_that_treat_all_pairs_of_nodes_alike_are_labelled():
    """The lines of the affine plane of order 4, on which counting pairs tells no node from another."""
    times = [[0, 0, 0, 0], [0, 1, 2, 3], [0, 2, 3, 1], [0, 3, 1, 2]]
    lines = [[f"n{4 * x + (times[a][x] ^ b)}" for x in range(4)] for a in range(4) for b in range(4)]
    lines += [[f"n{rank}" for rank in ranks(15 << 4 * x)] for x in range(4)]
    text = f"lan = {{ price = 1, delay = 1 }}\n[sites]\na = {[f'n{i}' for i in range(16)]}\n"
    text += f"[domains]\nline = {lines}"
    origins = Problem.on_network(text, ["outage:1@line"]).origins()[::5]
    assert len({(key(FLOOD, each), each.digest) for each in origins}) == 1


def test_a_form_gives_no_key_for_faults_that_it_was_not_made_for():
    adversary = problem_of("pair-8").adversary
    protocol = parse(FLOOD, adversary)
    for made_for, asked in (
        (None, adversary),
        (adversary, Model(8, 1)),
        (adversary, problem_of("mesh-12").adversary),
    ):
        with pytest.raises(ValueError, match="not made for"):
            canonical(protocol, made_for).key(asked)


def test_a_plans_key_stays_the_same_in_later_releases():
    plan = known_plans("ring-15")[0]
    assert key(plan.source, plan.problem)[:16] == "1dcb8bbdf30d982f"
    assert key(FLOOD, plan.problem)[:16] == "7d9acf9173cb3492"
