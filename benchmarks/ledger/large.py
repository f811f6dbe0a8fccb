"""Builds a ledger's state with millions of verdicts, which go through the catalog's own rules.

They are verdicts that real searches made, each under a new key. A table is kept for each count, and the
tables share their files by hard links. Give no real worker such a ledger: an audit would dispute the keys.
"""

import hashlib
import itertools
import lzma
import multiprocessing
import shutil
import time
from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from pathlib import Path

import click
from msgspec.structs import replace

from rbfoundry.catalog import commands
from rbfoundry.catalog.records import Stamp, VerdictRecord, decode, encode, pack_body, unpack_body
from rbfoundry.catalog.verdicts.parcels import Vetted, wrap
from rbfoundry.ledger.disk import Entry
from rbfoundry.ledger.state import Command, State
from rbfoundry.ledger.storage.table import RocksTable
from rbfoundry.upgrade import UpgradingCatalog

ROOT = Path(__file__).parents[2]
SAMPLES = {"verdicts": "benchmarks/data/verdicts.msgpack.xz", "failures": "testbed/data/failures.msgpack.xz"}
LOT = 50_000
"""The verdicts of one pretended writer."""


def real_verdicts(name: str = "verdicts") -> list[VerdictRecord]:
    """The "verdicts" are nearly all passes. The "failures" are those that the searches of 0.7.0 save."""
    return decode(lzma.decompress((ROOT / SAMPLES[name]).read_bytes()), list[VerdictRecord])


def key_of(writer: str, number: int) -> str:
    return hashlib.sha256(f"{writer}/{number}".encode()).hexdigest()


def sample_of(samples: list[VerdictRecord], key: str) -> VerdictRecord:
    return samples[int(key[:8], 16) % len(samples)]


def new_verdicts(writer: str, samples: list[VerdictRecord]) -> Iterator[VerdictRecord]:
    samples = [replace(sample, body=pack_body(unpack_body(sample.body))) for sample in samples]
    for number in itertools.count():
        sample = sample_of(samples, key := key_of(writer, number))
        if sample.body.startswith(b"{"):
            yield replace(sample, key=key, body=sample.body.replace(sample.key.encode(), key.encode()))
        else:
            yield replace(sample, key=key, body=pack_body(unpack_body(sample.body) | {"key": key}))


def writers(start: int, end: int) -> list[str]:
    return [f"preload-{number}" for number in range(start // LOT, end // LOT)]


def _lot(stamps: list[Stamp], writer: str, samples: list[VerdictRecord], batch: int) -> list[bytes]:
    verdicts = itertools.islice(new_verdicts(writer, samples), LOT)
    batches = iter(lambda: tuple(itertools.islice(verdicts, batch)), ())
    return [
        encode(
            Vetted(
                stamps[int(own[0].key[-8:], 16) % len(stamps)], wrap(own, [None] * len(own), compress=True)
            )
        )
        for own in batches
    ]


def _apply(state: State, payload: bytes | None, findings: bytes) -> bytes:
    command = Command(
        b"preload", state.applied.op, state.applied.op, time.time(), "worker", payload, findings
    )
    return state.apply(Entry(0, command.body()))[0][0].unwrap()


def build(
    folder: Path,
    samples: list[VerdictRecord],
    counts: list[int],
    jobs: int,
    batch: int = 240,
    workers: int = 1,
    held: int = 0,
) -> None:
    """Make `folder`/table-N for each of the rising `counts`, which must be multiples of `LOT`.

    `folder`/building may have `held` some verdicts already.
    """
    with (
        closing(RocksTable(folder / "building")) as table,
        ProcessPoolExecutor(jobs, multiprocessing.get_context("forkserver")) as pool,
    ):
        state, began = State(table, catalog := UpgradingCatalog()), time.monotonic()
        joins = (encode(commands.Join(f"machine-{number}-1", "life")) for number in range(workers))
        stamps = [decode(_apply(state, join, catalog.vet(join)), Stamp) for join in joins]
        for start, end in itertools.pairwise([held, *counts]):
            lots = (pool.submit(_lot, stamps, writer, samples, batch) for writer in writers(start, end))
            ahead = deque(itertools.islice(lots, 2 * jobs))
            while ahead:
                ahead.extend(itertools.islice(lots, 1))
                for findings in ahead.popleft().result():
                    if decode(_apply(state, None, findings), commands.Receipt) != commands.Receipt():
                        raise RuntimeError("new verdicts were not all saved")
            table.flush(wait=True)
            while table._db.property_int_value("rocksdb.num-running-compactions"):
                time.sleep(0.1)
            table.copy_to(folder / f"table-{end}")
            size, seconds = table.size_bytes, time.monotonic() - began
            print(
                f"{end:,} verdicts: {size / 1e9:.2f} GB, {size / end:.0f} bytes each, {seconds:.0f} s",
                flush=True,
            )
    shutil.rmtree(folder / "building")


def install(kept: Path, replica_folders: Iterable[Path]) -> None:
    """Give new replicas hard links to one table, so that they need one machine's disk, not five."""
    with closing(RocksTable(kept)) as table:
        for folder in replica_folders:
            table.copy_to(folder / "state-0")


@click.command(help=__doc__)
@click.argument("folder", type=click.Path(file_okay=False, exists=True, path_type=Path))
@click.argument("counts", type=int, nargs=-1, required=True)
@click.option("--samples", type=click.Choice(list(SAMPLES)), default="failures", show_default=True)
@click.option("--batch", default=1, show_default=True, help="The verdicts in one command.")
@click.option("--workers", default=500, show_default=True, help="The workers that take turns to save them.")
@click.option("--jobs", default=4, show_default=True, help="The processes that make them.")
def main(folder: Path, counts: tuple[int, ...], samples: str, batch: int, workers: int, jobs: int) -> None:
    if any(count % LOT for count in counts):
        raise click.BadParameter(f"expected multiples of {LOT}", param_hint="COUNTS")
    build(folder, real_verdicts(samples), sorted(counts), jobs, batch, workers)


if __name__ == "__main__":
    main()
