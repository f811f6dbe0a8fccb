"""More load: networks of any shape, odd protocols, preferences, offers, checks of plans, and the commands."""

import asyncio
import itertools
import json
import re
from pathlib import Path

from . import load, reference

PROJECT = Path(__file__).parents[3]
FILES = {
    path.name: path.read_text()
    for folder in ("testbed/data/protocols", "examples/records")
    for path in sorted((PROJECT / folder).rglob("*.rbp"))
}
ANSWERS = [
    case
    for name in ("known-answers", "network-answers")
    for line in (PROJECT / f"testbed/data/{name}.jsonl").read_text().splitlines()
    if (case := json.loads(line))["verdict"] != "error"
]
FAULTS = [
    *([one] for one in ("byzantine:1", "crash:1", "crash:2", "crash:3", "crash:0", "crash:1,uniform")),
    *([one] for one in ("outage:1@site", "crash:1@site", "outage:1@site,uniform", "crash:1@vendor")),
    ["byzantine:1@vendor"],
    ["byzantine:1,crash:1"],
    ["outage:1@vendor,crash:1"],
    ["byzantine:1", "crash:2"],
    ["crash:1,uniform", "outage:1@site"],
    ["byzantine:1@old", "crash:1"],
    ["crash:1@old", "crash:0"],
]


def toml(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{name} = {toml(one)}" for name, one in value.items()) + " }"
    return "[" + ", ".join(map(toml, value)) + "]" if isinstance(value, list) else json.dumps(value)


