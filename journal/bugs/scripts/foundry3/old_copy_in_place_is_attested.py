"""An old copy of a replica's folder is put back with `cp -a COPY/. FOLDER`, and the operator attests it.

docs/recovery.md says that `attest` refuses a folder that has been copied. With --control the folder is
removed before the copy is put back.
"""

import shutil
import subprocess
import time

from links_rig import CONTROL, IMPOSSIBLE, Roles, main, until


def scenario(home):
    roles = Roles(home)
    roles.start(1, 2, 3, 4, 5, "coordinator1")
    roles.wait()
    api, folder, copy = roles.api(), roles.disks / "replica-3", home.dir / "copy"
    api.ok("PUT", "requests/first", IMPOSSIBLE)
    roles.kill(3)
    subprocess.run(["cp", "-a", folder, copy], check=True)
    roles.start(3)
    roles.wait()
    roles.kill(4, 5)
    time.sleep(2)
    api.ok("PUT", "requests/second", IMPOSSIBLE)
    roles.kill(1, 2, 3)
    if CONTROL:
        shutil.rmtree(folder)
    subprocess.run(["cp", "-a", f"{copy}/.", folder], check=True)
    roles.start(3, 4, 5)
    until(lambda: all(one["state"] == "recovering" for one in roles.health()["replicas"][2:]), 20)
    done = home.run("ledger", "attest", "--current", "3,4,5", check=False)
    if done.returncode:
        return False, done.stderr.strip()
    status = until(lambda: {api.call("GET", "requests/second")[0]} & {200, 404}, 20)
    return status != {200}, f"the copy was attested, and an acknowledged request now gives {status}"


main(scenario)
