"""Titles and headers that mislead are asked about."""

from tests.fleet.inventories import keys, lines, read, workbook


def test_white_word_in_title(tmp_path):
    def decorate(book, sheet):
        sheet.write_rich_string("E1", book.add_format({"font_color": "white"}), "Out of ", "Service")

    rows = [
        ["Group", "Size", "Failure kind", "Budget", "Service"],
        ["Ashby", 7, "2 crashes", 300, "yes"],
        ["Brook", 7, "2 crashes", 300, "no"],
    ]
    assert keys(read(tmp_path, workbook(tmp_path, rows, decorate), inactive="skip"))


def test_repeated_header_merges_groups(tmp_path):
    header = "Group,Controller,Failure kind,Budget"
    north, south = ([f"Ring 1,RTU-{side}{k},2 liars,300" for k in range(7)] for side in (1, 2))
    assert keys(read(tmp_path, lines(header, *north, "", header, *south)))
