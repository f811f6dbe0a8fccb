"""The ledger as a large search loads it, and how long the writes that an engineer waits for take meanwhile.

Each of 500 workers has a connection and a lease of its own, and one uneven batch in flight. A learner reads
the feed. Beside them a request is submitted, seen by a waiting coordinator, answered by a winner and looked
up, again and again. Every receipt is checked, and the learner must get each verdict once, in order.
"""

import asyncio
import itertools
import multiprocessing
import random
import tempfile
import time
from collections import defaultdict
from collections.abc import Awaitable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import click
import psutil
import uvloop

from benchmarks.ledger.load import Batch, connect, new_verdicts, percentiles, real_verdicts
from rbfoundry import api
from rbfoundry.catalog import commands
from rbfoundry.catalog.application import Catalog
from rbfoundry.catalog.records import Evidence, VerdictRecord
from rbfoundry.cluster.clients import CatalogClient
from rbfoundry.learner.process import PAGE
from rbfoundry.learner.student import Student
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Layout
from rbfoundry.system.processes import allow_many_files
from rbfoundry.worker.proving import recheck_of
from testbed.ledger.rig import ALL, Rig, obey_cuts

JOINING_SECONDS = 4.0
FAULTS = [f"{how}-{whom}" for whom in ("leader", "follower") for how in ("kill", "freeze", "cut")]
FAULT_SECONDS = 3


def work(
    layout: Layout, names: list[str], samples: list[VerdictRecord], rate: float, every: float, span: range
) -> list[Batch]:
    """Be these workers during `span` of the clock. Each makes `rate` verdicts a second, on average."""
    batches = []
    credentials = Credentials(layout.credentials, Role.WORKER)
    verdicts = new_verdicts(names[0], samples)

    async def worker(name: str) -> None:
        client, chance = CatalogClient(layout, credentials), random.Random(name)
        stamp = await client.submit(commands.Join(name, "life"))
        due = span.start + every * chance.random()
        while due < span.stop:
            await asyncio.sleep(due - time.monotonic())
            size = 1 + int(chance.uniform(0, 2 * rate * every - 1) + 0.5)
            batch = tuple(itertools.islice(verdicts, size))
            sent = time.monotonic()
            if (receipt := await client.submit(commands.SaveVerdicts(stamp, batch))) != commands.Receipt():
                raise RuntimeError(f"new verdicts were not all saved: {receipt}")
            batches.append(Batch(sent, time.monotonic(), size))
            due = max(due + every * chance.uniform(0.5, 1.5), time.monotonic())
        client.ledger.close()

    async def run() -> None:
        await asyncio.gather(*map(worker, names))

    allow_many_files()
    uvloop.run(run())
    return batches


def learn(layout: Layout, position: int, until: float) -> int:
    """Follow the feed from `position`, as the learner does. Returns how far behind it is at the end."""

    async def run(position: int) -> int:
        client, end, lineage = connect(layout, Role.LEARNER), position, None
        student, first = Student(), position
        while time.monotonic() < until:
            starts = range(position, max(end, position + 1), PAGE)[:8]
            asked = (client.query(commands.ReadVerdicts(at, PAGE, "feed", lineage), 0.5) for at in starts)
            for page in await asyncio.gather(*asked):
                if page.start == position:
                    shifted = [(at - first, record) for at, record in page.verdicts]
                    student.read(commands.Page(shifted, position - first, page.next - first, page.end, ""))
                    if [at for at, _ in page.verdicts] != list(range(position, page.next)):
                        raise RuntimeError(f"the feed has a gap or a repeat after {position}")
                    position = page.next
                end, lineage = page.end, page.lineage
            if end - position < PAGE // 4:
                await asyncio.sleep(0.05)
        client.ledger.close()
        return end - position

    return uvloop.run(run(position))


async def urgent_calls(layout: Layout, winners: Iterator[Evidence], span: range) -> dict[str, list[float]]:
    coordinator, worker = connect(layout, Role.COORDINATOR), connect(layout, Role.WORKER)
    stamp = await worker.submit(commands.Join("winner", "life"))
    version = (await coordinator.query(commands.GetChanges(None))).cursor
    waits = defaultdict(list)

    async def timed(name: str, call: Awaitable[Any]) -> Any:
        started = time.monotonic()
        result = await call
        waits[name].append(time.monotonic() - started)
        return result

    await asyncio.sleep(span.start - time.monotonic())
    while time.monotonic() < span.stop:
        name, question = f"request-{version.version}", api.Question(5, ("crash:1",), 20, first=True)
        news = asyncio.create_task(coordinator.query(commands.GetChanges(version), wait=10))
        await asyncio.sleep(random.uniform(0.005, 0.02))
        submit = coordinator.submit(commands.Submit(name, "engineer", question, None))
        _, changes = await timed("submit, until a coordinator knows", asyncio.gather(submit, news))
        winner = next(winners)
        receipt = await timed("save a winner", worker.submit(commands.Offer(stamp, (winner,))))
        report = await timed("look up", coordinator.query(commands.ShowKey(winner.verdict.key)))
        if list(changes.requests) != [name] or not receipt.proven or report.standing != "verified":
            raise RuntimeError(f"wrong answers: {changes}, {receipt}, {report}")
        await coordinator.submit(commands.Cancel(name, api.Engineer("engineer")))
        version = (await coordinator.query(commands.GetChanges(version))).cursor
    coordinator.ledger.close()
    worker.ledger.close()
    return waits


