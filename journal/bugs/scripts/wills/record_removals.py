"""Plain changes of members, each followed by sends, a restart of all, a lost folder and a close.

Give the name of a case. It fails if a step waits for good, or a member lacks what a running one accepted.
In "pair-dead" and "three-dead-f2", confirming waits for the close, as documented.
In the control nobody is dead, and at most one key is renewed.
"""

import asyncio
import shutil
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "groups"))
from groups_rig import main, rig

SITES, SITE_LINKS = "a1 a2 b1 b2 c1 c2 c3", "a-b a1-c1 b1-c3"
RING = "a-b b-c c-d d-e e-f f-g g-a"
CASES = {  # members, links, fault; removed, renewed, dead; the links afterwards
    "pair-renew": ("a b", "all", "crash:1", "", "b", "", "all"),
    "pair-dead": ("a b", "all", "crash:1", "", "b", "b", "all"),
    "three-dead": ("a b c", "all", "crash:1", "", "c", "c", "all"),
    "three-dead-f2": ("a b c", "all", "crash:2", "", "c", "c", "all"),
    "three-to-pair": ("a b c", "all", "crash:1", "c", "", "c", "all"),
    "four-dead": ("a b c d", "all", "byzantine:1", "", "d", "d", "all"),
    "seven-dead": ("a b c d e f g", "all", "byzantine:2", "", "f g", "g", "all"),
    "site-to-all": (SITES, SITE_LINKS, "crash:1", "c1 c2 c3", "", "", "all"),
    "site-dead-gate": (SITES, SITE_LINKS, "crash:1", "c1 c2 c3", "", "c1", "a-b"),
    "site-renew": (SITES, SITE_LINKS, "crash:1", "", "c1 c2 c3", "", SITE_LINKS),
    "site-gates": (SITES, SITE_LINKS, "crash:1", "c1 c3", "c2", "", "a-b a1-c2 b1-c2"),
    "arc": ("a b c d e f g", RING, "crash:1", "d e f g", "", "", "a-b b-c c-a"),
    "arc-dead": ("a b c d e f g", RING, "crash:1", "d e f g", "", "d", "a-b b-c c-a"),
    "arc-replace": ("a b c d e f g", RING, "crash:1", "f g", "e", "e", "a-b b-c c-d d-e e-a"),
    "ring-renew": ("a b c d e f g", RING, "crash:1", "f g", "e", "", "a-b b-c c-d d-e e-a"),
    "ring-dead": ("a b c d e f g", RING, "crash:1", "", "d", "d", RING),
    "five-renew-two": ("a b c d e", "all", "crash:1", "", "d e", "", "all"),
    "four-dead-f2": ("a b c d", "all", "crash:2", "", "d", "d", "all"),
    "five-two-dead": ("a b c d e", "all", "crash:2", "", "d e", "d e", "all"),
}


async def scenario(g):
    members, g.links, fault, removed, renewed, dead, links = CASES[sys.argv[1]]
    members, removed, renewed, dead = (each.split() for each in (members, removed, renewed, dead))
    if rig.CONTROL:
        renewed, dead = renewed[:1], []
    failed, sent = [], []

    async def step(what, holds, seconds=30):
        if not (is_done := await rig.within(seconds, holds)):
            failed.append(what)
            await g.show()
        g.say(what, "ok" if is_done else "FAILED")

    async def check(what):
        await step(f"{what}: up", g.all_up)
        answers = [await g.send(name, [f"{what} {name}"], until=None) for name in g.members]
        sent.extend(f"{what} {name}" for name in g.members)
        await step(
            f"{what}: confirmed", lambda: all(any(e["event"] == "confirmed" for e in a) for a in answers), 20
        )

    await g.begin(members, fault)
    await check("start")
    for name in dead:
        await g.stop(name)
        shutil.rmtree(g.data(name))
    staying = [name for name in members if name not in removed]
    await g.certify(staying, None, *(f"--new-key={name}" for name in renewed), links=links)
    leavers = [name for name in removed + renewed if name not in dead]
    for name in leavers:
        g.cut(name, members)
        await g.send(name, [f"last {name}"], until="accepted")
        sent.append(f"last {name}")
    await g.give_files(staying[:1])
    await asyncio.sleep(3)
    g.mend()

    async def leave(name):
        await step(f"{name}'s stop", lambda: not g.runs(name), 150)
        if name in renewed:
            await g.stop(name)
            await g.give_files([name])
            await g.start(name)

    await asyncio.gather(*map(leave, removed + renewed))
    await g.give_files()
    await check("change")
    await asyncio.gather(*map(g.stop, g.members))
    await asyncio.gather(*map(g.start, g.members))
    await check("restart")
    await g.stop(staying[0])
    shutil.rmtree(g.data(staying[0]))
    await g.start(staying[0])
    await check("lost folder")
    await g.certify(None, None, "--close")
    await g.give_files()
    await check("close")
    logs = {name: await g.follow(name) for name in g.members}
    await asyncio.sleep(3)
    lacking = {name: set(sent) - {event.get("text") for event in log} for name, log in logs.items()}
    print("failed:", failed, "lacking:", lacking)
    return failed or any(lacking.values())


main(scenario)
