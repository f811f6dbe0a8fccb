"""Two followers come back far behind, and begin to copy the leader's state. The leader then falls silent.

One other follower is down too, so the ledger needs those two, and a current replica is there to copy from.
With --control the leader is killed instead.
"""

import os
import signal
import time

from links_rig import BRACHA, CONTROL, IMPOSSIBLE, Roles, main, until


def scenario(home):
    roles = Roles(home)
    roles.start(1, 2, 3, 4, 5, "coordinator1")
    roles.wait()
    api, leader = roles.api(), roles.health()["leader"]
    *behind, down, _ = (number for number in range(1, 6) if number != leader)

    def send(number, *replicas):
        for replica in replicas:
            os.killpg(roles.running[replica].pid, number)

    send(signal.SIGSTOP, *behind)
    for number in range(250):
        source = f"{BRACHA}# {os.urandom(100_000).hex()}\n"
        api.ok("PUT", f"checks/check-{number}", {"source": source, "n": 4, "fault": "byzantine:1"})
    time.sleep(6)
    if roles.health()["leader"] != leader:
        raise RuntimeError("the lead moved")
    send(signal.SIGCONT, *behind)
    folder = roles.disks / f"replica-{leader}"
    if not until(lambda: any(folder.glob("lent-" + "?" * 16)), 20, 0.001):
        raise RuntimeError("no snapshot was asked for")
    send(signal.SIGKILL if CONTROL else signal.SIGSTOP, leader)
    roles.kill(down)
    began = time.monotonic()
    until(lambda: api.call("PUT", "requests/next", IMPOSSIBLE)[0] == 200, 90)
    waited = time.monotonic() - began
    return waited > 15, f"the next write took {waited:.0f} s"


main(scenario)
