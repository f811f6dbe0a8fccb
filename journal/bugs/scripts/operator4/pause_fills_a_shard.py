"""One of four workers is paused for 3 s during a sharded check, which fits with a third of the memory spare.

The check is asked up to eight times, and must be verified each time. With --control nothing is paused.
"""

import os
import signal
import time

from last_rig import BRACHA, CONTROL, Roles, main, until

QUESTION = {"source": BRACHA, "n": 13, "fault": "byzantine:2", "reduce": "order", "shards": 4}


def scenario(home):
    roles = Roles(home)
    roles.start(1, 2, 3, 4, 5, "coordinator1")
    roles.wait()
    api, workers = roles.api(), {}
    for name in "abcd":
        args = "--name", name, "--folder", home.dir / name, "--count", 1, "--shard-memory", 32
        workers[name] = home.spawn("worker", *args, log=f"{name}.log")
    if not until(lambda: len(api.get("status")["workers"]) == 4, 60):
        raise RuntimeError("the workers did not join")
    for turn in range(8):
        api.ok("PUT", path := f"checks/large-{turn}", QUESTION)
        until(lambda path=path: api.get(path)["progress"].get("states"), 20, 0.02)
        host = next(one["name"][0] for one in api.get("status")["workers"] if "check" not in one["doing"])
        if not CONTROL:
            os.killpg(workers[host].pid, signal.SIGSTOP)
            time.sleep(3)
            os.killpg(workers[host].pid, signal.SIGCONT)
        verdict = api.finish(path, 120)["verdict"] or {"verdict": "open"}
        if verdict["verdict"] != "verified":
            return True, f"check {turn + 1} is {verdict['verdict']}: {verdict.get('detail')}"
    return False, "all eight are verified"


main(scenario)
