"""The re-checker and the exports on files in which each message bears the origin's signature."""

import json
import math

import pytest
from pysat.solvers import Cadical195

from rbfoundry.core.model import Model
from rbfoundry.recheck import recheck, recheck_plan
from rbfoundry.recheck.export.cnf import claim
from rbfoundry.recheck.network import read_plan
from rbfoundry.recheck.reader import Faults, read
from rbfoundry.recheck.violations import Questions
from rbfoundry.recheck.wiring import Wiring
from testbed.known import DATA

ANSWERS = [json.loads(line) for line in (DATA / "signed-answers.jsonl").read_text().splitlines()]
SMALL = [case for case in ANSWERS if case["n"] <= 7]


def faults_of(case):
    if "network" in case:
        return read_plan(case["source"], case["network"], [case["fault"]], case["ranks"]).faults
    model = Model.parse(case["n"], case["fault"])
    return Faults(model.liars, model.crashes, model.uniform)


def answer(case, text):
    if "network" in case:
        return recheck_plan(text, case["network"], [case["fault"]], case["ranks"])
    return recheck(text, case["n"], *faults_of(case))


def test_known_answers():
    for case in ANSWERS:
        said = answer(case, case["source"])
        assert (said.outcome, said.messages, said.steps) == (case["verdict"], case["messages"], case["steps"])


def test_the_solver_alone_and_the_exported_claim_give_the_known_answers():
    for case in SMALL:
        text, n, faults, fails = case["source"], case["n"], faults_of(case), case["verdict"] == "failed"
        wiring = Wiring(n, read(text, n, faults), signed=True)
        assert bool(Questions(wiring, faults).violation(math.inf)) == fails, case
        with Cadical195(bootstrap_with=claim(text, n, faults)) as solver:
            assert solver.solve() == fails, case


def test_without_the_word_a_file_is_no_safer_and_often_fails():
    both = [
        (case["verdict"], answer(case, case["source"].replace("\nsigned\n", "\n")).outcome) for case in SMALL
    ]
    assert ("failed", "verified") not in both and both.count(("verified", "failed")) > 10


@pytest.mark.parametrize(
    "declared", ["signed A", "signed\ncertified A", "signed\nsigned", "role r = 3\nsigned"]
)
def test_other_declarations_are_never_a_pass(declared):
    text = "protocol flood\n{}\non broadcast: send A to all\non A from all: send A to all, deliver\n"
    assert recheck(text.format("signed"), 4, 0, 1, False).outcome == "verified"
    assert recheck(text.format(declared), 4, 0, 1, False).outcome == "inconclusive"
