"""Each clause of the rules is taken out of the real machine in turn, and a written case must then fail."""

import pytest

from testbed.streams.cases import CASES
from testbed.streams.mutants import MUTANTS
from testbed.streams.mutating import failure_of, planted


@pytest.mark.parametrize("name", [name for name, mutant in MUTANTS.items() if mutant.case])
def test_the_mutant_is_caught(name):
    with planted(name):
        assert failure_of(CASES[MUTANTS[name].case])
