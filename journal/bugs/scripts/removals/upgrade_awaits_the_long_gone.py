"""Keys are renewed on 0.6.0, whose command is `FIRST_RBF`. After the upgrade all wait for the old keys.

Arguments: the members, and those whose keys are renewed, by default `abc abc`. With `--rolling` they upgrade
one at a time. In the control the operator has closed before the upgrade.
"""

import asyncio
import os
import signal
import sys

from removals_rig import rig

MEMBERS, RENEWED = [word for word in sys.argv[1:] if not word.startswith("-")] or ("abc", "abc")


async def works(g, when):
    is_up = await rig.within(15, g.all_up)
    sent = {name: await g.send(name, [when], until=None) for name in MEMBERS}
    await rig.within(5, lambda: all(len(events) == 2 for events in sent.values()))
    for name, events in sent.items():
        health = await g.health(name)
        g.say(when, name, [e["event"] for e in events], health["members"], health["warnings"])
    return is_up and all(events and events[-1]["event"] == "confirmed" for events in sent.values())


async def restart(g):
    for names in MEMBERS if "--rolling" in sys.argv else [MEMBERS]:
        await asyncio.gather(*(g.stop(name, signal.SIGTERM) for name in names))
        await asyncio.gather(*map(g.start, names))


async def close(g):
    await g.certify(None, None, "--close")
    await g.give_files()


async def scenario(g):
    g.program = os.environ["FIRST_RBF"]
    await g.begin(MEMBERS, "crash:1")
    for name in RENEWED:
        await g.send(name, ["before"])
        await g.certify(None, None, "--new-key", name)
        await g.give_files(MEMBERS.replace(name, ""))
        await rig.require("the old key's stop", lambda name=name: g.processes[name].poll() == 3)
        await g.give_files(name)
        await g.start(name)
        await rig.require("all being up", g.all_up)
    if not await works(g, "before the upgrade"):
        raise rig.CannotRun("the old release does not work")
    if rig.CONTROL:
        await close(g)
        await rig.require("the closing", g.all_up)
    g.program = rig.RBF
    await restart(g)
    if await works(g, "upgraded"):
        return False
    for name in MEMBERS:
        await g.run("attest", f"{name}.socket")
    await works(g, "attested")
    await restart(g)
    await works(g, "restarted")
    return True


rig.main(scenario)
