"""A rollout's `status.key`: the key that may ask its controllers, and the certificates of its groups.

That file is all that monitoring needs. It holds neither the signing key nor any controller's.
"""

from contextlib import suppress
from itertools import product
from pathlib import Path
from typing import NamedTuple

import msgspec

from rbfoundry.controller.certificates.files import FORMAT, check_format, pretty, read_json
from rbfoundry.controller.certificates.locked_keys import LockedKeys, StoredKeys
from rbfoundry.controller.group import Group, Keys
from rbfoundry.controller.upgrade.groups import is_current
from rbfoundry.core.errors import InputError
from rbfoundry.fleet.inventory.node_options import arguments
from rbfoundry.fleet.rollout import epochs
from rbfoundry.fleet.rollout.records import EpochRecord, find_record
from rbfoundry.system.durable import write_file

STATUS_KEY = "status.key"

EARLIER_FILES = "its files are for rbfoundry 0.7.0 or earlier"

OldOptions = dict[str, list[int]]
"""By controller, the epochs whose files gave it other node options than it now has."""

_WHAT = "a rollout's status key"


class _Key(msgspec.Struct, frozen=True, omit_defaults=True, kw_only=True):
    format: int
    key: Keys | None = None
    locked: LockedKeys | None = None

    def __post_init__(self) -> None:
        check_format(self.format)
        _ = self.stored

    @property
    def stored(self) -> StoredKeys:
        if (stored := self.key or self.locked) is None:
            raise InputError("it holds no key")
        return stored


class _File(_Key, frozen=True, kw_only=True):
    groups: dict[str, Group | str]
    old_options: dict[str, OldOptions] = {}  # by group

    @classmethod
    def of(cls, key: StoredKeys, groups: dict[str, Group | str], old: dict[str, OldOptions]) -> "_File":
        bare, locked = (key, None) if isinstance(key, Keys) else (None, key)
        return cls(format=FORMAT, key=bare, locked=locked, groups=groups, old_options=old)


class Credential(NamedTuple):
    key: Keys
    groups: dict[str, Group | str]  # by name: the latest epoch, or why the group cannot be asked
    old_options: dict[str, OldOptions]


def key_for(folder: Path) -> StoredKeys:
    """The rollout's key, or a new one that `write_credential` must save before any certificate names it."""
    path = folder / STATUS_KEY
    return read_json(path, _Key, _WHAT).stored if path.exists() else Keys.generate("monitor")


def usable_key(stored: StoredKeys, folder: Path, key_file: Path | None, copy: Path | None = None) -> Keys:
    """A locked key is unlocked with the signing key, unless an exported `copy` of it is given."""
    if isinstance(stored, Keys):
        return stored
    if copy:
        if (key := read_credential(copy).key).public != stored.public:
            raise InputError(f"{copy} is not the status key of {folder}: export that again")
        return key
    try:
        return stored.unlocked(epochs.key_that_locked(folder / STATUS_KEY, stored.locked_by, key_file))
    except InputError as error:
        raise InputError(
            f"the status key is locked, and {error}. A copy that `rbfoundry fleet export` has made needs "
            "no signing key: give it to `fleet status`, or to a dry run with --status-key"
        ) from None


def write_credential(folder: Path, key: StoredKeys) -> None:
    groups = _groups_in(folder)
    path, data = folder / STATUS_KEY, pretty(_File.of(key, groups, _old_options(folder, groups)))
    if not path.exists() or path.read_bytes() != data:
        write_file(path, data, secret=True)


def exported(path: Path, key_file: Path | None) -> bytes:
    """The content of a status key's file, with its key bare."""
    return pretty(_File.of(*read_credential(path, key_file)))


def read_credential(path: Path, key_file: Path | None = None) -> Credential:
    """From a rollout's folder, whose epochs are read afresh, or from a copy of its status key."""
    if not path.is_dir():
        file = read_json(path, _File, _WHAT)
        stored, folder, old = file.stored, path.parent, file.old_options
        groups = {name: _if_current(one) for name, one in file.groups.items()}
    else:
        stored, groups, folder = key_for(path), _groups_in(path), path
        old = _old_options(folder, groups)
        needs_key = not groups or any(isinstance(one, Group) for one in groups.values())
        if needs_key and not (path / STATUS_KEY).exists():
            raise InputError(f"{path} has no {STATUS_KEY}: expected a folder that a rollout was written to")
    if not groups:
        raise InputError(f"{path} has no groups yet: expected a rollout with at least one")
    return Credential(usable_key(stored, folder, key_file), groups, old)


def _groups_in(folder: Path) -> dict[str, Group | str]:
    return {name: _latest(folder, name) for name in epochs.groups_in(folder)}


def _old_options(folder: Path, groups: dict[str, Group | str]) -> dict[str, OldOptions]:
    found: dict[str, OldOptions] = {}
    for name, group in groups.items():
        if isinstance(group, Group) and group.epoch > 1:
            with suppress(InputError):  # One damaged record must not stop the other groups.
                given = {
                    one.number: (find_record(folder, one) or EpochRecord()).options for one in group.chain
                }
                for member, number in product(group.names, given):
                    if arguments(given[number], member) != arguments(given[group.epoch], member):
                        found.setdefault(name, {}).setdefault(member, []).append(number)
    return found


def _latest(folder: Path, name: str) -> Group | str:
    try:
        return _if_current(epochs.roster_of(epochs.epochs_of(folder, name)[-1]))
    except InputError as error:
        return str(error)


def _if_current(group: epochs.Roster | str) -> Group | str:
    return group if isinstance(group, str) or is_current(group) else EARLIER_FILES
