"""A link stalls in the first change after an upgrade, and a member never hears an origin again.

An argument may name the model. `--control` leaves the stall out, and `--signed` starts on the new release.
"""

import asyncio
import os
import sys

from epoch_rig import FLOOD, Stallable, rig, upgraded

MODEL = next((word for word in sys.argv[1:] if ":" in word), "crash:1")
if "--signed" in sys.argv:
    os.environ["RBF_OLD"] = rig.RBF


async def main():
    first, nodes = await upgraded(
        "abc", MODEL, FLOOD, lambda n, e: (Stallable if n == "a" else rig.Node)(n, e)
    )
    a, b, c = nodes
    second = rig.Epoch("abc", MODEL, FLOOD, after=first)
    a.move(second)
    b.move(second)
    await asyncio.sleep(3)
    if not rig.CONTROL:
        a.flows.clear()
    c.move(second)
    a.say("during")
    await asyncio.sleep(4)
    a.flows.set()
    for number in range(10):
        await asyncio.sleep(1)
        a.say(f"after {number}")
    wanted = ["during", *(f"after {number}" for number in range(10))]

    def lacking():
        return {x.name: lines for x in nodes if (lines := [each for each in wanted if not x.has(each)])}

    if not await rig.until(lambda: not lacking(), 25):
        rig.note(lacking(), b.shown(), a.shown())
        for node in nodes:
            await node.stop()
        for node in nodes:
            await node.start()
        await asyncio.sleep(3)
        third = rig.Epoch("abc", MODEL, FLOOD, after=second)
        for node in nodes:
            node.move(third)
        await rig.until(lambda: not lacking(), 15)
        rig.note("after a restart of all and another epoch:", lacking(), b.shown())
        return True, f"{len(a.confirmed)} lines of a are confirmed; never delivered: {lacking()}"
    return False, "every member has every line"


rig.run(main)
