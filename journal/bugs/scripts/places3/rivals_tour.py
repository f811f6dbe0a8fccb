"""Ways in which the left folders of 2 and 3 may not know that 1 has left its first address. Name one.
The three old machines then start beside two bad disks. With --control the cause is left out.
"""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "places"))
from places_rig import CONTROL, FIVE, IMPOSSIBLE, OLD, RBF, begin, main, readdress, stop, until, wipe


def run(site):
    site.start(*FIVE), site.wait(), stop(site)


def leave(site, *some):
    site.folders |= {n: site.dir / f"new-{n}" for n in some}
    readdress(site, *some), run(site)


def first_state(site):
    begin(site), shutil.copytree(site.folders[4], site.dir / "image")
    return dict(site.hosts), dict(site.folders)


def left_before_an_upgrade(site):
    site.exe = RBF if CONTROL else OLD
    first = first_state(site)
    leave(site, 1)
    site.exe = RBF
    run(site)
    return first


def old_machine_answers(site):
    """2 and 3 restart once on the first list, while the old machine of 1 is up for a few seconds."""
    first = hosts, folders = first_state(site)
    leave(site, 1), site.start(*FIVE), site.wait()
    site.kill(1), site.wait(4), site.start(1), site.wait()  # Another one leads.
    now = site.hosts
    site.hosts = hosts
    site.relist()
    if not CONTROL:
        site.spawn("old", hosts[1], "replica", 1, "--folder", folders[1])
    for n in 2, 3:
        site.kill(n), site.start(n), time.sleep(5)
    site.hosts = now
    site.kill("old"), site.relist(), site.wait(4), stop(site)
    shutil.rmtree(site.dir / "image"), (site.dir / "image").mkdir()
    return first


def scenario(site):
    first = globals()[sys.argv[1]](site)
    leave(site, 2, 3)
    site.start(*FIVE, "c1"), site.wait(), site.ok("PUT", "requests/later", IMPOSSIBLE), stop(site)
    wipe(site, 4, 5), shutil.copytree(site.dir / "image", site.folders[4])
    site.hosts, site.folders = first
    site.relist(), site.start(*FIVE, "c1")
    is_lost = until(lambda: site.call("GET", "requests/later")[0] == 404, 30)
    return is_lost, "a saved request gives 404" if is_lost else "the old folders started no ledger"


main(scenario)
