"""Compare the reader with blind_expected.json: RBF=... python blind_check.py DIR [--control] [PREFIX...].

DIR is what blind_inventories.py wrote. Exits 1 if a file is misread. --control reads one plain file only.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

folder = Path(sys.argv[1])
only = ("o04",) if "--control" in sys.argv else tuple(sys.argv[2:]) or ("",)
wrong = 0
for name, want in json.loads((folder / "expected.json").read_text()).items():
    if not name.startswith(only):
        continue
    run = subprocess.run(
        [os.environ["RBF"], "fleet", folder / name, "--dry-run", "--json"],
        capture_output=True,
        text=True,
        check=False,
    )
    groups = json.loads(run.stdout or "{}").get("groups")
    if not groups:
        print(name, "FILE REFUSED:", (run.stderr or run.stdout).strip()[:400])
        continue
    said = []
    for got in groups:
        true = want.get(got["name"])
        if got["problem"]:
            said.append(("asked" if true and true["ask"] else "REFUSED", got["name"], got["problem"][:230]))
            continue
        read = {"n": got["n"], "faults": sorted(got["faults"]), "budget": got["budget"]}
        if not true or any(true[key] != read[key] for key in read):
            wrong += 1
            said.append(("MISREAD", got["name"], read, true))
    said += [("MISSING", group) for group in want if group not in {got["name"] for got in groups}]
    print(name, "" if said else "right")
    for line in said:
        print("   ", *line)
sys.exit(1 if wrong else 0)
