import math
import random
import time
from itertools import combinations, product

import pytest

from rbfoundry.recheck.program import FALSE, TRUE, Program
from rbfoundry.recheck.solver import NoAnswerError, Solver


@pytest.mark.parametrize("size", range(8))
def test_counts_and_sums_take_their_exact_values(size):
    for bits in product((0, 1), repeat=size):
        program = Program()
        inputs = [program.choice() for _ in bits]
        for bit, literal in zip(bits, inputs, strict=True):
            program.forbid(-literal if bit else literal)
        number = [program.at_least([TRUE, *inputs[:2]], k) for k in (1, 2, 3)]
        right_answers = []
        for k in range(1, size + 3):
            total = program.at_least([*inputs[2:], FALSE], k, number)
            right_answers.append(total * (1 if sum(bits) + 1 >= k else -1))
            right_answers.append(program.at_least(inputs * 2, k) * (1 if 2 * sum(bits) >= k else -1))
        assert Solver(program, math.inf).solve(program.all(right_answers)) is not None
        assert Solver(program, math.inf).solve(-program.all(right_answers)) is None


def test_atoms_that_only_derive_each_other_are_false():
    program = Program()
    first, second, start = program.atom(), program.atom(), program.choice()
    program.derive(first, program.at_least([second, start, program.choice()], 2))
    program.derive(second, first)
    assert start in Solver(program, math.inf).solve(second)
    assert Solver(program, math.inf).solve(program.all([second, -start])) is None


def derived_from(chosen, rules):
    true = set(chosen)
    while fresh := {fact for fact, k, body in rules if sum(part in true for part in body) >= k} - true:
        true |= fresh
    return true


def test_random_programs_have_exactly_the_solutions_that_brute_force_finds():
    rng = random.Random(0)
    for _ in range(1000):
        program = Program()
        choices, facts = [program.choice() for _ in range(3)], [program.atom() for _ in range(6)]
        rules = []
        for fact in rng.choices(facts, k=8):
            body = rng.choices([*choices, *(-choice for choice in choices), *facts], k=rng.randint(1, 5))
            rules.append((fact, rng.choice([1, rng.randint(1, len(body))]), body))
            program.derive(fact, program.at_least(body, rules[-1][1]))
        atoms = [*facts, *program.gates]
        program.forbid_circle(rng.sample(atoms, rng.randint(1, 6)))
        solver = Solver(program, math.inf, [[rng.choices(atoms, k=3) for _ in range(2)]])
        for chosen in product(*((choice, -choice) for choice in choices)):
            true = derived_from(chosen, rules)
            right = program.all([fact if fact in true else -fact for fact in facts])
            assert solver.solve(program.all([*chosen, right])) is not None, (rules, chosen)
            assert solver.solve(program.all([*chosen, -right])) is None, (rules, chosen)


def test_a_search_cut_off_by_the_clock_is_no_answer():
    program = Program()
    pigeons = [[program.choice() for _ in range(19)] for _ in range(20)]
    for holes in pigeons:
        program.forbid(*(-hole for hole in holes))
    for first, second in combinations(pigeons, 2):
        for pair in zip(first, second, strict=True):
            program.forbid(*pair)
    with pytest.raises(NoAnswerError):
        Solver(program, time.monotonic() + 0.2).solve(TRUE)
