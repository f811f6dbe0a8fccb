"""Moves, restores, replaced replicas and old machines in the simulator, and the errors that it must catch."""

from collections import Counter

import pytest

from testbed.ledger.operations import simulate_operations
from testbed.ledger.promises import Violation
from tests.ledger import plants


@pytest.mark.parametrize("first", [0, 25])
def test_seeds_pass_and_reach_every_operation(first):
    counts = sum(map(simulate_operations, range(first, first + 25)), Counter())
    for event in "moves", "refused moves", "restore", "replace", "returning machines", "foreign disks":
        assert counts[event] > 5


@pytest.mark.parametrize("plant", plants.AROUND_OLD_MACHINES)
def test_a_planted_error_is_caught(plant, monkeypatch):
    plant(monkeypatch)
    with pytest.raises(Violation):
        for seed in range(300):
            simulate_operations(seed)
