"""SIGHUP kills a node that is exiting, so a removed member does not exit with 3. The control sends none."""

import asyncio
import signal
from collections import Counter

from programs_rig import rig


async def scenario(g):
    await g.begin("abcd", "crash:1")
    await g.certify("abc")
    await g.give_files("abc")
    codes = Counter()
    for _ in range(10):
        while g.runs("d"):
            if not rig.CONTROL:
                g.tell("d", signal.SIGHUP)
            await asyncio.sleep(0.005)
        codes[await g.stop("d")] += 1
        await g.start("d", wait=False)
    print("exit codes:", dict(codes))
    return set(codes) != {3}


rig.main(scenario)
