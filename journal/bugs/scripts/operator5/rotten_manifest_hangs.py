"""One bit flips in one replica's MANIFEST: in the type of its last record, which goes from 1 to 5.

The five replicas are then started. The damaged disk must be set aside, and the ledger must serve.
With --running it flips under the leader, and a backup is taken. With --restore it flips in a backup, which
must be refused. With --control another bit of the same byte flips.
"""

import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "operator"))

from operator_rig import CONTROL, IMPOSSIBLE, Roles, main, until

ALL = 1, 2, 3, 4, 5
HEADER = 7
"""A checksum of 4 bytes, a length of 2, and a type."""


def flip(folder):
    [manifest] = folder.glob("state-*/MANIFEST-*")
    content, start = manifest.read_bytes(), 0
    while (end := start + HEADER + int.from_bytes(content[start + 4 : start + 6], "little")) < len(content):
        start = end
    with manifest.open("r+b") as file:
        file.seek(start + 6)
        file.write(bytes([content[start + 6] ^ (0x10 if CONTROL else 0x04)]))


def scenario(home):
    cluster = Roles(home)
    cluster.start(*ALL, "coordinator1")
    cluster.wait()
    api = cluster.api()
    api.ok("PUT", "requests/saved", IMPOSSIBLE)
    time.sleep(5)
    if "--restore" in sys.argv:
        home.run("ledger", "backup", backup := home.dir / "backup")
        flip(backup)
        try:
            done = home.run("ledger", "restore", backup, "--data", home.dir / "new", check=False, timeout=40)
        except subprocess.TimeoutExpired:
            return True, "`ledger restore` has not ended after 40 s"
        return done.returncode != 2, done.stderr.strip()
    if "--running" in sys.argv:
        flip(cluster.disks / f"replica-{cluster.health()['leader']}")
        print(home.run("ledger", "backup", home.dir / "backup", check=False).stdout)
    else:
        cluster.kill(*ALL)
        flip(cluster.disks / "replica-2")
        cluster.start(*ALL)
    well = until(lambda: cluster.current() == 5, 40)
    health = cluster.health()
    return not well, f"{[replica['state'] for replica in health['replicas']]}; {health['summary']}"


main(scenario)
