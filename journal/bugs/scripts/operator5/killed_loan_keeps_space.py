"""The leader is killed while it makes a snapshot for a backup, and started again.

It must not keep that snapshot, whose links hold the space of a whole state. With --control it is killed
once the snapshot is made.
"""

import os
import re
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "operator"))

from operator_rig import BRACHA, CONTROL, Roles, main, until

LOAN = re.compile("lent-[0-9a-f]{16}" + ("" if CONTROL else r"\.tmp"))


def scenario(home):
    def save(numbers):
        for number in numbers:
            source = f"{BRACHA}# {os.urandom(125_000).hex()}\n"
            api.ok("PUT", f"checks/c{number}", {"source": source, "n": 4, "fault": "byzantine:1"})
            api.ok("POST", f"checks/c{number}/cancel")

    def is_lending(folder):
        try:
            return any(LOAN.fullmatch(file.parent.name) for file in folder.glob("lent-*/*.sst"))
        except FileNotFoundError:  # A copy was renamed or removed meanwhile.
            return False

    cluster = Roles(home)
    cluster.start(1, 2, 3, 4, 5, "coordinator1")
    cluster.wait()
    api = cluster.api()
    save(range(100))
    for turn in range(5):
        folder = cluster.disks / f"replica-{(leader := cluster.health()['leader'])}"
        backup = home.spawn("ledger", "backup", home.dir / f"backup-{turn}", log="backup.log")
        until(lambda folder=folder: is_lending(folder), 5, 0)
        cluster.kill(leader)
        cluster.start(leader)
        cluster.wait(), backup.wait(60)
        if left := [path for path in folder.glob("lent-*") if LOAN.fullmatch(path.name)]:
            size = sum(file.stat().st_size for file in left[0].iterdir()) >> 20
            return True, f"{left[0].name} is still there after the restart, and holds {size} MiB"
    return False, "no snapshot was left behind"


main(scenario)
