"""Making a new ledger from a backup, or from the folder of a replica that survived.

A backup has the layout of a replica's folder. The new ledger gets a new identity, so that no disk of the old
one can ever be mistaken for one of its own.
"""

import contextlib
import os
import shutil
from pathlib import Path

from rbfoundry.core.errors import InputError
from rbfoundry.ledger import copies
from rbfoundry.ledger.application import Application
from rbfoundry.ledger.disk import DiskUnusable, Entry
from rbfoundry.ledger.state import Outcome, State, applied_position
from rbfoundry.ledger.storage import folder as layout
from rbfoundry.ledger.storage.table import RocksTable
from rbfoundry.ledger.storage.volume import Volume
from rbfoundry.system.durable import sync_tree

_APPLY_BYTES = 1 << 20


def verify(folder: Path, last_entry: bytes | None = None, application: Application | None = None) -> int:
    """Test every checksum in a folder that nothing is using, and perhaps add an entry to its log.

    Returns the last op before that. Raises DiskUnusable, also if `application` rejects that entry.
    """
    with contextlib.closing(Volume(folder)) as volume:
        last, applied = volume.log.last, applied_position(volume.table)
        if last_entry is not None:
            volume.log.append([Entry(last.view, last_entry)])
            (job := volume.log.begin_sync()).run()
            volume.log.end_sync(job)
            volume.note_commit(volume.log.last.op)
        if application is not None:
            _rehearse(volume, application)
    with contextlib.closing(RocksTable(volume.table.folder, read_only=True)) as table:
        for _ in copies.verification(table, applied):
            pass
    return last.op


def _rehearse(volume: Volume, application: Application) -> None:
    """Apply the log to a copy of the state, so that the replicas alone decide what theirs becomes."""
    volume.table.copy_to(copy := volume.folder / "rehearsal")
    with contextlib.closing(RocksTable(copy)) as table:
        state, outcomes = State(table, application), [Outcome()]
        while state.applied.op < volume.log.last.op:
            outcomes, _ = state.apply(
                *volume.log.read(state.applied.op + 1, volume.log.last.op, _APPLY_BYTES)
            )
    shutil.rmtree(copy)
    if (why := outcomes[-1].rejection) is not None:
        raise DiskUnusable(f"its content cannot be marked as restored: {why}")


def _copy_content(source: Path, copy: Path) -> None:
    """Without the modes, since a backup may be write-protected."""
    if source.is_dir():
        copy.mkdir()
        for path in source.iterdir():
            _copy_content(path, copy / path.name)
    else:
        shutil.copyfile(source, copy)


def restore(
    source: Path,
    data: Path,
    last_entry: bytes,
    origin: str | None = None,
    application: Application | None = None,
) -> int:
    """Make `data`/replica-1 to 5 from `source`, which is left as it is. Returns how many entries it had.

    `last_entry` is added to the log, so the new ledger applies it before it answers anything. Nobody waits
    for its outcome there, so `application` tries it here.
    """
    if not (source / layout.META_FILE).is_file():
        raise InputError(f"{source}: expected a backup or a replica's folder, with a {layout.META_FILE} file")
    if data.resolve().is_relative_to(source.resolve()):
        raise InputError(
            f"{data} is inside {source}, which a restore leaves as it is: expected another folder"
        )
    entries = 0

    def fill(folder: Path) -> layout.Label:
        nonlocal entries
        label = layout.read_label(source)
        if label is None or label.meta.blank:
            raise DiskUnusable("it is a replacement that never caught up")
        for path in layout.own_files(source):
            _copy_content(path, folder / path.name)
        entries = verify(folder, last_entry, application)
        if (label.state or label.home) and not entries:
            raise DiskUnusable("it was emptied to make room for a copy, and holds no entry")
        sync_tree(folder)
        return label

    descriptor = layout.lock(source)
    try:
        layout.format_ledger(data, fill, origin)
    except DiskUnusable as error:
        raise InputError(f"{source} cannot be restored, because {error}") from error
    finally:
        os.close(descriptor)
    return entries
