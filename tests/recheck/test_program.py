import math
import time
from itertools import combinations, product

import pytest

from rbfoundry.recheck.program import FALSE, TRUE, Program
from rbfoundry.recheck.solver import NoAnswerError, solve


@pytest.mark.parametrize("size", range(8))
def test_counts_and_sums_take_their_exact_values(size):
    for bits in product((0, 1), repeat=size):
        program = Program()
        inputs = [program.choice() for _ in bits]
        for bit, literal in zip(bits, inputs, strict=True):
            program.forbid(-literal if bit else literal)
        left, right = program.count([TRUE, *inputs[:1]]), program.count([*inputs[1:], FALSE])
        right_answers = []
        for k in range(1, size + 3):
            right_answers.append(program.sum_reaches(left, right, k) * (1 if sum(bits) + 1 >= k else -1))
            right_answers.append(program.at_least(inputs * 2, k) * (1 if 2 * sum(bits) >= k else -1))
        assert solve(program, program.all(right_answers), math.inf) is not None
        assert solve(program, -program.all(right_answers), math.inf) is None


def test_atoms_that_only_derive_each_other_are_false():
    program = Program()
    first, second, start = program.atom(), program.atom(), program.choice()
    program.derive(first, program.at_least([second, start, program.choice()], 2))
    program.derive(second, first)
    assert start in solve(program, second, math.inf)
    assert solve(program, program.all([second, -start]), math.inf) is None


def test_a_search_cut_off_by_the_clock_is_no_answer():
    program = Program()
    pigeons = [[program.choice() for _ in range(19)] for _ in range(20)]
    for holes in pigeons:
        program.forbid(*(-hole for hole in holes))
    for first, second in combinations(pigeons, 2):
        for pair in zip(first, second, strict=True):
            program.forbid(*pair)
    with pytest.raises(NoAnswerError):
        solve(program, TRUE, time.monotonic() + 0.2)
