"""Tells a data folder from a copy of its files. A disk image passes."""

import re
import secrets
from pathlib import Path

from rbfoundry.controller.storage.disk import DATABASE
from rbfoundry.system.birth import born_ns
from rbfoundry.system.durable import sync_path

_NAME = re.compile("seal-[0-9a-f]{16}")  # the folder may hold the user's files too


def renew_seal(folder: Path) -> Path:
    """For a start or a stop. The seal is never written, and gets a new name each time.

    So a backup that is copied over the same files, even with its times, puts a second seal beside it.
    """
    seal = folder / f"seal-{secrets.token_hex(8)}"
    found = [each for each in folder.iterdir() if _NAME.fullmatch(each.name)]
    if len(found) == 1:
        found.pop().rename(seal)
    else:
        seal.touch(0o600)
        sync_path(seal)
    sync_path(folder)
    for other in found:
        other.unlink()
    return seal


def fingerprint(folder: Path) -> str:
    """For a start. A new file has a new time of birth, and a change of owner or mode changes nothing."""
    seal, database = renew_seal(folder), folder / DATABASE
    return " ".join(
        map(str, (database.stat().st_ino, born_ns(database), born_ns(seal), seal.stat().st_mtime_ns))
    )
