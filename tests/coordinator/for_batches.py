"""Batches of requests on networks, in a scripted world."""

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.requests.origins import prepared_or_refused
from tests.coordinator.for_networks import FAULTS, PAIR
from tests.coordinator.world import TICK

UNEVEN = PAIR.replace('"a4"]', '"a4", "a5"]')
FROM_A = "a1", "a2", "a3", "a4", "a5", "b1", "b2", "b3", "b4"


def batch(world, networks, engineer="ada", name="b"):
    """Returns the ids of its requests."""
    questions = tuple(api.Question(faults=FAULTS, network=network) for network in networks)
    world.do(
        c.SubmitBatch(name, engineer, api.BatchPart(questions), tuple(map(prepared_or_refused, questions)))
    )
    world.run(0)
    return [api.batched_id(name, index) for index in range(len(questions))]


def until_closed(world, most=60):
    while world.counts.open_requests:
        world.run(TICK)
        assert world.now < most
