"""A workbook is read as a person sees it, whichever program wrote it."""

import zipfile

import openpyxl
import pytest
import xlsxwriter

from tests.fleet.inventories import read_confirmed as read
from tests.fleet.inventories import sizes, workbook

BY_GROUP = ["Group", "Controllers", "Failure kind", "Budget"]
BY_ROW = ["Group", "Controller", "Failure kind", "Budget"]
STRINGS = (
    b'<Relationship Id="rId9" Target="sharedStrings.xml" Type="http://schemas.openxmlformats.org/'
    b'officeDocument/2006/relationships/sharedStrings"/></Relationships>'
)


@pytest.mark.parametrize(
    ("is_inline", "rename", "old", "new"),
    [
        (False, ("sharedS", "SharedS"), b"", b""),
        (False, ("/", "\\"), b"", b""),
        (False, ("xl/", "book/"), b"xl/", b"book/"),
        (True, ("", ""), b"</Relationships>", STRINGS),
    ],
)
def test_other_programs_parts(tmp_path, is_inline, rename, old, new):
    path = workbook(tmp_path, [BY_GROUP, ["North", 7, "2 crashes", 60]], constant_memory=is_inline)
    with zipfile.ZipFile(path) as source, zipfile.ZipFile(tmp_path / "other.xlsx", "w") as copy:
        for name in source.namelist():
            copy.writestr(name.replace(*rename), source.read(name).replace(old, new))
    assert sizes(read(tmp_path, tmp_path / "other.xlsx")) == {"North": 7}


@pytest.mark.parametrize(("value", "code"), [(1_700_000_000, "[h]:mm"), (-1e12, "yyyy-mm-dd"), (45_000, 14)])
def test_a_time_that_is_out_of_range_harms_only_its_own_cell(tmp_path, value, code):
    cell = value, {"num_format": code}
    rows = [[*BY_GROUP, "Uptime"], ["North", 7, "2 crashes", 60, cell], ["South", 7, "2 crashes", cell]]
    assert [group.budget for group in read(tmp_path, workbook(tmp_path, rows)).groups] == [60, None]


@pytest.mark.parametrize(
    ("code", "budget"),
    [
        *((code, None) for code in ('"$"#,##0', '0" msg per s"', "#,##0 [$\u20ac-407]", "0%", 5, '0,"k"')),
        *((code, 5000) for code in ("#,##0.00", '0" msgs"', "0.00E+00", "@", "[Blue]General", 41, "000000")),
        ('_-* #,##0_-;\\-* #,##0_-;_-* "-"_-;_-@_-', 5000),
    ],
)
def test_what_a_format_adds_to_a_number_is_read(tmp_path, code, budget):
    path = workbook(tmp_path, [BY_GROUP, ["North", 7, "2 liars", (5000, {"num_format": code})]])
    assert read(tmp_path, path).groups[0].budget == budget


def test_names_that_a_format_makes(tmp_path):
    names = [(i, {"num_format": f'"{stem}-"0'}) for stem in ("RTU", "IED") for i in (1, 2, 3)]
    rows = [[(7, {"num_format": "0000"}), name, "2 crashes", 60] for name in names]
    assert sizes(read(tmp_path, workbook(tmp_path, [BY_ROW, *rows]))) == {"0007": 6}


def test_a_formula_that_was_never_calculated_is_not_zero(tmp_path):
    rows = [
        ["Group", "Size", "Max crashes", "Budget", "Max liars", "Load"],
        ["North", 7, 2, 60, "=1+1", "=2"],
    ]
    without_result = openpyxl.Workbook()
    for row in rows:
        without_result.active.append(row)
    without_result.save(tmp_path / "bare.xlsx")
    for path in (workbook(tmp_path, rows), tmp_path / "bare.xlsx"):
        assert "was not calculated" in str(sizes(read(tmp_path, path))["North"])
    path = workbook(tmp_path, rows, lambda _, sheet: sheet.write_formula("E2", "=1+1", None, 2))
    assert read(tmp_path, path, both="separately").groups[0].fault == "byzantine:2 or crash:2"


