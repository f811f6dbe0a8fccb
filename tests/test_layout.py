"""The checkout is laid out as docs/architecture.md says."""

import re
import tomllib
from pathlib import Path

import pytest

ROOT = Path(__file__).parents[1]


@pytest.mark.parametrize(
    ("folder", "others"), [("tests", "benchmarks"), ("benchmarks", "tests"), ("testbed", "tests|benchmarks")]
)
def test_tests_and_benchmarks_do_not_import_each_other(folder, others):
    statement = re.compile(rf"^\s*(from|import) ({others})\b", re.MULTILINE)
    files = list((ROOT / folder).rglob("*.py"))
    assert files
    assert [str(file.relative_to(ROOT)) for file in files if statement.search(file.read_text())] == []


def test_no_test_module_is_imported():
    """What test modules share is in a module of its own. A recorder runs in an earlier release's checkout."""
    statement = re.compile(r"^\s*(from|import) tests\..*\btest_", re.MULTILINE)
    files = [file for file in (ROOT / "tests").rglob("*.py") if not file.name.startswith("record_")]
    assert files
    assert [str(file.relative_to(ROOT)) for file in files if statement.search(file.read_text())] == []


def test_each_patch_that_lost_names_the_commit_to_which_it_applies():
    patches = list((ROOT / "benchmarks/alternatives").glob("*.patch"))
    assert patches
    assert [file.name for file in patches if not re.search(r"commit [0-9a-f]{7}", file.read_text())] == []


def test_the_manual_shows_the_layers_that_the_contract_enforces():
    contract = tomllib.loads((ROOT / "pyproject.toml").read_text())["tool"]["importlinter"]["contracts"][0]
    section = (ROOT / "docs/architecture.md").read_text().split("## The layers")[1].split("\n## ")[0]
    shown = re.findall(r"^\|[^|]*\| (`.*?`) \|", section, re.MULTILINE)
    assert [row.replace("`", "").replace(",", " |") for row in shown] == contract["layers"]
    packages = {path.parent.name for path in ROOT.glob("src/rbfoundry/*/__init__.py")}
    assert packages <= set(re.findall(r"\w+", " ".join(shown)))
