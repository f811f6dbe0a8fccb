"""A row that is greyed out, while the others of its group are not, is counted with no problem."""

import zipfile

import xlsxwriter
from clients_rig import WORK, judge

DARK, BAND = {"bg_color": "#808080"}, {"bg_color": "#F2F2F2"}


def workbook(name, style_of):
    with xlsxwriter.Workbook(path := WORK / f"{name}.xlsx") as book:
        sheet = book.add_worksheet()
        sheet.write_row(0, 0, ["Group", "Controller", "Failure kind", "Budget"])
        for row in range(1, 8):
            sheet.write_row(row, 0, ["North", f"C{row}", "2 liars", 200], book.add_format(style_of(row)))
    return path


def by_theme(path):
    """Makes the grey "Gray, Accent 3" of the theme that Office used from 2013 to 2022."""
    with zipfile.ZipFile(path) as old, zipfile.ZipFile(new := WORK / "theme.xlsx", "w") as book:
        for name in old.namelist():
            book.writestr(
                name, old.read(name).replace(b'rgb="FFA5A5A5"', b'theme="6"').replace(b"9BBB59", b"A5A5A5")
            )
    return new


def one(style, usual=None):
    return lambda row: (usual or {}) | (style if row == 4 else {})


grey, plain = workbook("grey", one({"font_color": "#A5A5A5"})), workbook("plain", one(DARK))
HOUSE = {"font_color": "#595959"}
FILES = {
    "the theme's grey": (by_theme(grey), grey),
    "a dark fill in a banded table": (
        workbook("bands", lambda r: DARK if r == 4 else {} if r % 2 else BAND),
        plain,
    ),
    "a dark fill, where all text is charcoal": (workbook("fill", one(DARK, HOUSE)), plain),
    "pale text, where all other is charcoal": (workbook("pale", one({"font_color": "#D0D0D0"}, HOUSE)), grey),
}
judge([(title, *files, {"North": None}) for title, files in FILES.items()])
