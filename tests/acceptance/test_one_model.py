import pytest
from click.testing import CliRunner

from rbfoundry.cli.main import cli
from testbed.known import DATA

# Flooding passes under the second model alone.
BOTH = [str(DATA / "protocols/eager.rbp"), "--n", "4", "--fault", "byzantine:1", "--fault", "crash:1"]


@pytest.mark.parametrize("command", ["check", "live"])
def test_a_second_fault_model_is_refused_and_not_dropped(command, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    result = CliRunner().invoke(cli, [command, *BOTH])
    assert result.exit_code == 2 and "takes one fault model" in result.output


def test_an_export_answers_for_every_fault_model(tmp_path):
    result = CliRunner().invoke(cli, ["export", *BOTH, "--out", str(tmp_path / "evidence")])
    assert result.exit_code == 10 and "FAILED" in result.output
