import json
from dataclasses import replace

import pytest

from rbfoundry.check import check
from rbfoundry.core.model import Model
from rbfoundry.core.verdict import Reason
from rbfoundry.language.parse import parse
from rbfoundry.proof import prove as proving
from rbfoundry.proof.agreement import agree, conflict
from rbfoundry.proof.prove import confirm, prove
from rbfoundry.recheck import Recheck, build_id
from testbed.known import source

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
