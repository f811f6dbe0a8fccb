"""What a rollout remembers beside its epochs: where each came from, and a log of who wrote what.

No controller needs any of it, and the folders of 0.5.0 or earlier have none.
"""

import os
import pwd
import socket
import time
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager, suppress
from hashlib import sha256
from itertools import dropwhile, pairwise
from pathlib import Path
from typing import Literal

import msgspec
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from msgspec import Struct
from msgspec.structs import replace

from rbfoundry import api
from rbfoundry.controller.certificates.certificate import Certificate
from rbfoundry.controller.certificates.files import pretty, read_json
from rbfoundry.controller.group import Group
from rbfoundry.controller.keys import sign, verify
from rbfoundry.controller.upgrade.groups import EarlierGroup
from rbfoundry.core.errors import InputError
from rbfoundry.fleet.inventory.addresses import file_name
from rbfoundry.fleet.inventory.node_options import Options
from rbfoundry.system.durable import write_file

LOG = "applied.log"  # No group's folder has a dot in its name.
_PURPOSE = b"log"
_HEAD = "log:"

State = Literal["new", "changed", "unchanged", "blocked", "unlisted"]


class Stamp(Struct, frozen=True):
    user: str
    host: str
    at: float

    @classmethod
    def now(cls) -> "Stamp":
        try:
            user = pwd.getpwuid(os.getuid()).pw_name
        except KeyError:
            user = f"user {os.getuid()}"
        if caller := os.environ.get("SUDO_USER"):
            user = f"{caller} (as {user})"
        return cls(user, socket.gethostname(), time.time())

    @property
    def who(self) -> str:
        return f"{self.user} on {self.host}"


class Provenance(Struct, frozen=True):
    """The request that chose a bundle's protocol, and the evidence that its answer had."""

    request: str
    engineer: str
    submitted: float
    question: str
    proofs: tuple[api.Proof, ...]


class EpochRecord(Struct, frozen=True, omit_defaults=True):
    certificate: str = ""  # its digest
    proposal: str | None = None
    is_pinned: bool = False  # Its protocol was put back, and stays for as long as it serves.
    keys_due: tuple[bytes, ...] = ()  # the public keys that a renewal has yet to replace
    provenance: Provenance | None = None
    options: Options = ()
    # The controllers that had not started with the last epoch's files, each with its epoch, or 0 if unknown.
    older_files: tuple[tuple[str, int], ...] = ()


def _record_path(folder: Path, certificate: Certificate) -> Path:
    return folder / certificate.name / f"record-{certificate.number}.json"


def write_record(folder: Path, roster: Group, record: EpochRecord) -> None:
    """Call it before the epoch is written. If that never happens, the digest matches nothing."""
    record = replace(record, certificate=roster.certificate.digest.hex())
    write_file(_record_path(folder, roster.certificate), pretty(record))


def find_record(folder: Path, certificate: Certificate) -> EpochRecord | None:
    if (path := _record_path(folder, certificate)).exists():
        record = read_json(path, EpochRecord, "an epoch's record")
        if record.certificate == certificate.digest.hex():
            return record
    return None


def record_of(folder: Path, roster: Group | EarlierGroup) -> EpochRecord:
    record = find_record(folder, roster.certificate) if isinstance(roster, Group) else None
    return record or EpochRecord()


class Step(Struct, frozen=True, omit_defaults=True):
    """What a run does about one group, as proposals and the log state it."""

    group: str
    state: State
    epoch: int | None
    why: str = ""
    protocol: str = ""
    follows: str = ""  # names the latest epoch before the run, with a digest of it
    bundle: str = ""  # the digest of what the new epoch runs, if the run writes one


