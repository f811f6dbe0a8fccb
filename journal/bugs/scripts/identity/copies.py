"""A copy is started and used, the original saves more, and after a reboot two of its folders are the copy's.

plain: the copy runs at other addresses.   earlier: it ran there under 0.7.0, before the upgrade.
in-place: it ran at the original's paths and addresses.   attested: it was attested.
--idle: the original saves nothing.
"""

import asyncio
import os
import shutil
import sys

from lab import aside, put, read, reboot, save, small, status

from testbed.recorders.cluster import rig
from testbed.recorders.cluster.rig import REPLICAS, free_ports, run

kind = sys.argv[1]
NEW, OLD = rig.RBF, os.environ.get("RBF_EARLIER")


async def main():
    rig.RBF = OLD if kind == "earlier" else NEW
    async with small() as c:
        c.start(*REPLICAS)
        saved = await save(c)
        c.kill(*c.roles)
        data, kept, trial = (c.folder / name for name in ("data", "original", "trial"))
        data.rename(kept)
        shutil.copytree(kept, data)
        home = dict(c.ports)
        if kind != "in-place":
            c.ports |= dict(zip(REPLICAS, free_ports(5), strict=False))
        c.start(*REPLICAS)
        foreign = await save(c)
        if kind == "attested":
            await c.recovered()
            reboot(c, *REPLICAS)
            c.start(*REPLICAS[:3])
            while (
                await c.cli(
                    "ledger",
                    "attest",
                    "--current",
                    "1,2,3",
                    "--replicas",
                    c.addresses(None, REPLICAS),
                    check=False,
                )
            ).returncode:
                await asyncio.sleep(1)
            foreign += await save(c)
        else:
            for _ in range(7):  # Restarts raise the copy's view.
                c.kill(*REPLICAS)
                c.start(*REPLICAS)
                foreign += await save(c, 1)
        c.kill("coordinator-1")
        reboot(c, *REPLICAS)
        data.rename(trial)
        kept.rename(data)
        c.ports = home
        rig.RBF = NEW
        if "--before" in sys.argv:  # The original saves more under 0.7.0, and is mixed at the upgrade.
            rig.RBF = OLD
            c.start(*REPLICAS)
            saved += await save(c)
            c.kill(*c.roles)
            rig.RBF = NEW
        elif "--idle" not in sys.argv:
            c.start(*REPLICAS)
            saved += await save(c)
            await c.recovered()
            c.kill("coordinator-1")
            reboot(c, *REPLICAS)
        for name in REPLICAS[:2]:
            put(c, name, trial / name)
        c.start(*REPLICAS)
        got = await read(c, saved + foreign, 25)
        print(await status(c))
        reboot(c, *REPLICAS)
        right = got == [200] * len(saved) + [404] * len(foreign)
        return not right, f"{kind}: reads {got}; set aside: {aside(c)}"


run(main)
