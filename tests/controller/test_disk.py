"""What a data folder has after a crash: all that was committed, and nothing torn or stale."""

import os
import sqlite3
import stat
import struct
import zlib

import pytest

from rbfoundry.controller.disk import Disk
from rbfoundry.controller.machine.store import ENTRY, PENDING
from rbfoundry.controller.redo import CAPACITY, Redo


def add(disk, payloads, first=0):
    for number, payload in enumerate(payloads, first):
        for table in ENTRY, PENDING:
            disk.put(table + b"%08d" % number, payload)
            disk.put(table + b"%08d doomed" % number, payload[:10])
            disk.put(table + b"%08d doomed" % (number - 1), None)
        disk.commit()
    for table in ENTRY, PENDING:
        disk.put(table + b"%08d doomed" % number, None)


def reopened(disk, folder):
    disk.close()
    disk = Disk(folder)
    rows = disk.scan(ENTRY)
    assert rows == disk.scan(PENDING)
    return disk, [value for key, value in rows if not key.endswith(b"doomed")]


def test_commits_survive_one_crash_after_another_across_rounds_of_the_redo_file(tmp_path):
    disk, sent = Disk(tmp_path), []
    for size in (10, CAPACITY // 7, 10, CAPACITY, 10):
        payloads = [bytes([len(sent) + number]) * size for number in range(9)]
        add(disk, payloads, len(sent))
        sent += payloads
        disk.put(ENTRY + b"z", b"never committed")
        assert [value for _, value in disk.scan(ENTRY)] == [*sent, b"never committed"]
        disk, found = reopened(disk, tmp_path)
        assert found == sent
    disk.close()


@pytest.mark.parametrize("damage", ["cut", "flip"])
def test_a_torn_record_is_dropped_and_never_comes_back(tmp_path, damage):
    disk = Disk(tmp_path)
    add(disk, [b"one", b"two", b"torn"])
    redo = tmp_path / "history.db-redo"
    data = redo.read_bytes()
    redo.write_bytes(data.rstrip(b"\0")[:-2] if damage == "cut" else data.replace(b"torn", b"born"))
    disk, found = reopened(disk, tmp_path)
    assert found == [b"one", b"two"]
    add(disk, [b"333", b"444"], 2)
    disk, found = reopened(disk, tmp_path)
    assert found == [b"one", b"two", b"333", b"444"]
    disk.close()


def test_a_start_builds_on_no_log_that_a_failed_sync_may_have_left_in_the_page_cache_alone(tmp_path):
    """The copy is what a killed process leaves. Once it has been opened, neither log is needed any more."""
    disk, payloads = Disk(tmp_path / "live"), [bytes(CAPACITY), b"small"]
    add(disk, payloads)
    for source, target, suffixes in ("live", "copy", ("", "-wal", "-redo")), ("copy", "bare", ("",)):
        (tmp_path / target).mkdir()
        for suffix in suffixes:
            data = (tmp_path / source / f"history.db{suffix}").read_bytes()
            (tmp_path / target / f"history.db{suffix}").write_bytes(data)
        disk.close()
        disk = Disk(tmp_path / target)
    disk, found = reopened(disk, tmp_path / "bare")
    assert found == payloads
    disk.close()


def test_only_its_user_can_read_a_folder_that_others_may_enter(tmp_path):
    disk = Disk(tmp_path)
    assert {stat.S_IMODE(os.stat(path).st_mode) for path in tmp_path.iterdir()} == {0o600}
    disk.close()


@pytest.mark.parametrize("rounds_before", [0, 1])
def test_what_is_synced_outlasts_a_database_write_that_never_ends_well(tmp_path, monkeypatch, rounds_before):
    """The redo file has two rounds by then, and the member stops rather than overwrite the first."""
    disk, sent = Disk(tmp_path), []

    def fill(count):
        for _ in range(count):
            add(disk, [payload := bytes([len(sent)]) * (CAPACITY // 9)], len(sent))
            disk.sync()
            sent.append(payload)

    def fail(*_):
        raise sqlite3.OperationalError("disk I/O error")

    fill(1 + 4 * rounds_before)
    disk.get(ENTRY + b"absent")
    monkeypatch.setattr(disk, "_end_round", fail)
    with pytest.raises(sqlite3.OperationalError):
        fill(20)
    assert len(sent) == 8 + 4 * rounds_before
    disk, found = reopened(disk, tmp_path)
    assert found == sent
    disk.close()


def test_a_commit_that_is_too_large_for_the_redo_file_is_synced_only_with_the_database(tmp_path, monkeypatch):
    disk = Disk(tmp_path)
    monkeypatch.setattr(disk, "_end_round", lambda *_: os.fsync(1 << 20))
    add(disk, [bytes(CAPACITY)])
    with pytest.raises(OSError, match="Bad file"):
        disk.sync()
    disk.close()


@pytest.mark.parametrize("round_", [6, 7])
def test_a_round_that_an_earlier_version_spread_over_the_whole_redo_file_is_read(tmp_path, round_):
    records = [bytes([number]) * (CAPACITY // 4) for number in range(7)]
    framed = (struct.pack("!QII", round_, len(record), zlib.crc32(record)) + record for record in records)
    (tmp_path / "redo").write_bytes(b"".join(framed))
    redo = Redo(tmp_path / "redo")
    assert (list(redo.records(round_)), list(redo.records(round_ + 1))) == (records, [])
    redo.close()
