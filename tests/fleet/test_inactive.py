"""A controller that may be out of service is neither counted nor dropped until the engineer says which."""

import json
import re
import shlex

import openpyxl
import pytest
import xlsxwriter
from click.testing import CliRunner
from openpyxl.styles import Color, Font, PatternFill

from rbfoundry.cli.main import cli

HEADER = ["Group", "Controller", "Failure kind", "Budget"]
ROWS = [["North", f"C{number}", "2 liars", 90] for number in range(1, 8)]


def groups(path, *options):
    result = CliRunner().invoke(cli, ["fleet", str(path), "--dry-run", "--json", *options])
    assert result.exit_code == 0, result.output
    return json.loads(result.stdout)["groups"]


def csv_file(tmp_path, rows):
    path = tmp_path / "fleet.csv"
    path.write_text("".join(",".join(map(str, row)) + "\n" for row in rows))
    return path


def waits_for_the_option(path):
    (group,) = groups(path)
    assert group["n"] is None
    assert re.findall(r"row (\d+)", group["problem"]) == ["3", "8"]
    for choice, n in (("skip", 5), ("count", 7)):
        (group,) = groups(path, "--inactive", choice)
        assert (group["n"], group["problem"]) == (n, None)


@pytest.mark.parametrize(
    ("title", "usual", "odd"),
    [
        ("Status", "Active", "Retired"),
        ("Device state", "in service", "Out of service"),
        ("In service?", "Y", "N"),
        ("Retired", "no", "yes"),
        ("Decommissioned on", "", "2021-03-04"),
        ("Notes", "replaces a retired unit", "Removed in May"),
        ("State", "Ohio", "spare"),
    ],
)
def test_a_status(tmp_path, title, usual, odd):
    rows = [[*row, odd if index in (1, 6) else usual] for index, row in enumerate(ROWS)]
    waits_for_the_option(csv_file(tmp_path, [[*HEADER, title], *rows]))


def test_a_remark_beside_the_name(tmp_path):
    rows = [[g, f"{name} (retired)" if name in ("C2", "C7") else name, *rest] for g, name, *rest in ROWS]
    waits_for_the_option(csv_file(tmp_path, [HEADER, *rows]))


def test_house_words_for_a_status(tmp_path):
    rows = [[*row, "R" if index in (1, 6) else "A"] for index, row in enumerate(ROWS)]
    path = csv_file(tmp_path, [[*HEADER, "Status"], *rows])
    meanings = ["--meaning", "A=active", "--meaning", "R=retired"]
    assert groups(path, *meanings, "--inactive", "skip")[0]["n"] == 5
    assert groups(path, "--column", "status=none")[0]["n"] == 7


@pytest.mark.parametrize("status", ["Maintenance", "Offline", "Awaiting parts", "Aktiv"])
def test_skip_does_not_drop_a_controller_whose_status_is_not_understood(tmp_path, status):
    rows = [[*row, {1: "Retired", 6: status}.get(index, "Active")] for index, row in enumerate(ROWS)]
    path = csv_file(tmp_path, [[*HEADER, "Status"], *rows])
    (group,) = groups(path, "--inactive", "skip")
    assert group["n"] is None
    count, drop = re.search(r"pass (.*) to count such rows, or (.*) to leave", group["problem"]).groups()
    assert groups(path, "--inactive", "skip", *shlex.split(count))[0]["n"] == 6
    assert groups(path, *shlex.split(drop))[0]["n"] == 5
    assert groups(path, "--inactive", "count")[0]["n"] == 7


def test_hidden_and_struck_rows(tmp_path):
    book = openpyxl.Workbook()
    for row in (HEADER, *ROWS):
        book.active.append(row)
    book.active.row_dimensions[3].hidden = True
    book.active["B8"].font = Font(strike=True)
    book.active["B5"].font = Font(bold=True, strike=False)
    book.active["F6"].font = Font(strike=True)  # an empty cell
    book.save(tmp_path / "fleet.xlsx")
    waits_for_the_option(tmp_path / "fleet.xlsx")


def styled(tmp_path, rows, **style):
    book = openpyxl.Workbook()
    for row in (HEADER, *ROWS):
        book.active.append(row)
    for cell in (cell for number in rows for cell in book.active[number]):
        for name, value in style.items():
            setattr(cell, name, value)
    book.save(tmp_path / "fleet.xlsx")
    return tmp_path / "fleet.xlsx"


