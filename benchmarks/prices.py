"""Compares the prices of plans with an earlier release's, origin by origin, on fresh draws.

    python -m benchmarks.prices write FOLDER --first 900000 --draws 500
    python -m benchmarks.prices ask FOLDER --release OLD/.venv/bin/python    (twice)
    python -m benchmarks.prices ask FOLDER
    python -m benchmarks.prices compare FOLDER

Each run is one `fleet` from an empty ledger, without signatures. An origin's reference is its dearest price
in the earlier release's runs. The draws have no cuts or routes, which 0.7.0 lacks.
"""

import json
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from itertools import count
from math import inf
from pathlib import Path
from random import Random
from statistics import geometric_mean

import click

from benchmarks.network_fleet import Group, group_of, write_inventory
from rbfoundry.language.plan_bounds import lowest_price
from testbed.networks.realistic import drawn_network
from testbed.networks.topologies import drawn_request

TOLERANCE = 1.05
Prices = dict[tuple[str, str], int]
"""By group and origin."""


def drawn_group(number: int) -> Group:
    """One in five is a utility's topology. The rest are uneven one-offs, of which half may face no liars."""
    if number % 5:
        design, delay = drawn_network(number), None
    else:
        for attempt in count(100 * number):
            _, design, limits = drawn_request(attempt)
            delay, is_new = limits.max_delay, "via" in design.network_text or "cut" in "".join(design.faults)
            if not is_new and all(lowest_price(origin, delay) for origin in design.origins()):
                break
    names = {node: f"c{number}{node}" for node in design.ranks}
    group = group_of(number, design, names, 0, few_liars=bool(number % 5) and Random(number).random() < 0.5)
    return Group(group.network, group.faults, group.max_delay if number % 5 else delay)


def prices_in(run: Path) -> Prices:
    groups = json.loads(run.read_text())["groups"]
    return {(one["name"], plan["origin"]): plan["price"] for one in groups for plan in one["plans"]}


@click.group(help=__doc__)
def main() -> None:
    pass


@main.command()
@click.argument("folder", type=Path)
@click.option("--first", default=900_000, show_default=True)
@click.option("--draws", default=500, show_default=True)
def write(folder: Path, first: int, draws: int) -> None:
    with ProcessPoolExecutor() as pool:
        write_inventory(folder, list(pool.map(drawn_group, range(first, first + draws))))


@main.command()
@click.argument("folder", type=Path)
@click.option("--release", type=Path, help="The earlier release's Python.")
def ask(folder: Path, release: Path | None) -> None:
    kind = "old" if release else "new"
    run = folder / f"{kind}-{len(list(folder.glob(f'{kind}-*.json')))}.json"
    command = [release.absolute() if release else sys.executable, "-m", "rbfoundry", "fleet", "fleet.csv"]
    with tempfile.TemporaryDirectory() as ledger, run.open("w") as output:
        options = ["--json", f"--data={ledger}", *["--unsigned"] * (not release)]
        subprocess.run([*command, *options], cwd=folder, stdout=output)
    click.echo(f"{len(prices_in(run))} origins have a plan.")


@main.command()
@click.argument("folder", type=Path)
def compare(folder: Path) -> None:
    earlier = [prices_in(run) for run in folder.glob("old-*.json")]
    reference = {origin: max(run.get(origin, inf) for run in earlier) for origin in set().union(*earlier)}
    for run in sorted(folder.glob("new-*.json")):
        prices = prices_in(run)
        ratios = {one: prices[one] / old for one, old in reference.items() if one in prices and old < inf}
        dearer = Counter(group for (group, _), ratio in ratios.items() if ratio > TOLERANCE)
        lost = {one[0] for one, old in reference.items() if old < inf and one not in prices}
        click.echo(
            f"{run.stem}: {len(ratios)} origins cost {geometric_mean(ratios.values()):.3f} times as much, "
            f"and {dearer.total()} are over 5% dearer. Groups that lost plans: {sorted(lost)}."
        )
        for group, origins in dearer.most_common(12):
            worst = max(ratio for (name, _), ratio in ratios.items() if name == group)
            click.echo(f"  {group}: {origins}, up to {worst:.2f}")


if __name__ == "__main__":
    main()
