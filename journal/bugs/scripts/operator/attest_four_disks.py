"""`attest` of four current disks: does it succeed, and keep all four?

It is a race, so there are 15 rounds. With --control the same four run, and three are named.
"""

import shutil

from operator_rig import CONTROL, IMPOSSIBLE, Roles, main, until

ROUNDS = 15


def scenario(home):
    cluster, failed, named = Roles(home), [], (2, 3, 4) if CONTROL else (2, 3, 4, 5)
    cluster.start(1, 2, 3, 4, 5, "coordinator1")
    cluster.wait()
    api = cluster.api()

    def replicas():
        return cluster.health()["replicas"][1:]

    for turn in range(ROUNDS):
        api.ok("PUT", f"requests/r{turn}", IMPOSSIBLE)
        cluster.kill("coordinator1")
        until(lambda: len({replica["head"] for replica in replicas()}) == 1, 10)
        cluster.kill(1, 2, 3, 4, 5)
        cluster.start(2, 3, 4, 5)
        until(lambda: all(replica["state"] == "recovering" for replica in replicas()), 20)
        done = home.run("ledger", "attest", "--current", ",".join(map(str, named)), check=False)
        cluster.start(1, "coordinator1")
        cluster.wait()
        aside = [n for n in named if any(cluster.disks.glob(f"replica-{n}/set-aside-*"))]
        if done.returncode or aside:
            print(f"exit {done.returncode}, set aside {aside}: {done.stderr.strip()}")
            failed.append(turn)
        for folder in cluster.disks.glob("*/set-aside-*"):
            shutil.rmtree(folder)
    return failed, f"{len(failed)} of {ROUNDS} attestations failed or set a named disk aside"


main(scenario)
