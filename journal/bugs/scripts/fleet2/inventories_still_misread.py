"""Each file has a group Moor that is read wrongly, yet is clear. `--control` leaves each trigger out."""

import json
import os
import subprocess
import sys
import tempfile
from itertools import count
from pathlib import Path

RBF = Path(os.environ.get("RBF", "scripts/rbfoundry")).resolve()
TRIGGER = "--control" not in sys.argv
LISTED, SIZED = "Group,Room,Controller,Failure kind,Budget", "Group,Controllers,Failure kind,Budget,Max steps"
NUMBERS = count(100)


def rows(name, n, room, is_merged=False):
    return [f"{name},{'' if is_merged and k else room},RTU-{next(NUMBERS)},1 crash,300" for k in range(n)]


def two_rooms(is_merged=False):
    groups = ("Ashby", "R1"), ("Moor", "R2"), ("Moor", "R3"), ("Weir", "R4")
    return [LISTED, *(row for name, room in groups for row in rows(name, 5, room, is_merged))]


CASES = {
    "two groups, whose rooms were merged cells": two_rooms(TRIGGER),
    "two groups in two rooms, and a row added at the end": two_rooms() + rows("Moor", TRIGGER, "R2"),
    "two groups parted by a header, and a page break in the second": [
        *(LISTED, *rows("Ashby", 5, "R1"), *rows("Moor", 5, "R1")),
        *(LISTED, *rows("Moor", 3, "R1"), *[LISTED] * TRIGGER, *rows("Moor", 2, "R1")),
    ],
    "a short row, where one line lacks the closing separator": [
        *(SIZED, "Ashby,5,1 crash,90,4,", "Moor,5,1 crash,4,"),
        "Weir,5,1 crash,90,4" + "," * (not TRIGGER),
    ],
    "a budget of 1,200, where the other rows leave out their empty last field": [
        SIZED,
        *(
            row + "," * (not TRIGGER)
            for row in ("Ashby,5,1 crash,90", "Moor,5,1 crash,1,200", "Weir,5,1 crash,90")
        ),
    ],
}

wrong = 0
for title, lines in CASES.items():
    with tempfile.TemporaryDirectory() as folder:
        (file := Path(folder, "fleet.csv")).write_text("\n".join(lines) + "\n")
        done = subprocess.run([RBF, "fleet", file, "--dry-run", "--json"], capture_output=True, check=False)
    if done.returncode:
        sys.exit(2)
    moor = next(group for group in json.loads(done.stdout)["groups"] if group["name"] == "Moor")
    wrong += not moor["problem"]
    read = {key: moor[key] for key in ("n", "budget", "max_steps")}
    print(f"{title}: {'in question' if moor['problem'] else f'CLEAR as {read}'}")
sys.exit(bool(wrong))
