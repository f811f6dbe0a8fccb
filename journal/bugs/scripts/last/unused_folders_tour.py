"""A folder that has never run under this release meets a changed address in a cold start. Name a way.

Four disks with data keep their addresses, and no replica is back at an earlier one.
With --control that folder is empty. RBF_OLD names release 0.6.0.
"""

import shutil
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "places"))
from places_rig import CONTROL, FIVE, IMPOSSIBLE, OLD, RBF, begin, main, outcome, readdress, stop, wipe


def replace_machine(site, image):
    wipe(site, 5), readdress(site, 5)
    if not CONTROL:
        shutil.copytree(image, site.folders[5])


def image_from_before_the_upgrade(site):
    site.exe = OLD
    begin(site)
    image, site.exe = shutil.copytree(site.folders[5], site.dir / "image"), RBF
    site.start(*FIVE), site.wait(), stop(site), replace_machine(site, image)


def folder_as_formatted(site):
    site.format()
    image = shutil.copytree(site.folders[5], site.dir / "image")
    site.start(*FIVE, "c1"), site.wait(), site.enrol(), site.ok("PUT", "requests/saved", IMPOSSIBLE)
    stop(site), replace_machine(site, image)


def scenario(site):
    globals()[sys.argv[1]](site)
    return outcome(site)


main(scenario)