GREYS = [Color("FF999999"), Color(theme=0, tint=-0.35), Color(theme=1, tint=0.5), Color(indexed=22)]


@pytest.mark.parametrize("grey", GREYS)
def test_greyed_out_rows(tmp_path, grey):
    waits_for_the_option(styled(tmp_path, (3, 8), font=Font(color=grey)))
    waits_for_the_option(styled(tmp_path, (3, 8), fill=PatternFill("solid", fgColor=grey)))


@pytest.mark.parametrize(
    ("rows", "style"),
    [
        (range(1, 9), {"font": Font(color="808080")}),
        ((2, 4, 6, 8), {"fill": PatternFill("solid", fgColor="F2F2F2")}),
        ((3,), {"fill": PatternFill("none", fgColor="C0C0C0")}),
        ((1,), {"fill": PatternFill("solid", fgColor="C0C0C0")}),
        ((3,), {"font": Font(color="0000FF"), "fill": PatternFill("solid", fgColor="FFFF00")}),
    ],
)
def test_decoration_is_not_greying_out(tmp_path, rows, style):
    assert groups(styled(tmp_path, rows, **style))[0]["n"] == 7


@pytest.mark.parametrize(
    ("names", "sizes"),
    [
        ("AABABBBBCCCC", [None, None, 4]),
        ("AAAACBBBBDDDDCCC", [None, None, None, 4]),
        ("AAAABBBBCCCCAB", [5, 5, 4]),
        ("ABCABCABCABC", [4, 4, 4]),
        (["Harbour"] * 4 + ["Harbor"] * 2 + ["Quarry"] * 4, [None, None, 4]),
        (["Feeder A"] * 4 + ["Feeder B"] * 4 + ["North"] * 4 + ["South"] * 4, [4] * 4),
    ],
)
def test_rows_that_stand_with_another_groups(tmp_path, names, sizes):
    rows = [[name, f"C{number}", "1 crash", 90] for number, name in enumerate(names)]
    assert [group["n"] for group in groups(csv_file(tmp_path, [HEADER, *rows]))] == sizes


def test_adjacent_substations_that_could_each_be_the_whole_group(tmp_path):
    rows = [["G1", f"C{number}", "1 liar", 90, f"Site {number // 4}"] for number in range(8)]
    path = csv_file(tmp_path, [[*HEADER, "Substation"], *rows])
    assert groups(path)[0]["n"] is None
    assert groups(path, "--column", "region=none")[0]["n"] == 8


def test_a_row_of_no_height_and_partly_struck_text(tmp_path):
    with xlsxwriter.Workbook(tmp_path / "fleet.xlsx") as book:
        book.add_worksheet("Cover")
        sheet = book.add_worksheet()
        for number, row in enumerate((HEADER, *ROWS)):
            sheet.write_row(number, 0, row)
        sheet.set_row(2, 0)
        sheet.write_rich_string(7, 1, "C", book.add_format({"font_strikeout": True}), "7")
    waits_for_the_option(tmp_path / "fleet.xlsx")


@pytest.mark.parametrize("kind", ["2 forged msgs", "byz 2 ctrls", "max 2 compromised IEDs"])
def test_short_forms(tmp_path, kind):
    (group,) = groups(
        csv_file(tmp_path, [["Group", "Size", "Failure kind", "Budget"], ["North", 7, kind, 90]])
    )
    assert (group["fault"], group["problem"]) == ("byzantine:2", None)


@pytest.mark.parametrize("kind", ["Class A", "f=2 gremlins", "$(it's bad)"])
def test_the_hint_for_an_unknown_kind_works_as_it_is_printed(tmp_path, kind):
    path = csv_file(tmp_path, [["Group", "Size", "Failure kind", "Budget"], ["North", 7, kind, 90]])
    hint = groups(path)[0]["problem"].partition("for example ")[2]
    assert groups(path, *shlex.split(hint))[0]["fault"] == "byzantine:2"


def test_a_meaning_for_one_word(tmp_path):
    path = csv_file(tmp_path, [["Group", "Size", "Failure kind", "Budget"], ["North", 7, "3 gremlins", 90]])
    assert groups(path, "--meaning", "Gremlins=crash")[0]["fault"] == "crash:3"


def test_uniformity_against_liars_alone_names_what_to_ask_for(tmp_path):
    rows = [["Group", "Size", "Failure kind", "Uniform", "Budget"], ["North", 7, "2 liars", "yes", 90]]
    assert "crash:2,uniform" in groups(csv_file(tmp_path, rows))[0]["problem"]
