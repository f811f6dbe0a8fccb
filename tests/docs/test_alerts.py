"""Prometheus accepts the example alert rules. tests/launch/test_operating.py finds their metrics."""

import shutil
import subprocess
from pathlib import Path

import pytest

from tests.docs.pages import RULES


@pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool")
@pytest.mark.parametrize(
    ("verb", "file"), [("check", RULES), ("test", Path(__file__).with_name("alert_cases.yml"))]
)
def test_promtool_has_no_complaint(verb, file):
    result = subprocess.run(["promtool", verb, "rules", file], capture_output=True, text=True)
    assert result.returncode == 0, result.stdout + result.stderr
