"""How long engineers wait for a proven, re-checked and saved protocol. Every answer is checked afterwards.

    python benchmarks/waits.py                  every scenario, on local clusters in temporary folders
    python benchmarks/waits.py cold idle        some of them
    python benchmarks/waits.py load rate --cluster HOST:PORT --credentials DIR      on a running cluster

It uses the command line and the Python client alone, so the same file can time any commit. A solvable request
that gets no protocol counts as an infinite wait.
"""

import contextlib
import json
import math
import os
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import click
import msgspec
import psutil

from rbfoundry import api
from rbfoundry.client import Client
from rbfoundry.language.cost import floodable
from rbfoundry.language.parse import parse
from rbfoundry.language.theorems import impossible_together
from rbfoundry.net.tokens import Tokens
from rbfoundry.proof.prove import prove

MAIN_JOBS = ((7, "byzantine:2", 90), (16, "byzantine:2", 240), (16, "crash:3", 100))
TIGHT_BUDGETS: dict[str, Callable[[int], int]] = {
    "byzantine:2": lambda n: 6 * (n + 4),
    "crash:3": lambda n: 4 * (n - 1),
    "byzantine:1": lambda n: 3 * (n - 1),
    "crash:2": lambda n: 3 * (n - 1),
    "crash:1": lambda n: 2 * (n - 1),
}
SIZES = range(7, 17)
LARGER_SIZES = (20, 24)
# Budgets by group size, 10% above the cheapest protocol that one 10 s search on three workers found.
UNTUNED_BUDGETS: dict[tuple[str, ...], dict[int, int]] = {
    ("crash:4",): {7: 33, 9: 44, 12: 60, 16: 82},
    ("byzantine:3",): {12: 161, 16: 189},
    ("crash:2,uniform",): {7: 26, 9: 33, 12: 42, 16: 56},
    ("byzantine:1,crash:1",): {7: 36, 9: 47, 12: 59, 16: 78},
    ("crash:3", "byzantine:2"): {9: 106, 12: 116, 16: 155},
}
REQUESTS, ENGINEERS, HOPELESS = 200, 50, 20
HITS, FRONTS = 500, 10


@dataclass
class Cluster:
    addresses: Sequence[str]
    credentials: Path
    ca_file: str | None
    pids: Path | None = None

    def client(self, engineer: str = "benchmark") -> Client:
        return Client(self.addresses, Tokens(self.credentials).issue(api.Engineer(engineer)), self.ca_file)

    def pid(self, process: str) -> int:
        if self.pids is None:
            raise click.UsageError("only a local cluster's processes can be reached")
        return int((self.pids / f"{process}.pid").read_text())


Strikes = Callable[[Cluster, float, threading.Event], None]


