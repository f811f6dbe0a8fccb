"""The rule language, networks and costs, written from the documents alone."""

import itertools
import re
import tomllib
from collections import defaultdict
from functools import cache


class Protocol:
    """`rules` hold, for each node, its (tests, verb, type, receivers). A test is (type, count, senders)."""

    def __init__(self, source, n, f=None):
        self.n, self.rules, self._f = n, defaultdict(list), f
        self.signed = bool(re.search(r"^signed\b", source, re.MULTILINE))
        self._roles, taken = {"origin": {0}, "all": set(range(n)), "others": set(range(1, n))}, 1
        for line in (line.partition("#")[0].strip() for line in source.splitlines()):
            if role := re.fullmatch(r"role (\w+) *= *(.*)", line):
                size = n - taken if role[2] == "remaining" else self._number(role[2])
                self._roles[role[1]], taken = set(range(taken, taken + size)), taken + size
            elif rule := re.fullmatch(r"(?:at (.*?) )?on (.*?):(.*)", line):
                self._add(rule[1] or "all", rule[2].strip(), rule[3])

    def _number(self, text):
        assert re.fullmatch(r"[-+*/() \dnf]+", text), text
        return eval(text.replace("/", "//"), {"n": self.n, "f": self._f})

    def _nodes(self, text):
        return set().union(*(self._roles[name.strip()] for name in text.split("+")))

    def _add(self, at, trigger, actions):
        tests = []
        for test in () if trigger == "broadcast" else trigger.split(" and "):
            kind, count, senders = re.fullmatch(r"(\w+) +from (?:(.*) of )?(.*)", test.strip()).groups()
            tests.append((kind, self._number(count or "1"), self._nodes(senders)))
        for node, action in itertools.product(self._nodes(at) if tests else [0], actions.split(",")):
            if action.strip() == "deliver":
                self.rules[node].append((tests, "deliver", None, set()))
                continue
            pattern = r"(send|relay) +(\w+) +to (?:next (.*) of )?(.*)"
            verb, kind, count, to = re.fullmatch(pattern, action.strip()).groups()
            to = self._nodes(to)
            if count:
                to = set(
                    sorted(to - {node}, key=lambda other: (other - node) % self.n)[: self._number(count)]
                )
            self.rules[node].append((tests, verb, kind, to))

    def run(self, silent=frozenset(), delay=lambda a, b: 1, cut=frozenset()):
        """The messages to others, and when the last node delivers, which is None if one never does."""
        arrival, delivered, changed = {}, {}, True
        while changed:
            changed = False
            for node in set(range(self.n)) - silent:
                for tests, verb, kind, to in self.rules[node]:
                    times = [
                        sorted(arrival[s, node, t] for s in senders if (s, node, t) in arrival)[
                            count - 1 : count
                        ]
                        for t, count, senders in tests
                    ]
                    if not all(times):
                        continue
                    now = max((time for [time] in times), default=0)
                    if verb == "deliver":
                        delivered[node] = min(now, delivered.get(node, now))
                    for other in (other for other in to if frozenset((node, other)) not in cut):
                        if now + delay(node, other) < arrival.get((node, other, kind), 1e18):
                            arrival[node, other, kind], changed = now + delay(node, other), True
        last = max(delivered.values(), default=0) if len(delivered) == self.n - len(silent) else None
        return [(a, b) for a, b, _ in arrival if a != b], last

    def is_floodable(self, liars):
        return (0 in liars or not self.signed) and any(
            verb == "relay" and tests and all(len(senders & liars) >= count for _, count, senders in tests)
            for node in set(range(self.n)) - liars
            for tests, verb, _, _ in self.rules[node]
        )

    def violations(self, trace, uniform):
        """What the trace's last state shows. Raises AssertionError at a step that is not allowed."""
        liars = set(trace["liars"])
        correct = set(range(self.n)) - liars - set(trace["crashers"])
        sent, received, locks, delivered = set(), set(), {}, {}

        def moves(node, value):
            for tests, verb, kind, to in self.rules[node]:
                counts = (sum((s, node, t, value) in received for s in some) >= k for t, k, some in tests)
                if not (all(counts) if tests else value == 0):
                    continue
                if verb == "deliver" and node not in delivered:
                    yield "deliver"
                elif verb == "relay" or locks.get((node, kind), value) == value:
                    yield from ((node, other, kind, value) for other in to)

        for step in trace["steps"]:
            node, value = step["node"], step["value"]
            assert node not in liars, step
            if step["do"] == "receive":
                received.add(message := (step["from"], node, step["type"], value))
                assert step["from"] in liars or message in sent, step
            elif step["do"] == "send":
                messages = {(node, other, step["type"], value) for other in step["to"]}
                assert messages <= set(moves(node, value)), step
                sent |= messages
                locks.setdefault((node, step["type"]), value)
            else:
                assert "deliver" in moves(node, value), step
                delivered[node] = value
        values = {value for node, value in delivered.items() if uniform or node in correct}
        is_final = all(one in received for one in sent if set(one[:2]) <= correct) and all(
            move in sent for node in correct for value in (0, 1) for move in moves(node, value)
        )
        shown = {
            "integrity": 0 not in liars and values - {0},
            "consistency": len(values) > 1,
            "validity": is_final and 0 in correct and any(delivered.get(node) != 0 for node in correct),
            "totality": is_final and values and correct - delivered.keys(),
        }
        return {name for name, holds in shown.items() if holds}


