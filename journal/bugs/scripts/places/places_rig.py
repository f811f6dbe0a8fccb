"""Steps that the scripts about changed addresses share."""

import shutil
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "operator7"))
from machines_rig import BRACHA, CONTROL, FIVE, IMPOSSIBLE, OLD, RBF, main, until

__all__ = ["BRACHA", "CONTROL", "FIVE", "IMPOSSIBLE", "OLD", "RBF", "main", "until"]


def begin(site):
    site.format(), site.start(*FIVE, "c1"), site.wait(), site.enrol()
    site.ok("PUT", "requests/saved", IMPOSSIBLE), stop(site)


def stop(site):
    time.sleep(2), site.kill(*site.running)


def readdress(site, *numbers):
    site.hosts |= {n: site.new_host() for n in numbers}
    site.relist()


def wipe(site, *numbers):
    for n in numbers:
        shutil.rmtree(site.folders[n])


def move(site, n, *options):
    """It is tried again while the new process starts."""
    command = "ledger", "move", n, f"{site.hosts[n]}:7421", *options
    if not until(lambda: not site.run(*command, check=False).returncode, 25):
        site.run(*command)


def outcome(site):
    """Starts whatever is stopped. The bug shows if the saved request cannot be read."""
    site.start(*FIVE, "c1")
    if until(lambda: site.call("GET", "requests/saved")[0] == 200, 40):
        return False, "the ledger serves"
    return True, site.run("ledger", "status", check=False).stdout
