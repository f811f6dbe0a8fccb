"""Replicas 1 and 2 have moved. After a power cut, replica 3 comes back on another ledger's folder, with the
list that it always had. It is never set aside, and the ledger never starts. --control moves only replica 1.
"""

import time

from machines_rig import CONTROL, FIVE, IMPOSSIBLE, main, until


def scenario(site):
    def start_on_new_list(*numbers):
        site.start(*numbers, options=("--replicas", ",".join(f"{site.hosts[n]}:7421" for n in FIVE)))

    site.format()
    earlier = site.folders
    site.run("ledger", "restore", earlier[1], "--data", site.dir / "new")
    site.use(site.dir / "new"), site.start(*FIVE, "c1"), site.wait(), site.enrol()
    for n in (1,) if CONTROL else (1, 2):
        site.kill(n)
        site.hosts[n] = site.new_host()
        start_on_new_list(n), time.sleep(2)
        site.run("ledger", "move", n, f"{site.hosts[n]}:7421"), site.wait()
    site.kill(*FIVE)
    site.folders[3] = earlier[3]
    start_on_new_list(1, 2, 4, 5), site.start(3)
    if until(lambda: site.call("PUT", "requests/after", IMPOSSIBLE)[0] == 200, 45):
        return False, "the ledger started"
    site.say(site.run("ledger", "status", check=False).stdout)
    return True, "all five run, four on sound disks, and nothing was saved for 45 s"


main(scenario)