def design(rng):
    """Networks of the same nodes: a mesh, another tariff, fewer links, and the sites in another order."""
    sizes = [rng.randint(1, 3) for _ in range(rng.randint(2, 4))]
    sites = {site: [f"{site}{i}" for i in range(size)] for site, size in zip("abcd", sizes, strict=False)}
    nodes = [node for site in sites.values() for node in site]
    mixed = rng.sample(nodes, len(nodes))
    domains = {"vendor": [mixed[:2], *([node] for node in mixed[2:])], "old": [mixed[-1:], mixed[:1]]}

    def link(*between):
        return {
            "between": list(between),
            "price": rng.choice([1, 7, 10, 30, 9999]),
            "delay": rng.choice([1, 5, 20, 600]),
        }

    def text(links, order):
        lines = ["lan = { price = 1, delay = 1 }", f"links = {toml(links)}", "[sites]"]
        lines += [f"{site} = {toml(sites[site])}" for site in order]
        return "\n".join([*lines, "[domains]", *(f"{k} = {toml(v)}" for k, v in domains.items()), ""])

    first, second = ([link(*pair) for pair in itertools.combinations(sites, 2)] for _ in range(2))
    absent = [{"between": rng.sample(nodes, 2), "absent": True} for _ in range(1 + len(nodes) // 4)]
    special = link(*rng.sample(nodes, 2))
    # Between two sites of one node each it is their only link, which may not be listed twice.
    ends = sorted([node] for node in special["between"])
    second = [one for one in second if sorted(sites[site] for site in one["between"]) != ends]
    return [
        text(first, sites),
        text([*second, special], sites),
        text(first + absent, sites),
        text(first, reversed(sites)),
    ]


class Load(load.Load):
    def __init__(self, c, args):
        super().__init__(c, args)
        self.sent, self.answers, self.share = [], {}, args.networks
        self.designs = [(design(self.rng), self.rng.choice(FAULTS)) for _ in range(args.designs)]

    def files(self, sources):
        names = self.rng.sample(sorted(sources), self.rng.randint(1, 4))
        return [{"name": name, "source": sources[name], "n": None} for name in names]

    def question(self):
        rng = self.rng
        prefer = rng.choice([{}, {}, {"prefer": "fastest"}, {"prefer": "simplest"}, {"prefer": "cheapest"}])
        if rng.random() < self.share:
            return self.on_network() | prefer
        body = super().question() | prefer
        if prefer.get("prefer") == "fastest" and rng.random() < 0.8:
            body.setdefault("seconds", 1)
        if rng.random() < 0.25:  # An odd protocol that is right becomes a start for its family's searches.
            case = rng.choice([one for one in ANSWERS if one["verdict"] == "verified" and "n" in one])
            offered = [{"name": "known.rbp", "source": case["source"], "n": case["n"]}]
            return body | {"n": case["n"], "faults": [case["fault"]], "budget": 999, "offered": offered}
        return body | ({"offered": self.files(FILES)} if rng.random() < 0.3 else {})

    def on_network(self):
        rng = self.rng
        texts, faults = self.designs[number := rng.randrange(len(self.designs))]
        text, faults = rng.choice(texts), faults if rng.random() < 0.85 else rng.choice(FAULTS)
        timing = [
            {"first": True, "seconds": 3},
            {"seconds": 0},
            {"seconds": 0},
            {"seconds": 0.5},
            {"seconds": 2},
            {},
        ]
        body, nodes = {"network": text, "faults": faults} | rng.choice(timing), reference.network(text)[0]
        if (plans := self.answers.get(number)) and rng.random() < 0.5:
            plan, slack = rng.choice(plans), rng.choice([0, 0, 1, -1])
            limit, cost = rng.choice(
                [("budget", "price"), ("max_delay", "delay"), ("max_sends", "most_sends")]
            )
            body = {"seconds": 1} | body | {limit: max(1, plan[cost] + slack)}
        if rng.random() < 0.5:
            body["origins"] = rng.sample(nodes, 2)
        if plans and rng.random() < 0.4:
            body["installed"] = [{"source": plan["source"], "ranks": plan["ranks"]} for plan in plans]
        if rng.random() < 0.15:
            plain = {
                name: re.sub(r"\bf\b", "1", source) for name, source in FILES.items() if "-at-" not in name
            }
            body["offered"] = self.files(plain)
        return body

    async def submit(self, path, body, who="operator", cancel=None):
        if (reply := await super().submit(path, body, who, cancel)) and path.startswith("requests"):
            self.sent.append((path, body, who))
        return reply

    def notice(self, reply):
        super().notice(reply)
        for one in [*reply.get("plans", ()), *reply.get("offers", ())]:
            if one["key"]:
                self.keys.setdefault(one["key"], False)
        for number, (texts, _) in enumerate(self.designs if reply.get("plans") else ()):
            if reply["question"]["network"] in texts:
                self.answers[number] = reply["plans"]

    async def bursts(self):
        """One question under several ids at once, which share a live run, and old requests again."""
        for number in self.numbers():
            rng, body = self.rng, self.question()
            for i, cancel in enumerate([rng.random() * 4, None, None]):
                asking = self.submit(f"requests/r{number}-{i}", body, rng.choice(load.ENGINEERS), cancel)
                self.tasks.append(asyncio.ensure_future(asking))
            again = rng.sample(self.sent, min(12, len(self.sent)))
            await asyncio.gather(asyncio.sleep(8), *(self.c.once("PUT", *one) for one in again))

    async def long_searches(self):
        for number in self.numbers():
            body = {"n": 11, "faults": ["byzantine:2", "crash:3"], "budget": 300, "max_steps": None}
            await self.submit(f"requests/r{number}-long", body | {"seconds": 25}, "eng2")

    async def known_checks(self):
        """Protocols and plans whose verdicts are on file, in one process or on shards."""
        for number in self.numbers():
            case = self.rng.choice(self.rng.choice([ANSWERS, [one for one in ANSWERS if "network" in one]]))
            body = {name: case[name] for name in ("source", "n", "fault", "network", "ranks") if name in case}
            body |= self.rng.choice([{}, {}, {"shards": 1}, {"shards": 2}, {"shards": 9}])
            if "network" in body and isinstance(body["fault"], str):
                body["fault"] = [body["fault"]]
            self.c.note("known", path=(path := f"checks/known-{number}"), verdict=case["verdict"])
            await asyncio.gather(self.submit(path, body, "eng3"), asyncio.sleep(0.5))

    async def commands(self):
        """The command line, and so the Python client, with both coordinators' addresses."""
        for number in self.numbers():
            await asyncio.sleep(1)
            if not self.sent:
                continue
            name, key = (
                self.rng.choice(self.sent)[0].split("/")[1],
                self.rng.choice([*self.keys] or ["0" * 8]),
            )
            asked = "--n", self.rng.randint(4, 16), "--fault", "crash:2", "--budget", 99, "--first"
            choices = [("fetch", name)] * 3 + [
                ("follow", name),
                ("show", key),
                ("show", key[:12]),
                ("replay", key),
            ]
            choices += [
                ("atlas",),
                ("status",),
                ("requests",),
                ("checks",),
                ("submit", "--id", f"cli-{number}", *asked),
            ]
            args = [*self.rng.choice(choices), *self.rng.choice([(), ("--json",)])]
            done = await self.c.command(*args, who="eng4")
            self.c.note("command", args=args, code=done.returncode, out=done.stdout, err=done.stderr[-2000:])
            if args[0] == "submit" and not done.returncode:
                self.paths.append(f"requests/{args[2]}")
                await self.c.follow(self.paths[-1], 600)

    async def requests(self):
        more = self.bursts(), self.long_searches(), self.known_checks(), self.commands()
        await asyncio.gather(super().requests(), *more)
