"""systemd accepts the example units, and rbfoundry accepts their command lines."""

import re
import shlex
import shutil
import subprocess
import sys
from pathlib import Path

import click
import pytest

from rbfoundry.cli.main import cli

FOLDER = Path(__file__).parents[2] / "examples" / "systemd"
UNITS = sorted(FOLDER.glob("*.service"))
each_unit = pytest.mark.parametrize("unit", UNITS, ids=lambda unit: unit.stem)


@each_unit
def test_the_command_line_parses(unit, monkeypatch, tmp_path):
    for line in (FOLDER / "cluster.env").read_text().splitlines():
        monkeypatch.setenv(*line.replace("/etc/rbfoundry/credentials", str(tmp_path)).split("="))
    [line] = re.findall(r"^ExecStart=(.*)", unit.read_text(), re.MULTILINE)
    _, role, *arguments = shlex.split(line.replace("%i", "1"))
    assert unit.stem.rstrip("@") == f"rbfoundry-{role}"
    assert cli.get_command(click.Context(cli), role).make_context(role, arguments).params


@each_unit
@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="needs systemd-analyze")
def test_systemd_has_no_complaint(unit, tmp_path):
    installed = tmp_path / unit.name
    installed.write_text(unit.read_text().replace("/opt/rbfoundry/bin", str(Path(sys.executable).parent)))
    instance = str(installed).replace("@.", "@1.")
    result = subprocess.run(["systemd-analyze", "verify", instance], capture_output=True, text=True)
    # A setting that systemd does not know is only a warning, which names the unit.
    assert (result.returncode, "rbfoundry-" in result.stderr) == (0, False), result.stderr
