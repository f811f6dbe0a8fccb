"""One engineer asks two workers for many requests, and another then asks for a check that takes milliseconds.

A flood must slow only its sender. It shows in about half of the runs. With --control there are no requests.
"""

import time
from itertools import combinations

from foundry_rig import BRACHA, CONTROL, Roles, main, until

MODELS = [f"crash:{f}{kind}" for f in range(1, 6) for kind in ("", ",uniform")]


def scenario(home):
    roles = Roles(home)
    roles.start(1, 2, 3, 4, 5, "coordinator1")
    roles.wait()
    ada, bob = roles.api("ada"), roles.api("bob")
    home.spawn("worker", "--folder", home.dir / "workers", "--count", 2, log="workers.log")
    if not until(lambda: len(ada.get("status")["workers"]) == 2, 30):
        raise RuntimeError("the workers did not join")
    for n in () if CONTROL else range(6, 20):
        for number, faults in enumerate(combinations(MODELS, 2)):
            question = {"n": n, "faults": faults, "budget": 999, "first": True}
            ada.ok("PUT", f"requests/r{n}-{number}", question)
    time.sleep(0 if CONTROL else 8)
    began = time.monotonic()
    bob.ok("PUT", "checks/small", {"source": BRACHA, "n": 4, "fault": "byzantine:1"})
    state = bob.finish("checks/small", 40)["state"]
    doing = [worker["doing"] for worker in ada.get("status")["workers"]]
    return state != "done", f"after {time.monotonic() - began:.0f} s the check is {state}: {doing}"


main(scenario)
