"""A worker is short of open files for five seconds, and a protocol is then never resized."""

import itertools
import os
import resource
import time

from core_rig import CONTROL, Cluster, descendants, run


def main():
    cluster = Cluster()
    cluster.worker("w", 1)
    cluster.await_workers(1)
    [worker] = [pid for pid, name in descendants(cluster.processes["w"].pid).items() if "worker-1" in name]

    def ask(name, n, **options):
        cluster.put(f"requests/{name}", {"n": n, "faults": ["byzantine:1"], "budget": 500} | options)
        return cluster.follow(f"requests/{name}", 60)["answer"]

    if ask("small", 5)["outcome"] != "found":
        raise RuntimeError("no protocol for five nodes")
    usual, taken = resource.prlimit(worker, resource.RLIMIT_NOFILE), set(os.listdir(f"/proc/{worker}/fd"))
    free = (number for number in itertools.count() if str(number) not in taken)
    if not CONTROL:  # There is room for a pipe, and for nothing more.
        resource.prlimit(worker, resource.RLIMIT_NOFILE, (next(itertools.islice(free, 2, None)), usual[1]))
    cluster.put("requests/during", {"n": 16, "faults": ["byzantine:1"], "budget": 500, "seconds": 0})
    time.sleep(5)
    resource.prlimit(worker, resource.RLIMIT_NOFILE, usual)
    outcomes = [cluster.follow("requests/during", 60)["answer"]["outcome"]]
    time.sleep(15)
    outcomes.append(ask("after", 16, seconds=0)["outcome"])
    return outcomes != [
        "found"
    ] * 2, f"--time 0 for 16 nodes, during the shortage and 15 s after it: {outcomes}"


run(main)
