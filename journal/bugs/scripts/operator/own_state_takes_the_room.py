"""Is a replica filled whose disk holds the leader's state only in the place of its own?

With --control both fit. It mounts a tmpfs in a mount namespace of its own, so it needs `unshare`.
"""

import os
import shutil
import subprocess
import sys

from operator_rig import BRACHA, CONTROL, Roles, main, until


def scenario(home):
    cluster = Roles(home)
    (disk := home.dir / "small").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", disk], check=True)
    try:
        (cluster.disks / "replica-2").symlink_to(shutil.move(cluster.disks / "replica-2", disk))
        return on_small_disk(cluster, disk)
    finally:
        subprocess.run(["umount", "-l", disk])


def on_small_disk(cluster, disk):
    def save(numbers):
        for number in numbers:
            source = f"{BRACHA}# {os.urandom(125_000).hex()}\n"
            api.ok("PUT", f"checks/c{number}", {"source": source, "n": 4, "fault": "byzantine:1"})
            api.ok("POST", f"checks/c{number}/cancel")

    cluster.start(1, 2, 3, 4, 5, "coordinator1")
    cluster.wait()
    api = cluster.api()
    save(range(300))
    cluster.kill(2)
    last = max(disk.glob("*/log-*")).name
    save(range(300, 500))
    until(lambda: all(min(cluster.disks.glob(f"replica-{n}/log-*")).name > last for n in (1, 3, 4, 5)), 60)
    if not CONTROL:
        (disk / "filler").write_bytes(bytes(shutil.disk_usage(disk).free - (80 << 20)))
    cluster.start(2)
    filled = until(lambda: cluster.current() == 5, 60)
    emptied = "deletes its old state" in (cluster.home.dir / "2.log").read_text()
    cluster.kill(1, 3)
    lost = [number for number in range(500) if filled and api.call("GET", f"checks/c{number}")[0] != 200]
    return not filled or lost, f"filled: {filled}; it deleted its own first: {emptied}; unreadable: {lost}"


if "--inside" not in sys.argv:
    unshare = ["unshare", "-m" if os.getuid() == 0 else "-Urm"]
    os.execvp("unshare", [*unshare, sys.executable, *sys.argv, "--inside"])
main(scenario)
