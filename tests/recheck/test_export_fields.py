"""An export's files for programs have the caveats that its README has."""

import json
import subprocess
import sys
from pathlib import Path

from click.testing import CliRunner

from rbfoundry.cli.main import cli
from testbed.known import DATA

INTERPRETER = Path(__file__).parents[2] / "examples/conformance/interpreter.py"
BRACHA = (DATA / "protocols/bracha.rbp").read_text()


def exported(folder, text, n=4, fault="byzantine:1"):
    (folder / "p.rbp").write_text(text)
    words = "export", folder / "p.rbp", "--n", n, "--fault", fault, "--out", folder / "out"
    assert CliRunner().invoke(cli, [*map(str, words)]).exit_code == 0
    return folder / "out"


def test_a_floodable_protocol_says_so(tmp_path):
    folder = exported(tmp_path, BRACHA + "on ECHO from 1 of all: relay NOISE to all\n")
    assert json.loads((folder / "protocol.json").read_text())["floodable"] is True


def test_a_signed_protocols_verdict_says_what_it_relies_on(tmp_path):
    answer = json.loads((DATA / "signed-answers.jsonl").read_text().splitlines()[0])
    verdict = json.loads(
        (exported(tmp_path, answer["source"], answer["n"], answer["fault"]) / "verdict.json").read_text()
    )
    assert verdict["signed"]
    assert "signature" in verdict["relies_on"]


def test_the_interpreter_passes_no_empty_file_of_traces(tmp_path):
    ((folder := exported(tmp_path, BRACHA)) / "traces.jsonl").write_text("")
    ran = subprocess.run([sys.executable, INTERPRETER, folder], capture_output=True, text=True)
    assert (ran.returncode, "no trace" in ran.stderr) == (1, True)
