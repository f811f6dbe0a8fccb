"""After two changes of key and a closing, an empty folder gets the last key's broadcasts too early.

Every peer is in reach. It is tried six times. The control does not close.
"""

import itertools
import shutil

import nodes_rig as rig


async def scenario(g):
    await g.begin("abcd", "byzantine:1")
    for number in range(202):
        if number in (100, 200):
            await g.certify(None, None, "--new-key", "a")
            await g.give_files("bcd")
            await rig.require("the old key's exit", lambda: not g.runs("a"))
            await g.give_files("a")
            await g.start("a")
            await rig.require("all being up", g.all_up)
        await g.send("a", [str(number)])
    await g.begin(None, None, *["--close"] * (not rig.CONTROL))

    async def steps_back():
        await g.stop("b")
        shutil.rmtree(g.data("b"))
        await g.start("b")
        events = await g.follow("b")
        await rig.require("b's catching up", lambda: len(events) == 202)
        await rig.require("all being up", g.all_up)
        steps = [(x, y) for x, y in itertools.pairwise(int(e["text"]) for e in events) if x > y]
        print("steps back:", steps)
        return steps

    return any([await steps_back() for _ in range(6)])


rig.main(scenario)
