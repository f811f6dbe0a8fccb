"""The application's state in RocksDB.

Owns its tuning and the meaning of its errors. RocksDB's own write-ahead log is off: the ledger's log plays
that part, so after a crash the table is at some earlier entry, never at a mixture, and the rest is applied
again. RocksDB never syncs a file twice after a failure: it stops taking writes, and the next opening starts a
new manifest, which names only files whose syncs succeeded.
"""

import contextlib
import errno
import os
import re
import resource
import struct
import weakref
from collections.abc import Generator, Iterator, Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import rocksdict

from rbfoundry.core.errors import InputError
from rbfoundry.ledger.disk import DiskUnusable

CACHE_BYTES, OPEN_FILES = 256 << 20, 512
"""What a table holds at most, whatever its size. Its indexes and filters are in that cache too."""
READING_SHARE = 16
"""A table that is only read through opens this many times fewer files."""
MANIFEST_BYTES, DIARY_BYTES = 16 << 20, 4 << 20
"""Either file is begun anew at this size. Each opening reads the manifest, and each copy includes it."""
SYNC_BYTES = 1 << 20
"""A new file is synced this much at a time, since every log on the disk waits behind each of its syncs."""
_BEYOND = b"\xff" * 64
"""No key goes on from a prefix with more than this: the catalog's are UTF-8, and the log's are shorter."""
_STEP_BYTES = 400
"""Stepping to the next key takes about as long as reading this much."""

_DAMAGE = re.compile(
    r"^(Corruption|NotFound|Invalid argument|Not implemented)|No such file or directory|(Is|Not) a directory"
)
_PASSING = (errno.EACCES, errno.EPERM, errno.EMFILE, errno.ENFILE, errno.ENOMEM, errno.ENOSPC, errno.EDQUOT)
_NO_DAMAGE = re.compile("|".join(map(os.strerror, (*_PASSING, errno.EROFS, errno.EIO, errno.ESTALE))))
"""RocksDB calls some failures to read a file corruption, and names the real cause after that."""
_CAUSE_UNSAID = re.compile(
    r"^NotFound: *$|wal_dir not found|Direct I/O is not supported|Found options incompatible with filesystem"
    r"|create_if_missing is false"
)
"""What it says if it may not list the folder, or if CURRENT fails to open. Reopening finds any loss."""

_MANIFEST_BLOCK_BYTES = 32 << 10
_MANIFEST_HEADER = struct.Struct("<4xHB")  # after a checksum: body bytes, type
_RECYCLABLE_TYPES = 5, 6, 7, 8, 11

# The binding's RocksDB lacks sync_file_range, so it ignores bytes_per_sync unless that is made strict.
_OPTIONS, _FAMILIES = rocksdict.Options.load_latest(
    str(Path(__file__).with_name("options")), cache=rocksdict.Cache(0)
)
"""Read once, since an installation may be moved or removed while its replicas run.

Tables that are being verified share this cache, so it must keep nothing that could hide a file's damage.
"""


