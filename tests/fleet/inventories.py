"""Small inventories for the reader's tests, and a short form of what it makes of them."""

import re
import zipfile

import xlsxwriter

from rbfoundry.fleet.inventory.reader import ReadOptions, read_inventory


def read(tmp_path, content, **options):
    """`content` is a CSV file's text or a workbook's path."""
    if isinstance(content, str):
        (tmp_path / "fleet.csv").write_text(content)
        content = tmp_path / "fleet.csv"
    return read_inventory(content, ReadOptions(**options))


def read_confirmed(tmp_path, content, answers=(), **options):
    """As `read`, once the engineer has called each column of codes harmless."""
    asked = keys(read(tmp_path, content, answers=dict(answers), **options))
    confirmed = {key: "harmless" for key in asked if key[0] == "codes"}
    return read(tmp_path, content, answers=dict(answers) | confirmed, **options)


def sizes(inventory):
    return {group.name: group.problem or group.n for group in inventory.groups}


def workbook(tmp_path, rows, decorate=None, **options):
    """A cell is a value, or a value and its format."""
    with xlsxwriter.Workbook(tmp_path / "fleet.xlsx", options) as book:
        sheet = book.add_worksheet()
        for number, row in enumerate(rows):
            for column, cell in enumerate(row):
                value, style = cell if isinstance(cell, tuple) else (cell, None)
                sheet.write(number, column, value, style and book.add_format(style))
        if decorate:
            decorate(book, sheet)
    return tmp_path / "fleet.xlsx"


def keys(inventory):
    return [question.key for question in inventory.questions]


def lines(*rows):
    return "".join(f"{row}\n" for row in rows)


def with_sheet(name, rows):
    """Adds a second sheet, as the `decorate` of `workbook`."""

    def decorate(book, _):
        sheet = book.add_worksheet(name)
        for number, row in enumerate(rows):
            sheet.write_row(number, 0, row)

    return decorate


def rewritten(path, part, pattern, replacement):
    """The workbook with one of its parts spelled as another program would."""
    with zipfile.ZipFile(path) as archive:
        parts = {name: archive.read(name).decode() for name in archive.namelist()}
    parts[part], count = re.subn(pattern, replacement, parts[part])
    assert count
    with zipfile.ZipFile(path, "w") as archive:
        for name, text in parts.items():
            archive.writestr(name, text)
    return path
