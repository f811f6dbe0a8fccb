"""A restarted replica waits for room for a copy, two followers are lost, and the operator frees some room.

The copy then fits in the place of the replica's own state. With --control it fits beside it. With
--disk-error it fits beside it too, and one write of the copy fails.
It mounts a tmpfs in a mount namespace of its own, so it needs `unshare`.
"""

import os
import resource
import shutil
import subprocess
import sys

from saved_rig import BRACHA, CONTROL, IMPOSSIBLE, Roles, main, until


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

    def leave(mebibytes):
        with open(disk / "filler", "ab") as filler:
            os.posix_fallocate(filler.fileno(), 0, size := filler.tell() + shutil.disk_usage(disk).free)
            filler.truncate(size - (mebibytes << 20))

    cluster.start(1, 2, 3, 4, 5, "coordinator1")
    cluster.wait()
    api = cluster.api()
    save(range(200))
    cluster.kill(2)
    last = max(disk.glob("*/log-*")).name
    save(range(200, 600))
    until(lambda: all(min(cluster.disks.glob(f"replica-{n}/log-*")).name > last for n in (1, 3, 4, 5)), 60)
    leave(10)
    cluster.start(2)
    if not (
        needs := until(
            lambda: "copy" in (said := str(cluster.health()["replicas"][1]["problem"])) and said, 20
        )
    ):
        raise RuntimeError("it did not wait for room")
    print(needs)
    leader = cluster.health()["leader"]
    cluster.kill(*[number for number in (1, 3, 4, 5) if number != leader][:2])
    if "--disk-error" in sys.argv:
        pid, most = cluster.running[2].pid, resource.RLIM_INFINITY
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (1 << 20, most))
        leave(200)
        until(lambda: "File too large" in (cluster.home.dir / "2.log").read_text(), 20, 0.02)
        resource.prlimit(pid, resource.RLIMIT_FSIZE, (most, most))
    else:
        leave(200 if CONTROL else 70)
    serves = until(lambda: api.call("PUT", "requests/later", IMPOSSIBLE, timeout=3)[0] == 200, 40)
    emptied = "deletes its old state" in (cluster.home.dir / "2.log").read_text()
    return not serves, f"it deleted its own state: {emptied}; {cluster.health()['summary']}"


if "--inside" not in sys.argv:
    unshare = ["unshare", "-m" if os.getuid() == 0 else "-Urm"]
    os.execvp("unshare", [*unshare, sys.executable, *sys.argv, "--inside"])
main(scenario)
