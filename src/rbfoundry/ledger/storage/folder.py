"""The layout of a ledger's folders, and the only ways in which a ledger comes to exist.

Owns the meta and floor files, formatting and setting a disk aside.
"""

import contextlib
import fcntl
import os
import re
import shutil
import tempfile
import time
import zlib
from collections.abc import Callable
from pathlib import Path

import msgspec

from rbfoundry.core.errors import InputError
from rbfoundry.ledger.application import FORMAT_VERSION
from rbfoundry.ledger.disk import QUORUM, REPLICAS, DiskUnusable, Identity, Meta
from rbfoundry.system.birth import born_ns
from rbfoundry.system.durable import make_folder, move, sync_path, write_file

META_FILE = "meta"
FLOOR_FILE = "floor"
PROMISE_FILE = "promise"
SEAL_FILE = "seal"
WATERMARK_FILE = "watermark"
NAME_FILE = "ledger.name"
"""It lies beside the five folders, and beside every process's credentials."""
NOWHERE = "backup"
LOG_FILES, STATE_FOLDERS = r"log-[0-9]{20}", r"state-[0-9]+"
ASIDE_PREFIX = "set-aside-"
_REASON_FILE = "reason.txt"
_YIELDS_FILE = "may-yield"
_FORMATTING = ".formatting"
_DRAFT = ".formatting-draft"
_RESTORING = "restore-unfinished"


class Seal(msgspec.Struct, frozen=True, array_like=True):
    """Of an empty file that nothing writes. A copy over it changes its time, and not its access."""

    changed_ns: int
    access: tuple[int, int, int, int]  # mode, owner, group and links


class Label(msgspec.Struct, frozen=True):
    """The content of the meta file."""

    format: int = FORMAT_VERSION
    """Each format reads the rows and entries of those before it. Opening a folder raises its format."""
    meta: Meta = Meta()
    state: int = 0
    """Numbers the folder that holds the application's state. Installing a snapshot raises it."""
    home: str | None = None
    """The `fingerprint` of the folder in which this disk was last known to be current, or NOWHERE."""
    seal: Seal | None = None
    """As it was then."""


class _Version(msgspec.Struct):
    format: int


def with_checksum(content: bytes) -> bytes:
    return b"%08x %s\n" % (zlib.crc32(content), content)


def checked(stored: bytes) -> bytes | None:
    content = stored[9:-1]
    return content if with_checksum(content) == stored else None


def floor_record(op: int) -> bytes:
    return with_checksum(b"%020d" % op)


def read_floor(folder: Path, label: Label) -> int | None:
    """None if it is not known."""
    try:
        stored = (folder / FLOOR_FILE).read_bytes()
    except FileNotFoundError:
        raise DiskUnusable(f"its {FLOOR_FILE} file is missing") from None
    if (content := checked(stored)) is not None and content.isdigit():
        return int(content)
    if label.format <= 3 and not stored.strip(b"\0"):  # Those began it empty, and never synced it.
        return None
    raise DiskUnusable(f"its {FLOOR_FILE} file fails its checksum")


def write_floor(folder: Path, op: int) -> None:
    write_file(folder / FLOOR_FILE, floor_record(op))


def fingerprint(folder: Path) -> str:
    """What no copy of the files keeps, though an image of the whole disk does.

    A new file may get an old one's inode, but not its time of birth. A copy into the same files shows in the
    seal, and one of only the files that differ in the watermark.
    """
    floor = folder / FLOOR_FILE
    return f"{floor.stat().st_ino}-{born_ns(floor)}"


def read_seal(folder: Path) -> Seal | None:
    try:
        found = (folder / SEAL_FILE).stat()
    except FileNotFoundError:
        return None
    return Seal(found.st_ctime_ns, (found.st_mode, found.st_uid, found.st_gid, found.st_nlink))


