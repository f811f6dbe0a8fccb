"""`rbfoundry audit`, as docs/internals/cluster.md prints it, on a machine of a cluster that spans machines.

With --control the same missing folder is named with --data.
"""

from operator_rig import BRACHA, CONTROL, Roles, main


def scenario(home):
    roles = Roles(home)
    roles.start(1, 2, 3, 4, 5, "coordinator1", "worker")
    roles.wait()
    api = roles.api()
    api.ok("PUT", "checks/one", {"source": BRACHA, "n": 4, "fault": "byzantine:1"})
    api.finish("checks/one")
    default = home.dir / "data" / "rbfoundry"
    done = home.run("audit", *(("--data", default) if CONTROL else ()), check=False)
    made, said = any(default.glob("replica-*")), (done.stdout + done.stderr).strip()
    return made, f"exit {done.returncode}, {said!r}, and {'a' if made else 'no'} ledger was made"


main(scenario)
