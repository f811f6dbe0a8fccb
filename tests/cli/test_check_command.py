import json
import subprocess
import sys

import pytest

from testbed.known import DATA

RIGHT, WRONG, LARGER = (
    DATA / "protocols" / f"{n}.rbp" for n in ("bracha", "wrong-one-witness", "optimistic")
)
GROUP = ("--n", "7", "--fault", "byzantine:2")


def run(*arguments):
    command = [sys.executable, "-m", "rbfoundry", "check", *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def verdicts(*arguments):
    result = run(*arguments, *GROUP, "--json")
    return result.returncode, [json.loads(line) for line in result.stdout.splitlines()]


def test_verified():
    code, (verdict,) = verdicts(RIGHT)
    assert (code, verdict["verdict"], verdict["messages"], verdict["steps"]) == (0, "verified", 90, 3)
    assert verdict["model"] == {"n": 7, "liars": 2, "crashes": 0, "uniform": False}
    assert verdict["rechecked"] is True and len(verdict["key"]) == 64 and verdict["states"] > 0


def test_failed():
    code, (verdict,) = verdicts(WRONG)
    assert (code, verdict["verdict"], verdict["violation"]) == (10, "failed", "totality")
    assert {step.get("type") for step in verdict["trace"]["steps"]} == {"INIT", "WITNESS", None}


@pytest.mark.parametrize(
    ("limit", "reason"),
    [
        (("--max-states", 9), "state-limit"),
        (("--memory", 1), "memory-limit"),
        (("--time", 0.01), "time-limit"),
    ],
)
def test_inconclusive(limit, reason):
    code, (verdict,) = verdicts(RIGHT, "--reduce", "none", *limit)
    assert (code, verdict["verdict"], verdict["reason"]) == (20, "inconclusive", reason)


@pytest.mark.parametrize(
    ("files", "expected"), [((RIGHT, RIGHT), 0), ((RIGHT, LARGER), 20), ((LARGER, WRONG, RIGHT), 10)]
)
def test_several_files(files, expected):
    code, results = verdicts(*files, "--max-states", 35)
    assert (code, [result["file"] for result in results]) == (expected, [str(file) for file in files])


def test_no_recheck_says_so():
    assert verdicts(RIGHT, "--no-recheck")[1][0]["rechecked"] is False
    assert "NOT re-checked" in run(RIGHT, *GROUP, "--no-recheck").stdout


def test_shards_count_the_same_states():
    alone, shared = (verdicts(RIGHT, "--reduce", "order", *more)[1][0] for more in ((), ("--shards", 2)))
    assert (shared["verdict"], shared["rechecked"], shared["states"]) == ("verified", True, alone["states"])


def test_a_terminal_gets_the_verdict_and_then_a_story():
    lines = run(WRONG, *GROUP).stdout.splitlines()
    assert "How it goes wrong" in lines[2] and lines[0].startswith("FAILED") and "totality" in lines[0]
    assert run(RIGHT, *GROUP).stdout.startswith("VERIFIED")


def test_a_likely_slip_is_pointed_out(tmp_path):
    (tmp_path / "slip.rbp").write_text(RIGHT.read_text().replace("on ECHO", "on EHCO"))
    result = run(tmp_path / "slip.rbp", *GROUP, "--json")
    assert "EHCO" in result.stderr and json.loads(result.stdout)["verdict"] == "failed"


@pytest.mark.parametrize(
    ("arguments", "message"),
    [
        (("--n", 1000), "n is 1000"),
        (("--fault", "gremlins:2"), "gremlins"),
        (("--max-states", "abc"), "abc"),
        (("--time", "nan"), "nan"),
        (("--shards", 0), "--shards"),
        (("--reduce", "most"), "most"),
        (("missing.rbp",), "missing.rbp"),
        ((DATA / "known-answers.jsonl",), "known-answers.jsonl"),
        ((__file__,), "test_check_command.py: line 1"),
    ],
)
def test_bad_input(arguments, message):
    result = run(RIGHT, *(GROUP[2:] if "--n" in arguments else GROUP), *arguments)
    assert (result.returncode, result.stdout) == (2, "")
    assert message in result.stderr and "Traceback" not in result.stderr


def test_an_unknown_fault_model_is_named():
    result = run(RIGHT, "--n", 7, "--fault", "gremlins:2")
    assert result.returncode == 2 and "'gremlins:2': expected crash:C" in result.stderr
