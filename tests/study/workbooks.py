"""Small inventories, and an independent check of a study's rows."""

import csv
import shutil
from pathlib import Path

from rbfoundry.core.problem import Problem
from rbfoundry.fleet.inventory.reader import read_inventory
from rbfoundry.proof.prove import prove_plan
from rbfoundry.study.designs import Design

EXAMPLES = Path(__file__).parents[2] / "examples" / "substations"


def copied(folder, *names):
    return next(iter([Path(shutil.copy(EXAMPLES / name, folder)) for name in names]))


def designs(path=EXAMPLES / "region.xlsx", signed=True):
    return {group.name: Design.of(group, signed) for group in read_inventory(path).groups}


def write_csv(path, rows, encoding="utf-8", delimiter=","):
    with path.open("w", newline="", encoding=encoding) as file:
        csv.writer(file, delimiter=delimiter).writerows(rows)
    return path


def assert_proven(row):
    """`row` is as `--json` prints it."""
    design = row["design"]
    problem = Problem.on_network(design["network"], design["faults"])
    for plan in row["plans"]:
        ranked = (problem.with_signature() if design["signed"] else problem).ranked(plan["ranks"])
        verdict, charges = prove_plan(plan["source"], ranked)
        assert (verdict.outcome, *charges[:2]) == ("verified", plan["price"], plan["delay"])
        assert charges.delay <= (design["max_delay"] or charges.delay)
    is_whole = row["verdict"] in ("found", "over-budget")
    assert is_whole == ([plan["ranks"][0] for plan in row["plans"]] == list(problem.ranks))


def ring(sizes, faults, closed=True, prefix="s"):
    sites = [f"{prefix}{at}" for at in range(len(sizes))]
    pairs = zip(sites, sites[1:] + sites[:1] * closed, strict=False)
    links = ", ".join(f"{{ between = {list(pair)}, price = 10, delay = 5 }}" for pair in pairs)
    nodes = (f"{site} = {[f'{site}n{at}' for at in range(n)]}" for site, n in zip(sites, sizes, strict=True))
    text = f"lan = {{ price = 1, delay = 1 }}\nlinks = [{links}]\n[sites]\n" + "\n".join(nodes)
    return Design("ring", text, tuple(faults.split(" or ")))


def north(folder, faults, *links, **others):
    """CSV files in which North, and any other groups, have two controllers at each of their sites."""
    groups = {"North": (faults, "Alton Barry Colne"), **others}
    rows = [(name, site, its) for name, (its, sites) in groups.items() for site in sorted(sites.split() * 2)]
    header = "From,To,Price,Delay (ms),Via,Circuits,Monthly rent (EUR),Status"
    (folder / "links.csv").write_text("\n".join([header, *links, ""]))
    lines = [(name, f"RTU-{at}", site, its, "links.csv") for at, (name, site, its) in enumerate(rows, 1)]
    return write_csv(
        folder / "grid.csv", [("Group", "Controller", "Substation", "Must survive", "Network file"), *lines]
    )
