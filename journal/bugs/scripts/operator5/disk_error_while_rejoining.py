"""A leader is cut off with a command that was never saved, two machines are lost, and its link comes back.

One write then fails on its disk, just after it has dropped that command from its log. It must rejoin by
itself. With --control the same write fails, but its log holds no such command.
"""

import resource
import sys
import threading
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "operator2"))

from foundry_rig import CONTROL, IMPOSSIBLE, Roles, link, main, until

ALL = 1, 2, 3, 4, 5


def scenario(home):
    cluster = Roles(home)
    cuts = {(a, b): threading.Event() for a in ALL for b in ALL if a != b}
    for a in ALL:
        seen = (at if a == b else link(at, cuts[a, b]) for b, at in enumerate(cluster.replicas, 1))
        home.env["RBFOUNDRY_REPLICAS"] = ",".join(seen)
        cluster.start(a)
    home.env["RBFOUNDRY_REPLICAS"] = ",".join(cluster.replicas)
    cluster.start("coordinator1")
    cluster.wait()
    api = cluster.api()
    for number in range(30):
        api.ok("PUT", f"requests/r{number}", IMPOSSIBLE)
    old = cluster.health()["leader"]
    if CONTROL:
        cluster.kill("coordinator1")
        time.sleep(1)
    for pair, cut in cuts.items():
        if old in pair:
            cut.set()
    time.sleep(0.12)
    api.call("PUT", "requests/during", IMPOSSIBLE, timeout=3)
    until(lambda: cluster.health()["leader"] not in (None, old), 20)
    if CONTROL:
        cluster.start("coordinator1")
    api.ok("PUT", "requests/after", IMPOSSIBLE)
    new = cluster.health()["leader"]
    cluster.kill(*[number for number in ALL if number not in (old, new)][:2])

    pid, most = cluster.running[old].pid, resource.RLIM_INFINITY
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (4096, most))
    for cut in cuts.values():
        cut.clear()
    if not until(lambda: "File too large" in (home.dir / f"{old}.log").read_text(), 20, 0.02):
        raise RuntimeError("no write failed")
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (most, most))
    serves = until(lambda: api.call("PUT", "requests/later", IMPOSSIBLE, timeout=3)[0] == 200, 30)
    health = cluster.health()
    return not serves, f"replica {old} is {health['replicas'][old - 1]['state']}; {health['summary']}"


main(scenario)
