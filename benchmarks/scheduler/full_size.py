"""A full-size study on one machine: real replicas, coordinators and clients, and 500 stand-in workers.

    python -m benchmarks.scheduler.full_size recording.pickle
    python -m benchmarks.scheduler.full_size recording.pickle --burst 49000 --fsync 33

Fifty engineers each send a batch of requests on networks, with a few common designs and many rare ones.
Another asks one question every 3 s, on a design that nobody else has. Every answer is compared with the
recording. The limit is the stand-ins' computing, spread evenly over them.
"""

import itertools
import json
import multiprocessing
import os
import resource
import shutil
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from random import Random

import click
import psutil

from benchmarks.mixes import Cluster, command
from benchmarks.scheduler.recording import Recording, plan_in, recording
from benchmarks.scheduler.replayed_fleet import a_live_report, renamed, stand_ins
from benchmarks.scheduler.stand_ins import MODELS, seconds_until
from rbfoundry import api
from rbfoundry.catalog.records import Prepared, decode
from rbfoundry.client import Client
from rbfoundry.net.layout import Address, Layout
from testbed.recorders.cluster.rig import DISK_SHIM

DESIGNS, KEPT_FOR_SINGLES, SKEW = 1800, 60, 0.8
ENGINEERS, CLIENT_PROCESSES, EACH_PROCESS = 50, 5, 100
ALONE, EVERY_SECONDS = 3, 3.0
REAL_WORKERS = 4
_processes = multiprocessing.get_context("spawn")

Asked = tuple[api.Question, dict[str, int]]
"""With the price that each origin must get."""


def asked(made: Recording, design: api.Question, group: int) -> Asked:
    origins = decode(made.prepared[design.network, None].result, Prepared).origins.each
    prices = (plan_in(made.plans[one.problem_id, None])[0].costs[0] for one in origins)
    return renamed(design, group), {f"group{group}_{o.name}": p for o, p in zip(origins, prices, strict=True)}


def require_right(request: api.Request | None, prices: dict[str, int]) -> None:
    plans = request.plans if request and request.state == "done" else ()
    if {plan.ranks[0]: plan.price for plan in plans} != prices or not all(plan.proof.live for plan in plans):
        raise click.ClickException(f"a wrong answer: {request!r:.2000}")


def send_batches(addresses: list[str], batches: list[tuple[str, list[Asked]]], at: float) -> list[tuple]:
    """Each of its engineers has a token and a thread. Returns each request's saving, closing and arrival."""

    def send(token: str, batch: list[Asked]) -> Iterator[tuple[float, float, float]]:
        client = Client(addresses, token, patience=600)
        time.sleep(max(0, at - time.time()))
        for answer in client.batch([question for question, _ in batch]):
            require_right(answer.request, batch[answer.index][1])
            yield answer.request.submitted - at, answer.request.finished - at, time.time() - at

    with ThreadPoolExecutor(len(batches)) as pool:
        return [one for some in pool.map(lambda batch: list(send(*batch)), batches) for one in some]


def ask_alone(client: Client, question: api.Question, prices: dict[str, int]) -> float:
    began = time.monotonic()
    require_right(client.search(question), prices)
    return time.monotonic() - began


def burst(single: Client, clients: Sequence[Client], count: int, seconds: float) -> None:
    """Requests without networks, which real workers serve for some time. Those left are then cancelled."""
    rng, families = Random(0), [some for size in (1, 2) for some in itertools.combinations(MODELS[:8], size)]
    sizes = (rng.randint(9, 16) for _ in range(count))
    questions = [api.Question(n, rng.choice(families), rng.randint(8 * n, 4 * n * n)) for n in sizes]
    parts, began = (questions[at :: len(clients)] for at in range(len(clients))), time.monotonic()

    def ask(number: int) -> float:
        time.sleep(EVERY_SECONDS * number)
        asked_at = time.monotonic()
        single.search(api.Question(4 + number, ("crash:1",), 1000, first=True))
        return time.monotonic() - asked_at

    with ThreadPoolExecutor(len(clients) + (singles := int(seconds / EVERY_SECONDS))) as pool:
        waits = pool.map(ask, range(singles))
        batches = [batch.id for batch in pool.map(Client.submit_batch, clients, parts)]
        click.echo(f"{count} requests without networks were saved in {time.monotonic() - began:.1f} s")
        time.sleep(seconds)
        click.echo(f"single questions meanwhile: {', '.join(f'{one:.1f}' for one in waits)} s")
        left = clients[0].status().counts.open_requests
        list(pool.map(Client.cancel_batch, clients, batches))
    click.echo(f"{left} were left after {seconds:g} s more, and {clients[0].status().counts.proven} proven")


