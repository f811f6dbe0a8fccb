"""Another program fills the disk of a local cluster. docs/recovery.md: "Queries are answered throughout".

An engineer is submitting meanwhile, or with --restart the leader restarts later. With --control
8 MiB stay free. It mounts a small tmpfs in a mount namespace of its own, so it needs `unshare`.
"""

import contextlib
import itertools
import os
import shutil
import subprocess
import sys
import threading
import time

from foundry_rig import CONTROL, IMPOSSIBLE, Roles, main, until


def scenario(home):
    (disk := home.dir / "disks").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", disk], check=True)
    try:
        return on_small_disk(home, disk)
    finally:
        subprocess.run(["umount", "-l", disk])


def on_small_disk(home, disk):
    roles, full, restart = Roles(home), threading.Event(), "--restart" in sys.argv
    roles.start(1, 2, 3, 4, 5, "coordinator1")
    roles.wait()
    api = roles.api()
    api.ok("PUT", "requests/first", IMPOSSIBLE)

    def submit():
        for number in itertools.takewhile(lambda _: not full.wait(0.02), itertools.count()):
            api.call("PUT", f"requests/request-{number}", IMPOSSIBLE)

    def fill(leaving):
        with contextlib.suppress(OSError), open(disk / "filler", "ab", buffering=0) as filler:
            while shutil.disk_usage(disk).free > leaving:
                filler.write(bytes(1 << 18))

    threading.Thread(target=submit, daemon=True).start()
    time.sleep(1)
    if restart:
        fill(8 << 20)
        time.sleep(3)
    fill(8 << 20 if CONTROL else 0)
    time.sleep(3)
    full.set()
    if restart:
        roles.kill(leader := roles.health()["leader"])
        roles.start(leader)
    read = until(lambda: api.call("GET", "requests/first")[0] == 200, 20)
    states = [replica["state"] for replica in roles.health()["replicas"]]
    (disk / "filler").unlink()
    roles.wait()
    api.get("requests/first")
    return not read, f"a saved request {'can' if read else 'cannot'} be read, and the replicas are {states}"


if "--inside" not in sys.argv:
    unshare = ["unshare", "-m" if os.getuid() == 0 else "-Urm"]
    os.execvp("unshare", [*unshare, sys.executable, *sys.argv, "--inside"])
main(scenario)
