"""The operator's signed statements of what a group is, and the chain that they form. Does no I/O.

Each certificate names the key that must sign the next one, and the digest of the one before. So whoever
trusts one certificate can check all later ones, whoever passes them on and however often the operator's key
has changed. The first is signed by its own operator, and is trusted because it came in the group file.

A field that a later release adds must have a default. Defaults are not encoded, so existing signatures stay
valid, and a release that does not know the field refuses the certificates that use it.
"""

import hashlib
from collections.abc import Iterable, Iterator
from functools import cached_property
from typing import Annotated

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rbfoundry.controller.certificates.addresses import split_address
from rbfoundry.controller.certificates.layout import Layout
from rbfoundry.controller.keys import KEY_BYTES, check_key, check_name, sign, verify
from rbfoundry.core.adversary import Adversary, Placement, parse_adversary
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import MAX_NODES, Model
from rbfoundry.core.network import Network

GROUP_ID_BYTES = 16
DIGEST_BYTES = 32
DEFAULT_SHARE = 32 << 20
MAX_NUMBER = (1 << 32) - 1
MAX_PREFIXES = 64  # of one member
MAX_PREFIX_BYTES = 128
GENERATION = 1  # of the rules that members run today
MAX_CERTIFICATE_BYTES = 60 << 10  # a handshake must be able to carry one

_PURPOSE = b"certificate"
_SIGNATURE_ROOM = 128
_fields = msgspec.msgpack.Decoder(Annotated[dict[str, msgspec.Raw], msgspec.Meta(max_length=64)])


class Conflict(InputError):
    """The operator's key has signed two certificates with one number."""


