"""An upgrade from RBF_OLD in which the leader's disk is full, so it lends its rows. Each follower is given
the room that `status` asks for, and a fifth more. --control gives the leader room for a snapshot.
"""

import random
import re
import shutil
import signal
import time

from machines_rig import BRACHA, CONTROL, FIVE, OLD, RBF, fill, main, until


def scenario(site):
    site.exe = OLD
    site.format()
    disks = {n: site.small_disk(f"disk-{n}", 400) for n in FIVE}
    site.folders = {n: shutil.move(site.folders[n], disks[n] / "replica") for n in FIVE}
    site.start(*FIVE, "c1"), site.wait(), site.enrol()
    for number in range(450):
        body = {"source": f"{BRACHA}#{random.randbytes(100_000).hex()}", "n": 4, "fault": "byzantine:1"}
        site.ok("PUT", f"checks/c{number}", body), site.ok("POST", f"checks/c{number}/cancel")
        time.sleep(0.04)
    time.sleep(10)
    leader = site.health()["leader"]
    followers = [n for n in FIVE if n != leader]
    site.kill(*followers), site.kill(leader, how=signal.SIGTERM), site.kill("c1")
    fill(disks[leader], (30 << 20) if CONTROL else (3 << 19))
    for n in followers:
        fill(disks[n], 4 << 20)
    site.exe = RBF
    site.start(*FIVE, "c1")
    if not (asked := until(lambda: re.search(r"needs (\d+) MiB", str(site.health())), 20)):
        raise RuntimeError("status asks for no room")
    for n in followers:
        with open(disks[n] / "filler", "r+b") as filler:
            filler.truncate(filler.seek(0, 2) - ((int(asked[1]) * 6 // 5 - 4) << 20))
    is_served = until(lambda: site.call("GET", "checks/c0")[0] == 200, 45)
    site.say(site.run("ledger", "status", check=False).stdout)
    outcome = "serves" if is_served else "does not start"
    return not is_served, f"status asked for {asked[1]} MiB, and with a fifth more the ledger {outcome}"


main(scenario)