@pytest.mark.parametrize(("setting", "fault"), [(b"", "crash:2"), (b'calcCompleted="0"', None)])
def test_a_zero_that_a_spreadsheet_program_calculated(tmp_path, setting, fault):
    rows = [["Group", "Size", "Max crashes", "Max liars", "Budget"], ["North", 7, 2, "=1-1", 60]]
    with zipfile.ZipFile(workbook(tmp_path, rows)) as old, zipfile.ZipFile(tmp_path / "new.xlsx", "w") as new:
        for name in old.namelist():
            new.writestr(name, old.read(name).replace(b'fullCalcOnLoad="1"', setting))
    assert read(tmp_path, tmp_path / "new.xlsx").groups[0].fault == fault


def test_a_number_that_is_merged_sideways(tmp_path):
    rows = [["Group", "Size", "Max crashes", "Max liars", "Budget"], ["North", 9, 2, None, 60]]
    path = workbook(tmp_path, rows, lambda book, sheet: sheet.merge_range("C2:D2", 2, book.add_format()))
    assert read(tmp_path, path, both="separately").groups[0].fault == "byzantine:2 or crash:2"


def seven(style=lambda _: None):
    rows = [["North", (f"C{i}", style(i)), "2 crashes", 60, "R" if i == 3 else "A"] for i in range(7)]
    return [[*BY_ROW, "Rack"], *rows]


@pytest.mark.parametrize(
    ("style", "colour"),
    [
        ({"font_color": "#FF0000"}, "red"),
        ({"bg_color": "#FFC7CE"}, "red"),
        ({"bg_color": "#FFFF00"}, "yellow"),
    ],
)
def test_a_colour_that_may_mean_retired(tmp_path, style, colour):
    path = workbook(tmp_path, seven(lambda i: style if i == 3 else None))
    for inactive in (None, "skip"):
        assert f'row 5: Some rows have a format that the others lack: "{colour}' in str(
            sizes(read(tmp_path, path, inactive=inactive))["North"]
        )
    assert sizes(read(tmp_path, path, meanings={colour: "retired"}, inactive="skip")) == {"North": 6}
    assert sizes(read(tmp_path, path, meanings={colour: "active"})) == {"North": 7}


@pytest.mark.parametrize(
    ("area", "formula", "is_marked"),
    [
        ("A2:E8", '=$E2="R"', True),
        ("A2:E8", '=$E2<>"A"', True),
        ("B2:B8", '=ISNUMBER(SEARCH("R",E2))', True),
        ("A2:E8", "=MOD(ROW(),3)=0", False),
        ("A2:E8", '=$C2="2 liars"', False),
    ],
)
def test_conditional_formatting(tmp_path, area, formula, is_marked):
    def decorate(book, sheet):
        grey = book.add_format({"font_color": "#999999"})
        sheet.conditional_format(area, {"type": "formula", "criteria": formula, "format": grey})

    found = str(sizes(read(tmp_path, workbook(tmp_path, seven(), decorate)))["North"])
    assert "The rule for rows" in found if is_marked else found == "7"


def test_skip_leaves_the_bands_of_a_table_that_has_a_struck_row(tmp_path):
    def style(i):
        return {"font_strikeout": i == 2} | ({} if i % 2 else {"bg_color": "#F2F2F2"})

    assert sizes(read(tmp_path, workbook(tmp_path, seven(style)), inactive="skip")) == {"North": 6}


def test_joined_sheets_in_any_order_and_with_a_column_of_only_one(tmp_path):
    sheets = {
        "Groups": [["Group", "Failure kind", "Allowance"], ["North", "1 liar", 100]],
        "Members": [["Group", "Controller", "IP"], *(["North", f"C{i}", f"10.0.0.{i}"] for i in range(1, 6))],
    }
    with xlsxwriter.Workbook(tmp_path / "fleet.xlsx") as book:
        for name, rows in sheets.items():
            sheet = book.add_worksheet(name)
            for number, row in enumerate(rows):
                sheet.write_row(number, 0, row)
    options = {"sheets": tuple(sheets), "columns": {"budget": "Allowance"}, "rosters": True}
    (group,) = read(tmp_path, tmp_path / "fleet.xlsx", **options).groups
    assert (group.problem, group.budget, len(group.roster)) == (None, 100, 5)
