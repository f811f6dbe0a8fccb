"""Reads the group files of releases 0.1.0 to 0.5.0, which had no certificates, so that a first can follow."""

from pathlib import Path
from typing import TypeGuard

import msgspec

from rbfoundry.controller.certificates.files import format_of, read_json
from rbfoundry.controller.group import Group
from rbfoundry.core.model import Model

_MOST_KEY_SETS = 64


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


def is_current(group: Group | EarlierGroup) -> TypeGuard[Group]:
    """Whether today's members run it. Any other group needs an archive in its next certificate."""
    return isinstance(group, Group) and group.certificate.generation > 0


def load_any_group(path: Path) -> Group | EarlierGroup:
    if format_of(path, "a group file") == 1:
        return read_json(path, EarlierGroup, "a group file")
    return Group.load(path)
