"""A fleet on networks from an empty ledger: its time, its workers' memory, and a check of every answer.

Half of the groups have one of a few common designs, each under its own names. The rest are uneven one-offs.
Nearly all face liars, unless `--few-liars` is given. Prices are compared with those in `data/fleet-prices`.
"""

import csv
import json
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from pathlib import Path
from random import Random
from statistics import fmean, geometric_mean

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
WITHOUT_LIARS = ("crash:3", "crash:2", "outage:1@site", "crash:1@site", "crash:1")
PRICES = Path(__file__).parent / "data" / "fleet-prices"
"""Each group's mean price under release 0.7.0, by fleet."""


def without_liars(design: Problem, rng: Random) -> Problem:
    """The network under a drawn fault that no theorem rules out there."""
    for fault in rng.sample(WITHOUT_LIARS, len(WITHOUT_LIARS)):
        if all(map(lowest_price, (milder := Problem.on_network(design.network_text, [fault])).origins())):
            return milder
    return design


def write_fleet(
    folder: Path, groups: int, seed: int, few_liars: bool = False
) -> list[tuple[Problem, int | None]]:
    """Returns each group's problem and limit on delay."""
    rng, asked, rows = Random(seed), [], []
    (folder / "networks").mkdir(parents=True)
    for number in range(groups):
        (common,) = rng.choices(list(COMMON), list(COMMON.values()))
        design = drawn_network(10_000 * (seed + 1) + number // 2) if number % 2 else problem_of(common)
        if few_liars and number // 6 % 3:
            design = without_liars(design, Random(f"{seed}/{number}"))
        delay = None
        if number % 6 == 1:
            delay = DELAY_SLACK * max(floors(one).slowest.delay for one in design.origins())
        names = {node: f"c{number:03}{at:02}" for at, node in enumerate(rng.sample(design.ranks, design.n))}
        text = re.sub(r"\b[a-h][1-5]\b", lambda node, names=names: names[node[0]], design.network_text)
        (folder / (file := f"networks/{number}.toml")).write_text(text)
        asked.append((Problem.on_network(text, design.faults), delay))
        for at, name in enumerate(sorted(names.values()), 1):
            address = f"10.{number // 250}.{number % 250}.{at}"
            rows.append((f"Group {number}", name, file, " or ".join(design.faults), delay, address))
    with (folder / "fleet.csv").open("w", newline="") as inventory:
        titles = "Group", "Controller", "Network file", "Fault model", "Max delay (ms)", "IP address"
        csv.writer(inventory).writerows([titles, *rows])
    return asked


def sample(process: subprocess.Popen, folder: Path) -> Counter[str]:
    """Until it ends. It is lighter than `watch`, and so says nothing of memory."""
    for _ in sampler.record(psutil.Process(process.pid), folder / "samples.jsonl"):
        with suppress(subprocess.TimeoutExpired):
            process.wait(sampler.EVERY_SECONDS)
            break
    return Counter()


def save_timeline(
    timeline: Path, began: float, ended: float, groups: int, cluster: str | None, data: Path
) -> None:
    if not cluster:
        shutil.copytree(data / "logs", timeline / "logs")
    with connected(cluster, None if cluster else data, small=True) as client:
        requests = client.requests(limit=1000)
        while len(requests) < groups and (older := client.requests(limit=1000, before=requests[-1].id)):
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


def watch(process: subprocess.Popen) -> Counter[str]:
    """Until it ends. The most MiB of each kind of process. Pages that forked ones share are counted once."""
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
    return peaks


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


def flaws(answer: dict, problem: Problem, max_delay: int | None) -> list[str]:
    if answer["plans"] and tuple(plan["ranks"][0] for plan in answer["plans"]) != problem.ranks:
        return [f"{answer['name']} lacks an origin"]
    return [found for plan in answer["plans"] if (found := flaw(plan, problem, max_delay))]


def mean_bound(problem: Problem) -> float:
    return fmean(floors(origin).price for origin in problem.origins())


@click.command(help=__doc__)
@click.option("--groups", default=400, show_default=True)
@click.option("--workers", type=int, help="Of the cluster, and for the check.  [default: all cores]")
@click.option("--seed", default=0, show_default=True, help="Another seed has other one-offs.")
@click.option("--time", "effort", type=float, help="Search for this long, in place of the usual effort.")
@click.option("--signed", is_flag=True, help="Let plans rely on signatures, which those of 0.7.0 cannot.")
@click.option("--few-liars", is_flag=True, help="Two thirds of the groups face only crashes and outages.")
@click.option("--release", type=Path, help="The Python of a release without signatures, to run in its place.")
@click.option("--prices", "prices_file", type=Path, help="Write each group's mean price to this file.")
@click.option("--timeline", type=Path, help="A new folder, for the records that show where the time went.")
@click.option("--rollout", is_flag=True, help="Then time a rollout, and a run that must change nothing.")
@click.option(
    "--cluster", help="A running cluster with an empty ledger. Set RBFOUNDRY_TOKEN and RBFOUNDRY_CA."
)
def main(
    groups: int,
    workers: int | None,
    seed: int,
    effort: float | None,
    signed: bool,
    few_liars: bool,
    release: Path | None,
    prices_file: Path | None,
    timeline: Path | None,
    rollout: bool,
    cluster: str | None,
) -> None:
    own = ["--data=ledger", *[f"--workers={workers}"] * bool(workers)]
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        asked = [
            (one.with_signature() if signed else one, delay)
            for one, delay in write_fleet(folder, groups, seed, few_liars)
        ]

        def fleet(*options: str) -> tuple[dict, float, Counter[str]]:
            command = [
                release.absolute() if release else sys.executable,
                "-m",
                "rbfoundry",
                "fleet",
                "fleet.csv",
                "--json",
                *["--signed" if signed else "--unsigned"] * (not release),
                *([f"--cluster={cluster}"] if cluster else own),
                *options,
            ]
            began = time.monotonic()
            with (folder / "printed").open("w") as output:
                process = subprocess.Popen(command, cwd=folder, stdout=output)
                memory = sample(process, timeline) if timeline else watch(process)
            seconds = time.monotonic() - began
            return json.loads((folder / "printed").read_text()), seconds, memory

        if timeline:
            timeline.mkdir(parents=True)
        began = time.time()
        printed, seconds, peaks = fleet(*[f"--time={effort}"] * bool(effort))
        if timeline:
            save_timeline(timeline, began, began + seconds, groups, cluster, folder / "ledger")
        click.echo(table(timeline) if timeline and not cluster else jobs_in(folder))
        confirm_groups(folder / "fleet.csv", folder / "fleet.mapping.toml")
        for _ in range(2 * rollout):
            again, its_seconds, *_ = fleet("--rollout=rollout", "--offline")
            click.echo(
                f"Rollout in {its_seconds:.0f} s: {dict(Counter(one['state'] for one in again['rollout']))}"
            )
    answers = printed["groups"]
    confirmed = [one for one in answers if one["plans"] and one["plans"][0]["live"] == "confirmed"]
    for one in (one for one in answers if one not in confirmed):
        click.echo(f"{one['name']}, {one['fault']}: {one['reason'] or one['plans'][0]['live']}")
    with ProcessPoolExecutor(workers or os.cpu_count()) as pool:
        if wrong := [one for some in pool.map(flaws, answers, *zip(*asked, strict=True)) for one in some]:
            raise click.ClickException("; ".join(wrong))
        bounds = list(pool.map(mean_bound, (problem for problem, _ in asked)))
    searches = len({origin.digest for problem, _ in asked for origin in problem.origins()})
    prices = [round(fmean(p["price"] for p in one["plans"]), 1) if one["plans"] else None for one in answers]
    if prices_file:
        prices_file.write_text(json.dumps(prices) + "\n")
    if (earlier := PRICES / f"{'few' if few_liars else 'many'}-liars-{seed}.json").exists():
        click.echo(compared(prices, json.loads(earlier.read_text())))
    for first, kind in enumerate(("common designs", "one-offs")):
        served = [at for at in range(first, groups, 2) if prices[at]]
        price = geometric_mean(prices[at] for at in served)
        over = price / geometric_mean(bounds[at] for at in served)
        click.echo(
            f"Geometric mean price of {len(served)} {kind}: {price:.1f}, {over:.3f} times the lower bound"
        )
    click.echo(
        f"{len(confirmed)} of {groups} groups confirmed in {seconds:.0f} s, by {searches} searches. "
        f"All {sum(len(one['plans']) for one in answers)} plans were proved again."
    )
    if peaks:
        click.echo(f"Peak MiB: {', '.join(f'{size} for {what}' for what, size in sorted(peaks.items()))}.")


if __name__ == "__main__":
    main()
