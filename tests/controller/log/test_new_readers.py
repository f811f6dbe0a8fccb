"""Folders and readers' names that are new."""

import pytest

from rbfoundry.controller.events import Missed
from rbfoundry.core.errors import InputError
from tests.controller.log.bench import Bench
from tests.open_bugs import expect, open_bug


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


@open_bug("polling-reader-grows-the-folder")
def test_a_reader_that_leaves_new_events_unfinished_at_every_visit_adds_no_series_for_each():
    bench = Bench(first_start=True)
    bench.restart()
    for slot in range(30):
        bench.deliver(slot)
        assert len(bench.read(bench.readers.open(None, name="poller"))) == slot + 1
    series = len(list(bench.store.scan(b"Ls")))
    expect(series < 5, f"30 visits have left {series} series of positions in the folder")


def test_a_names_positions_rise_after_it_has_left_an_event_unfinished():
    bench, latest = Bench(first_start=True), []
    bench.restart()
    for slot, finishes in enumerate([False, True, True, False, False, True, True]):
        bench.deliver(slot)
        latest.append(bench.read(bench.readers.open(None, name="x"))[-1].position)
        if finishes:
            bench.readers.handled(latest[-1], "x")
    assert latest == sorted(set(latest))
