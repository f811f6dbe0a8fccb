"""Seeded runs in which histories run out, and the judge's demands that only they put to the test."""

from collections import Counter
from math import inf

import pytest

from testbed.streams.judge import judge
from testbed.streams.judge.record import MISSED, Violation
from testbed.streams.squeeze import Squeeze
from tests.controller.streams.test_judge import SHARE, Story


@pytest.mark.slow
@pytest.mark.parametrize("first", range(0, 60, 20))
def test_every_promise_holds_with_slow_links_small_disks_and_withholding_liars(first):
    counts = sum((Squeeze(seed).run() for seed in range(first, first + 20)), Counter())
    assert counts["missed"] and counts["slow members"] and counts["absences"] and counts["liars"]


def test_an_earlier_share_excuses_no_unconfirmed():
    story = Story()
    story.send("a", size=SHARE)
    story.send("a", to="", confirmed=False).unconfirmed_at = story.tick()
    with pytest.raises(Violation, match="unconfirmed for no reason"):
        judge(story.record)


def test_a_range_that_nobody_has_delivered_needs_a_share_too():
    story = Story()
    story.miss("b", story.send("a", to="", confirmed=False))
    with pytest.raises(Violation, match="less than a share"):
        judge(story.record)


def test_a_slow_link_excuses_nothing_while_no_history_is_full():
    story = Story()
    story.have_peace()
    story.record.slow.append(["b", story.now, inf])
    lost = story.send("a", to="acd")
    story.send("a", size=SHARE)
    story.miss("b", lost)
    judge(story.record)
    story.record.is_roomy = True
    with pytest.raises(Violation, match="with no fault"):
        judge(story.record)


def test_nothing_is_missed_that_an_honest_set_in_reach_has():
    story = Story()
    story.record.is_roomy = True
    lost = story.send("a", to="acd")
    story.send("a", size=SHARE)
    version = story.versions[lost]
    story.log("b", kind=MISSED, origin="a", version=version, last=version, count=1, reach=frozenset("ac"))
    with pytest.raises(Violation, match="in its reach"):
        judge(story.record)
