"""Other indexes of keys, against the one in use: what each costs the replica's loop, and all its threads.

Waves of new keys are all looked up and filed, beside rows of their size. The cache is spoilt between waves,
as a replica's other work spoils it. The last design is kept in memory alone, and merges on the loop.
"""

import os
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from unittest import mock

import click
import numpy as np
import rocksdict

from rbfoundry.ledger.storage import table as storage

BATCH, WAVE, FLUSH_WAVES = 160, 4, 250
ENTRY, ROW_BYTES = bytes(42), 170


def ten_bit_filter(options: rocksdict.Options) -> None:
    blocks = rocksdict.BlockBasedOptions()
    blocks.set_block_cache(rocksdict.Cache(storage.CACHE_BYTES))
    blocks.set_bloom_filter(10, False)
    blocks.set_block_size(16 << 10)
    options.set_block_based_table_factory(blocks)


def large_memtable(options: rocksdict.Options) -> None:
    options.set_min_write_buffer_number_to_merge(1)
    options.set_max_write_buffer_number(3)
    options.set_memtable_prefix_bloom_ratio(0.005)


def hashed_memtable(options: rocksdict.Options) -> None:
    large_memtable(options)
    options.set_allow_concurrent_memtable_write(False)
    options.set_prefix_extractor(rocksdict.SliceTransform.create_max_len_prefix(2))
    options.set_memtable_factory(rocksdict.MemtableFactory.hash_skip_list(1 << 16, 8, 4))


class InTable:
    def __init__(self, table: storage.RocksTable) -> None:
        self._table = table

    def file(self, keys: list[bytes], changes: dict[bytes, bytes]) -> bool:
        changes |= dict.fromkeys(keys, ENTRY)
        return not any(map(self._table.get, keys))


class SortedRuns:
    """Eight bytes of each key, in runs that merge when they are of a size. Positions would double them."""

    def __init__(self, table: storage.RocksTable) -> None:
        self._runs: list[np.ndarray] = []

    def file(self, keys: list[bytes], changes: dict[bytes, bytes]) -> bool:
        run = np.sort(np.frombuffer(b"".join(keys), np.uint64)[1::4])
        new = not any((old.take(old.searchsorted(run), mode="clip") == run).any() for old in self._runs)
        while self._runs and len(self._runs[-1]) <= len(run):
            run = np.sort(np.concatenate([self._runs.pop(), run]), kind="stable")
        self._runs.append(run)
        return new


def in_hex(key: bytes) -> bytes:
    return b"k/" + key.hex().encode()


def unchanged(options: rocksdict.Options) -> None:
    pass


DESIGNS = {
    "in use": (InTable, unchanged, in_hex),
    "ten-bit filter": (InTable, ten_bit_filter, in_hex),
    "binary keys": (InTable, unchanged, b"k".__add__),
    "large memtable": (InTable, large_memtable, in_hex),
    "hashed memtable": (InTable, hashed_memtable, bytes),
    "sorted runs": (SortedRuns, unchanged, bytes),
}


def measure(table: storage.RocksTable, kind: type, name_of: Callable[[bytes], bytes], count: int) -> str:
    """Of the last half of the waves."""
    index, spoiler, waves = kind(table), bytearray(4 << 20), count // (BATCH * WAVE)
    seconds, others = [], 0.0
    for wave in range(waves):
        if wave == waves // 2:
            seconds, others = [], time.process_time() - time.thread_time()
        batches = [[name_of(os.urandom(32)) for _ in range(BATCH)] for _ in range(WAVE)]
        changes = {b"v/%012x/%02d" % (wave, row): os.urandom(32 * ROW_BYTES) for row in range(5 * WAVE)}
        spoiler[:] = bytes(len(spoiler))
        started = time.thread_time()
        if not all([index.file(keys, changes) for keys in batches]):  # noqa: C419
            raise RuntimeError("a new key was found")
        table.write(changes)
        seconds.append(time.thread_time() - started)
        if wave % FLUSH_WAVES == 0:
            table.flush(wait=False)
    others, each = time.process_time() - time.thread_time() - others, 1e6 / len(seconds) / (BATCH * WAVE)
    worst = 1e3 * max(seconds)
    return f"loop {sum(seconds) * each:.1f} µs, threads {others * each:.1f} µs, worst wave {worst:.0f} ms"


@click.command(help=__doc__)
@click.option("--keys", default=12_000_000, show_default=True)
@click.argument("designs", nargs=-1, type=click.Choice(list(DESIGNS)))
def main(keys: int, designs: tuple[str, ...]) -> None:
    for name in designs or DESIGNS:
        kind, tune, name_of = DESIGNS[name]
        tune(options := storage._row_options(1, False))
        with (
            tempfile.TemporaryDirectory() as folder,
            mock.patch.object(storage, "_row_options", return_value=options),
        ):
            table = storage.RocksTable(Path(folder))
            print(f"{name}: {measure(table, kind, name_of, keys)}", flush=True)
            table.close()


if __name__ == "__main__":
    main()
