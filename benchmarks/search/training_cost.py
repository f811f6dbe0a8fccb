"""Measures what training adds to a replica's disk in a day, and the CPU time that it takes.

Real searches make a stock of failed verdicts with notes. Each of many workers, on a simulated clock, then
saves as many as its allowance lets it, one to a batch and under new keys, to a real cluster.
"""

import asyncio
import itertools
import os
import secrets
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from types import SimpleNamespace

import click
from msgspec.structs import replace

from benchmarks.search.threshold_requests import drawn_request
from benchmarks.trained_cluster import cluster, process_of
from rbfoundry.catalog.commands import Join, SaveVerdicts
from rbfoundry.catalog.records import VerdictRecord
from rbfoundry.client import Client
from rbfoundry.cluster.messages import Advice, Policy, SearchOrder
from rbfoundry.core.problem import Problem
from rbfoundry.net.layout import Address, Layout
from rbfoundry.search.policy.notes import Note
from rbfoundry.search.searcher import Searcher
from rbfoundry.worker import session
from rbfoundry.worker.training import Trainee
from testbed.chaos.writers import connect

SEARCHES, SEARCH_SECONDS, TICK_SECONDS, AT_ONCE = 100, 2, 5, 16


def stock_from(number: int) -> list[VerdictRecord]:
    goal = drawn_request("training", number)
    problem = Problem.of_models(goal.models)
    searcher, order = Searcher(goal, number), SearchOrder(0, problem.id, problem, None, 0, Advice())
    trainee, young = Trainee(order, number, session.Session(None, None, Counter())), Policy(is_young=True)
    records, end = [], time.process_time() + SEARCH_SECONDS
    while time.process_time() < end and not searcher.settled:
        trainee.prepare(searcher, young)
        records += trainee.records(searcher.run(0))
    return [replace(one, note=never_stale(Note.from_bytes(one.note))) for one in records if one.note]


def never_stale(note: Note) -> bytes:
    return replace(note, lessons=tuple(replace(one, rounds=60_000) for one in note.lessons)).to_bytes()


async def save(client: Client, data: Path, stock: list[VerdictRecord], workers: int, hours: int, young: bool):
    replicas = tuple(Address.parse(one.address) for one in client.status().replicas)
    catalog, turn = connect(Layout(data / "credentials", replicas, ())), asyncio.Semaphore(AT_ONCE)
    now, records, sessions = 0, itertools.cycle(stock), []
    session.time = SimpleNamespace(monotonic=lambda: now)
    for number in range(workers):
        sessions.append(session.Session(await catalog.submit(Join(f"w{number}", "life")), catalog, Counter()))
        sessions[-1].writers = workers

    async def tick(own: session.Session) -> None:
        batch = [replace(next(records), key=secrets.token_hex(32))] if own.wants_notes else []
        if own.add(batch, young):
            async with turn:
                await own._submit(SaveVerdicts(own.stamp, own._take_batch()))

    while now < 3600 * hours:
        await asyncio.gather(*map(tick, sessions))
        if (now := now + TICK_SECONDS) % 3600 == 0:
            report(client, data, now)


def report(client: Client, data: Path, seconds: int) -> None:
    while (status := client.status()).learner.position < status.counts.verdicts:
        time.sleep(0.2)
    leader, sizes = next(one.name for one in status.replicas if one.leader), Counter()
    for file in (data / leader).rglob("*"):
        part = file.relative_to(data / leader).parts[0].partition("-")[0]
        sizes[part] += file.stat().st_blocks * 512 / 1e6
    spent = {name: sum(process_of(data, name).cpu_times()[:2]) / seconds for name in (leader, "learner")}
    click.echo(
        f"hour {seconds // 3600}: {status.counts.verdicts:,} verdicts, "
        f"{status.learner.learning.rounds} rounds; "
        + ", ".join(f"{name} {size:.0f} MB" for name, size in sorted(sizes.items()) if size >= 1)
        + f"; the leader took {spent[leader]:.2%} of a core, and the learner {spent['learner']:.2%}"
    )


@click.command(help=__doc__)
@click.option("--workers", default=500)
@click.option("--hours", default=24)
@click.option("--young", is_flag=True, help="As under --policy tuned, if that never grew up.")
def main(workers: int, hours: int, young: bool) -> None:
    with ProcessPoolExecutor(min(4, os.cpu_count())) as pool:
        stock = list(itertools.chain.from_iterable(pool.map(stock_from, range(SEARCHES))))
    with cluster(0, "shipped") as (client, data):
        asyncio.run(save(client, data, stock, workers, hours, young))


if __name__ == "__main__":
    main()
