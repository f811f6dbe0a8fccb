"""One of two machines goes silent, and a replacement joins within seconds. The cluster has two workers, as
ever, but eleven minutes later a check that is too large waits for a third. With --control the replacement
comes after 15 s, and the check ends.
"""

import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "operator7"))
from machines_rig import BRACHA, CONTROL, FIVE, main, until

SMALL = "--shard-memory", 16
QUESTION = {"source": BRACHA, "n": 13, "fault": "byzantine:3", "reduce": "order", "shards": 4}


def scenario(site):
    site.format(), site.start(*FIVE, "c1"), site.start("a", "b", options=SMALL), site.wait(), site.enrol()
    if not until(lambda: len(site.ok("GET", "status")["workers"]) == 2, 60):
        raise RuntimeError("the workers did not join")
    time.sleep(2), site.signal(signal.SIGSTOP, "b"), time.sleep(15 if CONTROL else 0)
    site.start("new", options=SMALL), time.sleep(15), site.kill("b")
    site.say(site.ok("GET", "status")["workers"]), time.sleep(605), site.ok("PUT", "checks/one", QUESTION)
    verdict = until(lambda: site.ok("GET", "checks/one")["verdict"], 120, 1)
    said = verdict["verdict"] if verdict else site.ok("GET", "status")["warnings"]
    return "waits for" in str(said), f"with two workers: {said}"


main(scenario)
