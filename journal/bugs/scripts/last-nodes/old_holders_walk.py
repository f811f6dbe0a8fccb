"""Four of 0.5.0 (`OLD_RBF`) under byzantine:1 are upgraded and replaced, while links come and go.

Give a seed. It fails if a removed member runs on, or a member lacks the old history at the end.
"""

import asyncio
import random
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "removals"))
from removals_rig import rig, upgraded

dice = random.Random(sys.argv[1])
LINES = [f"old {at} ".ljust(2000, "x") for at in range(600)]


async def strike(g):
    while True:
        if not (names := [name for name in g.processes if g.runs(name)]):
            return
        name = dice.choice(names)
        g.cut(name, [other for other in [*names, "*"] if dice.random() < 0.8], dice.choice(["reset", "hold"]))
        await asyncio.sleep(dice.choice([0.1, 0.3, 1, 3]))
        if dice.random() < 0.6:
            g.mend()


async def scenario(g):
    await upgraded(g, "abcd", "byzantine:1", LINES)
    await g.send("a", ["later"])
    spare, dead = iter("mnopqr"), dice.choice(["", "a", "d"])
    await g.stop(dead)  # it stands for a liar that is silent
    for _ in range(2):
        old = [name for name in g.members if name in "abcd" and name != dead]
        leavers = dice.sample(old, min(len(old), dice.choice([1, 2, 2])))
        for leaver in leavers:  # one in each certificate, but the members get both at once
            await g.certify([next(spare) if name == leaver else name for name in g.members])
        g.say("removed", leavers, "dead", dead)
        g.delays = {frozenset((one, other)): 0.02 for one in "abcd" for other in "mnopqr"}
        striking = asyncio.create_task(strike(g))
        await g.give_files()
        new = [name for name in g.members if name not in g.used]
        await asyncio.gather(*map(g.start, new))
        await asyncio.sleep(dice.uniform(0, 3))
        if dice.random() < 0.5:
            await g.stop(new[0])
            await g.start(new[0])
        await asyncio.sleep(8)
        striking.cancel()
        g.mend()
        alive = [name for name in g.members if name != dead]
        has_left = await rig.within(90, lambda: not any(map(g.runs, leavers)))  # noqa: B023
        is_up = await rig.within(60, lambda: g.all_up(alive))  # noqa: B023
        logs = [await g.follow(name) for name in alive]
        wanted = sorted([line[:60] for line in LINES] + ["later"])
        has_all = await rig.within(
            40,
            lambda: all(sorted(e.get("text", "") for e in log) == wanted for log in logs),  # noqa: B023
        )
        g.say(has_left, is_up, has_all, [(len(log), log and log[-1].get("text")) for log in logs])
        if not (has_left and is_up and has_all):
            g.say([await g.health(name) for name in [*alive, *leavers]])
            return True
    return False


rig.main(scenario)
