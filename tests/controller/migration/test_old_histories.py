"""Earlier releases' folders that are full, or were left in the middle of their work, open whole too."""

import json
import sqlite3
import struct
import zlib
from contextlib import closing
from pathlib import Path

import pytest

from rbfoundry.controller.config import Limits
from rbfoundry.controller.events import Missed
from rbfoundry.controller.upgrade.history import Damaged, redo_records
from rbfoundry.core.errors import InputError
from testbed.record_controllers import RELEASES
from tests.controller.migration.upgraded import ARCHIVE, Upgraded, alone, logged, recorded, send, unpack


def write_redo(round_, records):
    framed = (struct.pack("!QII", round_, len(record), zlib.crc32(record)) + record for record in records)
    (path := Path("history.db-redo")).write_bytes(b"".join(framed))
    return path


def redone(round_):
    return list(redo_records(Path("history.db"), round_, strict=True))


@pytest.mark.parametrize("round_", [6, 7])
def test_a_round_that_is_spread_over_the_whole_redo_file_is_read(round_):
    write_redo(round_, records := [bytes([number]) * (256 << 10) for number in range(7)])
    assert (redone(round_), redone(round_ + 1)) == (records, [])


def test_a_torn_last_record_is_dropped_and_a_bad_one_before_it_is_damage():
    path = write_redo(6, [b"first", b"second", b"torn"])
    data = path.read_bytes()
    for torn in data[:-2], data.replace(b"torn", b"born"):
        path.write_bytes(torn)
        assert redone(6) == [b"first", b"second"]
    for text in b"first", b"second":
        path.write_bytes(data.replace(text, text.upper()))
        with pytest.raises(Damaged):
            redone(6)


async def test_what_0_3_0_delivered_and_had_not_confirmed_keeps_the_ids_that_it_was_accepted_with():
    unpack("0.3.0-unconfirmed")
    accepted = json.loads(Path("accepted.json").read_text())
    for name, count in {"a": 4, "b": 3, "c": 1}.items():
        async with alone(name, name) as node:
            events = await logged(node)
        assert [event.id for event in events[:count]] == accepted[:count]
        assert name != "a" or [event.id for event in events] == accepted


@pytest.mark.parametrize("count", [10_000, 14_000])
async def test_a_history_that_0_3_0_kept_whole_is_not_pruned_under_the_same_limit(count):
    """That release counted 128 bytes for each entry, besides its payload."""
    unpack("0.3.0-unconfirmed")
    Path("c/history.db-redo").unlink(missing_ok=True)
    payloads, limit = [b"tap%d=1" % number for number in range(count)], 2 << 20
    assert sum(128 + len(payload) for payload in payloads) < 0.95 * limit
    with closing(sqlite3.connect("c/history.db")) as db, db:
        db.execute("DELETE FROM log")
        rows = [(at, at, at.to_bytes(24), payload) for at, payload in enumerate(payloads, 1)]
        db.executemany("INSERT INTO log VALUES (?, 1, ?, 0, 'a', ?, ?)", rows)
    async with alone("c", "c", limits=Limits(history_bytes=limit)) as node:
        await send(node, b"new")
        events = await logged(node)
    assert [event.payload for event in events] == [*payloads, b"new"]


@pytest.mark.parametrize("release", RELEASES.values())
async def test_members_agree_on_versions_and_an_origins_rise(release):
    group, versions = Upgraded(release), {}
    for name in "bcd":
        async with group.node(name, archive=ARCHIVE) as node:
            events = [
                each for each in (await logged(node))[: len(recorded(name))] if type(each) is not Missed
            ]
        assert all(versions.setdefault(event.id, event.version) == event.version for event in events)
        assert all(event.time == int(event.version[:16], 16) / 1e9 for event in events)
        of_c = [event.version for event in events if event.origin == "c"]
        assert of_c == sorted(set(of_c))


async def test_a_broadcast_of_0_3_0_gets_the_version_that_0_4_0_gave_it():
    named = []
    for recording in "0.3.0-running", "0.3.0-then-0.4.0":
        unpack(recording)
        Path("c").rename(recording)
        group = json.loads(Path("epoch-1/group.json").read_text())["name"]
        async with alone(recording, "c", group=group) as node:
            old = (await logged(node))[: len(recorded("c"))]
        named.append([(each.id, each.version, each.payload) for each in old])
    assert named[0] == named[1][: len(named[0])] != []


@pytest.mark.parametrize(
    ("recording", "folder", "group", "position"),
    [("0.5.0", "d", "group", 5), ("0.5.0-simulated", "9-h", "world", 19)],
)
async def test_a_position_of_a_lost_folder_is_still_refused(recording, folder, group, position):
    """In the second, the positions jump in the middle of a run that has been pruned."""
    unpack(recording)
    async with alone(folder, folder[-1], group=group) as node:
        with pytest.raises(InputError, match="position"):
            await anext(node.deliveries(after=position))


async def test_values_that_still_waited_for_their_turn_are_missed():
    unpack("0.5.0-simulated")
    last = json.loads(Path("47-c.json").read_text())[-1]["position"]
    async with alone("47-c", "c", group="world") as node:
        events = await logged(node, last)
    assert [(each.origin, each.count) for each in events[:2]] == [("g", 3), (None, 3)]
