"""A real run with each partial cut, on a ledger that no earlier fault has shaken."""

from pathlib import Path

import pytest

from testbed.chaos.history import History, Struck
from testbed.chaos.partial_cuts import PARTIAL_CUTS
from tests.chaos.runs import is_partial_cut, only, run_chaos

pytestmark = [pytest.mark.slow, pytest.mark.longest(3)]


def test_work_ends_rightly_while_each_cut_holds(tmp_path: Path) -> None:
    code, report = run_chaos(tmp_path, "--rate", "30", "--workers", "2", *only(["kill", *PARTIAL_CUTS]))
    assert (code, [f for f in report.findings if f.outcome != "held"]) == (0, [])
    struck = History.read([tmp_path / "faults.jsonl"]).of(Struck)
    assert sum(map(is_partial_cut, struck)) == len(PARTIAL_CUTS)
