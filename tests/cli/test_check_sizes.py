"""`check --n FIRST..LAST` answers for every size."""

import json

import pytest
from click.testing import CliRunner

from rbfoundry.cli.main import cli
from testbed.known import DATA
from testbed.near_misses import COMMITTEE

BRACHA, WRONG = (DATA / "protocols" / f"{name}.rbp" for name in ("bracha", "wrong-single-value"))


def check(sizes, *arguments, fault="byzantine:2"):
    return CliRunner().invoke(cli, ["check", "--n", str(sizes), "--fault", fault, *map(str, arguments)])


def rows(result):
    return [json.loads(line) for line in result.stdout.splitlines()]


def test_each_line_is_that_of_the_size_alone():
    alone = [rows(check(n, path, "--json"))[0] for path in (BRACHA, WRONG) for n in range(5, 9)]
    assert rows(check("5..8", BRACHA, WRONG, "--json")) == alone


def test_the_table_has_a_row_for_each_size():
    cells = [line.removeprefix(str(BRACHA)).split() for line in check("6..8", BRACHA).stdout.splitlines()]
    assert [row[:4] for row in cells[1:4]] == [
        ["6", "FAILED", "65", "-"],
        ["7", "VERIFIED", "90", "3"],
        ["8", "VERIFIED", "119", "3"],
    ]
    assert cells[1][-2:] == ["violates", "validity"]
    assert "NOT re-checked" in check("7..7", BRACHA, "--no-recheck").stdout


@pytest.mark.parametrize(
    ("sizes", "options", "outcomes", "code"),
    [
        ("7..8", [], ["verified", "verified"], 0),
        ("6..7", [], ["failed", "verified"], 10),
        ("7..8", ["--max-states", 32], ["verified", "inconclusive"], 20),
        ("6..8", ["--max-states", 32], ["failed", "verified", "inconclusive"], 10),
        ("1..2", [], ["error", "failed"], 2),
    ],
)
def test_the_exit_code_is_the_worst(sizes, options, outcomes, code):
    result = check(sizes, BRACHA, *options, "--json")
    assert [row["verdict"] for row in rows(result)] == outcomes
    assert result.exit_code == check(sizes, BRACHA, *options).exit_code == code


def test_a_size_that_the_roles_do_not_fit_is_shown(tmp_path):
    (path := tmp_path / "committee.rbp").write_text(COMMITTEE)
    result = check("6..7", path, "--json")
    small, large = rows(result)
    assert (result.exit_code, small["reason"], small["model"]["n"]) == (2, "does-not-fit", 6)
    assert large["verdict"] == "verified" and "DOES NOT FIT" in check("6..7", path).stdout


@pytest.mark.parametrize("sizes", ["8..7", "0..4", "4..33", "4..", "..4", "4...7", "a..b", "4-7", "7.0"])
def test_a_bad_range_is_refused(sizes):
    result = check(sizes, BRACHA)
    assert (result.exit_code, result.stdout) == (2, "") and sizes in result.stderr


def test_bad_input_stops_it_before_the_first_check(tmp_path):
    (path := tmp_path / "bad.rbp").write_text("protocol bad\non nothing\n")
    for arguments in ([path], ["--network", DATA / "networks/pair-8.toml"], ["--fault", "crash:1"]):
        result = check("7..8", BRACHA, *arguments)
        assert (result.exit_code, result.stdout) == (2, "") and result.stderr
