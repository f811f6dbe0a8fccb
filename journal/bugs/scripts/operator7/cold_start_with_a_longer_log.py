"""All five replicas are stopped under load, the leader last, and started with one of its ten links down.

The leader's log ends in an entry that nobody else has, so nobody stands in for it, and the ledger never
starts. --control breaks a link between two followers instead.
"""

import signal

from machines_rig import CONTROL, FIVE, IMPOSSIBLE, main, until


def scenario(site):
    site.format(), site.start(*FIVE, "c1"), site.wait(), site.enrol()
    site.ok("PUT", "requests/before", IMPOSSIBLE)
    leader = site.health()["leader"]
    followers = [n for n in FIVE if n != leader]
    site.kill(*followers, how=signal.SIGTERM)
    site.call("PUT", "requests/during", IMPOSSIBLE, timeout=0.3)
    site.kill(leader, how=signal.SIGTERM)
    site.cut([followers[1] if CONTROL else leader], [followers[0]])
    site.start(*FIVE)
    if until(lambda: site.call("PUT", "requests/after", IMPOSSIBLE)[0] == 200, 45):
        return False, "the ledger started with one link down"
    site.say(site.run("ledger", "status", check=False).stdout)
    site.heal(), site.wait()
    return True, "all five run and nine of ten links work, and nothing was saved for 45 s"


main(scenario)
