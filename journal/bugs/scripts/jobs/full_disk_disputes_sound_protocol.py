"""A nearly full disk under a worker must not make a live run `violated`, and so dispute a proven protocol.

It mounts a small tmpfs on the workers' folder, inside `unshare -rm`. The control leaves it 64 MiB.
"""

import contextlib
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

if "IN_NAMESPACE" not in os.environ:
    os.execvpe("unshare", ["unshare", "-rm", sys.executable, *sys.argv], os.environ | {"IN_NAMESPACE": "1"})

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "operator"))

from operator_rig import CONTROL, main, until

SIZES = range(7, 17)


def scenario(home):
    api, live = home.up(data := home.dir / "data"), data / "live"
    live.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=80m", "tmpfs", live], check=True)
    try:
        with open(live / "filler", "wb") as filler:

            def leave(kib):
                """The worker keeps trying, and may take some of the room between the look and the filling."""
                while True:
                    spare = shutil.disk_usage(live).free - (65536 if CONTROL else kib) * 1024
                    filler.truncate(size := filler.seek(0, os.SEEK_END) + spare)
                    with contextlib.suppress(OSError):
                        return os.posix_fallocate(filler.fileno(), 0, size)
                    filler.truncate(size - max(spare, 0))

            leave(40)
            for n in SIZES:
                question = {"n": n, "faults": ["byzantine:1"], "budget": 1000, "first": True}
                api.ok("PUT", f"requests/n{n}", question)
                if api.finish(f"requests/n{n}")["answer"]["outcome"] != "found":
                    raise RuntimeError(f"nothing was found for n={n}")
            for kib in range(60, 260, 4):  # Their live runs follow, while the disk has this much room.
                leave(kib)
                time.sleep(0.5)
        (live / "filler").unlink()
        is_idle = until(lambda: not api.get("status")["jobs"], 90)
        disputes = api.get("status")["counts"]["disputes"]
    finally:
        home.down(data)
        subprocess.run(["umount", "-l", live], check=False)
    return (
        disputes or not is_idle,
        f"{disputes} proven protocols were disputed, and all runs ended: {is_idle}",
    )


main(scenario)
