"""`--sheet` switches off the sheets of notes, and some sheets that change a group are passed over.

In the control the same thing is said on a plain sheet of notes, and no `--sheet` is given.
"""

import sys
from pathlib import Path

import openpyxl

sys.path.append(str(Path(__file__).parents[1] / "clients"))
import clients_rig as rig

HEAD = ["Group", "Size", "Failure kind", "Budget"]
GROUPS, EAST = [HEAD, ["North", 7, "3 crashes", 90]], [HEAD, ["East", 10, "1 liar", 200]]
DEVICES = [["Group", "Controller", *HEAD[2:]], *(["North", f"RTU-{k}", "3 crashes", 90] for k in range(1, 9))]
LIARS, GONE = "North must survive 2 liars", "RTU-3 was decommissioned in May"


def book(sheets):
    workbook, path = openpyxl.Workbook(), rig.WORK / f"{len(list(rig.WORK.iterdir()))}.xlsx"
    workbook.remove(workbook.active)
    for name, rows in sheets.items():
        sheet = workbook.create_sheet(name)
        for row in rows:
            sheet.append(row)
    workbook.save(path)
    return path


def case(title, main, others, plainly, *options):
    files = book({"West": main} | others), book({"West": main, "Notes": [[plainly]]})
    return title, *files, {"North": None}, *(() if rig.CONTROL else options)


BOTH = "--sheet", "West", "--sheet", "East"
rig.judge(
    [
        case("two sheets, joined", GROUPS, {"East": EAST, "Notes": [[LIARS]]}, LIARS, *BOTH),
        case("a retirement, with --sheet", DEVICES, {"Notes": [[GONE]]}, GONE, "--sheet", "West"),
        case("dated notes", GROUPS, {"Notes": [["Date", "By", "Note"], ["2025-01-02", "PL", LIARS]]}, LIARS),
        case(
            "a sheet of budgets",
            GROUPS,
            {"Overrides": [["Group", "Budget"], ["North", 40]]},
            "North: budget cut to 40 messages",
        ),
        case(
            "a sheet of sizes",
            GROUPS,
            {"Corrections": [["Group", "Size"], ["North", 9]]},
            "North now has 9 controllers",
        ),
    ]
)