def is_copy(folder: Path, label: Label, backdated: bool) -> bool:
    """A change of mode, owner or links also moves the times, and makes the log look `backdated`."""
    was, now = label.seal, read_seal(folder)
    same_access = was is not None and now is not None and now.access == was.access
    is_overwritten = same_access and (now != was or backdated)
    return is_overwritten or label.home not in (None, fingerprint(folder))


def read_label(folder: Path) -> Label | None:
    try:
        content = checked((folder / META_FILE).read_bytes())
    except FileNotFoundError:
        return None
    if content is None:
        raise DiskUnusable(f"its {META_FILE} file fails its checksum")
    try:
        version = msgspec.json.decode(content, type=_Version).format
        if 1 <= version <= FORMAT_VERSION:
            return _with_promise(msgspec.json.decode(content, type=Label), folder)
    except msgspec.DecodeError as error:
        raise DiskUnusable(f"its {META_FILE} file is malformed: {error}") from error
    raise InputError(f"{folder}: the data has format {version}, and this release reads 1 to {FORMAT_VERSION}")


def _with_promise(label: Label, folder: Path) -> Label:
    """A view that was entered on a full disk is in a file of its own. Without it, the disk is an old one."""
    with contextlib.suppress(FileNotFoundError, ValueError):
        if (view := int(checked((folder / PROMISE_FILE).read_bytes()) or b"")) > label.meta.view:
            return msgspec.structs.replace(label, meta=msgspec.structs.replace(label.meta, view=view))
    return label


def write_label(folder: Path, label: Label) -> None:
    write_file(folder / META_FILE, with_checksum(msgspec.json.encode(label)))


def state_folder(folder: Path, label: Label) -> Path:
    return folder / f"state-{label.state}"


def lock(folder: Path, *, wait: bool = False) -> int:
    """Keep other processes out of a folder, which is made if need be, until the descriptor is closed."""
    try:
        make_folder(folder, secret=True)
        descriptor = os.open(folder, os.O_RDONLY)
    except OSError as error:
        raise InputError(f"{folder}: expected a writable folder ({error.strerror})") from error
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | (0 if wait else fcntl.LOCK_NB))
    except BlockingIOError:
        os.close(descriptor)
        raise InputError(f"{folder}: another process is using this folder") from None
    return descriptor


def own_files(folder: Path) -> list[Path]:
    """What a replica has put in its folder. It never moves or deletes anything else."""
    return files_named(
        folder, META_FILE, FLOOR_FILE, PROMISE_FILE, SEAL_FILE, WATERMARK_FILE, LOG_FILES, STATE_FOLDERS
    )


def files_named(folder: Path, *patterns: str) -> list[Path]:
    names = sorted(os.listdir(folder))  # A glob would take a folder that cannot be read for an empty one.
    return [folder / name for pattern in patterns for name in names if re.fullmatch(pattern, name)]


def set_aside(folder: Path, reason: str, *, may_yield: bool = False) -> Path | None:
    """Move a disk's content into a subfolder, where it stays until an operator deletes it.

    After the first, a disk that fails again before it is filled holds nothing to keep, and is only emptied.
    One that `may_yield` its room is not known to hold anything that the others lack.
    """
    with contextlib.suppress(DiskUnusable):
        if last_set_aside(folder) and (label := read_label(folder)) and label.meta.blank:
            for path in own_files(folder):
                shutil.rmtree(path) if path.is_dir() else path.unlink()
            return None
    stamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    unfinished = (path for path in folder.glob(f"{ASIDE_PREFIX}*/") if _is_unfinished(path, folder))
    aside = next(unfinished, None) or Path(tempfile.mkdtemp(prefix=f"{ASIDE_PREFIX}{stamp}-", dir=folder))
    for path in own_files(folder):  # The meta file goes first: without it, the rest is never used.
        path.rename(aside / path.name)
        sync_path(folder)
    if may_yield:
        (aside / _YIELDS_FILE).touch()
    (aside / _REASON_FILE).write_text(reason + "\n")
    return aside


