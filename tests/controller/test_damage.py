"""A data folder notices damage, keeps no void keys, and can be open in only one controller."""

import shutil
import subprocess
import sys
import threading
from contextlib import closing

import pytest

from rbfoundry.controller.config import Timing
from rbfoundry.controller.controller import ControllerStopped
from rbfoundry.controller.disk import Disk
from rbfoundry.controller.machine.store import NOTE, PENDING, STREAM, VALUE
from rbfoundry.core.errors import InputError
from tests.controller.rig import Rig, until

KEYS = [table + b"row %d" % number for table in (NOTE, PENDING, STREAM, VALUE) for number in range(3)]


def write(folder):
    with closing(Disk(folder)) as disk:
        for key in KEYS:
            disk.put(key, b"value of " + key.upper())
            disk.commit()
            disk.sync()


def flip(path, text, index, bit=1):
    data = path.read_bytes()
    assert text in data
    path.write_bytes(data.replace(text, text[:index] + bytes([text[index] ^ bit]) + text[index + 1 :]))


@pytest.mark.parametrize("key", KEYS[1::3])
@pytest.mark.parametrize(("place", "bit"), [("value", 1), ("key", 1), ("table", 64), ("table", 128)])
def test_a_flipped_bit_neither_changes_a_row_nor_hides_one(tmp_path, key, place, bit):
    write(tmp_path)
    Disk(tmp_path).close()  # a start moves the rows to the database
    text = b"value of " + key.upper() if place == "value" else key
    flip(tmp_path / "history.db", text, 0 if place == "table" else 3, bit)
    with closing(Disk(tmp_path)) as disk:
        for read in lambda: disk.get(key), lambda: disk.scan(key[:1]):
            with pytest.raises(OSError, match="damaged"):
                read()


@pytest.mark.parametrize("key", [KEYS[0], KEYS[5]])
def test_a_damaged_record_is_not_taken_for_the_end_of_the_redo_file(tmp_path, key):
    write(tmp_path)
    flip(tmp_path / "history.db-redo", key, 3)
    with pytest.raises(InputError, match="damaged"):
        Disk(tmp_path)


@pytest.mark.parametrize("use", ["get", "scan", "commit"])
def test_a_damaged_page_is_named_with_the_remedy(tmp_path, use):
    write(tmp_path)
    with closing(Disk(tmp_path)) as disk:  # a start moves the rows to the database
        [(size,)] = disk._db.execute("PRAGMA page_size")
    pages = bytearray((tmp_path / "history.db").read_bytes())
    key = KEYS[-1]
    pages[pages.index(key) // size * size] = 0xFF
    (tmp_path / "history.db").write_bytes(pages)
    with pytest.raises((OSError, InputError), match="Move the folder aside"), closing(Disk(tmp_path)) as disk:
        if use == "commit":
            disk.put(key, bytes(8 << 20))
            disk.commit()
            disk.sync()
        else:
            getattr(disk, use)(key)


async def test_a_member_stops_rather_than_serve_a_damaged_value(tmp_path):
    async with Rig(tmp_path, "ring", "abc", "crash:1") as rig:
        await rig.stop("c")
        await rig.nodes["b"].confirmed((await rig.send("b", [b"first", b"tap7=1", b"last"]))[-1])
        await rig.settle()
        for name in "ab":
            await rig.stop(name)
        Disk(tmp_path / "a").close()
        flip(tmp_path / "a/history.db", b"tap7=1", 5, 8)
        await rig.start("a", read=False)
        await rig.start("c")
        await until(lambda: len(rig.events["c"]) == 3 or not rig.nodes["a"]._running)
        with pytest.raises(ControllerStopped, match="damaged"):
            await rig.send("a", [b"more"])
        await rig.start("b")
        await until(lambda: len(rig.events["c"]) == 3)
        assert [event.payload for event in rig.events["c"]] == [b"first", b"tap7=1", b"last"]


def test_a_copy_of_an_open_folder_does_not_unlock_it(tmp_path):
    script = "import pathlib, sys, rbfoundry.controller.disk as d; d.Disk(pathlib.Path(sys.argv[1]))"
    with closing(Disk(tmp_path / "data")):
        shutil.copytree(tmp_path / "data", tmp_path / "copy")
        second = subprocess.run(
            [sys.executable, "-c", script, tmp_path / "data"], capture_output=True, text=True
        )
    assert "another controller is running" in second.stderr


@pytest.mark.parametrize("members", [4, 32])
def test_keys_that_are_void_leave_every_file_of_the_folder(tmp_path, members):
    with closing(Disk(tmp_path)) as disk:
        for epoch in range(3):
            disk.put(NOTE + b"epochs", b"key of epoch %d" % epoch * 20 * members)
            for number in range(50):
                disk.put(NOTE + b"%d %d" % (number, epoch), bytes(200))
                disk.commit()
                disk.sync()
        files = b"".join(path.read_bytes() for path in tmp_path.iterdir())
    assert [b"key of epoch %d" % epoch in files for epoch in range(3)] == [False, False, True]


async def test_a_member_whose_disk_hangs_keeps_running_and_says_so(tmp_path, monkeypatch):
    timing = Timing(ask_again=0.2, stall=0.3, overdue=0.6)
    sync, hangs, released = Disk.sync, threading.Event(), threading.Event()

    def hanging_sync(disk):
        if hangs.is_set():
            assert threading.current_thread() is not threading.main_thread()
            released.wait()
            sync(disk)

    monkeypatch.setattr(Disk, "sync", hanging_sync)
    async with Rig(tmp_path, "eager", "a", "crash:0", timing=timing) as rig:
        node = rig.nodes["a"]
        for _ in range(40):  # so that the disk counts as quick
            await node.broadcast(b"")
        hangs.set()
        try:
            saved = await node.submit(b"alarm")
            await until(lambda: saved.done() or any("disk" in text for text in rig.alarms["a"]))
            assert node.health().members == {"a": "behind"}
        finally:
            released.set()
        await saved
        await until(lambda: node.health().members == {"a": "up"} and not node.health().warnings)
        hangs.clear()
