"""One replica's folder is replaced by a backup, and all five machines reboot. --control: an image instead."""

import shutil
import sys

from lab import aside, put, read, reboot, save, small, status

from testbed.recorders.cluster.rig import REPLICAS, run


async def main():
    async with small() as c:
        c.start(*REPLICAS)
        saved = await save(c)
        c.kill("coordinator-1")
        leader = await c.recovered()
        await c.cli("ledger", "backup", c.folder / "backup")
        reboot(c, *REPLICAS)
        if "--control" in sys.argv:
            shutil.rmtree(c.folder / "backup")
            shutil.copytree(c.disk(leader), c.folder / "backup")
        put(c, leader, c.folder / "backup")
        c.start(*REPLICAS)
        got = await read(c, saved, 30)
        print(await status(c))
        reboot(c, *REPLICAS)
        return got != [200] * 3 or len(
            aside(c)
        ) > 1, f"backup at {leader}; reads {got}; set aside: {aside(c)}"


run(main)
