"""The coordinator under thousands of workers and searches: its longest turns, its memory and a takeover.

    python -m benchmarks.scheduler.stand_ins --workers 2000 --searches 5000

The ledger and the coordinators are real. A stand-in takes a lease and polls over its own connections as a
worker does, but reports its time as effort, finds nothing, and ends each job at once. Half of the searches
are on networks. A turn is the CPU time of one round of the coordinator's event loop, so that a busy machine
does not lengthen it. The takeover lasts from a kill until 99% of the stand-ins have the standby's orders.
"""

import asyncio
import contextlib
import itertools
import json
import logging
import multiprocessing
import os
import resource
import secrets
import signal
import socket
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import psutil
import uvloop

from benchmarks.mixes import Cluster, command
from rbfoundry import api
from rbfoundry.__main__ import main as rbfoundry
from rbfoundry.catalog.commands import GetChanges, Join
from rbfoundry.cluster import timing
from rbfoundry.cluster.clients import CatalogClient, CoordinatorClient
from rbfoundry.cluster.messages import JobReport, Lead, Orders, Poll, Polled, Work
from rbfoundry.coordinator.process import Coordinator
from rbfoundry.net.credentials import Credentials, Role
from rbfoundry.net.layout import Address, Layout
from rbfoundry.net.transport import Unreachable

EACH_PROCESS, ENGINEERS, LONGEST_MS = 500, 20, 1000
MODELS = [f"crash:{count}{kind}" for count in (1, 2, 3) for kind in ("", ",uniform")]
MODELS += ["byzantine:1", "byzantine:2", "byzantine:1,crash:1", "byzantine:1,crash:2", "crash:4", "crash:5"]
_processes = multiprocessing.get_context("spawn")


