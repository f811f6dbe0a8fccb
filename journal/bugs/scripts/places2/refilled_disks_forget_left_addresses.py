"""Replica 1 goes to a new machine by a change of the list. Disks 2 and 3 are later lost and filled again, and
later still go to new machines. Then 4 and 5 are rebuilt with the first list, 4 from an image and 5 empty, and
the three old machines start too. With --control the disks of 2 and 3 were never lost.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "places"))
from places_rig import CONTROL, FIVE, IMPOSSIBLE, begin, main, readdress, stop, until, wipe


def scenario(site):
    def run():
        site.start(*FIVE), site.wait(), stop(site)

    def leave(*some):
        site.folders |= {n: site.dir / f"new-{n}" for n in some}
        readdress(site, *some), run()

    begin(site), shutil.copytree(site.folders[4], site.dir / "image")
    old = dict(site.hosts), dict(site.folders)
    leave(1), wipe(site, *(() if CONTROL else (2, 3))), run(), leave(2, 3)
    site.start(*FIVE, "c1"), site.wait(), site.ok("PUT", "requests/later", IMPOSSIBLE), stop(site)
    wipe(site, 4, 5), shutil.copytree(site.dir / "image", site.folders[4])
    site.hosts, site.folders = old
    site.relist(), site.start(*FIVE, "c1")
    is_lost = until(lambda: site.call("GET", "requests/later")[0] == 404, 30)
    return is_lost, "a saved request gives 404" if is_lost else "the old folders started no ledger"


main(scenario)
