"""One machine's `live-template` process is paused, and a request waits for its live run."""

import os
import signal
import time

from core_rig import CONTROL, Cluster, descendants, ended, need, run


def main():
    cluster = Cluster()
    cluster.worker("first", 1, "--listen", "127.0.0.2:0")
    cluster.await_workers(1)
    family = cluster.processes["first"].pid
    [template] = need(
        lambda: [p for p, name in descendants(family).items() if "template" in name], 9, "template"
    )
    time.sleep(4)
    if not CONTROL:
        os.kill(template, signal.SIGSTOP)
    cluster.put("requests/r", {"n": 7, "faults": ["crash:1"], "budget": 100})
    time.sleep(4)
    cluster.worker("second", 2)
    request, status = cluster.follow("requests/r", 240), cluster.status()
    doing = {worker["name"]: worker["doing"] for worker in status["workers"]}
    return not ended(request), f"the request is {request['state']}; {doing}; warnings: {status['warnings']}"


run(main)
