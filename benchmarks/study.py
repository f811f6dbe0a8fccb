"""A study of a fleet from an empty ledger, with ten variants of each group and a check of every answer.

The groups' designs follow Zipf's law, so a few are common and many are rare. Each group has its own names and
rents, and lists its rows in its own order. Some cannot be served, and their advice is part of the time.
The check builds each variant's network by itself, proves every plan again there, and looks for inversions.
"""

import json
import math
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from itertools import combinations
from pathlib import Path
from random import Random
from statistics import fmean, geometric_mean
from typing import NamedTuple

import click
from xlsxwriter import Workbook

from benchmarks.network_fleet import flaw, watch
from benchmarks.scheduler.accounts import jobs_in
from rbfoundry.core.problem import Problem

SITES, DESIGNS, SKEW = ("North", "East", "South", "West", "Hill"), 100, 1.5
FAULTS = (
    ("byzantine:1", "outage:1@site"),
    ("byzantine:1,crash:1",),
    ("byzantine:1", "crash:2"),
    ("byzantine:2",),
    ("byzantine:1", "cut:1"),
    ("byzantine:2", "crash:3", "outage:1@site"),
)
MILDER, TIGHTER = "survive byzantine:1", "within 40 ms"
WHAT_IFS = "buy each link", "drop each link", "add a controller at North", MILDER, TIGHTER

Pair = frozenset[str]
Figures = tuple[int, int, int]  # price, delay and circuits


class Group(NamedTuple):
    sites: dict[str, list[str]]
    links: dict[Pair, Figures]
    offers: dict[Pair, Figures]
    faults: tuple[str, ...]


def design(number: int, prefix: str) -> Group:
    """Four or five sites on a ring or a chain, with six links that exist or could be bought."""
    rng = Random(number)
    names = SITES[: rng.choice([4, 4, 5])]
    sizes, places = (
        [rng.choice([2, 3, 3]) for _ in names],
        {one: (rng.random(), rng.random()) for one in names},
    )
    nodes = (f"{prefix}{at:02}" for at in range(1, 17))
    ring = [frozenset(pair) for pair in zip(names, names[1:] + names[:1], strict=True)]
    chords = [pair for pair in map(frozenset, combinations(names, 2)) if pair not in ring]
    figures = {
        pair: (round(8 + 15 * length), round(3 + 10 * length), 1)
        for pair in ring + rng.sample(chords, 6 - len(ring))
        for length in [math.dist(*map(places.get, pair))]
    }
    present = list(figures)[: len(ring) + rng.choice([-1, 0, 1, 1, 1, 2, 2])]
    return Group(
        {site: [next(nodes) for _ in range(size)] for site, size in zip(names, sizes, strict=True)},
        {pair: figures[pair] for pair in present},
        {pair: figures[pair] for pair in figures if pair not in present},
        rng.choice(FAULTS),
    )


def write_fleet(path: Path, count: int, seed: int) -> dict[str, Group]:
    rng, groups = Random(seed), {}
    numbers = rng.choices(range(DESIGNS), [1 / rank**SKEW for rank in range(1, DESIGNS + 1)], k=count)
    controllers = [("Group", "Controller", "Substation", "Must survive", "Max delay (ms)")]
    links = [("Group", "From", "To", "Price", "Delay (ms)", "Monthly rent", "Status")]
    for at, number in enumerate(numbers, 1):
        groups[name := f"Group {at}"] = group = design(DESIGNS * seed + number, f"RTU-{at}")
        for site in rng.sample(list(group.sites), len(group.sites)):
            controllers += [(name, node, site, " or ".join(group.faults), 100) for node in group.sites[site]]
        for pair, (price, delay, _) in (group.links | group.offers).items():
            status = "exists" if pair in group.links else "could be bought"
            links.append((name, *sorted(pair), price, delay, 30 * price + rng.randrange(200), status))
    with Workbook(path) as book:
        for title, rows in (("Controllers", controllers), ("Links", links)):
            sheet = book.add_worksheet(title)
            for number, row in enumerate(rows):
                sheet.write_row(number, 0, row)
    click.echo(f"{count} groups of {len(set(numbers))} designs; the commonest has {numbers.count(0)}.")
    return groups


def variant(group: Group, row: dict) -> tuple[Group, int]:
    """What the row's name means, and its limit on delay. Only new controllers' names come from the row."""
    sites, links, faults, limit = dict(group.sites), dict(group.links), group.faults, 100
    for words in row["variant"].split("; "):
        if said := re.match(
            r"(buy|drop) (\w+) to (\w+)(?: at price (\d+), (\d+) ms(?:, (\d) circuits)?)?$", words
        ):
            links.pop(pair := frozenset(said.group(2, 3)), None)
            if said[1] == "buy":
                links[pair] = tuple(map(int, said.groups("1")[3:])) if said[4] else group.offers[pair]
        elif said := re.match(r"add a controller at (\w+)", words):
            nodes = json.loads(re.search(rf'"{said[1]}" = (.*)', row["design"]["network"])[1])
            sites[said[1]] = [*sites[said[1]], nodes[len(sites[said[1]])]]
        elif words.startswith("survive"):
            faults = tuple(words.removeprefix("survive ").split(" or "))
        elif words != "as it is":
            limit = int(re.fullmatch(r"within (\d+) ms", words)[1])
    return Group(sites, links, {}, faults), limit


