import json
from dataclasses import replace

import pytest

from rbfoundry.check import check
from rbfoundry.core.accounts import Tally
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Outcome, Reason, Verdict
from rbfoundry.language.parse import parse
from testbed.known import source

MODEL = Model(7, liars=2)
RIGHT, WRONG = (parse(source(name), MODEL) for name in ("bracha", "wrong-one-witness"))
PASS, FAILURE = check(RIGHT, MODEL), check(WRONG, MODEL)


@pytest.mark.parametrize("verdict", [PASS, FAILURE, check(RIGHT, MODEL, max_states=3)])
def test_json_round_trip(verdict):
    assert Verdict.from_json(json.loads(json.dumps(verdict.to_json()))) == verdict


def test_only_an_exhausted_search_is_verified():
    for reason in set(Reason) - {Reason.EXHAUSTED, Reason.VIOLATION}:
        for verdict in (PASS, FAILURE):
            assert verdict.doubted(reason, "why").outcome is Outcome.INCONCLUSIVE


@pytest.mark.parametrize(
    "change",
    [
        {"reason": "state-limit"},
        {"reason": "finished"},
        {"accounts": None},
        {"accounts": {"reduction": "full", "placements": [1, -1], "ranges": []}},
        {"steps": None},
        {"messages": "90"},
        {"key": 7},
        {"model": {"n": 7.5}},
        {"model": []},
        {"violation": "totality"},
    ],
)
def test_a_doctored_pass_is_not_read(change):
    with pytest.raises(InputError, match="not a verdict"):
        Verdict.from_json(PASS.to_json() | change)


@pytest.mark.parametrize("data", [None, [], "verified", {"verdict": "verified"}])
def test_other_json_is_not_read(data):
    with pytest.raises(InputError, match="not a verdict"):
        Verdict.from_json(data)


def test_evidence_must_bear_the_outcome_out():
    assert PASS.flaw(RIGHT) is None and FAILURE.flaw(WRONG) is None
    assert "placements" in replace(PASS, accounts=replace(PASS.accounts, placements=Tally())).flaw(RIGHT)
    assert "another search" in replace(PASS, states=1).flaw(RIGHT)
    assert "does not replay" in FAILURE.flaw(RIGHT)
    assert "does not violate" in replace(FAILURE, violation="integrity").flaw(WRONG)
