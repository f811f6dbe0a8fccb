"""`passphrase --remove` is interrupted, and the passphrase is set again.

Usage: FOLDER KILL|TERM|INT|none
"""

# ruff: noqa: S101

import os
import signal
import subprocess
import sys
from contextlib import suppress

from ring_rig import RBF, WORK, rbf


def is_written(pattern):
    with suppress(FileNotFoundError):
        return any(one.stat().st_size for one in (WORK / "r").glob(pattern))


env = os.environ | {"RBFOUNDRY_PASSPHRASE": "one passphrase"}
rows = [f"North,RTU-{k},1 crash,40,127.77.1.{k}:27600" for k in range(1, 9)]
(WORK / "fleet.csv").write_text("\n".join(["Group,Controller,Failure kind,Budget,Address", *rows, ""]))
data = os.environ.get("DATA", "data")
done = rbf("fleet", "fleet.csv", "--data", data, "--time", 0.5, "--offline", "--rollout", "r", env=env)
assert not done.returncode, done
for pattern in ["north/*/*/.member.keys.*", ".foundry.key.*"] * 2:
    child = subprocess.Popen([RBF, "passphrase", "r/foundry.key", "--remove"], cwd=WORK, env=env, stdout=-3)
    while child.poll() is None:
        if sys.argv[2] != "none" and is_written(pattern):
            child.send_signal(signal.Signals[f"SIG{sys.argv[2]}"])
            child.wait()
    assert not rbf("passphrase", "r/foundry.key", input="one passphrase\n", env=env).returncode
    if left := list((WORK / "r").rglob(pattern.rpartition("/")[2])):
        print(left[0].relative_to(WORK), "is left, and begins", left[0].read_bytes()[:60])
sys.exit(any((WORK / "r").rglob("*.tmp")))
