"""The ledger's leader is at its limit of tasks. The other four replicas are healthy."""

import time

from core_rig import AT_THE_LIMIT, BRACHA, CONTROL, WORK, Cluster, need, run, shim


def main():
    library = shim("tasks", AT_THE_LIMIT)
    cluster = Cluster(lambda number: {"LD_PRELOAD": library, "NO_TASKS": str(WORK / f"replica-{number}")})
    cluster.worker("w", 2)
    cluster.await_workers(2)
    time.sleep(5)
    [leader] = need(
        lambda: [one["name"] for one in cluster.status()["replicas"] if one["leader"]], 9, "leader"
    )
    if not CONTROL:
        (WORK / leader).touch()
    began, source = time.monotonic(), BRACHA + "# A remark.\n" * 40
    code, reply = cluster.call("PUT", "checks/c", {"source": source, "n": 4, "fault": "byzantine:1"})
    print("a check:", code, reply.get("error") if reply else None)
    cluster.put("requests/r", {"n": 10, "faults": ["crash:2"], "budget": 200})
    answer, exits = None, 0
    while not answer and time.monotonic() < began + 70:
        for name in "coordinator-1", "coordinator-2":
            if cluster.processes[name].poll() is not None:
                exits += 1
                cluster.start(name)
        time.sleep(0.5)
        answer = (cluster.call("GET", "requests/r", patience=0)[1] or {}).get("answer")
    outcome = answer["outcome"] if answer else "open"
    health = cluster.cli("ledger", "status", check=False).stdout
    print(health)
    return code != 200 or outcome != "found" or exits, (
        f"a check got {code}, an easy request is {outcome}, and coordinators exited {exits} times"
    )


run(main)
