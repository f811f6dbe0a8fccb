"""A live run calls Bracha's protocol `violated`, because no clock moves for a node that has a value to carry.

It depends on timing: about one run in 20 of this seed. `--control` takes a seed whose liars' instances
are never cut short by the seal.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

RBF = os.environ.get("RBF", "scripts/rbfoundry")
SEED = "123" if "--control" in sys.argv else "106"
RUNS = 150
BRACHA = """protocol bracha
on broadcast: send A to all
on A from origin: send B to all
on B from 5 of all: send C to all
on C from 3 of all: send C to all
on C from 5 of all: deliver
"""

for run in range(1, RUNS + 1):
    with tempfile.TemporaryDirectory() as folder:
        (file := Path(folder, "bracha.rbp")).write_text(BRACHA)
        words = ["--n", "7", "--fault", "byzantine:2", "--blind", "--seed", SEED, "--out", f"{folder}/run"]
        done = subprocess.run([RBF, "live", file, *words, "--json"], capture_output=True, text=True)
    if done.returncode == 10:
        print(f"BUG: run {run} is violated: {json.loads(done.stdout)['reason']}")
        sys.exit(1)
    if done.returncode:
        print("could not run:", done.stdout, done.stderr)
        sys.exit(2)
print(f"ok: {RUNS} runs are confirmed")
