"""What a ledger costs as it grows: five replica processes on each table that `large.py` has left in FOLDER.

Single failures arrive at 10,000 a minute throughout, and rounds of look-ups fill the leader's cache.
Memory is that of the largest replica at its peak, with what RocksDB's cache and unflushed writes then held.
A takeover is a new coordinator's claim and its listing of the open work. The backup and the refill are each
interrupted halfway, and need room for a second copy of the table.
"""

import asyncio
import multiprocessing
import os
import random
import shutil
import tempfile
import time
from collections.abc import Awaitable
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import click
import psutil
import uvloop

from benchmarks.ledger import large
from benchmarks.ledger.load import connect, percentiles
from rbfoundry.catalog import commands
from rbfoundry.ledger.storage.table import RocksTable
from rbfoundry.net.credentials import Role
from rbfoundry.net.layout import Layout
from rbfoundry.replica.backups import back_up
from rbfoundry.upgrade import UpgradingCatalog
from testbed.ledger.rig import ALL, Rig

RATE = 10_000 / 60
GAUGES = "block-cache-usage", "size-all-mem-tables"


def report_to(gauges) -> None:
    """The replica notes what RocksDB holds after each write."""
    write = RocksTable.write

    def noting(table: RocksTable, changes) -> None:
        write(table, changes)
        gauges[:] = [table._db.property_int_value(f"rocksdb.{name}") for name in GAUGES]

    RocksTable.write = noting


def bytes_in(folder: Path) -> int:
    size = 0
    for parent, _, names in os.walk(folder):
        for name in names:
            with suppress(FileNotFoundError):
                size += os.stat(os.path.join(parent, name)).st_size
    return size