class Roles(dict[str, psutil.Process]):
    def __init__(self, data: Path, client: Client) -> None:
        super().__init__(
            {path.stem: psutil.Process(int(path.read_text())) for path in data.glob("run/*-*.pid")}
        )
        self._data, self._client = data, client

    def leading(self) -> list[str]:
        status = self._client.status()
        active = [one.name for one in status.coordinators if one.state == "active"]
        return [one.name for one in status.replicas if one.leader] + active

    def _leads(self) -> int:
        logs = "".join(path.read_text() for path in self._data.glob("logs/[rc]*.log"))
        return logs.count("is leader in view") + logs.count('"leading"')

    def _cpu(self) -> Counter[tuple[str, bool]]:
        used = Counter[tuple[str, bool]]()
        for name, role in self.items():
            with suppress(psutil.Error):
                for process in role, *role.children(recursive=True):
                    used[name, process is role] += sum(process.cpu_times()[:2])
        return used

    @contextmanager
    def measured(self, requests: int) -> Iterator[None]:
        before, leads, leading = self._cpu(), self._leads(), self.leading()
        yield
        used = self._cpu() - before
        click.echo("| Role | CPU ms a request | Its children's | Peak MiB |")
        for name in sorted(name for name, role in self.items() if role.is_running() and name[0] in "rcs"):
            peak = Path(f"/proc/{self[name].pid}/status").read_text().partition("VmHWM:")[2].split()[0]
            own, others = (1000 * used[name, is_own] / requests for is_own in (True, False))
            click.echo(
                f"| {name}{' (led)' * (name in leading)} | {own:.2f} | {others:.2f} | {int(peak) >> 10} |"
            )
        click.echo(f"changes of leader or coordinator: {self._leads() - leads}")


def slow_disks(folder: Path, milliseconds: int) -> dict[str, str]:
    """The environment in which each sync takes so much longer."""
    shim, fault = folder / "disk_shim.so", folder / "disk.fault"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=DISK_SHIM, text=True, check=True)
    fault.write_text(f"slow {milliseconds}")
    return {"LD_PRELOAD": str(shim), "DISK_FAULT": str(fault)}


def _spread(seconds: Iterable[float]) -> str:
    ordered = sorted(seconds)
    return ", ".join(f"p{p} {ordered[p * (len(ordered) - 1) // 100]:.2f}" for p in (50, 90, 100)) + " s"


def show_jobs(log: Path, began: float, ended: float, requests: int) -> float:
    """Returns the seconds that the stand-ins computed."""
    logged = [one for one in map(json.loads, log.read_text().splitlines()) if began < one["created"] < ended]
    spans = defaultdict(list)
    for entry in logged:
        if "seconds" in entry and "job" in entry:
            spans[f"{entry['job'].partition('/')[0]} {entry['msg'].removeprefix('a job ')}"].append(
                entry["seconds"]
            )
        for stage, seconds in entry.get("stages", {}).items():
            spans[f"task's {stage}"].append(seconds)
    for name, some in sorted(spans.items()):
        click.echo(f"{name}: {len(some) / requests:.3f} a request, {sum(some):.0f} s in all, {_spread(some)}")
    click.echo(f"polls: {sum(entry['msg'] == 'polled' for entry in logged) / requests:.1f} a request")
    return sum(entry.get("computed", 0) for entry in logged)


