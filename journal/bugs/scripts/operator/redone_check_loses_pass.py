"""A check is verified on the shards of four workers. After a restore the same workers are started.

One of them starts 20 s before the rest. With --control they start together, before the coordinator.
"""

import time

from operator_rig import BRACHA, CONTROL, Roles, main, until

QUESTION = {"source": BRACHA, "n": 8, "fault": "crash:1", "reduce": "placements", "shards": 4}


def scenario(home):
    roles = Roles(home)

    def workers(*names):
        for name in names:
            options = "--name", name, "--count", 1, "--shard-memory", 64
            roles.running[name] = home.spawn(
                "worker", "--folder", home.dir / name, *options, log="workers.log"
            )

    def begin(*names):
        roles.start(1, 2, 3, 4, 5)
        roles.wait()
        workers(*names)
        time.sleep(5)
        roles.start("coordinator1")
        api = roles.api()
        until(lambda: len(api.get("status")["workers"]) == len(names), 30)
        return api

    api = begin("a", "b", "c", "d")
    api.ok("PUT", "checks/large", QUESTION)
    if (before := api.finish("checks/large")["verdict"])["verdict"] != "verified":
        raise RuntimeError(f"the first check did not pass: {before}")
    home.run("ledger", "backup", home.dir / "backup")
    roles.kill()
    roles.disks = home.dir / "new"
    home.run("ledger", "restore", home.dir / "backup", "--data", roles.disks)
    if CONTROL:
        api = begin("a", "b", "c", "d")
    else:
        api = begin("a")
        time.sleep(20)
        workers("b", "c", "d")
    time.sleep(30)
    after = api.finish("checks/large")["verdict"]
    standing = api.get(f"keys/{before['key']}")["standing"]
    said = f"the check reads {after['verdict']} ({after.get('reason')}), and its key is {standing}"
    return after["verdict"] != "verified", f"with all four workers back, {said}"


main(scenario)
