"""A rollout whose groups all came from another makes a second key, and does not check its log.

`--control` deletes the group's operator.key after the move.
"""

import os
import shutil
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
    roll_out(["North"], "old")
    shutil.copytree("old/north", "new/north")
    shutil.copy("old/foundry.key", "new/north/operator.key")
    roll_out(["North"], "new", "--key", "safe.key", "--renew-protocol", "North", "--note", "order 1")
    if "--control" in sys.argv:
        Path("new/north/operator.key").unlink()
    run = Path("new/applied.log/000001.json")
    run.write_text(run.read_text().replace("order 1", "order 2"))
    is_named = "was edited" in rbf("fleet", "log", "new")
    roll_out(["North", "South"], "new", codes=(0, 2, 20))  # The operator forgets --key.
    has_two = Path("new/foundry.key").exists()
    print(f"the edited run is named: {is_named}; a second key was made: {has_two}")
    return has_two or not is_named


with tempfile.TemporaryDirectory() as scratch:
    os.chdir(scratch)
    try:
        sys.exit(main())
    finally:
        rbf("down", "--data", "cluster")
