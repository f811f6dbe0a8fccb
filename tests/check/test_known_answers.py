import pytest

from rbfoundry.check import check
from rbfoundry.core.accounts import Reduction
from rbfoundry.core.replay import replay
from rbfoundry.core.verdict import Reason
from testbed.known import ANSWERS, load


def assert_known(verdict, case):
    place = f"--n {case['n']} --fault {case['fault']} {verdict.detail}\n{case['source']}"
    assert verdict.outcome == case["verdict"], place
    assert (verdict.messages, verdict.steps) == (case["messages"], case["steps"]), place
    if case["verdict"] == "failed":
        assert verdict.violation in case["violations"], place
        assert verdict.violation in replay(*load(case), verdict.trace), place


@pytest.mark.parametrize("n", sorted({case["n"] for case in ANSWERS}))
def test_every_known_answer(n):
    for case in ANSWERS:
        if case["n"] == n:
            assert_known(check(*load(case), max_states=1_000_000), case)


@pytest.mark.parametrize("stage", list(Reduction)[:-1])
def test_every_earlier_stage_gives_the_known_answer_where_it_finishes(stage):
    decided = 0
    for case in ANSWERS:
        if case["n"] <= (4 if stage is Reduction.NONE else 7):
            verdict = check(*load(case), reduce=stage, max_states=20_000)
            if verdict.reason is not Reason.STATE_LIMIT:
                assert_known(verdict, case)
                decided += 1
    assert decided >= (10 if stage is Reduction.NONE else 300)
