"""The models of the rules within their quick bounds. `python -m testbed.streams.model long` goes further."""

import json
from dataclasses import replace

import pytest

from testbed.streams.model.__main__ import FAILURES
from testbed.streams.model.cases import LIMITS, QUICK, WITHOUT, model_of
from testbed.streams.model.explore import Result, explore, hunt, replay

pytestmark = pytest.mark.slow

STATES = {
    "pair, two slots, a lost folder": 44_073,
    "pair, both members replaced": 8_077,
    "pair, the peer renewed, a lost folder": 16_754,
    "pair, the origin renewed, a lost folder": 15_129,
    "pair, a new key beside the old one": 471,
    "pair, a renewal and then the origin gone": 16_857,
    "pair, a renewal with the origin gone": 1_197,
    "pair, two members gone in turn": 2_970,
    "three and then a pair, a stolen key": 28_102,
    "three, two slots": 1_356,
    "four, two crashes, a slow protocol": 211,
    "three, an old folder": 3_675,
    "three, uniform, a lost folder": 32_096,
    "three, uniform, an old folder": 40_190,
    "three, the origin removed": 11_142,
    "three, uniform, the origin gone": 20_836,
    "three, two keys renewed": 3_625,
    "three, a forced closing": 4_605,
    "three, a stolen key": 11_580,
    "four, a lying peer": 480,
    "four, a lying origin": 225,
    "four, uniform, a lying origin": 500,
    "four, a change, a lying origin": 15_607,
    "four, the origin renewed, a lying peer": 22_610,
    "six, a liar and a crash": 18_504,
    "votes of four, a key renewed": 2_538,
    "votes of six, a lost folder": 128_965,
    "votes of six, a new key on an empty folder": 24_034,
    "recall among six, a lost folder": 93_677,
    "recall among six, an old folder whose peers answer at once": 6_480,
    "streams of a pair, a lost folder": 20_651,
    "streams of three, an old folder": 2_250,
    "streams of four, a liar": 13_572,
    "streams of six, a liar and a crash": 16_964,
    "order in a pair": 91,
    "order of three, a change": 23_422,
    "order in a pair that grows, a key renewed": 4_729,
    "order in a pair, a broadcast that outlives its epoch": 8_437,
    "order in a pair that grows, a broadcast that outlives its epoch": 28_446,
    "order of four": 721,
    "order of five, a member gone": 26_582,
    "order of seven, a liar": 4_462,
}
RUNS = json.loads(FAILURES.read_text())


@pytest.mark.parametrize("name", QUICK)
def test_the_promises_hold_in_every_state(name):
    assert explore(model_of(QUICK[name])) == Result(STATES[name])


@pytest.mark.parametrize("clause", WITHOUT)
def test_a_run_breaks_a_promise_without_each_clause_and_not_with_it(clause):
    promise, run = RUNS[clause]["breaks"], RUNS[clause]["run"]
    assert promise and replay(model_of(WITHOUT[clause]), run) == promise
    assert replay(model_of(replace(WITHOUT[clause], without="")), run) is None


@pytest.mark.parametrize("name", LIMITS)
def test_each_limit_of_the_contract_is_real(name):
    assert RUNS[name]["breaks"] and replay(model_of(LIMITS[name]), RUNS[name]["run"]) == RUNS[name]["breaks"]


def test_the_search_finds_the_shortest_failing_run():
    result = explore(model_of(WITHOUT["followers wait for a quorum"]))
    assert result[1:] == (
        "what is delivered reaches all, with a dead",
        ("a signs 0", "b follows offers of 0"),
    )


def test_random_walks_find_a_failing_run():
    model = model_of(WITHOUT["drain to a lasting set"])
    assert replay(model, hunt(model, 1000))


def test_a_search_that_is_cut_short_is_no_pass():
    with pytest.raises(OverflowError):
        explore(model_of(QUICK["three, two slots"]), limit=100)
