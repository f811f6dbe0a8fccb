"""Open bugs of the data folder, which docs/known-issues.md lists."""

import shutil
import sqlite3
from contextlib import closing

from rbfoundry.controller.storage.disk import DATABASE, Disk
from rbfoundry.core.errors import InputError
from tests.controller.open_bugs import demand, with_control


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


@with_control("no-start-on-a-full-disk")
def test_a_folder_opens_on_a_disk_that_another_program_has_filled(trigger, tmp_path, monkeypatch):
    with closing(Disk(tmp_path)) as disk:
        disk.put(b"row", value := bytes(100_000))
        disk.commit()
        disk.sync()
    if trigger:
        fill_the_disk(monkeypatch, tmp_path)
    try:
        disk = Disk(tmp_path)
    except InputError as error:
        demand("disk is full" not in str(error), error)
        raise
    with closing(disk):
        assert disk.get(b"row") == value
