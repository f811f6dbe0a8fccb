"""When a standby takes the lead, on a made-up clock."""

import pytest

from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import Leader
from rbfoundry.coordinator import timing
from rbfoundry.coordinator.leading.succession import Succession
from tests.catalog.bench import Bench
from tests.coordinator.world import World

OTHER = Leader(1, 1, 7)


def seconds_to_lead(standby, start, leader=lambda now: OTHER, read_seconds=timing.LOOK):
    for step in range(1, 1000):
        now = start + step * read_seconds
        standby.saw(leader(now), now - read_seconds, now)
        if standby.is_due(now):
            return now - start
    return None


def test_a_silent_leader_is_replaced_and_one_that_writes_is_not():
    assert seconds_to_lead(Succession(2, 0), 0) == pytest.approx(timing.TAKEOVER, abs=0.25)
    assert seconds_to_lead(Succession(2, 0), 0, lambda now: Leader(1, 1, int(now / 0.3))) is None


def test_a_slow_ledger_is_no_fault_of_a_leader_that_answers():
    standby = Succession(2, 0)
    assert seconds_to_lead(standby, 0, lambda now: standby.greeted(now) or OTHER, read_seconds=1.0) is None
    assert seconds_to_lead(Succession(2, 0), 0, read_seconds=1.0) == 2.0


@pytest.mark.parametrize(("in_touch", "seconds"), [(True, timing.BUSY_TAKEOVER), (False, timing.TAKEOVER)])
def test_a_leader_whose_writes_are_late_is_given_long_only_while_its_reads_are_answered(in_touch, seconds):
    standby = Succession(2, 0)
    waited = seconds_to_lead(standby, 0, lambda now: standby.greeted(now, in_touch) or OTHER)
    assert waited == pytest.approx(seconds, abs=0.25)


def test_a_leader_whose_beacon_stops_is_replaced_sooner_unless_it_still_writes():
    def missed():
        standby = Succession(2, 0)
        standby.saw(OTHER, 0, 0)
        standby.missed(timing.MISSED)
        return standby

    assert seconds_to_lead(missed(), 0) == pytest.approx(0.3)
    assert seconds_to_lead(missed(), 0, lambda now: Leader(1, 1, int(now / 0.2))) is None


def test_a_beacon_is_not_held_to_have_stopped_because_the_standby_stood_still():
    standby = Succession(2, 0)
    standby.saw(OTHER, 0, 0)
    standby.missed(0.4)
    assert not standby.is_due(0.4)
    standby.greeted(0.41)
    assert not standby.is_due(0.49)
    standby.saw(Leader(1, 1, 8), 0.5, 0.6)
    standby.missed(0.7)
    assert seconds_to_lead(standby, 0.6, lambda now: Leader(1, 1, 8)) >= timing.TAKEOVER - 0.01


def test_a_deposed_coordinator_is_slow_to_come_back_for_a_while():
    def deposed():
        standby = Succession(2, 0)
        standby.saw(Leader(2, 1, 5), 0, 0)
        standby.saw(Leader(1, 2, 1), 0, 0)
        return standby

    assert seconds_to_lead(deposed(), 0) > timing.WARY_TAKEOVER
    assert seconds_to_lead(deposed(), timing.WARY) < timing.WARY_TAKEOVER


@pytest.mark.parametrize(
    ("polling", "working", "replaced"),
    [("a", "", True), ("ab", "c", True), ("a", "c", False), ("abc", "ab", False), ("", "", False)],
)
def test_a_leader_that_most_workers_cannot_reach_is_replaced(polling, working, replaced):
    standby = Succession(2, 0)

    def pulsing(now):
        for worker in polling:
            standby.polled(worker, now)
        standby.observed(set(working), now)
        return Leader(1, 1, round(now * 10))

    expected = pytest.approx(timing.STRANDED, abs=0.5) if replaced else None
    assert seconds_to_lead(standby, 0, pulsing) == expected


@pytest.mark.parametrize(("polling", "replaced"), [("a", False), ("ab", False), ("abc", True)])
def test_a_leader_that_cannot_be_asked_is_judged_by_the_workers_that_it_reports(polling, replaced):
    standby, world = Succession(2, 0), World(2)
    world.run(1)
    reported = world.ask(c.GetChanges(None, leading=False)).staff.fit

    def pulsing(now):
        for worker in polling:
            standby.polled(worker, now)
        standby.observed(set(), now, reported)
        return Leader(1, 1, round(now * 10))

    assert (seconds_to_lead(standby, 0, pulsing) is not None) == replaced


@pytest.mark.parametrize("stranded", [True, False])
def test_only_a_bid_for_stranded_workers_wins_though_the_leader_has_written_since(stranded):
    bench = Bench()
    seen = bench.ask(c.GetChanges(None)).leader
    bench.time_up()
    assert (bench.do(c.TakeLead(2, seen, stranded)) == Leader(2, seen.epoch + 1)) == stranded
    if stranded:
        assert bench.do(c.TakeLead(3, seen, stranded)).number == 2


def test_of_two_processes_with_one_number_only_the_newer_takes_the_lead_at_once():
    first = Succession(1, 0)
    assert first.is_due(0)
    assert first.won(Leader(), Leader(1, 1))
    assert seconds_to_lead(first, 0, lambda now: Leader(1, 2, 1 + int(now / 0.15))) is None
    assert not first.won(Leader(1, 2, 5), Leader(1, 2, 6))
    assert seconds_to_lead(first, 100, lambda now: Leader(1, 2, 999)) < timing.WARY_TAKEOVER
