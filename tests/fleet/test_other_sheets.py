"""Sheets that are not read may still speak against a group, with or without `--sheet`."""

import openpyxl
import pytest

from rbfoundry.core.errors import InputError
from tests.fleet.test_demands import problems

HEADER = ["Group", "Size", "Failure kind", "Budget"]
WEST, EAST = [HEADER, ["North", 7, "3 crashes", 90]], [HEADER, ["Quay", 10, "1 liar", 200]]
MEMBERS = [["Group", "Controller", *HEADER[2:]], *(["North", f"RTU-{k}", "3 crashes", 90] for k in range(8))]
LIARS = "North must survive 2 liars"


def book(tmp_path, **sheets):
    workbook = openpyxl.Workbook()
    workbook.remove(workbook.active)
    for name, rows in sheets.items():
        sheet = workbook.create_sheet(name)
        for row in rows:
            sheet.append(row)
    workbook.save(tmp_path / "fleet.xlsx")
    return tmp_path / "fleet.xlsx"


@pytest.mark.parametrize(
    ("note", "chosen", "groups"),
    [
        (LIARS, ("West", "East"), ["North"]),
        (LIARS, ("West",), ["North"]),
        (LIARS, ("East",), []),
        ("All groups but North must survive 2 liars", ("East",), ["Quay"]),
        ("Must survive 2 liars", ("East",), ["Quay"]),
        ("North was surveyed in May", ("West", "East"), []),
    ],
)
def test_notes_are_checked_when_sheets_are_chosen(tmp_path, note, chosen, groups):
    assert problems(tmp_path, book(tmp_path, West=WEST, East=EAST, Notes=[[note]]), sheets=chosen) == groups


def test_a_table_that_is_not_chosen_is_no_note(tmp_path):
    path = book(tmp_path, West=WEST, Draft=[["Group", "Failure kind"], ["North", "2 liars"]])
    assert problems(tmp_path, path) == ["North"]
    assert problems(tmp_path, path, sheets=("West",)) == []


def test_dated_notes_are_checked(tmp_path):
    notes = [["Date", "By", "Note"], ["2025-01-02", "PL", LIARS]]
    assert problems(tmp_path, book(tmp_path, West=WEST, Notes=notes)) == ["North"]


@pytest.mark.parametrize(("title", "value"), [("Budget", 40), ("Size", 9), ("Controllers", 6)])
def test_another_sheet_that_changes_a_figure_must_be_chosen_or_left_out(tmp_path, title, value):
    path = book(tmp_path, West=WEST, Corrections=[["Group", title], ["North", value]])
    with pytest.raises(InputError, match="several sheets"):
        problems(tmp_path, path)
    assert problems(tmp_path, path, sheets=("West",)) == []


@pytest.mark.parametrize(("title", "value"), [("Budget", 90), ("Budget", 50_000), ("Size", 7), ("Qty", 2)])
def test_another_sheet_that_asks_for_nothing_is_passed_over(tmp_path, title, value):
    assert problems(tmp_path, book(tmp_path, West=WEST, Summary=[["Group", title], ["North", value]])) == []


@pytest.mark.parametrize(
    ("rows", "groups"),
    [
        ([["RTU-3"]], ["North"]),
        ([["Date", "Controller", "Group"], ["2025-01-02", "RTU-3", "North"]], ["North"]),
        ([["Controller", "Replaced by"], ["RTU-30", "RTU-3"]], []),
        ([[f"RTU-{number}"] for number in range(300, 6, -1)], ["North"]),
    ],
)
def test_a_controller_that_is_also_on_a_sheet_of_retired_ones(tmp_path, rows, groups):
    path = book(tmp_path, West=MEMBERS, Decommissioned=rows)
    assert problems(tmp_path, path) == groups
    assert problems(tmp_path, path, inactive="count") == []


def test_no_number_of_notes_hides_a_later_one(tmp_path):
    notes = [["North is sized to survive 3 crashes"]] * 999
    assert problems(tmp_path, book(tmp_path, West=WEST, Notes=[*notes, [LIARS]])) == ["North"]
    with pytest.raises(InputError, match="over 1,000 remarks"):
        problems(tmp_path, book(tmp_path, West=WEST, Notes=[*notes, *notes, [LIARS]]))
    visits = [["RTU-1 was inspected"], ["RTU-1", "Commissioned 2021"]] * 1001
    assert problems(tmp_path, book(tmp_path, West=MEMBERS, Notes=[*visits, ["RTU-3 was retired"]])) == [
        "North"
    ]


def test_a_size_on_another_sheet_is_compared_with_the_rows_or_added_up(tmp_path):
    with pytest.raises(InputError, match="several sheets"):
        problems(tmp_path, book(tmp_path, West=MEMBERS, Sizes=[["Group", "Size"], ["North", 9]]))
    assert problems(tmp_path, book(tmp_path, West=MEMBERS, Sizes=[["Group", "Size"], ["North", 8]])) == []
    by_version = [["Group", "Version", "Devices"], ["North", "3.1", 6], ["North", "3.2", 1]]
    assert problems(tmp_path, book(tmp_path, West=WEST, Firmware=by_version)) == []
