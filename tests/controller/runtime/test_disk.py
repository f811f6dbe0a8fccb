"""What a data folder has after a crash or with damage: all that was synced, or an error, and never a lie."""

import errno
import os
import random
import shutil
import sqlite3
import stat
import subprocess
import sys
from contextlib import closing, suppress

import pytest

from rbfoundry.controller.storage.disk import Damaged, Disk
from rbfoundry.controller.storage.redo import CAPACITY
from rbfoundry.core.errors import InputError

KEYS = [table + b"row %d" % number for table in (b"n", b"p", b"s", b"v") for number in range(3)]


def save(disk, rows):
    for key, value in rows.items():
        disk.put(key, value)
    disk.commit()
    disk.sync()


def add(disk, payloads, first=0):
    for number, payload in enumerate(payloads, first):
        save(disk, {b"l%08d" % number: payload, b"d%08d" % number: b"doomed", b"d%08d" % (number - 1): None})


def reopened(disk, folder):
    disk.close()
    disk = Disk(folder)
    assert len(disk.scan(b"d")) == 1
    return disk, [value for _, value in disk.scan(b"l")]


def write(folder):
    with closing(Disk(folder)) as disk:
        for key in KEYS:
            save(disk, {key: b"value of " + key.upper()})


def flip(path, text, index, bit=1):
    data = path.read_bytes()
    assert text in data
    path.write_bytes(data.replace(text, text[:index] + bytes([text[index] ^ bit]) + text[index + 1 :]))


def files_of(folder):
    return {path.name: path.read_bytes() for path in folder.iterdir()}


