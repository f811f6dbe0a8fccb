"""A rollout's `status.key`: the key that may ask its controllers, and the certificates of its groups.

That file is all that monitoring needs. It holds neither the signing key nor any controller's.
"""

from pathlib import Path
from typing import NamedTuple

import msgspec

from rbfoundry.controller.files import FORMAT, check_format, pretty, read_json
from rbfoundry.controller.group import Group, Keys
from rbfoundry.core.errors import InputError
from rbfoundry.fleet import epochs
from rbfoundry.system.durable import write_file

STATUS_KEY = "status.key"

_WHAT = "a rollout's status key"


class _Key(msgspec.Struct, frozen=True):
    format: int
    key: Keys

    def __post_init__(self) -> None:
        check_format(self.format)


class _File(_Key, frozen=True):
    groups: dict[str, Group | str]


class Credential(NamedTuple):
    key: Keys
    groups: dict[str, Group | str]  # by name: the latest epoch, or why the group cannot be asked


def key_for(folder: Path) -> Keys:
    """The rollout's key, or a new one that `write_credential` must save before any certificate names it."""
    path = folder / STATUS_KEY
    return read_json(path, _Key, _WHAT).key if path.exists() else Keys.generate("monitor")


def write_credential(folder: Path, key: Keys) -> None:
    path, data = folder / STATUS_KEY, pretty(_File(FORMAT, key, _groups_in(folder)))
    if not path.exists() or path.read_bytes() != data:
        write_file(path, data, secret=True)


def read_credential(path: Path) -> Credential:
    """From a rollout's folder, whose epochs are read afresh, or from a copy of its status key."""
    if not path.is_dir():
        file = read_json(path, _File, _WHAT)
        credential = Credential(file.key, file.groups)
    else:
        credential = Credential(key_for(path), groups := _groups_in(path))
        needs_key = not groups or any(isinstance(one, Group) for one in groups.values())
        if needs_key and not (path / STATUS_KEY).exists():
            raise InputError(f"{path} has no {STATUS_KEY}: expected a folder that a rollout was written to")
    if not credential.groups:
        raise InputError(f"{path} has no groups yet: expected a rollout with at least one")
    return credential


def _groups_in(folder: Path) -> dict[str, Group | str]:
    return {name: _latest(folder, name) for name in epochs.groups_in(folder)}


def _latest(folder: Path, name: str) -> Group | str:
    try:
        group = epochs.roster_of(epochs.epochs_of(folder, name)[-1])
    except InputError as error:
        return str(error)
    return group if isinstance(group, Group) else "its files are for rbfoundry 0.5.0 or earlier"
