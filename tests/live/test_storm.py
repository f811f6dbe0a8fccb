"""In the storm the protocol alone must finish every instance, though the change of epoch would cure any."""

import pytest

from rbfoundry.core.model import Model
from rbfoundry.live import run_live
from testbed.known import source
from tests.live.planted import plant

LOSES_VOTES_WITH_A_CONNECTION = """
from rbfoundry.controller.streams.votes.voting import Voting
Voting.repeat = lambda *_: None
"""
GROUPS = [
    ("bracha", 7, "byzantine:2"),
    ("bracha", 7, "byzantine:1,crash:1,uniform"),
    ("ring", 5, "crash:2"),
    ("majority-ack", 3, "crash:1,uniform"),
]
NAIVE = "protocol naive\non broadcast: send M to all\non M from origin: deliver\n"


def run(text, n, fault, seed, folder):
    return run_live(text, Model.parse(n, fault), seed=seed, folder=folder / f"{seed}{fault}", blind=True)


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(("name", "n", "fault"), GROUPS)
def test_every_instance_is_finished_with_nothing_fetched(tmp_path, name, n, fault, seed):
    result = run(source(name), n, fault, seed, tmp_path)
    assert result.outcome == "confirmed", result.summary()


def test_a_runtime_that_loses_votes_is_caught(tmp_path, monkeypatch):
    plant(monkeypatch, LOSES_VOTES_WITH_A_CONNECTION)
    results = (run(source(name), n, fault, seed, tmp_path) for seed in range(3) for name, n, fault in GROUPS)
    assert any(result.reason.startswith("in instance") for result in results)


@pytest.mark.parametrize(
    ("text", "n", "fault", "violation"),
    [
        (NAIVE, 7, "crash:2", "totality"),  # which an offer would mend
        (source("wrong-init-from-anyone"), 4, "byzantine:1", "integrity"),  # which signatures would stop
    ],
    ids=["a partial broadcast", "a forgery"],
)
def test_the_runtime_hides_no_fault_that_the_drills_have_missed(
    tmp_path, monkeypatch, text, n, fault, violation
):
    monkeypatch.setattr("rbfoundry.live.audit.broken_drills", lambda *_: ())
    for seed in range(3):
        result = run(text, n, fault, seed, tmp_path)
        assert (result.outcome, result.violation) == ("violated", violation)
        assert result.reason.startswith("in instance")
        assert "change of epoch" not in result.faults
