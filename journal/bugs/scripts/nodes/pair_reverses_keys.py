"""In a pair, a member on an empty folder gets its peer's new key's broadcasts before the old key's.

As it catches up, the epoch changes. The control has no such change.
"""

import asyncio
import shutil
import signal

import nodes_rig as rig


async def scenario(g):
    await g.begin("ab", "crash:1")
    await g.send("b", ["file".ljust(900_000)] * 8 + ["breaker7=closed"])
    await g.stop("b", signal.SIGTERM)
    await g.certify(None, None, "--new-key", "b")
    await g.give_files()
    await g.start("b")
    await g.send("b", ["breaker7=open"])
    await g.stop("a")
    shutil.rmtree(g.data("a"))
    g.delays = {frozenset("ab"): 0.05}
    await g.start("a")
    events = await g.follow("a", None)
    await asyncio.sleep(3)
    if not rig.CONTROL:
        await g.begin(None, None)
    await rig.require("a's catching up", lambda: sum(e["origin"] == "b" for e in events) == 10, 40)
    print("a got:", texts := [e["text"].strip() for e in events if e["origin"] == "b"])
    return texts[-1] != "breaker7=open"


rig.main(scenario)
