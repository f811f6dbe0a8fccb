"""A group's roster for one epoch, and its members' pairwise keys. Knows nothing of protocols or sockets."""

import re
import secrets
import time
from collections.abc import Sequence
from itertools import combinations_with_replacement
from pathlib import Path

import msgspec

from rbfoundry.controller.files import FORMAT, check_format, read_json, write_json
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model

KEY_BYTES = 32
MAX_NAME = 64

NAME = re.compile(rf"[A-Za-z0-9][A-Za-z0-9_.-]{{0,{MAX_NAME - 1}}}")


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if (
        not re.fullmatch(r"[\w.:%\[\]-]{1,255}", host)
        or not re.fullmatch("[0-9]{1,5}", port)
        or int(port) > 65535
    ):
        raise InputError(f"the address is {address[:80]!r}: expected HOST:PORT")
    return host.strip("[]"), int(port)


def _check_name(name: str) -> None:
    if not NAME.fullmatch(name):
        raise InputError(
            f"the name is {name[:80]!r}: expected up to {MAX_NAME} letters, digits, '_', '.' or '-'"
        )


class Member(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: str
    address: str

    def __post_init__(self) -> None:
        _check_name(self.name)
        split_address(self.address)


class Group(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Public. Every member holds the same one, apart from addresses, which each may spell its own way."""

    format: int = FORMAT
    name: str
    epoch: int
    faults: tuple[str, ...]
    members: tuple[Member, ...]
    key_set: str  # names the keys that were made with this file
    issued: int  # when they were made, in seconds since 1970
    foundry: str | None = None  # the public key, in hex, that signs this group's bundles

    def __post_init__(self) -> None:
        check_format(self.format)
        _check_name(self.name)
        if not 1 <= self.epoch < 1 << 32:
            raise InputError(f"the epoch is {self.epoch}: expected a number from 1 to {(1 << 32) - 1}")
        if not self.models:
            raise InputError("the group has no fault model: expected at least one")
        for values in (self.names, [member.address for member in self.members]):
            if repeated := [value for value in values if values.count(value) > 1]:
                raise InputError(f"{repeated[0]!r} is listed twice: expected each member to have its own")
        if self.foundry is not None and not re.fullmatch("[0-9a-f]{64}", self.foundry):
            raise InputError(f"the foundry's key is {self.foundry[:80]!r}: expected 64 hex digits")

    @property
    def names(self) -> list[str]:
        return [member.name for member in self.members]

    @property
    def models(self) -> list[Model]:
        return [Model.parse(len(self.members), fault) for fault in self.faults]

    @classmethod
    def load(cls, path: Path) -> "Group":
        return read_json(path, cls, "a group file")


class Keys(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Secret. One member's key for each member; nobody else has the one under its own name."""

    format: int = FORMAT
    member: str
    key_set: str
    pairs: dict[str, bytes]

    def __post_init__(self) -> None:
        check_format(self.format)
        if any(len(key) != KEY_BYTES for key in self.pairs.values()):
            raise InputError(f"a key has the wrong length: expected {KEY_BYTES} bytes")

    def __repr__(self) -> str:
        return f"Keys(member={self.member!r})"

    @classmethod
    def load(cls, path: Path) -> "Keys":
        return read_json(path, cls, "a member's key file")


def make_group(
    name: str, members: Sequence[Member], faults: Sequence[str], *, epoch: int = 1, foundry: str | None = None
) -> tuple[Group, list[Keys]]:
    """A group and each member's keys. Every key is new, so a new epoch revokes all those before it."""
    group = Group(
        name=name,
        epoch=epoch,
        faults=tuple(faults),
        members=tuple(members),
        key_set=secrets.token_hex(16),
        issued=int(time.time()),
        foundry=foundry,
    )
    pairs: dict[str, dict[str, bytes]] = {member: {} for member in group.names}
    for one, other in combinations_with_replacement(group.names, 2):
        pairs[one][other] = pairs[other][one] = secrets.token_bytes(KEY_BYTES)
    return group, [Keys(member=member, key_set=group.key_set, pairs=pairs[member]) for member in group.names]


def save_group(folder: Path, group: Group, keys: Sequence[Keys]) -> None:
    """Write `group.json` and one `NAME.keys` for each member."""
    if folder.exists() and any(folder.iterdir()):
        raise InputError(f"{folder} is not empty: expected a new or empty folder, so that no key is lost")
    write_json(folder / "group.json", group)
    for own in keys:
        write_json(folder / f"{own.member}.keys", own, secret=True)
