"""An edit of the first run passes if the next is renumbered. `--control` leaves its number."""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

RBF = Path(os.environ.get("RBF", "scripts/rbfoundry")).resolve()


def rbf(*words, codes=(0,)):
    done = subprocess.run([RBF, *words], capture_output=True, text=True, check=False)
    if done.returncode not in codes:
        print(done.stdout, done.stderr)
        sys.exit(2)
    return done.stdout


def roll_out(groups, folder, *words, codes=(0,)):
    rows = (
        f"{name},RTU-{k}{i},1 crash,40,127.0.{k}.{i + 1}\n" for k, name in enumerate(groups) for i in range(4)
    )
    Path("fleet.csv").write_text("Group,Controller,Failure kind,Budget,Address\n" + "".join(rows))
    options = "--data", "cluster", "--time", "1", "--offline"
    rbf("fleet", "fleet.csv", "--rollout", folder, *options, *words, codes=codes)


def main():
    rbf("up", "--data", "cluster", "--workers", "2", "--port", "0")
    roll_out(["North"], "rollout", "--note", "order 1")
    roll_out(["North", "South"], "rollout")
    file = Path("rollout/applied.log/000001.json")
    run = json.loads(file.read_text()) | {"note": "order 2"}
    del run["signature"]
    if "--control" not in sys.argv:
        file.with_stem("000002").rename(file.with_stem("000003"))
    file.write_text(json.dumps(run))
    is_named = "was edited" in rbf("fleet", "log", "rollout")
    options = "--rollout", "rollout", "--data", "cluster", "--out", "dossier.html"
    outcome = rbf("fleet", "dossier", "fleet.csv", *options, codes=(0, 20)).split(":")[0]
    print(f"the edited run is named: {is_named}; the dossier is {outcome}")
    return outcome == "COMPLETE" or not is_named


with tempfile.TemporaryDirectory() as scratch:
    os.chdir(scratch)
    try:
        sys.exit(main())
    finally:
        rbf("down", "--data", "cluster")
