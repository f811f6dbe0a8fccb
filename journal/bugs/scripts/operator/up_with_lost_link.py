"""One replica's folder of a local cluster is a symbolic link to another disk, and that disk is lost.

With --control the link is deleted too.
"""

import shutil
import time

from operator_rig import CONTROL, IMPOSSIBLE, RBF, main


def scenario(home):
    data, disk = home.dir / "data", home.dir / "other-disk"
    home.up(data)
    home.down(data)
    shutil.move(data / "replica-2", disk)
    (data / "replica-2").symlink_to(disk)
    home.up(data).ok("PUT", "requests/saved", IMPOSSIBLE)
    home.down(data)
    shutil.rmtree(disk)
    if CONTROL:
        (data / "replica-2").unlink()
    home.ups[str(data)], began = RBF, time.monotonic()
    done = home.run("up", "--data", data, "--port", 0, "--workers", 1, check=False, timeout=300)
    silent = done.returncode != 0 and "replica-2" not in done.stderr
    return (
        silent,
        f"`up` exits {done.returncode} after {time.monotonic() - began:.0f} s: {done.stderr[:120]!r}",
    )


main(scenario)
