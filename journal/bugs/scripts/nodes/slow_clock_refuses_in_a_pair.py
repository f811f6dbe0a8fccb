"""In a pair, a clock that is always 3 s slow makes a member on an empty folder give up its broadcasts.

Nothing of the lost folder outranks them. In the control, the clock is right.
"""

import shutil

import nodes_rig as rig


async def scenario(g):
    g.set_clock("a", 0 if rig.CONTROL else -3)
    await g.begin("ab", "crash:1")
    await g.send("a", ["first"])
    await rig.within(8, bool)
    await g.stop("a")
    shutil.rmtree(g.data("a"))
    g.cut("a", "b*")
    await g.start("a")
    ordinary = await g.send("a", ["setting"], None)
    await rig.within(0.3, bool)
    urgent = await g.send("a", ["alarm"], "accepted", urgent=True)
    g.mend()
    await rig.within(12, bool)
    print(verdicts := [answers[-1]["event"] for answers in (ordinary, urgent)])
    return verdicts != ["confirmed"] * 2


rig.main(scenario)