async def strike(rig: Rig, fault: str, leader: int) -> float:
    """Fail a replica for a while, and return when that began. Clients still reach one that is cut off."""
    how, whom = fault.split("-")
    victim = leader if whom == "leader" else leader % len(ALL) + 1
    process, flag = psutil.Process(rig.processes[victim].pid), rig.data / f"cut-{victim}"
    do, undo = {
        "kill": (partial(rig.kill, victim), partial(rig.start, victim, prepare=partial(obey_cuts, rig.data))),
        "freeze": (process.suspend, process.resume),
        "cut": (flag.touch, flag.unlink),
    }[how]
    struck = time.monotonic()
    do()
    await asyncio.sleep(FAULT_SECONDS)
    undo()
    return struck


def cpu_seconds(rig: Rig, leader: int) -> list[float]:
    """Used so far by the leader's event loop, by all five replicas, and by their vetting processes."""
    replicas = {number: psutil.Process(process.pid) for number, process in rig.processes.items()}
    loop = next(thread for thread in replicas[leader].threads() if thread.id == replicas[leader].pid)
    groups = replicas.values(), [one for r in replicas.values() for one in r.children(recursive=True)]
    return [loop.user_time + loop.system_time, *(sum(sum(p.cpu_times()[:2]) for p in g) for g in groups)]


@click.command(help=__doc__)
@click.option("--rate", "rates", default=[0, 10_000], multiple=True, help="Verdicts a second, in turn.")
@click.option("--workers", default=500, show_default=True)
@click.option("--every", default=1.0, show_default=True, help="Mean seconds between a worker's batches.")
@click.option("--seconds", default=10, show_default=True, help="Time at each rate.")
@click.option("--processes", default=8, show_default=True, help="The workers are spread over this many.")
@click.option(
    "--fault", "faults", type=click.Choice(FAULTS), multiple=True, help="Each in turn, at each rate."
)
def main(
    rates: tuple[int, ...], workers: int, every: float, seconds: int, processes: int, faults: tuple[str, ...]
) -> None:
    samples = real_verdicts()
    passes = random.Random(1).sample([sample for sample in samples if sample.outcome == "verified"], 100)
    winners = itertools.cycle([Evidence(one, recheck_of(one)) for one in passes])

    async def run(rig: Rig, pool: ProcessPoolExecutor, rate: int, fault: str | None) -> None:
        layout, loop = Layout(rig.credentials, tuple(rig.addresses), ()), asyncio.get_running_loop()
        client = connect(layout, Role.COORDINATOR)
        before = (await client.query(commands.GetTotals())).counts.verdicts
        start = int(time.monotonic() + (JOINING_SECONDS if rate else 1))
        span = range(start, start + seconds)
        names = [f"worker-{start}-{number}" for number in range(workers if rate else 0)]
        shares = filter(None, (names[first::processes] for first in range(processes)))
        working = [
            loop.run_in_executor(pool, work, layout, s, samples, rate / workers, every, span) for s in shares
        ]
        learning = loop.run_in_executor(pool, learn, layout, before, span.stop)
        calling = asyncio.create_task(urgent_calls(layout, winners, span))
        leader = (await client.ledger.health()).leader
        await asyncio.sleep(start - time.monotonic())
        used = cpu_seconds(rig, leader)
        if fault:
            await asyncio.sleep(1)
            struck = await strike(rig, fault, leader)
        batches = list(itertools.chain(*await asyncio.gather(*working)))
        waits, behind = await calling, await learning
        saved = sum(batch.verdicts for batch in batches)
        counted = (await client.query(commands.GetTotals())).counts.verdicts - before
        if not saved <= counted <= saved + len(passes):
            raise RuntimeError(f"the ledger gained {counted} verdicts, and acknowledged {saved}")
        print(f"offered {rate:,}" if rate else "idle", fault or "")
        if rate:
            achieved = sum(batch.verdicts for batch in batches if batch.saved <= span.stop) / seconds
            latency = percentiles([batch.saved - batch.due for batch in batches])
            print(f"  {achieved:,.0f} verdicts/s, {latency}; learner {behind:,} behind")
        if rate and fault:
            resumed = min(batch.saved for batch in batches if batch.due > struck + 0.005)
            print(f"  writes resumed after {resumed - struck:.2f} s")
        elif rate:
            costs = (
                1e6 * (now - then) / saved for now, then in zip(cpu_seconds(rig, leader), used, strict=True)
            )
            print("  µs a verdict: leader's loop {:.0f}, five replicas {:.0f}, vetting {:.0f}".format(*costs))
        for name, times in waits.items():
            print(f"  {name}: {percentiles(times)}", flush=True)
        client.ledger.close()

    with (
        tempfile.TemporaryDirectory() as data,
        Rig(Path(data), Catalog()) as rig,
        ProcessPoolExecutor(processes + 1, multiprocessing.get_context("forkserver")) as pool,
    ):
        rig.start(*ALL, prepare=partial(obey_cuts, rig.data) if faults else None)
        for rate, fault in itertools.product(rates, faults or [None]):
            uvloop.run(run(rig, pool, rate, fault))


if __name__ == "__main__":
    main()
