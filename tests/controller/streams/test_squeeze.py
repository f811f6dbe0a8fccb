"""Seeded runs in which histories run out."""

from collections import Counter

import pytest

from testbed.streams.squeeze import Squeeze


@pytest.mark.slow
@pytest.mark.parametrize("first", range(0, 60, 20))
def test_every_promise_holds_with_slow_links_small_disks_and_withholding_liars(first):
    counts = sum((Squeeze(seed).run() for seed in range(first, first + 20)), Counter())
    assert counts["missed"] and counts["slow members"] and counts["absences"] and counts["liars"]
