"""A real run with each partial cut. It is apart from the ledger's faults, so that the two go side by side."""

from pathlib import Path

from rbfoundry.chaos.history import History, Struck
from rbfoundry.chaos.partial_cuts import PARTIAL_CUTS
from tests.chaos.runs import only, run_chaos


def test_work_ends_rightly_while_each_cut_holds(tmp_path: Path) -> None:
    code, report = run_chaos(tmp_path, "--rate", "30", "--workers", "2", *only(["kill", *PARTIAL_CUTS]))
    assert (code, [f for f in report.findings if f.outcome != "held"]) == (0, [])
    struck = History.read([tmp_path / "faults.jsonl"]).of(Struck)
    cuts = [one for one in struck if one.fault.startswith(("cut off from the", "cut off from coordinator"))]
    assert len(cuts) == len(PARTIAL_CUTS)
