"""The modes of three replicas' files are tightened while they run. Later the operator must attest them.

They are the original folders, and were current until the last moment. With --control no mode is changed.
"""

import subprocess
import time

from foundry_rig import CONTROL, Roles, main, until


def scenario(home):
    roles = Roles(home)
    roles.start(1, 2, 3, 4, 5)
    roles.wait()
    time.sleep(2)
    if not CONTROL:
        subprocess.run(["chmod", "-R", "go-rwx", roles.disks], check=True)
    time.sleep(10)
    roles.wait()
    roles.kill(1, 2, 3)
    roles.start(3)
    until(lambda: roles.health()["replicas"][2]["state"] == "recovering", 20)
    done = home.run("ledger", "attest", "--current", "3,4,5", check=False)
    return done.returncode, (done.stdout + done.stderr).strip()


main(scenario)
