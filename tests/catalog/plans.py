"""A plan on a small network, with its evidence."""

from functools import cache

from rbfoundry.check import check
from rbfoundry.language.parse import parse
from rbfoundry.worker.proving import evidence_of
from testbed.networks.known import known_plans

PLAN = known_plans("triangle-9")[0]


@cache
def proved(source=PLAN.source, problem=PLAN.problem, note=None):
    verdict = check(parse(source, problem.adversary), problem.adversary)
    return evidence_of(source, verdict, note, on=problem)
