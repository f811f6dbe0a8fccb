"""Strikes the ledger just as a replica deletes its state to make room, and reads everything back.

The argument is `lose-two`, `cold-start`, `pause-leader`, `restart-it` or `fill-it`. With --control nothing
strikes. The replica falls behind in a pause, or with --restarted while it is down.
It mounts a tmpfs in a mount namespace of its own, so it needs `unshare`.
"""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time

from saved_rig import BRACHA, CONTROL, IMPOSSIBLE, Roles, Saved, main, until


def scenario(home):
    cluster = Roles(home)
    (disk := home.dir / "small").mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=400m", "tmpfs", disk], check=True)
    try:
        (cluster.disks / "replica-2").symlink_to(shutil.move(cluster.disks / "replica-2", disk))
        return on_small_disk(cluster, disk, None if CONTROL else sys.argv[1])
    finally:
        subprocess.run(["umount", "-l", disk])


def on_small_disk(cluster, disk, fault):
    def save(numbers):
        for number in numbers:
            sources[number] = source = f"{BRACHA}# {os.urandom(125_000).hex()}\n"
            api.ok("PUT", f"checks/c{number}", {"source": source, "n": 4, "fault": "byzantine:1"})
            api.ok("POST", f"checks/c{number}/cancel")

    def send(number, *replicas):
        for replica in replicas:
            os.killpg(cluster.running[replica].pid, number)

    def lose(*replicas):
        for replica in replicas:
            shutil.rmtree(cluster.disks / f"replica-{replica}")

    cluster.start(1, 2, 3, 4, 5, "coordinator1")
    cluster.wait()
    saved, sources = Saved(api := cluster.api()), {}
    save(range(300))
    # Paused, it keeps its life and its vote, which a restarted replica would not have.
    behind = "--restarted" in sys.argv
    cluster.kill(2) if behind else send(signal.SIGSTOP, 2)
    last = max(disk.glob("*/log-*")).name
    save(range(300, 550))
    until(lambda: all(min(cluster.disks.glob(f"replica-{n}/log-*")).name > last for n in (1, 3, 4, 5)), 60)
    (disk / "filler").write_bytes(bytes(shutil.disk_usage(disk).free - ((80 if behind else 55) << 20)))
    leader = cluster.health()["leader"]
    other, *rest = (number for number in (1, 3, 4, 5) if number != leader)
    saved.keep_writing()
    cluster.start(2) if behind else send(signal.SIGCONT, 2)
    if not until(lambda: "deletes its old state" in (cluster.home.dir / "2.log").read_text(), 25, 0.002):
        raise RuntimeError(f"it made no room: {cluster.health()['summary']}")
    count = 5
    if fault == "lose-two":
        cluster.kill(leader, other)
        count = 3
    elif fault == "cold-start":
        cluster.kill(1, 2, 3, 4, 5), lose(leader, other), cluster.start(1, 2, 3, 4, 5)
    elif fault == "pause-leader":
        send(signal.SIGSTOP, leader, other), time.sleep(5), send(signal.SIGCONT, leader, other)
    elif fault == "restart-it":
        cluster.kill(2, leader), cluster.start(2, leader)
    elif fault == "fill-it":
        cluster.kill(leader, other)
        for _ in range(100):
            with contextlib.suppress(OSError), open(disk / "more", "ab", buffering=0) as more:
                more.write(bytes(shutil.disk_usage(disk).free))
            time.sleep(0.03)
        (disk / "more").unlink()
        count = 3
    if not until(lambda: cluster.current() >= count, 60):
        return True, f"it did not recover: {cluster.health()['summary']}"
    if count == 5:
        cluster.kill(*rest)
    api.ok("PUT", "requests/afterwards", IMPOSSIBLE)
    saved.stopped.set(), saved.compare(fault)
    lost = [n for n, source in sources.items() if api.get(f"checks/c{n}")["question"]["source"] != source]
    return lost or saved.wrong, f"{saved.compared + len(sources)} answers compared; {lost} {saved.wrong}"


if "--inside" not in sys.argv:
    unshare = ["unshare", "-m" if os.getuid() == 0 else "-Urm"]
    os.execvp("unshare", [*unshare, sys.executable, *sys.argv, "--inside"])
main(scenario)
