"""Follows the procedures of docs/recovery.md in turn, and compares every saved answer after each.

RBF_OLD is the release to upgrade from. Full disks have a script of their own in ../operator2.
"""

import shutil

from operator_rig import OLD, RBF, Roles, main, until

ALL, OTHERS = (1, 2, 3, 4, 5), ("coordinator1", "worker")


def scenario(home):
    cluster, known, changed = Roles(home, OLD), {}, []
    cluster.start(*ALL, *OTHERS)
    cluster.wait()
    api = cluster.api()

    def brief(request):
        return request["state"], [(p["key"], p["source"]) for p in request["answer"]["protocols"]]

    def after(step, count=5):
        """A restored ledger shows a protocol only once it is proved again."""
        cluster.wait(count)

        def differing():
            return [name for name, then in known.items() if brief(api.get(f"requests/{name}")) != then]

        until(lambda: not differing(), 90 * step.startswith("restor"))
        changed.extend(f"{name} after {step}" for name in differing())
        api.ok("PUT", f"requests/{step}", {"n": 4 + len(known) % 3, "faults": ["crash:1"], "budget": 99})
        known[step] = brief(api.finish(f"requests/{step}"))

    def folder(number):
        return cluster.disks / f"replica-{number}"

    def restore(source, name):
        home.run("ledger", "restore", source, "--data", home.dir / name)
        cluster.kill()
        cluster.disks = home.dir / name
        cluster.start(*ALL, *OTHERS)
        cluster.wait()
        api.token = cluster.api().token
        after(name)

    until(lambda: api.call("GET", "status")[0] == 200, 60)
    after("start")
    home.run("ledger", "backup", home.dir / "before-upgrade", exe=OLD)
    cluster.kill()
    cluster.exe = RBF
    cluster.start(*ALL, *OTHERS)
    after("upgrade")
    for number in ALL:
        cluster.kill(number)
        cluster.start(number)
        cluster.wait()
    after("restarts")
    cluster.kill(4, 2)
    shutil.rmtree(folder(4))
    (folder(2) / "meta").write_text("rot")
    cluster.start(4, 2)
    after("replacement-and-setting-aside")
    shutil.rmtree(next(folder(2).glob("set-aside-*")))
    cluster.kill(*ALL)
    shutil.rmtree(folder(1)), shutil.rmtree(folder(5))
    cluster.start(*ALL)
    after("cold-start")
    cluster.kill(1, 2, 3)
    cluster.start(3)
    until(lambda: cluster.health()["replicas"][2]["state"] == "recovering", 60)
    home.run("ledger", "attest", "--current", "3,4,5")
    after("attesting", 3)
    cluster.start(1, 2)
    after("return-of-the-fenced")
    home.run("ledger", "backup", home.dir / "monday")
    restore(home.dir / "monday", "restored-backup")
    cluster.kill(*ALL)
    for number in (1, 2, 3):
        shutil.rmtree(folder(number))
    cluster.start(*ALL)
    summary = until(lambda: (now := cluster.health())["lost"] and now["summary"], 60)
    cluster.kill(*ALL)
    restore(folder(int(summary.split("Replica ")[-1][0])), "restored-survivor")
    return changed, f"{len(known)} steps were followed, and these answers changed: {changed}"


main(scenario, needs_old=True)
