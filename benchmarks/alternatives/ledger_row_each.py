"""The layout that lost: a row for each verdict, decoded on its way in and out, against a row for each batch.

It times one core's part in storing verdicts and in reading them back for the learner, without a network.
"""

import itertools
import tempfile
import time
from pathlib import Path
from typing import Any

from benchmarks.ledger_load import new_verdicts, real_verdicts
from rbfoundry.catalog.parcels import PARCEL_VERDICTS as ROW_VERDICTS
from rbfoundry.catalog.parcels import Sealed
from rbfoundry.catalog.records import KeyEntry, VerdictRecord, decode, encode
from rbfoundry.ledger.storage.table import RocksTable

BATCHES = 2000
DESIGNS = {
    "a row each, decoded": (list[VerdictRecord], 1),
    "a row each, left encoded": (list[Sealed], 1),
    "a row a batch, decoded": (list[VerdictRecord], ROW_VERDICTS),
    "a row a batch, left encoded": (list[Sealed], ROW_VERDICTS),
}


def measure(table: RocksTable, batches: list[bytes], kind: Any, row_size: int) -> tuple[float, float]:
    """Microseconds a verdict, to store and to read."""
    position, started = 0, time.thread_time()
    for batch in batches:
        verdicts = decode(batch, kind)
        keys = [b"k/" + verdict.key.encode() for verdict in verdicts]
        if any(table.get_many(keys)):
            raise RuntimeError("a new key was found")
        changes = {
            key: encode([KeyEntry(at, verdict.outcome, verdict.build, True)])
            for at, (key, verdict) in enumerate(zip(keys, verdicts, strict=True), position)
        }
        for at in range(0, len(verdicts), row_size):
            changes[b"v/%012x" % (position + at)] = encode(verdicts[at : at + row_size])
        table.write(changes)
        position += len(verdicts)
    storing = time.thread_time() - started
    table.flush(wait=True)
    read, started = 0, time.thread_time()
    stored = (verdict for _, row in table.scan(b"v/") for verdict in decode(row, kind))
    while page := list(itertools.islice(stored, 1024)):
        encode(page)
        read += len(page)
    if read != position:
        raise RuntimeError(f"stored {position} verdicts, and read {read}")
    return 1e6 * storing / position, 1e6 * (time.thread_time() - started) / position


def main() -> None:
    verdicts = new_verdicts("writer", real_verdicts())
    batches = [encode(list(itertools.islice(verdicts, ROW_VERDICTS))) for _ in range(BATCHES)]
    for _, (name, design) in itertools.product(range(3), DESIGNS.items()):
        with tempfile.TemporaryDirectory() as folder:
            table = RocksTable(Path(folder))
            print("{}: store {:.1f} µs, read {:.1f} µs".format(name, *measure(table, batches, *design)))
            table.close()


if __name__ == "__main__":
    main()