@dataclass
class Bench:
    """`limit` is how long a request may search before it counts as unanswered."""

    seed: int
    samples: int
    workers: int | None
    limit: float
    rate_seconds: float
    remote: Cluster | None
    answers: list[tuple[api.Question, api.Found]] = field(default_factory=list)
    results: dict[str, Any] = field(default_factory=dict)
    until_logged: list[float] = field(default_factory=list)

    def command(self, *words: object) -> subprocess.CompletedProcess[str]:
        sized = ["--workers", self.workers] if self.workers is not None and words[0] != "down" else []
        line = [sys.executable, "-m", "rbfoundry", *map(str, [*words, *sized])]
        return subprocess.run(line, capture_output=True, text=True, check=False)

    @contextlib.contextmanager
    def cluster(self) -> Iterator[Cluster]:
        """The remote cluster, or a new one with an empty ledger and an untrained policy."""
        if self.remote:
            yield self.remote
            return
        with tempfile.TemporaryDirectory() as data:
            try:
                up = self.command("up", "--data", data, "--port", 0, "--json")
                if up.returncode:
                    raise click.ClickException(f"up failed: {up.stderr}")
                time.sleep(0.3)  # Idle, not still starting.
                yield Cluster(
                    json.loads(up.stdout)["addresses"], Path(data, "credentials"), None, Path(data, "run")
                )
            finally:
                self.command("down", "--data", data)

    def tight(self, count: int, salt: str) -> list[api.Question]:
        """The fault models in turn, each at group sizes drawn without repeats."""
        draw = random.Random(f"{self.seed}/{salt}")
        sizes = {fault: draw.sample(SIZES, len(SIZES)) for fault in TIGHT_BUDGETS}
        shapes = [
            (fault, sizes[fault][turn % len(SIZES)]) for turn in range(count) for fault in TIGHT_BUDGETS
        ]
        return [
            api.Question(n, (fault,), TIGHT_BUDGETS[fault](n), first=True, seconds=self.limit)
            for fault, n in shapes[:count]
        ]

    def hopeless(self, count: int) -> list[api.Question]:
        """Far below any known protocol, but ruled out by no theorem that the product knows."""
        draw, questions = random.Random(f"{self.seed}/hopeless"), []
        while len(questions) < count:
            fault, n = draw.choice(["byzantine:2", "crash:3", "crash:3,uniform"]), draw.choice(SIZES)
            tight = TIGHT_BUDGETS[fault.removesuffix(",uniform")](n)
            question = api.Question(
                n, (fault,), int(tight * draw.uniform(0.55, 0.7)), first=True, seconds=3600
            )
            if not impossible_together(question.models(), question.budget, None):
                questions.append(question)
        return questions

    def timed_command(self, question: api.Question, *options: object) -> tuple[float, list[api.Found]]:
        """The wall time of `rbfoundry search` on an empty folder, start-up and shutdown included."""
        faults = [f"--fault={fault}" for fault in question.faults]
        shape = "--n", question.n, *faults, "--budget", question.budget
        with tempfile.TemporaryDirectory() as data:
            started = time.perf_counter()
            run = self.command("search", *shape, "--data", data, "--json", *options)
            wait = time.perf_counter() - started
        if run.returncode not in (0, 20):
            raise click.ClickException(f"search failed with {run.returncode}: {run.stderr}")
        protocols = msgspec.convert(json.loads(run.stdout)["protocols"], list[api.Found])
        self.answers += [(question, protocol) for protocol in protocols]
        return wait if protocols else math.inf, protocols

    def timed_call(self, client: Client, question: api.Question) -> float:
        sent, started = time.time(), time.perf_counter()
        request = client.search(question)
        wait = time.perf_counter() - started
        self.until_logged.append(request.submitted - sent)
        protocols = request.answer.protocols if request.answer else ()
        self.answers += [(question, protocol) for protocol in protocols]
        return wait if protocols else math.inf

    def require_saved(self, client: Client, since: int) -> None:
        for key in {protocol.key for _, protocol in self.answers[since:]}:
            if (standing := client.show(key).standing) != "verified":
                raise click.ClickException(f"{key} was handed out, but the ledger calls it {standing}")

    def report(
        self, name: str, waits: Sequence[float], questions: Sequence[api.Question], **more: float
    ) -> None:
        ordered, worst = sorted(waits), questions[waits.index(max(waits))]
        figures = {f"p{p}": ordered[math.ceil(len(ordered) * p / 100) - 1] for p in (50, 90, 99)} | more
        self.results[name] = figures | {"waits": list(waits)}
        shown = " ".join(f"{figure}={value:.4g}" for figure, value in figures.items())
        click.echo(f"{name}: {shown} (s; {len(waits)} requests; worst n={worst.n} {worst.faults[0]})")


def main_jobs(bench: Bench) -> None:
    """The default command from an empty folder: find, prove, save and live-confirm."""
    for n, fault, budget in MAIN_JOBS:
        wait, protocols = bench.timed_command(api.Question(n, (fault,), budget))
        live = protocols[0].proofs[0].live if protocols else None
        outcome = live.outcome if live else "not run"
        front = " ".join(f"{protocol.messages}@{protocol.steps}" for protocol in protocols)
        bench.results[f"main n={n} {fault}"] = {"wait": wait, "front": front, "live": outcome}
        click.echo(f"main n={n} {fault} budget {budget}: {wait:.1f} s, front {front}, live {outcome}")


