"""The basic load: requests by group size, checks, audits, reads, and writes that need no worker."""

import asyncio
import itertools
import random
from base64 import b85encode

from . import judge_sizes
from .rig import BRACHA

ENGINEERS = [f"eng{i}" for i in range(6)]
FAMILIES = [
    ["byzantine:2"],
    ["crash:3"],
    ["byzantine:1"],
    ["crash:1"],
    ["crash:2"],
    ["crash:3,uniform"],
    ["crash:2,uniform"],
    ["byzantine:1,crash:1"],
    ["byzantine:2", "crash:3,uniform"],
    ["crash:2", "byzantine:1"],
    ["byzantine:1", "crash:2"],
    ["byzantine:1", "crash:1,uniform"],
    ["crash:1,uniform"],
    ["byzantine:1,crash:1,uniform"],
    ["byzantine:3"],
]
NEEDLE = (
    BRACHA.replace("bracha\n", "needle\nrole a = n-3\nrole y = 1\nrole z = remaining\n").replace(
        "ECHO to all", "ECHO to next n-1 of all"
    )
    + "at y on READY from 2*f of all and X from origin and X from z and ECHO from (n+f)/2+1 of all: deliver\n"
)
SHARDED = {
    "right": {"source": BRACHA, "n": 12, "fault": "byzantine:2", "reduce": "order", "shards": 3},
    "wrong": {"source": NEEDLE, "n": 10, "fault": "byzantine:2", "reduce": "order", "shards": 3},
}
CANARY = {"source": BRACHA, "n": 11, "fault": "byzantine:2", "reduce": "order"}


