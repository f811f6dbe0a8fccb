"""Tells a data folder from a copy of its files. A disk image, or a copy in place with its times, passes."""

from pathlib import Path

from rbfoundry.controller.disk import DATABASE
from rbfoundry.system.birth import born_ns
from rbfoundry.system.durable import sync_path


def fingerprint(folder: Path) -> str:
    """A new file has a new time of birth. A copy into the same files shows in the seal, left unwritten."""
    seal, database = folder / "seal", folder / DATABASE
    if not seal.exists():
        seal.touch(0o600)
        sync_path(seal)
        sync_path(folder)
    return f"{database.stat().st_ino} {born_ns(database)} {seal.stat().st_mtime_ns}"