def cold(bench: Bench) -> None:
    questions = bench.tight(bench.samples, "cold")
    waits = [bench.timed_command(question, "--first", "--time", bench.limit)[0] for question in questions]
    bench.report("cold", waits, questions)


def untuned(bench: Bench) -> None:
    """As `cold`, on sizes and fault models that the search was not tuned for, the slowest first."""
    questions = [
        api.Question(n, (fault,), budget(n)) for n in LARGER_SIZES for fault, budget in TIGHT_BUDGETS.items()
    ] + [
        api.Question(n, faults, budget)
        for faults, budgets in UNTUNED_BUDGETS.items()
        for n, budget in budgets.items()
    ]
    waits = {
        f"n={q.n} {'+'.join(q.faults)} {q.budget}": bench.timed_command(q, "--first", "--time", bench.limit)[
            0
        ]
        for q in questions
    }
    bench.results["untuned"] = waits
    for shape in sorted(waits, key=waits.__getitem__, reverse=True):
        click.echo(f"{shape}: {waits[shape]:.2f} s")


def idle(bench: Bench) -> None:
    questions, waits = bench.tight(bench.samples, "idle"), []
    for question in questions:
        with bench.cluster() as cluster, cluster.client() as client:
            since = len(bench.answers)
            waits.append(bench.timed_call(client, question))
            bench.require_saved(client, since)
    bench.report("idle", waits, questions)


def hits(bench: Bench) -> None:
    """Requests that the ledger can answer, with budgets that it has not seen."""
    with bench.cluster() as cluster, cluster.client() as client:
        status = client.status()
        if cluster.pids:
            sizes = [
                psutil.Process(cluster.pid(f"worker-{i + 1}")).memory_info().rss
                for i in range(len(status.workers))
            ]
            bench.results["idle worker MB"] = max(sizes) / 1e6
            click.echo(f"idle worker: {max(sizes) / 1e6:.0f} MB resident")
        shapes = [
            q for q in bench.tight(len(TIGHT_BUDGETS), "hits") if bench.timed_call(client, q) < math.inf
        ]
        draw = random.Random(bench.seed)
        questions = [
            msgspec.structs.replace(shape, budget=shape.budget + draw.randrange(100))
            for shape in draw.choices(shapes, k=HITS)
        ]
        bench.report("hits", [bench.timed_call(client, question) for question in questions], questions)


def load(bench: Bench, name: str = "load", strikes: Strikes | None = None) -> None:
    """All the requests at once: a few shapes far busier than the rest, and a tenth hopeless."""
    draw = random.Random(f"{bench.seed}/load")
    shapes = bench.tight(len(TIGHT_BUDGETS) * len(SIZES), "load")
    solvable = draw.choices(shapes, [1 / rank for rank in range(1, len(shapes) + 1)], k=REQUESTS - HOPELESS)
    with bench.cluster() as cluster, contextlib.ExitStack() as stack:
        clients = [stack.enter_context(cluster.client(f"engineer-{number}")) for number in range(ENGINEERS)]
        since, over = len(bench.answers), threading.Event()
        pool = stack.enter_context(ThreadPoolExecutor(REQUESTS))
        stack.callback(over.set)
        for question in bench.hopeless(HOPELESS):
            client = draw.choice(clients)
            stack.callback(client.cancel, client.submit(question).id)
        meter = Meter(clients[0])
        striking = pool.submit(strikes, cluster, draw.random(), over) if strikes else None
        waits = list(pool.map(bench.timed_call, [draw.choice(clients) for _ in solvable], solvable))
        over.set()
        if striking:
            striking.result()
        reached = statistics.median(bench.until_logged[-len(waits) :])
        bench.report(name, waits, solvable, p50_to_ledger=reached, **meter.rates())
        bench.require_saved(clients[0], since)


