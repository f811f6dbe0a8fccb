"""The example networks' plans, as controllers take them."""

from functools import cache

from rbfoundry.cli.files import read_plans
from rbfoundry.cli.proofs import prove_plans
from rbfoundry.controller.bundle import OriginPlan
from testbed.networks.known import FOLDER, problem_of


@cache
def proven_bundle(name):
    plans = [OriginPlan(plan.ranks, plan.source) for plan in read_plans(FOLDER / f"{name}.json")]
    return prove_plans(plans, problem_of(name))
