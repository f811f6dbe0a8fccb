"""A sharded check that began on an idle cluster keeps every worker, whoever asks for one afterwards."""

import time

from core_rig import BRACHA, CONTROL, Cluster, ended, need, run

LONG = {"source": BRACHA, "n": 16, "fault": "byzantine:3", "reduce": "order"}
SHORT = {"source": BRACHA, "n": 7, "fault": "byzantine:2", "shards": 2}


def main():
    cluster = Cluster()
    cluster.enrol("alice")
    cluster.enrol("bob")
    cluster.worker("w", 4)
    cluster.await_workers(4)

    def hosts():
        return sum("shard" in worker["doing"] for worker in cluster.status()["workers"])

    cluster.put("checks/long", LONG | {"shards": 2 if CONTROL else 4}, "alice")
    need(hosts, 20, "shards")
    cluster.put("checks/short", SHORT, "bob")
    short = cluster.follow("checks/short", 30)
    cluster.put("requests/r", {"n": 10, "faults": ["byzantine:2"], "budget": 60, "seconds": 20}, "bob")
    time.sleep(10)
    held = hosts()
    if ended(long := cluster.call("GET", "checks/long")[1]):
        raise RuntimeError(f"the long check ended too soon: {long['verdict']['detail']}")
    return held > 2 or not ended(short), (
        f"after 30 s another engineer's small check is {short['state']}; "
        f"10 s into a search the long check has {held} of 4 workers"
    )


run(main)
