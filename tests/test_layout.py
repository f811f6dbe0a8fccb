"""What tests and benchmarks share lives in testbed/."""

import re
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
