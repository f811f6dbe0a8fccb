"""Three replicas move during one stop, on copies of their folders, and all five start with the new list. Each
`move` succeeds. Later the old machines start beside two empty replacements, and a saved request is gone.
With --control the two that stay have the old list until the moves are done.
"""

import shutil
import time

from machines_rig import CONTROL, FIVE, IMPOSSIBLE, main, until

THREE = 1, 2, 3


def scenario(site):
    site.format(), site.start(*FIVE), site.wait(), site.enrol(), time.sleep(2), site.kill(*FIVE)
    old = dict(site.hosts), dict(site.folders)
    if CONTROL:
        site.start(4, 5)
    for n in THREE:
        site.hosts[n] = site.new_host()
        site.folders[n] = shutil.copytree(site.folders[n], site.dir / f"moved-{n}")
    site.relist(), site.start(*FIVE, "c1"), time.sleep(4)
    for n in THREE:
        if (done := site.run("ledger", "move", n, f"{site.hosts[n]}:7421", check=False)).returncode:
            return False, done.stderr
    site.wait(), site.ok("PUT", "requests/saved", IMPOSSIBLE)
    site.kill(*FIVE, "c1")
    shutil.rmtree(site.folders[4]), shutil.rmtree(site.folders[5])
    site.hosts, site.folders = old
    site.relist(), site.start(*FIVE, "c1")
    is_lost = until(lambda: site.call("GET", "requests/saved")[0] == 404, 30)
    return is_lost, "a saved request gives 404" if is_lost else "the old folders started no ledger"


main(scenario)
