"""Replaces an earlier release's database as a whole, and explains whatever goes wrong on the way.

The new database is built in a draft, and one rename puts it in the old one's place. Until then the earlier
release can still run on the folder, so a conversion that is refused or cut short loses nothing.
"""

import os
import shutil
import sqlite3
import struct
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path

import msgspec

from rbfoundry.controller.storage.disk import DATABASE, Disk
from rbfoundry.controller.upgrade.history import Damaged
from rbfoundry.core.errors import InputError
from rbfoundry.system.durable import locked, move, sync_path

_DRAFT = "upgrade-draft"
# Rows without checksums can be damaged into any shape.
_BAD_ROWS = Damaged, msgspec.DecodeError, struct.error, ValueError, TypeError, LookupError
_BAD_DATABASE = sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB, sqlite3.SQLITE_ERROR


@contextmanager
def guarding(folder: Path) -> Iterator[None]:
    """Hold the folder's lock, and raise only `InputError`."""
    try:
        with locked(folder):
            yield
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


def open_draft(draft: Path) -> closing[Disk]:
    try:
        return closing(Disk(draft))
    except InputError as error:
        raise OSError(str(error)) from None


@contextmanager
def replacing_database(folder: Path) -> Iterator[Path]:
    """Yield a draft folder, whose synced commits then become the folder's database."""
    path, draft = folder / DATABASE, folder / _DRAFT
    shutil.rmtree(draft, ignore_errors=True)
    try:
        yield draft
        with open_draft(draft):  # A start moves all that the other files hold into the database.
            pass
        with closing(sqlite3.connect(path, timeout=0)) as old:
            # Any page that stayed in the old log would be laid over the new database.
            old.executescript("PRAGMA locking_mode = EXCLUSIVE; PRAGMA wal_checkpoint(TRUNCATE)")
        for name in f"{DATABASE}-wal", f"{DATABASE}-shm", "scratch.db":
            (folder / name).unlink(missing_ok=True)
        sync_path(folder)
        if os.geteuid() == 0:  # A folder that root converts must stay its service's.
            os.chown(draft / DATABASE, path.stat().st_uid, path.stat().st_gid)
        sync_path(draft / DATABASE)
        move(draft / DATABASE, path)
    finally:
        shutil.rmtree(draft, ignore_errors=True)
