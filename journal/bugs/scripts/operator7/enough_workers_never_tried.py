"""Three of four workers die during a check that fits in three. Two come back, one after the other, and the
check never tries them. With --control they come back while it is paused, so that it finds both at once.
"""

import signal
import time

from machines_rig import BRACHA, CONTROL, FIVE, main, until

WORKERS, SMALL = ("w1", "w2", "w3", "w4"), ("--shard-memory", 90)
QUESTION = {"source": BRACHA, "n": 8, "fault": "byzantine:1", "reduce": "placements"}


def scenario(site):
    def check():
        return site.ok("GET", "checks/one")

    def await_delay(words):
        if not until(lambda: words in str(check()), 60):
            raise RuntimeError(f"it did not fill its shards: {check()}")

    site.format(), site.start(*FIVE, "c1"), site.wait(), site.enrol(), site.start(*WORKERS, options=SMALL)
    if not until(lambda: len(site.ok("GET", "status")["workers"]) == len(WORKERS), 60):
        raise RuntimeError("the workers did not join")
    site.ok("PUT", "checks/one", QUESTION)
    until(lambda: check()["progress"].get("shards"), 60, 0.05)
    [director] = [
        w["name"][:2] for w in site.ok("GET", "status")["workers"] if w["doing"].startswith("check")
    ]
    site.kill(*(others := [name for name in WORKERS if name != director]))
    await_delay("it needs 2 workers")
    if CONTROL:
        site.signal(signal.SIGSTOP, director), site.start(*others[:2], options=SMALL), time.sleep(2.5)
        site.signal(signal.SIGCONT, director)
    else:
        site.start(others[0], options=SMALL), await_delay("it needs 4 workers")
        site.start(others[1], options=SMALL)
    site.say("three workers run")
    until(lambda: check()["verdict"], 660, 2)
    site.say(check()["progress"])
    verdict = (check()["verdict"] or {}).get("verdict")
    return verdict != "verified", f"its verdict is {verdict}"


main(scenario)
