"""Goes down the table "A full disk" of docs/recovery.md and back, comparing all answers at each row.

All five disks fill, or with --three the leader's and two more. With --control only two do, so nothing waits.
It mounts a tmpfs for each in a mount namespace of its own, so it needs `unshare`.
"""

import contextlib
import os
import shutil
import subprocess
import sys
import time

from saved_rig import BRACHA, CONTROL, IMPOSSIBLE, Api, Roles, Saved, main, until

ALL = 1, 2, 3, 4, 5


def scenario(home):
    cluster = Roles(home)
    with contextlib.ExitStack() as mounts:
        for number in ALL:
            (disk := home.dir / f"small-{number}").mkdir()
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", disk], check=True)
            mounts.callback(subprocess.run, ["umount", "-l", disk])
            (folder := cluster.disks / f"replica-{number}").symlink_to(shutil.move(folder, disk))
        return walk(home, cluster)


def walk(home, cluster):
    cluster.start(*ALL, "coordinator1", "learner", "worker")
    cluster.wait()
    saved = Saved(api := cluster.api())
    saved.add(), saved.add(), saved.keep_writing()
    leader = cluster.health()["leader"]
    struck = [
        (leader + step - 1) % 5 + 1 for step in range(2 if CONTROL else 3 if "--three" in sys.argv else 5)
    ]

    def leave(mebibytes):
        for disk in (home.dir / f"small-{number}" for number in struck):
            with contextlib.suppress(OSError), open(disk / "filler", "ab", buffering=0) as filler:
                while shutil.disk_usage(disk).free > mebibytes << 20:
                    filler.write(bytes(1 << 18))
        time.sleep(3)

    def expect(holds, what):
        saved.wrong += [] if holds else [what]

    def are_current():
        return {replica["state"] for replica in cluster.health()["replicas"]} == {"leader", "follower"}

    waited = {}
    for free in 250, 150, 40, 10, 0:
        if free >= 40:
            hopeless = {"n": 10, "faults": ["byzantine:2"], "budget": 45, "seconds": 600}
            api.ok("PUT", f"requests/open{free}", hopeless)
        token = home.run("token", "bob").stdout.strip()
        leave(free)
        warnings = " ".join(api.get("status")["warnings"])
        expect("of disk left" in warnings, f"no warning with {free} MiB")
        expect(("wait:" in warnings) == (free < 200 and not CONTROL), f"with {free} MiB: {warnings}")
        large = {"source": f"{BRACHA}# {os.urandom(9000).hex()}\n", "n": 4, "fault": "byzantine:1"}
        for path, body, least in (f"requests/s{free}", IMPOSSIBLE, 16), (f"checks/l{free}", large, 64):
            done = api.call("PUT", path, body, timeout=6)[0] == 200
            expect(done == (free > least or CONTROL), f"with {free} MiB, {path} was saved: {done}")
            waited[path] = body
        if free >= 40:
            expect(api.call("POST", f"requests/open{free}/cancel")[0] == 200, f"no cancel with {free} MiB")
            home.run("token", "--revoke", token)
            expect(Api(api.address, token).call("GET", "requests/r0")[0] == 401, "a revoked token reads")
        if free > 64 or CONTROL:
            saved.add()
        saved.compare(f"{free} MiB")
    backup = home.run("ledger", "backup", home.dir / "backup", check=False)
    print("backup:", backup.returncode, backup.stdout, backup.stderr)
    for number in struck:
        cluster.kill(number), cluster.start(number)
        expect(until(are_current, 30), f"replica {number} did not rejoin on its full disk")
    saved.compare("restarts on full disks")
    for number in struck:
        (home.dir / f"small-{number}" / "filler").unlink()
    cluster.wait()
    for path, body in waited.items():
        api.ok("PUT", path, body)
        expect(api.finish(path)["state"] == "done", f"{path} did not end")
    saved.add(), saved.compare("freeing space")
    cluster.kill(*struck[:2])
    saved.add(), saved.stopped.set(), saved.compare("two losses")
    return saved.wrong, f"{saved.compared} answers compared; {saved.wrong}"


if "--inside" not in sys.argv:
    unshare = ["unshare", "-m" if os.getuid() == 0 else "-Urm"]
    os.execvp("unshare", [*unshare, sys.executable, *sys.argv, "--inside"])
main(scenario)
