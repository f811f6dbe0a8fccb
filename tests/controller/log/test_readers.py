"""Positions, names and `replayed`, through restarts and restored folders."""

from random import Random

import pytest

from rbfoundry.controller.events import Delivery, Missed
from rbfoundry.controller.storage.store import MemoryStore
from rbfoundry.controller.streams.reading import positions, readers
from rbfoundry.controller.streams.reading.log import Log
from rbfoundry.controller.streams.reading.positions import Doubt, Positions
from rbfoundry.core.errors import InputError
from tests.controller.log.bench import Bench, kinds


def test_a_first_start_replays_nothing_and_gives_out_only_what_is_on_disk():
    bench = Bench(first_start=True)
    reader = bench.readers.open(None)
    bench.deliver(0, count=3)
    assert reader.read() == []
    events = bench.read(reader)
    assert (kinds(events), [event.position - events[0].position for event in events]) == ("DDD", [0, 1, 2])


def test_what_was_signed_before_the_origin_met_this_start_is_replayed():
    bench = Bench()
    reader = bench.readers.open(None)
    bench.deliver(0)
    bench.meet(signed=2)
    bench.meet(signed=3)
    bench.deliver(1, 2)
    bench.deliver(0, stream=b"2", signed_since=bench.log.start)
    assert kinds(bench.read(reader)) == "RRDD"


def test_an_origin_answers_only_for_the_stream_that_it_runs():
    bench = Bench()
    reader = bench.readers.open(None)
    bench.meet(signed=0)
    bench.deliver(0)
    bench.deliver(0, stream=b"2")
    bench.deliver(1)
    events = bench.read(reader)
    assert (kinds(events), events[2].late) == ("DRD", True)


def test_a_replay_goes_on_from_its_middle_and_touches_no_other_program():
    bench = Bench()
    bench.meet(signed=3)
    bench.deliver(0, 1)
    [first] = bench.read(bench.readers.open(None), 1)
    bench.restart()
    bench.meet(signed=5)
    bench.deliver(2, 3, 4, 5)
    assert kinds(bench.read(bench.readers.open(first.position))) == "RRDDD"
    assert kinds(bench.read(bench.readers.open(0))) == "DDDDDD"
    assert kinds(bench.read(bench.readers.open(None, name="other"))) == "RRRRRD"


def test_each_name_has_its_own_position_and_its_own_repeats():
    bench = Bench(first_start=True)
    bench.deliver(0, 1, 2)
    events = bench.read(bench.readers.open(None, name="relay"), 2)
    bench.readers.handled(events[0].position, "relay")
    assert kinds(bench.read(bench.readers.open(None, name="relay"))) == "RD"
    assert kinds(bench.read(bench.readers.open(None, name="historian"))) == "DDD"
    bench.now = bench.readers.deadline
    bench.sync()
    bench.restart()
    assert kinds(bench.read(bench.readers.open(None, name="relay"))) == "RR"
    assert kinds(bench.read(bench.readers.open(None, name="historian"))) == "RRR"


@pytest.mark.parametrize("is_emptied", [False, True])
def test_a_lost_folders_position_is_refused_however_long_the_log_grows(is_emptied):
    bench = Bench(first_start=True)
    reader, image = bench.readers.open(0), MemoryStore() if is_emptied else bench.store.copy()
    bench.deliver(0, 1)
    position = bench.read(reader)[-1].position
    bench.start(image)
    bench.deliver(0, 1, 2)
    assert kinds(bench.read(bench.readers.open(0))) == "DDD"
    with pytest.raises(InputError, match="start without a position"):
        bench.readers.open(position)


def test_a_first_start_that_a_peer_denies_replays_and_gives_out_no_low_position():
    bench = Bench(first_start=True)
    reader = bench.readers.open(None)
    bench.readers.deny_first_start()
    bench.meet(signed=1)
    bench.deliver(0, 1)
    events = bench.read(reader)
    assert kinds(events) == "RD"
    assert events[0].position > 1 << 32


def test_pruned_expired_and_removed_origins_broadcasts_say_so():
    bench = Bench(first_start=True)
    bench.deliver(0, count=4)
    bench.deliver(1, expires=5.0)
    bench.deliver(2)
    bench.log.add_missed("a", 7, "x1", "x9", is_loss=False)
    bench.log.drop(4)
    bench.sync()
    bench.restart()
    bench.now, bench.removed = 5.0, {"a"}
    assert kinds(bench.read(bench.readers.open(None, from_oldest=True))) == "MERM"
    assert not bench.log.losses
    events = bench.read(bench.readers.open(0))
    first = events[0].position
    assert (events[0], events[-1]) == (Missed(first, None, 4), Missed(first + 3, "a", 7, "x1", "x9"))
    assert bench.log.losses


def test_an_archive_keeps_its_positions_and_comes_before_new_events():
    bench, store = Bench(), MemoryStore()
    log = Log(store, bench)
    archived = [Delivery(1000 + number, "a", f"id{number}", b"old", version="v") for number in (3, 4)]
    for number, event in enumerate(archived, 3):
        log.add_archived(event, number)
    log.save()
    Positions(store).add(0, 4, Doubt(), at=1000)
    bench.start(store)
    bench.deliver(0)
    *old, new = bench.read(bench.readers.open(1002))
    assert (old, new.id) == (archived, "1.0.0")
    assert new.position > 1004


@pytest.mark.parametrize("seed", range(200))
def test_no_command_is_a_delivery_twice_and_none_is_skipped(seed, monkeypatch):
    """The program keeps its position through restarts, restores and lost folders, unless it is refused."""
    for module in readers, positions:
        monkeypatch.setattr(module, "RESERVE", 3)
    random, bench = Random(seed), Bench(first_start=True, seed=seed)
    signed, position, images, delivered, seen = 0, None, [MemoryStore()], [], set()
    reader = bench.readers.open(None)
    for _ in range(120):
        step = random.choice(["sign", "sign", "meet", "log", "log", "read", "read", "image", "start"])
        if step == "sign":
            signed += 1
        elif step == "meet":
            bench.meet(signed)
        elif step == "log" and bench.log.last < 2 * signed:
            bench.deliver(bench.log.last // 2, count=2)
        elif step == "image":
            images.append(bench.store.copy())
        elif step == "start":
            bench.start(random.choice([bench.store, bench.store, random.choice(images)]).copy())
            try:
                reader = bench.readers.open(position)
            except InputError:
                reader, position = bench.readers.open(None), None
        elif step == "read":
            for event in bench.read(reader, random.randint(1, 3)):
                assert event.position > (position or 0)
                position = event.position
                seen.add(event.id)
                delivered += [event.id] * isinstance(event, Delivery)
    assert len(delivered) == len(set(delivered))
    assert seen == {f"1.{number // 2}.{number % 2}" for number in range(len(seen))}
