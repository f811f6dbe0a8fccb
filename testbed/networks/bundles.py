"""The example networks' plans, as controllers take them."""

from functools import cache

from rbfoundry.cli.files import read_plans
from rbfoundry.cli.proofs import prove_plans
from rbfoundry.controller.bundle import OriginPlan
from testbed.networks.known import FOLDER, problem_of


def answer_file(name):
    """The best known answer, or else one that a default search has found."""
    return best if (best := FOLDER / f"{name}.json").exists() else FOLDER / f"{name}.found.json"


@cache
def proven_bundle(name):
    plans = [OriginPlan(plan.ranks, plan.source) for plan in read_plans(answer_file(name))]
    return prove_plans(plans, problem_of(name))
