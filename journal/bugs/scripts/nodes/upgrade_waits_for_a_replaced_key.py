"""Under 0.6.0, a's key is replaced in good order. The group is then upgraded. Each member must confirm.

`EARLIER` names the command of 0.6.0, and `MEMBERS` and `FAULT` the group. With `remove`, a leaves instead.
With `wipe`, b loses its folder after the upgrade. In the control, this release runs from the start.
"""

import asyncio
import os
import shutil
import signal
import sys

from nodes_rig import CONTROL, RBF, main, require, within


async def scenario(group):
    async def all_confirm():
        answers = [await group.send(name, ["setting"], until=None) for name in group.members]
        return await within(25, lambda: all(any(e["event"] == "confirmed" for e in its) for its in answers))

    group.program = RBF if CONTROL else os.environ["EARLIER"]
    await group.begin(os.environ.get("MEMBERS", "abc"), os.environ.get("FAULT", "crash:1"))
    await all_confirm()
    others, leaves = group.members[1:], "remove" in sys.argv
    await (group.certify(others) if leaves else group.certify(None, None, "--new-key", "a"))
    await group.give_files(others)
    await require("the old key's exit", lambda: not group.runs("a"))
    if not leaves:
        await group.give_files("a")
        await group.start("a")
    await require("all being up", group.all_up)
    await all_confirm()
    await asyncio.gather(*(group.stop(name, signal.SIGTERM) for name in group.members))
    group.program = RBF
    await asyncio.gather(*(group.start(name) for name in group.members))
    group.say("all confirm after the upgrade:", is_well := await all_confirm())
    if is_well and "wipe" in sys.argv:
        await group.stop("b")
        shutil.rmtree(group.data("b"))
        await group.start("b")
        group.say("and after b's loss:", is_well := await all_confirm())
    for name in group.members:
        group.say(name, (await group.health(name))["warnings"])
    return not is_well


main(scenario)