class Applied(Struct, frozen=True):
    """One run in the log. Unless it `finished`, it may have written only some of its `steps`."""

    by: Stamp
    key: str
    inventory: str
    inventory_sha256: str
    note: str = ""
    proposal: str | None = None
    proposed_by: Stamp | None = None
    steps: tuple[Step, ...] = ()
    finished: float | None = None
    follows: str = ""  # the digest of the run before it, with that one's number
    signature: bytes = b""  # by `key`, of all the rest. Runs up to 0.6.0 have none.

    @property
    def _signed_bytes(self) -> bytes:
        return msgspec.json.encode(replace(self, signature=b""))

    def signed(self, key: Ed25519PrivateKey) -> "Applied":
        return replace(self, signature=sign(key, _PURPOSE, self._signed_bytes))

    @property
    def is_signed(self) -> bool:
        with suppress(ValueError):
            return verify(bytes.fromhex(self.key), _PURPOSE, self._signed_bytes, self.signature)
        return False

    @property
    def what(self) -> str:
        named = ", ".join(f"{step.group} epoch {step.epoch}" for step in self.steps)
        epochs = f"{len(self.steps):,} epochs" if self.steps[3:] else named or "no epoch"
        return epochs if self.finished else f"{epochs} (not finished)"


def _entries(folder: Path) -> list[Path]:
    return sorted(path for path in folder.glob(f"{LOG}/*.json") if path.stem.isdecimal())


def _read(path: Path) -> Applied:
    return read_json(path, Applied, "an entry of the log")


def _digest(number: int, run: Applied) -> str:
    return sha256(msgspec.json.encode((number, run))).hexdigest()


def _head(number: int, run: Applied) -> str:
    """It covers the earlier runs too, and is the same before and after this one has finished."""
    return _HEAD + _digest(number, replace(run, finished=None, signature=b""))[:32]


def with_head(roster: Group, head: str, key: Ed25519PrivateKey) -> Group:
    """Signs its latest certificate anew, so that the controllers hold the log's head.

    The certificate that upgrades a group of 0.5.0 or earlier names only that group.
    """
    *earlier, last = roster.chain
    if last.archive and not earlier:
        return roster
    return Group.of([*earlier, replace(last, follows=(head,)).signed(key)]).with_drained(roster.drained or ())


def rewritten_since(log: dict[int, Applied]) -> Callable[[Certificate], bool]:
    """Whether the log is no longer the one that a certificate was signed with."""
    heads = {_head(number, run) for number, run in log.items()}
    return lambda one: any(name.startswith(_HEAD) and name not in heads for name in one.follows)


@contextmanager
def logged(folder: Path, entry: Applied, key: Ed25519PrivateKey) -> Iterator[str]:
    """The entry is on disk before any of its epochs, so there is no epoch that the log does not name.

    Yields the log's head.
    """
    number = max((int(path.stem) for path in _entries(folder)), default=0) + 1
    path = folder / LOG / f"{number:06}.json"
    with suppress(InputError):  # There is none, or it is damaged, which stops no change.
        entry = replace(entry, follows=_digest(number - 1, _read(path.with_stem(f"{number - 1:06}"))))
    write_file(path, pretty(entry.signed(key)))
    yield _head(number, entry)
    write_file(path, pretty(replace(entry, finished=time.time()).signed(key)))


def read_log(folder: Path) -> dict[int, Applied]:
    """Oldest first."""
    return {int(path.stem): _read(path) for path in _entries(folder)}


def edited_runs(log: dict[int, Applied], trusted: Collection[bytes]) -> list[int]:
    """Those without a trusted signature, from the first that has any, or that the next does not follow."""
    runs, keys = dropwhile(lambda number: not log[number].signature, log), {key.hex() for key in trusted}
    edited = {number for number in runs if not (log[number].key in keys and log[number].is_signed)}
    pairs = ((one, log[later].follows) for one, later in pairwise(log) if later not in edited)
    return sorted(edited | {one for one, digest in pairs if digest not in ("", _digest(one, log[one]))})


def is_logged_in(log: dict[int, Applied]) -> Callable[[Certificate], bool]:
    named = {(file_name(step.group), step.epoch, step.bundle) for run in log.values() for step in run.steps}
    return lambda one: (one.name, one.number, (one.bundle or b"").hex()) in named
