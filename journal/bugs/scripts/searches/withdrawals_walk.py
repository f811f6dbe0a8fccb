"""Withdraws each old build, amid kills and pauses, while audits and requests of every kind are open.

All must end. No answer may cite a build that was withdrawn before it was read, or drop an installed plan, and
no audit may leave a verdict out. The argument is a seed. With --control nothing is withdrawn or struck.
"""

import asyncio
import json
import random
import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[1] / "cluster"))

from cluster_rig import CONTROL, PROJECT, ask, ended, network, ok, run, upgraded

SAVED = json.loads((PROJECT / "testbed/data/networks/triangle-9.json").read_text())["plans"]
PLANS = {
    "network": network("triangle-9"),
    "faults": ["byzantine:1,crash:1"],
    "installed": [{"source": plan["source"], "ranks": plan["ranks"]} for plan in SAVED],
}
dice = random.Random(sys.argv[1])


def question():
    n = dice.randrange(7, 13)
    sized = {"n": n, "faults": ["byzantine:2"], "budget": dice.choice([5 * n - 4, 999])}
    timed = dice.choice([{}, {"seconds": 0}, {"seconds": 0.001}, {"seconds": 2}, {"seconds": 4}])
    preferred = dice.choice([{}, {}, {"prefer": "simplest"}, {"prefer": "fastest"}])
    return dice.choice([PLANS | timed, sized | preferred | (timed or {"seconds": 1})])


def flaws(job, withdrawn):
    if not ended(job):
        yield f"still open: {str(job)[:150]} {job.get('state')} {job.get('effort')}"
    elif "audited" in job:
        if job["audited"] != job["total"] or job["undecided"] or job["disputed"]:
            yield f"incomplete: {job}"
    else:
        answer, prices = job["answer"], {plan["origin"]: plan["price"] for plan in SAVED}
        proofs = [proof for one in answer["protocols"] for proof in one["proofs"]]
        for proof in proofs + [plan["proof"] for plan in job["plans"]]:
            if {proof["checker_build"], proof["rechecker_build"]} & withdrawn:
                yield "cites a withdrawn build"
        if any(not one["kept"] and one["price"] > 0.95 * prices[one["origin"]] for one in job["plans"]):
            yield "drops an installed plan"
        if any("unsafe" in line for line in job["warnings"]):
            yield "calls an installed plan unsafe"
        is_easy = job["question"].get("network") or (
            job["question"]["budget"] == 999 and job["question"]["seconds"] >= 1
        )
        if is_easy and answer["outcome"] != "found":
            yield f"{answer['outcome']}: {answer['reason']}"


async def main():
    async with upgraded(PLANS | {"seconds": 0}) as (c, _):
        fresh = json.dumps(await ask(c, "fresh", {"n": 19, "faults": ["crash:5"], "budget": 999}))
        old = [one["id"] for one in (await ok(c, "GET", "status"))["builds"] if one["id"] not in fresh]
        dice.shuffle(old)
        paths, withdrawn = [], set()
        for step in range(36):
            paths.append(f"requests/r{step}" if step % 6 != 5 else f"audits/a{step}")
            await ok(c, "PUT", paths[-1], question() if step % 6 != 5 else None)
            await asyncio.sleep(dice.random() * 0.7)
            if CONTROL:
                continue
            if step % 12 == 11 and old:
                await ok(c, "PUT", f"withdrawals/{old[-1]}")
                withdrawn.add(old.pop())
            if step % 12 == 11 or dice.random() < 0.1:
                victim = dice.choice([*c.workers, *[f"coordinator-{await c.active() + 1}"] * 3])
                stop, start = dice.choice([(c.kill, c.start), (c.pause, c.resume)])
                stop(victim), await asyncio.sleep(dice.random() * 2), start(victim)
        deadline = c.now() + 120
        for path in paths:
            await c.follow(path, max(1, deadline - c.now()))
        took = c.now() + 120 - deadline
        await asyncio.sleep(10)
        found = [(path, flaw) for path in paths for flaw in flaws(await ok(c, "GET", path), withdrawn)]
        found += [(name, "a traceback") for name in c.roles if "Traceback" in c.log(name)]
        return found, f"{len(paths)} jobs, {len(withdrawn)} withdrawals, {took:.0f} s to end: {found}"


run(main)
