"""Three members on an earlier build (`OLD_RBF`) are upgraded one by one, and all send a large broadcast
after each step. In the control they are short.
"""

import asyncio
import os
import signal
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "nodes"))
import nodes_rig as rig


async def scenario(g):
    g.program, failed = os.environ["OLD_RBF"], False
    await g.begin("abc", "crash:1")
    g.program = rig.RBF
    for name in "abc":
        await g.stop(name, signal.SIGTERM)
        await g.start(name)
        await asyncio.sleep(3)
        text = name.ljust(10 if rig.CONTROL else 100_000)
        answers = [await g.send(each, [text], until=None) for each in "abc"]
        is_done = await rig.within(20, lambda: all(len(each) == 2 for each in answers))  # noqa: B023
        for each in "abc":
            health = await g.health(each)
            g.say(name, is_done, each, health["members"], health["alarms"])
            failed |= "liar" in health["members"].values()
    return failed


rig.main(scenario)
