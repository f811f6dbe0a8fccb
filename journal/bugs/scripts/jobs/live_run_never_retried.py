"""Workers cannot write their live folder for 45 s. Once they can, the group must be rolled out.

`fleet` now waits for the fault to end, so the fault is repaired while it runs. The control has no fault.
Put the folder that holds fleetlib.py on PYTHONPATH.
"""

import shutil
import threading
import time

from fleetlib import CONTROL, DATA, finish, fleet, put, rbf, up

rows = "".join(f"North,C{i},2 crashes,300,10.0.0.{i + 1}\n" for i in range(7))
file = put("fleet.csv", "Group,Controller,Failure kind,Budget,Address\n" + rows)


def run(when, *args):
    code, answer = fleet(file, "--rollout", "rollout", *args)
    (change,) = answer["rollout"]
    print(f"{when}: exit {code}, {change['state']} {change['why']}")
    return change["state"]


def repair():
    print(
        "status during the fault:",
        [line for line in rbf("status", "--data", DATA).stdout.splitlines() if "held" in line],
    )
    (DATA / "live").unlink()


up()
if not CONTROL:  # This stands in for a full disk, and needs no privileges.
    shutil.rmtree(DATA / "live", ignore_errors=True)
    (DATA / "live").write_text("")
    (repairing := threading.Timer(45, repair)).start()
    run("begun during the fault")
    repairing.join()
healthy = run("with a healthy disk")
rbf("down", "--data", DATA)
up()
time.sleep(10)
state = run("after a restart, with --renew and more time", "--renew", "North", "--time", 10)
finish("blocked" in (healthy, state), f"on a healthy cluster the group is {healthy}, and then {state}")
