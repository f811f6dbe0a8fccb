"""Locks and unlocks the keys in an operator's folders, and exports a controller's files with its key bare."""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rbfoundry.controller.certificates.files import read_bytes
from rbfoundry.controller.certificates.locked_keys import (
    LockedKeys,
    load_stored,
    lock_file,
    read_locked,
    unlock_file,
)
from rbfoundry.controller.group import GROUP_FILE, Group
from rbfoundry.controller.keys import public_key
from rbfoundry.core.errors import InputError
from rbfoundry.fleet.rollout import epochs
from rbfoundry.fleet.status import credential
from rbfoundry.system.durable import make_folder, remove_drafts, write_file


def is_signed_with(folder: Path, key: Ed25519PrivateKey) -> bool:
    """Whether the folder is a rollout of this key, or what `rbfoundry keys` has written with it."""
    with suppress(InputError):
        if (folder / GROUP_FILE).exists():
            return Group.load(folder / GROUP_FILE).certificate.operator == public_key(key)
    return public_key(key).hex() in epochs.signers_of(folder)


def convert(folder: Path, key: Ed25519PrivateKey, locks: bool) -> None:
    """Locks or unlocks every key in such a folder. If that is cut short, each is still whole.

    A conversion that was cut short may have left a bare key in a draft, so the drafts are removed.
    """
    convert_members(folder, key, locks)
    remove_drafts(folder / credential.STATUS_KEY)
    if (folder / credential.STATUS_KEY).exists():
        stored = credential.key_for(folder)
        if isinstance(stored, LockedKeys) and not locks:
            credential.write_credential(folder, stored.unlocked(key))
        elif not isinstance(stored, LockedKeys) and locks:
            credential.write_credential(folder, LockedKeys.of(key, stored))


def convert_members(folder: Path, key: Ed25519PrivateKey, locks: bool) -> None:
    pattern = "*.keys" if (folder / GROUP_FILE).exists() else f"*/*epoch-*/*/{epochs.KEYS}"
    for path in folder.glob(pattern):
        remove_drafts(path)
        (lock_file if locks else unlock_file)(path, key)


def export(source: Path, destination: Path, key_file: Path | None) -> list[Path]:
    """Copies as `cp` does, with each key unlocked. It writes nothing unless all keys can be read."""
    if not source.exists():
        raise InputError(
            f"{source} does not exist: expected a controller's folder, an epoch's, or a key file"
        )
    place = source.resolve()
    rollouts = (folder for folder in place.parents if (folder / credential.STATUS_KEY).exists())
    store = next((folder for folder in rollouts if epochs.groups_in(folder)), place)
    if destination.resolve().is_relative_to(store):
        raise InputError(f"{destination} would hold bare keys within {store}: expected another place")
    files = {destination / path.relative_to(source): path for path in _files(source)}
    for copy, path in files.items():
        if path.name == GROUP_FILE:
            _require_not_older(path, copy)
        elif path.suffix == ".keys":
            _require_not_retired(path, copy.with_name(GROUP_FILE))
    small = {path: _bare(path, key_file) for path in files.values() if path.name != epochs.ARCHIVE}
    for copy, path in files.items():
        mode = path.stat().st_mode & 0o777
        make_folder(copy.parent, secret=True)
        write_file(copy, small[path] if path in small else path.read_bytes(), secret=not mode & 0o077)
        with suppress(PermissionError):  # A stick with FAT keeps no modes.
            copy.chmod(mode)
    return list(files)


def _require_not_older(source: Path, copy: Path) -> None:
    """An old epoch's files may hold a replaced key, with which the controller could never start again."""
    try:
        coming, there = Group.load(source), Group.load(copy)
    except InputError:  # Nothing usable is there, or the files are from before an upgrade.
        return
    if there.epoch > coming.epoch and there.chain.get(coming.epoch) == coming.certificate:
        raise InputError(
            f"{copy.parent} has the files of epoch {there.epoch}, and {source.parent} those of epoch "
            f"{coming.epoch}: expected the latest, since controllers never return to an earlier epoch"
        )


def _require_not_retired(source: Path, group_file: Path) -> None:
    """The same for a key file that is exported alone, to the folder of that group file."""
    try:
        key, there = load_stored(source).public, Group.load(group_file)
    except InputError:
        return
    if there.chain.name_of(key) and key not in there.certificate.index:
        raise InputError(
            f"{group_file.parent} has the files of epoch {there.epoch}, which no longer lists the key in "
            f"{source}: expected the latest key, since a controller cannot start with one that was replaced"
        )


def _files(source: Path) -> Iterator[Path]:
    if not source.is_dir():
        yield source
        return
    homes = [home for home in (source, *sorted(source.glob("*"))) if (home / epochs.BUNDLE).exists()]
    if not homes:
        raise InputError(f"{source} holds no controller's files: expected a folder such as DIR/GROUP/epoch-1")
    for home in homes:
        yield from (path for path in sorted(home.iterdir()) if path.is_file())


def _bare(path: Path, key_file: Path | None) -> bytes:
    if path.name == credential.STATUS_KEY:
        return credential.exported(path, key_file)
    if path.suffix == ".keys" and (locked := read_locked(path)):
        return locked.content(epochs.key_that_locked(path, locked.locked_by, key_file))
    return read_bytes(path, "a controller's file")
