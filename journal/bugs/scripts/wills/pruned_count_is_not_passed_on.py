"""All prune on 0.5.0 (`OLD_RBF`), and are upgraded. Then each in turn loses its folder, and is `up` again.

The last, c, gets no `missed`. In the control only c loses its folder.
"""

import asyncio
import shutil

from upgrade_counts_pruned_twice import LINES, count, rig, upgrade


async def scenario(g):
    await upgrade(g, len(LINES), prunes=True)
    for name in "c" if rig.CONTROL else "abc":
        await asyncio.sleep(15)
        await g.stop(name)
        shutil.rmtree(g.data(name))
        await g.start(name)
        await rig.require("all being up again", g.all_up)
    return await count(g, "c") < len(LINES)


rig.main(scenario)