def dispensable(folder: Path, identity: Identity) -> list[Path]:
    """The bulk of the disks that were set aside only for damage, as their ledger and era show."""
    files: list[Path] = []
    for aside in (mark.parent for mark in folder.glob(f"{ASIDE_PREFIX}*/{_YIELDS_FILE}")):
        with contextlib.suppress(DiskUnusable, InputError, OSError):
            if not aside.is_symlink() and (label := read_label(aside)) and label.meta.identity == identity:
                files += [*files_named(aside, LOG_FILES), *aside.glob("state-*/*")]
    return list(filter(Path.is_file, files))


def _is_unfinished(aside: Path, folder: Path) -> bool:
    """Whether an error or a kill interrupted the move, so that the rest of that disk is still in `folder`."""
    return not any((aside / name).exists() for name in (_REASON_FILE, *(p.name for p in own_files(folder))))


def last_set_aside(folder: Path) -> str | None:
    """Describes the latest disk that was set aside in this folder, until an operator deletes it."""
    with contextlib.suppress(OSError):
        if reason := max(folder.glob(f"{ASIDE_PREFIX}*/{_REASON_FILE}"), default=None):
            why = reason.read_text(errors="replace").strip()
            return f"its disk was set aside in {reason.parent}, because {why}. {_advice(reason.parent)}"
    return None


def _advice(aside: Path) -> str:
    """Five current replicas hold all that their own ledger saved, and nothing of another's or a copy's."""
    with contextlib.suppress(DiskUnusable, InputError):
        was, now = read_label(aside), read_label(aside.parent)
        is_foreign = was and now and now.meta.origin not in (None, was.meta.origin)
        if was and not was.meta.blank and (is_foreign or not (aside / _YIELDS_FILE).exists()):
            return "It may hold records that this ledger lacks, and `rbfoundry ledger restore` can read it"
    return "Check the disk, and delete that folder once all five are current"


def replica_folders(data: Path) -> list[Path]:
    return [data / f"replica-{number}" for number in range(1, REPLICAS + 1)]


def new_origin() -> str:
    return f"ledger-{os.urandom(12).hex()}"


def read_name(folder: Path) -> str:
    """The ledger that the NAME_FILE in this folder names. Empty if there is no such file."""
    try:
        name = (folder / NAME_FILE).read_text("utf-8-sig", "replace").strip()
    except FileNotFoundError:
        return ""
    except OSError as error:
        raise InputError(f"{folder / NAME_FILE} cannot be read: {error.strerror}") from error
    if not re.fullmatch(r"[a-z0-9-]{0,80}", name):
        raise InputError(f"{folder / NAME_FILE} holds {name[:80]!r}: expected a ledger's name, and no more")
    return name


def write_name(folder: Path, name: str, *, replace: bool = True) -> None:
    write_file(folder / NAME_FILE, f"{name}\n".encode(), replace=replace)


def labels_of(data: Path) -> list[Label]:
    """Those that can be read, of the folders under `data`."""
    labels: list[Label] = []
    for folder in replica_folders(data):
        with contextlib.suppress(DiskUnusable, InputError, OSError):
            labels += filter(None, [read_label(folder)])
    return labels


def origin_of(data: Path) -> str:
    """The ledger under `data`. If its NAME_FILE names none of the folders there, it is that of the most."""
    metas = (label.meta for label in labels_of(data))
    origins = [meta.identity.origin for meta in metas if meta.identity and not meta.blank]
    with contextlib.suppress(InputError):
        if (name := read_name(data)) in origins or not origins:
            return name
    return max(origins, key=origins.count, default="")


def tell_name(data: Path, credentials: Path) -> None:
    """Write the name of the ledger under `data` wherever a local cluster's processes read it."""
    name = origin_of(data)
    for folder in data, credentials:
        with contextlib.suppress(InputError):
            if read_name(folder) == name:
                continue
        write_name(folder, name)


