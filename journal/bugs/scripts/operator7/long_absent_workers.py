"""Three of four workers are away for eleven minutes, and then a check begins that fits only with them. It
ends `inconclusive`. With --control they are away for a few seconds.

If it waits, the script goes on: the three return and it is verified. They leave again and are drained from
another machine, and a check that needs them must then end.
"""

import time

from machines_rig import BRACHA, CONTROL, FIVE, main, until

WORKERS, SMALL = ("w1", "w2", "w3", "w4"), ("--shard-memory", 22)
QUESTION = {"source": BRACHA, "n": 13, "fault": "byzantine:2", "reduce": "order", "shards": 4}


def scenario(site):
    def verdict(name, seconds):
        return (until(lambda: site.ok("GET", f"checks/{name}")["verdict"], seconds, 1) or {}).get("verdict")

    site.format(), site.start(*FIVE, "c1"), site.wait(), site.enrol(), site.start(*WORKERS, options=SMALL)
    if not until(lambda: len(site.ok("GET", "status")["workers"]) == len(WORKERS), 60):
        raise RuntimeError("the workers did not join")
    time.sleep(2), site.kill(*WORKERS[1:]), time.sleep(5 if CONTROL else 660)
    site.kill("c1"), site.start("c1"), site.ok("PUT", "checks/one", QUESTION)
    if early := verdict("one", 60):
        return early == "inconclusive", f"the check was {early} on one worker"
    site.say(site.ok("GET", "status")["warnings"]), site.start(*WORKERS, options=SMALL)
    if (late := verdict("one", 300)) != "verified":
        return True, f"with all four workers, the check was {late}"

    site.kill(*WORKERS[1:])
    for name in WORKERS[1:]:
        (site.dir / name / "drain").touch()
        site.hosts[name] = site.new_host()
    site.start(*WORKERS), until(lambda: str(site.ok("GET", "status")["workers"]).count("drained") == 3, 60)
    site.kill(*WORKERS[1:]), site.ok("PUT", "checks/two", QUESTION | {"fault": "byzantine:3"})
    last = verdict("two", 720)
    return not last, f"the first check waited and was verified, and the second was {last}"


main(scenario)
