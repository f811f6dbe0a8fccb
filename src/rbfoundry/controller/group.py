"""A group's roster for one epoch, its members' keys, and which epoch may follow which. Knows no sockets."""

import hashlib
import hmac
import re
import secrets
import time
from collections.abc import Sequence
from itertools import combinations_with_replacement
from pathlib import Path
from typing import Annotated

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rbfoundry.controller.files import FORMAT, check_format, read_json, write_json
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.protocol import Protocol

KEY_BYTES = 32
MAX_NAME = 64

NAME = re.compile(rf"[A-Za-z0-9][A-Za-z0-9_.-]{{0,{MAX_NAME - 1}}}")
_HEX_KEY = re.compile("[0-9a-f]{64}")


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


class Roster(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """What a member must know of an epoch to check its broadcasts, whether or not it took part in it."""

    epoch: Annotated[int, msgspec.Meta(ge=1)]
    key_set: str
    faults: tuple[str, ...]
    names: tuple[str, ...]
    signers: dict[str, str]  # each member's public key, in hex; none in an epoch made by 0.4.0 or earlier

    def __post_init__(self) -> None:
        if not self.models:
            raise InputError("the group has no fault model: expected at least one")
        well_formed = all(_HEX_KEY.fullmatch(key) for key in self.signers.values())
        if self.signers and not (well_formed and self.signers.keys() == set(self.names)):
            raise InputError(f"expected a signer of 64 hex digits for each member of epoch {self.epoch}")

    @property
    def models(self) -> list[Model]:
        return [Model.parse(len(self.names), fault) for fault in self.faults]

    @property
    def liars(self) -> int:
        return max(model.liars for model in self.models)

    @property
    def f(self) -> int:
        return max(model.f for model in self.models)


class Group(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Public. Every member holds the same one, apart from addresses, which each may spell its own way."""

    format: int = FORMAT
    name: str
    epoch: int
    faults: tuple[str, ...]
    members: tuple[Member, ...]
    key_set: str  # names the keys that were made with this file
    issued: Annotated[int, msgspec.Meta(ge=0, lt=1 << 62)]  # when they were made, in seconds since 1970
    foundry: str | None = None  # the public key, in hex, that signs this group's bundles
    protocol: str | None = None  # the fingerprint of the only protocol that this epoch may run
    signers: dict[str, str] = {}  # as in `Roster`
    earlier: tuple[Roster, ...] = ()  # the epochs that led to this one, oldest first

    def __post_init__(self) -> None:
        check_format(self.format)
        _check_name(self.name)
        if not 1 <= self.epoch < 1 << 32:
            raise InputError(f"the epoch is {self.epoch}: expected a number from 1 to {(1 << 32) - 1}")
        epochs = [roster.epoch for roster in (*self.earlier, self.roster)]
        if epochs != sorted(set(epochs)):
            raise InputError(f"the earlier epochs are out of order: expected them to rise to {self.epoch}")
        for values in (self.names, [member.address for member in self.members]):
            if repeated := [value for value in values if values.count(value) > 1]:
                raise InputError(f"{repeated[0]!r} is listed twice: expected each member to have its own")
        if self.foundry is not None and not _HEX_KEY.fullmatch(self.foundry):
            raise InputError(f"the foundry's key is {self.foundry[:80]!r}: expected 64 hex digits")

    @property
    def names(self) -> list[str]:
        return [member.name for member in self.members]

    @property
    def models(self) -> list[Model]:
        return self.roster.models

    @property
    def roster(self) -> Roster:
        return Roster(self.epoch, self.key_set, self.faults, tuple(self.names), self.signers)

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

    @property
    def signing_key(self) -> Ed25519PrivateKey:
        """Signs the member's broadcasts in this epoch."""
        return Ed25519PrivateKey.from_private_bytes(hmac.digest(self.pairs[self.member], b"sign", "sha256"))

    @property
    def signer(self) -> str:
        return self.signing_key.public_key().public_bytes_raw().hex()

    @classmethod
    def load(cls, path: Path) -> "Keys":
        return read_json(path, cls, "a member's key file")


def fingerprint(protocol: Protocol) -> str:
    return hashlib.sha256(msgspec.msgpack.encode(protocol.rules)).hexdigest()


def bound_to(protocol: Protocol, group: Group) -> Group:
    """The same epoch, which can then run no other protocol."""
    return msgspec.structs.replace(group, protocol=fingerprint(protocol))


def check_change(before: Group, names: Sequence[str], faults: Sequence[str]) -> None:
    """Refuse a next epoch, with these members and fault models, that `before` cannot safely change to."""
    old, new = before.roster, Roster(before.epoch + 1, "", tuple(faults), tuple(names), {})
    leaving = sorted(set(old.names) - set(names))
    if len(leaving) == len(old.names):
        raise InputError(
            f"{', '.join(leaving)} would leave at once, and no member would stay to hand over the history. "
            "Add the new members in one epoch, and remove the old ones in later ones"
        )
    # The n - f members that have a confirmed broadcast must include one that stays and does not fail.
    most = max(1, old.f, len(old.names) - old.f - max(old.f, new.f) - 1)
    if len(leaving) > most:
        raise InputError(
            f"{', '.join(leaving)} would leave at once, and could take a confirmed broadcast with them. "
            f"Remove at most {most} in this epoch, and the rest in later ones"
        )
    if new.liars > old.liars and not old.signers:
        raise InputError(
            f"epoch {old.epoch} was made by rbfoundry 0.4.0 or earlier, so its broadcasts are not signed, "
            "and could not be believed beside more liars. First run an epoch with new keys and the same model"
        )


def make_group(
    name: str,
    members: Sequence[Member],
    faults: Sequence[str],
    *,
    epoch: int = 1,
    foundry: str | None = None,
    after: Group | None = None,
) -> tuple[Group, list[Keys]]:
    """A group and each member's keys. Every key is new, so a new epoch revokes all those before it.

    With `after` it is the epoch that follows that one, unless `check_change` refuses it. `epoch` alone makes
    one whose new members cannot check the signatures of earlier ones.
    """
    names, key_set = [member.name for member in members], secrets.token_hex(16)
    if after is not None:
        check_change(after, names, faults)
    pairs: dict[str, dict[str, bytes]] = {member: {} for member in names}
    for one, other in combinations_with_replacement(names, 2):
        pairs[one][other] = pairs[other][one] = secrets.token_bytes(KEY_BYTES)
    keys = [Keys(member=member, key_set=key_set, pairs=pairs[member]) for member in names]
    group = Group(
        name=name,
        epoch=after.epoch + 1 if after else epoch,
        faults=tuple(faults),
        members=tuple(members),
        key_set=key_set,
        issued=int(time.time()),
        foundry=foundry,
        signers={own.member: own.signer for own in keys},
        earlier=(*after.earlier, after.roster) if after else (),
    )
    return group, keys


def save_group(folder: Path, group: Group, keys: Sequence[Keys]) -> None:
    """Write `group.json` and one `NAME.keys` for each member."""
    if folder.exists() and any(folder.iterdir()):
        raise InputError(f"{folder} is not empty: expected a new or empty folder, so that no key is lost")
    write_json(folder / "group.json", group)
    for own in keys:
        write_json(folder / f"{own.member}.keys", own, secret=True)
