"""A machine with a coordinator and a worker is off while the cluster is upgraded from 0.6.0 (RBF_OLD), and
comes back afterwards. The upgraded coordinator is then restarted once. The earlier release leads from then
on, its worker does the work, and `status` names neither. --control upgrades that machine too.
"""

import time

from machines_rig import CONTROL, FIVE, OLD, RBF, main, until


def scenario(site):
    site.exe = OLD
    site.format(), site.start(*FIVE, "c1", "c2"), site.wait(), site.enrol(), site.ok("GET", "requests")
    site.kill(*site.running)
    site.exe = RBF
    site.start(*FIVE, "c1", "w1", "learner"), site.wait()
    until(lambda: site.ok("GET", "status")["workers"], 30)
    site.exe = RBF if CONTROL else OLD
    site.start("c2", "w2")
    site.exe = RBF
    time.sleep(4)
    site.kill("c1"), time.sleep(3), site.start("c1")
    site.ok("PUT", "requests/one", {"n": 4, "faults": ["byzantine:1"], "budget": 30, "first": True})
    until(lambda: site.ok("GET", "requests/one")["state"] == "done", 60)
    status, state = site.ok("GET", "status"), site.ok("GET", "requests/one")["state"]
    site.say(status["coordinators"], status["workers"], "warnings:", status["warnings"])
    return state != "done" or "w1-1" not in [worker["name"] for worker in status["workers"]], (
        f"the request is {state} after {status['counts']['live_runs']} live runs, "
        f"and the workers are {[worker['name'] for worker in status['workers']]}"
    )


main(scenario)
