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
    ("name", "ways", "neighbours", "inner"),
    [("b", [""], "d", "de"), ("d", ["b", "c", "bc", "cb"], "bce", "e"), ("e", ["db", "dc"], "d", "d")],
)
def test_each_has_every_way_out_and_waits_for_all_that_may_need_it(name, ways, neighbours, inner):
    operator, problem = Operator(), Problem.on_network(LINE, ["crash:0"])
    last = operator.certify("abcde", problem.faults, network=problem.network)
    exits = Exits(operator.keys(name).public, last, operator.certify("afg", ["crash:1"]))

    def names(keys):
        return "".join(map(operator.chain.name_of, keys))

    assert {names([key]): [*map(names, each)] for key, each in exits.ways.items()} == {"a": ways}
    assert (names(exits.neighbours), {*names(exits.inner)}) == (neighbours, {*inner})


def test_on_a_ring_the_long_way_round_serves_too():
    sites = "".join(f'site_{name} = ["{name}"]\n' for name in "abcdefg")
    pairs = zip("abcdefg", "bcdefga", strict=True)
    links = ", ".join(f'{{ between = ["{one}", "{other}"], price = 1, delay = 1 }}' for one, other in pairs)
    text = f"lan = {{ price = 1, delay = 1 }}\nlinks = [{links}]\n[sites]\n{sites}"
    operator, problem = Operator(), Problem.on_network(text, ["crash:1"])
    last = operator.certify("abcdefg", problem.faults, network=problem.network)
    group = operator.certify("abc", ["crash:1"])
    a, _, c, d, e, f, g = last.keys
    assert Exits(e, last, group).ways == {c: [(d,)], a: [(f, g)]}
    assert all(e in Exits(relay, last, group).inner for relay in (f, g))
