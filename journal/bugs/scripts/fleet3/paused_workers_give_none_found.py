"""With two of three workers paused, a group on a network is `none-found` and not `unfinished`.

The control pauses none. The search is random, so one worker sometimes finds plans that fit.
"""

import itertools
import json
import random
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[4]))
from testbed.recorders.cluster.rig import Cluster, run

NODES, RNG = [f"n{i}" for i in range(7)], random.Random(1)
LINKS = ", ".join(
    f'{{ between = ["{a}", "{b}"], price = {RNG.randint(1, 99)}, delay = 1 }}'
    for a, b in itertools.combinations(NODES, 2)
)
NETWORK = f"lan = {{ price = 1, delay = 1 }}\nlinks = [{LINKS}]\n[sites]\nall = {NODES}\n"


async def main():
    async with Cluster(3, proxied=False, learner=False) as c:
        await c.up()
        (c.folder / "net.toml").write_text(NETWORK)
        rows = "".join(f"Harbour,{name},2 liars,net.toml,47\n" for name in NODES)
        (file := c.folder / "fleet.csv").write_text(
            "Group,Controller,Failure kind,Network file,Budget\n" + rows
        )
        if "--control" not in sys.argv:
            c.pause(*c.workers[1:])
        (group,) = json.loads((await c.command("fleet", file, "--time", 6, "--json")).stdout)["groups"]
        return group["outcome"] == "none-found", f"{group['outcome']}: {group['reason']}"


run(main)
