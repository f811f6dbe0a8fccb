"""In one cold start, replica 3's list has a typo in the address of 5. The ledger runs. The typo is corrected,
and after the next stop five current disks at their only addresses start nothing. With --control there is no
typo.
"""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "places"))
from places_rig import CONTROL, FIVE, begin, main, outcome, readdress, stop


def scenario(site):
    begin(site)
    right = dict(site.hosts)
    if not CONTROL:
        readdress(site, 5)
    site.start(3)
    site.hosts = right
    site.relist(), site.start(*FIVE), site.wait(4), stop(site)
    return outcome(site)


main(scenario)
