"""One engineer's check needs the shards of all three workers, while another has many small ones queued.

A flood must slow only its sender. With --control there is no flood.
"""

import time

from foundry_rig import BRACHA, CONTROL, Roles, main, until

LARGE = {"source": BRACHA, "n": 13, "fault": "byzantine:2", "reduce": "order", "shards": 3}
SMALL = LARGE | {"n": 10, "shards": 1}


def scenario(home):
    roles = Roles(home)
    roles.start(1, 2, 3, 4, 5, "coordinator1")
    roles.wait()
    ada, bob = roles.api("ada"), roles.api("bob")
    home.spawn(
        "worker", "--folder", home.dir / "workers", "--count", 3, "--shard-memory", 34, log="workers.log"
    )
    if not until(lambda: len(ada.get("status")["workers"]) == 3, 30):
        raise RuntimeError("the workers did not join")
    for number in range(0 if CONTROL else 600):
        ada.ok("PUT", f"checks/small{number}", SMALL)
    began = time.monotonic()
    bob.ok("PUT", "checks/large", LARGE)
    check = bob.finish("checks/large", 240)
    said = (check["verdict"] or {}).get("verdict") or check["progress"]
    return said != "verified", f"after {time.monotonic() - began:.0f} s the large check has: {said}"


main(scenario)
