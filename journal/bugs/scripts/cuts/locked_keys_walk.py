"""Kills the locking of an old rollout's keys at random moments, and requires every key back, byte for
byte.

Usage: FOLDER OLD_RBFOUNDRY [locked]. With `locked`, the old release gives the signing key a passphrase.
"""

# ruff: noqa: S101

import os
import random
import shutil
import subprocess
import sys
import time

from ring_rig import RBF, WORK, rbf

OLD, WAS_LOCKED = sys.argv[2], "locked" in sys.argv[3:]
env = os.environ | {"RBFOUNDRY_PASSPHRASE": "one passphrase"}
rows = [f"G{g},RTU-{g * 10 + k},1 crash,40,127.77.{g}.{k + 1}:27600" for g in range(1, 13) for k in range(4)]
(WORK / "fleet.csv").write_text("\n".join(["Group,Controller,Failure kind,Budget,Address", *rows, ""]))
fleet = ["fleet", "fleet.csv", "--data", "data", "--workers", 2, "--time", 0.5, "--offline", "--rollout"]
for more in [], ["--renew", "all"]:
    done = rbf(*fleet, "old", *more, exe=OLD, env=env if WAS_LOCKED else None)
    assert not done.returncode, done


def keys_in(folder):
    return {
        str(one.relative_to(folder)): one.read_bytes() for one in folder.glob("*/epoch-[12]/*/member.keys")
    }


def killed(words, trigger):
    """Kills the command soon after `trigger` has changed."""
    before = trigger()
    child = subprocess.Popen(
        [RBF, *map(str, words)], cwd=WORK, env=env, stdin=subprocess.PIPE, stdout=-3, stderr=-3
    )
    child.stdin.write(b"one passphrase\n"), child.stdin.close()
    while child.poll() is None and trigger() == before:
        time.sleep(0.002)
    time.sleep(random.random() * 0.05)
    child.kill(), child.wait()


first, wrong, folder = keys_in(WORK / "old"), [], WORK / "new"
status = (WORK / "old/status.key").read_bytes()
for trial in range(6):
    shutil.rmtree(folder, ignore_errors=True), shutil.copytree(WORK / "old", folder)
    steps = [["passphrase", "new/foundry.key"], ["passphrase", "new/foundry.key", "--remove"]] * 2
    if WAS_LOCKED and trial % 2:
        steps = [[*fleet, "new", "--renew-protocol", "all", "--data", "data"], *steps[1:]]
    for words in steps[: 1 + trial % 4]:
        killed(words, lambda: keys_in(folder))
        print(
            trial,
            words[0],
            words[-1],
            sum(one != first[name] for name, one in keys_in(folder).items()),
            "locked",
        )
        rbf("down", "--data", "data")
    done = rbf("passphrase", "new/foundry.key", input="one passphrase\n", env=env)
    bare = [str(one) for one in folder.rglob("*") if one.is_file() and one.read_bytes() in first.values()]
    wrong += [f"{trial}: bare after locking: {bare[:2]} {done.stderr}"] * bool(bare or done.returncode)
    shutil.rmtree(WORK / "out", ignore_errors=True)
    done = rbf("fleet", "export", "new/g7/epoch-1", "out", env=env)
    exported = {
        f"g7/epoch-1/{one.parent.name}/member.keys": one.read_bytes()
        for one in WORK.glob("out/*/member.keys")
    }
    wrong += [f"{trial}: export {done.stderr}"] * (
        len(exported) != 4 or not exported.items() <= first.items()
    )
    done = rbf("passphrase", "new/foundry.key", "--remove", env=env)
    wrong += [f"{trial}: keys differ {done.stderr}"] * (keys_in(folder) != first)
    wrong += [f"{trial}: the status key differs"] * (
        (folder / "status.key").read_bytes()[:200] != status[:200]
    )
print(len(first), "keys;", wrong or "all is right")
sys.exit(bool(wrong))
