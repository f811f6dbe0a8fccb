"""After a power cut, a coordinator starts with replicas 1 and 2, and replica 3 on a younger ledger's folder,
such as that of a restore that was only rehearsed. Replicas 4 and 5 are still down. A valid token must open
`status`, and other calls must wait. --control leaves replica 3 on its own folder.
"""

import time

from machines_rig import CONTROL, FIVE, IMPOSSIBLE, main


def scenario(site):
    site.format(), site.start(*FIVE, "c1"), site.wait(), site.enrol()
    site.ok("PUT", "requests/one", IMPOSSIBLE)
    site.run("ledger", "backup", site.dir / "backup")
    site.run("ledger", "restore", site.dir / "backup", "--data", site.dir / "rehearsal")
    site.kill(*site.running)
    if not CONTROL:
        site.folders[3] = site.dir / "rehearsal" / "replica-3"
    site.start(1, 2, 3), time.sleep(2), site.start("c1"), time.sleep(6)
    site.say(status := site.call("GET", "status")[0], request := site.call("GET", "requests/one"))
    site.start(4, 5), site.wait(), time.sleep(4), site.ok("GET", "requests/one")
    return 401 in (status, request[0]), f"a valid token gets {status} for status, {request[0]} for a request"


main(scenario)
