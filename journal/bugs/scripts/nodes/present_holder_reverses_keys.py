"""A new key's broadcast overtakes those that the old key left on the same folder, though all are connected.

In the control, the peers have the old key's broadcasts before the change. `--crash` uses `crash:1`.
"""

import signal
import sys

import nodes_rig as rig


async def scenario(g):
    await g.begin("abcd", "crash:1" if "--crash" in sys.argv else "byzantine:1")
    if not rig.CONTROL:
        g.cut("d", "abc*")
    old = [f"reading={n}" for n in range(20)] + ["breaker7=closed"]
    for text in old:
        await g.send("d", [text], "confirmed" if rig.CONTROL else "accepted")
    await g.stop("d", signal.SIGTERM)
    await g.certify(None, None, "--new-key", "d")
    await g.give_files()
    await rig.require("the change", lambda: g.all_up("abc"))
    g.mend()
    g.delays = {frozenset(("d", peer)): 0.05 for peer in "abc*"}
    await g.start("d")
    await g.send("d", ["breaker7=open"])
    logs = {name: await g.follow(name) for name in "abcd"}
    await rig.require("every delivery", lambda: all(len(log) > len(old) for log in logs.values()))
    places = {name: [e["text"] for e in log].index("breaker7=open") for name, log in logs.items()}
    print(f"of {len(old)} earlier broadcasts, so many came before the last:", places)
    return min(places.values()) < len(old)


rig.main(scenario)
