"""Records a cluster through withdrawals, cancelled tasks and several kinds of fault at once.

Each withdrawal needs workers of a new build. They run a copy of the package with one comment added.
The coordinators are upgraded with them half of the time.
--control leaves the faults out, and --every 0 the withdrawals. See README.md.
"""

import argparse
import asyncio
import contextlib
import random
import shutil
import signal

from . import judge_withdrawals
from .__main__ import learner_at_rest
from .faults import Faults
from .load import ENGINEERS
from .rig import COORDINATORS, REPLICAS, Cluster, run
from .variety import PROJECT, Load

MARKED = {"check": "language/tariff.py", "recheck": "recheck/decide.py"}
FAMILIES = ["byzantine:1"], ["crash:2,uniform"], ["byzantine:1,crash:1"], ["crash:2", "byzantine:1"]


class Troubles:
    """Loops that run side by side, so that their faults overlap."""

    def __init__(self, c, load, args):
        self.c, self.load, self.args = c, load, args
        self.rng, self.disks = random.Random(f"troubles {args.seed}"), Faults(c, load, args.seed)

    async def rest(self, *choices):
        await asyncio.sleep(self.rng.choice(choices) * self.rng.uniform(0.7, 1.3))

    async def strike(self, names, kinds):
        c, kind = self.c, self.rng.choice(kinds)
        seconds = self.rng.choice([0.4, 1.2, 3, 6, 12])
        c.note("fault", what=kind, names=names, seconds=seconds)
        if kind == "pause":
            c.pause(*names), await asyncio.sleep(seconds), c.resume(*names)
        elif kind == "slow":
            until, stop = c.now() + 2 * seconds, self.rng.choice([0.05, 0.3, 0.8])
            while c.now() < until:
                c.signal(names, signal.SIGSTOP), await asyncio.sleep(stop)
                c.signal(names, signal.SIGCONT), await asyncio.sleep(0.03)
        elif kind == "cut":
            others = self.rng.choice([c.roles, REPLICAS, COORDINATORS])
            ways = c.cut(names, others, self.rng.choice(["hold", "refuse"]), self.rng.random() < 0.3)
            await asyncio.sleep(seconds), c.heal(ways)
        else:
            if kind == "old":
                await self.disks.copy(*names), await asyncio.sleep(seconds)
            c.kill(*names)
            {"old": self.disks.roll_back, "empty": self.disks.wipe}.get(kind, lambda *_: None)(*names)
            await self.rest(0, 1, 3), c.start(*names)

    async def ledger(self):
        while self.load.running:
            await self.rest(8, 20)
            leader = await self.c.recovered() or REPLICAS[0]
            await self.strike(sorted({leader, self.rng.choice(REPLICAS)}), ["kill", "pause", "cut", "empty"])

    async def coordinators(self):
        while self.load.running:
            await self.rest(3, 8, 15)
            names = self.rng.sample(COORDINATORS, self.rng.choice([1, 1, 1, 2]))
            await self.strike(names, ["kill", "kill", "pause", "cut", "slow"])

    async def workers(self):
        while self.load.running:
            await self.rest(3, 10)
            names = self.rng.sample(self.c.workers, self.rng.choice([1, 1, 2, len(self.c.workers)]))
            await self.strike(names, ["kill", "pause", "cut", "slow", "slow"])

    async def learner(self):
        while self.load.running:
            await self.rest(2, 6)
            await self.strike(["learner"], ["kill"] * 5 + ["pause", "cut", "slow", "old"])

    async def withdrawals(self):
        c, package = self.c, PROJECT / "src/rbfoundry"
        for number in range(int(self.args.seconds * 0.85 / self.args.every) if self.args.every else 0):
            await self.rest(self.args.every * 0.9)
            kinds = self.rng.choice([["check"], ["recheck"], ["check", "recheck"]])
            package = shutil.copytree(package, c.folder / f"builds/{number}/rbfoundry")
            for kind in kinds:
                with open(package / MARKED[kind], "a") as file:
                    file.write(f"# build {number}\n")
            while not (builds := ((await c.call("GET", "status"))[1] or {}).get("builds")):
                await asyncio.sleep(0.5)
            old = [one["id"] for one in builds if one["id"].split("-")[0] in kinds and not one["withdrawn"]]
            upgraded = [*c.workers, *COORDINATORS * self.rng.randrange(2)]
            for step in self.rng.sample(steps := [*upgraded, *old], len(steps)):
                if step in old:
                    for method in "GET", "PUT", "PUT":
                        await c.call(method, f"withdrawals/{step}", patience=200)
                else:
                    c.extra_env[step] = {"PYTHONPATH": str(package.parent)}
                    c.kill(step), c.start(step)
                await self.rest(0, 1, 2)

    async def cancels(self):
        while self.load.running:
            tasks = ((await self.c.call("GET", "status"))[1] or {}).get("tasks", [])
            await self.rest(0, 0, 1)
            if tasks := [one for one in tasks if one["kind"] in self.args.cancel.split(",")]:
                await self.c.call("POST", f"tasks/{self.rng.choice(tasks)['id']}/cancel")
            await self.rest(6)


