import json
from dataclasses import replace

import pytest

from rbfoundry.check import check
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Reason
from rbfoundry.language.parse import parse
from rbfoundry.language.tariff import Charges
from rbfoundry.proof import prove as proving
from rbfoundry.proof.agreement import agree, conflict
from rbfoundry.proof.prove import check_plan, confirm, confirm_plan, prove, prove_plan
from rbfoundry.recheck import Recheck, build_id
from testbed.known import source
from testbed.networks.known import known_plans

MODEL = Model(7, liars=2)
RIGHT, WRONG = source("bracha"), source("wrong-one-witness")
PASS, FAILURE = (check(parse(text, MODEL), MODEL) for text in (RIGHT, WRONG))


@pytest.fixture(autouse=True)
def state_folder(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path))


@pytest.mark.parametrize(("text", "outcome"), [(RIGHT, "verified"), (WRONG, "failed")])
def test_agreement(text, outcome, tmp_path):
    verdict = prove(text, MODEL)
    assert (verdict.outcome, verdict.recheck_build) == (outcome, build_id())
    assert not list(tmp_path.iterdir())


@pytest.mark.parametrize(
    ("text", "claim"),
    [
        (WRONG, replace(PASS, messages=FAILURE.messages, steps=FAILURE.steps)),
        (RIGHT, replace(FAILURE, messages=PASS.messages, steps=PASS.steps)),
        (RIGHT, replace(PASS, messages=89)),
        (RIGHT, replace(PASS, steps=2)),
    ],
)
def test_a_disagreement_is_inconclusive_loud_and_saved(text, claim, tmp_path, caplog):
    verdict = prove(text, MODEL, checker=lambda *_, **__: claim)
    assert (verdict.outcome, verdict.reason, verdict.rechecked) == (
        "inconclusive",
        Reason.DISAGREEMENT,
        False,
    )
    assert [(entry.levelname, entry.message[:5]) for entry in caplog.records] == [("CRITICAL", "ALARM")]
    (path,) = tmp_path.rglob("*.json")
    record = json.loads(path.read_text())
    assert (record["source"], record["checker"]) == (text, claim.to_json())
    assert record["rechecker"]["build"] == build_id() and str(path) in verdict.detail


def test_a_disagreement_that_cannot_be_saved_is_printed_whole(tmp_path, caplog):
    (tmp_path / "rbfoundry").write_text("in the way")
    assert confirm(WRONG, PASS).reason is Reason.DISAGREEMENT
    assert json.dumps(WRONG) in caplog.text


def test_without_the_recheckers_answer_only_a_failure_stands(monkeypatch):
    silence = Recheck("inconclusive", None, None, None, "the re-check stopped", build_id())
    monkeypatch.setattr(proving, "recheck", lambda *_: silence)
    assert prove(RIGHT, MODEL).reason is Reason.NOT_RECHECKED
    assert prove(WRONG, MODEL) == FAILURE


def test_two_undecided_results_neither_agree_nor_conflict():
    undecided = PASS.doubted(Reason.TIME_LIMIT, "")
    second = Recheck("inconclusive", None, PASS.messages, PASS.steps, "", build_id())
    assert not agree(undecided, second) and not conflict(undecided, second)
    assert not agree(PASS, second) and not conflict(PASS, second)


def test_the_rechecker_never_makes_a_pass_by_itself():
    assert prove(RIGHT, MODEL, max_states=5).reason is Reason.STATE_LIMIT


PLAN = known_plans("triangle-9")[0]


def test_a_plan_is_proven_when_both_agree_on_all_five_costs():
    verdict, charges = prove_plan(PLAN.source, PLAN.problem)
    assert (verdict.outcome, verdict.rechecked) == ("verified", True)
    assert (*charges, verdict.messages, verdict.steps) == PLAN.costs


@pytest.mark.parametrize("cost", Charges._fields)
def test_a_disagreement_on_a_plans_charges_is_saved_with_its_network(cost, tmp_path):
    first = check_plan(PLAN.source, PLAN.problem)
    wrong = first._replace(charges=first.charges._replace(**{cost: 1}))
    verdict, _ = confirm_plan(PLAN.source, PLAN.problem, wrong)
    assert (verdict.reason, verdict.rechecked) == (Reason.DISAGREEMENT, False)
    (path,) = tmp_path.rglob("*.json")
    assert json.loads(path.read_text())["problem"]["network_text"] == PLAN.problem.network_text


def test_a_verdict_is_not_confirmed_for_other_ranks():
    plan = known_plans("mesh-12")[0]
    with pytest.raises(ValueError, match="not for this problem"):
        confirm_plan(plan.source, plan.problem.from_origin("d1"), check_plan(plan.source, plan.problem))


def test_a_plan_that_runs_out_of_time_is_inconclusive_and_keeps_its_price():
    verdict, charges = prove_plan(PLAN.source, PLAN.problem, seconds=1e-9)
    assert (verdict.reason, charges.price, charges.delay) == (Reason.TIME_LIMIT, PLAN.costs[0], None)