class Year:
    def __init__(self, rig: Rig, count: int) -> None:
        self.rig, self.count, self.size = rig, count, bytes_in(rig.folders[0])
        self.layout = Layout(rig.credentials, tuple(rig.addresses), ())
        self.client = connect(self.layout, Role.COORDINATOR)
        self.waits: list[float] = []
        self.saved, self.memory, self.descriptors = 0, (0, 0, 0), 0
        self.gauges = {number: multiprocessing.RawArray("q", len(GAUGES)) for number in ALL}

    def start(self, *numbers: int) -> None:
        for number in numbers:
            self.rig.start(number, prepare=partial(report_to, self.gauges[number]))

    async def write(self) -> None:
        worker = connect(self.layout, Role.WORKER)
        stamp = await worker.submit(commands.Join("year", "life"))

        async def save(command: commands.SaveVerdicts, due: float) -> None:
            if await worker.submit(command) != commands.Receipt():
                raise RuntimeError("a new verdict was not saved")
            self.waits.append(time.monotonic() - due)
            self.saved += 1

        with closing(worker.ledger):
            async with asyncio.TaskGroup() as saving:
                verdicts, due = large.new_verdicts("year", large.real_verdicts("failures")), 0.0
                for verdict in verdicts:
                    due = (due or time.monotonic()) + random.expovariate(RATE)
                    await asyncio.sleep(due - time.monotonic())
                    saving.create_task(save(commands.SaveVerdicts(stamp, (verdict,)), due))

    async def watch(self) -> None:
        while await asyncio.sleep(0.2, True):
            for number, child in self.rig.processes.items():
                with suppress(psutil.Error):
                    process = psutil.Process(child.pid)
                    self.memory = max(self.memory, (process.memory_info().rss, *self.gauges[number]))
                    self.descriptors = max(self.descriptors, process.num_fds())

    async def phase(self, name: str, work: Awaitable[object]) -> None:
        self.waits, self.memory, self.descriptors = [], (0, 0, 0), 0
        began, before = time.monotonic(), await self.leader()
        await work
        seconds = time.monotonic() - began
        await asyncio.sleep(1)
        lead = "stayed" if await self.leader() == before else "moved"
        memory, cache, unflushed = (size >> 20 for size in self.memory)
        print(
            f"  {name}: {seconds:.2f} s; saves {percentiles(self.waits)}; the lead {lead}; "
            f"{memory} MiB ({cache} cache, {unflushed} unflushed) and {self.descriptors} descriptors",
            flush=True,
        )

    async def leader(self) -> tuple[int, int]:
        """Its number and its view."""
        while (health := await self.client.ledger.health()).leader is None:
            await asyncio.sleep(0.05)
        return health.leader, health.replicas[health.leader - 1].view

    async def look_up(self, count: int) -> None:
        async def some() -> None:
            for writer in random.choices(large.writers(0, self.count), k=count // 50):
                key = large.key_of(writer, random.randrange(large.LOT))
                if (await self.client.query(commands.ShowKey(key))).key != key:
                    raise RuntimeError(f"the ledger gave the wrong record for {key}")

        await asyncio.gather(*(some() for _ in range(50)))

    async def take_over(self) -> None:
        seen = (await self.client.query(commands.GetChanges(None, leading=False))).leader
        await self.client.submit(commands.TakeLead(1, seen))
        cursor = None
        while (cursor := (await self.client.query(commands.GetChanges(cursor))).cursor).listing:
            pass

    async def fail_over(self) -> None:
        self.rig.kill(leader := (await self.leader())[0])
        await self.client.query(commands.GetTotals())
        self.start(leader)

    async def halfway(self, folder: Path) -> None:
        while bytes_in(folder) < self.size // 2:
            await asyncio.sleep(0.05)

    async def back_up(self) -> None:
        with closing(self.rig.client(Role.OPERATOR)) as operator:
            first = asyncio.create_task(back_up(operator, self.rig.data / "backups" / "first"))
            await self.halfway(self.rig.data / "backups")
            first.cancel(), await asyncio.wait([first])
            await back_up(operator, self.rig.data / "backups" / "second")

    async def refill(self) -> None:
        emptied = (await self.leader())[0] % len(ALL) + 1
        self.rig.kill(emptied), await asyncio.to_thread(self.rig.wipe, emptied), self.start(emptied)
        await self.halfway(self.rig.folders[emptied - 1])
        self.rig.kill(emptied), self.start(emptied)
        await self.settle()

    async def settle(self) -> None:
        if not await self.client.ledger.settle(3600):
            raise RuntimeError((await self.client.ledger.health()).explanation)

    async def run(self, look_ups: int, copies: bool) -> None:
        began = time.monotonic()
        self.start(*ALL)
        await self.settle()
        print(
            f"{self.count:,} verdicts in {self.size / 1e9:.2f} GB started in {time.monotonic() - began:.1f} s"
        )
        async with asyncio.TaskGroup() as group:
            tasks = group.create_task(self.write()), group.create_task(self.watch())
            await asyncio.sleep(3)
            await self.phase("calm", asyncio.sleep(20))
            for _ in range(4):
                await self.phase(f"{look_ups:,} look-ups", self.look_up(look_ups))
            for name, work in [("takeover", self.take_over), ("failover", self.fail_over)] * 3:
                await self.phase(name, work())
                await self.settle()
            if copies:
                await self.phase("backup", self.back_up())
                await asyncio.to_thread(shutil.rmtree, self.rig.data / "backups")
                await self.phase("refill", self.refill())
            saved = self.saved
            if (
                total := (await self.client.query(commands.GetTotals())).counts.verdicts
            ) < self.count + saved:
                raise RuntimeError(
                    f"the ledger holds {total} verdicts, and acknowledged {self.count + saved}"
                )
            for task in tasks:
                task.cancel()
        self.client.ledger.close()


@click.command(help=__doc__)
@click.argument("folder", type=click.Path(file_okay=False, exists=True, path_type=Path))
@click.argument("counts", type=int, nargs=-1, required=True)
@click.option("--look-ups", default=10_000, show_default=True, help="In each of four rounds.")
@click.option("--copies/--no-copies", default=True, help="Also time a backup and a refill.")
def main(folder: Path, counts: tuple[int, ...], look_ups: int, copies: bool) -> None:
    async def run(rig: Rig, count: int) -> None:
        await Year(rig, count).run(look_ups, copies)

    for count in counts:
        with tempfile.TemporaryDirectory(dir=folder) as data, Rig(Path(data), UpgradingCatalog()) as rig:
            large.install(folder / f"table-{count}", rig.folders)
            uvloop.run(run(rig, count))


if __name__ == "__main__":
    main()
