"""A sharded check needs more memory than its workers' machines have, and is handed out again for ever.

The script stands in for the kernel's out-of-memory killer: it kills any process of a worker past 400 MiB.
"""

import contextlib
import os
import signal
import time
from pathlib import Path

from core_rig import BRACHA, CONTROL, Cluster, descendants, ended, run

MOST_KIB = 400 << 10


def resident_kib(pid):
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * 4


def main():
    cluster = Cluster()
    cluster.worker("w", 2)
    cluster.await_workers(2)
    question = {"source": BRACHA, "n": 32, "fault": "byzantine:10", "reduce": "placements"}
    cluster.put("checks/large", question | ({} if CONTROL else {"shards": 2}))
    killed, deadline = {}, time.monotonic() + 120
    while time.monotonic() < deadline and len(killed) < 12:
        for pid, name in descendants(cluster.processes["w"].pid).items():
            with contextlib.suppress(OSError):
                if resident_kib(pid) > (MOST_KIB // 4 if CONTROL and "check" in name else MOST_KIB):
                    os.kill(pid, signal.SIGKILL)
                    killed[pid] = name
        if ended(check := cluster.call("GET", "checks/large?wait=0.05")[1]):
            break
    verdict, warnings = check["verdict"] or {}, cluster.status()["warnings"]
    return not ended(check), (
        f"killed {sorted(killed.values())}; the check is {check['state']} {verdict.get('detail', '')}; "
        f"warnings: {warnings}"
    )


run(main)
