"""One real run with every fault, and what the `chaos` command refuses."""

import json
from pathlib import Path

import pytest

from testbed.chaos import history as h
from testbed.chaos.faults import LEDGER_FAULTS
from testbed.chaos.judge import PROMISES
from testbed.chaos.partial_cuts import PARTIAL_CUTS
from tests.chaos.runs import is_partial_cut, rbfoundry_command, run_chaos

pytestmark = pytest.mark.slow


@pytest.mark.longest(1)
def test_every_promise_holds(tmp_path: Path) -> None:
    code, report = run_chaos(tmp_path / "run", "--rate", "60", "--workers", "2")
    assert (code, [f for f in report.findings if f.outcome != "held"]) == (0, [])
    history = h.History.read([tmp_path / "run" / "faults.jsonl"])
    struck = history.of(h.Struck)
    assert len(struck) > len(LEDGER_FAULTS)
    assert sum(map(is_partial_cut, struck)) == len(PARTIAL_CUTS)
    assert history.of(h.Answered)


def test_an_empty_history_tests_nothing(tmp_path: Path) -> None:
    h.Recorder(tmp_path / "history", seed=0).close()
    done = rbfoundry_command("chaos", "check", tmp_path / "history")
    assert done.returncode == 20
    assert done.stdout.count("UNTESTED") == len(PROMISES)


@pytest.mark.parametrize(
    ("content", "complaint"),
    [
        (b"", "line 1: expected the start"),
        (b'{"type":"Began","format":2,"seed":0}\n', "in format 4"),
        (b'{"type":"Began","format":3,"seed":0}\n\xff{', "line 2: expected a history's event"),
    ],
)
def test_a_damaged_history_is_refused(content: bytes, complaint: str, tmp_path: Path) -> None:
    (tmp_path / "history").write_bytes(content)
    done = rbfoundry_command("chaos", "check", tmp_path / "history")
    assert done.returncode == 2
    assert complaint in done.stderr


def test_a_folder_in_use_is_left_alone(tmp_path: Path) -> None:
    (tmp_path / "precious").write_text("data")
    done = rbfoundry_command("chaos", "--folder", tmp_path)
    assert (done.returncode, [path.name for path in tmp_path.iterdir()]) == (2, ["precious"])


def test_a_ledger_in_use_is_left_alone(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path))
    data = tmp_path / "data"
    up = json.loads(rbfoundry_command("up", "--data", data, "--port", 0, "--workers", 1, "--json").stdout)
    try:
        rbfoundry_command(
            "search", "--data", data, "--n", 4, "--fault", "crash:1", "--budget", 9, "--time", 0
        )
        done = rbfoundry_command(
            *("chaos", "record", tmp_path / "history", "--seconds", 1, "--cluster", up["addresses"][0]),
            *("--replicas", ",".join(up["replicas"]), "--credentials", data / "credentials"),
        )
    finally:
        rbfoundry_command("down", "--data", data)
    assert done.returncode == 2
    assert "expected a new one" in done.stderr
    assert not (tmp_path / "history").exists()
