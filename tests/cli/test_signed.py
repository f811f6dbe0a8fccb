"""A signed file is checked like any other, and answers no search that did not ask for one."""

import json

import pytest

from tests.check.cases import ANSWERS, ONE_LIAR
from tests.cli.plans import run, verdicts

FOUR = ("--n", 4, "--fault", "byzantine:1")


@pytest.fixture
def file(tmp_path):
    (path := tmp_path / "signed.rbp").write_text(ONE_LIAR)
    return path


@pytest.mark.parametrize("options", [(), ("--shards", 2)])
def test_a_pass_says_what_it_relies_on(file, options):
    code, (verdict,) = verdicts(file, *FOUR, *options)
    assert (code, verdict["rechecked"], verdict["signed"], verdict["signatures"]) == (0, True, True, 0)
    assert verdict["relies_on"] in " ".join(run("check", file, *FOUR, *options).stdout.split())


@pytest.mark.parametrize("outcome", ["verified", "failed"])
def test_a_plan_is_checked_and_its_failure_replays(tmp_path, outcome):
    case = next(case for case in ANSWERS if "network" in case and case["verdict"] == outcome)
    (plan := tmp_path / "plan.rbp").write_text(case["source"])
    (network := tmp_path / "grid.toml").write_text(case["network"])
    _, (verdict,) = verdicts(
        plan, "--network", network, "--fault", case["fault"], "--ranks", ",".join(case["ranks"])
    )
    assert (verdict["verdict"], verdict["price"], verdict["signed"]) == (outcome, case["price"], True)
    (trace := tmp_path / "trace.json").write_text(json.dumps(verdict))
    assert run("replay", plan, "--trace", trace).returncode == (10 if outcome == "failed" else 2)


def test_a_search_does_not_answer_with_it(file, tmp_path):
    searched = run(
        "search",
        *FOUR,
        "--budget",
        9,
        "--from",
        file,
        "--data",
        tmp_path / "ledger",
        "--workers",
        2,
        "--json",
    )
    assert "the protocol is `signed`" in searched.stdout + searched.stderr
    assert all(one["messages"] == 9 for one in json.loads(searched.stdout or "{}").get("protocols", ()))