def questions(searches: int) -> Iterator[api.Question]:
    """Each network has eight origins, no two of them alike."""
    families = (some for count in (1, 2, 3, 4) for some in itertools.combinations(MODELS, count))
    asked = (api.Question(n, faults, 10_000, seconds=3600) for faults in families for n in range(12, 33))
    distinct = list({question.problem().id: question for question in asked}.values())[: searches // 2]
    yield from distinct
    for number in range(-((len(distinct) - searches) // 8)):
        pairs = itertools.combinations(range(8), 2)
        links = (
            f'{{ between = ["s{a}", "s{b}"], price = {number + 8 * a + b}, delay = 5 }}' for a, b in pairs
        )
        sites = "".join(f's{site} = ["n{site}"]\n' for site in range(8))
        network = f"lan = {{ price = 1, delay = 1 }}\nlinks = [{', '.join(links)}]\n[sites]\n{sites}"
        yield api.Question(faults=("byzantine:1",), network=network, seconds=3600)


def coordinate(number: int, layout: Layout, port: int, turns) -> None:
    """The product's coordinator, with a count of its turns by their milliseconds."""
    run = Coordinator.run

    def count(began: float) -> None:
        turns[min(int(1000 * ((now := time.thread_time()) - began)), LONGEST_MS)] += 1
        asyncio.get_running_loop().call_later(0.001, count, now)

    def counted(self: Coordinator, listener: socket.socket):
        count(time.thread_time())
        return run(self, listener)

    Coordinator.run = counted
    replicas, coordinators = (",".join(map(str, some)) for some in (layout.replicas, layout.coordinators))
    sys.argv[1:] = ["coordinator", str(number), f"--replicas={replicas}", f"--coordinators={coordinators}"]
    sys.argv += [f"--credentials={layout.credentials}", f"--web=127.0.0.1:{port}"]
    logging.disable(logging.INFO)
    rbfoundry()


async def stand_in(number: int, layout: Layout, credentials: Credentials, epochs, searching) -> None:
    catalog, coordinator = CatalogClient(layout, credentials), CoordinatorClient(layout, credentials)
    coordinator.connect()
    stamp = await catalog.submit(Join(f"stand-in-{number}", secrets.token_hex(8)))
    cluster = await catalog.query(GetChanges(None, leading=False))
    lead, orders, seen, policy = Lead(cluster.ledger, cluster.leader.epoch), Orders(), 0, ""
    takeover, told_at = asyncio.ensure_future(coordinator.await_takeover()), time.monotonic()
    while True:
        held = (orders.search.problem_id,) if orders.search else ()
        earlier, told_at = told_at, time.monotonic()
        work = dict.fromkeys(held, Work(api.Effort(0.0, told_at - earlier, 100, 1)))
        jobs = {order.job.id: JobReport(order.handed, done=True) for order in orders.jobs}
        poll = Poll(stamp, ("stand-in",), f"127.0.0.1:{number}", seen, policy, held, work, jobs, lead=lead)
        call = asyncio.ensure_future(coordinator.call(poll, Polled, timing.POLL))
        await asyncio.wait([call, takeover], return_when=asyncio.FIRST_COMPLETED)
        if takeover.done():
            takeover = asyncio.ensure_future(coordinator.await_takeover())
        if not call.cancel():
            with contextlib.suppress(Unreachable):
                if (polled := call.result()).fenced:
                    raise click.ClickException(f"stand-in {number} lost its lease")
                lead, seen, orders = Lead(lead.ledger, polled.epoch), polled.number, polled.orders or orders
                policy = polled.policy.digest if polled.policy else policy
                coordinator.workers = polled.workers or coordinator.workers
                epochs[number], searching[number] = seen >> 32, orders.search is not None


def stand_ins(numbers: range, layout: Layout, epochs, searching) -> None:
    async def run() -> None:
        credentials = Credentials(layout.credentials, Role.WORKER)
        async with asyncio.TaskGroup() as tasks:
            for number in numbers:
                tasks.create_task(stand_in(number, layout, credentials, epochs, searching))
                await asyncio.sleep(0.02)

    uvloop.run(run())


def seconds_until(holds: Callable[[], bool]) -> float:
    began = time.monotonic()
    while not holds():
        if time.monotonic() > began + 120:
            raise click.ClickException("the cluster did not get there in two minutes")
        time.sleep(0.02)
    return time.monotonic() - began


@contextlib.contextmanager
def phase(name: str, pid: int, turns) -> Iterator[None]:
    process, before, began = psutil.Process(pid), list(turns), time.monotonic()
    process.cpu_percent()
    yield
    lengths = [ms + 1 for ms, count in enumerate(list(turns)) for _ in range(count - before[ms])]
    click.echo(
        f"| {name} | {time.monotonic() - began:.1f} | {lengths[len(lengths) * 99 // 100]} | {lengths[-1]} "
        f"| {sum(ms > 20 for ms in lengths)} | {process.cpu_percent():.0f} "
        f"| {process.memory_info().rss >> 20} |"
    )


@click.command(help=__doc__)
@click.option("--workers", default=2000)
@click.option("--searches", default=5000)
@click.option("--seconds", default=20.0, help="Of steady work, before the takeover and after it.")
def main(workers: int, searches: int, seconds: float) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with contextlib.ExitStack() as stack:
        data = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        up = json.loads(command("up", "--data", data, "--port", 0, "--json", "--workers", 1, "--no-restart"))
        stack.callback(command, "down", "--data", data)
        for name in "coordinator-1", "coordinator-2", "worker-1":
            role = psutil.Process(int((data / "run" / f"{name}.pid").read_text()))
            role.kill()
            role.wait(10)
        addresses = (tuple(map(Address.parse, up[roles])) for roles in ("replicas", "coordinators"))
        layout = Layout(data / "credentials", *addresses)

        def start(target: Callable[..., None], *arguments: object) -> int:
            (process := _processes.Process(target=target, args=arguments)).start()
            stack.callback(process.kill)
            return process.pid

        turns = [_processes.RawArray("i", LONGEST_MS + 1) for _ in range(2)]
        ports = [int(address.rpartition(":")[2]) for address in up["addresses"]]
        pids = [start(coordinate, index + 1, layout, ports[index], turns[index]) for index in range(2)]
        clients = Cluster(up["addresses"], layout.credentials).clients(ENGINEERS)
        epochs, searching = _processes.RawArray("i", workers), _processes.RawArray("b", workers)
        for first in range(0, workers, EACH_PROCESS):
            start(stand_ins, range(first, min(first + EACH_PROCESS, workers)), layout, epochs, searching)
        seconds_until(lambda: all(epochs))
        active = [one.state for one in clients[0].status().coordinators].index("active")
        asked, epoch = list(questions(searches)), max(epochs)

        click.echo("| Phase | Seconds | p99 turn, ms | Longest, ms | Over 20 ms | CPU, % | MiB |")
        with phase("Requests arrive", pids[active], turns[active]), ThreadPoolExecutor(32) as pool:
            list(pool.map(lambda client, question: client.submit(question), itertools.cycle(clients), asked))
        with phase("Steady", pids[active], turns[active]):
            time.sleep(seconds)
        summary = f"{sum(searching)} of {workers} were on {clients[0].status().searches} searches"
        if max(epochs) != epoch:
            raise click.ClickException("the coordinator lost the lead with no fault")
        with phase("Takeover", pids[1 - active], turns[1 - active]):
            os.kill(pids[active], signal.SIGKILL)
            seconds_until(
                lambda: sum(itertools.compress(searching, (e > epoch for e in epochs))) >= 0.99 * workers
            )
        with phase("Afterwards", pids[1 - active], turns[1 - active]):
            time.sleep(seconds)
        click.echo(summary)


if __name__ == "__main__":
    main()
