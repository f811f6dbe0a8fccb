"""Some workers are at their limit of tasks, and can start no thread or process. Others are healthy.

By default, easy requests never get a search. With --proofs, they are answered `none-found`.
"""

import itertools
import sys

from core_rig import AT_THE_LIMIT, CONTROL, WORK, Cluster, ended, run, shim


def main():
    proofs, flag, cluster = "--proofs" in sys.argv, WORK / "no-tasks", Cluster()
    limited = {"LD_PRELOAD": shim("tasks", AT_THE_LIMIT), "NO_TASKS": str(flag)}
    count = 2 if proofs else 8
    cluster.worker("full", count, "--listen", "127.0.0.1:0" if proofs else "127.0.0.2:0", env=limited)
    cluster.await_workers(count)
    if not CONTROL:
        flag.touch()
    cluster.worker("healthy", 1 if proofs else 2)
    cluster.await_workers(count + (1 if proofs else 2))
    for number, (n, crashes) in enumerate(itertools.product((10, 9, 8), (4, 5, 3, 2))):
        limits = {"budget": (n - 1) * (crashes + 1), "max_steps": 1} if proofs else {"budget": 200}
        cluster.put(path := f"requests/r{number}", {"n": n, "faults": [f"crash:{crashes}"]} | limits)
        request = cluster.follow(path, 60)
        if not ended(request) or request["answer"]["outcome"] != "found":
            outcome = request["answer"]["outcome"] if ended(request) else request["state"]
            doing = {worker["name"]: worker["doing"] for worker in cluster.status()["workers"]}
            return True, f"n={n}, crash:{crashes} is {outcome}, with {request['effort']}; workers: {doing}"
    return False, "every request was found"


run(main)
