"""The archive: one file with a group's broadcasts from before the upgrade, which a certificate names.

After its first line come its header, its entries in the order of origins and versions, and its digest, each
after its length. The digest covers the hashes of the others, so a member can compute it from its own log
without writing the file. Its last bytes name the group file that the archive was made for, so the digest
alone shows in which certificate it belongs.

Release 0.8.0 wrote format 1, which has one byte in place of the header, only records, and no digest.
"""

import os
import sqlite3
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager
from hashlib import sha256
from pathlib import Path
from typing import BinaryIO

import msgspec

from rbfoundry.controller.config import MAX_PAYLOAD
from rbfoundry.controller.upgrade.logs import Record
from rbfoundry.core.errors import InputError
from rbfoundry.system.durable import move, sync_path

SEAL_BYTES = 8

_FIRST_LINE, _FORMAT_1 = b"rbfoundry archive 2\n", b"rbfoundry archive 1\n"
_LENGTH_BYTES = 4
_MOST_PART_BYTES = 2 * MAX_PAYLOAD


class Source(msgspec.Struct, frozen=True, array_like=True):
    """The group file that an archive was made for. The seal also covers any archive that this file names."""

    name: str
    epoch: int
    seal: bytes


class Header(msgspec.Struct, frozen=True, array_like=True):
    source: Source | None  # None in format 1
    is_partial: bool  # some broadcasts were gone already
    unordered: tuple[str, ...] | None = ()  # the origins whose versions did not always rise; None if unknown
    levels: tuple[int, ...] = ()  # the tallies of the members that lack none of those that were gone


class LeftOut(msgspec.Struct, frozen=True):
    """A broadcast that some folder had, and that may be a forgery."""

    origin: str
    version: str
    urgent: bool
    is_final: bool  # even with its origin's folder


Entry = Record | LeftOut

encode = msgspec.msgpack.Encoder().encode
decode = msgspec.msgpack.Decoder(Entry).decode


def hash_of(entry: Entry) -> bytes:
    return sha256(encode(entry)).digest()


def _bytes_of(header: Header) -> bytes:
    """Without levels it is as in the archives of releases 0.9.0 and 0.10.0."""
    return encode(header if header.levels else msgspec.structs.astuple(header)[:-1])


def digest_of(header: Header, hashes: Iterable[bytes]) -> bytes:
    start = _FIRST_LINE + sha256(_bytes_of(header)).digest()
    digest = sha256(start if header.source else _FORMAT_1 + bytes([header.is_partial]))
    for each in hashes:
        digest.update(each)
    return digest.digest()[:-SEAL_BYTES] + header.source.seal if header.source else digest.digest()


def write_archive(path: Path, header: Header, entries: Iterable[Entry]) -> None:
    """The file appears whole or not at all. It is for its user alone, as the data folders are."""
    draft = path.with_name(f".{path.name}.{os.urandom(4).hex()}.tmp")

    def write(data: bytes) -> bytes:
        file.write(len(data).to_bytes(_LENGTH_BYTES) + data)
        return sha256(data).digest()

    try:
        draft.touch(0o600)
        with draft.open("wb") as file:
            file.write(_FIRST_LINE)
            write(_bytes_of(header))
            write(encode(digest_of(header, map(write, map(encode, entries)))))
        sync_path(draft)
        move(draft, path)
    finally:
        draft.unlink(missing_ok=True)


class ArchiveFile:
    """Reads the whole file, and raises `InputError` unless it is a sound archive."""

    def __init__(self, path: Path) -> None:
        self.path = path
        with self._opened() as file:
            first_line = file.read(len(_FIRST_LINE))
            if first_line == _FORMAT_1 and (flag := file.read(1)) in (b"\0", b"\1"):
                self.header, trailer = Header(None, flag == b"\1", None), 0
            elif first_line == _FIRST_LINE:
                self.header = msgspec.msgpack.decode(_next_part(file), type=Header)
                trailer = _LENGTH_BYTES + len(encode(sha256().digest()))
            else:
                raise InputError(
                    f"{path} is not an archive: expected one that was made from the data folders"
                )
            self._start, self._end = file.tell(), os.fstat(file.fileno()).st_size - trailer
            self.digest = digest_of(self.header, map(hash_of, self.entries()))
            file.seek(max(self._start, self._end))
            if trailer and _next_part(file) != encode(self.digest):
                raise self._damage()

    def check(self, digest: bytes | None) -> "ArchiveFile":
        """`digest` is the one in the group's latest certificate."""
        if self.digest != digest:
            named = f"the one with the digest {digest.hex()}" if digest else "none"
            raise InputError(
                f"{self.path} has the digest {self.digest.hex()}, so it is damaged or another archive: "
                f"the group's latest certificate names {named}"
            )
        return self

    def entries(self) -> Iterator[Entry]:
        with self._opened() as file:
            file.seek(self._start)
            while file.tell() < self._end:
                yield decode(_next_part(file))

    def __iter__(self) -> Iterator[Record]:
        return (entry for entry in self.entries() if isinstance(entry, Record))

    def _damage(self) -> InputError:
        return InputError(f"{self.path} is damaged or cut short: copy the archive again")

    @contextmanager
    def _opened(self) -> Iterator[BinaryIO]:
        try:
            with self.path.open("rb") as file:
                yield file
        except OSError as error:
            raise InputError(f"{self.path}: cannot read the archive: {error.strerror}") from None
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            raise self._damage() from None


def _next_part(file: BinaryIO) -> bytes:
    """Empty if it is cut short."""
    length = int.from_bytes(file.read(_LENGTH_BYTES))
    data = file.read(min(length, _MOST_PART_BYTES))
    return data if len(data) == length else b""


@contextmanager
def scratch_table(columns: str) -> Iterator[sqlite3.Connection]:
    """A temporary table `records`, since a history may be larger than the memory."""
    with closing(sqlite3.connect("")) as db:
        db.execute(f"CREATE TABLE records ({columns})")
        yield db
