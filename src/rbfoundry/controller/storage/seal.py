"""Tells a data folder from a copy of its files. A disk image passes."""

import os
import re
import secrets
from contextlib import suppress
from pathlib import Path

from rbfoundry.controller.storage.disk import DATABASE
from rbfoundry.system.birth import born_ns
from rbfoundry.system.blocks import set_aside
from rbfoundry.system.durable import sync_path

_NAME = re.compile("seal-[0-9a-f]{16}")  # the folder may hold the user's files too
_WITH_BLOCK = "seal-b10cb10c"  # how the name of one begins that was given a block
_BLOCK_BYTES = 4096


def renew_seal(folder: Path) -> Path:
    """For a start or a stop. The seal is never written, and gets a new name each time.

    So a backup that is copied over the same files, even with its times, puts a second seal beside it.
    One from within the last run has the same name, but copying it frees the block that the empty seal has.
    """
    found = [each for each in folder.iterdir() if _NAME.fullmatch(each.name)]
    if len(found) == 1 and (_has_block(found[0]) or not found[0].name.startswith(_WITH_BLOCK)):
        seal = found.pop()
    else:
        (seal := folder / f"seal-{secrets.token_hex(8)}").touch(0o600)
    if not _has_block(seal):
        _give_block(seal)
    name = _WITH_BLOCK + secrets.token_hex(4) if _has_block(seal) else f"seal-{secrets.token_hex(8)}"
    seal = seal.rename(folder / name)
    sync_path(folder)
    for other in found:
        other.unlink()
    return seal


def _has_block(seal: Path) -> bool:
    return seal.stat().st_blocks * 512 >= _BLOCK_BYTES


def _give_block(seal: Path) -> None:
    """Not on a disk that is full or cannot do that, nor to another user's seal. Its times stay."""
    with suppress(PermissionError), seal.open("r+b") as file:
        before = seal.stat()
        set_aside(file.fileno(), 0, _BLOCK_BYTES)
        os.utime(seal, ns=(before.st_atime_ns, before.st_mtime_ns))
        os.fsync(file.fileno())


def fingerprint(folder: Path) -> str:
    """For a start. A new file has a new time of birth, and a change of owner or mode changes nothing."""
    seal, database = renew_seal(folder), folder / DATABASE
    return " ".join(
        map(str, (database.stat().st_ino, born_ns(database), born_ns(seal), seal.stat().st_mtime_ns))
    )
