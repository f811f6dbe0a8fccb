"""A request has ended, and the proof of a find that it did not wait for goes on, on shards, for days.

A check that is too large for the shards is then asked for. It must end `inconclusive` at the memory limit.
With --control there is no request.
"""

import time

from links_rig import BRACHA, CONTROL, Roles, main, until


def scenario(home):
    roles = Roles(home)
    roles.start(1, 2, 3, 4, 5, "coordinator1")
    roles.wait()
    ada, bob = roles.api("ada"), roles.api("bob")
    home.spawn(
        "worker", "--folder", home.dir / "workers", "--count", 3, "--shard-memory", 128, log="workers.log"
    )

    def doing():
        return [worker["doing"] for worker in ada.get("status")["workers"]]

    if not until(lambda: len(doing()) == 3, 30):
        raise RuntimeError("the workers did not join")
    if not CONTROL:
        ada.ok("PUT", "requests/large", {"n": 32, "faults": ["byzantine:7,crash:4"], "budget": 3000})
        if ada.finish("requests/large", 300)["state"] != "done" or not until(
            lambda: "shard" in str(doing()), 90
        ):
            raise RuntimeError(f"the request did not end, or left no proof on shards: {doing()}")
    time.sleep(0 if CONTROL else 20)
    began = time.monotonic()
    bob.ok("PUT", "checks/large", {"source": BRACHA, "n": 19, "fault": "byzantine:6", "reduce": "order"})
    check = bob.finish("checks/large", 100)
    said = (check["verdict"] or {}).get("detail") or (check["progress"], doing())
    return check["state"] != "done", f"after {time.monotonic() - began:.0f} s it is {check['state']}: {said}"


main(scenario)
