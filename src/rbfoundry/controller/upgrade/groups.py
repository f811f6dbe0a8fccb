"""Reads the group files of releases 0.1.0 to 0.5.0, which had no certificates, so that a first can follow."""

from collections.abc import Collection
from hashlib import sha256
from pathlib import Path

import msgspec

from rbfoundry.controller.certificate import Certificate, Entry
from rbfoundry.controller.changes import check_change
from rbfoundry.controller.files import format_of, read_json
from rbfoundry.controller.group import Group
from rbfoundry.core.model import Model

_MOST_KEY_SETS = 64
UPGRADE_STEPS = (
    "wait until all members are up with nothing unconfirmed, stop them all, and start each with this release "
    "and its new files on its old data folder"
)


class EarlierMember(msgspec.Struct, frozen=True):
    """Its address may be one that is refused today."""

    name: str
    address: str


class _EarlierEpoch(msgspec.Struct, frozen=True):
    key_set: str


class EarlierGroup(msgspec.Struct, frozen=True):
    name: str
    epoch: int
    faults: tuple[str, ...]
    members: tuple[EarlierMember, ...]
    foundry: str | None = None
    key_set: str = ""
    earlier: tuple[_EarlierEpoch, ...] = ()

    @property
    def names(self) -> list[str]:
        return [member.name for member in self.members]

    @property
    def models(self) -> list[Model]:
        return [Model.parse(len(self.members), fault) for fault in self.faults]


def key_sets(group: Group | EarlierGroup | None) -> tuple[str, ...]:
    """By which a folder of release 0.5.0 knows the certificate that follows its own group."""
    if not isinstance(group, EarlierGroup) or not group.key_set:
        return ()
    return (*(each.key_set for each in group.earlier), group.key_set)[-_MOST_KEY_SETS:]


def check_upgrade(
    before: Group | EarlierGroup | None, first: Certificate, replaced: Collection[str] = ()
) -> None:
    """Refuse an unsafe change in an upgrade. All keys are new then, so a member stays if its name does.

    Those whose keys the operator has `replaced` may be new devices, and count as leaving, as at other times.
    """
    if not isinstance(before, EarlierGroup):
        return
    keys = {one.name: one.key for one in first.members if one.name not in replaced}
    members = tuple(
        Entry(name, keys.get(name) or sha256(name.encode()).digest(), f"localhost:{port}", None)
        for port, name in enumerate(before.names, 1)
    )
    stand_in = msgspec.structs.replace(first, members=members, faults=before.faults, layout=None)
    check_change(stand_in, first, upgrades=True)


def load_any_group(path: Path) -> Group | EarlierGroup:
    if format_of(path, "a group file") == 1:
        return read_json(path, EarlierGroup, "a group file")
    return Group.load(path)