@click.command(help=__doc__)
@click.argument("file", type=click.Path(path_type=Path))
@click.option("--workers", default=500)
@click.option("--requests", default=4000)
@click.option("--seed", default=0, help="Another seed makes other designs the common ones.")
@click.option("--search", default=0.5, help="The median CPU-seconds of one origin's search.")
@click.option("--live", default=0.3, help="The seconds of a live run.")
@click.option(
    "--burst", "flood", default=0, help="First age the ledger with so many requests without networks."
)
@click.option("--age", default=30.0, help="The seconds for which four real workers serve those.")
@click.option("--fsync", default=0, help="The milliseconds that are added to each sync.")
@click.option(
    "--strike", type=float, help="Then kill the leader, the coordinator and a tenth of the workers."
)
@click.option("--keep", type=click.Path(path_type=Path), help="A new folder for the logs.")
@click.option("--cores", type=int, help="For making FILE, if it does not exist.  [default: all]")
def main(
    file: Path,
    workers: int,
    requests: int,
    seed: int,
    search: float,
    live: float,
    flood: int,
    age: float,
    fsync: int,
    strike: float | None,
    keep: Path | None,
    cores: int | None,
) -> None:
    made, rng = recording(file, DESIGNS, cores), Random(seed)
    designs, kept = rng.sample(made.designs, len(made.designs)), min(KEPT_FOR_SINGLES, len(made.designs) // 3)
    singles = (asked(made, one, requests + at) for at, one in enumerate(designs[:kept]))
    common = designs[kept:]
    drawn = rng.choices(common, [rank**-SKEW for rank in range(1, len(common) + 1)], k=requests)
    study = [asked(made, design, group) for group, design in enumerate(drawn)]
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with ExitStack() as stack:
        data = (folder := Path(stack.enter_context(tempfile.TemporaryDirectory()))) / "data"
        report = a_live_report(file, made.designs[0].problem(), folder / "live")
        os.environ |= slow_disks(folder, fsync) if fsync else {}
        real = REAL_WORKERS if flood else 1
        up = json.loads(
            command("up", "--data", data, "--port", 0, "--json", "--workers", real, "--no-restart")
        )
        stack.callback(command, "down", "--data", data)
        if keep:
            stack.callback(shutil.copytree, data / "logs", keep)
        addresses = (tuple(map(Address.parse, up[kind])) for kind in ("replicas", "coordinators"))
        layout, log = Layout(data / "credentials", *addresses), data / "logs" / "stand-ins.log"
        single, *engineers = Cluster(up["addresses"], layout.credentials).clients(
            1 + min(ENGINEERS, requests)
        )
        roles = Roles(data, single)
        if flood:
            with roles.measured(flood):
                burst(single, engineers, flood, age)
        for name in [name for name in roles if name.startswith("worker")]:
            roles.pop(name).kill()
        crews = []
        for first, end in itertools.pairwise(
            [0, *range(max(1, workers // 10), workers, EACH_PROCESS), workers]
        ):
            arguments = range(first, end), layout, log, file, search, live, report
            crews.append(_processes.Process(target=stand_ins, args=arguments))
            crews[-1].start()
            stack.callback(crews[-1].kill)
        roles |= {f"stand-ins-{at}": psutil.Process(crew.pid) for at, crew in enumerate(crews)}
        seconds_until(lambda: sum("stand-in" in one.name for one in single.status().workers) == workers)
        alone = [ask_alone(single, *next(singles)) for _ in range(ALONE)]

        batches = [(client.token, study[at :: len(engineers)]) for at, client in enumerate(engineers)]
        senders = stack.enter_context(ProcessPoolExecutor(CLIENT_PROCESSES, _processes))
        list(senders.map(time.sleep, [1] * CLIENT_PROCESSES))
        askers, waits = stack.enter_context(ThreadPoolExecutor(KEPT_FOR_SINGLES)), []
        with roles.measured(requests):
            click.echo(f"leading: {', '.join(f'{name} (pid {roles[name].pid})' for name in roles.leading())}")
            shares = filter(None, (batches[at::CLIENT_PROCESSES] for at in range(CLIENT_PROCESSES)))
            began = time.time() + 1
            sent = [senders.submit(send_batches, up["addresses"], share, began) for share in shares]
            while not all(one.done() for one in sent):
                if time.time() >= began + 1 + EVERY_SECONDS * len(waits) and (one := next(singles, None)):
                    waits.append(askers.submit(ask_alone, single, *one))
                if strike is not None and time.time() >= began + strike:
                    for victim in map(roles.pop, ["stand-ins-0", *roles.leading()]):
                        victim.kill()
                    strike = None
                time.sleep(0.05)
            saved, closed, received = zip(*(times for one in sent for times in one.result()), strict=True)
            waited = [one.result() for one in waits]
        limit = show_jobs(log, began, began + max(received), requests) / workers
    for name, times in ("saved", saved), ("closed", closed), ("received", received):
        click.echo(f"{name}: {_spread(times)}")
    for name, times in ("alone", alone), ("meanwhile", waited):
        click.echo(f"single questions, {name}: {', '.join(f'{one:.1f}' for one in times)} s")
    click.echo(
        f"{len(received)} answers on {len(set(drawn))} designs in {max(received):.1f} s, "
        f"with a limit of {limit:.1f} s"
    )


if __name__ == "__main__":
    main()
