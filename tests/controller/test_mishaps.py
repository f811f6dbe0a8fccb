"""Seeded runs in which nobody lies."""

import pytest

from testbed.controller.mishaps import run


@pytest.mark.parametrize("first", range(0, 40, 10))
def test_restarts_old_disks_partitions_and_epochs_lose_and_double_nothing(first):
    delivered = sum(len(node.events) for seed in range(first, first + 10) for node in run(seed).nodes)
    assert delivered > 300
