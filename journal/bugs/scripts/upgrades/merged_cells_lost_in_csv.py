"""Does a workbook with merged cells read the same, or raise a question, once it is saved as CSV?

With --control the merged values are written into each of their rows before it is saved.
"""

import csv
import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import openpyxl

RBF = os.environ.get("RBF", str(Path(__file__).resolve().parents[4] / "scripts/rbfoundry"))


def listed(group, first, count, *values):
    rest = [None] * len(values)
    return [[None if i else group, f"RTU-{first + i}", *(rest if i else values)] for i in range(count)]


def spans(columns, *rows):
    return [f"{column}{top}:{column}{bottom}" for column in columns for top, bottom in rows]


CASES = {
    "liars merged over two groups": (
        [
            ["Region", "Group", "Size", "Max crashes", "Max liars", "Budget"],
            ["North", "Harbour", 10, 1, 2, 200],
            [None, "Quarry", 10, 3, None, 200],
            ["South", "Moor", 7, 3, 0, 100],
        ],
        spans("AE", (2, 3)),
    ),
    "uniformity and steps merged over two groups": (
        [
            ["Group", "Size", "Failure kind", "Uniform", "Max steps", "Budget"],
            ["Harbour", 7, "2 crashes", "yes", 3, 200],
            ["Quarry", 7, "2 crashes", None, None, 200],
            ["Moor", 7, "2 crashes", "no", "none", 200],
        ],
        spans("DE", (2, 3)),
    ),
    "a date of decommissioning merged over its group": (
        [
            ["Group", "Controller", "Failure kind", "Budget", "Decommissioned"],
            *listed("Harbour", 101, 8, "2 liars", 120, None),
            *listed("Quarry", 201, 8, "2 liars", 120, "2024-03-15"),
        ],
        spans("ACDE", (2, 9), (10, 17)),
    ),
}


def clear_groups(path):
    words = [RBF, "fleet", path, "--dry-run", "--json", "--both", "separately", "--inactive", "skip"]
    groups = json.loads(subprocess.run(words, capture_output=True, check=True).stdout)["groups"]
    return {(one["name"], one["n"], one["fault"], one["max_steps"]) for one in groups if not one["problem"]}


def is_misread(folder, title, rows, merges):
    sheet = (book := openpyxl.Workbook()).active
    for row in rows:
        sheet.append(row)
    for merge in merges:
        sheet.merge_cells(merge)
    book.save(folder / "book.xlsx")
    for merge in merges if "--control" in sys.argv else ():
        sheet.unmerge_cells(merge)
        for (cell,) in sheet[merge]:
            cell.value = sheet[merge][0][0].value
    with (folder / "saved.csv").open("w", newline="") as file:
        csv.writer(file).writerows(sheet.values)
    meant = clear_groups(folder / "book.xlsx")
    wrong = clear_groups(folder / "saved.csv") - meant
    print(f"{title}: the workbook gives {sorted(meant)}; only the CSV file gives {sorted(wrong)}")
    return bool(wrong)


with tempfile.TemporaryDirectory() as scratch:
    count = sum(is_misread(Path(scratch), title, *case) for title, case in CASES.items())
print("THE BUG SHOWS" if count else "it behaves")
sys.exit(bool(count))
