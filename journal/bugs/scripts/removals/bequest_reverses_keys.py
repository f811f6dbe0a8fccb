"""A new member that gets the history from a removed one delivers a new key's settings before the old key's.

In a pair, b has had its key renewed. Later c replaces b while a is down. In the control a runs.
With `--three` there are three under `crash:1`.
"""

import signal
import sys

from removals_rig import rig

REST = "x" * ("--three" in sys.argv)


async def scenario(g):
    await g.begin("ab" + REST, "crash:1")
    for _ in range(50):
        await g.send("b", ["relay=1"])
    await g.send("b", ["breaker7=closed"])
    await g.certify(None, None, "--new-key", "b")
    await g.give_files("a" + REST)
    await rig.require("the old key's stop", lambda: not g.runs("b"))
    await g.give_files("b")
    await g.start("b")
    await rig.require("all being up", g.all_up)
    await g.send("b", ["breaker7=open"])
    if not rig.CONTROL:
        await g.stop("a", signal.SIGTERM)
    await g.certify("ac" + REST)
    await g.give_files()
    await g.start("c")
    events = await g.follow("c", None)
    await rig.within(5, lambda: len(events) == 52)
    if not rig.CONTROL:
        await g.start("a")
    await rig.require("c's catching up", lambda: len(events) == 52)
    texts = [e["text"] for e in events if "breaker7" in e["text"]]
    print("c got:", texts)
    return texts[-1] != "breaker7=open"


rig.main(scenario)
