"""Stalled readers of the socket fill a member's disk, and it stops. Run it under `unshare -m`, as root.

The control has no such readers. With `--logs`, another program's file grows by 3 MiB at a time instead.
"""

import asyncio
import contextlib
import shutil
import sys

import nodes_rig as rig


async def scenario(g):
    async def broadcast(megabytes):
        for turn in range(megabytes // 4):
            await g.send("ab"[turn % 2], ["x" * 1_000_000] * 4)
        await asyncio.sleep(1)
        free, size = shutil.disk_usage(g.data("c")).free, (g.data("c") / "history.db").stat().st_size
        g.say(f"{free >> 20} MiB are free, and history.db has {size >> 20}")

    g.mount("c", 120)
    await g.begin("abc", "crash:1", "--share", 4)
    await broadcast(200)
    readers = []
    if "--logs" in sys.argv:
        for _ in range(0 if rig.CONTROL else 15):
            with (g.data("c").parent / "log").open("ab", 0) as file, contextlib.suppress(OSError):
                file.write(bytes(3 << 20))
            await broadcast(16)
    else:
        for _ in range(0 if rig.CONTROL else 60):
            readers.append(await g.client("c"))
            readers[-1].ask("follow", after=0)
    await asyncio.sleep(3)
    await broadcast(4)
    await broadcast(200)
    print(g.log("c"))
    return not g.runs("c")


rig.main(scenario)
