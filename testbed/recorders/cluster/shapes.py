"""Records requests on sparse networks with overlapping domains, mutated checks, and every console page.

Faults overlap, and also strike a role's child processes alone. --control leaves them out. See README.md.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import os
import random
import re
import resource
import signal
from functools import partial
from pathlib import Path

from . import judge_shapes
from .rig import COORDINATORS, REPLICAS, Cluster, run
from .variety import ANSWERS, toml
from .withdrawals import Troubles

ENGINEERS = "ann", "bob", "cy"
NAMES = [
    "n1",
    "N1",
    "n0",
    "1",
    "01",
    "1.",
    "x.y",
    "x-",
    "all",
    "origin",
    "n",
    "u",
    "sa",
    "live",
    "z" * 64,
    "0_",
]


def design(rng):
    """Fault models, and three networks of the same nodes and placements."""
    sizes = [rng.choice([1, 1, 2, 2, 3]) for _ in range(rng.randint(2, 5))][: rng.choice([3, 5, 5])]
    names = iter(rng.sample(NAMES, len(NAMES)))
    sites = {site: [next(names) for _ in range(size)] for site, size in zip("abcde", sizes, strict=False)}
    nodes = [node for site in sites.values() for node in site]
    domains = {
        name: [rng.sample(nodes, rng.choice([1, 1, 2])) for _ in range(rng.randint(1, 3))] for name in "uv"
    }

    def model():
        kinds = rng.sample(["byzantine", "crash", "outage"], rng.choice([1, 1, 2]))
        terms = [f"{kind}:1{rng.choice(['@u', '@v', '@u', '@v', '@site', ''])}" for kind in kinds]
        return ",".join(terms + ["uniform"] * (kinds != ["byzantine"] and rng.random() < 0.3))

    pairs = [pair for two in itertools.combinations(sites.values(), 2) for pair in itertools.product(*two)]
    share = rng.choice([0.4, 0.6, 0.8, 1])
    pairs = [pair for pair in pairs if rng.random() < share]

    def text(pairs, most):
        links = [
            {"between": list(pair), "price": rng.randint(1, most), "delay": rng.choice([1, 2, most])}
            for pair in pairs
        ]
        lines = [f"lan = {toml({'price': rng.choice([1, 1, 50]), 'delay': 1})}", f"links = {toml(links)}"]
        lines += ["[sites]", *(f"{site} = {toml(sites[site])}" for site in sites), "[domains]"]
        return "\n".join([*lines, *(f"{name} = {toml(units)}" for name, units in domains.items()), ""])

    faults = [model() for _ in range(rng.choice([1, 1, 2]))] + [rng.choice(["crash:0", "crash:0", "crash:1"])]
    return faults, nodes, [text(pairs, 1), text(pairs, 9), text(pairs[1:], 10_000)]


def mutated(rng, source):
    lines = source.splitlines()
    for _ in range(rng.choice([0, 1, 1, 2])):
        at = rng.randrange(len(lines))
        if "on " in lines[at] and ":" in lines[at]:
            swaps = ("send", "relay"), (" of ", "+1 of "), ("to all", "to others"), (":", ": deliver,")
            lines[at] = rng.choice(["", *(lines[at].replace(*swap, 1) for swap in swaps)])
    return "\n".join([*lines, ""])


class Load:
    def __init__(self, c, args):
        self.c, self.rng, self.running, self.share = c, random.Random(args.seed), True, args.networks
        self.paths, self.count = [], itertools.count()

    async def page(self, path):
        with contextlib.suppress(OSError, EOFError, TimeoutError):
            async with asyncio.timeout(10):
                port, token = self.c.ports[f"web-{self.rng.randrange(2)}"], self.c.tokens["operator"]
                reader, writer = await asyncio.open_connection("127.0.0.1", port)
                with contextlib.closing(writer):
                    head = f"Host: localhost\r\nConnection: close\r\nAuthorization: Bearer {token}"
                    writer.write(f"GET /console/{path} HTTP/1.1\r\n{head}\r\n\r\n".encode())
                    if html := (await reader.read()).decode():
                        self.c.note("page", path=path, status=int(html.split()[1]), end=html[-300:])
                    return html
        return ""

    async def browse(self, path):
        links = set(re.findall(r'href="#/([^"]+)"', await self.page(path)))
        for link in self.rng.sample(sorted(links), min(3, len(links))):
            await self.page(link.replace("&amp;", "&"))

    async def ask(self, kind, body):
        path, who = f"{kind}/j{next(self.count)}", self.rng.choice(ENGINEERS)
        if (await self.c.call("PUT", path, body, who))[0] != 200:
            return {}
        self.paths.append(path)
        if self.rng.random() < 0.05:
            await self.c.call("POST", f"{path}/cancel", who=who)
        await self.page(path)
        reply = await self.c.follow(path, 300) or {}
        await self.browse(path)
        if kind == "requests" and self.rng.random() < 0.15:
            done = await self.c.command("fetch", path.partition("/")[2], who=who)
            self.c.note("fetch", path=path, code=done.returncode, error=done.stderr[-600:])
        return reply

    def steering(self):
        rng = self.rng
        timing = rng.choice([{"seconds": 0}] * 3 + [{"seconds": 0.3}] * 2 + [{"first": True, "seconds": 1}])
        timing = {} if rng.random() < 0.3 else timing
        return timing | rng.choice([{}, {}, {"prefer": "fastest"}, {"prefer": "simplest"}])

    async def on_network(self):
        rng, (faults, nodes, texts) = self.rng, design(self.rng)
        reply = await self.ask("requests", {"network": texts[0], "faults": faults, "seconds": 0.3})
        plans = reply.get("plans")
        asked = []
        for _ in range(9 if plans else 0):
            body = {"network": rng.choice(texts), "faults": faults} | self.steering()
            if rng.random() < 0.4:
                limit = rng.choice([("budget", "price"), ("max_delay", "delay"), ("max_sends", "most_sends")])
                body[limit[0]] = max(1, rng.choice(plans)[limit[1]] + rng.choice([0, 0, -1]))
            if rng.random() < 0.4:
                body["origins"] = rng.sample(nodes, rng.choice([1, 2]))
            if rng.random() < 0.3:
                body["installed"] = [{"source": one["source"], "ranks": one["ranks"]} for one in plans]
            if rng.random() < 0.3:
                body["offered"] = [
                    {"source": f"# --ranks {','.join(one['ranks'])}\n{mutated(rng, one['source'])}"}
                    for one in rng.choices(plans, k=3)
                ]
            asked.append(body := rng.choice(asked) if asked and rng.random() < 0.3 else body)
            plans = (self.running and (await self.ask("requests", body)).get("plans")) or plans
        for one in rng.sample(plans or [], 1 if plans else 0):
            body = {"network": texts[0], "fault": faults, "ranks": one["ranks"]}
            await self.check(body | {"source": mutated(rng, one["source"])})

    async def of_size(self):
        rng = self.rng
        case = rng.choice([one for one in ANSWERS if one["verdict"] == "verified" and one.get("n", 99) < 9])
        faults = [case["fault"], *rng.choice([[], [], ["crash:1"], ["crash:1,uniform"], ["byzantine:1"]])]
        for _ in range(3):
            offered = [{"source": mutated(rng, case["source"]), "n": case["n"]} for _ in range(3)]
            body = {
                "n": max(1, case["n"] + rng.choice([0, 0, 1, 3, -1])),
                "faults": rng.sample(faults, len(faults)),
            }
            body |= {"budget": rng.choice([30, 60, 999]), "max_steps": rng.choice([None, None, 2, 3])}
            await self.ask("requests", body | self.steering() | rng.choice([{}, {"offered": offered}]))
        await self.check({"source": mutated(rng, case["source"]), "n": case["n"], "fault": case["fault"]})

    async def check(self, body):
        limits = [{}, {"reduce": "order", "max_states": 200_000}, {"max_states": 20}]
        for shards in {}, {"shards": self.rng.choice([1, 2, 3])}:
            await self.ask("checks", body | shards | self.rng.choice(limits))

    async def engineer(self):
        while self.running:
            await (self.on_network() if self.rng.random() < self.share else self.of_size())
            await self.browse(self.rng.choice(["requests", "atlas", "check", "health", "learning", "alarms"]))

    async def strike_children(self):
        """Checkers, live nodes, their template and the pools, while the role's first process runs on."""
        while self.running:
            await asyncio.sleep(self.rng.uniform(1, 5))
            if role := self.c.processes.get(self.rng.choice([*self.c.workers * 3, *self.c.roles])):
                for pid in self.rng.sample(below := family(role.pid)[1:], min(1, len(below))):
                    pauses = self.rng.random() < 0.5
                    self.c.note("fault", what="pause a child" if pauses else "kill a child")
                    with contextlib.suppress(ProcessLookupError):
                        handle = os.pidfd_open(pid)
                        try:
                            signal.pidfd_send_signal(handle, signal.SIGSTOP if pauses else signal.SIGKILL)
                            await asyncio.sleep(self.rng.choice([0.3, 2, 7]) * pauses)
                            signal.pidfd_send_signal(handle, signal.SIGCONT)
                        finally:
                            os.close(handle)

    async def squeeze(self, names):
        """A role may allocate hardly more memory, or open hardly more files. One that exits is restarted."""
        c, rng = self.c, self.rng
        while self.running:
            await asyncio.sleep(rng.uniform(1, 4))
            name, kind = rng.choice(names), rng.choice([resource.RLIMIT_AS] * 2 + [resource.RLIMIT_NOFILE])
            usual, root = resource.getrlimit(kind), c.processes[name].pid
            c.note("fault", what=f"shortage {kind}", names=[name])
            for pid in family(root):
                with contextlib.suppress(OSError):
                    if kind == resource.RLIMIT_AS:
                        pages = int(Path(f"/proc/{pid}/statm").read_text().split()[0])
                        most = pages * resource.getpagesize() + (rng.choice([0, 1, 4]) << 20)
                    else:
                        most = len(os.listdir(f"/proc/{pid}/fd")) + rng.choice([0, 2, 6])
                    resource.prlimit(pid, kind, (most, usual[1]))
            await asyncio.sleep(rng.choice([1, 4, 10]))
            for pid in family(root) * 2:
                with contextlib.suppress(OSError):
                    resource.prlimit(pid, kind, usual)
            if c.processes[name].poll() is not None:
                del c.processes[name]
                c.start(name)