def strike(cluster: Cluster, seed: float, over: threading.Event) -> None:
    """Freeze the active coordinator, kill the leading replica, and kill an eighth of the workers a second."""
    with cluster.client() as client:
        status = client.status()
    frozen = cluster.pid(next(one.name for one in status.coordinators if one.state == "active"))
    workers, draw = range(1, len(status.workers) + 1), random.Random(seed)
    os.kill(frozen, signal.SIGSTOP)
    try:
        os.kill(
            cluster.pid(next(replica.name for replica in status.replicas if replica.leader)), signal.SIGKILL
        )
        while not over.is_set():
            for number in draw.sample(workers, max(1, len(workers) // 8)):
                with contextlib.suppress(ProcessLookupError, ValueError):  # It is being started again.
                    os.kill(cluster.pid(f"worker-{number}"), signal.SIGKILL)
            over.wait(1.0)
    finally:
        os.kill(frozen, signal.SIGCONT)


def pause(cluster: Cluster, seed: float, over: threading.Event) -> None:
    """Freeze the active coordinator, the leading replica and a quarter of the workers, to the end."""
    with cluster.client() as client:
        status = client.status()
    numbers = random.Random(seed).sample(range(1, len(status.workers) + 1), len(status.workers) // 4)
    names = [f"worker-{number}" for number in numbers]
    names += [one.name for one in status.coordinators if one.state == "active"]
    names += [replica.name for replica in status.replicas if replica.leader]
    with contextlib.ExitStack() as thaw:
        for pid in map(cluster.pid, names):
            os.kill(pid, signal.SIGSTOP)
            thaw.callback(os.kill, pid, signal.SIGCONT)
        over.wait()


def crowded(bench: Bench) -> None:
    """One tight request after another, beside hopeless ones, an endless sharded check and the live runs."""
    first, *questions = bench.tight(bench.samples + 1, "crowded")
    with bench.cluster() as cluster, cluster.client() as client, cluster.client("other") as other:
        source = client.search(first).front[0].source
        endless = api.CheckQuestion(source, first.n, first.faults[0], reduce="none", shards=4096)
        check = other.submit_check(endless, wait=2.0)
        hopeless = [other.submit(question) for question in bench.hopeless(HOPELESS)]
        waits = []
        for question in questions:
            if other.check(check.id).state == "done":  # It has run out of memory.
                check = other.submit_check(endless)
            time.sleep(0.25)
            waits.append(bench.timed_call(client, question))
        other.cancel_check(check.id)
        for request in hopeless:
            other.cancel(request.id)
        bench.report("crowded", waits, questions, live_runs=Meter(client).before.live_runs)


class Meter:
    """The ledger's own counts of distinct verdicts, and of checks that repeated a key."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self.before, self._started = self._counts(), time.perf_counter()

    def _counts(self) -> api.Counts:
        while (counts := self._client.status().counts) is None:
            time.sleep(0.1)
        return counts

    def rates(self) -> dict[str, float]:
        after, seconds = self._counts(), time.perf_counter() - self._started
        saved, repeated = after.verdicts - self.before.verdicts, after.repeated - self.before.repeated
        return {
            "verdicts_a_minute": 60 * saved / seconds,
            "repeat_percent": 100 * repeated / max(1, saved + repeated),
        }


def rate(bench: Bench, probe: bool = False) -> None:
    """Verdicts saved while ten tight requests search for their fronts. `probe` times others meanwhile."""
    shapes = bench.tight(len(TIGHT_BUDGETS) * len(SIZES), "rate")
    with bench.cluster() as cluster, cluster.client() as client:
        meter, end = Meter(client), time.perf_counter() + bench.rate_seconds
        questions = [
            msgspec.structs.replace(question, first=False, seconds=bench.rate_seconds)
            for question in shapes[:FRONTS]
        ]
        ids = [client.submit(question).id for question in questions]
        probes, waits = shapes[FRONTS:] if probe else [], []
        for turn, question in enumerate(probes):
            time.sleep(max(0, end - bench.rate_seconds * (1 - turn / len(probes)) - time.perf_counter()))
            waits.append(bench.timed_call(client, question))
        time.sleep(max(0, end - time.perf_counter()))
        figures = meter.rates()
        requests = [client.request(request_id) for request_id in ids]
        figures["candidates_a_second"] = (
            sum(request.effort.proposed for request in requests) / bench.rate_seconds
        )
        for request in requests:
            bench.answers += [(request.question, protocol) for protocol in request.front]
            client.cancel(request.id)
        status = client.status()
    figures |= {
        "workers": len(status.workers),
        "learner_behind": status.learner.behind if status.learner else 0,
    }
    if probe:
        bench.report("busy", waits, probes, **figures)
    else:
        bench.results["rate"] = figures
        click.echo(f"rate: {' '.join(f'{name}={value:.1f}' for name, value in figures.items())}")


def check_answers(answers: Sequence[tuple[api.Question, api.Found]]) -> int:
    """Prove each distinct answer again, outside the cluster. Returns how many there were."""
    for question, found in answers:
        if found.messages > question.budget:
            raise click.ClickException(
                f"{found.key} costs {found.messages}, over the budget of {question.budget}"
            )
    distinct = {
        (q.models(), f.source, tuple(proof.key for proof in f.proofs), f.key, f.messages, f.steps)
        for q, f in answers
    }
    for models, source, keys, key, messages, steps in distinct:
        verdicts = [prove(source, model) for model in models]
        right = (
            all(verdict.outcome == "verified" for verdict in verdicts)
            and tuple(verdict.key for verdict in verdicts) == keys
            and key == keys[0]
            and messages == max(verdict.messages for verdict in verdicts)
            and steps == max(verdict.steps for verdict in verdicts)
        )
        if not right or any(floodable(parse(source, model), model) for model in models):
            raise click.ClickException(f"a wrong answer under {models[0].fault}:\n{source}")
    return len(distinct)


SCENARIOS: dict[str, Callable[[Bench], None]] = {
    "main": main_jobs,
    "cold": cold,
    "untuned": untuned,
    "idle": idle,
    "hits": hits,
    "load": load,
    "faults": lambda bench: load(bench, "faults", strike),
    "pauses": lambda bench: load(bench, "pauses", pause),
    "crowded": crowded,
    "rate": rate,
    "busy": lambda bench: rate(bench, probe=True),
}
LOCAL_ONLY = ("main", "cold", "untuned", "faults", "pauses")


@click.command(help=__doc__)
@click.argument("scenarios", nargs=-1, type=click.Choice(list(SCENARIOS)))
@click.option("--seed", default=1, help="Draws the requests. The searches themselves are never seeded.")
@click.option("--samples", default=20, help="Requests for cold and for idle.")
@click.option("--workers", type=int, help="The local clusters' size.  [default: one a core]")
@click.option("--limit", default=120.0, help="Seconds after which a request counts as unanswered.")
@click.option("--rate-seconds", default=20.0)
@click.option("--cluster", help="A running cluster's addresses. Its ledger is not emptied between requests.")
@click.option("--credentials", type=click.Path(path_type=Path, exists=True), help="Its credentials folder.")
@click.option("--out", type=click.Path(path_type=Path), help="Write every wait here, as JSON.")
def main(
    scenarios: tuple[str, ...],
    cluster: str | None,
    credentials: Path | None,
    out: Path | None,
    **settings: Any,
) -> None:
    remote = None
    if cluster:
        if credentials is None or set(scenarios) & set(LOCAL_ONLY):
            raise click.UsageError(f"--cluster needs --credentials, and cannot run {', '.join(LOCAL_ONLY)}")
        ca_file = str(credentials / "authority.pem") if cluster.startswith("https") else None
        remote = Cluster(cluster.split(","), credentials, ca_file)
    bench = Bench(remote=remote, **settings)
    for name in scenarios or [name for name in SCENARIOS if not (remote and name in LOCAL_ONLY)]:
        SCENARIOS[name](bench)
    click.echo(f"checked: {len(bench.answers)} answers, {check_answers(bench.answers)} distinct, all right")
    if out:
        out.write_text(json.dumps(bench.results))


if __name__ == "__main__":
    main()
