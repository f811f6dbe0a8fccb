"""One worker is at a slow proof that nobody needs. A request for that cell must not stop every search.

The control leaves that request out.
"""

import time

from requests_rig import CONTROL, Cluster, main

LARGE = 32, "byzantine:7,crash:4", 9999


def scenario():
    with Cluster(workers=1) as cluster:
        if not cluster.ask("first", 90, *LARGE, seconds=8)["answer"]:
            return True
        end = time.monotonic() + 90
        while "prove, shard" not in cluster.call("GET", "status")["workers"][0]["doing"]:
            if time.monotonic() > end:
                raise RuntimeError("the search found nothing with a slow proof")
            time.sleep(0.5)
        if not CONTROL:
            cluster.ask("again", 1, *LARGE, seconds=1)
        easy = cluster.ask("easy", 8, 7, "crash:2", 99)
        print("warnings:", cluster.call("GET", "status")["warnings"])
        return easy["state"] == "queued"


main(scenario)
