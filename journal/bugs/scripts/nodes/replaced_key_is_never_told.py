"""A member that only takes connections, and was down when its key was replaced, never hands over or stops.

In the control it keeps running.
"""

import signal

import nodes_rig as rig


async def scenario(g):
    g.routes = {("d", peer): "nobody" for peer in "abc"}
    await g.begin("abcd", "byzantine:1")
    if not rig.CONTROL:
        await g.stop("d", signal.SIGTERM)
    await g.certify(None, None, "--new-key", "d")
    await g.give_files("abc")
    await rig.require("the change", lambda: g.all_up("abc"))
    if not rig.CONTROL:
        await g.start("d")
    return not await rig.within(60, lambda: g.processes["d"].poll() == 3)


rig.main(scenario)
