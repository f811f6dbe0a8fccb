"""Three replicas get new addresses, at most two at a time, and the ledger runs after each change. Then one
disk is put back from an earlier copy. With four current disks in place, no cold start succeeds.

With --two only two addresses change, and another disk is empty. With --control the old disk is empty instead.
"""

import shutil
import sys

from places_rig import CONTROL, FIVE, begin, main, outcome, readdress, stop, wipe

TWO = "--two" in sys.argv


def scenario(site):
    begin(site), shutil.copytree(site.folders[5], site.dir / "image")
    for some in [(1, 2)] if TWO else [(1, 2), (3,)]:
        readdress(site, *some), site.start(*FIVE), site.wait(), stop(site)
    wipe(site, *((4, 5) if TWO else (5,)))
    if not CONTROL:
        shutil.copytree(site.dir / "image", site.folders[5])
    return outcome(site)


main(scenario)
