"""Fills a local cluster with each of the given releases in turn, and then upgrades and restores it.

ledger_walk.py COMMAND... Every answer must read as before, in place and after each kind of restore.
"""

import json
import shutil
import sys
import time
from pathlib import Path

from fleet_rig import RBF, main, until

ASKED = (4, "byzantine:1", 30), (5, "crash:2", 40), (4, "crash:1,uniform", 40), (4, "byzantine:1", 2)


def scenario(fleet):
    def run(*words, data="cluster", codes=(0, 10, 20)):
        return fleet.run(*words, "--data", data, codes=codes).stdout

    def summary(request, data="cluster"):
        got = json.loads(run("fetch", request, "--json", data=data, codes=()) or "{}")
        got = got.get("answer") or got
        return got.get("outcome"), [(one["key"], one["messages"]) for one in got.get("protocols", ())]

    saved, wrong = {}, []
    for at, release in enumerate(sys.argv[1:]):
        fleet.install(release), fleet.up()
        for n, fault, budget in ASKED:
            words = "--n", n + at, "--fault", fault, "--budget", budget * (at + 1), "--time", 2
            request = json.loads(run("submit", *words, "--json"))
            request = request.get("id") or request["request"]
            run("follow", request, codes=())
            saved[request] = summary(request)
        if fleet.run("ledger", "backup", backup := f"backup-{at}", "--data", "cluster", codes=()).returncode:
            listed = json.loads(Path("cluster/run/cluster.json").read_text())  # format 1 had no --data
            replicas = ",".join(listed["replicas"])
            fleet.run(
                "ledger", "backup", backup, "--replicas", replicas, "--credentials", "cluster/credentials"
            )
        words = "--n", 7 + at, "--fault", "crash:1", "--budget", 200, "--time", 5
        left = json.loads(run("submit", *words, "--json"))
        time.sleep(1)
        run("down")
    fleet.say([(outcome, len(found)) for outcome, found in saved.values()])
    fleet.install(RBF)
    run("ledger", "restore", backup, data="from-backup")
    run("ledger", "restore", "cluster/replica-2", data="from-folder")
    for data in "cluster", "from-backup", "from-folder", "again":
        try:
            run("up", "--workers", 1, "--port", 0, data=data)
            for request, was in saved.items():
                if not until(lambda r=request, w=was, d=data: summary(r, d) == w, 60, 1):
                    wrong.append((data, request, was, summary(request, data)))
            if data != "from-backup":
                run("follow", left.get("id") or left["request"], data=data, codes=(0,))
            fleet.say(data, run("audit", data=data, codes=(0,)).split("\n")[0], wrong)
            if data == "cluster":
                run("ledger", "backup", "latest"), run("ledger", "restore", "latest", data="again")
        finally:
            run("down", data=data, codes=())
        shutil.rmtree(data)
    return wrong


main(scenario)
