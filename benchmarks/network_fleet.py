"""A fleet on networks from an empty ledger: its time, its workers' memory, and a check of every answer.

Half of the groups have one of a few common designs, each under its own names. The rest are uneven one-offs.
Nearly all face liars, unless `--few-liars` is given. Prices are compared with those in `data/fleet-prices`.
"""

import csv
import json
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from functools import partial
from pathlib import Path
from random import Random
from statistics import fmean, geometric_mean
from typing import NamedTuple

import click
import msgspec
import psutil

from benchmarks.scheduler.accounts import CpuTimes, jobs_in
from benchmarks.timeline import sampler
from benchmarks.timeline.table import Asked, Batch, table
from rbfoundry.cli.connect import connected
from rbfoundry.core.problem import Problem
from rbfoundry.language.cost import floodable
from rbfoundry.language.parse import parse
from rbfoundry.language.plan_bounds import floors, lowest_price
from rbfoundry.proof.prove import prove_plan
from testbed.networks.known import problem_of
from testbed.networks.realistic import drawn_network
from testbed.rollout import confirm_groups

COMMON = {"pair-8": 8, "triangle-9": 5, "mesh-12-outage": 3, "ring-15": 2, "dual-hub-16": 1}  # how often
DELAY_SLACK = 5  # A third of the one-offs limit the delay to this many times the fastest path's.
STEPS = "write", "ask", "check"
WITHOUT_LIARS = ("crash:3", "crash:2", "outage:1@site", "crash:1@site", "crash:1")
PRICES = Path(__file__).parent / "data" / "fleet-prices"
"""Each group's mean price under release 0.7.0, by fleet."""


def without_liars(design: Problem, rng: Random) -> Problem:
    """The network under a drawn fault that no theorem rules out there."""
    for fault in rng.sample(WITHOUT_LIARS, len(WITHOUT_LIARS)):
        if all(map(lowest_price, (milder := Problem.on_network(design.network_text, [fault])).origins())):
            return milder
    return design


class Group(msgspec.Struct):
    network: str
    faults: tuple[str, ...]
    max_delay: int | None

    def problem(self, signed: bool = False) -> Problem:
        problem = Problem.on_network(self.network, self.faults)
        return problem.with_signature() if signed else problem


def group_of(number: int, design: Problem, names: dict[str, str], seed: int, few_liars: bool) -> Group:
    if few_liars and number // 6 % 3:
        design = without_liars(design, Random(f"{seed}/{number}"))
    delay = None
    if number % 6 == 1:
        delay = DELAY_SLACK * max(floors(one).slowest.delay for one in design.origins())
    text = re.sub(r"\b[a-h][1-5]\b", lambda node: names[node[0]], design.network_text)
    return Group(text, tuple(design.faults), delay)