class Entry(msgspec.Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """One member of a roster."""

    name: str
    key: bytes
    address: str
    prefixes: tuple[bytes, ...] | None = None  # what its broadcasts may start with; None allows anything

    def __post_init__(self) -> None:
        check_name(self.name)
        split_address(self.address)
        _check_length(self.key, KEY_BYTES, f"the key of {self.name}")
        prefixes = self.prefixes or ()
        if len(prefixes) > MAX_PREFIXES or not all(0 < len(one) <= MAX_PREFIX_BYTES for one in prefixes):
            raise InputError(
                f"expected {self.name} to have at most {MAX_PREFIXES} prefixes, "
                f"each of 1 to {MAX_PREFIX_BYTES} bytes"
            )

    def may_send(self, payload: bytes) -> bool:
        return self.prefixes is None or payload.startswith(self.prefixes)


class Certificate(
    msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True, dict=True
):
    """Holding one proves nothing: trust only those in a `Chain`.

    Its `faults` are thresholds, unless it has the `layout` of a network.
    """

    group: bytes  # random, and the same in all of a group's certificates
    name: str
    number: int
    previous: bytes = b""  # the digest of the certificate before; empty in the first
    operator: bytes  # the public key that signs the next certificate
    members: tuple[Entry, ...]
    faults: tuple[str, ...] = ()
    layout: Layout | None = None
    foundry: bytes | None = None  # the public key that signs the group's bundle files
    bundle: bytes | None = None  # `Bundle.digest`; with None, members run what a quorum of them was given
    share: int  # in bytes; the first certificate fixes it
    closed_before: int = 0  # only releases 0.6.0 and 0.7.0 wrote and obeyed it
    monitor: bytes | None = None  # the public key that may ask the members for their health
    # What it continues: the key sets of a group of release 0.5.0 or earlier, or a run in a rollout's log.
    follows: tuple[str, ...] = ()
    gone: tuple[bytes, ...] = ()  # keys of earlier rosters that members ignore from now on
    force: bool = False  # closes every earlier epoch, whether or not its members have drained it
    archive: bytes | None = None  # the digest of the history that an earlier release left
    generation: int = 0  # of the rules; 0 if release 0.6.0 or 0.7.0 signed it
    signature: bytes = b""

    def __post_init__(self) -> None:
        check_name(self.name)
        _check_length(self.group, GROUP_ID_BYTES, "the group's id")
        _check_length(self.operator, KEY_BYTES, "the operator's key")
        for value, length, what in (
            (self.previous or None, DIGEST_BYTES, "the previous certificate's digest"),
            (self.foundry, KEY_BYTES, "the foundry's key"),
            (self.monitor, KEY_BYTES, "the monitor's key"),
            (self.bundle, DIGEST_BYTES, "the bundle's digest"),
            (self.archive, DIGEST_BYTES, "the archive's digest"),
        ):
            if value is not None:
                _check_length(value, length, what)
        if not 1 <= self.number <= MAX_NUMBER:
            raise InputError(f"the epoch is {self.number}: expected a number from 1 to {MAX_NUMBER}")
        if not 0 < self.share < 1 << 40:
            raise InputError(f"the share is {self.share:,} bytes: expected more than 0, and under 1 TiB")
        self._check_roster()
        self._check_faults()

    def _check_roster(self) -> None:
        if len(self.to_bytes()) + _SIGNATURE_ROOM * (not self.signature) > MAX_CERTIFICATE_BYTES:
            raise InputError(
                f"the certificate is over {MAX_CERTIFICATE_BYTES >> 10} KiB: expected fewer prefixes"
            )
        if not 1 <= self.n <= MAX_NODES:
            raise InputError(f"n is {self.n}: expected a group of 1 to {MAX_NODES} nodes")
        owners: dict[object, Entry] = {}  # by name, address and key
        for one in self.members:
            for value, shown in (one.name, one.name), (split_address(one.address), one.address):
                if value in owners:
                    raise InputError(f"{shown!r} is listed twice: expected each member to have its own")
                owners[value] = one
            if one.key in owners:
                raise InputError(f"{owners[one.key].name} and {one.name} have one key: expected each its own")
            owners[one.key] = one

    def _check_faults(self) -> None:
        """Lists no placements, since a stranger can send anything."""
        if not (self.faults if self.layout else self.models):
            raise InputError("the group has no fault model: expected at least one")
        if self.layout:
            self.layout.check(self.n)

    @property
    def n(self) -> int:
        return len(self.members)

    @cached_property
    def names(self) -> tuple[str, ...]:
        return tuple(member.name for member in self.members)

    @cached_property
    def keys(self) -> tuple[bytes, ...]:
        return tuple(member.key for member in self.members)

    @cached_property
    def index(self) -> dict[bytes, int]:
        """Each member's place in the roster, by key."""
        return {key: at for at, key in enumerate(self.keys)}

    @cached_property
    def models(self) -> tuple[Model, ...]:
        """Empty on a network."""
        return () if self.layout else tuple(Model.parse(self.n, fault) for fault in self.faults)

    @cached_property
    def network(self) -> Network:
        """In the roster's order. Only a certificate with a layout has one."""
        if self.layout is None:
            raise TypeError("a group with thresholds has no network")
        return self.layout.network(self.names)

    @cached_property
    def adversary(self) -> Adversary:
        """Over the roster. Only a certificate with a layout has one."""
        return parse_adversary(self.network, self.faults)

    @cached_property
    def placements(self) -> tuple[Placement, ...]:
        """Enough to tell quorums and honest sets on a network. A pair runs its liars as crashers."""
        if self.layout is None:
            return ()
        adversary = self.adversary
        uniform = any(model.uniform for model in adversary.models) and self.n > 2
        lying = [Placement(liars, 0) for liars in adversary.liar_sets if self.n > 2]
        return (*lying, *(Placement(0, faulty, uniform) for faulty in adversary.faulty_sets))

    @cached_property
    def digest(self) -> bytes:
        """Covers everything but the signature."""
        return hashlib.sha256(msgspec.structs.replace(self, signature=b"").to_bytes()).digest()

    def entry(self, key: bytes) -> Entry | None:
        return self.members[self.index[key]] if key in self.index else None

    def signed(self, key: Ed25519PrivateKey) -> "Certificate":
        """Refuses keys of small order. One that is signed already stays readable, and can prove nothing."""
        others = {"the operator": self.operator, "the foundry": self.foundry, "the monitor": self.monitor}
        for owner, public in (*zip(self.names, self.keys, strict=True), *others.items()):
            if public:
                check_key(public, f"{owner}'s")
        return msgspec.structs.replace(self, signature=sign(key, _PURPOSE, self.digest))

    def is_signed_by(self, operator: bytes) -> bool:
        return verify(operator, _PURPOSE, self.digest, self.signature)

    def to_bytes(self) -> bytes:
        """Goes through a dict, since a struct of over 15 fields gets a longer header than was once signed."""
        return msgspec.msgpack.encode(msgspec.to_builtins(self, builtin_types=[bytes]))

    @classmethod
    def from_bytes(cls, data: bytes) -> "Certificate":
        """Takes any bytes, and raises only `InputError`."""
        if len(data) > MAX_CERTIFICATE_BYTES:
            raise InputError(f"expected a certificate of at most {MAX_CERTIFICATE_BYTES >> 10} KiB")
        try:
            return msgspec.msgpack.decode(data, type=cls)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise InputError(f"expected a certificate: {error}") from None


class Chain:
    """A group's certificates from the first on, each checked against the one before. Never changes.

    Whoever makes one trusts its first certificate.
    """

    def __init__(self, certificates: Iterable[Certificate]) -> None:
        rest = iter(certificates)
        first = next(rest, None)
        if first is None or first.previous or not first.is_signed_by(first.operator):
            raise InputError("expected a group's first certificate, signed by its operator")
        if first.gone:
            raise InputError("a group's first certificate calls a key gone: expected no earlier keys")
        self._certificates: tuple[Certificate, ...] = (first,)
        self._names = dict(zip(first.keys, first.names, strict=True))
        for certificate in rest:
            self._append(certificate)

    @property
    def first(self) -> Certificate:
        return self._certificates[0]

    @property
    def latest(self) -> Certificate:
        return self._certificates[-1]

    def __iter__(self) -> Iterator[Certificate]:
        return iter(self._certificates)

    def get(self, number: int) -> Certificate | None:
        at = number - self.first.number
        return self._certificates[at] if 0 <= at < len(self._certificates) else None

    def after(self, number: int) -> tuple[Certificate, ...]:
        """What a member lacks whose latest certificate has this number."""
        return self._certificates[max(0, number + 1 - self.first.number) :]

    def first_with(self, key: bytes) -> Certificate:
        return next(each for each in self._certificates if key in each.index)

    def last_with(self, key: bytes) -> Certificate:
        """Of a present or a removed member."""
        if key in self._certificates[-1].index:
            return self._certificates[-1]
        return next(each for each in reversed(self._certificates) if key in each.index)

    def are_linked(self, one: bytes, other: bytes) -> bool:
        """For two keys of which one has been removed. A new key has the links of its name."""
        last = min(self.last_with(one), self.last_with(other), key=lambda each: each.number)
        if last.layout is None or self.latest.layout is None:
            return True
        ends = [at for at, name in enumerate(last.names) if name in (self._names[one], self._names[other])]
        return len(ends) == 2 and last.network.links[ends[0]][ends[1]] is not None

    def name_of(self, key: bytes) -> str | None:
        """Of a present or a removed member. A key keeps its name, but a name may pass to a new key."""
        return self._names.get(key)

    def gone(self, number: int | None = None) -> frozenset[bytes]:
        """The keys that certificates up to `number`, or else all of them, have written off."""
        return frozenset(key for each in self._between(0, number) for key in each.gone)

    def last_shown_to(self, key: bytes) -> int:
        """The number of the last certificate that a key may see, or 0 for a stranger's.

        A key that is written off or replaced may be stolen, so it learns of that and of nothing later.
        """
        if key in self._names:
            return next((each.number for each in self if key in each.gone), self.latest.number)
        replaced_in = max((each.number + 1 for each in self if each.monitor == key), default=0)
        return min(replaced_in, self.latest.number)

    def seats(self, epoch: int, number: int | None = None) -> tuple[bytes | None, ...]:
        """The key that acts for each member of an epoch, as of certificate `number`, or else the latest.

        The seat of a gone key passes to the next key of its name. It is None while there is no such key.
        """
        certificates, gone = self._between(epoch, number), self.gone(number)
        holders: dict[str, bytes] = {}
        for certificate in certificates:
            for member in certificate.members:
                if member.key not in gone:
                    holders.setdefault(member.name, member.key)
        return tuple(map(holders.get, certificates[0].names))

    def _between(self, first: int, last: int | None) -> list[Certificate]:
        return [each for each in self if first <= each.number and (last is None or each.number <= last)]

    def extended(self, certificates: Iterable[Certificate]) -> "Chain":
        """This chain with those of `certificates` that it lacks, or itself if it lacks none.

        They come in order, and may be from anyone. Raises `InputError` for one that does not follow, and
        `Conflict` if the operator has really signed it.
        """
        chain = self
        for certificate in certificates:
            known = chain.get(certificate.number)
            if known is not None and known.digest == certificate.digest:
                continue
            if chain is self:
                chain = object.__new__(Chain)
                chain._certificates, chain._names = self._certificates, dict(self._names)
            chain._append(certificate)
        return chain

    def read(self, data: bytes) -> Certificate:
        """Takes any bytes, and raises only `InputError`. Parses nothing that the operator has not signed."""
        try:
            fields = _fields.decode(data)
            number = msgspec.msgpack.decode(fields["number"], type=int)
            signature = msgspec.msgpack.decode(fields.pop("signature"), type=bytes)
        except (msgspec.DecodeError, KeyError, UnicodeDecodeError, RecursionError) as error:
            raise InputError(f"expected a signed certificate: {error}") from None
        digest = hashlib.sha256(msgspec.msgpack.encode(fields)).digest()
        if (known := self.get(number)) and known.digest == digest:
            return known
        if not ((before := self.get(number - 1)) and verify(before.operator, _PURPOSE, digest, signature)):
            raise InputError(f"expected epoch {number} to follow, and be signed by the group's operator")
        return Certificate.from_bytes(data)

    def _append(self, new: Certificate) -> None:
        last, what = self.latest, f"epoch {new.number} of group {new.name}"
        if new.group != last.group:
            raise InputError(f"{what} belongs to another group, which was not made with --after this one")
        before = self.get(new.number - 1)
        if before is None:
            raise InputError(f"{what} does not follow epoch {last.number}")
        if not new.is_signed_by(before.operator):
            raise InputError(f"{what} was changed, or not signed by the group's operator")
        if before is not last or new.previous != last.digest:
            number = last.number if before is last else new.number
            raise Conflict(
                f"the operator of group {last.name} has signed two different epochs {number}. Keep to the "
                "files that most members run, and see 'Take back a mistake' in docs/controller-changes.md"
            )
        if (new.name, new.share) != (last.name, last.share):
            raise InputError(f"{what} has another name or share than the group's first epoch")
        for member in new.members:
            name = self._names.get(member.key)
            if name is not None and (name != member.name or member.key not in last.index):
                raise InputError(f"{what} gives {member.name} the key that {name} had: expected a new key")
        if any(key not in self._names or key in new.index for key in new.gone):
            raise InputError(f"{what} calls a key gone that is in it, or was never in the group")
        self._certificates += (new,)
        self._names |= zip(new.keys, new.names, strict=True)


def _check_length(value: bytes, length: int, what: str) -> None:
    if len(value) != length:
        raise InputError(f"{what} has {len(value)} bytes: expected {length}")
