"""In a pair from 0.5.0, c replaces b while a is down. It gets the old history after later broadcasts.

In the control a runs.
"""

import signal

from removals_rig import rig, upgraded


async def scenario(g):
    await upgraded(g, "ab", "crash:1", ["breaker7=closed"])
    await g.send("a", ["breaker7=open"])
    if not rig.CONTROL:
        await g.stop("a", signal.SIGTERM)
    await g.certify("ac")
    await g.give_files()
    await g.start("c")
    events = await g.follow("c", None)
    await rig.require("c's catching up", lambda: len(events) == 2, 40)
    print("c got:", texts := [e["text"] for e in events])
    return texts != ["breaker7=closed", "breaker7=open"]


rig.main(scenario)
