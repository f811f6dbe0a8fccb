"""One worker's shard port takes no connections, as behind a firewall. It gets a sharded check to direct."""

from core_rig import BRACHA, CONTROL, Cluster, ended, need, run


def main():
    cluster = Cluster()
    cluster.worker("closed", 1, "--advertise", "127.0.0.1" if CONTROL else "127.0.0.9")
    cluster.await_workers(1)
    cluster.put("checks/c", {"source": BRACHA, "n": 7, "fault": "byzantine:2", "shards": 3})
    need(lambda: cluster.call("GET", "checks/c")[1]["state"] != "queued", 20, "start")
    cluster.worker("healthy", 2)
    check = cluster.follow("checks/c", 240)
    verdict = check["verdict"] if ended(check) else {"verdict": check["state"], "detail": "after 240 s"}
    return verdict["verdict"] != "verified", f"the check is {verdict['verdict']}: {verdict['detail']}"


run(main)
