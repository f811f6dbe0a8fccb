"""Builds the state of a hundred million verdicts on several cores, by writing its table files directly.

Such files all lie in RocksDB's last level. So the last million verdicts go through the catalog, as in
`large.py`, which begins to fill the other levels.
"""

import itertools
import multiprocessing
import shutil
from collections.abc import Iterable
from contextlib import closing
from functools import partial
from pathlib import Path

import click
import rocksdict

from benchmarks.ledger import large
from rbfoundry.catalog.records import KeyEntry, VerdictRecord, encode
from rbfoundry.catalog.tables import Tables
from rbfoundry.catalog.verdicts import batches, sequence
from rbfoundry.catalog.verdicts.parcels import wrap
from rbfoundry.ledger.state import Transaction
from rbfoundry.ledger.storage import table as storage
from testbed.ledger.memory import MemoryTable

MILLION = 1_000_000
RECORD = 32 + 5
"""A key and its position."""


def _write(file: Path, rows: Iterable[tuple[bytes, bytes]]) -> str:
    (writer := rocksdict.SstFileWriter(storage._row_options(1, False))).open(str(file))
    for key, row in rows:
        writer[key] = row
    writer.finish()
    return str(file)


def _rows(folder: Path, samples: list[VerdictRecord], ranges: int, start: int) -> str:
    """Those of a million verdicts. Their keys are added to the files of their ranges."""
    tables, keys = Tables(rows := Transaction(MemoryTable())), [bytearray() for _ in range(ranges)]
    for writer in large.writers(start, start + MILLION):
        verdicts = list(itertools.islice(large.new_verdicts(writer, samples), large.LOT))
        for parcel in wrap(verdicts, [None] * large.LOT, compress=True):
            for position, key in enumerate(parcel.keys, start):
                keys[key[0] * ranges >> 8] += key + position.to_bytes(5)
            sequence.append(
                tables, sequence.Row(start, start := position + 1, writer, parcel.content, [], [])
            )
    for number, records in enumerate(keys):
        with (folder / f"{number}.keys").open("ab", buffering=0) as file:
            file.write(records)
    return _write(folder / f"rows-{start}.sst", rows.changes.items())


def _index(folder: Path, samples: list[VerdictRecord], number: int) -> str:
    content = (file := folder / f"{number}.keys").read_bytes()
    file.unlink()

    def row(record: bytes) -> tuple[bytes, bytes]:
        one = large.sample_of(samples, key := record[:32].hex())
        entry = KeyEntry(int.from_bytes(record[32:]), one.outcome, one.build, one.note is not None)
        return b"k/" + key.encode(), encode([entry])

    records = sorted(content[at : at + RECORD] for at in range(0, len(content), RECORD))
    return _write(folder / f"keys-{number}.sst", map(row, records))


@click.command(help=__doc__)
@click.argument("folder", type=click.Path(file_okay=False, exists=True, path_type=Path))
@click.argument("millions", type=click.IntRange(1, 256), nargs=-1, required=True)
@click.option("--distinct", default=8, show_default=True, help="Samples. With few, a table takes less disk.")
@click.option("--jobs", default=6, show_default=True)
def main(folder: Path, millions: tuple[int, ...], distinct: int, jobs: int) -> None:
    samples = large.real_verdicts()[:distinct]
    for count in millions:
        (parts := folder / "parts").mkdir()
        ranges, ingested = count - 1, (count - 1) * MILLION
        with multiprocessing.get_context("forkserver").Pool(jobs) as pool:
            files = pool.map(partial(_rows, parts, samples, ranges), range(0, ingested, MILLION), 1)
            files += pool.map(partial(_index, parts, samples), range(ranges), 1)
        with closing(storage.RocksTable(folder / "building")) as table:
            (moving := rocksdict.IngestExternalFileOptions()).set_move_files(True)
            for file in files:
                table._db.ingest_external_file([file], moving)
            tables = Tables(rows := Transaction(table))
            tables.counts.verdicts = tables.counts.verified = ingested
            batches.credit(tables, samples[0].build, verdicts=ingested)
            tables.finish()
            table.write(rows.changes | {b"format": b"8"})
            table.flush(wait=True)
        shutil.rmtree(parts)
        large.build(folder, samples, [count * MILLION], jobs=2, held=ingested)


if __name__ == "__main__":
    main()
