"""The plans of the example networks and of two tiny ones, as controllers take them."""

import re
from functools import cache

from rbfoundry.cli.files import read_plans
from rbfoundry.controller.bundle import OriginPlan
from rbfoundry.controller.proving import prove_plans
from rbfoundry.core.problem import Problem
from testbed.networks.known import FOLDER, problem_of

SQUARE = """lan = { price = 1, delay = 1 }
links = [
  { between = ["a", "b"], price = 1, delay = 1 },
  { between = ["b", "c"], price = 1, delay = 1 },
  { between = ["c", "d"], price = 5, delay = 1 },
  { between = ["d", "a"], price = 9, delay = 1 },
]
[sites]
north = ["a"]
east = ["b"]
south = ["c"]
west = ["d"]
"""
BOTH_WAYS = """protocol both-ways
role near = 2
role far = 1
on broadcast: send A to near, deliver
at near on A from 1 of origin+far: send A to far, deliver
at far on A from 1 of near: send A to near, deliver
"""
CORE_OF_FOUR = """protocol core-of-four
role core = 3
role rest = remaining
on broadcast: send INIT to origin+core
at origin+core on INIT from origin: send ECHO to origin+core
at origin+core on ECHO from 3 of origin+core: send READY to all
at origin+core on READY from 2 of origin+core: send READY to all
on READY from 3 of origin+core: deliver
"""
THROUGH_THE_CORE = """protocol through-the-core
role core = 4
role rest = remaining
on broadcast: send INIT to core
at core on INIT from origin: send ECHO to core
at core on ECHO from 3 of core: send READY to all
at core on READY from 2 of core: send READY to all
on READY from 3 of core: deliver
"""
SPOKES = """lan = { price = 1, delay = 1 }
links = [
  { between = ["centre", "east"], price = 10, delay = 5 },
  { between = ["centre", "west"], price = 20, delay = 9 },
]
[sites]
centre = ["a", "b", "c", "d"]
east = ["e"]
west = ["f"]
[domains]
outpost = [["east"], ["west"]]
"""


def answer_file(name):
    """The best known answer, or else one that a default search has found."""
    return best if (best := FOLDER / f"{name}.json").exists() else FOLDER / f"{name}.found.json"


@cache
def proven_bundle(name):
    plans = [OriginPlan(plan.ranks, plan.source) for plan in read_plans(answer_file(name))]
    return prove_plans(plans, problem_of(name))


@cache
def square(names="abcd"):
    """`names` go round it."""
    renaming = str.maketrans("abcd", names)
    problem = Problem.on_network(re.sub('"."', lambda name: name[0].translate(renaming), SQUARE), ["crash:1"])
    plans = [
        OriginPlan(tuple(ranks.translate(renaming)), BOTH_WAYS) for ranks in ("abdc", "bacd", "cbda", "dacb")
    ]
    return problem, prove_plans(plans, problem)


@cache
def spokes():
    problem = Problem.on_network(SPOKES, ["byzantine:1,outage:1@outpost"])
    plans = [
        OriginPlan(each.ranks, CORE_OF_FOUR if each.ranks[0] < "e" else THROUGH_THE_CORE)
        for each in problem.origins()
    ]
    return problem, prove_plans(plans, problem)
