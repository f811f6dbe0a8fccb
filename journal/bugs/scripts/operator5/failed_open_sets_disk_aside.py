"""As a replica opens its folder, one `open` of its database's CURRENT file fails with EIO.

Nothing on the disk is damaged, so it must not be set aside. With --control two such calls in a row fail.
"""

import subprocess
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "operator"))

from operator_rig import CONTROL, IMPOSSIBLE, Roles, main

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int open(const char *path, int flags, int mode) {
    static int calls;
    if (strstr(path, "/CURRENT") && ++calls <= atoi(getenv("FAILURES")))
        return errno = EIO, -1;
    return syscall(SYS_openat, -100, path, flags, mode);
}
int open64(const char *path, int flags, int mode) { return open(path, flags, mode); }
"""


def scenario(home):
    shim = home.dir / "shim.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=SHIM, text=True, check=True)
    cluster = Roles(home)
    cluster.start(1, 2, 3, 4, 5, "coordinator1")
    cluster.wait()
    cluster.api().ok("PUT", "requests/saved", IMPOSSIBLE)
    cluster.kill(2)
    plain = home.env
    home.env = plain | {"LD_PRELOAD": str(shim), "FAILURES": "2" if CONTROL else "1"}
    cluster.start(2)
    home.env = plain
    cluster.wait()
    for reason in cluster.disks.glob("replica-2/set-aside-*/reason.txt"):
        return True, f"the disk was set aside, because {reason.read_text().strip()}"
    return False, "the replica rejoined on its own disk"


main(scenario)
