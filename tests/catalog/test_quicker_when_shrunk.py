"""A text that loses its slowest listener may take fewer steps."""

import pytest

from rbfoundry import api
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.atlas.resizing import needed_by, resizes
from rbfoundry.catalog.records import Indexed
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.language.cost import cost
from rbfoundry.language.parse import parse
from rbfoundry.language.resize import resized, savings
from tests.catalog.bench import proved
from tests.coordinator.world import World

TEXT = """protocol careful
role core = 2
role near = 1
role far = 1
on broadcast: send M to core, deliver
at core on M from origin + core: send M to core + near, deliver
at core on M from core: send N to far, send O to far
at near on M from core: deliver
at far on N from core and O from core: deliver
"""


def test_the_estimate_of_a_shrunk_text_is_a_lower_bound():
    large, small = Model(5, crashes=1), Model(4, crashes=1)
    protocol = parse(TEXT, large)
    entry = Indexed("digest", cost(protocol, large), lines=9, savings=savings(protocol))
    [estimate] = resizes(Problem.of_models((small,)), [], {5: [entry]})
    assert estimate.costs[1] <= min(one.steps for one in resized(TEXT, 5, [small]))


def test_a_request_with_a_limit_on_steps_gets_the_shrunk_text():
    world, large = World(2), Model(5, crashes=1)
    world.do(c.Offer(world.stamp, (proved(TEXT, large),), savings=savings(parse(TEXT, large))))
    world.submit("r", faults=("crash:1",), n=4, seconds=0, max_steps=2)
    world.run(1)
    assert world.costs("r") == [(6, 2)]


@pytest.mark.parametrize(
    ("options", "waits"),
    [({}, False), ({"max_steps": 4}, False), ({"max_steps": 3}, True), ({"prefer": "fastest"}, True)],
)
def test_only_a_request_whose_winner_it_could_beat_waits_for_a_shrinking_that_is_unlikely_to_gain(
    options, waits
):
    own = [Indexed("own", (40, 4), 1)]
    hopeful = resizes(
        Problem.of_size(8, ["byzantine:1"]), own, {9: [Indexed("larger", (45, 4), 1, savings=(3, 3))]}
    )
    assert bool(needed_by(api.Question(8, ("byzantine:1",), 99, **options), hopeful, own)) == waits