async def settle(c, patience):
    """Waits for the proofs and live runs that are redone."""
    until, calm = c.now() + patience, 0
    while calm < 6 and c.now() < until:
        status = (await c.call("GET", "status"))[1]
        is_busy = any(one["kind"] in ("repeated-proof", "live-run", "check") for one in status["tasks"])
        calm = 0 if is_busy else calm + 1
        await asyncio.sleep(1)
    c.note("settled", well=calm == 6)


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"seed": 1, "seconds": 300, "every": 70, "workers": 3, "pace": 0.8, "open": 8, "drain": 300}
    defaults |= {"networks": 0.5, "designs": 3, "folder": "", "cancel": "atlas,audit,request,check"}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--control", action="store_true")
    args = parser.parse_args(namespace=argparse.Namespace(odd=False))
    async with Cluster(args.workers, args.folder or None) as c:
        c.record = (c.folder / "record.jsonl").open("w", buffering=1)
        c.options = dict.fromkeys(("worker", "learner"), ("--policy", "tuned"))
        await asyncio.gather(*map(c.enrol, [*ENGINEERS, "stranger"]))
        await c.up()
        t = Troubles(c, load := Load(c, args), args)
        load.shapes = t.rng.sample([(n, faults) for faults in FAMILIES for n in range(6, 12)], 24)
        loops = load.requests, load.checks, load.audits, load.reads, t.cancels
        clients = asyncio.gather(*(loop() for loop in loops))
        loops = () if args.control else (t.ledger, t.coordinators, t.workers, t.learner)
        faults = asyncio.gather(*(loop() for loop in loops))
        await asyncio.gather(t.withdrawals(), asyncio.sleep(args.seconds))
        load.running = False
        await faults
        c.phase = "drain"
        await asyncio.wait([everyone := asyncio.gather(clients, *load.tasks)], timeout=args.drain)
        await settle(c, args.drain)
        c.phase = "final"
        await load.read_back()
        everyone.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await everyone
        c.kill(*c.workers), await asyncio.sleep(1.5)
        survivor = await learner_at_rest(c)
        learning = (await c.call("GET", "status"))[1]["learner"]["learning"]
        c.kill("learner"), t.disks.wipe("learner"), await asyncio.sleep(1.5), c.start("learner")
        c.note("learner", survivor=survivor, fresh=await learner_at_rest(c), learning=learning)
        c.kill(*c.roles)
        lines = [(name, line[:3000]) for name in c.roles for line in c.log(name).splitlines()]
        c.note("end", errors=[one for one in lines if '"info"' not in one[1] and '"warning"' not in one[1]])
        shutil.rmtree(c.folder / "builds", ignore_errors=True)
        return await asyncio.to_thread(judge_withdrawals.judge, c.folder / "record.jsonl")


if __name__ == "__main__":
    run(main)
