"""Small inventories for the reader's tests, and a short form of what it makes of them."""

import xlsxwriter

from rbfoundry.fleet.inventory import ReadOptions, read_inventory


def read(tmp_path, content, **options):
    """`content` is a CSV file's text or a workbook's path."""
    if isinstance(content, str):
        (tmp_path / "fleet.csv").write_text(content)
        content = tmp_path / "fleet.csv"
    return read_inventory(content, ReadOptions(**options))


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