def flaws(group: Group, rows: list[dict], signed: bool) -> list[str]:
    found, seen = [], []
    for row in rows:
        its, limit = variant(group, row)
        links = (
            f"{{ between = {sorted(pair)}, price = {p}, delay = {d}, circuits = {c} }}"
            for pair, (p, d, c) in its.links.items()
        )
        text = f"lan = {{ price = 1, delay = 1 }}\nlinks = [{', '.join(links)}]\n[sites]\n"
        problem = Problem.on_network(text + "\n".join(f"{s} = {n}" for s, n in its.sites.items()), its.faults)
        problem, plans = problem.with_signature() if signed else problem, row["plans"]
        wrong = [one for plan in plans if (one := flaw(plan, problem, limit))]
        prices = {plan["ranks"][0]: plan["price"] for plan in plans}
        is_whole = prices.keys() == set(problem.ranks)
        shown = (
            (round(fmean(prices.values()), 1), max(p["delay"] for p in plans)) if is_whole else (None, None)
        )
        if (row["verdict"] == "found", row["price"], row["delay"]) != (is_whole, *shown):
            wrong.append("its line does not match its plans")
        found += [f"{row['group']}, {row['variant']}: {one}" for one in wrong]
        seen.append((row["variant"], its, limit, prices))
    for name, rich, loose, prices in seen:
        for other, poor, tight, its in seen:
            is_milder = rich.faults == poor.faults or (
                rich.faults == ("byzantine:1",) and "byz" in poor.faults[0]
            )
            is_richer = (
                rich.sites == poor.sites and poor.links.items() <= rich.links.items() and loose >= tight
            )
            # A variant that a theorem rules out is not searched for the origins that remain.
            is_asked = bool(prices) or name == "as it is" or len(its) == sum(map(len, poor.sites.values()))
            if (
                is_milder
                and is_richer
                and is_asked
                and any(prices.get(one, math.inf) > its[one] for one in its)
            ):
                found.append(f"{rows[0]['group']}: an inversion, since {name!r} is dearer than {other!r}")
    return found


@click.command(help=__doc__)
@click.option("--groups", default=400, show_default=True)
@click.option("--workers", type=int, help="Of the cluster, and for the check.  [default: all cores]")
@click.option("--seed", default=0, show_default=True, help="Another seed has other designs.")
@click.option("--time", "effort", type=float, help="Search for this long, in place of the usual effort.")
@click.option("--signed/--unsigned", default=True, show_default=True)
def main(groups: int, workers: int | None, seed: int, effort: float | None, signed: bool) -> None:
    with tempfile.TemporaryDirectory() as name:
        fleet = write_fleet((folder := Path(name)) / "fleet.xlsx", groups, seed)
        command = [sys.executable, "-m", "rbfoundry", "study", "fleet.xlsx", "--json", "--data=ledger"]
        command += [f"--what-if={one}" for one in WHAT_IFS] + ["--unsigned"] * (not signed)
        command += [f"--workers={workers}"] * bool(workers) + [f"--time={effort}"] * bool(effort)
        began = time.monotonic()
        with (folder / "printed").open("w") as output:
            watch(subprocess.Popen(command, cwd=folder, stdout=output))
        seconds, printed = time.monotonic() - began, json.loads((folder / "printed").read_text())
        click.echo(jobs_in(folder))
    rows = {name: [row for row in printed["rows"] if row["group"] == name] for name in fleet}
    if printed["notes"] or any(len(its) < 10 for its in rows.values()):
        raise click.ClickException(f"a group lacks variants: {printed['notes'][:3]}")
    every, unserved = printed["rows"], [its for its in rows.values() if its[0]["verdict"] != "found"]
    click.echo(
        f"{len(every)} variants in {seconds:.0f} s: {dict(Counter(row['verdict'] for row in every))}. "
        f"Geometric mean price {geometric_mean(row['price'] for row in every if row['price']):.1f}. "
        f"{sum(any(row['suggested'] for row in its) for its in unserved)} of {len(unserved)} unserved groups "
        "have advice."
    )
    with ProcessPoolExecutor(workers) as pool:
        checked = pool.map(flaws, fleet.values(), rows.values(), [signed] * groups)
        if wrong := [one for some in checked for one in some]:
            raise click.ClickException("\n".join(wrong))
    click.echo(f"No inversion. All {sum(len(row['plans']) for row in every)} plans were proved again.")


if __name__ == "__main__":
    main()
