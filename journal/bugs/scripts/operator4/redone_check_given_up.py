"""A verified check is redone after a restore, on a machine that is short of memory for a minute.

The script stands in for the kernel, and kills the computing child of the worker. Afterwards memory is back.
docs/internals/cluster.md: "A check that is redone stays queued while its workers have too little memory for
it". With --control nothing is killed.
"""

import contextlib
import time

import psutil
from last_rig import BRACHA, CONTROL, Roles, main

QUESTION = {"source": BRACHA, "n": 12, "fault": "byzantine:2", "reduce": "order"}


def scenario(home):
    roles = Roles(home)

    def begin():
        roles.start(1, 2, 3, 4, 5, "coordinator1")
        roles.wait()
        api = roles.api()
        roles.start("worker")
        return api

    api = begin()
    api.ok("PUT", "checks/mine", QUESTION)
    if (before := api.finish("checks/mine")["verdict"])["verdict"] != "verified":
        raise RuntimeError(f"the first check did not pass: {before}")
    home.run("ledger", "backup", home.dir / "backup")
    roles.kill()
    roles.disks = home.dir / "new"
    home.run("ledger", "restore", home.dir / "backup", "--data", roles.disks)
    api, killed, end = begin(), set(), time.monotonic() + 60
    while not CONTROL and time.monotonic() < end and api.get("checks/mine")["state"] != "done":
        with contextlib.suppress(psutil.Error):
            for worker in psutil.Process(roles.running["worker"].pid).children():
                for child in worker.children():
                    if child.cpu_times().user > 0.05:
                        child.kill()
                        killed.add(child.pid)
        time.sleep(0.02)
    time.sleep(20)
    after = api.finish("checks/mine")["verdict"]
    standing, jobs = api.get(f"keys/{before['key']}")["standing"], api.get("status")["jobs"]
    said = f"{after['verdict']} ({after.get('detail')}), its key is {standing}, and {jobs} jobs are queued"
    return after["verdict"] != "verified", f"after {len(killed)} kills the verified check reads {said}"


main(scenario)
