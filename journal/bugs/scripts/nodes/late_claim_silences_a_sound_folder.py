"""A lost folder's claim, made under a fast clock, makes a later restart on a sound folder send nothing.

All have been `up` in between. In the control, the clock is right.
"""

import shutil
import signal

import nodes_rig as rig


async def scenario(g):
    await g.begin("abcde", "crash:2")
    await g.send("a", ["first"])
    await g.stop("a", signal.SIGTERM)
    g.set_clock("a", 0 if rig.CONTROL else 3600)
    g.cut("a", "bcd*")
    await g.start("a")
    await rig.within(3, bool)
    await g.stop("a")
    shutil.rmtree(g.data("a"))
    g.set_clock("a", 0)
    g.mend()
    g.cut("a", "e*")
    await g.start("a")
    await g.send("a", ["second"])
    g.mend()
    await rig.require("all being up", g.all_up)
    await g.send("a", ["third"])
    for name in "cda":
        await g.stop(name, signal.SIGTERM)
    await g.start("a")
    answers = await g.send("a", ["fourth"], None)
    await rig.within(25, lambda: answers)
    print([each["event"] for each in answers], (await g.health("a"))["warnings"])
    return not answers


rig.main(scenario)
