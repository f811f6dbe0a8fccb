import pytest
from click.testing import CliRunner

from rbfoundry.cli.main import cli
from testbed.known import DATA


@pytest.mark.parametrize(
    "command", [["check"], ["live"], ["export", "--out", "evidence"]], ids=lambda c: c[0]
)
def test_a_second_fault_model_is_refused_and_not_dropped(command, tmp_path, monkeypatch):
    """Flooding passes under the second model alone."""
    monkeypatch.chdir(tmp_path)
    file = str(DATA / "protocols/eager.rbp")
    result = CliRunner().invoke(
        cli, [*command, file, "--n", "4", "--fault", "byzantine:1", "--fault", "crash:1"]
    )
    assert result.exit_code == 2 and "takes one fault model" in result.output
