"""How long engineers wait for a live-confirmed answer, with default options, from an empty ledger.

    python benchmarks/mixes.py                       every scenario, on local clusters in temporary folders
    python benchmarks/mixes.py burst mix             some of them
    python benchmarks/mixes.py mix --cluster https://HOST:PORT,... --credentials DIR

It uses only the command line and the documented client, so any release's Python can run this file. Afterwards
it has every distinct answer proved again, and counts those that were dearer than an earlier one. A request
with a budget that is known to be enough, and that gets no protocol, counts as an infinite wait.
"""

import asyncio
import contextlib
import json
import math
import multiprocessing
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, NamedTuple

import click

from rbfoundry import api
from rbfoundry.client import Client


class Kind(NamedTuple):
    """A set of fault models: its smallest group, its lower bound and its record at a size."""

    faults: tuple[str, ...]
    smallest: int
    bound: Callable[[int], int]
    record: Callable[[int], int]


def _settled(fault: str, each: int) -> Kind:
    return Kind((fault,), 7, lambda n: each * (n - 1), lambda n: each * (n - 1))


SETTLED = [_settled("crash:3", 4), _settled("byzantine:1", 3), _settled("crash:2", 3), _settled("crash:1", 2)]
# Beyond the sizes that have a record, it is the largest one's with listeners added.
OPEN = [
    Kind(("byzantine:2",), 7, lambda n: 5 * (n - 1), lambda n: max(5 * n, 40)),
    Kind(("byzantine:2", "crash:3"), 9, lambda n: 6 * (n - 1), lambda n: 76 + 6 * (n - 9)),
    Kind(("crash:3,uniform",), 7, lambda n: 4 * n + 8, lambda n: 4 * n + 8),
    Kind(("byzantine:1,crash:1",), 9, lambda n: 4 * (n - 1), lambda n: 4 * n),
]
# Nothing was tuned on these. No record is known, so twice the bound stands in for one.
UNSEEN = [
    Kind(("byzantine:3",), 10, lambda n: 7 * (n - 1), lambda n: 14 * (n - 1)),
    Kind(("byzantine:1,crash:1,uniform",), 7, lambda n: 4 * n, lambda n: 8 * n),
    Kind(("byzantine:1", "crash:2"), 7, lambda n: 4 * (n - 1), lambda n: 8 * (n - 1)),
    Kind(("crash:4",), 7, lambda n: 5 * (n - 1), lambda n: 5 * (n - 1)),
    Kind(("crash:2,uniform",), 7, lambda n: 3 * n + 3, lambda n: 3 * n + 3),
]
LARGEST, ENGINEERS = 16, 50
SHAPES, BURST = 50, 200
VISITS, FLOOD = 220, 100
HIT_PROCESSES, HIT_CONNECTIONS, HIT_SECONDS = 4, 16, 5.0


class Shape(NamedTuple):
    kind: Kind
    n: int

    def question(self, budget: int, **options: Any) -> api.Question:
        return api.Question(self.n, self.kind.faults, budget, **options)

    def loose(self, draw: random.Random) -> int:
        """From about what a committee of voters costs, up to all nodes writing to all twice."""
        committee = int(1.6 * self.kind.record(self.n))
        return draw.choice([committee, draw.randint(committee, max(committee, 2 * self.n**2))])

    def tight(self, draw: random.Random) -> int:
        """The optimum where one is easily found, and otherwise up to 8% over the record."""
        record = self.kind.record(self.n)
        return record if self.kind in SETTLED else draw.randint(record, int(1.08 * record))


class Wait(NamedTuple):
    shape: Shape
    group: str
    seconds: float
    request: api.Request

    @property
    def protocols(self) -> tuple[api.Found, ...]:
        return self.request.answer.protocols if self.request.answer else ()


def command(*words: object, codes: Sequence[int] = (0,)) -> str:
    line = [sys.executable, "-m", "rbfoundry", *map(str, words)]
    run = subprocess.run(line, capture_output=True, text=True, check=False)
    if run.returncode not in codes:
        raise click.ClickException(f"{words[0]} failed: {run.stderr or run.stdout}")
    return run.stdout


