"""Saved verdicts a second, failover, and the ledger at size: five replica processes with the real catalog.

The verdicts are 2,000 that real searches made, each sent under a new key. Nearly all are passes, which cost
the most to vet. Batches come unevenly, and a batch's latency counts from when it was due, so that a stall
cannot hide. Every receipt is checked, and at the end the ledger's count and a sample of its keys are compared
with what was acknowledged.
"""

import asyncio
import itertools
import multiprocessing
import random
import shutil
import tempfile
import time
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import NamedTuple

import click
import psutil
import uvloop

from benchmarks.ledger import large
from benchmarks.ledger.large import key_of, new_verdicts, real_verdicts, sample_of
from rbfoundry.catalog import commands
from rbfoundry.catalog.application import Catalog
from rbfoundry.catalog.records import VerdictRecord, decode, encode
from rbfoundry.cluster.clients import CatalogClient
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Layout
from testbed.ledger.rig import ALL, Rig

BATCH_SIZES = [16, 32, 64, 128, 128, 256]
MEAN_BATCH = sum(BATCH_SIZES) / len(BATCH_SIZES)


class Batch(NamedTuple):
    due: float
    saved: float
    verdicts: int


def connect(layout: Layout, role: Role) -> CatalogClient:
    return CatalogClient(layout, Credentials(layout.credentials, role))


def write(layout: Layout, writer: str, samples: list[VerdictRecord], count: int, rate: float) -> list[Batch]:
    """Save `count` verdicts, at `rate` a second, or with a rate of 0 as fast as they are taken."""

    async def run() -> list[Batch]:
        client, chance = connect(layout, Role.WORKER), random.Random(writer)
        stamp = await client.submit(commands.Join(writer, "life"))
        verdicts = itertools.islice(new_verdicts(writer, samples), count)
        room = asyncio.Semaphore(1000 if rate else 2)
        batches = []

        async def save(batch: tuple[VerdictRecord, ...], due: float) -> None:
            receipt = await client.submit(commands.SaveVerdicts(stamp, batch))
            if receipt != commands.Receipt():
                raise RuntimeError(f"new verdicts were not all saved: {receipt}")
            batches.append(Batch(due, time.monotonic(), len(batch)))
            room.release()

        async with asyncio.TaskGroup() as saving:
            due = time.monotonic()
            while batch := tuple(itertools.islice(verdicts, chance.choice(BATCH_SIZES))):
                await room.acquire()
                # Making a batch stands for the search, so it is not part of the latency.
                due = due + chance.expovariate(rate / MEAN_BATCH) if rate else 0
                made = time.monotonic()
                await asyncio.sleep(max(due - made, 0))
                saving.create_task(save(batch, max(due, made)))
                await asyncio.sleep(0)
        client.ledger.close()
        return batches

    return uvloop.run(run())


def preload(rig: Rig, samples: list[VerdictRecord], count: int, kept: Path) -> dict[str, int]:
    """The table and its samples are `kept` for the next run. Returns how many each pretended writer saved."""
    if not (kept / "samples").exists():
        shutil.rmtree(kept, ignore_errors=True)
        large.build(kept, samples, [count], jobs=8)
        (kept / "samples").write_bytes(encode(samples))
    samples[:] = decode((kept / "samples").read_bytes(), list[VerdictRecord])
    large.install(kept / f"table-{count}", rig.folders)
    return dict.fromkeys(large.writers(0, count), large.LOT)


def percentiles(seconds: list[float]) -> str:
    ordered = sorted(seconds)
    p50, p99, worst = (1000 * ordered[int(share * (len(ordered) - 1))] for share in (0.5, 0.99, 1))
    return f"p50 {p50:.1f} ms, p99 {p99:.1f} ms, worst {worst:.0f} ms"


