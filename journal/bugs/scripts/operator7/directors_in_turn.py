"""A sharded check loses director after director, and must end as a calm one does.

The first is paused and later wakes, and its clock is a day ahead of the others'. Then each worker that
directs is restarted once, as in a rolling restart. With --control nothing happens to them.
"""

import signal
import time

from machines_rig import BRACHA, CONTROL, FIVE, main, until

WORKERS = [f"w{number}" for number in range(10)]
QUESTION = {"source": BRACHA, "n": 9, "fault": "byzantine:1", "reduce": "placements", "shards": 2}


def scenario(site):
    def directors():
        return {w["name"][:2] for w in site.ok("GET", "status")["workers"] if "check" in w["doing"]}

    def verdict():
        return site.ok("GET", "checks/one")["verdict"]

    site.clocks["w0"] = 86400
    site.format(), site.start(*FIVE, "c1"), site.wait(), site.enrol(), site.start("w0")
    site.ok("PUT", "checks/one", QUESTION), until(directors, 60), site.start(*WORKERS)
    until(lambda: len(site.ok("GET", "status")["workers"]) == len(WORKERS), 60)
    restarted = set()
    if not CONTROL:
        site.signal(signal.SIGSTOP, "w0"), until(lambda: directors() - {"w0"}, 60), time.sleep(2)
        site.signal(signal.SIGCONT, "w0"), time.sleep(2)
        while len(restarted) < 9 and not verdict() and (due := until(lambda: directors() - restarted, 40)):
            site.kill(*due), site.start(*due), restarted.update(due)
    ended = until(verdict, 400, 1) or {}
    said = f"{ended.get('verdict')} with {ended.get('states')} states after {len(restarted)} restarts"
    return ended.get("verdict") != "verified", said


main(scenario)
