"""Two disks are lost and a third is rolled back, on machines that never reboot, so /dev/shm knows better."""

import shutil
import sys

from lab import put, read, reboot, save, small, status

from testbed.recorders.cluster.rig import REPLICAS, run


async def main():
    async with small() as c:
        c.start(*REPLICAS)
        saved = await save(c)
        await c.recovered()
        c.kill(*REPLICAS[2:])
        shutil.copytree(c.disk("replica-3"), c.folder / "image")
        c.start("replica-3")
        saved += await save(c)
        c.kill(*c.roles)
        put(c, "replica-1", None)
        put(c, "replica-2", None)
        if "--control" not in sys.argv:
            put(c, "replica-3", c.folder / "image")
        c.start(*REPLICAS)
        got = await read(c, saved)
        print(await status(c))
        reboot(c, *REPLICAS)
        return 404 in got, f"reads {got}"


run(main)
