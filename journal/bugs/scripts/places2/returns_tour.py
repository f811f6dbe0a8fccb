"""Ways back to an earlier address, each followed by a cold start with an empty disk and an image
from the time away. Name one. With --control both disks are empty.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "places"))
from places_rig import CONTROL, FIVE, begin, main, move, outcome, readdress, stop, wipe


def away(site, *, by_move):
    home = site.hosts[1]
    if by_move:
        site.start(2, 3, 4, 5)
    readdress(site, 1), site.start(*FIVE)
    if by_move:
        move(site, 1)
    site.wait(), stop(site), shutil.copytree(site.folders[4], site.dir / "image")
    return home


def come_home(site, home):
    site.hosts[1] = home
    site.kill(1), site.relist(), site.start(*FIVE)


def move_and_move(site):
    home = away(site, by_move=True)
    site.start(*FIVE), site.wait(), site.kill(1), wipe(site, 1), come_home(site, home), move(site, 1)


def move_and_move_with_its_folder(site):
    home = away(site, by_move=True)
    site.start(*FIVE), site.wait(), come_home(site, home), move(site, 1)


def list_and_move(site):
    come_home(site, away(site, by_move=False)), move(site, 1)


def list_and_rolling_restart(site):
    home = away(site, by_move=False)
    site.start(*FIVE), site.wait(), come_home(site, home)
    for n in 2, 3, 4, 5:
        site.wait(4), site.kill(n), site.start(n)


def scenario(site):
    begin(site), globals()[sys.argv[1]](site)
    site.wait(), stop(site), wipe(site, 4, 5)
    if not CONTROL:
        shutil.copytree(site.dir / "image", site.folders[4])
    return outcome(site)


main(scenario)
