"""A rebuilt machine gets another copy of the folder that `ledger format` made, and the operator attests it.

docs/recovery.md says that `attest` refuses a folder that has been copied. With --upgrade the copy is one
that was taken before an upgrade (RBF_OLD). With --control it is taken after this release has run on it.
"""

import shutil
import subprocess
import sys
import time

from last_rig import CONTROL, IMPOSSIBLE, OLD, RBF, Roles, main, until

UPGRADE = "--upgrade" in sys.argv


def scenario(home):
    roles = Roles(home, OLD if UPGRADE else RBF)
    folder, copy = roles.disks / "replica-3", home.dir / "copy"
    if UPGRADE or CONTROL:
        roles.exe = RBF if CONTROL else OLD
        roles.start(1, 2, 3, 4, 5)
        roles.wait()
        roles.kill()
    subprocess.run(["cp", "-a", folder, copy], check=True)
    roles.exe = RBF
    roles.start(1, 2, 3, 4, 5, "coordinator1")
    roles.wait()
    api = roles.api()
    api.ok("PUT", "requests/first", IMPOSSIBLE)
    roles.kill(4, 5)
    time.sleep(2)
    api.ok("PUT", "requests/second", IMPOSSIBLE)
    roles.kill(1, 2, 3)
    shutil.rmtree(folder)
    subprocess.run(["cp", "-a", copy, folder], check=True)
    roles.start(3, 4, 5)
    until(lambda: all(one["state"] == "recovering" for one in roles.health()["replicas"][2:]), 20)
    print(roles.health()["summary"])
    done = home.run("ledger", "attest", "--current", "3,4,5", check=False)
    if done.returncode:
        return False, done.stderr.strip()
    status = until(lambda: {api.call("GET", "requests/second")[0]} & {200, 404}, 20)
    return status != {200}, f"the copy was attested, and an acknowledged request now gives {status}"


main(scenario, needs_old=UPGRADE)
