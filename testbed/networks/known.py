"""The example networks, their best known plans and the known answers in testbed/data."""

import json
import re
from typing import NamedTuple

from rbfoundry.core.problem import Problem
from testbed.known import DATA

FOLDER = DATA / "networks"
NETWORKS = sorted(path.stem for path in FOLDER.glob("*.toml"))
ANSWERS = [json.loads(line) for line in (DATA / "network-answers.jsonl").read_text().splitlines()]
FIGURES = json.loads((FOLDER / "figures.json").read_text())
COSTS = ("price", "delay", "most_sends", "messages", "steps")


class KnownPlan(NamedTuple):
    """`costs` are in the order of COSTS."""

    name: str
    problem: Problem
    source: str
    costs: tuple[int, ...]


def problem_of(name):
    """An example network, under the fault model that its comment names."""
    text = (FOLDER / f"{name}.toml").read_text()
    return Problem.on_network(text, re.findall(r"--fault (\S+)", text))


def known_plans(name):
    problem = problem_of(name)
    return [
        KnownPlan(
            f"{path.stem}-{plan['origin']}",
            problem.ranked(plan["ranks"]),
            plan["source"],
            tuple(plan[cost] for cost in COSTS),
        )
        for path in (FOLDER / f"{name}.json", FOLDER / f"{name}.fast.json")
        if path.exists()
        for plan in json.loads(path.read_text())["plans"]
    ]


def load_plan(case):
    """The problem of a known answer, in its ranks."""
    faults = case["fault"] if isinstance(case["fault"], list) else [case["fault"]]
    return Problem.on_network(case["network"], faults, case["ranks"])
