"""A batch of sizes yields to its sender's single requests, as one on networks does."""

from rbfoundry import api
from rbfoundry.catalog.requests.batches import submission
from tests.coordinator.world import World


def test_a_single_request_goes_ahead_of_its_senders_batch():
    questions = tuple(api.Question(n, ("byzantine:2",), 999, seconds=600) for n in range(10, 22))
    (world := World(2)).do(submission("b", "ada", api.BatchPart(questions)))
    world.run(5)
    world.submit("single", seconds=20)
    spent = world.run(15)
    assert spent[7] > spent.total() / 2