@cache
def network(text):
    """Its nodes, the price and delay of each link, and its domains."""
    file = tomllib.loads(text)
    sites, links = file["sites"], {}
    nodes = [node for site in sites.values() for node in site]
    lans = [file["lan"] | {"between": [site, site]} for site in sites]
    for entry in lans + file.get("links", []):
        for a, b in itertools.product(*(sites.get(end, [end]) for end in entry["between"])):
            links[a, b] = links[b, a] = None if entry.get("absent") else (entry["price"], entry["delay"])
    domains = {
        name: [[node for end in unit for node in sites.get(end, [end])] for unit in units]
        for name, units in file.get("domains", {}).items()
    }
    domains |= {"site": list(sites.values()), "node": [[node] for node in nodes]}
    return nodes, links | {(node, node): (0, 0) for node in nodes}, domains


@cache
def dependencies(text):
    """The circuits of each span, and for each pair of nodes the spans and the sites that it depends on."""
    file = tomllib.loads(text)
    sites, entries = file["sites"], file.get("links", [])
    home = {end: site for site, nodes in sites.items() for end in (site, *nodes)}
    spans = {
        number: ends
        for number, entry in enumerate(entries)
        if len(ends := {home[end] for end in entry["between"]}) == 2
        and not (entry.get("via") or entry.get("absent"))
    }
    needs = {}
    for number, entry in enumerate(entries):
        way = [home[entry["between"][0]], *(via := entry.get("via", [])), home[entry["between"][1]]]
        hops = [set(hop) for hop in itertools.pairwise(way)]
        own = {*via, *(span for span in spans if spans[span] in hops)} if via else {number} & spans.keys()
        for pair in itertools.product(*(sites.get(end, [end]) for end in entry["between"])):
            needs[frozenset(pair)] = own
    return {span: entries[span].get("circuits", 1) for span in spans}, needs


@cache
def placements_with_cuts(text, fault):
    """Each is its liars, its crashers and its cut pairs, by name."""
    (circuits, needs), none = dependencies(text), frozenset()
    found = {(none, none, none)}  # The last has the spans and the sites that are down.
    for kind, most, domain in re.findall(r"(\w+):(\d+)(?:@([\w.-]+))?", fault):
        if kind == "cut":
            ways = (some for size in range(int(most) + 1) for some in itertools.combinations(circuits, size))
            ways = [some for some in ways if sum(map(circuits.get, some)) <= int(most)]
            found = {(*faulty, down.union(some)) for *faulty, down in found for some in ways}
            continue
        sites = tomllib.loads(text)["sites"] if domain == "site" else {}
        parts = [
            (frozenset(part), none)
            for unit in network(text)[2][domain or "node"]
            for size in ({1, len(unit)} if kind == "outage" else range(1, len(unit) + 1))
            for part in itertools.combinations(unit, size)
        ] + [(frozenset(nodes), frozenset([site])) for site, nodes in sites.items()]
        for _ in range(int(most)):
            found |= {
                (
                    *((liars | part, crashers) if kind == "byzantine" else (liars, crashers | part)),
                    down | site,
                )
                for liars, crashers, down in found
                for part, site in parts
            }
    return {
        (liars, crashers - liars, frozenset(pair for pair in needs if needs[pair] & down))
        for liars, crashers, down in found
    }


@cache
def placements(text, fault):
    """Each is its liars and its crashers, by name."""
    return {one[:2] for one in placements_with_cuts(text, fault)}


def in_ranks(placement, ranks):
    liars, crashers, cut = placement

    def ranked(some):
        return frozenset(map(ranks.index, some))

    return ranked(liars), ranked(crashers), frozenset(map(ranked, cut))


@cache
def plan_costs(text, faults, source, ranks):
    """None if a rule sends over a missing link."""
    protocol, links = Protocol(source, len(ranks)), network(text)[1]
    pairs = ((a, b) for a, rules in protocol.rules.items() for *_, to in rules for b in to)
    if not all(links.get((ranks[a], ranks[b])) for a, b in pairs):
        return None
    placed = {in_ranks(one, ranks) for fault in faults for one in placements_with_cuts(text, fault)}
    silent = {(liars | crashers, cut) for liars, crashers, cut in placed if 0 not in liars | crashers}

    def worst(delay):
        times = [protocol.run(some, delay, cut)[1] for some, cut in silent]
        return None if None in times else max(times)

    messages = protocol.run()[0]
    return {
        "price": sum(links[ranks[a], ranks[b]][0] for a, b in messages),
        "most_sends": max(sum(a == node for a, _ in messages) for node in range(len(ranks))),
        "messages": len(messages),
        "steps": worst(lambda a, b: 1),
        "delay": worst(lambda a, b: links[ranks[a], ranks[b]][1]),
        "floodable": any(protocol.is_floodable(liars) for liars, *_ in placed),
    }
