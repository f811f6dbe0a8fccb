"""Upgrades from RBF_OLD while some disks are really full: upgrade_walk.py WHO KIB_FREE [--kills].

Each replica has a small disk of its own, and they stop at different entries. WHO is `leader`, `follower`,
`two` (the leader and a follower) or `followers` (two of them). The ledger must serve all that it had saved.
"""

import random
import shutil
import sys
import time

from machines_rig import BRACHA, CONTROL, FIVE, IMPOSSIBLE, OLD, RBF, fill, main, until


def scenario(site):
    site.exe = OLD
    site.format()
    disks = {n: site.small_disk(f"disk-{n}", 400) for n in FIVE}
    for n in FIVE:
        shutil.move(site.folders[n], disks[n] / "replica")
        site.folders[n] = disks[n] / "replica"
    site.start(*FIVE, "c1"), site.wait(), site.enrol()
    saved = {}

    def save(count):
        for _ in range(count):
            body = {"source": f"{BRACHA}#{random.randbytes(100_000).hex()}", "n": 4, "fault": "byzantine:1"}
            site.ok("PUT", f"checks/c{len(saved)}", body)
            site.ok("POST", f"checks/c{len(saved)}/cancel")
            path = f"requests/r{len(saved)}"
            saved[path] = site.ok("PUT", path, IMPOSSIBLE)["answer"]["outcome"]

    save(100)
    followers = [n for n in FIVE if n != site.health()["leader"]]
    [leader] = set(FIVE) - set(followers)
    for n in followers[:2]:
        site.kill(n)
        save(5)
    site.kill(*site.running)
    who = {"leader": [leader], "follower": followers[:1], "two": [leader, followers[3]]}
    full = [] if CONTROL else who.get(sys.argv[1], followers[2:])
    for n in full:
        fill(disks[n], int(sys.argv[2]) << 10)
    site.exe = RBF
    site.start(*FIVE, "c1")
    for _ in range(12 * ("--kills" in sys.argv)):
        time.sleep(random.uniform(0.2, 1.2))
        site.kill(n := random.choice(FIVE)), site.start(n)
    wrong = []
    if not until(lambda: site.call("PUT", "requests/after", IMPOSSIBLE)[0] == 200, 45):
        wrong.append("nothing is saved for 45 s")
    site.say("leader", leader, "full", full, site.run("ledger", "status", check=False).stdout)
    if wrong:
        site.say(*(site.log(n)[-900:] for n in FIVE))
    for n in full:
        (disks[n] / "filler").unlink()
    site.wait()
    wrong += [path for path, was in saved.items() if site.ok("GET", path)["answer"]["outcome"] != was]
    wrong += [f"disk {n} was set aside" for n in FIVE if any(site.folders[n].glob("set-aside-*"))]
    return wrong, "; ".join(wrong) or f"all {len(saved)} requests are served"


main(scenario)
