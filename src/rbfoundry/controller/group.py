"""A group file: the certificates, and the addresses as one member spells them. Knows no sockets."""

import secrets
import shutil
from collections.abc import Collection, Iterable, Mapping, Sequence
from functools import cached_property
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from rbfoundry.controller.bundle import Bundle
from rbfoundry.controller.certificates.addresses import split_address
from rbfoundry.controller.certificates.certificate import (
    DEFAULT_SHARE,
    GENERATION,
    GROUP_ID_BYTES,
    Certificate,
    Chain,
    Entry,
)
from rbfoundry.controller.certificates.changes import check_change
from rbfoundry.controller.certificates.closing import Drained, closed_before, last_closing
from rbfoundry.controller.certificates.files import pretty, read_current, write_json, write_new
from rbfoundry.controller.certificates.keyring import OPERATOR_KEY, Keyring
from rbfoundry.controller.certificates.layout import Layout
from rbfoundry.controller.certificates.locked_keys import LockedKeys
from rbfoundry.controller.certificates.signing_keys import to_pem
from rbfoundry.controller.keys import MAX_NAME, Keys, check_name, key_from_hex, public_key
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.network import Network
from rbfoundry.system.durable import move, write_file

__all__ = ["MAX_NAME", "Group", "Keys", "Member", "make_group", "save_group", "split_address"]

GROUP_FORMAT = 2
GROUP_FILE = "group.json"
NEEDS_ARCHIVE = (
    "is from rbfoundry 0.7.0 or earlier, so the next must upgrade it. Stop the group, make its archive with "
    "`rbfoundry archive`, and name that with --archive"
)


