"""Folders and readers' names that are new."""

from itertools import pairwise
from random import Random

import pytest

from rbfoundry.controller.events import Missed
from rbfoundry.controller.streams.reading import positions, readers
from rbfoundry.core.errors import InputError
from tests.controller.log.bench import Bench, kinds


def test_one_first_start_refuses_the_positions_of_another():
    lost, new = Bench(first_start=True), Bench(first_start=True, seed=1)
    for bench in new, lost:
        bench.deliver(0, count=10)
        position = bench.read(bench.readers.open(0))[4].position
    with pytest.raises(InputError, match="start without a position"):
        new.readers.open(position)


def test_a_name_has_lost_only_what_was_logged_after_its_first_use():
    bench = Bench(first_start=True)
    bench.deliver(0, 1)
    bench.log.drop(1)
    for _ in range(2):
        bench.sync()
        bench.restart()
        assert isinstance(bench.read(bench.readers.open(None, name="new"))[0], Missed)
        assert not bench.log.losses
    bench.deliver(2, 3)
    bench.log.drop(2)
    bench.log.drop(3)
    bench.sync()
    bench.restart()
    bench.read(bench.readers.open(None, name="new"))
    assert bench.log.losses


@pytest.mark.parametrize("finishes", [False, True])
def test_a_reader_that_polls_adds_nothing_to_the_folder(finishes):
    bench = Bench(first_start=True)
    bench.deliver(0)
    bench.sync()
    bench.restart()
    for slot in range(1, 30):
        if finishes:
            bench.deliver(slot)
        events = bench.read(bench.readers.open(None, name="poller"))
        assert len(events) == 1 + (finishes and slot == 1)
        if finishes:
            bench.readers.handled(events[-1].position, "poller")
    assert bench.readers.positions.writes == 1


def test_a_reader_that_leaves_new_events_unfinished_at_every_visit_adds_no_series_for_each():
    bench = Bench(first_start=True)
    bench.restart()
    for slot in range(30):
        bench.deliver(slot)
        assert len(bench.read(bench.readers.open(None, name="poller"))) == slot + 1
    assert len(list(bench.store.scan(b"Ls"))) < 5


@pytest.mark.parametrize("seed", range(20))
def test_every_position_of_every_visit_resumes_just_as_that_visit_went_on(seed, monkeypatch):
    """Spans are scaled down, so that replays outgrow their gaps and readers pass the spans' ends."""
    monkeypatch.setattr(readers, "_LEAST_STRIDE", 2)
    for module in readers, positions:
        monkeypatch.setattr(module, "RESERVE", 64)
    random, bench, given = Random(seed), Bench(first_start=True), []
    bench.restart()
    handled, offered, latest = (dict.fromkeys("xy", 0) for _ in range(3))
    for _ in range(40):
        count, name = bench.log.last, random.choice("xxy")
        bench.deliver(*range(count, count + random.randrange(3)), signed_since=bench.log.start)
        events = bench.read(bench.readers.open(None, name=name), random.choice([2, 1024, 1024]))
        numbers = [int(event.id.split(".")[1]) + 1 for event in events]
        assert numbers == [*range(handled[name] + 1, handled[name] + 1 + len(events))]
        assert kinds(events) == "".join("R" if number <= offered[name] else "D" for number in numbers)
        assert all(one.position < other.position for one, other in pairwise(events))
        assert all(event.position > latest[name] for event in events if kinds([event]) == "D")
        given += [(event.position, at, offered[name]) for event, at in zip(events, numbers, strict=True)]
        offered[name] = max([offered[name], *numbers])
        latest[name] = max([latest[name], *(event.position for event in events)])
        if events and random.random() < 0.5:
            bench.readers.handled(events[at := random.randrange(len(events))].position, name)
            handled[name] = numbers[at]
    bench.sync()
    bench.restart()
    for position, done, through in given:
        events = bench.read(bench.readers.open(position))
        rest = range(done + 1, bench.log.last + 1)
        assert kinds(events) == "".join("R" if number <= through else "D" for number in rest)
        assert all(one < other for one, other in pairwise([position, *(each.position for each in events)]))


def test_a_names_positions_rise_after_it_has_left_an_event_unfinished():
    bench, latest = Bench(first_start=True), []
    bench.restart()
    for slot, finishes in enumerate([False, True, True, False, False, True, True]):
        bench.deliver(slot)
        latest.append(bench.read(bench.readers.open(None, name="x"))[-1].position)
        if finishes:
            bench.readers.handled(latest[-1], "x")
    assert latest == sorted(set(latest))


def test_a_visitors_position_holds_after_a_crash_that_loses_the_newest_event():
    bench = Bench(first_start=True)
    bench.restart()
    for slot in range(3):
        bench.deliver(slot)
        bench.read(bench.readers.open(None, from_oldest=True))
    bench.deliver(3)
    given = bench.readers.open(None, from_oldest=True).read()
    bench.restart()
    assert bench.log.last == 3 and all(bench.readers.open(event.position) for event in given)
