"""A check that is too large for the cluster is on shards. One of four workers drains, and all roles but the
replicas are then restarted without it. The check waits for it for ever. --control restarts only the workers.
"""

import signal
import time

from machines_rig import BRACHA, CONTROL, FIVE, main, until

WORKERS, SMALL = ("w1", "w2", "w3", "w4"), ("--shard-memory", 16)
QUESTION = {"source": BRACHA, "n": 13, "fault": "byzantine:3", "reduce": "order", "shards": 4}


def scenario(site):
    site.format(), site.start(*FIVE, "c1"), site.wait(), site.enrol(), site.start(*WORKERS, options=SMALL)
    if not until(lambda: len(site.ok("GET", "status")["workers"]) == len(WORKERS), 60):
        raise RuntimeError("the workers did not join")
    time.sleep(2)
    (site.dir / "w4" / "drain").touch()
    if not until(lambda: "drained" in str(site.ok("GET", "status")["workers"]), 30):
        raise RuntimeError("the worker did not drain")
    site.ok("PUT", "checks/one", QUESTION)
    time.sleep(15)
    site.kill(*([] if CONTROL else ["c1"]), *WORKERS, how=signal.SIGTERM)
    site.start("c1"), site.start(*WORKERS[:3], options=SMALL)
    until(lambda: site.ok("GET", "checks/one")["verdict"], 720, 2)
    check = site.ok("GET", "checks/one")
    site.say(check["progress"])
    return not check["verdict"], f"the check is {check['state']}"


main(scenario)
