"""Asks one cluster about families of networks that differ only in `via`, `circuits`, tariff, names or
order.

Every answer is judged by a checker that shares only the rule parser with the product.

Usage: reuse_walk.py FOLDER SEED SECONDS
"""

import heapq
import itertools
import json
import os
import random
import subprocess
import sys
import time
from pathlib import Path

from rbfoundry.core.model import Model
from rbfoundry.language.parse import parse

RBF = os.environ.get("RBF", "rbfoundry")
WORK, SEED, SECONDS = Path(sys.argv[1]), int(sys.argv[2]), float(sys.argv[3])
MODELS = [
    ["outage:1@site"],
    ["crash:0,cut:1"],
    ["crash:1", "cut:1"],
    ["crash:1,cut:1"],
    ["crash:1"],
    ["crash:0,cut:2"],
    ["crash:1@site"],
    ["outage:1@site,cut:1"],
    ["byzantine:1", "cut:1"],
    ["byzantine:1", "outage:1@site"],
]


def rbf(*words):
    return subprocess.run([RBF, *map(str, words)], cwd=WORK, capture_output=True, text=True, timeout=200)


def draw(rng):
    sites = {s: [f"{s}{i}" for i in range(rng.choice([1, 1, 2]))] for s in "abcd"[: rng.choice([3, 4])]}
    return sites, [list(pair) for pair in itertools.combinations(sites, 2) if rng.random() < 0.9]


def variant(rng, sites, pairs):
    links = [{"between": p, "price": rng.choice([10, 10, 10, 3]), "delay": 5} for p in pairs]
    routes = rng.sample(links, min(len(links), rng.choice([0, 1, 1, 2])))
    spans = {frozenset(x["between"]) for x in links if x not in routes}
    for x in routes:
        one, other = x["between"]
        if hubs := [h for h in sites if {frozenset((one, h)), frozenset((h, other))} <= spans]:
            x["via"] = [rng.choice(hubs)]
    for x in links:
        if "via" not in x and rng.random() < 0.3:
            x["circuits"] = 2
    rng.shuffle(links)
    return dict(rng.sample(list(sites.items()), len(sites))), links


def toml(sites, links):
    rows = ["{ " + ", ".join(f"{k} = {json.dumps(v)}" for k, v in x.items()) + " }," for x in links]
    members = [f"{s} = {json.dumps(v)}" for s, v in sites.items()]
    return "\n".join(["lan = { price = 1, delay = 1 }", "links = [", *rows, "]", "[sites]", *members, ""])


def pairs_in(sites, x):
    return {frozenset(p) for p in itertools.product(*(sites[s] for s in x["between"]))}


def placements(sites, links, faults):
    """Each is the silent nodes and the cut pairs."""
    nodes = [n for v in sites.values() for n in v]
    for fault in faults:
        options = []
        for term in fault.split(","):
            kind, count = term.split("@")[0].split(":")
            choices = [(set(), set())]
            if kind == "cut":
                spans = [x for x in links if "via" not in x]
                for some in (c for k in (1, 2) for c in itertools.combinations(spans, k)):
                    if sum(x.get("circuits", 1) for x in some) <= int(count):
                        down, cut = {frozenset(x["between"]) for x in some}, set()
                        for x in links:
                            way = [x["between"][0], *x.get("via", []), x["between"][1]]
                            if down & set(map(frozenset, itertools.pairwise(way))):
                                cut |= pairs_in(sites, x)
                        choices.append((set(), cut))
            elif count == "1":
                choices += [({n}, set()) for n in nodes]
                for s in sites if "@site" in term else ():
                    cut = {p for x in links if s in x.get("via", []) for p in pairs_in(sites, x)}
                    choices.append((set(sites[s]), cut))
            options.append(choices)
        for chosen in itertools.product(*options):
            yield set().union(*(c[0] for c in chosen)), set().union(*(c[1] for c in chosen))


def figures(sites, links):
    table = {frozenset(p): (1, 1) for v in sites.values() for p in itertools.combinations(v, 2)}
    return table | {p: (x["price"], x["delay"]) for x in links for p in pairs_in(sites, x)}


def connected(nodes, usable):
    seen = {next(iter(nodes))}
    while more := {n for n in nodes - seen if any(frozenset((n, m)) in usable for m in seen)}:
        seen |= more
    return seen == nodes


