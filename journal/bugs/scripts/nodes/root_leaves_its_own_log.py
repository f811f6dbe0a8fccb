"""Root runs a service's member once, by hand. It leaves a file that the service's user cannot open.

Run it as root. The control has no such run.
"""

import os
import signal

from nodes_rig import CONTROL, main

SERVICE = 65534


async def scenario(group):
    await group.begin("ab", "crash:1")
    await group.stop("a", signal.SIGTERM)
    for path in group.data("a"), *group.data("a").iterdir():
        os.chown(path, SERVICE, SERVICE)
    if not CONTROL:
        await group.start("a")
        await group.stop("a", signal.SIGTERM)
    foreign = [path.name for path in group.data("a").iterdir() if path.stat().st_uid != SERVICE]
    group.say("files that are now root's:", foreign)
    return foreign


main(scenario)
