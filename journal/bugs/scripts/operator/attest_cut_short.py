"""An attestation is cut short after its first replica, because the second one restarts.

By default the two absent replicas then return, and the ledger goes on in its old era. With --twice the first
replica goes away, three others are attested, and the one that was left out returns.
With --control the first attestation is not run.
"""

import os
import signal
import sys
import time

from operator_rig import CONTROL, IMPOSSIBLE, Roles, main, until


def scenario(home):
    roles = Roles(home)

    def signal_to(number, *replicas):
        for replica in replicas:
            os.killpg(roles.running[replica].pid, number)

    roles.start(1, 2, 3, 4, 5)
    roles.wait()
    signal_to(signal.SIGSTOP, 1, 2)
    roles.kill(3)
    roles.start(3)
    until(lambda: roles.health()["replicas"][2]["state"] == "recovering", 20)
    if not CONTROL:
        attesting = home.spawn("ledger", "attest", "--current", "3,4,5", log="attest.log")
        time.sleep(1.5)  # It has heard from replica 4, and waits 2 s for the paused ones.
        roles.kill(4)
        roles.start(4)
        attesting.wait()
        if "cut short" not in (said := (home.dir / "attest.log").read_text()):
            raise RuntimeError(f"the attestation was not cut short: {said}")

    if "--twice" in sys.argv:
        roles.kill(1, 2, 3, 4)
        roles.start(1, 2, 4)
        until(lambda: [r["state"] for r in roles.health()["replicas"]].count("recovering") == 3, 20)
        home.run("ledger", "attest", "--current", "1,2,4,5")
        roles.start(3)
        roles.wait()
        fenced = any((roles.disks / "replica-3").glob("set-aside-*"))
        return not fenced, f"the disk that was left out {'is' if fenced else 'is not'} fenced"

    signal_to(signal.SIGCONT, 1, 2)
    roles.start("coordinator1")
    roles.api().ok("PUT", "requests/saved", IMPOSSIBLE)
    if until(lambda: roles.current() == 5, 30):
        return False, "all five are current"
    backup = home.run("ledger", "backup", home.dir / "backup", check=False).returncode
    summary = roles.health()["summary"][:56]
    return True, f"writes are saved, but `ledger status` says {summary!r}, and `ledger backup` exits {backup}"


main(scenario)