def children(pid):
    with contextlib.suppress(OSError):
        tasks = Path(f"/proc/{pid}/task").iterdir()
        return [int(one) for task in tasks for one in (task / "children").read_text().split()]
    return []


def family(pid):
    return [pid, *(one for child in children(pid) for one in family(child))]


async def main():
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"seed": 1, "seconds": 240, "workers": 3, "clients": 5, "networks": 0.75, "folder": ""}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--short", action="store_true", help="shortages in place of the other faults")
    args = parser.parse_args()
    async with Cluster(args.workers, args.folder or None) as c:
        c.record = (c.folder / "record.jsonl").open("w", buffering=1)
        await asyncio.gather(*map(c.enrol, ENGINEERS))
        await c.up()
        troubles = Troubles(c, load := Load(c, args), args)
        loops = (
            troubles.ledger,
            troubles.coordinators,
            troubles.workers,
            troubles.learner,
            load.strike_children,
        )
        if args.short:
            loops = [partial(load.squeeze, some) for some in (c.workers, COORDINATORS, REPLICAS)]
        loops = [*[load.engineer] * args.clients, *(() if args.control else loops)]
        everyone = asyncio.gather(*(loop() for loop in loops))
        await asyncio.wait([everyone], timeout=args.seconds)
        load.running = False
        await everyone
        await c.call("PUT", "audits/last"), await c.follow("audits/last", 90)
        c.phase = "final"
        for path in *load.paths, "alarms", "status":
            await c.call("GET", path)
        lines = [(name, line) for name in c.roles for line in c.log(name).splitlines()]
        errors = [one for one in lines if not re.search('"(info|warning)"', one[1])]
        c.note("end", errors=[] if args.short else errors)
        c.kill(*c.roles)
        return judge_shapes.judge(map(json.loads, (c.folder / "record.jsonl").read_text().splitlines()))


if __name__ == "__main__":
    run(main)
