"""Replica 1, and later 2 and 3, go to new machines by a change of the list. The machines of 4 and 5 are then
rebuilt with the first list: 4 from an image and 5 empty. The three old machines start too, and the five run a
rival ledger, which lacks a saved request. With --control both are empty. With --moves, `ledger move` is used.
"""

import shutil
import sys

from places_rig import CONTROL, FIVE, IMPOSSIBLE, begin, main, move, readdress, stop, until, wipe


def scenario(site):
    begin(site), shutil.copytree(site.folders[4], site.dir / "image")
    old = dict(site.hosts), dict(site.folders)
    for some in (1,), (2, 3):
        site.folders |= {n: site.dir / f"new-{n}" for n in some}
        if "--moves" in sys.argv:
            site.start(*(n for n in FIVE if n not in some))
        readdress(site, *some), site.start(*FIVE)
        for n in some if "--moves" in sys.argv else ():
            move(site, n)
        site.wait(), stop(site)
    site.start(*FIVE, "c1"), site.wait(), site.ok("PUT", "requests/later", IMPOSSIBLE), stop(site)
    wipe(site, 4, 5)
    if not CONTROL:
        shutil.copytree(site.dir / "image", site.folders[4])
    site.hosts, site.folders = old
    site.relist(), site.start(*FIVE, "c1")
    is_lost = until(lambda: site.call("GET", "requests/later")[0] == 404, 30)
    return is_lost, "a saved request gives 404" if is_lost else "the old folders started no ledger"


main(scenario)