class Load:
    def __init__(self, c, args):
        self.c, self.rng, self.running = c, random.Random(args.seed), True
        self.pace, self.most_open, self.skew = args.pace, args.open, 0.4 if args.odd else 1
        self.paths, self.keys, self.count, self.tasks = [], {}, itertools.count(), []
        shapes = [(n, faults) for faults in FAMILIES for n in range(4, 17)]
        if args.odd:  # More families than a coordinator remembers, and sizes from 1 to 32.
            models = [f"crash:{f}{u}" for f in range(1, 6) for u in ("", ",uniform")] + [
                "byzantine:1",
                "byzantine:2",
            ]
            families = [list(some) for count in (1, 2, 3) for some in itertools.combinations(models, count)]
            shapes = [
                (n, faults)
                for faults in self.rng.sample(families, 100) + FAMILIES
                for n in (*self.rng.sample(range(1, 15), 5), self.rng.randint(15, 32))
            ]
        self.rng.shuffle(shapes)
        self.shapes = [(7, ["byzantine:2"]), (10, ["crash:3"]), (13, ["byzantine:2"]), *shapes]

    def numbers(self):
        return itertools.takewhile(lambda _: self.running, self.count)

    async def submit(self, path, body, who="operator", cancel=None):
        status, reply = await self.c.call("PUT", path, body, who)
        if status != 200:
            return None
        self.paths.append(path)
        if cancel is not None:
            await asyncio.sleep(cancel)
            await self.c.call(
                "POST", f"{path}/cancel", who=self.rng.choice([who, who, "operator", "stranger"])
            )
        self.notice(reply := await self.c.follow(path, 600) or {})
        return reply

    def notice(self, reply):
        keys = [proof["key"] for found in judge_sizes.shown_in(reply) for proof in found["proofs"]]
        for key in keys + reply.get("failures", []) + [(reply.get("verdict") or {}).get("key")]:
            key and self.keys.setdefault(key, False)

    def question(self):
        rng = self.rng
        n, faults = rng.choices(self.shapes, [(rank + 1) ** -self.skew for rank in range(len(self.shapes))])[
            0
        ]
        steps = rng.choice([None] * 6 + [1, 2, 3, 4])
        least = judge_sizes.fewest(n, faults, steps) or 30
        budget = max(
            0, rng.choice([least - 1, least, least * 5 // 4, least * 3 // 2, 2 * least, 3 * least, 999, 999])
        )
        options = rng.choice(
            [
                {},
                {},
                {},
                {"first": True},
                {"first": True},
                {"seconds": 0},
                {"seconds": rng.choice([0.5, 1, 3])},
                {"first": True, "seconds": 2},
            ]
        )
        return {
            "n": n,
            "faults": faults,
            "budget": budget,
            "max_steps": steps,
            "label": f"l{rng.randrange(9)}",
        } | options

    async def requests(self):
        for number in self.numbers():
            rng, path, body, who = (
                self.rng,
                f"requests/r{number}",
                self.question(),
                self.rng.choice(ENGINEERS),
            )
            calls = [self.submit(path, body, who, rng.random() * 2 if rng.random() < 0.1 else None)]
            calls += [self.submit(path, body, who)] if rng.random() < 0.1 else []
            calls += (
                [self.submit(path, self.question(), rng.choice(ENGINEERS))] if rng.random() < 0.05 else []
            )
            self.tasks.append(asyncio.gather(*calls))
            await asyncio.sleep(rng.expovariate(self.pace))
            while sum(not task.done() for task in self.tasks) > self.most_open and self.running:
                await asyncio.sleep(0.2)

    async def checks(self):
        for number in self.numbers():
            rng, source = self.rng, BRACHA
            for count in "(n+f)/2+1 of", " f+1 of", "2*f+1 of":
                source = source.replace(count, count[:-3] + rng.choice(["", "", "", "+1", "-1"]) + " of")
            fault = rng.choice(
                ["byzantine:1", "byzantine:2", "crash:2", "byzantine:1,crash:1", "crash:2,uniform"]
            )
            body = {
                "source": source.replace("ECHO", rng.choice(["ECHO", "E"])),
                "n": rng.randint(5, 10),
                "fault": fault,
            }
            calls = [
                self.submit(f"checks/small-{number}", body, "eng0", 0.01 if rng.random() < 0.1 else None)
            ]
            calls += (
                [self.submit(f"checks/small-{number}", body | {"n": 4}, "eng0")] if rng.random() < 0.1 else []
            )
            await asyncio.gather(*calls, asyncio.sleep(0.7))

    async def sharded(self):
        for number in self.numbers():
            kind = self.rng.choice(list(SHARDED))
            await asyncio.gather(
                self.submit(f"checks/{kind}-{number}", SHARDED[kind], "eng1"), asyncio.sleep(12)
            )

    async def audits(self):
        for number in self.numbers():
            await asyncio.gather(self.submit(f"audits/a{number}", None), asyncio.sleep(45))

    async def ballast(self):
        """Large commands push the log's start out, so that a replica which is far behind needs a snapshot."""
        for number in range(140):
            body = {
                "source": f"{BRACHA}#{b85encode(self.rng.randbytes(200_000)).decode()}",
                "n": 4,
                "fault": "byzantine:1",
            }
            await self.c.once("PUT", f"checks/ballast-{number}", body, recorded=False)
            await self.c.once("POST", f"checks/ballast-{number}/cancel", recorded=False)

    async def probes(self, via):
        """Writes that need no worker, so that every fault meets a fresh acknowledgement."""
        for number in self.numbers():
            path, body = f"requests/probe-{number}", {"n": 9, "faults": ["crash:1"], "budget": number % 8}
            if (await self.c.once("PUT", path, body, via=via, timeout=2))[0] == 200:
                self.paths.append(path)
                await self.c.once("GET", path, via=1 - via, timeout=0.5)
            await asyncio.sleep(0.1)

    async def atlas(self, patience=3):
        sent, cells, after = self.c.now(), [], ""
        while (page := await self.c.call("GET", f"atlas{after}", patience=patience, recorded=False))[
            0
        ] == 200:
            cells += page[1]["cells"]
            if not page[1]["next"]:
                return self.c.note("atlas", sent=sent, cells=cells)
            after = "?after=" + page[1]["next"].replace("+", "%2B")

    async def reads(self):
        for turn in itertools.takewhile(lambda _: self.running, itertools.count()):
            rng, once = self.rng, self.c.once
            await once("GET", "status", via=turn % 2, timeout=3)
            for key in [key for key, seen in self.keys.items() if not seen][:10]:
                self.keys[key] = (await once("GET", f"keys/{key}", via=turn % 2, timeout=2))[0] == 200
            for path in rng.sample(self.paths, min(4, len(self.paths))):
                await once("GET", path, via=turn % 2, timeout=2)
            query = rng.choice(
                [
                    "limit=8",
                    "limit=8&open=true",
                    f"limit=5&engineer={rng.choice(ENGINEERS)}",
                    "limit=3&outcome=found&n=7",
                    "limit=3&text=l3",
                ]
            )
            await once("GET", f"requests?{query}", via=turn % 2, timeout=2)
            if turn % 7 == 0:
                await self.atlas()
            await asyncio.sleep(0.3)

    async def read_back(self):
        for path in dict.fromkeys(self.paths):
            self.notice((await self.c.call("GET", path, patience=20))[1] or {})
        for key in self.keys:
            await self.c.call("GET", f"keys/{key}", patience=20)
        before = ""
        while (page := await self.c.call("GET", f"requests?limit=500{before}", timeout=30))[
            0
        ] == 200 and page[1]:
            before = f"&before={page[1][-1]['id']}"
        await self.atlas(20)
        for path in "alarms", "status":
            await self.c.call("GET", path)
