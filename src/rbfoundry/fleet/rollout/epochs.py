"""A rollout's folder, which is its only state: GROUP/epoch-N/CONTROLLER. Decides nothing.

An epoch appears whole or not at all, and is never written again, so a run that is cut short loses no key.
It carries the reason for it until a run has reported it, so such a run loses no news either.
"""

import os
import shlex
import shutil
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from jinja2 import Environment, PackageLoader, StrictUndefined
from msgspec.structs import replace

from rbfoundry.controller.bundle import Bundle, load_bundle, save_bundle
from rbfoundry.controller.certificates.certificate import Certificate, Chain
from rbfoundry.controller.certificates.files import pretty, write_json
from rbfoundry.controller.certificates.keyring import OPERATOR_KEY, Keyring, Record
from rbfoundry.controller.certificates.locked_keys import LockedKeys, StoredKeys, load_stored
from rbfoundry.controller.certificates.signing_keys import (
    has_passphrase,
    public_half,
    public_path,
    read_signing_key,
    signing_key,
)
from rbfoundry.controller.group import GROUP_FILE, Group
from rbfoundry.controller.keys import public_key
from rbfoundry.controller.upgrade.archive_file import ArchiveFile
from rbfoundry.controller.upgrade.groups import EarlierGroup, load_any_group
from rbfoundry.core.errors import InputError
from rbfoundry.fleet.inventory.node_options import Options, arguments
from rbfoundry.fleet.rollout.records import EpochRecord, find_record, read_log, record_of
from rbfoundry.system.durable import locked, make_folder, move, new_folder, sync_path

Roster = Group | EarlierGroup

BUNDLE, KEYS = "protocol.bundle", "member.keys"
ARCHIVE = "history.archive"  # in a group's folder, where the operator puts it
_NEWS = ".unreported"

_templates = Environment(  # Only names from `file_name` and quoted words go into these.
    loader=PackageLoader("rbfoundry.fleet"), undefined=StrictUndefined, keep_trailing_newline=True
)


class Signer(NamedTuple):
    """One key signs a rollout's bundles and its certificates."""

    key: Ed25519PrivateKey
    record: Record
    stands_for: str | None = None  # In a dry run, a throwaway key stands in for this public key.
    key_file: Path | None = None
    locks: bool = False  # Its file has a passphrase, so the rollout's other keys are stored locked.

    @property
    def public(self) -> str:
        return self.stands_for or public_key(self.key).hex()

    def log_mark(self, certificate: Certificate) -> Path:
        """Release 0.7.0 left it for each epoch whose run it signed, to tell its log from one of 0.6.0."""
        return self.record.folder / "logged" / certificate.digest.hex()


def key_path(folder: Path, key_file: Path | None) -> Path:
    return key_file or folder / "foundry.key"


def key_that_locked(file: Path, public: bytes, key_file: Path | None) -> Ed25519PrivateKey:
    """The signing key with that public half: `key_file`, or one in a folder that `file` lies in."""
    folders = file.absolute().parents[:4]
    paths = [
        key_file,
        *(key_path(folder, None) for folder in folders),
        *(folder / OPERATOR_KEY for folder in folders),
    ]
    for path in paths:
        if path and path.exists() and public_half(path) == public:
            return read_signing_key(path)
    raise InputError(f"the signing key that has locked {file} is not here: name it with --key")


def expected_key(folder: Path, key_file: Path | None) -> str | None:
    """The public key that is to sign for `folder`, unless there is none yet. Its secret need not be here."""
    path = key_path(folder, key_file)
    if path.exists():
        return _require_signer(folder, path, public_half(path).hex())
    return next((public for public, _ in Counter(signers_of(folder)).most_common()), None)


def stand_in(folder: Path, key_file: Path | None, public: str | None) -> Signer:
    key = Ed25519PrivateKey.generate()
    return Signer(key, Record(key_path(folder, key_file)), public or public_key(key).hex(), key_file)


@contextmanager
def opened(folder: Path, key_file: Path | None) -> Iterator[Signer]:
    """Keeps other runs out of `folder`, and yields the key that signs for it."""
    with held(folder):
        yield _key_for(folder, key_file)


@contextmanager
def held(folder: Path) -> Iterator[None]:
    with ExitStack() as stack:
        try:
            make_folder(folder, secret=True)
            stack.enter_context(locked(folder))
        except BlockingIOError:
            raise InputError(f"another run is writing {folder}: try again when it has finished") from None
        except OSError as error:
            raise InputError(f"cannot write in {folder}: {error.strerror}") from error
        yield


