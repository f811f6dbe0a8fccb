"""Seeded runs in which histories run out."""

from collections import Counter

import pytest

from testbed.streams.fate import simulate
from testbed.streams.squeeze import Squeeze


@pytest.mark.slow
@pytest.mark.parametrize("first", range(0, 60, 20))
def test_every_promise_holds_with_slow_links_small_disks_and_withholding_liars(first):
    counts = sum((Squeeze(seed).run() for seed in range(first, first + 20)), Counter())
    assert counts["missed"] and counts["slow members"] and counts["absences"] and counts["liars"]


@pytest.mark.parametrize("seed", [83000226, 83000707])
def test_an_origin_waits_for_a_peer_that_has_just_connected_and_no_alarm_for_an_absent_one(seed):
    assert simulate(seed)["delivery"]


def test_a_member_whose_connection_is_relayed_over_a_slow_link_is_slow_too():
    assert Squeeze(57003294).run()["missed"]