def _broken_links(data: Path) -> list[Path]:
    return [
        folder for folder in replica_folders(data) if os.path.islink(folder) and not os.path.exists(folder)
    ]


def require_data_folder(data: Path, *, restoring: bool = False) -> None:
    """A new ledger inside a backup, or in place of one that was being restored, would pass for that one."""
    if len(broken := _broken_links(data)) > REPLICAS - QUORUM:
        names = ", ".join(link.name for link in broken)
        raise InputError(f"in {data}, the links {names} lead nowhere: mount their disks, or restore a backup")
    if any(map(os.path.lexists, (*replica_folders(data), data / _FORMATTING))):
        return
    if os.path.isfile(data / META_FILE):
        raise InputError(
            f"{data} is a backup or one replica's folder: expected the folder that holds replica-1 to "
            "replica-5, which `rbfoundry ledger restore` makes from a backup"
        )
    if not restoring:
        require_no_unfinished_restore(data)


def require_no_unfinished_restore(data: Path) -> None:
    # Up to format 4, only its draft showed that a restore had begun.
    if os.path.lexists(data / _RESTORING) or any(data.glob(f"{_DRAFT}/*/state-*")):
        raise InputError(
            f"a restore into {data} has not finished. If it was interrupted, run `rbfoundry ledger restore` "
            "again. For an empty ledger, use another folder"
        )


def format_ledger(
    data: Path, fill: Callable[[Path], Label] | None = None, origin: str | None = None
) -> list[Path]:
    """Make the five folders of a new ledger, all or none. `fill` puts restored content in each."""
    require_data_folder(data, restoring=fill is not None)
    try:
        make_folder(data)
        descriptor = lock(data)
        try:
            _finish_formatting(data)
            if existing := [folder for folder in replica_folders(data) if os.path.lexists(folder)]:
                raise InputError(f"{existing[0]} exists: expected a folder that holds no replica's folder")
            _make_folders(data, fill, Identity(origin or new_origin()))
        finally:
            os.close(descriptor)
    except OSError as error:
        raise InputError(f"{data}: cannot make a ledger here ({error})") from error
    return replica_folders(data)


def _make_folders(data: Path, fill: Callable[[Path], Label] | None, identity: Identity) -> None:
    draft, mark = data / _DRAFT, data / _RESTORING
    first_try = not mark.exists()
    if fill is not None:
        write_file(mark, b"A restore into this folder has not finished. Run it again.\n")
    try:
        shutil.rmtree(draft, ignore_errors=True)
        for folder in replica_folders(draft):
            folder.mkdir(mode=0o700, parents=True)
            if fill is None:
                write_floor(folder, 0)
            label = Label() if fill is None else fill(folder)
            meta = Meta(identity, label.meta.view, blank=False)
            write_label(folder, Label(meta=meta, state=label.state))
        write_name(draft, identity.origin)
        move(draft, data / _FORMATTING)
        _finish_formatting(data)
    except (DiskUnusable, InputError):  # The source is refused, so no restore is under way.
        if first_try:
            mark.unlink(missing_ok=True)
        raise
    finally:
        shutil.rmtree(draft, ignore_errors=True)


def prepare_ledger(data: Path) -> list[Path]:
    """The five replicas' folders under `data`. They are formatted only if not one of them exists."""
    _finish_formatting(data)
    folders = replica_folders(data)
    if not any(map(os.path.lexists, folders)):
        return format_ledger(data)
    for impostor in (*filter(Path.is_file, folders), *_broken_links(data)):
        impostor.rename(data / f"{ASIDE_PREFIX}{impostor.name}-{time.time_ns()}")
    return folders


def _finish_formatting(data: Path) -> None:
    """Move finished folders into place, so that a format that was killed halfway is no loss of disks."""
    finished = data / _FORMATTING
    if finished.is_dir():
        for folder in finished.iterdir():
            folder.rename(data / folder.name)
        (data / _RESTORING).unlink(missing_ok=True)
        finished.rmdir()
        sync_path(data)
