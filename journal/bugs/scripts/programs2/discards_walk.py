"""Members are given a certificate whose epoch cannot begin. It is discarded, and they get later files.

Give the name of a case. It fails unless all end `up` with every broadcast, once and in order.
"""

import asyncio
import signal
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "nodes"))
import nodes_rig as rig

CASES = {  # the discarded members, its options, those of them that start, and the members in the end
    "absent": ("abcdef", [], "", "abc"),
    "started": ("abcdef", [], "d", "abc"),
    "other": ("abcdef", [], "d", "abcx"),
    "again": ("abcdef", [], "d", "abcd"),
    "removed": ("abde", [], "", "abc"),
    "rekeyed": ("abcde", ["--new-key=c"], "", "abc"),
    "closing": ("abcdef", ["--close"], "", "abc"),
    "limited": ("abcdef", ["--listener=a"], "", "abc"),
}


async def scenario(g):
    mistaken, options, started, members = CASES[sys.argv[1]]
    await g.begin("abc", "crash:1")
    await g.begin("abc", "crash:1")
    sent = {name: [] for name in "abc"}

    async def send(word, until):
        for name in "abc":
            sent[name].append(f"{name} {word}")
            await g.send(name, sent[name][-1:], until=until, seconds=30)

    await send("before", "confirmed")
    keys = (g.folder / "c.keys").read_bytes()
    await g.certify(mistaken, "crash:1", *options)
    await g.give_files("a" + started)
    await asyncio.gather(*map(g.start, started))
    await asyncio.sleep(6)
    await send("between", "accepted")
    await asyncio.sleep(3)
    g.say("given:", [(await g.health(name))["epoch"] for name in "abc"])
    for name in started:
        await g.stop(name)
        g.data(name).rename(g.folder / f"left-{name}")
        g.used.discard(name)
    (g.folder / "epoch-3").rename(g.folder / "discarded")
    g.epoch, g.members = 2, list("abc")
    await g.certify(members, "crash:1", "--discard")
    await g.give_files([name for name in members if name not in "abc"] or ["nobody"])
    await g.certify()
    for name in members:
        await g.stop(name, signal.SIGTERM)
        await g.give_files(name)
        (g.folder / "c.keys").write_bytes(keys)
        await g.start(name)
    is_up = await rig.within(45, g.all_up)
    for name in members:
        g.say(name, await g.health(name) or g.log(name)[-1500:])
    if not is_up:
        return True
    await send("after", "confirmed")
    logs = {name: await g.follow(name) for name in members}
    await asyncio.sleep(4)
    got = [{o: [e["text"] for e in log if e.get("origin") == o] for o in "abc"} for log in logs.values()]
    return any(each != sent for each in got)


rig.main(scenario)
