"""Two workers lose their link to the active coordinator. The one that keeps it has lost the ledger.

The standby, the two workers and all five replicas are in touch, so a check must end. With --control the third
worker is stopped instead. With --stray it is another ledger's, so that one cut is the only fault.
"""

import sys
import threading
import time

from foundry_rig import BRACHA, CONTROL, Roles, link, main, until

STRAY = "--stray" in sys.argv


def scenario(home):
    if STRAY:
        other = Roles(home)
        other.start(1, 2, 3, 4, 5)
        other.wait()
        home.dir, outer = home.dir / "main", home.dir
        home.dir.mkdir()
    roles, cut = Roles(home), threading.Event()
    if STRAY:
        home.env["RBFOUNDRY_CREDENTIALS"], home.dir = str(outer / "credentials"), outer
    roles.start(1, 2, 3, 4, 5)
    roles.wait()
    roles.start("coordinator1", "coordinator2")
    api, coordinators = roles.api(), home.env["RBFOUNDRY_COORDINATORS"].split(",")

    def states():
        return [one["state"] for one in api.get("status")["coordinators"]]

    def worker(name, *options):
        args = "worker", "--name", name, "--folder", home.dir / name, "--count", 1, "--listen", "127.0.0.1:0"
        roles.running[name] = home.spawn(*args, *options, log=f"{name}.log")

    until(lambda: sorted(states()) == ["active", "standby"], 30)
    active = states().index("active")
    coordinators[active] = link(coordinators[active], cut)
    for name in "a", "b":
        worker(name, "--coordinators", ",".join(coordinators))
    replicas = other.replicas if STRAY else [link(address, cut) for address in roles.replicas]
    worker("c", "--replicas", ",".join(replicas))
    if not until(lambda: len(api.get("status")["workers"]) == 3, 30) or states()[active] != "active":
        raise RuntimeError("the workers did not join, or the lead moved")
    if CONTROL:
        roles.kill("c")
    cut.set()
    time.sleep(1)
    began = time.monotonic()
    api.ok("PUT", "checks/bracha", {"source": BRACHA, "n": 4, "fault": "byzantine:1"})
    check = api.finish("checks/bracha", 60)
    return check["state"] != "done", (
        f"after {time.monotonic() - began:.0f} s the check is {check['state']}, and the coordinator that led "
        f"is {states()[active]}: {api.get('status')['warnings'][:1]}"
    )


main(scenario)