def _options(share: int) -> rocksdict.Options:
    """Each table takes a copy as it opens."""
    options = _OPTIONS
    options.set_max_open_files(min(OPEN_FILES // share, resource.getrlimit(resource.RLIMIT_NOFILE)[0] // 4))
    options.set_table_cache_num_shard_bits(0)
    options.set_skip_stats_update_on_db_open(True)  # Or it would open every file.
    options.set_max_file_opening_threads(1)
    options.set_bytes_per_sync(SYNC_BYTES)
    options.set_keep_log_file_num(1)
    options.set_max_log_file_size(DIARY_BYTES)
    options.set_max_manifest_file_size(MANIFEST_BYTES)
    options.set_manifest_preallocation_size(0)
    options.set_avoid_unnecessary_blocking_io(True)
    return options


def _row_options(dense: bool) -> rocksdict.Options:
    """Each table has a cache of its own. Indexes and filters come in pieces, so that a miss reads little."""
    blocks = rocksdict.BlockBasedOptions()
    blocks.set_block_cache(rocksdict.Cache(CACHE_BYTES))
    blocks.set_bloom_filter(16, False)  # Nearly every key is new, and each false hit unpacks a block.
    blocks.set_block_size(16 << 10)
    blocks.set_index_type(rocksdict.BlockBasedIndexType.two_level_index_search())
    blocks.set_partition_filters(True)
    blocks.set_metadata_block_size(32 << 10)
    blocks.set_cache_index_and_filter_blocks(True)
    blocks.set_pin_l0_filter_and_index_blocks_in_cache(True)
    options, kinds = _FAMILIES["default"], rocksdict.DBCompressionType
    options.set_block_based_table_factory(blocks)
    options.set_memtable_whole_key_filtering(True)  # A filter for the rows that are still in memory, too.
    options.set_memtable_prefix_bloom_ratio(0.02)
    options.set_compression_type(kinds.zstd() if dense else kinds.lz4())
    options.set_bottommost_compression_type(kinds.zstd())
    return options


def _translated(error: Exception) -> Exception:
    """rocksdict raises plain Exceptions, with RocksDB's status as their text."""
    if type(error) is not Exception:
        return error
    text = str(error)
    # Only what is known to be damage counts as such: a disk that is merely full must keep its data.
    if _DAMAGE.search(text) and not _NO_DAMAGE.search(text) and not _CAUSE_UNSAID.search(text):
        return DiskUnusable(f"its state is damaged: {text}")
    codes = (code for code in (errno.ENOSPC, errno.EDQUOT) if os.strerror(code) in text)
    return OSError(next(codes, errno.EIO), text)


@contextlib.contextmanager
def _translating() -> Iterator[None]:
    try:
        yield
    except Exception as error:
        raise _translated(error) from None


def _refuse_endless_manifest(folder: Path, current: bytes) -> None:
    """RocksDB 9.8 loops for ever at a record of a recyclable type, which only damage puts in a manifest."""
    with contextlib.suppress(FileNotFoundError):  # RocksDB judges a missing file, or a garbled name.
        if named := re.fullmatch(rb"(MANIFEST-\d{1,20})\n", current):
            with (folder / (name := named[1].decode())).open("rb") as manifest:
                while block := manifest.read(_MANIFEST_BLOCK_BYTES):
                    if any(kind in _RECYCLABLE_TYPES for kind in _record_types(block)):
                        raise DiskUnusable(f"its state is damaged: {name} has a record of a wrong type")


def _record_types(block: bytes) -> Iterator[int]:
    """A header of zeros ends the block."""
    offset = 0
    while offset + _MANIFEST_HEADER.size <= len(block):
        size, kind = _MANIFEST_HEADER.unpack_from(block, offset)
        if not (size or kind):
            return
        yield kind
        offset += _MANIFEST_HEADER.size + size


class RocksTable:
    def __init__(self, folder: Path, *, read_only: bool = False, dense: bool = False) -> None:
        """A `dense` table packs its new files as tightly as any table does its oldest.

        Only in a `read_only` one does `verify` test every checksum, since only that reads the filters.
        """
        if str(folder) != str(folder).encode(errors="replace").decode():
            raise InputError(f"{str(folder)!r}: expected a path that is valid UTF-8")
        self.folder, self._is_read_only = folder, read_only
        self._flusher = ThreadPoolExecutor(1)
        self._flush: Future[None] | None = None
        self._writing = rocksdict.WriteOptions()
        self._writing.disable_wal = True  # type: ignore[method-assign,assignment]
        self._scans: weakref.WeakSet[Generator[tuple[bytes, bytes], None, None]] = weakref.WeakSet()
        current = None
        with contextlib.suppress(FileNotFoundError):
            os.listdir(folder)  # RocksDB reports a folder that it may not read as a missing one.
            current = (folder / "CURRENT").read_bytes()
        _refuse_endless_manifest(folder, current or b"")
        options = _options(READING_SHARE if read_only else 1)
        families = {"default": _FAMILIES["verified"] if read_only else _row_options(dense)}
        options.create_if_missing(current is None)
        with _translating():
            # Unless the family is named, reopening takes the saved options, which lack the filter and cache.
            access = rocksdict.AccessType.read_only() if read_only else rocksdict.AccessType.read_write()
            self._db: Any = rocksdict.Rdict(str(folder), options, families, access)

    def get(self, key: bytes) -> bytes | None:
        try:
            return self._db.get(key)  # type: ignore[no-any-return]
        except Exception as error:
            raise _translated(error) from None

    def scan(
        self, prefix: bytes, *, start: bytes | None = None, reverse: bool = False
    ) -> Iterator[tuple[bytes, bytes]]:
        self._scans.add(pairs := self._scan(prefix, start, reverse))
        return pairs

    def _scan(
        self, prefix: bytes, start: bytes | None, reverse: bool
    ) -> Generator[tuple[bytes, bytes], None, None]:
        """A cursor keeps the database open and locked, and a traceback would keep the cursor."""
        last = prefix + _BEYOND
        try:
            cursor = self._db.iter()
            if reverse:
                cursor.seek_for_prev(last if start is None else min(start, last))
            else:
                cursor.seek(max(prefix, start or b""))
            while cursor.valid() and (key := cursor.key()).startswith(prefix):
                yield key, cursor.value()
                cursor.prev() if reverse else cursor.next()
            cursor.status()
        except Exception as error:
            raise _translated(error) from None
        finally:
            cursor = None

    def write(self, changes: Mapping[bytes, bytes | None]) -> None:
        batch = rocksdict.WriteBatch(raw_mode=True)
        for key, value in changes.items():
            if value is None:
                batch.delete(key)
            else:
                batch.put(key, value)
        with _translating():
            self._db.write(batch, self._writing)

    def verify(self, start: bytes, size: int) -> bytes | None:
        """Read about `size` bytes from `start`, which tests their checksums. Returns the next key, if any."""
        reading: Any = rocksdict.ReadOptions()
        reading.fill_cache(self._is_read_only)  # Without that, a file that it opens reads no filter.
        try:
            cursor = self._db.iter(reading)
            cursor.seek(start)
            while size > 0 and cursor.valid():
                size -= _STEP_BYTES + len(cursor.value())
                cursor.next()
            cursor.status()
            return bytes(cursor.key()) if cursor.valid() else None
        except Exception as error:
            raise _translated(error) from None
        finally:
            cursor = None

    def require_manifest(self) -> None:
        """CURRENT must name one that exists. RocksDB may move to a new one while this looks."""

        def named() -> str:
            try:
                return (self.folder / "CURRENT").read_bytes().decode("latin-1")
            except FileNotFoundError:
                return ""

        before, present = named(), {f"{name}\n" for name in os.listdir(self.folder)}
        if not (before.startswith("MANIFEST-") and before in present) and named() == before:
            raise DiskUnusable("its state is damaged: CURRENT does not name a manifest that exists")

    def require_files(self) -> None:
        """An open table does not miss a deleted file until it is opened again."""

        def live() -> set[str]:
            with _translating():
                return {Path(file["name"]).name for file in self._db.live_files()}

        # A compaction may add or drop files meanwhile.
        if (missing := live() - set(os.listdir(self.folder))) and (missing := missing & live()):
            raise DiskUnusable(f"its state is damaged: {min(missing)} is missing")

    def flush(self, *, wait: bool) -> None:
        """Make what is written so far durable. Without `wait`, that is so once `flushing` is false."""
        self._flush = self._flusher.submit(self._db.flush, True)
        if wait:
            with _translating():
                self._flush.result()

    @property
    def flushing(self) -> bool:
        if self._flush is None or not self._flush.done():
            return self._flush is not None
        with _translating():
            self._flush.result()
        return False

    @property
    def size_bytes(self) -> int:
        return int(self._db.property_int_value("rocksdb.live-sst-files-size") or 0)

    @property
    def file_count(self) -> int:
        return sum(int(self._db.property_value(f"rocksdb.num-files-at-level{level}")) for level in range(7))

    @property
    def unflushed_bytes(self) -> int:
        return int(self._db.property_int_value("rocksdb.cur-size-all-mem-tables") or 0)

    def copy_to(self, folder: Path) -> None:
        """Make a consistent copy, out of hard links where the file system allows.

        The binding holds the interpreter's lock meanwhile, for 15 µs a file, so a thread would not help.
        """
        with _translating():
            self._db.flush(True)
            rocksdict.Checkpoint(self._db).create_checkpoint(str(folder))

    def close(self) -> None:
        self._flusher.shutdown()
        for pairs in list(self._scans):
            pairs.close()
        with contextlib.suppress(Exception):  # A table that failed cannot flush, and is closed all the same.
            self._db.close()
