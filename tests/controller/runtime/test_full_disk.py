"""A data folder on a disk that another program fills."""

import shutil
import sqlite3
from contextlib import closing

from rbfoundry.controller.storage.disk import DATABASE, Disk
from rbfoundry.controller.streams.forgetting import RESERVE_BYTES


def fill_the_disk(monkeypatch, folder):
    """From now on the database can grow only into room that the folder's other files give up."""

    def size_of(files):
        return sum(file.stat().st_size for file in files)

    room, connect = size_of(folder.iterdir()), sqlite3.connect

    def connect_without_room(path, **options):
        others = size_of(file for file in folder.iterdir() if file.name != DATABASE)
        database = connect(path, **options)
        database.execute("PRAGMA locking_mode = EXCLUSIVE")
        [(page_bytes,)] = database.execute("PRAGMA page_size")
        database.execute(f"PRAGMA max_page_count = {(room - others) // page_bytes}")
        return database

    usage = shutil.disk_usage(folder)._replace(free=0)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    monkeypatch.setattr(sqlite3, "connect", connect_without_room)


def test_a_folder_opens_on_a_disk_that_another_program_has_filled(tmp_path, monkeypatch):
    for turn in range(2):  # The room is held back again once the disk has some.
        with closing(Disk(tmp_path)) as disk:
            disk.put(key := b"row %d" % turn, value := bytes(900_000))
            disk.commit()
            disk.sync()
        with monkeypatch.context() as patch:
            fill_the_disk(patch, tmp_path)
            with closing(Disk(tmp_path)) as disk:
                assert disk.get(key) == value


def test_room_is_held_back_on_a_disk_that_the_history_keeps_nearly_full(tmp_path, monkeypatch):
    usage = shutil.disk_usage(tmp_path)._replace(free=RESERVE_BYTES)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    with closing(Disk(tmp_path)):
        assert (tmp_path / "room-to-start").stat().st_size == 8 << 20


def test_room_that_deletions_have_freed_is_measured_without_further_writes(tmp_path, monkeypatch):
    with closing(Disk(tmp_path)) as disk:
        usage = shutil.disk_usage(tmp_path)._replace(free=0)
        monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
        for value in bytes(3_000_000), None:
            disk.put(b"row", value)
            disk.commit()
        disk.measure()
        assert disk.changed
        disk.commit()
        disk.sync()
        assert disk.scan(b"row") == [] and disk.spare_bytes > 2_000_000


def test_measuring_a_full_disk_does_not_use_up_its_last_room(tmp_path, monkeypatch):
    usage = shutil.disk_usage(tmp_path)._replace(free=7 << 20)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    with closing(Disk(tmp_path)) as disk:
        for turn in range(60):
            disk.put(b"row", b"%d" % turn)
            disk.measure()
            disk.commit()
            disk.sync()
        assert disk.scan(b"row") == [(b"", b"59")]
        assert (tmp_path / f"{DATABASE}-wal").stat().st_size < 100_000
