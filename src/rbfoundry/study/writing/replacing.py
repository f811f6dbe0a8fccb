"""Replaces files that other people use too: each in one step, with its owner, and only if it is unchanged."""

import fcntl
import os
import shutil
from collections.abc import Iterable, Iterator, Mapping
from contextlib import ExitStack, contextmanager
from itertools import count
from pathlib import Path
from typing import NamedTuple

from rbfoundry.core.errors import InputError
from rbfoundry.system.durable import sync_path, write_file


@contextmanager
def turn_in(folder: Path) -> Iterator[None]:
    """Waits until no other command is replacing this folder's files."""
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)


def unused(file: Path, word: str) -> Path:
    names = (file.with_name(f"{file.stem}.{word}-{number}{file.suffix}") for number in count(1))
    return next(name for name in names if not os.path.lexists(name))


class Staged(NamedTuple):
    """The draft of a file's new content, and the copy of its earlier one."""

    new: Path
    copy: Path


@contextmanager
def drafted(
    read: Mapping[Path, bytes], edited: Mapping[Path, bytes], mark: Path
) -> Iterator[dict[Path, Staged]]:
    """Does all that can be refused or takes time, and the check for a save last. Call `publish` at once.

    `read` has every file that the edits rest on. `mark` exists for as long as only some may be replaced.
    """
    with ExitStack() as stack:
        with ExitStack() as undo:
            staged = {}
            for file, data in edited.items():
                _require_replaceable(file)
                new, earlier = (stack.enter_context(_draft(file, its)) for its in (data, read[file]))
                staged[file] = Staged(new, earlier.replace(unused(file, "before")))
                undo.callback(staged[file].copy.unlink)
            if len(staged) > 1:
                _sync_folders(staged)
                steps = "".join(f"Copy {its.copy} over {file}.\n" for file, its in staged.items())
                undo.callback(mark.unlink, missing_ok=True)
                write_file(
                    mark, f"{steps}Then delete this file, and accept again.\n".encode(errors="replace")
                )
            stamps = {file: _stamp(file) for file in read}
            changed = [file for file, data in read.items() if file.read_bytes() != data]
            for file in changed or [file for file in read if _stamp(file) != stamps[file]]:
                raise InputError(f"{file.name} was saved meanwhile: run this again")
            undo.pop_all()
        yield staged


def publish(staged: Mapping[Path, Staged], mark: Path) -> dict[Path, Path]:
    """Returns where each file is kept as it was."""
    for file, its in staged.items():
        its.new.replace(file)
    _sync_folders(staged)
    if len(staged) > 1:
        mark.unlink()
        sync_path(mark.parent)
    return {file: its.copy for file, its in staged.items()}


def _sync_folders(files: Iterable[Path]) -> None:
    for folder in {file.parent for file in files}:
        sync_path(folder)


def _require_replaceable(file: Path) -> None:
    # Excel's and LibreOffice's marks. Whoever has it open would save the old content over the edit.
    for mark in (f"~${file.name}", f".~lock.{file.name}#"):
        if file.with_name(mark).exists():
            raise InputError(f"{file.name} is open in a spreadsheet program, as {mark} shows: close it")
    if not os.access(file, os.W_OK):
        raise InputError(f"{file.name} is read-only")
    if file.stat().st_nlink > 1:
        raise InputError(f"{file.name} has a second hard link, which would keep the old content")


@contextmanager
def _draft(file: Path, data: bytes) -> Iterator[Path]:
    """A synced file beside `file`, which the same people may use."""
    draft, old = file.with_name(f".{file.name}.{os.urandom(4).hex()}.tmp"), file.stat()
    descriptor = os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    try:
        with open(descriptor, "wb") as written:
            try:
                if ((new := draft.stat()).st_uid, new.st_gid) != (old.st_uid, old.st_gid):
                    os.chown(draft, old.st_uid, old.st_gid)
                shutil.copystat(file, draft)  # The write below gives it a time of its own.
            except PermissionError:
                raise InputError(
                    f"{file.name} would lose its owner or mode: let its owner run this"
                ) from None
            written.write(data)
            written.flush()
            os.fsync(descriptor)
        yield draft
    finally:
        draft.unlink(missing_ok=True)


def _stamp(file: Path) -> tuple[int, ...]:
    return (found := file.stat()).st_ino, found.st_size, found.st_mtime_ns, found.st_ctime_ns
