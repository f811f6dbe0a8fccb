"""The workbook holds each cell as the table has it, whatever a group is called."""

import openpyxl
import pytest

from rbfoundry.fleet.answers.report import write_report
from rbfoundry.fleet.answers.results import Result
from rbfoundry.fleet.inventory.reader import Group, Inventory


@pytest.mark.parametrize(
    "name", ["=1+1", "{=A1}", "<r><t>bold</t></r>", "<r>&</r>", "https://example.com", "007", "港 & <b>"]
)
def test_a_name_is_plain_text_in_the_workbook(tmp_path, name):
    group = Group(name, "row 2", 4, ("crash:1",), None, "row 2: the budget is empty")
    [row] = write_report(tmp_path, "f.csv", Inventory([group], {}, [], []), [Result(group, None)])
    sheet = openpyxl.load_workbook(tmp_path / "answers.xlsx")["Answers"]
    assert list(sheet.values) == [tuple(row), tuple(row.values())]
    assert (sheet["A2"].value, sheet["A2"].data_type, sheet["A2"].hyperlink) == (name, "s", None)
    assert (sheet.freeze_panes, sheet.auto_filter.ref, sheet["A1"].font.bold) == ("B2", "A1:Q2", True)
