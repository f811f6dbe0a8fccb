"""A member whose disk limits its history fills that disk as it catches up, and never starts again.

All settings are the defaults. Run it under `unshare -m`, as root. In the control the member stays running.
With `--slow`, each of its links carries 3 MiB a second as it catches up.
"""

import shutil
import signal
import sys

import nodes_rig as rig


async def scenario(g):
    async def broadcast(megabytes):
        for turn in range(megabytes // 4):
            await g.send("ab"[turn % 2], ["x" * 1_000_000] * 4)

    def show():
        g.say(f"{shutil.disk_usage(g.data('c')).free >> 20} MiB are free")

    async def is_over():
        return not g.runs("c") or await g.all_up()

    g.mount("c", 400)
    await g.begin("abc", "crash:1")
    await broadcast(500)
    show()
    if not rig.CONTROL:
        await g.stop("c", signal.SIGTERM)
    await broadcast(160)
    if "--slow" in sys.argv:
        g.delays = {frozenset(("c", peer)): 0.02 for peer in "ab"}
    for _ in range(3):
        if not g.runs("c"):
            await g.start("c")
        await rig.require("the end of catching up", is_over, 180)
        show()
    print(g.log("c"))
    return not g.runs("c")


rig.main(scenario)
