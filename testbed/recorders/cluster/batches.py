"""Records batches and single requests on networks with routes, cuts and signatures, while faults overlap.

Its networks come in families that differ in one detail, so a cluster that mixes them up gives wrong answers.
--control leaves the faults out, and --every N withdraws a build about that often. See README.md.
"""

import argparse
import asyncio
import itertools
import json
import re
import shutil
from urllib.parse import urlencode

from . import judge_batches, shapes
from .rig import Cluster, run
from .variety import toml
from .withdrawals import Troubles, settle

FAULTS = [
    ["byzantine:1"],
    ["crash:1"],
    ["crash:2"],
    ["crash:1,uniform"],
    ["outage:1@site"],
    ["crash:1,cut:1"],
    ["cut:1", "crash:0"],
    ["cut:2", "crash:1"],
    ["byzantine:1,cut:1"],
    ["byzantine:1", "outage:1@site"],
]
BAD = [
    {"n": 5, "faults": ["crash:1"]},
    {"n": 5, "faults": ["gremlins:1"], "budget": 9},
    {"network": "[sites", "faults": ["crash:1"]},
]


def family(rng):
    """Networks on a ring of sites: one, and others with other names, figures, routes or circuits."""
    sizes = [rng.choice([1, 2, 2, 3, 3]) for _ in range(rng.choice([3, 4, 4]))]
    sites = {site: [f"{site}{i}" for i in range(size)] for site, size in zip("abcd", sizes, strict=False)}
    ring, is_even = list(sites), rng.random() < 0.5

    def link(*between):
        price, delay = (10, 5) if is_even else (rng.choice([3, 10, 40]), rng.choice([2, 5, 30]))
        return {"between": list(between), "price": price, "delay": delay}

    def text(links, sites=sites):
        lines = ["lan = { price = 1, delay = 1 }", f"links = {toml(links)}", "[sites]"]
        return "\n".join([*lines, *(f"{site} = {toml(nodes)}" for site, nodes in sites.items()), ""])

    spans = [link(*pair) for pair in itertools.pairwise([*ring, ring[0]])]
    chords = [link("a", "c"), link("b", "d")] * (len(ring) == 4)
    routes = [chord | {"via": [site], "delay": 110} for chord, site in zip(chords, "bc", strict=False)]
    names = rng.sample(nodes := [node for some in sites.values() for node in some], len(nodes))
    shuffled = {site: [names[nodes.index(node)] for node in sites[site]] for site in reversed(sites)}
    return nodes, [
        text(spans + chords),
        text(spans + routes),
        text(spans + routes, shuffled),
        text(spans + chords, shuffled),
        text([one | {"circuits": 2} for one in spans[:2]] + spans[2:] + routes),
        text([spans[0] | {"price": 77}, *spans[1:], *chords]),
        text([spans[0] | {"delay": 77}, *spans[1:], *routes]),
    ]