@pytest.mark.parametrize("seed", range(4))
def test_it_behaves_as_a_dictionary_that_a_crash_puts_back_to_its_last_commit(tmp_path, seed):
    rng, disk, rows, committed = random.Random(seed), Disk(tmp_path), {}, {}
    for _ in range(600):
        key, choice = rng.choice([b"a", b"b"]) + bytes([rng.randrange(12)]), rng.random()
        if choice < 0.5:
            size = rng.choice([0, 10, 10, 1000, CAPACITY // 5, CAPACITY // 5, CAPACITY * (choice < 0.05)])
            rows[key] = None if rng.random() < 0.2 else rng.randbytes(size)
            disk.put(key, rows[key])
        elif choice < 0.75:
            save(disk, {})
            committed = dict(rows)
        elif choice < 0.9:
            assert disk.get(key) == rows.get(key)
        elif choice < 0.96:
            found = [(each[1:], rows[each]) for each in sorted(rows) if key <= each < key[:1] + b"\xff"]
            assert disk.scan(key[:1], key[1:], 3) == [row for row in found if row[1] is not None][:3]
        else:
            disk.close()
            disk, rows = Disk(tmp_path), dict(committed)
    disk.close()


def test_commits_survive_one_crash_after_another_across_halves_of_the_redo_file(tmp_path):
    disk, sent = Disk(tmp_path), []
    for size in (10, CAPACITY // 7, 10, CAPACITY, 10):
        payloads = [bytes([len(sent) + number]) * size for number in range(9)]
        add(disk, payloads, len(sent))
        sent += payloads
        disk.put(b"lz", b"never committed")
        assert [value for _, value in disk.scan(b"l")] == [*sent, b"never committed"]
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
        for name in (f"history.db{suffix}" for suffix in suffixes):
            shutil.copy(tmp_path / source / name, tmp_path / target / name)
        disk.close()
        disk = Disk(tmp_path / target)
    disk, found = reopened(disk, tmp_path / "bare")
    assert found == payloads
    disk.close()


def test_only_its_user_can_read_a_folder_that_others_may_enter(tmp_path):
    with closing(Disk(tmp_path)):
        assert {stat.S_IMODE(os.stat(path).st_mode) for path in tmp_path.iterdir()} == {0o600}


@pytest.mark.parametrize("halves_before", [0, 1])
def test_what_is_synced_outlasts_a_database_write_that_never_ends_well(tmp_path, monkeypatch, halves_before):
    """Both halves of the redo file are full by then at the latest, and the member stops."""
    disk, sent = Disk(tmp_path), []

    def fill(count):
        for _ in range(count):
            add(disk, [payload := bytes([len(sent)]) * (CAPACITY * 2 // 9)], len(sent))
            sent.append(payload)

    def fail(_):
        raise sqlite3.OperationalError("disk I/O error")

    fill(1 + 4 * halves_before)
    disk.get(b"absent")
    monkeypatch.setattr(disk, "_write", fail)
    with pytest.raises(OSError, match="disk I/O error"):
        fill(20)
    assert 4 < len(sent) - 4 * halves_before <= 8
    disk, found = reopened(disk, tmp_path)
    assert found == sent
    disk.close()


def test_a_commit_that_is_too_large_for_the_redo_file_is_synced_only_with_the_database(tmp_path, monkeypatch):
    with closing(Disk(tmp_path)) as disk:
        monkeypatch.setattr(disk, "_write", lambda _: os.fsync(1 << 20))
        with pytest.raises(OSError, match="Bad file"):
            add(disk, [bytes(CAPACITY)])


def test_no_statement_has_more_variables_than_an_older_sqlite_allows(tmp_path, monkeypatch):
    def connect(*arguments, connect=sqlite3.connect, **options):
        database = connect(*arguments, **options)
        database.setlimit(sqlite3.SQLITE_LIMIT_VARIABLE_NUMBER, 999)
        return database

    monkeypatch.setattr(sqlite3, "connect", connect)
    with closing(Disk(tmp_path)) as disk:
        save(disk, {b"k%d" % number: b"value" if number % 2 else None for number in range(20_000)})
    with closing(Disk(tmp_path)) as disk:
        assert len(disk.scan(b"k")) == 10_000


@pytest.mark.parametrize("key", KEYS[1::3])
@pytest.mark.parametrize(("place", "bit"), [("value", 1), ("key", 1), ("table", 64), ("table", 128)])
@pytest.mark.parametrize("use", ["get", "scan"])
def test_a_flipped_bit_neither_changes_a_row_nor_hides_one(tmp_path, key, place, bit, use):
    write(tmp_path)
    Disk(tmp_path).close()  # a start moves the rows to the database
    text = b"value of " + key.upper() if place == "value" else key
    flip(tmp_path / "history.db", text, 0 if place == "table" else 3, bit)
    with pytest.raises(Damaged), closing(Disk(tmp_path)) as disk:
        disk.get(key) if use == "get" else disk.scan(key[:1])


def test_no_flipped_bit_of_the_database_gives_a_value_that_was_not_written(tmp_path):
    write(tmp_path / "sound")
    Disk(tmp_path / "sound").close()
    sound, rng, noticed = (tmp_path / "sound/history.db").read_bytes(), random.Random(0), 0
    for at in rng.sample([at for at, byte in enumerate(sound) if byte], 150):
        (folder := tmp_path / str(at)).mkdir()
        flipped = sound[at] ^ 1 << rng.randrange(8)
        (folder / "history.db").write_bytes(sound[:at] + bytes([flipped]) + sound[at + 1 :])
        try:
            with closing(Disk(folder)) as disk:
                for key in KEYS:
                    assert disk.get(key) in (b"value of " + key.upper(), None)
        except (OSError, InputError):
            noticed += 1
        shutil.rmtree(folder)
    assert noticed > 50


@pytest.mark.parametrize("key", [KEYS[0], KEYS[5]])
def test_a_damaged_record_is_not_taken_for_the_end_of_the_redo_file(tmp_path, key):
    write(tmp_path)
    flip(tmp_path / "history.db-redo", key, 3)
    with pytest.raises(Damaged):
        Disk(tmp_path)


def test_a_database_that_has_lost_its_log_is_not_built_on(tmp_path):
    with closing(Disk(tmp_path / "live")) as disk:
        add(disk, [bytes([number]) * (CAPACITY // 5) for number in range(10)])
        disk.get(b"absent")
        shutil.copytree(tmp_path / "live", tmp_path / "copy", ignore=shutil.ignore_patterns("*-wal"))
    with pytest.raises(Damaged):
        Disk(tmp_path / "copy")


@pytest.mark.parametrize("use", ["get", "scan", "commit"])
def test_a_damaged_page_is_named_and_the_next_start_keeps_the_files_aside(tmp_path, use):
    write(tmp_path)
    Disk(tmp_path).close()
    pages, key = bytearray((tmp_path / "history.db").read_bytes()), KEYS[-1]
    pages[pages.index(key) // 8192 * 8192] = 0xFF
    (tmp_path / "history.db").write_bytes(pages)
    with pytest.raises(Damaged, match="Start the member again"), closing(Disk(tmp_path)) as disk:
        save(disk, {key: bytes(8 << 20)}) if use == "commit" else getattr(disk, use)(key)
    with closing(Disk(tmp_path)) as disk:
        assert disk.scan(key[:1]) == []
        assert (disk.set_aside / "history.db").read_bytes() == pages
    with closing(Disk(tmp_path)) as disk:
        assert disk.set_aside is None


def test_a_read_that_fails_once_costs_no_history(tmp_path, monkeypatch):
    def fail(_):
        error = sqlite3.DatabaseError("database disk image is malformed")  # as SQLite reports EIO
        error.sqlite_errorcode = sqlite3.SQLITE_CORRUPT
        raise error

    write(tmp_path)
    with closing(Disk(tmp_path)) as disk:
        monkeypatch.setattr(disk, "_read", fail)
        with pytest.raises(Damaged):
            disk.get(KEYS[0])
    with closing(Disk(tmp_path)) as disk:
        assert [disk.get(key) for key in KEYS] == [b"value of " + key.upper() for key in KEYS]
    assert not list(tmp_path.glob("damaged*"))


def test_files_that_cannot_be_read_are_not_set_aside(tmp_path, monkeypatch):
    def fail(*_):
        raise OSError(errno.EIO, "Input/output error")

    write(tmp_path)
    (tmp_path / "damaged").mkdir()
    with monkeypatch.context() as patch:
        patch.setattr(Disk, "check", lambda disk: disk._checked(None, None, None))
        patch.setattr("rbfoundry.controller.storage.disk.file_digest", fail)
        with pytest.raises(InputError, match="Input/output error"):
            Disk(tmp_path)
    with closing(Disk(tmp_path)) as disk:
        assert disk.get(KEYS[0])


def test_no_flipped_bit_in_the_header_or_schema_stops_a_member_for_good(tmp_path):
    write(tmp_path / "sound")
    Disk(tmp_path / "sound").close()
    sound = (tmp_path / "sound/history.db").read_bytes()
    schema = sound.index(b"CREATE TABLE")
    for at in [*range(16, 108), *range(schema - 70, schema + 66)]:
        (folder := tmp_path / str(at)).mkdir()
        (folder / "history.db").write_bytes(sound[:at] + bytes([sound[at] ^ 1 << at % 3]) + sound[at + 1 :])
        with suppress(Damaged), closing(Disk(folder)) as disk:
            assert [disk.get(key) for key in KEYS] == [b"value of " + key.upper() for key in KEYS]
        shutil.rmtree(folder)


def test_a_copy_of_an_open_folder_does_not_unlock_it(tmp_path):
    script = "import pathlib, sys, rbfoundry.controller.storage.disk as d; d.Disk(pathlib.Path(sys.argv[1]))"
    with closing(Disk(tmp_path / "data")):
        shutil.copytree(tmp_path / "data", tmp_path / "copy")
        command = [sys.executable, "-c", script, tmp_path / "data"]
        second = subprocess.run(command, capture_output=True, text=True)
    assert "another controller is running" in second.stderr


@pytest.mark.parametrize(
    ("version", "advice"), [(1, "0.7.0 or earlier"), (6, "0.7.0 or earlier"), (8, "is 8")]
)
def test_a_folder_of_another_format_is_refused_untouched(tmp_path, version, advice):
    with closing(sqlite3.connect(tmp_path / "history.db")) as database:
        database.executescript(f"PRAGMA user_version = {version}; PRAGMA journal_mode = WAL")
        database.executescript("CREATE TABLE small (key BLOB)")
        shutil.copytree(tmp_path, tmp_path / "killed")
    before = files_of(tmp_path / "killed")
    with pytest.raises(InputError, match=advice):
        Disk(tmp_path / "killed")
    assert files_of(tmp_path / "killed") == before


def test_searches_between_changes_write_each_row_once(tmp_path, monkeypatch):
    with closing(Disk(tmp_path)) as disk:
        written, write = [], disk._write
        monkeypatch.setattr(disk, "_write", lambda rows: (written.extend(rows), write(rows)))
        for number in range(50):
            disk.put(b"b%02d" % number, b"a body, which no search is for")
            disk.put(b"r%02d" % number, b"its record")
            assert len(disk.scan(b"r")) == number + 1
        assert written == [b"r%02d" % number for number in range(50)]


@pytest.mark.parametrize("is_full_at_the_start", [True, False])
def test_damaged_files_give_up_their_room_on_a_full_disk(tmp_path, monkeypatch, is_full_at_the_start):
    def fill_disk():
        usage = shutil.disk_usage(tmp_path)._replace(free=35 << 20)
        monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)

    Disk(tmp_path).close()
    (tmp_path / "history.db").write_bytes(b"damaged")
    with pytest.raises(Damaged):
        Disk(tmp_path)
    if is_full_at_the_start:
        fill_disk()
    with closing(Disk(tmp_path)) as disk:
        assert (disk.set_aside / "history.db").exists() != is_full_at_the_start
        fill_disk()
        (note := disk.set_aside / "note.txt").write_text("the operator's")
        save(disk, {b"row": bytes(CAPACITY)})
        assert list(disk.set_aside.iterdir()) == [note]


def test_damaged_files_that_were_packed_or_moved_are_left_alone(tmp_path, monkeypatch):
    (elsewhere := tmp_path / "elsewhere").mkdir()
    (moved := elsewhere / "history.db").write_bytes(b"damaged")
    (tmp_path / "damaged-1").symlink_to(elsewhere)
    (packed := tmp_path / "damaged-2.tgz").write_bytes(b"packed")
    usage = shutil.disk_usage(tmp_path)._replace(free=35 << 20)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    Disk(tmp_path).close()
    assert moved.exists() and packed.exists()
