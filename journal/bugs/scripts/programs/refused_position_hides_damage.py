"""A start with `--after` sets a damaged folder aside, and no run says so. The control gives no position."""

import asyncio
import signal
import subprocess

from programs_rig import rig


async def scenario(g):
    await g.begin("abc", "crash:1")
    events = await g.follow("a")
    await g.send("b", ["breaker7=open"])
    await rig.require("the delivery", lambda: events)
    await g.stop("a", signal.SIGTERM)
    with (g.data("a") / "history.db").open("r+b") as file:
        file.write(bytes(4096))
    if not rig.CONTROL:
        words = f"node a.bundle a.json --keys a.keys --data {g.data('a')} --after {events[0]['position']}"
        with (g.folder / "a.log").open("a") as log:
            command = [rig.RBF, *words.split(), "--listen", f"127.0.0.1:{g.port('a')}"]
            await asyncio.to_thread(subprocess.run, command, cwd=g.folder, input=b"", stderr=log, timeout=60)
    await g.start("a")
    await rig.require("all being up", g.all_up)
    aside = [each.name for each in g.data("a").glob("damaged-*")]
    print(g.log("a"), "set aside:", aside, "alarms:", (await g.health("a"))["alarms"])
    return aside and "damaged" not in g.log("a")


rig.main(scenario)