@dataclass
class Cluster:
    addresses: Sequence[str]
    credentials: Path
    pids: Path | None = None
    frozen: list[int] = field(default_factory=list)

    def clients(self, count: int, name: str = "engineer") -> list[Client]:
        ca_file = self.credentials / "authority.pem" if self.addresses[0].startswith("https") else None

        def one(number: int) -> Client:
            token = command("token", f"{name}-{number}", "--credentials", self.credentials)
            return Client(self.addresses, token, ca_file, patience=600)

        with ThreadPoolExecutor(8) as pool:
            return list(pool.map(one, range(count)))

    def strike(self, client: Client, draw: random.Random) -> None:
        """Freeze the leader, the active coordinator and a fifth of the workers, as a power loss would."""
        status = client.status()
        count = len(status.workers)
        names = [f"worker-{number}" for number in draw.sample(range(1, count + 1), count // 5)]
        names += [one.name for one in status.coordinators if one.state == "active"]
        names += [replica.name for replica in status.replicas if replica.leader]
        self.frozen = [int((self.pids / f"{name}.pid").read_text()) for name in names] if self.pids else []
        for pid in self.frozen:
            os.kill(pid, signal.SIGSTOP)


@dataclass
class Bench:
    seed: int
    samples: int
    seconds: float
    workers: int | None
    unseen: bool
    again: bool
    keep: Path | None
    remote: Cluster | None
    ledgers: list[list[Wait]] = field(default_factory=list)
    results: dict[str, Any] = field(default_factory=dict)

    @contextlib.contextmanager
    def cluster(self) -> Iterator[Cluster]:
        """The remote cluster, or a new one with an empty ledger and an untrained policy."""
        self.ledgers.append([])
        if self.remote:
            yield self.remote
            return
        with tempfile.TemporaryDirectory(dir=self.keep) as folder:
            data = tempfile.mkdtemp(dir=self.keep) if self.keep else folder
            sized = ["--workers", self.workers] if self.workers else []
            up = json.loads(command("up", "--data", data, "--port", 0, "--json", *sized))
            cluster = Cluster(up["addresses"], Path(data, "credentials"), Path(data, "run"))
            try:
                yield cluster
            finally:
                for pid in cluster.frozen:
                    os.kill(pid, signal.SIGCONT)
                command("down", "--data", data)

    def shapes(self, draw: random.Random) -> tuple[list[Shape], list[float]]:
        """With their odds: a few are far busier than the rest."""
        kinds = [*SETTLED, *OPEN, *(UNSEEN if self.unseen else ())]
        every = [Shape(kind, n) for kind in kinds for n in range(kind.smallest, LARGEST + 1)]
        return draw.sample(every, SHAPES), [1 / rank for rank in range(1, SHAPES + 1)]

    def ask(self, client: Client, shape: Shape, group: str, budget: int, **options: Any) -> Wait:
        started = time.perf_counter()
        request = client.search(shape.question(budget, **options))
        wait = Wait(shape, group, time.perf_counter() - started, request)
        if group == "loose" and not wait.protocols:
            wait = wait._replace(seconds=math.inf)
        self.ledgers[-1].append(wait)
        return wait

    def report(self, name: str, waits: Sequence[Wait]) -> None:
        if not waits:
            return
        ordered = sorted(waits, key=lambda wait: wait.seconds)
        figures = {f"p{p}": ordered[math.ceil(len(ordered) * p / 100) - 1].seconds for p in (50, 90, 99, 100)}
        costs = sorted(
            (w.protocols[0].messages / w.shape.kind.record(w.shape.n), _named(w))
            for w in waits
            if w.protocols
        )
        over = f"; over the record by {costs[len(costs) // 2][0] - 1:.1%} in the median" if costs else ""
        over += f", {costs[-1][0] - 1:.1%} at most ({costs[-1][1]})" if costs else ""
        shown = " ".join(f"{figure}={value:.3g}" for figure, value in figures.items())
        click.echo(f"{name}: {shown} s of {len(waits)} (slowest {_named(ordered[-1])}){over}")
        self.results[name] = figures | {
            "waits": [
                (_named(w), w.group, w.seconds, w.protocols[0].messages if w.protocols else None)
                for w in waits
            ]
        }


def _named(wait: Wait) -> str:
    return f"n={wait.shape.n} {'+'.join(wait.shape.kind.faults)} {wait.request.question.budget}"


def first_time(
    bench: Bench,
    name: str,
    kinds: Sequence[Kind],
    budget: Callable[[Shape, random.Random], int] = Shape.loose,
    **options: Any,
) -> None:
    """Each request meets an idle cluster that has never heard of its fault models."""
    draw, waits = random.Random(f"{bench.seed}/{name}"), list[Wait]()
    while len(waits) < bench.samples:
        with bench.cluster() as cluster:
            (client,) = cluster.clients(1)
            # A protocol for several models also serves each of them, so those come last.
            for kind in sorted(draw.sample(kinds, len(kinds)), key=lambda kind: len(kind.faults)):
                shape = Shape(kind, draw.randint(kind.smallest, LARGEST))
                time.sleep(0.3)
                waits.append(bench.ask(client, shape, "loose", budget(shape, draw), **options))
    bench.report(name, waits)


def burst(bench: Bench, alone: int = 0) -> None:
    """All at once, with every shape asked for. So many of the dearest are then asked for `alone`."""
    draw = random.Random(f"{bench.seed}/burst")
    shapes, odds = bench.shapes(draw)
    asked = shapes + draw.choices(shapes, odds, k=BURST - SHAPES)
    draw.shuffle(asked)
    with bench.cluster() as cluster, ThreadPoolExecutor(BURST) as pool:
        clients = cluster.clients(ENGINEERS)
        calls = [
            pool.submit(bench.ask, draw.choice(clients), shape, "loose", shape.loose(draw)) for shape in asked
        ]
        bench.report("burst", waits := [call.result() for call in calls])
    costs = {wait.shape: wait.protocols[0].messages for wait in waits if wait.protocols}
    for shape in sorted(costs, key=lambda shape: -costs[shape] / shape.kind.record(shape.n))[:alone]:
        with bench.cluster() as cluster:
            wait = bench.ask(cluster.clients(1)[0], shape, "loose", shape.loose(draw))
        click.echo(
            f"{_named(wait)}: {costs[shape]} messages in the burst, {wait.protocols[0].messages} alone"
        )


def mix(bench: Bench, name: str = "mix") -> None:
    """Engineers come most thickly halfway through. A third of them walk the budget, and one script floods."""
    draw = random.Random(f"{bench.seed}/mix")
    shapes, odds = bench.shapes(draw)

    def visit(client: Client, shape: Shape, own: random.Random) -> None:
        wait = bench.ask(client, shape, "loose", shape.loose(own))
        if own.random() < 1 / 3 and wait.protocols:
            budget = wait.protocols[0].messages
            for _ in range(own.randint(1, 4)):  # Down while it works, and up when it does not.
                time.sleep(own.uniform(0.2, 1))
                budget += own.randint(1, 6) * (-1 if wait.protocols else 1)
                wait = bench.ask(client, shape, "walked", budget)

    def hopeless(shape: Shape) -> int:
        """Ruled out by a theorem, or below the record."""
        return draw.randint(int(0.8 * shape.kind.bound(shape.n)), int(0.9 * shape.kind.record(shape.n)))

    with bench.cluster() as cluster, ThreadPoolExecutor(VISITS + FLOOD + 1) as pool:
        script, *clients = cluster.clients(ENGINEERS + 1)
        events: list[tuple[float, Callable[..., object], tuple[Any, ...]]] = [
            (draw.triangular(0, 1), visit, (draw.choice(clients), shape, random.Random(draw.random())))
            for shape in draw.choices(shapes, odds, k=VISITS)
        ]
        events += [
            (draw.uniform(0.3, 0.35), bench.ask, (script, shape, "flood", hopeless(shape)))
            for shape in draw.choices(shapes, k=FLOOD)
        ]
        if name == "faults":
            events.append((0.5, cluster.strike, (script, draw)))
        click.echo(
            f"{name}: starts now, and peaks at {time.time() + bench.seconds / 2:.1f} in Unix time", err=True
        )
        started, calls = time.perf_counter(), []
        for share, work, arguments in sorted(events, key=lambda event: event[0]):
            time.sleep(max(0, started + share * bench.seconds - time.perf_counter()))
            calls.append(pool.submit(work, *arguments))
        for call in calls:
            call.result()
        waits = list(bench.ledgers[-1])
        missed = [
            wait for wait in waits if wait.request.answer and wait.request.answer.outcome == "none-found"
        ]
        again = [
            bench.ask(script, wait.shape, "again", wait.request.question.budget)
            for wait in missed[:20]
            if bench.again
        ]
    bench.report(f"{name}, loose", [wait for wait in waits if wait.group == "loose"])
    bench.report(f"{name}, with a protocol", [wait for wait in waits if wait.protocols])
    bench.report(f"{name}, all", waits)
    bench.report(f"{name}, an open budget again", [wait for wait in again if not wait.protocols])
    bench.report(f"{name}, one that has been met since", [wait for wait in again if wait.protocols])


def hits(bench: Bench) -> None:
    """Requests that the ledger answers, sent to one coordinator as fast as it answers."""
    draw = random.Random(f"{bench.seed}/hits")
    shapes = [Shape(kind, n) for kind in SETTLED for n in (7, 10, 12, 16)]
    with bench.cluster() as cluster, ThreadPoolExecutor(len(shapes)) as pool:
        (client,) = cluster.clients(1)
        list(pool.map(lambda shape: bench.ask(client, shape, "loose", 400), shapes))
        bodies = [
            json.dumps({"n": shape.n, "faults": shape.kind.faults, "budget": 400, "seconds": 0}).encode()
            for shape in draw.choices(shapes, [1 / rank for rank in range(1, len(shapes) + 1)], k=1000)
        ]
        quiet_until = time.monotonic() + 30
        while time.monotonic() < quiet_until:  # Until the protocols have been resized to every size.
            time.sleep(2)
            if all(worker.doing == "idle" for worker in client.status().workers):
                break
        with multiprocessing.get_context("spawn").Pool(HIT_PROCESSES) as senders:
            parts = senders.starmap(send_hits, [(cluster.addresses[0], client.token, bodies)] * HIT_PROCESSES)
    waits = sorted(wait for part in parts for wait in part)
    figures = {"rate": len(waits) / HIT_SECONDS} | {f"p{p}": waits[len(waits) * p // 100] for p in (50, 99)}
    bench.results["hits"] = figures
    click.echo(f"hits: {figures['rate']:.0f} a second, p50={figures['p50']:.4f} p99={figures['p99']:.4f} s")


def send_hits(address: str, token: str, bodies: Sequence[bytes]) -> list[float]:
    """The client takes more CPU for a call than the coordinator does, so this writes HTTP itself."""
    address = address.removeprefix("http://")
    host, _, port = address.rpartition(":")
    head = f"POST /api/v1/requests?wait=5 HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {token}\r\n"
    waits, end = [], time.perf_counter() + HIT_SECONDS

    async def send() -> None:
        reader, writer = await asyncio.open_connection(host, int(port), limit=1 << 20)
        while (started := time.perf_counter()) < end:
            body = random.choice(bodies)
            writer.write(f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body)
            length = re.search(rb"(?i)content-length: *(\d+)", await reader.readuntil(b"\r\n\r\n"))
            if not length or b'"outcome":"found"' not in await reader.readexactly(int(length[1])):
                raise click.ClickException("the ledger did not answer with a protocol")
            waits.append(time.perf_counter() - started)
        writer.close()

    async def main() -> None:
        await asyncio.gather(*(send() for _ in range(HIT_CONNECTIONS)))

    asyncio.run(main())
    return waits


def check_answers(ledgers: Sequence[Sequence[Wait]]) -> str:
    """Prove each distinct protocol again, outside the cluster, and compare each answer with earlier ones."""
    claims: dict[tuple[int, str], dict[str, tuple[str, int, int]]] = defaultdict(dict)
    dearer = unconfirmed = 0
    for waits in ledgers:
        cheapest: dict[Shape, int] = {}
        for wait in sorted(waits, key=lambda wait: wait.request.finished or 0):
            question, best = wait.request.question, cheapest.get(wait.shape, api.MAX_BUDGET)
            if any(found.messages > question.budget for found in wait.protocols):
                raise click.ClickException(f"an answer is over its budget: {_named(wait)}")
            for found in wait.protocols:
                for proof in found.proofs:
                    claims[question.n, proof.fault][found.source] = proof.key, found.messages, proof.steps
            dearer += best < (wait.protocols[0].messages if wait.protocols else question.budget + 1)
            if wait.protocols:
                cheapest[wait.shape] = min(best, wait.protocols[0].messages)
                runs = [proof.live and proof.live.outcome for proof in wait.protocols[0].proofs]
                unconfirmed += not question.first and set(runs) != {"confirmed"}

    def prove(group: tuple[int, str]) -> None:
        with tempfile.TemporaryDirectory() as folder:
            files = [Path(folder, f"{number}.rbp") for number in range(len(claims[group]))]
            for file, source in zip(files, claims[group], strict=True):
                file.write_text(source)
            lines = command("check", *files, "--n", group[0], "--fault", group[1], "--json").splitlines()
        if [(v["key"], v["messages"], v["steps"]) for v in map(json.loads, lines)] != list(
            claims[group].values()
        ):
            raise click.ClickException(f"a wrong key or cost at n={group[0]} under {group[1]}")

    with ThreadPoolExecutor(os.cpu_count()) as pool:
        list(pool.map(prove, claims))
    return (
        f"checked: {sum(map(len, ledgers))} answers, {sum(map(len, claims.values()))} distinct proofs, all "
        f"right; {dearer} dearer than an earlier answer, {unconfirmed} without a confirmed live run"
    )


SCENARIOS: dict[str, Callable[[Bench], None]] = {
    "settled": lambda bench: first_time(bench, "settled", SETTLED),
    "open": lambda bench: first_time(bench, "open", UNSEEN if bench.unseen else OPEN),
    "tight": lambda bench: first_time(bench, "tight", [*SETTLED[:2], *OPEN], Shape.tight),
    "first": lambda bench: first_time(bench, "first", [*SETTLED, OPEN[0]], first=True),
    "burst": burst,
    "burst-prices": lambda bench: burst(bench, alone=3),
    "mix": mix,
    "faults": lambda bench: mix(bench, "faults"),
    "hits": hits,
}
REMOTE = ("burst", "mix")


@click.command(help=__doc__)
@click.argument("scenarios", nargs=-1, type=click.Choice(list(SCENARIOS)))
@click.option("--seed", default=1, help="Draws the requests. The searches themselves are never seeded.")
@click.option("--samples", default=20, help="Requests for settled, open, tight and first.")
@click.option("--seconds", default=40.0, help="Over which a mix's engineers arrive.")
@click.option("--workers", type=int, help="The local clusters' size.  [default: one a core]")
@click.option("--unseen", is_flag=True, help="Add fault models that nothing was tuned on.")
@click.option("--again/--no-again", default=True, help="After a mix, repeat 20 requests that found nothing.")
@click.option("--cluster", help="A running cluster with an empty ledger, for burst or mix.")
@click.option("--credentials", type=click.Path(path_type=Path, exists=True), help="Its credentials folder.")
@click.option(
    "--keep", type=click.Path(path_type=Path, exists=True), help="Leave the clusters' folders in here."
)
@click.option("--out", type=click.Path(path_type=Path), help="Write every wait here, as JSON.")
def main(
    scenarios: tuple[str, ...],
    cluster: str | None,
    credentials: Path | None,
    out: Path | None,
    **settings: Any,
) -> None:
    if cluster and not (credentials and len(scenarios) == 1 and scenarios[0] in REMOTE):
        raise click.UsageError(f"--cluster needs --credentials, and one of {', '.join(REMOTE)}")
    bench = Bench(
        remote=Cluster(cluster.split(","), credentials) if cluster and credentials else None, **settings
    )
    for name in scenarios or SCENARIOS:
        SCENARIOS[name](bench)
    if out:
        out.write_text(json.dumps(bench.results))
    click.echo(check_answers(bench.ledgers))


if __name__ == "__main__":
    main()
