"""Runs starts.py for each kind of group in turn, with the options given. README.md describes it."""

import subprocess
import sys

GROUPS = (
    "--n 2 --fault crash:1",
    "--n 2 --fault byzantine:1",
    "--n 2 --fault byzantine:1 --liars 1",
    "--n 6 --fault byzantine:1,crash:1 --liars 1",
    "--n 7 --fault crash:3",
    "--n 7 --fault byzantine:2 --liars 1",
    "--n 7 --fault byzantine:2 --liars 2",
)

if __name__ == "__main__":
    command = [sys.executable, "-m", f"{__package__}.starts", *sys.argv[1:]]
    codes = {group: subprocess.run([*command, *group.split()]).returncode for group in GROUPS}
    for group, code in codes.items():
        print("FAILED:" if code else "Every promise held:", group)
    sys.exit(any(codes.values()))
