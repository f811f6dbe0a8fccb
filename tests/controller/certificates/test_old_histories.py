"""Earlier releases' folders that are full, or were left in the middle of their work, open whole too."""

import json
import shutil
import sqlite3
import struct
import zlib
from contextlib import closing
from pathlib import Path

import msgspec
import pytest

from rbfoundry.controller.config import Limits
from rbfoundry.controller.disk import FORMAT, Disk, format_of
from rbfoundry.controller.events import Delivery, Missed, Replayed
from rbfoundry.controller.upgrade import folder as upgrading
from rbfoundry.controller.upgrade.folder import upgrade_folder
from rbfoundry.controller.upgrade.history import Damaged, redo_records
from tests.controller.certificates.test_upgrade import (
    LATER,
    alone,
    enrol,
    every_release,
    history,
    recorded,
    unpack,
)
from tests.controller.machine.rig import Rig as MachineRig
from tests.controller.runtime.rig import Rig, until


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
        enrol(name, name)
        async with alone(name, name) as node:
            events, _ = await history(node)
        assert [event.id for event in events[:count]] == accepted[:count]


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
        await node.broadcast(b"new")
        events, _ = await history(node)
    assert not isinstance(events[0], Missed)
    assert [event.payload for event in events] == [*payloads, b"new"]


async def test_a_broadcast_that_is_sent_again_is_a_delivery_once_at_each_member():
    unpack("0.3.0-unconfirmed")
    resent = sum(enrol(name, name).resent for name in "abc")
    rig = Rig(Path(), "eager", "abc", "crash:1", epoch=LATER)

    def new(name):
        return [event for event in rig.events[name] if getattr(event, "version", "").startswith("v")]

    try:
        for name in "abc":
            await rig.start(name)
        await until(lambda: all(len(new(name)) == resent for name in "abc"))
    finally:
        await rig.__aexit__()
    for name in "abc":
        had = {
            event.payload
            for event in rig.events[name]
            if isinstance(event, Delivery) and event not in new(name)
        }
        assert [type(each) for each in new(name)] == [
            Replayed if each.payload in had else Delivery for each in new(name)
        ]
    assert {type(each) for name in "abc" for each in new(name)} == {Delivery, Replayed}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/upgrade-two-ids.md")
async def test_a_broadcast_that_is_sent_again_comes_under_no_second_id():
    unpack("0.3.0-unconfirmed")
    accepted = json.loads(Path("accepted.json").read_text())
    enrol("a", "a")
    async with alone("a", "a") as node:
        await history(node)
        events, _ = await history(node, last=b"later")
    old = {event.payload for event in events if event.id in accepted}
    assert {event.id for event in events if event.payload in old} == set(accepted)


@every_release
async def test_a_broadcast_that_is_sent_again_keeps_its_time_and_its_rank(release, monkeypatch):
    def read_backwards(*arguments, read=upgrading.read_history):
        """A folder lists them by lane, which need not be the order in which they were accepted."""
        found = read(*arguments)
        return found._replace(unconfirmed=found.unconfirmed[::-1])

    monkeypatch.setattr(upgrading, "read_history", read_backwards)
    unpack(release)
    enrol("a", "a")
    async with alone("a", "a") as node:
        await history(node)
        events, _ = await history(node, last=b"later")
    old, resent = events[:-4], sorted(events[-4:-1], key=lambda event: event.version)
    recorded_at = max(getattr(event, "time", 0) for event in old)
    assert all(abs(event.time - recorded_at) < 60 for event in resent)
    assert [event.payload[:5] for event in resent] == [b"uncon", b"large", b"ALARM"]


@every_release
async def test_a_member_that_loses_its_folder_after_the_upgrade_gets_the_old_history(release):
    unpack(release)
    shutil.rmtree("d")
    old = {event["id"] for event in recorded("c")} & {event["id"] for event in recorded("a")}
    rig = Rig(Path(), epoch=LATER)
    for name in "abc":  # they all move
        upgrade_folder(Path(name), name, resend=name == "a", key=rig.key(name))
    try:
        for name in "abcd":
            await rig.start(name, resume=False)
        await until(lambda: old <= {event.id for event in rig.events["d"] if isinstance(event, Replayed)})
    finally:
        await rig.__aexit__()
    assert len(old) == 18


def test_folders_of_0_6_0_open_as_they_are_and_serve_each_other():
    unpack("0.6.0")
    Disk(Path("a")).close()
    assert format_of(Path("a/history.db")) == 5  # a start that writes nothing leaves it to that release
    rig = MachineRig("abc")
    rig.now = 100.0
    for close in False, False, True:
        rig.certify("abc", close=close)
    for name in "abc":
        rig.start(name, Disk(Path(name)), after=0)
    rig.connect("abc")
    rig.run(20)
    rig["a"].broadcast(b"four")
    rig.run(20)
    for name in "abc":
        events, before = rig.events[name], recorded(name)
        assert msgspec.to_builtins(events[: len(before)]) == before
        assert [event.payload for event in events[3:]] == [b"two", b"three", b"four"]
        assert max(events, key=lambda event: event.version) == events[-1]
        rig.stores[name].close()
        assert format_of(Path(name, "history.db")) == FORMAT