def _key_for(folder: Path, key_file: Path | None) -> Signer:
    path = key_path(folder, key_file)
    if not path.exists():
        if _own_groups(folder):
            raise InputError(f"{path} does not exist: name the key that signed {folder} with --key")
        if key_file is None:  # An earlier release's run may have left this half, which no group trusts.
            public_path(path).unlink(missing_ok=True)
    signer = Signer(signing_key(path), Record(path), key_file=path, locks=has_passphrase(path))
    _require_signer(folder, path, signer.public)
    return signer


def _own_groups(folder: Path) -> list[str]:
    """A group from another rollout says nothing of this one's key, until a run has signed for it."""
    brought = {name for name in groups_in(folder) if (folder / name / OPERATOR_KEY).exists()}
    with suppress(InputError):
        keys = {run.key for run in read_log(folder).values()} if brought else set()
        brought = {name for name in brought if roster_of(epochs_of(folder, name)[-1]).foundry not in keys}
    return [name for name in groups_in(folder) if name not in brought]


def signers_of(folder: Path) -> Iterator[str | None]:
    for name in _own_groups(folder):
        with suppress(InputError):  # That group will be blocked.
            yield roster_of(epochs_of(folder, name)[-1]).foundry


def _require_signer(folder: Path, path: Path, public: str) -> str:
    if public not in signers_of(folder) and any(signers_of(folder)):
        raise InputError(f"{folder} was signed with another key than {path}: name that one with --key")
    return public


def groups_in(folder: Path) -> list[str]:
    names = {path.parent.name for path in folder.glob("*/epoch-*")}
    return sorted(name for name in names if epochs_of(folder, name))


def epochs_of(folder: Path, name: str) -> list[Path]:
    """Oldest first."""
    epochs = [path for path in (folder / name).glob("epoch-*") if path.name[6:].isdecimal()]
    return sorted(epochs, key=number_of)


def path_of(folder: Path, group: Roster) -> Path:
    return folder / group.name / f"epoch-{group.epoch}"


def number_of(epoch: Path) -> int:
    return int(epoch.name[6:])


def in_service(folder: Path, name: str) -> list[Path]:
    """The epochs that a group may be running: the last that was reported, and all after it."""
    epochs = epochs_of(folder, name)
    return epochs[max((at for at, epoch in enumerate(epochs) if news_of(epoch) is None), default=0) :]


def device_steps(folder: Path, name: str) -> dict[str, str]:
    """What each controller must be told to do for the epochs that it has not been seen to take."""
    first, *_ = running = in_service(folder, name)
    if not isinstance(now := roster_of(running[-1]), Group) or news_of(running[-1]) is None:
        return {}
    if news_of(first) is not None or not isinstance(before := roster_of(first), Group):
        return dict.fromkeys(now.names, "start")

    def setup(certificate: Certificate, name: str) -> tuple[object, ...] | None:
        options = (find_record(folder, certificate) or EpochRecord()).options
        entry = next((one for one in certificate.members if one.name == name), None)
        return (entry.key, entry.address, certificate.archive, arguments(options, name)) if entry else None

    steps, older = {}, dict(record_of(folder, now).older_files)
    for member in dict.fromkeys([*before.names, *now.names, *older]):
        old = setup(now.chain.get(older.get(member, 0)) or before.certificate, member)
        if new := setup(now.certificate, member):
            is_enough = old == new and older.get(member) != 0
            steps[member] = "start" if old is None else "reload" if is_enough else "restart"
        elif old:
            steps[member] = "let it stop"
    return steps


def news_of(epoch: Path) -> str | None:
    """Why the epoch was written, unless a run has reported it."""
    try:
        return (epoch / _NEWS).read_text(encoding="utf-8", errors="replace")
    except FileNotFoundError:
        return None


def mark_reported(epoch: Path) -> None:
    """With the epochs before it. If a power cut undoes this, they are only reported again."""
    for earlier in epochs_of(epoch.parent.parent, epoch.parent.name):
        if news_of(earlier) is not None:
            (earlier / _NEWS).unlink()
        if earlier == epoch:
            return


def roster_of(epoch: Path) -> Roster:
    return load_any_group(a_home_in(epoch) / GROUP_FILE)


def bundle_of(epoch: Path, roster: Roster) -> Bundle:
    return load_bundle(a_home_in(epoch) / BUNDLE, roster)


def continued(group: Roster, signer: Signer) -> Roster:
    """The group with every epoch that the key has signed for it."""
    if not isinstance(group, Group):
        return group
    chain = signer.record.extending(group.chain)
    return group if chain is group.chain else Group.of(chain)


