"""A merged cell or a ditto mark is not applied to all the cells that it spans."""

import xlsxwriter
from clients_rig import WORK, judge


def inventory(title, *cells):
    rows = "".join(f"North,C{index},2 liars,200,{cell}\n" for index, cell in enumerate(cells, 1))
    return f"Group,Controller,Failure kind,Budget,{title}\n{rows}"


def workbook(merged):
    with xlsxwriter.Workbook(path := WORK / f"merged-{merged}.xlsx") as book:
        sheet = book.add_worksheet()
        sheet.write_row(0, 0, ["Group", "Controllers", "Max crashes", "Max liars", "Budget"])
        sheet.write_row(1, 0, ["North", 7, 2, 2, 200])
        if merged:
            sheet.merge_range(1, 2, 1, 3, 2, book.add_format())
    return path


SIX, SKIP = {"North": {"n": 6}}, ("--inactive", "skip")
judge(
    [
        (
            "a merged status, saved as CSV",
            inventory("Status", "Active", *[""] * 5, "Retired", ""),
            inventory("Status", *["Active"] * 6, "Retired", "Retired"),
            SIX,
            *SKIP,
        ),
        (
            "a ditto mark under a remark",
            inventory("Remarks", *[""] * 6, "retired", '""""'),
            inventory("Remarks", *[""] * 6, "retired", "retired"),
            SIX,
            *SKIP,
        ),
        ("one count merged across crashes and liars", workbook(True), workbook(False), {"North": None}),
    ]
)
