"""A command with many placements is vetted outside the leader's process."""

import asyncio
import os

import pytest

from rbfoundry.catalog import commands as c
from rbfoundry.catalog.application import Catalog
from rbfoundry.catalog.records import Bearings, Stamp, Ties, encode
from rbfoundry.core.problem import Problem
from rbfoundry.language.tariff import Charges
from rbfoundry.replica.intake import Intake
from testbed.networks.known import problem_of


class Telling(Catalog):
    def vet(self, command):
        return str(os.getpid()).encode()


@pytest.mark.parametrize(("fault", "elsewhere"), [("byzantine:2,crash:3", True), ("byzantine:1", False)])
def test_many_placements_go_to_another_process(fault, elsewhere):
    ring = problem_of("ring-15")
    problem = Problem(ring.n, (fault,), ring.network_text, ring.ranks)
    plan = "#" * 600, (), Bearings((), (), ()), "key", Charges(1, 1, 1), (), Ties()
    command = encode(c.Offer(Stamp("w", "life", 1), (), plan=c.PlanListing("id", problem, *plan)))
    intake = Intake(Telling())
    try:
        process = int(asyncio.run(intake.vet(command, bulk=False)).answer)
    finally:
        intake.close()
    assert (process != os.getpid()) == elsewhere
