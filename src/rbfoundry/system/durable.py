"""The one way to put a file or a folder on disk so that it survives a power cut.

A sync that fails is never tried again on the same data. Linux marks the pages clean when it reports the
error, so a second sync succeeds without writing them. Each function here writes to a draft, and discards the
draft on any error. An `OSError` means that nothing may count as saved, and that the caller must write anew.
"""

import errno
import fcntl
import glob
import os
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

_DRAFT = ".rbfoundry-draft"


def sync_path(path: Path) -> None:
    """Sync a file's content, or the names in a folder."""
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def make_folder(folder: Path, *, secret: bool = False) -> None:
    """Make `folder` and any parents that it lacks. A `secret` one is for its user alone."""
    if not folder.is_dir():
        make_folder(folder.parent)
        folder.mkdir(0o700 if secret else 0o777, exist_ok=True)
        sync_path(folder.parent)


def write_file(path: Path, data: bytes, *, secret: bool = False, replace: bool = True) -> None:
    """Give `path` this content. After a crash it has either the old content or the new.

    A `secret` file is never readable by another user. Without `replace`, an existing file is left as it is
    and `FileExistsError` is raised.
    """
    if replace and path.exists() and not (path.is_file() or path.is_dir()):
        raise OSError(errno.EINVAL, "it is a pipe, a socket or a device, and not a file", str(path))
    make_folder(path.parent)
    draft = path.with_name(f".{path.name}.{os.urandom(4).hex()}.tmp")
    descriptor = os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600 if secret else 0o666)
    try:
        with open(descriptor, "wb") as file:
            file.write(data)
            file.flush()
            os.fsync(descriptor)
        (os.replace if replace else _publish_new)(draft, path)
    finally:
        draft.unlink(missing_ok=True)
    sync_path(path.parent)


def remove_drafts(path: Path) -> None:
    """Delete what killed processes were writing to `path`. The caller must be its only writer."""
    for draft in path.parent.glob(f".{glob.escape(path.name)}.{'[0-9a-f]' * 8}.tmp"):
        draft.unlink()
        sync_path(path.parent)


def _publish_new(draft: Path, path: Path) -> None:
    try:
        os.link(draft, path)
    except OSError:  # FAT and some shares have no hard links. There, a crash may leave an empty file.
        path.touch(0o600, exist_ok=False)
        os.replace(draft, path)


def sync_tree(folder: Path) -> None:
    """Sync everything in `folder`, and the folder itself."""
    for path in (*folder.rglob("*"), folder):
        sync_path(path)


def move(source: Path, destination: Path) -> None:
    """Rename a file or folder whose content has been synced."""
    source.rename(destination)
    for folder in {source.parent, destination.parent}:
        sync_path(folder)


@contextmanager
def new_folder(folder: Path) -> Iterator[Path]:
    """Yield a draft to fill, which then becomes `folder` as a whole. It is for its user alone.

    Raises `OSError` if `folder` exists and is not empty. Drafts that killed processes left beside it are
    removed. A live one's is locked, from before it has any content.
    """
    make_folder(folder.parent)
    for left in folder.parent.glob(f".*{_DRAFT}"):
        with suppress(OSError):
            if any(left.iterdir()):
                with locked(left):
                    shutil.rmtree(left)
    draft = Path(tempfile.mkdtemp(_DRAFT, f".{folder.name[:100]}-", folder.parent))
    with locked(draft):
        yield from _filled(draft, folder)


@contextmanager
def locked(folder: Path) -> Iterator[None]:
    """Raises `BlockingIOError` if another holds the folder's lock."""
    descriptor = os.open(folder, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        yield
    finally:
        os.close(descriptor)


def _filled(draft: Path, folder: Path) -> Iterator[Path]:
    try:
        yield draft
        publish(draft, folder)
    finally:
        shutil.rmtree(draft, ignore_errors=True)


def publish(draft: Path, folder: Path) -> None:
    """Sync a draft and give it the name `folder`. After an `OSError` the caller must discard the draft."""
    sync_tree(draft)
    draft.rename(folder)
    try:
        sync_path(folder.parent)
    except OSError:
        folder.rename(draft)  # Or the next caller would find it, and take it for saved.
        raise
