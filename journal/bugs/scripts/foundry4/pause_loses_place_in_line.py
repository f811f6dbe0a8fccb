"""A check that needs both workers has got them, and another engineer's small checks wait for its end.

Its director is then paused for 3 s, or with --coordinator the only coordinator is. No shard is lost by that,
so the check must go on. With --control the pause lasts 1 s.
"""

import os
import signal
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "operator2"))

from foundry_rig import BRACHA, CONTROL, Roles, main, until

LARGE = {"source": BRACHA, "n": 14, "fault": "byzantine:2", "reduce": "order", "shards": 2}
SMALL = LARGE | {"n": 12, "shards": 1}


def scenario(home):
    roles, workers = Roles(home), {}
    roles.start(1, 2, 3, 4, 5, "coordinator1")
    roles.wait()
    ada, bob = roles.api("ada"), roles.api("bob")
    for name in "ab":
        args = "--name", name, "--folder", home.dir / name, "--count", 1, "--shard-memory", 52
        workers[name] = home.spawn("worker", *args, "--listen", "127.0.0.1:0", log=f"{name}.log")
    if not until(lambda: len(ada.get("status")["workers"]) == 2, 60):
        raise RuntimeError("the workers did not join")

    def progress():
        return bob.get("checks/large")["progress"]

    bob.ok("PUT", "checks/large", LARGE)
    [director] = until(
        lambda: [one["name"][0] for one in ada.get("status")["workers"] if "check" in one["doing"]], 10, 0.02
    )
    for number in range(200):
        ada.ok("PUT", f"checks/small{number}", SMALL)
    until(lambda: progress().get("shards") == 1, 30)
    if not until(lambda: (now := progress()).get("shards") == 2 and not now["fenced"], 150, 0.05):
        raise RuntimeError(f"the large check never got both workers: {progress()}")
    paused = roles.running["coordinator1"] if "--coordinator" in sys.argv else workers[director]
    os.killpg(paused.pid, signal.SIGSTOP)
    time.sleep(1 if CONTROL else 3)
    os.killpg(paused.pid, signal.SIGCONT)
    began, most, lost = time.monotonic(), 0, ""
    while (check := bob.get("checks/large?wait=1"))["state"] != "done" and time.monotonic() < began + 400:
        now = check["progress"]
        print(f"{time.monotonic() - began:.0f} s:", *map(now.get, ("states", "shards", "fenced", "delay")))
        if not lost and ("needs" in (now.get("delay") or "") or now.get("states", most) < most / 4):
            lost = f"it threw away {most:,} states, and "
        most = max(most, now.get("states", 0))
    verdict = (check["verdict"] or {"verdict": "open"})["verdict"]
    return (
        lost or verdict != "verified",
        f"{lost}it is {verdict} {time.monotonic() - began:.0f} s after the pause",
    )


main(scenario)
