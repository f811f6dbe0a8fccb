"""An export never passes for evidence of something that it does not hold."""

import json
import os
import shutil
import subprocess

import pytest
from click.testing import CliRunner

from rbfoundry.cli.main import cli
from testbed.known import DATA
from testbed.networks.known import FOLDER


def export(*arguments):
    return CliRunner().invoke(cli, ["export", *map(str, arguments)])


@pytest.mark.parametrize(("fault", "code"), [("byzantine:1", 20), ("byzantine:2", 10)])
def test_a_saved_answer_that_lacks_an_origin_is_never_exported_as_verified(tmp_path, fault, code):
    first, *others = json.loads((FOLDER / "pair-8.json").read_text())["plans"]
    partial = {"plans": [first], "unserved": [plan["origin"] for plan in others]}
    (file := tmp_path / "answer.json").write_text(json.dumps(partial))
    result = export(file, "--network", FOLDER / "pair-8.toml", "--fault", fault, "--out", tmp_path / "out")
    assert (result.exit_code, (tmp_path / "out").exists()) == (code, code == 10)
    assert "is a partial answer" in result.stderr


@pytest.mark.skipif(not shutil.which("cadical"), reason="needs cadical")
@pytest.mark.parametrize("faults", [["byzantine:2"], ["byzantine:2", "byzantine:3"]])
def test_a_script_decides_its_own_folder_whatever_cdpath_says(tmp_path, faults):
    wrong, options = tmp_path / "wrong.rbp", [word for fault in faults for word in ("--fault", fault)]
    wrong.write_text("protocol wrong\non broadcast: send A to all\non A from origin: deliver\n")
    right = DATA / "protocols/bracha.rbp", "--n", 7, "--fault", "byzantine:2"
    assert export(*right, "--out", tmp_path / "earlier/evidence").exit_code == 0
    assert export(wrong, "--n", 7, *options, "--out", tmp_path / "evidence").exit_code == 10
    environment = os.environ | {"CDPATH": str(tmp_path / "earlier")}
    ran = subprocess.run(["sh", "evidence/run-sat.sh"], cwd=tmp_path, env=environment, capture_output=True)
    assert ran.returncode == 10, ran.stdout
