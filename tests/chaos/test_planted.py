"""Each bug is planted in a copy of the product, and must show in what the clients saw."""

from pathlib import Path

import pytest

from tests.chaos.plants import BUGS, IN_THE_LEDGER, REFUSED_STREAMS
from tests.chaos.runs import PACKAGE, Edit, breaches, planted, run_chaos, run_until


@pytest.mark.parametrize("edit", [*(edit for bug in BUGS.values() for edit in bug.edits), REFUSED_STREAMS])
def test_a_plant_still_matches_the_source(edit: Edit) -> None:
    file, right, wrong = edit
    text = (PACKAGE / file).read_text()
    assert text.count(right) == 1, f"{file} has changed: plant this bug again"
    compile(text.replace(right, wrong), file, "exec")


@pytest.mark.slow
@pytest.mark.longest(8)
@pytest.mark.parametrize("name", BUGS)
def test_a_planted_bug_is_caught(name: str, tmp_path: Path) -> None:
    bug = BUGS[name]
    source = planted(tmp_path / "source", *bug.edits)
    code, report = run_until(bug.shows_in, tmp_path / "run", "--only", bug.fault, source=source)
    assert code == 10, report
    assert bug.symptom in breaches(report, bug.promise), report


@pytest.mark.slow
@pytest.mark.longest(8)
@pytest.mark.parametrize("name", IN_THE_LEDGER)
def test_chaos_ends_by_itself_on_a_broken_cluster(name: str, tmp_path: Path) -> None:
    """It may wait out its patience several times, so that is short."""
    bug = BUGS[name]
    source = planted(tmp_path / "source", *bug.edits)
    code, report = run_chaos(tmp_path / "run", "--only", bug.fault, "--patience", "45", source=source)
    assert code == 10, report
    assert bug.symptom in breaches(report, bug.promise), report
