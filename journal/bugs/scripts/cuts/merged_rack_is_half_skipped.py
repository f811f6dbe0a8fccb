"""Six controllers stand in rack R1, and three retired ones in R9. Each rack's cell is merged over its
rows.

The engineer answers the questions with `values`, R1 `count` and R9 `skip`.

Usage: FOLDER
"""

import json
import sys

import xlsxwriter
from ring_rig import WORK, rbf

HEADER = ["Group", "Controller", "Failure kind", "Budget", "Rack"]
RACKS = ["R1"] * 6 + ["R9"] * 3
ROWS = [["North", f"RTU-{at + 1}", "1 crash", "30", rack] for at, rack in enumerate(RACKS)]
AS_CSV = [row if at in (0, 6) else [*row[:4], ""] for at, row in enumerate(ROWS)]
for name, rows in ("plain.csv", ROWS), ("merged.csv", AS_CSV):
    (WORK / name).write_text("".join(",".join(row) + "\n" for row in [HEADER, *rows]))
with xlsxwriter.Workbook(WORK / "merged.xlsx") as book:
    sheet = book.add_worksheet()
    for at, row in enumerate([HEADER, *AS_CSV]):
        sheet.write_row(at, 0, row)
    sheet.merge_range("E2:E7", "R1"), sheet.merge_range("E8:E10", "R9")
wrong = False
for name in "plain.csv", "merged.xlsx", "merged.csv":
    (WORK / "m.toml").write_text('codes.Rack = "values"\nvalue.Rack.R1 = "count"\nvalue.Rack.R9 = "skip"\n')
    answer = json.loads(rbf("fleet", name, "--dry-run", "--json", "--mapping", "m.toml").stdout)
    [group] = answer["groups"]
    print(
        name, "has", group["n"], "controllers, and the questions", [one["key"] for one in answer["questions"]]
    )
    wrong |= group["n"] != 6 and not group["problem"]
sys.exit(wrong)
