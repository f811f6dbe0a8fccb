"""The director of a sharded check is cut off from the three other workers, and still reaches the coordinator.
The three could finish the check, and so could the director alone. --control cuts off another worker.
"""

import time

from machines_rig import BRACHA, CONTROL, FIVE, main, until

WORKERS = "w1", "w2", "w3", "w4"
QUESTION = {"source": BRACHA, "n": 8, "fault": "byzantine:1", "reduce": "placements", "shards": 4}


def scenario(site):
    site.format(), site.start(*FIVE, "c1", "c2", "learner", *WORKERS), site.wait(), site.enrol()
    until(lambda: len(site.ok("GET", "status")["workers"]) == len(WORKERS), 30)
    site.ok("PUT", "checks/one", QUESTION)
    until(lambda: site.ok("GET", "checks/one")["progress"].get("states", 0) > 500_000, 30, 0.05)
    workers = site.ok("GET", "status")["workers"]
    [director] = [worker["name"][:2] for worker in workers if worker["doing"].startswith("check")]
    site.cut([next(name for name in WORKERS if (name == director) != CONTROL)], WORKERS)
    began, shown = time.monotonic(), None
    while not (check := site.ok("GET", "checks/one"))["verdict"] and time.monotonic() < began + 130:
        if shown != (shown := [check["progress"].get(key) for key in ("shards", "fenced")]):
            site.say("shards and fenced:", shown)
        time.sleep(0.5)
    if verdict := check["verdict"]:
        seconds = time.monotonic() - began
        return verdict["verdict"] != "verified", f"{verdict['verdict']} after {seconds:.0f} s"
    site.say(check["progress"], "warnings:", site.ok("GET", "status")["warnings"])
    return True, "a check of 6 s has no verdict after 130 s"


main(scenario)