class Load(shapes.Load):
    def __init__(self, c, args):
        super().__init__(c, args)
        self.families = [(*family(self.rng), self.rng.sample(FAULTS, 3)) for _ in range(args.designs)]
        self.most, self.asked, self.plans, self.batches = args.size, [], {}, []

    def question(self):
        rng, label = self.rng, {"label": f"q{next(self.count)}"}
        if rng.random() < 0.04:
            return rng.choice(BAD) | {"label": "bad"}
        if self.asked and rng.random() < 0.3:
            return rng.choice(self.asked[-30:]) | label
        if rng.random() > self.share:
            body = {"n": rng.randint(4, 9), "faults": rng.choice(FAULTS[:4]), "budget": rng.choice([3, 999])}
            return body | {"max_steps": None, "first": True} | label
        nodes, texts, faults = self.families[number := rng.randrange(len(self.families))]
        body = {"network": rng.choice(texts), "faults": rng.choice(faults)} | self.steering()
        body |= rng.choice([{}, {"signed": True}]) | rng.choice([{}, {}, {}, {"live": False}])
        if (plans := self.plans.get(number)) and rng.random() < 0.4:
            limit, cost = rng.choice(judge_batches.LIMITS)
            body = {"seconds": 0.3} | body | {limit: max(1, rng.choice(plans)[cost] + rng.choice([0, 0, -1]))}
        if plans and rng.random() < 0.2:
            body["installed"] = [{"source": one["source"], "ranks": one["ranks"]} for one in plans]
        if rng.random() < 0.3:
            body["origins"] = rng.sample(nodes, rng.choice([1, 2]))
        self.asked.append(body)
        return body | label

    def notice(self, request):
        for number, (_, texts, _) in enumerate(self.families if request and request.get("plans") else ()):
            if request["question"]["network"] in texts:
                self.plans[number] = request["plans"]

    async def single(self):
        while self.running:
            self.notice(await self.ask("requests", self.question()))
            await asyncio.sleep(0.5)

    async def read(self, path, patience=400):
        """Follows a batch's cursor from the start, at either coordinator."""
        after, until = "", self.c.now() + patience
        while self.c.now() < until:
            status, page = await self.c.call("GET", f"{path}?{urlencode({'after': after, 'wait': 2})}")
            if status == 200:
                for answer in page["answers"]:
                    self.notice(answer["request"])
                if page["closed"]:
                    return
                after = page["next"]
            await asyncio.sleep(self.rng.choice([0, 0, 0.5]) if status == 200 else 1)

    async def send(self, path, questions, first, who):
        """In parts, some of which are sent twice at once, or overlap the one before."""
        rng, end = self.rng, 0
        while end < len(questions):
            start, end = max(0, end - rng.choice([0, 0, 2])), min(len(questions), end + rng.randint(1, 8))
            part = {"questions": questions[start:end], "first": first + start, "more": len(questions) - end}
            calls = (self.c.call("PUT", path, part, who, 300) for _ in range(rng.choice([1, 1, 2])))
            if any(status != 200 for status, _ in await asyncio.gather(*calls)):
                return

    async def meddle(self, path, size, who):
        rng, call = self.rng, self.c.call
        await asyncio.sleep(rng.choice([0, 0.05, 1, 4]))
        match rng.randrange(8):
            case 0:
                await call("POST", f"{path}/cancel", who=who, patience=300)
            case 1 | 2:
                request = f"requests/{path.partition('/')[2]}.{rng.randrange(size)}"
                await call("POST", f"{request}/cancel", who=who, patience=300)
            case 3 if path in self.batches:
                await call("PUT", path, {"questions": [self.question() | {"label": "rival"}]}, who)

    async def batch(self):
        while self.running:
            rng, path = self.rng, f"batches/b{next(self.count)}"
            who, size = rng.choice(shapes.ENGINEERS), 0
            for _ in range(rng.choice([1, 1, 2])):
                questions = [self.question() for _ in range(rng.randint(1, self.most))]
                meddling = asyncio.ensure_future(self.meddle(path, size + len(questions), who))
                await self.send(path, questions, size, who)
                self.batches += [path] * (path not in self.batches)
                await asyncio.gather(self.read(path), self.read(path), meddling)
                size += len(questions)


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"seed": 1, "seconds": 240, "workers": 3, "clients": 3, "size": 20, "designs": 4, "every": 0}
    for name, default in (defaults | {"networks": 0.9, "folder": ""}).items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--control", action="store_true")
    args = parser.parse_args()
    async with Cluster(args.workers, args.folder or None) as c:
        c.record = (c.folder / "record.jsonl").open("w", buffering=1)
        await asyncio.gather(*map(c.enrol, shapes.ENGINEERS))
        await c.up()
        t = Troubles(c, load := Load(c, args), args)
        faults = () if args.control else (t.ledger, t.coordinators, t.workers, load.strike_children)
        loops = *[load.batch] * args.clients, load.single, t.withdrawals, *faults
        everyone = asyncio.gather(*(loop() for loop in loops))
        await asyncio.wait([everyone], timeout=args.seconds)
        load.running = False
        await everyone
        await settle(c, 300)
        c.phase = "final"
        for path in load.batches:
            await load.read(path, 20)
        for path in *load.paths, "alarms", "status":
            await c.call("GET", path)
        lines = [(name, line[:3000]) for name in c.roles for line in c.log(name).splitlines()]
        c.note("end", errors=[one for one in lines if not re.search('"(info|warning)"', one[1])])
        c.kill(*c.roles)
        shutil.rmtree(c.folder / "builds", ignore_errors=True)
        return judge_batches.judge(map(json.loads, (c.folder / "record.jsonl").read_text().splitlines()))


if __name__ == "__main__":
    run(main)