def operator_of(folder: Path, group: Roster | None, signer: Signer) -> Ed25519PrivateKey:
    """The key that signs the next epoch. A group from another rollout brings it, as GROUP/operator.key."""
    if not isinstance(group, Group) or group.certificate.operator.hex() == signer.public:
        return signer.key
    if not (other := folder / group.name / OPERATOR_KEY).exists():
        raise InputError(
            f"only another key can sign its next epoch; name that one with --key, or copy it to {other}"
        )
    return signer.key if signer.stands_for else read_signing_key(other)


def with_signer(folder: Path, group: Group, signer: Signer) -> Group:
    """The group with its operator's key, so that its next epoch can be made.

    A stand-in signs the certificates anew, so that a dry run can go on from it as a real run does.
    """
    chain, key = group.chain, operator_of(folder, group, signer)
    if signer.stands_for:
        copies: list[Certificate] = []
        for one in chain:
            previous = copies[-1].digest if copies else b""
            copies.append(replace(one, previous=previous, operator=public_key(key)).signed(key))
        chain = Chain(copies)
    return Group.of(chain, Keyring(key))


def kept_keys(folder: Path, before: Group, coming: Group) -> Iterator[StoredKeys]:
    """Those that members keep from `before` and that the folder has. None is unlocked."""
    signed = [
        epoch for epoch in epochs_of(folder, before.name) if number_of(epoch) >= before.chain.first.number
    ]
    for member in (member for member in coming.certificate.members if member.key in before.certificate.index):
        paths = filter(Path.exists, (epoch / member.name / KEYS for epoch in reversed(signed)))
        if keys := next((keys for keys in map(load_stored, paths) if keys.public == member.key), None):
            yield keys


def as_stored(keys: StoredKeys, home: Path, signer: Signer) -> StoredKeys:
    """In the form that the signer stores in `home`. A moved group's keys are locked anew."""
    if isinstance(keys, LockedKeys):
        if keys.locked_by.hex() == signer.public:
            return keys
        keys = keys.unlocked(key_that_locked(home / KEYS, keys.locked_by, None))
    return LockedKeys.of(signer.key, keys) if signer.locks else keys


def a_home_in(epoch: Path) -> Path:
    for home in sorted(epoch.glob("*")):
        if os.path.exists(home / GROUP_FILE):  # Unlike Path.exists, this passes over one that is unreadable.
            return home
    raise InputError(f"{epoch} holds no controller's folder; copy one back from a controller")


def archive_in(folder: Path, name: str) -> ArchiveFile | None:
    path = folder / name / ARCHIVE
    return ArchiveFile(path) if path.exists() else None


def _kept_copy(archive: ArchiveFile) -> Path:
    """The operator may write the next archive over this one, which must change no epoch.

    A copy that has been damaged is made again.
    """
    kept = archive.path.with_name(f"{archive.digest.hex()[:16]}.archive")
    try:
        ArchiveFile(kept).check(archive.digest)
    except InputError:
        draft = Path(shutil.copy(archive.path, kept.with_suffix(".tmp")))
        sync_path(draft)
        move(draft, kept)
    return kept


def write_epoch(
    folder: Path,
    group: Group,
    keys: list[StoredKeys],
    bundle: Bundle,
    signer: Signer,
    news: str,
    options: Options = (),
) -> Path:
    """A controller whose key is not in `keys` gets no key file, and so keeps the one that it has.

    Each folder gets a hard link to one copy of the group's archive, which may be large.
    """
    epoch, named = path_of(folder, group), group.certificate.archive
    archive = archive_in(folder, group.name) if named else None
    kept = _kept_copy(archive) if archive and archive.digest == named else None
    # The new folder is synced at the end, which is quicker than file by file.
    with signer.record.adding(group.chain), new_folder(epoch) as draft:
        save_bundle(draft / BUNDLE, bundle, signer.key)
        write_json(draft / GROUP_FILE, group)
        shared = {file: file.read_bytes() for file in draft.iterdir()}
        (draft / _NEWS).write_text(news, encoding="utf-8")
        for member in group.names:
            home = draft / member
            home.mkdir(0o700)
            for path, data in shared.items():
                (home / path.name).write_bytes(data)
                path.unlink(missing_ok=True)
            if kept:
                (home / ARCHIVE).hardlink_to(kept)
            (home / "start").touch(0o755)
            for template, file in (("start", "start"), ("unit", f"rbfoundry-node-{group.name}.service")):
                fields = {
                    "group": group.name,
                    "member": member,
                    "archive": ARCHIVE if kept else "",
                    "options": shlex.join(arguments(options, member)),
                }
                (home / file).write_text(_templates.get_template(f"{template}.j2").render(fields))
        for own in keys:
            (draft / own.member / KEYS).touch(0o600)
            (draft / own.member / KEYS).write_bytes(pretty(as_stored(own, epoch / own.member, signer)))
    return epoch
