"""The archive: one file with a group's broadcasts from before the upgrade, which a certificate names.

After its first line comes one byte, which says whether it is *partial*: some broadcasts were already gone.
Then come its records, each after its length, in the order of origins and versions. Its digest covers the
records' hashes and that byte, so a member can compute it from its own log without writing the file.
"""

import os
import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager
from hashlib import sha256
from pathlib import Path

import msgspec

from rbfoundry.controller.config import MAX_PAYLOAD
from rbfoundry.controller.upgrade.logs import Record
from rbfoundry.core.errors import InputError
from rbfoundry.system.durable import move, sync_path

_FIRST_LINE = b"rbfoundry archive 1\n"
_LENGTH_BYTES = 4
_MOST_RECORD_BYTES = 2 * MAX_PAYLOAD

encode = msgspec.msgpack.Encoder().encode
decode = msgspec.msgpack.Decoder(Record).decode


def hash_of(record: Record) -> bytes:
    return sha256(encode(record)).digest()


def digest_of(hashes: Iterable[bytes], is_partial: bool) -> bytes:
    digest = sha256(_FIRST_LINE + bytes([is_partial]))
    for each in hashes:
        digest.update(each)
    return digest.digest()


def write_archive(path: Path, records: Iterable[Record], is_partial: bool) -> None:
    """The file appears whole or not at all. It is for its user alone, as the data folders are."""
    draft = path.with_name(f".{path.name}.{os.urandom(4).hex()}.tmp")
    try:
        draft.touch(0o600)
        with draft.open("wb") as file:
            file.write(_FIRST_LINE + bytes([is_partial]))
            for data in map(encode, records):
                file.write(len(data).to_bytes(_LENGTH_BYTES) + data)
        sync_path(draft)
        move(draft, path)
    finally:
        draft.unlink(missing_ok=True)


class ArchiveFile:
    """Reads the whole file, and raises `InputError` unless it is an archive."""

    def __init__(self, path: Path) -> None:
        self.path = path
        with self._explaining(), path.open("rb") as file:
            start = file.read(len(_FIRST_LINE) + 1)
        if start not in (_FIRST_LINE + b"\0", _FIRST_LINE + b"\1"):
            raise InputError(f"{path} is not an archive: expected one that was made from the data folders")
        self.is_partial = bool(start[-1])
        self.digest = digest_of(map(hash_of, self), self.is_partial)

    def check(self, digest: bytes | None) -> "ArchiveFile":
        """`digest` is the one in the group's latest certificate."""
        if self.digest != digest:
            named = f"the one with the digest {digest.hex()}" if digest else "none"
            raise InputError(
                f"{self.path} has the digest {self.digest.hex()}, so it is damaged or another archive: "
                f"the group's latest certificate names {named}"
            )
        return self

    def __iter__(self) -> Iterator[Record]:
        with self._explaining(), self.path.open("rb") as file:
            file.seek(len(_FIRST_LINE) + 1)
            while length := file.read(_LENGTH_BYTES):
                yield decode(file.read(min(int.from_bytes(length), _MOST_RECORD_BYTES)))

    @contextmanager
    def _explaining(self) -> Iterator[None]:
        try:
            yield
        except OSError as error:
            raise InputError(f"{self.path}: cannot read the archive: {error.strerror}") from None
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            raise InputError(f"{self.path} is damaged or cut short: copy the archive again") from None


@contextmanager
def scratch_table(columns: str) -> Iterator[sqlite3.Connection]:
    """A temporary table `records`, since a history may be larger than the memory."""
    with closing(sqlite3.connect("")) as db:
        db.execute(f"CREATE TABLE records ({columns})")
        yield db