class Member(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    name: str
    address: str

    def __post_init__(self) -> None:
        check_name(self.name)
        split_address(self.address)


class Group(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, dict=True):
    """Public. The fields before `signed` repeat the latest certificate. Only addresses may differ from it."""

    format: int = GROUP_FORMAT
    name: str
    epoch: int
    faults: tuple[str, ...]
    members: tuple[Member, ...]
    foundry: str | None  # the public key, in hex, that signs this group's bundles
    signed: tuple[bytes, ...]  # each certificate as bytes, which an edit of an address cannot touch
    drained: tuple[Drained, ...] | msgspec.UnsetType = msgspec.UNSET  # the proof of `closed_before`

    def __post_init__(self) -> None:
        signed = self.chain.latest
        for what, stated, true in (
            ("name", self.name, signed.name),
            ("epoch", self.epoch, signed.number),
            ("faults", self.faults, signed.faults),
            ("foundry", self.foundry, signed.foundry and signed.foundry.hex()),
            ("members", self.names, list(signed.names)),
        ):
            if stated != true:
                raise InputError(
                    f'"{what}" differs from what the operator signed. Only addresses may be edited: '
                    "make any other change with `rbfoundry keys --after`"
                )
        if not all(one.is_valid(self.chain) for one in self.drained or ()):
            raise InputError('"drained" differs from what the members signed: only addresses may be edited')

    @cached_property
    def chain(self) -> Chain:
        return Chain(map(Certificate.from_bytes, self.signed))

    @cached_property
    def closed_before(self) -> int:
        """The first epoch that this file does not show to be closed."""
        return closed_before(self.chain, {(one.key, one.number) for one in self.drained or ()})

    def with_drained(self, signatures: Iterable[Drained]) -> "Group":
        """This group with the latest closing that the signatures prove. Those of other epochs are left out.

        From that a new or emptied member knows that the keys of earlier epochs have no say any more.
        """
        known = set(self.drained or ())
        drained = last_closing(self.chain, known | {*filter(self._is_proof, set(signatures) - known)})
        if set(drained) == known:
            return self
        fields = msgspec.structs.asdict(self)
        fields["drained"] = drained or msgspec.UNSET
        group = Group(**fields)
        vars(group)["_keyring"] = self.keyring
        return group

    def _is_proof(self, drained: Drained) -> bool:
        return drained.number > self.closed_before and drained.is_valid(self.chain)

    @property
    def certificates(self) -> tuple[Certificate, ...]:
        return tuple(self.chain)

    @property
    def certificate(self) -> Certificate:
        return self.chain.latest

    @property
    def names(self) -> list[str]:
        return [member.name for member in self.members]

    @property
    def models(self) -> list[Model]:
        return list(self.certificate.models)

    def address_of(self, member: Entry) -> str:
        """Where to reach a member of any certificate: as this copy spells it, unless it has moved since."""
        for signed, local in zip(self.certificate.members, self.members, strict=True):
            if (signed.name, signed.address) == (member.name, member.address):
                return local.address
        return member.address

    def entry_of(self, keys: Keys, *, or_former: bool = False) -> Entry:
        """Refuses a key that is not in the latest certificate. A former one may still have to hand over."""
        entries = (each.entry(keys.public) for each in reversed(self.certificates[0 if or_former else -1 :]))
        if (entry := next(filter(None, entries), None)) is None:
            raise InputError(
                f"the key of {keys.member} is not in epoch {self.epoch} of group {self.name}: "
                "expected a key file from the same folder as the group file, or one that was enrolled in it"
            )
        return entry

    @property
    def keyring(self) -> Keyring | None:
        """Where `make_group` finds the secrets for the next epoch. It is no field, so it is never encoded."""
        keyring: Keyring | None = vars(self).get("_keyring")
        return keyring

    @classmethod
    def of(cls, certificates: Sequence[Certificate] | Chain, keyring: Keyring | None = None) -> "Group":
        *_, last = certificates
        group = cls(
            name=last.name,
            epoch=last.number,
            faults=last.faults,
            members=tuple(Member(one.name, one.address) for one in last.members),
            foundry=last.foundry.hex() if last.foundry else None,
            signed=tuple(one.to_bytes() for one in certificates),
        )
        vars(group)["_keyring"] = keyring
        return group

    @classmethod
    def load(cls, path: Path) -> "Group":
        group = read_current(path, cls, "a group file", GROUP_FORMAT)
        vars(group)["_keyring"] = Keyring.beside(path, group.names)
        return group


def make_group(
    name: str,
    members: Sequence[Member],
    faults: Sequence[str],
    *,
    epoch: int = 1,
    foundry: str | None = None,
    after: Group | None = None,
    bundle: Bundle | None = None,
    network: Network | None = None,
    share: int | None = None,
    prefixes: Mapping[str, Sequence[bytes] | None] | None = None,
    enrolled: Mapping[str, bytes] | None = None,
    new_keys: Collection[str] = (),
    close: bool = False,
    operator: Ed25519PrivateKey | None = None,
    monitor: bytes | None = None,
    follows: Sequence[str] = (),
    gone: Collection[str] = (),
    archive: bytes | None = None,
    discarded: Sequence[Certificate] = (),
) -> tuple[Group, list[Keys]]:
    """A group, and its members' keys in order, except those that are only on their devices.

    With `after` it is the epoch that follows that one, unless the change is unsafe or one has been signed.
    Members that stay keep their prefixes, and their keys unless they are in `enrolled` or `new_keys`.
    The earlier keys of a name that gets a new one are written off, and so are those of the names in `gone`.
    `close` closes all earlier epochs by force. `operator` is the key that will sign the epoch after this one.
    A group that runs plans needs its `network` in every epoch. `monitor` replaces the public key that may
    ask the members for their health. `archive` is the digest of an earlier release's history, and `follows`
    names the key sets of its group file. `discarded` are certificates after `after` that reached no member.
    """
    last, keyring = (after.certificate, after.keyring) if after else (None, None)
    signed = [*after.certificates, *discarded] if after else []
    tip = signed[-1] if signed else None
    upgrades = bool(archive and last and not last.archive)
    if last and not (last.generation or upgrades):
        raise InputError(f"epoch {last.number} of group {name} {NEEDS_ARCHIVE}")
    prefixes, enrolled = prefixes or {}, enrolled or {}
    if unknown := {*prefixes, *enrolled, *new_keys} - {member.name for member in members}:
        raise InputError(f"{min(unknown)[:80]!r} is not in the group: expected the name of a member")
    if tip is None:
        signer = operator or Ed25519PrivateKey.generate()
    elif keyring is None or public_key(signer := keyring.operator()) != tip.operator:
        raise InputError(
            f"only the operator's key that epoch {tip.number} of group {tip.name} names can sign the next "
            f"epoch: expected the one whose public half is {tip.operator.hex()}"
        )
    before = {one.name: one for one in last.members} if last else {}
    entries, keys = [], []
    for member in members:
        old, made = before.get(member.name), None
        kept = old.key if old and tip and old.key in tip.index and member.name not in new_keys else None
        key = enrolled.get(member.name, kept)
        if old and key == old.key and member.name in new_keys:
            raise InputError(
                f"{member.name} is to get a new key, but the one enrolled for it is its old one: "
                "run `rbfoundry enrol` with the name of a new file"
            )
        if key is None:
            made = Keys.generate(member.name)
            key = made.public
        allowed = prefixes.get(member.name, old.prefixes if old else None)
        entries.append(Entry(member.name, key, member.address, None if allowed is None else tuple(allowed)))
        if own := made or (keyring and keyring.keys_of(entries[-1])):
            keys.append(own)
    certificate = Certificate(
        group=last.group if last else secrets.token_bytes(GROUP_ID_BYTES),
        name=name,
        number=tip.number + 1 if tip else epoch,
        previous=tip.digest if tip else b"",
        operator=public_key(operator or signer),
        members=tuple(entries),
        faults=tuple(faults),
        layout=Layout.of(network, faults, [member.name for member in members]) if network else None,
        foundry=None if foundry is None else key_from_hex(foundry, "the foundry's"),
        bundle=bundle.digest if bundle else None,
        share=share if share is not None else last.share if last else DEFAULT_SHARE,
        monitor=monitor or (last.monitor if last else None),
        follows=tuple(follows),
        gone=_written_off(signed, discarded, entries, gone),
        force=close or upgrades,
        archive=archive or (last.archive if last else None),
        generation=GENERATION,
    ).signed(signer)
    if last and not upgrades:  # The archive holds all that members could take with them.
        check_change(last, certificate)
    if bundle:
        bundle.check(certificate)
    group = Group.of([*signed, certificate], Keyring(operator or signer, keys))
    group = group.with_drained((after and after.drained) or ())
    if keyring:
        keyring.record(group.chain)
    return group, keys


def _written_off(
    signed: Sequence[Certificate],
    discarded: Sequence[Certificate],
    roster: Sequence[Entry],
    names: Collection[str],
) -> tuple[bytes, ...]:
    """The earlier keys of `names` and of the roster's, and those that only `discarded` certificates have."""
    owners = {one.key: one.name for each in signed for one in each.members}
    former = owners.keys() - {one.key for one in roster} - {key for each in signed for key in each.gone}
    if unknown := {*names} - {*owners.values()}:
        raise InputError(f"{min(unknown)[:80]!r} has never been in the group, so it cannot be gone")
    if staying := {*names} & {one.name for one in roster if one.key in owners}:
        raise InputError(f"{min(staying)} is gone, and keeps its key: remove it, or give it a new key")
    used = {key for each in signed[: len(signed) - len(discarded)] for key in each.keys}
    named = {*names, *(one.name for one in roster if one.key not in owners)}
    return tuple(sorted(key for key in former if owners[key] in named or key not in used))


def record_closing(path: Path, signatures: Iterable[Drained]) -> None:
    """Add to a group file the closing that the signatures prove, if that is news to it."""
    before, path = path.read_bytes(), path.resolve()
    group = Group.load(path)
    if (later := group.with_drained(signatures)) is group:
        return
    draft = path.with_name(f".{path.name}.{secrets.token_hex(4)}.tmp")
    try:
        write_file(draft, pretty(later))
        shutil.copymode(path, draft)
        if path.read_bytes() == before:  # The operator may have copied the next epoch's file over it.
            move(draft, path)
    finally:
        draft.unlink(missing_ok=True)


def save_group(
    folder: Path, group: Group, keys: Sequence[Keys], *, with_operator: bool = True, locks: bool = False
) -> None:
    """Write one `NAME.keys` for each member, the operator's key, and last of all `group.json`.

    With `locks`, the operator's key locks the members'.
    """
    if folder.exists() and any(folder.iterdir()):
        raise InputError(f"{folder} is not empty: expected a new or empty folder, so that no key is lost")
    for own in keys:
        stored = LockedKeys.of(group.keyring.operator(), own) if locks and group.keyring else own
        write_json(folder / f"{own.member}.keys", stored, secret=True)
    if with_operator and group.keyring:
        write_new(folder / OPERATOR_KEY, to_pem(group.keyring.operator()), secret=True)
    write_json(folder / GROUP_FILE, group)
