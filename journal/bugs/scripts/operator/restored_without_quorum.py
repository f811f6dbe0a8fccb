"""Which tokens get `status` from a ledger that was restored twice, while only three replicas run?

With --control all five start.
"""

from operator_rig import CONTROL, Roles, main, until


def scenario(home):
    cluster = Roles(home)
    for name in ("first", "second"):
        cluster.start(1, 2, 3, 4, 5)
        cluster.wait()
        old = cluster.api()
        home.run("ledger", "backup", home.dir / f"{name}-backup")
        cluster.kill()
        cluster.disks = home.dir / name
        home.run("ledger", "restore", home.dir / f"{name}-backup", "--data", cluster.disks)
    count = 5 if CONTROL else 3
    cluster.start(*range(1, count + 1), "coordinator1")
    until(lambda: sum(r["state"] != "unreachable" for r in cluster.health()["replicas"]) == count, 60)
    new = cluster.api()
    until(lambda: new.call("GET", "no-such-page")[0], 60)
    codes = [api.call("GET", page)[0] for api in (old, new) for page in ("status", "me")]
    return codes != [401, 401, 200, 200], f"the token from before gets {codes[:2]}, and a new one {codes[2:]}"


main(scenario)
