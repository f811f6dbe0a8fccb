"""Three replicas move at once, on copies of their folders, before a restored ledger has started, or with
RBF_OLD before an upgraded one has. Later their old machines start beside two empty replacements, and a saved
request is gone. With --control the ledger has started first.
"""

import shutil
import time

from machines_rig import CONTROL, FIVE, IMPOSSIBLE, OLD, RBF, main, until

THREE = 1, 2, 3


def scenario(site):
    site.exe = OLD or RBF
    site.format(), site.start(*FIVE), site.wait(), time.sleep(2), site.kill(*FIVE)
    site.exe = RBF
    if not OLD:
        site.run("ledger", "restore", site.folders[1], "--data", site.dir / "new"), site.use(site.dir / "new")
    if CONTROL:
        site.start(*FIVE), site.wait(), time.sleep(2), site.kill(*FIVE)
    old = dict(site.hosts), dict(site.folders)
    for n in THREE:
        site.hosts[n] = site.new_host()
        site.folders[n] = shutil.copytree(site.folders[n], site.dir / f"moved-{n}")
    site.start(*THREE, options=("--replicas", ",".join(f"{site.hosts[n]}:7421" for n in FIVE)))
    site.start(4, 5, "c1"), time.sleep(4)
    for n in THREE:
        if (done := site.run("ledger", "move", n, f"{site.hosts[n]}:7421", check=False)).returncode:
            return False, done.stderr
    site.wait(), site.enrol(), site.ok("PUT", "requests/saved", IMPOSSIBLE)
    site.kill(*FIVE, "c1")
    shutil.rmtree(site.folders[4]), shutil.rmtree(site.folders[5])
    site.hosts, site.folders = old
    site.start(*FIVE, "c1")
    is_lost = until(lambda: site.call("GET", "requests/saved")[0] == 404, 30)
    return is_lost, "a saved request gives 404" if is_lost else "the old folders started no ledger"


main(scenario)