class Bench:
    def __init__(
        self, rig: Rig, pool: ProcessPoolExecutor, writers: int, samples: list[VerdictRecord]
    ) -> None:
        self.rig, self.pool, self.writers, self.samples = rig, pool, writers, samples
        self.layout = Layout(rig.credentials, tuple(rig.addresses), ())
        self.client = connect(self.layout, Role.COORDINATOR)
        self.written: dict[str, int] = {}
        self.peak_memory = 0

    async def load(self, title: str, count: int, rate: float) -> list[Batch]:
        names = [f"writer-{len(self.written) + number}" for number in range(self.writers)]
        share = count // self.writers
        self.written |= dict.fromkeys(names, share)
        jobs = [
            self.pool.submit(write, self.layout, n, self.samples, share, rate / self.writers) for n in names
        ]
        each = await asyncio.gather(*map(asyncio.wrap_future, jobs))
        batches = list(itertools.chain(*each))
        # The rate is that of the time in which every writer was at work.
        start, end = max(one[0].due for one in each), min(one[-1].saved for one in each)
        achieved = sum(batch.verdicts for batch in batches if start < batch.saved <= end) / (end - start)
        latency = percentiles([batch.saved - batch.due for batch in batches])
        print(f"{title}: {achieved:,.0f} verdicts/s, {latency}", flush=True)
        return batches

    async def fail_over(self, rate: float, how: str) -> None:
        loading = asyncio.create_task(self.load(f"  with the leader {how}", int(6 * rate), rate))
        await asyncio.sleep(2)
        leader = (await self.client.ledger.health()).leader
        struck = time.monotonic()
        if how == "killed":
            self.rig.kill(leader)
        else:
            psutil.Process(self.rig.processes[leader].pid).suspend()
        resumed = min(batch.saved for batch in await loading if batch.due > struck + 0.005)
        print(f"leader {how}: writes resumed after {resumed - struck:.2f} s", flush=True)
        if how != "killed":
            self.rig.kill(leader)
        self.rig.start(leader)
        await self.catch_up()

    async def catch_up(self) -> None:
        if not await self.client.ledger.settle(3600):
            raise RuntimeError((await self.client.ledger.health()).explanation)
        while len({replica.applied for replica in (await self.client.ledger.health()).replicas}) > 1:
            await asyncio.sleep(0.05)

    async def look_up(self, count: int) -> None:
        total = (await self.client.query(commands.GetTotals())).counts.verdicts
        if total != sum(self.written.values()):
            raise RuntimeError(f"the ledger holds {total} verdicts, and acknowledged {self.written}")
        for digits in (64, 16):
            seconds = []
            for writer in random.choices(list(self.written), list(self.written.values()), k=count):
                key = key_of(writer, random.randrange(self.written[writer]))
                started = time.monotonic()
                report = await self.client.query(commands.ShowKey(key[:digits]))
                seconds.append(time.monotonic() - started)
                if (report.key, report.source) != (key, sample_of(self.samples, key).source):
                    raise RuntimeError(f"the ledger gave the wrong record for {key}")
            print(f"look-up among {total:,} verdicts, by {digits} digits: {percentiles(seconds)}", flush=True)

    async def rebuild(self) -> None:
        follower = (await self.client.ledger.health()).leader % len(ALL) + 1
        size = sum(path.stat().st_size for path in self.rig.folders[follower - 1].rglob("*"))
        self.rig.kill(follower)
        self.rig.wipe(follower)
        started = time.monotonic()
        self.rig.start(follower)
        await self.catch_up()
        print(f"an empty replica ({size / 1e9:.2f} GB) was rebuilt in {time.monotonic() - started:.1f} s")

    async def watch_memory(self) -> None:
        while True:
            for process in self.rig.processes.values():
                self.peak_memory = max(self.peak_memory, psutil.Process(process.pid).memory_info().rss)
            await asyncio.sleep(0.5)


@click.command(help=__doc__)
@click.option("--rate", "rates", default=[10_000], multiple=True, help="Verdicts a second, in turn.")
@click.option("--faults/--no-faults", default=True, help="Also time failover and a rebuild.")
@click.option("--seconds", default=20, show_default=True, help="Time at each rate.")
@click.option("--verdicts", default=500_000, show_default=True, help="Saved first, as fast as they go.")
@click.option("--preloaded", default=0, help="Verdicts put in place beforehand, in lots of 50,000.")
@click.option("--writers", default=8, show_default=True, help="Writer processes.")
@click.option(
    "--folder",
    type=click.Path(file_okay=False, exists=True),
    help="Where to put the data. What was preloaded stays there, for the next run.",
)
@click.option("--mostly-failures", is_flag=True, help="Nine in ten, as a busy search saves them.")
def main(
    rates: tuple[int, ...],
    faults: bool,
    seconds: int,
    verdicts: int,
    preloaded: int,
    writers: int,
    folder: str | None,
    mostly_failures: bool,
) -> None:
    samples = real_verdicts()
    if mostly_failures:
        failures = [sample for sample in samples if sample.outcome == "failed"]
        samples = failures + [sample for sample in samples if sample not in failures][: len(failures) // 9]
    passes = sum(sample.outcome == "verified" for sample in samples) / len(samples)
    size = sum(len(s.source) + len(s.body) + len(s.note or b"") for s in samples) / len(samples)
    print(f"verdicts of {size:.0f} bytes on average, {passes:.0%} of them passes", flush=True)

    async def run(rig: Rig, pool: ProcessPoolExecutor) -> None:
        bench = Bench(rig, pool, writers, samples)
        if preloaded:
            kept = Path(folder or rig.data) / f"preloaded-{preloaded}"
            bench.written = preload(rig, samples, preloaded, kept)
        rig.start(*ALL)
        watching = asyncio.create_task(bench.watch_memory())
        await bench.load("flat out", verdicts, 0)
        await bench.catch_up()
        for rate in rates:
            await bench.load(f"offered {rate:,}", rate * seconds, rate)
        replicas = [psutil.Process(process.pid) for process in rig.processes.values()]
        vetting = sum(one.memory_full_info().pss for r in replicas for one in r.children(recursive=True))
        await bench.look_up(2000)
        if faults:
            await bench.fail_over(rates[-1], "killed")
            await bench.fail_over(rates[-1], "frozen")
            await bench.rebuild()
            await bench.look_up(1000)
        print(f"largest replica: {bench.peak_memory / 1e9:.2f} GB of memory; vetting {vetting / 1e9:.2f}")
        watching.cancel()
        bench.client.ledger.close()

    with (
        tempfile.TemporaryDirectory(dir=folder) as data,
        Rig(Path(data), Catalog()) as rig,
        ProcessPoolExecutor(writers, multiprocessing.get_context("forkserver")) as pool,
    ):
        uvloop.run(run(rig, pool))


if __name__ == "__main__":
    main()
