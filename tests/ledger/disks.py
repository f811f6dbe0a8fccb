"""Replicas' folders that are filled, damaged or short of space."""

import os
import shutil
from pathlib import Path
from types import SimpleNamespace

import msgspec

from rbfoundry.ledger.disk import Entry
from rbfoundry.ledger.state import Command, State
from rbfoundry.ledger.storage import folder as layout
from rbfoundry.ledger.storage import table
from rbfoundry.ledger.storage.folder import format_ledger
from rbfoundry.ledger.storage.volume import Volume
from testbed.ledger.promises import Tickets
from tests.ledger.replicas import keep_little_log

ENTRIES = 90


def filled_folder(data: Path) -> Path:
    """Three incarnations, so that the table has several files and the log runs ahead of it."""
    folder = format_ledger(data)[0]
    for incarnation in range(3):
        volume = Volume(folder)
        state = State(volume.table, Tickets())
        for op in range(volume.log.last.op + 1, volume.log.last.op + 1 + ENTRIES // 3):
            entry = Entry(1, msgspec.msgpack.encode(Command(b"client", op, op, 0, "worker", b"%d" % op)))
            volume.log.append([entry])
            if incarnation < 2:
                state.apply(entry)
        job = volume.log.begin_sync()
        job.run()
        volume.log.end_sync(job)
        volume.note_commit(volume.log.last.op)
        volume.close()
    return folder


def tickets_in(folder: Path) -> dict[bytes, bytes]:
    volume = Volume(folder)
    try:
        state = State(volume.table, Tickets())
        while (op := state.applied.op + 1) <= volume.log.last.op:
            state.apply(volume.log.read(op, op, 0)[0])
        return dict(volume.table.scan(b"ticket "))
    finally:
        volume.close()


MIB = 1 << 20


def flip(file: Path, place: int) -> None:
    with file.open("r+b") as opened:
        os.pwrite(opened.fileno(), bytes([os.pread(opened.fileno(), 1, place)[0] ^ 1]), place)


def never_compact() -> None:
    """Compaction reads a file through the open table, and so would replace a rotten footer unnoticed."""
    keep_little_log()
    table._FAMILIES["default"].set_disable_auto_compactions(True)


def free_as_written(file: Path) -> None:
    shutil.disk_usage = lambda _: SimpleNamespace(free=int(file.read_text()), total=1 << 40)


def set_free(file: Path, free: int) -> None:
    file.with_suffix(".new").write_text(str(free))
    file.with_suffix(".new").replace(file)


def with_no_floor(data, count=6):
    """A folder of format 3 with an empty floor, whose entries are in its log alone."""
    folder = layout.format_ledger(data)[0]
    volume = Volume(folder)
    for number in range(count):
        volume.log.append([Entry(1, b"entry %d" % number)])
    volume.close()
    layout.write_label(folder, msgspec.structs.replace(layout.read_label(folder), format=3))
    (folder / layout.FLOOR_FILE).write_bytes(b"")
    return folder
