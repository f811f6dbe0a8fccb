"""Well after b's new key, with all up, c dies. Then b's first alarm expires at a. Control: no new key."""

import asyncio
import time

from nodes_rig import CONTROL, main, require


async def scenario(group):
    await group.begin("abc", "crash:1")
    events = await group.follow("a")
    if not CONTROL:
        await group.certify(None, None, "--new-key", "b")
        await group.give_files("ac")
        await require("the old key's exit", lambda: not group.runs("b"))
        await group.give_files("b")
        await group.start("b")
        await require("all being up", group.all_up)
    await group.send("b", ["reading"])
    await asyncio.sleep(10)
    await group.stop("c")
    began = time.monotonic()
    await group.send("b", ["ALARM"], until=None, urgent=True, expires_in=3)
    await require("the alarm", lambda: len(events) == 2)
    group.say(f"{events[1]['event']} after {time.monotonic() - began:.1f} s")
    return events[1]["event"] != "delivery"


main(scenario)
