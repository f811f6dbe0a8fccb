"""The ways out for removed members, on a line of four sites of which the second has two members."""

import pytest

from rbfoundry.controller.machine.exits import Exits
from rbfoundry.core.problem import Problem
from testbed.certificates import Operator

LINE = """lan = { price = 1, delay = 1 }
links = [
  { between = ["one", "two"], price = 1, delay = 1 },
  { between = ["two", "three"], price = 1, delay = 1 },
  { between = ["three", "four"], price = 1, delay = 1 },
]
[sites]
one = ["a"]
two = ["b", "c"]
three = ["d"]
four = ["e"]
"""


@pytest.mark.parametrize(
    ("name", "ways", "ahead", "behind"),
    [("b", [""], "", "d"), ("d", ["b", "c"], "bc", "e"), ("e", ["db", "dc"], "d", "")],
)
def test_each_goes_through_those_that_are_nearer_and_waits_for_the_rest(name, ways, ahead, behind):
    operator, problem = Operator(), Problem.on_network(LINE, ["crash:0"])
    last = operator.certify("abcde", problem.faults, network=problem.network)
    exits = Exits(operator.keys(name).public, last, operator.certify("afg", ["crash:1"]))

    def names(keys):
        return "".join(map(operator.chain.name_of, keys))

    assert {names([key]): [*map(names, each)] for key, each in exits.ways.items()} == {"a": ways}
    assert (names(exits.ahead), names(exits.behind)) == (ahead, behind)
