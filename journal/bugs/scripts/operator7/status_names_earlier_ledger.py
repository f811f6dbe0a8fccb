"""A ledger is restored, and saves 20 more requests. Later it loses three disks: one is empty, and two
machines come back on the folders from before the restore. The operator restores from the replica that
`ledger status` names. --control leaves those two empty as well.
"""

import re
import shutil
import time

from machines_rig import CONTROL, FIVE, IMPOSSIBLE, main


def restore(site, source, name):
    site.kill(*site.running)
    site.run("ledger", "restore", source, "--data", site.dir / name)
    site.use(site.dir / name), site.start(*FIVE, "c1"), site.wait(), site.enrol()


def scenario(site):
    site.format(), site.start(*FIVE, "c1"), site.wait(), site.enrol()
    site.ok("PUT", "requests/first", IMPOSSIBLE)
    site.run("ledger", "backup", site.dir / "backup")
    earlier = site.folders
    restore(site, site.dir / "backup", "second")
    for number in range(20):
        site.ok("PUT", f"requests/r{number}", IMPOSSIBLE)
    time.sleep(1)
    site.kill(1, 2, 5)
    for n in (1, 2, 5):
        shutil.rmtree(site.folders[n])
    if not CONTROL:
        site.folders |= {n: earlier[n] for n in (1, 2)}
    site.start(*FIVE)
    time.sleep(6)
    site.say(said := site.run("ledger", "status", check=False).stdout)
    if not (named := re.search(r"Replica (\d) has the latest log", said)):
        return False, "status names no replica to restore from"
    restore(site, site.folders[int(named[1])], "third")
    site.ok("GET", "requests/first")
    kept = sum(site.call("GET", f"requests/r{number}")[0] == 200 for number in range(20))
    return (
        kept < 20,
        f"status names replica {named[1]}, which has {kept} of the 20 requests that 3 and 4 hold",
    )


main(scenario)
