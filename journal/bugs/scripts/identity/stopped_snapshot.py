"""One machine returns to a snapshot that was taken while its replica was stopped."""

import asyncio
import hashlib
import os
import shutil
import signal
import sys
from pathlib import Path

from lab import aside, put, read, reboot, save, small

from testbed.recorders.cluster.rig import REPLICAS, run


async def main():
    async with small() as c:
        c.start(*REPLICAS)
        saved = await save(c)
        await c.recovered()
        c.signal(["replica-3"], signal.SIGKILL if "--killed" in sys.argv else signal.SIGTERM)
        await asyncio.to_thread(c.processes.pop("replica-3").wait)
        digest = hashlib.sha256(os.fsencode(os.path.realpath(c.disk("replica-3")))).hexdigest()[:32]
        note = Path(f"/dev/shm/rbfoundry-{os.getuid()}", digest)
        memory = note.read_bytes() if note.exists() else b""
        shutil.copytree(c.disk("replica-3"), c.folder / "image")
        c.start("replica-3")
        await c.recovered()
        c.kill(*REPLICAS[3:])
        saved += await save(c)
        c.kill("coordinator-1")
        reboot(c, *REPLICAS[:3])
        put(c, "replica-3", c.folder / "image")
        if memory and "--control" not in sys.argv:
            note.write_bytes(memory)
        c.start(*REPLICAS[2:])
        first = await read(c, saved, 12)
        c.start(*REPLICAS)
        await c.recovered()
        got = await read(c, saved)
        reboot(c, *REPLICAS)
        return 404 in got + first, f"reads {first}, and with all five {got}; set aside: {aside(c)}"


run(main)
