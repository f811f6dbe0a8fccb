"""The running replicas lose access to their `state-N` folders for a moment, and a backup is taken meanwhile.

No byte on any disk changes, so none may be set aside, and the ledger must serve once access is back.
By default the mode is 300, and the coordinator runs. With --idle it is stopped first, and the mode is 000.
With --small the log has never been trimmed, so a refill needs no snapshot. With --control no backup is taken.
As root it needs `setpriv`, to give up the right to ignore modes.
"""

import os
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "operator"))

from operator_rig import BRACHA, CONTROL, Roles, main, until

IDLE = "--idle" in sys.argv


def scenario(home):
    cluster = Roles(home)
    cluster.start(1, 2, 3, 4, 5, "coordinator1")
    cluster.wait()
    api = cluster.api()
    for number in range(1 if "--small" in sys.argv else 130):
        source = f"{BRACHA}# {os.urandom(125_000).hex()}\n"
        api.ok("PUT", f"checks/c{number}", {"source": source, "n": 4, "fault": "byzantine:1"})
        api.ok("POST", f"checks/c{number}/cancel")
    if IDLE:
        cluster.kill("coordinator1")
    time.sleep(5)
    for state in cluster.disks.glob("*/state-*"):
        state.chmod(0 if IDLE else 0o300)
    if CONTROL:
        time.sleep(15)
    else:
        backup = home.run("ledger", "backup", home.dir / "backup", check=False)
        print("backup:", backup.returncode, backup.stdout, backup.stderr)
    for state in cluster.disks.glob("**/state-*"):
        state.chmod(0o755)
    well = until(lambda: cluster.current() == 5, 30)
    reasons = [reason.read_text().strip() for reason in cluster.disks.glob("*/set-aside-*/reason.txt")]
    summary = cluster.health()["summary"]
    return reasons or not well, f"{len(reasons)} disks were set aside {set(reasons)}; {summary}"


if os.getuid() == 0 and "--inside" not in sys.argv:
    rights = "-dac_override,-dac_read_search"
    drop = ["setpriv", f"--bounding-set={rights}", f"--inh-caps={rights}"]
    os.execvp("setpriv", [*drop, sys.executable, *sys.argv, "--inside"])
main(scenario)
