"""Replaces a machine under a new address as docs/recovery.md prints it, while an engineer keeps writing.

The leader is replaced. With --two a follower is too. With --awake the old process was only out of reach, and
wakes half way. With --control the address stays. In the end two other disks are lost.
With --reversed the highest number restarts first. With --two the other three restart together, and with
--one-at-a-time too they do not, which stops the ledger until all three have restarted.
"""

import os
import shutil
import signal
import sys

from saved_rig import CONTROL, Roles, Saved, free_ports, main, until

ALL, OTHERS = (1, 2, 3, 4, 5), ("coordinator2", "coordinator1", "learner", "worker")


def scenario(home):
    cluster = Roles(home)
    cluster.start(*ALL, *OTHERS)
    cluster.wait()
    saved = Saved(cluster.api())
    saved.add(), saved.add(), saved.keep_writing()
    leader = cluster.health()["leader"]
    gone = [leader, leader % 5 + 1][: 1 + ("--two" in sys.argv)]
    rest, awake = [number for number in ALL if number not in gone], "--awake" in sys.argv
    if "--reversed" in sys.argv:
        rest.reverse()
    old = cluster.running[leader]
    os.killpg(old.pid, signal.SIGSTOP) if awake else cluster.kill(*gone)
    for number, port in zip(gone, free_ports(2), strict=False):
        if not CONTROL:
            cluster.replicas[number - 1] = f"127.0.0.1:{port}"
    home.env["RBFOUNDRY_REPLICAS"] = ",".join(cluster.replicas)
    for number in gone:
        args = "replica", number, "--folder", home.dir / f"new-{number}"
        cluster.running[number] = home.spawn(*args, log=f"new-{number}.log")

    def states():
        return [replica["state"] for replica in cluster.health()["replicas"]]

    together = len(gone) == 2 and "--one-at-a-time" not in sys.argv
    if together and not CONTROL:
        cluster.kill(*rest)
        if awake:
            os.killpg(old.pid, signal.SIGCONT)
        cluster.start(*rest)
        if not until(lambda: set(states()) == {"leader", "follower"}, 30):
            saved.wrong.append(f"the ledger did not resume: {cluster.health()['summary']}")
    for name in [] if CONTROL else [*([] if together else rest), *OTHERS]:
        if awake and name == rest[2]:
            os.killpg(old.pid, signal.SIGCONT)
        cluster.kill(name)
        cluster.start(name)
        if name in rest and not until(lambda name=name: states()[name - 1] in ("leader", "follower"), 30):
            saved.wrong.append(f"replica {name} did not rejoin: {cluster.health()['summary']}")
        print(name, states(), cluster.health()["summary"], flush=True)
        if cluster.health()["available"]:
            saved.compare(f"the restart of {name}")
    cluster.wait()
    saved.add(), saved.compare("the replacement")
    cluster.kill(*rest[:2])
    for number in rest[:2]:
        shutil.rmtree(cluster.disks / f"replica-{number}")
    saved.add(), saved.stopped.set(), saved.compare("two more losses")
    gap = saved.longest_gap()
    return saved.wrong, f"{saved.compared} answers compared; longest gap in writes {gap:.1f} s; {saved.wrong}"


main(scenario)
