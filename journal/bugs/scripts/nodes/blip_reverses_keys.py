"""One reset of its links makes a member that catches up deliver a new key's broadcasts before the old key's.

Every peer holds them all, and keeps running. The control has no reset.
"""

import asyncio
import signal

import nodes_rig as rig


async def scenario(g):
    await g.begin("abcd", "byzantine:1")
    await g.stop("a", signal.SIGTERM)
    await g.send("d", ["file".ljust(900_000)] * 4 + ["breaker7=closed"])
    await g.certify(None, None, "--new-key", "d")
    await g.stop("d", signal.SIGTERM)
    await g.give_files()
    await g.start("d")
    await g.send("d", ["breaker7=open"])
    g.delays = {frozenset(("a", peer)): 0.1 for peer in "bcd"}
    await g.start("a")
    events = await g.follow("a")
    await asyncio.sleep(4)
    if not rig.CONTROL:
        g.cut("a", "bcd*")
        g.mend()
    await rig.require("a's catching up", lambda: len(events) == 6)
    texts = [e["text"].strip() for e in events]
    print("a got:", texts)
    return texts[-1] != "breaker7=open"


rig.main(scenario)
