"""Three replicas have moved, one at a time. Their new site closes, and their folders are brought back to the
first addresses. `move` refuses, and what it advises instead leaves the ledger down, since the saved moves
override the list. --control brings them to addresses that were never used.
"""

import itertools
import subprocess
import time

from machines_rig import CONTROL, FIVE, main, until

THREE = 1, 2, 3


def scenario(site):
    site.format(), site.start(*FIVE), site.wait()
    first = dict(site.hosts)
    for n in THREE:
        site.kill(n)
        site.hosts[n] = site.new_host()
        site.relist(), site.start(n), time.sleep(3)
        site.run("ledger", "move", n, f"{site.hosts[n]}:7421"), site.wait()
    site.kill(*FIVE)
    for n in THREE:
        subprocess.run(["ip", "rule", "add", "pref", "10", "to", site.hosts[n], "blackhole"], check=True)
    site.hosts |= {n: site.new_host() if CONTROL else first[n] for n in THREE}
    site.relist(), site.start(*FIVE)
    if until(lambda: site.current() == 5, 20):
        return False, "the new list was enough"
    for options, n in itertools.product([[], ["--old-folder-is-gone"]], THREE):
        done = site.run("ledger", "move", n, f"{site.hosts[n]}:7421", *options, check=False)
        site.say(done.returncode, done.stdout, done.stderr)
    if until(lambda: site.current() == 5, 20):
        return False, "the moves brought it back"
    site.say(site.run("ledger", "status", check=False).stdout)
    return True, "all five run on current disks with one list, and neither that nor `move` starts the ledger"


main(scenario)
