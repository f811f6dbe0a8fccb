"""A small `search --first` is asked while a fleet of the same engineer (or --other) is being answered."""

import subprocess
import sys
import time
from pathlib import Path

from rollout_rig import rig

cluster = rig.up()
at = "--cluster", cluster["address"]
token = rig.must("token", "ada", "--data", rig.DATA).strip()
env = {"RBFOUNDRY_TOKEN": token} if "--other" in sys.argv else {}
kinds = "crash:2", "crash:3", "byzantine:1", "byzantine:2", "crash:3,uniform", "3 crashes or 2 liars"
shapes = [(n, kind) for n in range(9, 17) for kind in kinds]
rows = "".join(f'G{index:03},{n},"{kind}",400\n' for index, (n, kind) in enumerate(shapes))
file = rig.put("fleet.csv", "Group,Controllers,Failure kind,Budget\n" + rows)
if not rig.CONTROL:
    fleet = rig.spawn(rig.RBF, "fleet", Path(file), "--time", 5, *at, stdout=subprocess.DEVNULL)
time.sleep(4)
waits = []
for n, fault in (5, "crash:2"), (4, "crash:1"), (6, "crash:3"):
    began = time.monotonic()
    rig.must("search", *at, "--n", n, "--fault", fault, "--budget", 60, "--first", env=env)
    waits.append(round(time.monotonic() - began, 1))
rig.finish(max(waits) > 15, f"the small requests took {waits} s")
