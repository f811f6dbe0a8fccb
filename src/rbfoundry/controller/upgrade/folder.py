"""Converts an earlier release's data folder. Its history becomes the first part of today's event log.

The new database is built in a draft, and one rename puts it in the old one's place. Until then the earlier
release can still run on the folder, so a conversion that is refused or cut short loses nothing.
"""

import os
import shutil
import sqlite3
import struct
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from typing import NamedTuple

import msgspec

from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.disk import DATABASE, OLDEST_FORMAT, Disk, format_of
from rbfoundry.controller.events import Missed
from rbfoundry.controller.group import Group
from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.log import Import
from rbfoundry.controller.machine.origin import leave_unsent
from rbfoundry.controller.machine.store import Store
from rbfoundry.controller.upgrade.groups import follows_digest
from rbfoundry.controller.upgrade.history import TAG_BYTES, Damaged, History, events_of, position_of
from rbfoundry.controller.upgrade.rows import read_rows
from rbfoundry.controller.upgrade.tables import read_tables
from rbfoundry.core.errors import InputError
from rbfoundry.system.durable import locked, move, sync_path

_DRAFT = "upgrade-draft"
_COMMIT_BYTES = 4 << 20
_EVENT_BYTES = 256  # what an event is taken to cost besides its payload
# Rows without checksums can be damaged into any shape.
_BAD_ROWS = Damaged, msgspec.DecodeError, struct.error, ValueError, TypeError, LookupError
_BAD_DATABASE = sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR


Rehearse = Callable[[Store], None]


class Converted(NamedTuple):
    events: int
    resent: int

    def __str__(self) -> str:
        return f"it has {self.events:,} events, and {self.resent:,} broadcasts to send again"


def upgrade_folder(
    folder: Path,
    member: str,
    group: str | None = None,
    *,
    resend: bool = False,
    rehearse: Rehearse | None = None,
    key: bytes = b"",
    files: tuple[Group, Bundle] | None = None,
) -> Converted | None:
    """None if no earlier release wrote the folder. Raises InputError if it cannot be converted.

    `rehearse` is given the draft, and may refuse it. What it writes is dropped.
    `key` is the member's new one, if the operator has named it for this folder.
    `files` are those with which it is about to start.
    """
    try:
        with locked(folder):
            path = folder / DATABASE
            version = format_of(path) if path.exists() else None
            if version is None or version >= OLDEST_FORMAT:
                return None
            return _convert(folder, member, group, resend, rehearse, key, files)
    except InputError:
        raise
    except (OSError, sqlite3.DatabaseError, *_BAD_ROWS) as error:
        code = getattr(error, "sqlite_errorcode", 0) & 0xFF
        if isinstance(error, BlockingIOError) or code == sqlite3.SQLITE_BUSY:
            raise InputError(f"{folder}: another controller is running on this folder") from None
        if isinstance(error, _BAD_ROWS) or code in _BAD_DATABASE:
            raise InputError(
                f"{folder} is damaged, and has not been converted ({error}). Restore it from a copy, or move "
                "it aside and start on an empty folder, without the history from before the upgrade"
            ) from None
        raise InputError(
            f"{folder}: cannot convert it, which takes as much free space as it holds: {error}"
        ) from None


def _convert(
    folder: Path,
    member: str,
    group: str | None,
    resend: bool,
    rehearse: Rehearse | None,
    key: bytes,
    files: tuple[Group, Bundle] | None,
) -> Converted:
    path, draft = folder / DATABASE, folder / _DRAFT
    with closing(sqlite3.connect(path, timeout=0)) as db:
        db.execute("PRAGMA locking_mode = EXCLUSIVE")
        history = _read(db, path)
        history = history._replace(lineage=msgspec.structs.replace(history.lineage, enrolled=key))
        _check(history, folder, member, group, resend)
        if files:
            _check_digest(history, folder, member, *files)
        shutil.rmtree(draft, ignore_errors=True)
        try:
            done = _write(history, draft)
            with closing(
                _open(draft)
            ) as disk:  # A start moves all that the other files hold into the database.
                if rehearse:
                    rehearse(disk)
            # Any page that stayed in the old log would be laid over the new database.
            db.execute("PRAGMA wal_checkpoint(TRUNCATE)")
        except BaseException:
            shutil.rmtree(draft, ignore_errors=True)
            raise
    for name in f"{DATABASE}-wal", f"{DATABASE}-shm", "scratch.db":
        (folder / name).unlink(missing_ok=True)
    sync_path(folder)
    _take_owner(draft / DATABASE, path.stat())
    move(draft / DATABASE, path)
    shutil.rmtree(draft)
    return done


def _read(db: sqlite3.Connection, path: Path) -> History:
    (version,) = db.execute("PRAGMA user_version").fetchone()  # The file's header may lack it after a crash.
    if version == 0 and not db.execute("SELECT * FROM sqlite_master").fetchone():
        return History(None, lambda: iter(()), 0, 0, [], {}, [])
    return (read_tables if version < 3 else read_rows)(db, path, version)


def _check(history: History, folder: Path, member: str, group: str | None, resend: bool) -> None:
    if history.owner and history.owner != (group or history.owner[0], member):
        raise InputError(
            f"{folder} belongs to {history.owner[1]} of group {history.owner[0]}: expected the folder of "
            f"{member}{f' of group {group}' if group else ''}"
        )
    if history.unconfirmed and not resend:
        raise InputError(
            f"{folder} is from rbfoundry 0.5.0 or earlier, and {len(history.unconfirmed):,} of its "
            "broadcasts are unconfirmed. Run the group with that release until they are confirmed, or send "
            f"them again: `rbfoundry enrol {member} --keys FILE --data {folder} --resend`"
        )


def _check_digest(history: History, folder: Path, member: str, group: Group, bundle: Bundle) -> None:
    """A certificate that 0.6.0 signed names no earlier keys, so there is nothing to compare."""
    epoch = history.lineage.epoch
    if (
        history.digest
        and group.chain.first.follows
        and not follows_digest(history.digest, epoch, group, bundle)
    ):
        raise InputError(
            f"{folder} ran epoch {epoch} of another group, or with other members, faults or protocol: "
            "expected files that were made with `rbfoundry keys --after` that group's last file. If they "
            f"were, first convert the folder with `rbfoundry enrol {member} --keys FILE --data {folder}`"
        )


def _open(draft: Path) -> Disk:
    try:
        return Disk(draft)
    except InputError as error:
        raise OSError(str(error)) from None


def _write(history: History, draft: Path) -> Converted:
    count = size = 0
    with closing(_open(draft)) as disk:
        log = Import(disk)
        for event, urgent in events_of(history):
            log.add(event, urgent)
            count += 1
            size += _EVENT_BYTES + (0 if isinstance(event, Missed) else len(event.payload))
            if size > _COMMIT_BYTES:
                disk.commit()
                size = 0
        rows.write_note(disk, "lineage", history.lineage)
        log.note_pruned(dict(history.pruned))
        log.finish(position_of(history, history.handled))
        for payload, urgent, tag in sorted(history.unconfirmed, key=lambda each: each[2]):
            leave_unsent(disk, payload, urgent, tag[:TAG_BYTES], int.from_bytes(tag[:8]))
        disk.commit()
        disk.sync()
    return Converted(count, len(history.unconfirmed))


def _take_owner(path: Path, old: os.stat_result) -> None:
    """A folder that root converts must stay its service's."""
    if os.geteuid() == 0:
        os.chown(path, old.st_uid, old.st_gid)
    sync_path(path)
