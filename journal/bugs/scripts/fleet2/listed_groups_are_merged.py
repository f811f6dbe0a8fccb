"""Two groups of one name list their controllers in one cell each, and are read as one clear group.

`--control` gives each controller a row.
"""

import json
import os
import subprocess
import sys
import tempfile
from itertools import count
from pathlib import Path

RBF = Path(os.environ.get("RBF", "scripts/rbfoundry")).resolve()
HEADER, NUMBERS = "Group,Room,Controller,Failure kind,Budget", count(100)


def rows(name, room):
    names = [f"RTU-{next(NUMBERS)}" for _ in range(5)]
    cells = names if "--control" in sys.argv else [", ".join(names)]
    return [f'{name},{room},"{cell}",1 crash,300' for cell in cells]


CASES = {
    "two rooms": [HEADER, *rows("Ashby", "R1"), *rows("Moor", "R2"), *rows("Moor", "R3")],
    "a repeated header": [HEADER, *rows("Ashby", "R1"), *rows("Moor", "R1"), HEADER, *rows("Moor", "R1")],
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
    print(f"{title}: {'in question' if moor['problem'] else 'CLEAR'}, with {moor['n']} controllers")
sys.exit(bool(wrong))
