"""Some searches of a tight group avoid relays, and so reach protocols that the others seldom do."""

from random import Random

from rbfoundry.search.nodes.line import SLICE
from rbfoundry.search.nodes.tactics import draw_tactics
from rbfoundry.search.searcher import Searcher
from testbed.records import RECORDS
from tests.search.support import gather, goal_for

FAULTS = "byzantine:2 crash:3"
[RIVAL] = (record for record in RECORDS if record.name == "byzantine2-or-crash3-n9-76-at-9")


def avoiding_relays(n):
    """The tactics of those searches, of a thousand, for which a relay costs more than a message."""
    drawn = (draw_tactics(goal_for(n, FAULTS, 999), Random(seed)) for seed in range(1000))
    return [tactics for tactics in drawn if tactics.values.relays > 1]


def in_a_team(seed, tactics):
    searcher = Searcher(goal_for(9, FAULTS, RIVAL.messages - 1), seed, tactics=tactics)
    gather(searcher, lambda total: total.screened)
    searcher.add_seed(RIVAL.source, 9)
    searcher.raise_bar((RIVAL.messages, RIVAL.steps))
    return searcher


def test_fewer_searches_avoid_relays_with_each_spare_node():
    counts = [len(avoiding_relays(n)) for n in (9, 10, 11, 16)]
    assert 550 > counts[0] > 450 > counts[1] > counts[2] > 20 > counts[3]


def test_searches_that_avoid_relays_beat_a_rival_that_has_them():
    tactics = avoiding_relays(9)[0]
    assert any(gather(in_a_team(seed, tactics), lambda total: total.found, 700).found for seed in range(20))


def test_a_rivals_find_does_not_hand_their_time_to_the_crowds(monkeypatch):
    searcher, slices = in_a_team(1, avoiding_relays(9)[0]), []
    monkeypatch.setattr(searcher._nodes, "step", lambda: slices.append(SLICE) or SLICE)
    assert gather(searcher, lambda total: total.screened > 2e6).screened < 1.4 * sum(slices)