def run(protocol, names, table, silent, cut, origin_reaches=None):
    """Returns when each node delivers, and the price. A crashing origin's first messages reach only some."""
    heard, sent, done, price, queue = {}, set(), {}, 0, [(0, 0, -1, 0)]
    while queue:
        now, to, kind, sender = heapq.heappop(queue)
        if names[to] in silent and not (kind < 0 and origin_reaches is not None):
            continue
        heard[to, kind] = heard.get((to, kind), 0) | 1 << sender
        for rule in (r for r in protocol.rules if r.at >> to & 1):
            holds = all((heard.get((to, t.type), 0) & t.senders).bit_count() >= t.count for t in rule.tests)
            if not holds or (not rule.tests and to):
                continue
            if rule.action.name == "DELIVER":
                done.setdefault(names[to], now)
                continue
            for other in (o for o in range(len(names)) if rule.targets(to) >> o & 1):
                pair = frozenset((names[to], names[other]))
                if (to, rule.type, other) not in sent:
                    sent.add((to, rule.type, other))
                    cost, delay = table[pair] if other != to else (0, 0)
                    price += cost
                    if pair not in cut and (names[to] not in silent or other in origin_reaches):
                        heapq.heappush(queue, (now + delay, other, rule.type, to))
    return done, price


def judge(answer, sites, links, faults):
    nodes, table = {n for v in sites.values() for n in v}, figures(sites, links)
    every = list(placements(sites, links, faults))
    holds = all(connected(nodes - silent, table.keys() - cut) for silent, cut in every)
    if answer["outcome"] == "found" and not holds:
        yield "found, though correct nodes can be unconnected"
    if answer["outcome"] != "found" and holds and "byzantine" not in str(faults):
        yield f"{answer['outcome']}, though a flood would do"
    for plan in answer["plans"]:
        names, slowest = plan["ranks"], 0
        protocol = parse(plan["source"], Model.parse(len(names), "crash:1"))
        if run(protocol, names, table, set(), set())[1] != plan["price"]:
            yield f"the price from {names[0]} is wrong"
        for silent, cut in every:
            for reach in [None] if names[0] not in silent else [{o} for o in range(1, len(names))]:
                done = {
                    n: t
                    for n, t in run(protocol, names, table, silent, cut, reach)[0].items()
                    if n not in silent
                }
                if set(done) != nodes - silent and (done or reach is None):
                    yield f"the plan from {names[0]} fails with {silent} silent and {cut} cut"
                if reach is None:
                    slowest = max(slowest, *done.values(), 0)
        if slowest != plan["delay"]:
            yield f"the delay from {names[0]} is {slowest}, not {plan['delay']}"


rng, end, counts, wrong = random.Random(SEED), time.time() + SECONDS, {}, 0
while time.time() < end:
    base, faults, last = draw(rng), rng.choice(MODELS), None
    for _ in range(5):
        sites, links = variant(rng, *base)
        faults = faults if rng.random() < 0.7 else rng.choice(MODELS)
        name = f"{SEED}-{sum(counts.values())}"
        (WORK / f"{name}.toml").write_text(toml(sites, links))
        more = rng.choice([["--first"], ["--first"], ["--time", 0], ["--time", 0.5]])
        more += ["--from", last] if last and rng.random() < 0.5 else []
        words = [w for f in faults for w in ("--fault", f)]
        done = rbf("search", "--data", "data", "--network", f"{name}.toml", *words, *more, "--json")
        answer = json.loads(done.stdout) if done.returncode in (0, 10, 20) else {"outcome": "refused"}
        counts[answer["outcome"]] = counts.get(answer["outcome"], 0) + 1
        print(
            name,
            faults,
            more,
            answer["outcome"],
            done.stderr[-200:] * (answer["outcome"] == "refused"),
            flush=True,
        )
        if answer["outcome"] != "refused":
            (WORK / f"{name}.json").write_text(done.stdout)
            last = f"{name}.json" if answer["outcome"] == "found" else last
            for fault in list(judge(answer, sites, links, faults))[:3]:
                if not (fault.startswith("none-found") and more[:2] == ["--time", 0]):
                    wrong += 1
                    print("WRONG", name, fault, flush=True)
print(counts, wrong, "wrong")
sys.exit(bool(wrong))
