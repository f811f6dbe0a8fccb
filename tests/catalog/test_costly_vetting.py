"""A command with many placements is vetted outside the leader's process."""

import asyncio
import os

import pytest
import zstandard

from rbfoundry.catalog import commands as c
from rbfoundry.catalog.application import Catalog
from rbfoundry.catalog.records import Bearings, Stamp, Ties, decode, encode, packed
from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem
from rbfoundry.language.tariff import Charges
from rbfoundry.replica.intake import Intake
from testbed.networks.known import problem_of
from tests.system.pooled import vetted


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
        process = int(asyncio.run(vetted(intake, command)).answer)
    finally:
        intake.close()
    assert (process != os.getpid()) == elsewhere


def test_a_large_command_is_sent_compressed_and_none_unpacks_past_the_limit():
    command = c.Revoke("token " * 9999)
    sent = packed(encode(command))
    assert len(sent) < 999 and decode(sent, c.Revoke) == command
    for bad in sent[:-1], sent[:5], zstandard.compress(encode(c.Revoke(" " * (9 << 20)))):
        with pytest.raises(InputError):
            decode(bad, c.Revoke)