def write_fleet(folder: Path, groups: int, seed: int, few_liars: bool = False) -> list[Group]:
    rng, designs, names = Random(seed), [], []
    with ProcessPoolExecutor() as pool:
        one_offs = pool.map(drawn_network, range(10_000 * (seed + 1), 10_000 * (seed + 1) + groups // 2))
        common = {name: problem_of(name) for name in COMMON}
        for number in range(groups):
            (name,) = rng.choices(list(COMMON), list(COMMON.values()))
            designs.append(design := next(one_offs) if number % 2 else common[name])
            names.append(
                {node: f"c{number:03}{at:02}" for at, node in enumerate(rng.sample(design.ranks, design.n))}
            )
        asked = list(
            pool.map(partial(group_of, seed=seed, few_liars=few_liars), range(groups), designs, names)
        )
    write_inventory(folder, asked)
    return asked


def write_inventory(folder: Path, asked: list[Group]) -> None:
    (folder / "networks").mkdir(parents=True)
    rows = [("Group", "Controller", "Network file", "Fault model", "Max delay (ms)", "IP address")]
    for number, group in enumerate(asked):
        (folder / (file := f"networks/{number}.toml")).write_text(group.network)
        for at, name in enumerate(sorted(group.problem().ranks), 1):
            address = f"10.{number // 250}.{number % 250}.{at}"
            rows.append((f"Group {number}", name, file, " or ".join(group.faults), group.max_delay, address))
    with (folder / "fleet.csv").open("w", newline="") as inventory:
        csv.writer(inventory).writerows(rows)
    (folder / "groups.json").write_bytes(msgspec.json.encode(asked))


def sample(process: subprocess.Popen, folder: Path) -> None:
    """Until it ends. It is lighter than `watch`, and so says nothing of memory."""
    folder.mkdir()
    for _ in sampler.record(psutil.Process(process.pid), folder / "samples.jsonl"):
        with suppress(subprocess.TimeoutExpired):
            process.wait(sampler.EVERY_SECONDS)
            break


def save_timeline(timeline: Path, began: float, ended: float, cluster: str | None, data: Path) -> None:
    if not cluster:
        shutil.copytree(data / "logs", timeline / "logs")
    with connected(cluster, None if cluster else data, small=True) as client:
        listed = partial(client.requests, client.whoami().name, limit=1000)
        requests = listed()
        while older := listed(before=requests[-1].id):
            requests += older
    asked = [Asked.of(one) for one in requests if one.closed and one.submitted > began - 1]
    (timeline / "batch.json").write_bytes(msgspec.json.encode(Batch(began, ended, asked)))


def compared(prices: list[float | None], earlier: list[float | None]) -> str:
    pairs = list(zip(prices, earlier, strict=False))
    ratios = sorted(new / old for new, old in pairs if new and old)
    return (
        f"Against 0.7.0, {len(ratios)} groups cost {geometric_mean(ratios):.3f} times as much. "
        f"{sum(ratio > 1.05 for ratio in ratios)} are over 5% dearer, the worst {ratios[-1]:.2f} times. "
        f"{sum(bool(old and not new) for new, old in pairs)} lost their plans."
    )


def watch(process: subprocess.Popen) -> None:
    """Prints the most MiB of each kind of process, when it ends. Pages that forks share count once."""
    peaks, times = Counter[str](), CpuTimes()
    while process.poll() is None:
        with suppress(psutil.Error):
            root, families, owners = psutil.Process(process.pid), Counter[int](), {}
            times.read(processes := [root, *root.children(recursive=True)])
            for one in processes:
                with suppress(psutil.Error):
                    is_worker = re.match(r"rbfoundry worker-\d", " ".join(one.cmdline()))
                    owner = owners[one.pid] = owners.get(one.ppid()) or (one.pid if is_worker else None)
                    if owner:
                        families[owner] += one.memory_full_info().pss
                    if owner in (None, one.pid):
                        peaks |= Counter(
                            {"a worker" if owner else "any other process": one.memory_info().rss >> 20}
                        )
            peaks |= Counter(
                {"a worker with its live nodes and children": max(families.values(), default=0) >> 20}
            )
        with suppress(subprocess.TimeoutExpired):
            process.wait(2)
    click.echo(times)
    click.echo(f"Peak MiB: {', '.join(f'{size} for {what}' for what, size in sorted(peaks.items()))}.")


def flaw(plan: dict, problem: Problem, max_delay: int | None) -> str | None:
    ranked = problem.ranked(plan["ranks"])
    verdict, charges = prove_plan(plan["source"], ranked)
    protocol = parse(plan["source"], ranked.adversary, may_be_signed=problem.signed)
    if verdict.outcome != "verified" or floodable(protocol, ranked.adversary):
        return f"the plan from {plan['origin']} is not verified, or is floodable"
    stated = plan["key"], plan["price"], plan["delay"], plan["most_sends"]
    if (verdict.key, *charges) != stated or charges.delay > (max_delay or charges.delay):
        return f"the plan from {plan['origin']} has {charges}, not {stated} within {max_delay} ms"
    return None


class Checked(NamedTuple):
    flaws: list[str]
    mean_bound: float
    searches: set[str]


def checked(answer: dict, group: Group, signed: bool) -> Checked:
    problem = group.problem(signed)
    flaws = [found for plan in answer["plans"] if (found := flaw(plan, problem, group.max_delay))]
    if answer["plans"] and tuple(plan["ranks"][0] for plan in answer["plans"]) != problem.ranks:
        flaws.append(f"{answer['name']} lacks an origin")
    origins = problem.origins()
    return Checked(flaws, fmean(floors(one).price for one in origins), {one.digest for one in origins})


def check(folder: Path, signed: bool, workers: int | None, earlier: Path) -> str:
    """Proves every plan again, and writes each group's mean price to `prices.json`."""
    answers = json.loads((folder / "answers.json").read_text())["groups"]
    asked = msgspec.json.decode((folder / "groups.json").read_bytes(), type=list[Group])
    confirmed = [one for one in answers if one["plans"] and one["plans"][0]["live"] == "confirmed"]
    for one in (one for one in answers if one not in confirmed):
        click.echo(f"{one['name']}, {one['fault']}: {one['reason'] or one['plans'][0]['live']}")
    with ProcessPoolExecutor(workers) as pool:
        results = list(pool.map(partial(checked, signed=signed), answers, asked))
    if wrong := [flaw for result in results for flaw in result.flaws]:
        raise click.ClickException("; ".join(wrong))
    prices = [round(fmean(p["price"] for p in one["plans"]), 1) if one["plans"] else None for one in answers]
    (folder / "prices.json").write_text(json.dumps(prices) + "\n")
    if earlier.exists():
        click.echo(compared(prices, json.loads(earlier.read_text())))
    for first, kind in enumerate(("common designs", "one-offs")):
        served = [at for at in range(first, len(prices), 2) if prices[at]]
        price = geometric_mean(prices[at] for at in served)
        over = price / geometric_mean(results[at].mean_bound for at in served)
        click.echo(
            f"Geometric mean price of {len(served)} {kind}: {price:.1f}, {over:.3f} times the lower bound"
        )
    return (
        f"{len(confirmed)} of {len(answers)} groups are confirmed, by "
        f"{len(set().union(*(result.searches for result in results)))} searches. "
        f"All {sum(len(one['plans']) for one in answers)} plans were proved again."
    )


def ask(folder: Path, command: list[str], output: str, timeline: Path | None = None) -> float:
    """Returns the command's seconds."""
    began = time.monotonic()
    with (folder / output).open("w") as file:
        process = subprocess.Popen(command, cwd=folder, stdout=file)
        if timeline:
            sample(process, timeline)
        else:
            watch(process)
    return time.monotonic() - began


@click.command(help=__doc__)
@click.option("--groups", default=400, show_default=True)
@click.option("--workers", type=int, help="Of the cluster, and for the check.  [default: all cores]")
@click.option("--seed", default=0, show_default=True, help="Another seed has other one-offs.")
@click.option("--time", "effort", type=float, help="Search for this long, in place of the usual effort.")
@click.option("--signed", is_flag=True, help="Let plans rely on signatures, which those of 0.7.0 cannot.")
@click.option("--few-liars", is_flag=True, help="Two thirds of the groups face only crashes and outages.")
@click.option("--release", type=Path, help="The Python of a release without signatures, to run in its place.")
@click.option("--timeline", is_flag=True, help="Show where the time went, in place of the peaks of memory.")
@click.option("--rollout", is_flag=True, help="Then time a rollout, and a run that must change nothing.")
@click.option(
    "--cluster", help="A running cluster with an empty ledger. Set RBFOUNDRY_TOKEN and RBFOUNDRY_CA."
)
@click.option("--folder", type=Path, help="Keep the inventory, the answers and the timeline here.")
@click.option(
    "--step",
    "steps",
    type=click.Choice(STEPS),
    multiple=True,
    default=STEPS,
    help="Do only these in --folder, so that a large cluster need not wait for the others.",
)
def main(
    groups: int,
    workers: int | None,
    seed: int,
    effort: float | None,
    signed: bool,
    few_liars: bool,
    release: Path | None,
    timeline: bool,
    rollout: bool,
    cluster: str | None,
    folder: Path | None,
    steps: tuple[str, ...],
) -> None:
    where = (
        [f"--cluster={cluster}"] if cluster else ["--data=ledger", *[f"--workers={workers}"] * bool(workers)]
    )
    command = [release.absolute() if release else sys.executable, "-m", "rbfoundry", "fleet", "fleet.csv"]
    command += ["--json", *where, *["--signed" if signed else "--unsigned"] * (not release)]
    with tempfile.TemporaryDirectory() as temporary:
        folder = folder or Path(temporary)
        if "write" in steps:
            write_fleet(folder, groups, seed, few_liars)
        if "ask" in steps:
            records, began = folder / "timeline" if timeline else None, time.time()
            seconds = ask(folder, [*command, *[f"--time={effort}"] * bool(effort)], "answers.json", records)
            if records:
                save_timeline(records, began, began + seconds, cluster, folder / "ledger")
            if not cluster:
                click.echo(table(records) if records else jobs_in(folder))
            click.echo(f"The fleet took {seconds:.1f} s.")
        if rollout:
            confirm_groups(folder / "fleet.csv", folder / "fleet.mapping.toml")
            for _ in range(2):
                seconds = ask(folder, [*command, "--rollout=rollout", "--offline"], "rollout.json")
                states = Counter(
                    one["state"] for one in json.loads((folder / "rollout.json").read_text())["rollout"]
                )
                click.echo(f"Rollout in {seconds:.0f} s: {dict(states)}")
        if "check" in steps:
            earlier = PRICES / f"{'few' if few_liars else 'many'}-liars-{seed}.json"
            click.echo(check(folder, signed, workers, earlier))


if __name__ == "__main__":
    main()
