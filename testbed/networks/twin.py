"""A slow twin of the checker for plans, with no reductions: no symmetry, no normal form, nothing skipped.

It asks a SAT solver about the steps of a run under each placement in turn, and finds the costs by running
each placement. Of the product it uses only the parsed rules and the replayer's step function.
"""

import heapq
import tomllib
from collections import Counter, defaultdict
from itertools import combinations, count, product
from typing import NamedTuple

from pysat.solvers import Minisat22

from rbfoundry.core.pairs import pairs_of
from rbfoundry.core.protocol import Action, mask, ranks
from rbfoundry.core.step import Node, Program
from testbed.networks.literal import literal_links, literal_placements


class Opinion(NamedTuple):
    """`violating` holds placements as the product writes them. `costs` are in the order of COSTS."""

    violating: frozenset[tuple[int, int, bool, int]]
    costs: tuple[int | None, ...]

    @property
    def outcome(self):
        return "failed" if self.violating else "verified"


def as_masks(placements):
    """Literal placements, as the product writes them."""
    return [
        (mask(liars), mask(rest), flag, pairs_of(map(sorted, cut))) for liars, rest, flag, cut in placements
    ]


def twin(protocol, problem):
    listed = literal_placements(problem.network_text, problem.faults, problem.ranks)
    placements = [(mask(liars), mask(crashers), *rest) for liars, crashers, *rest in listed]
    runs = _Runs(protocol, values=(0, 1) if any(liars for liars, *_ in placements) else (0,))
    with Minisat22(bootstrap_with=runs.clauses) as solver:
        violating = frozenset(
            named
            for named, each in zip(as_masks(listed), placements, strict=True)
            if solver.solve(runs.assuming(*each))
        )
    silences = {
        (liars | crashers, cut) for liars, crashers, _, cut in placements if not (liars | crashers) & 1
    }
    return Opinion(violating, _costs(protocol, _links(problem), silences))


class _Runs:
    """Clauses for a run that ends in a final state and violates a property.

    Any run can go on to a final state, and a wrong delivery stays wrong. A run is cut into as many rounds as
    there are sends to make, so none is too long. A node may take a message at any time after it is sent.
    """

    def __init__(self, protocol, values):
        self.var, self.clauses, self.n = defaultdict(count(1).__next__), [], protocol.n
        programs = [Program(protocol, rank).rules for rank in range(self.n)]
        self.sends = [
            (node, rule, value)
            for node, rules in enumerate(programs)
            for rule, value in product(rules, values)
            if rule.targets and (rule.tests or not value)
        ]
        self.end = len(self.sends)
        self._sources, self._is_signed = {}, protocol.signed
        for index, (node, rule, value) in enumerate(self.sends):
            self._add_send(index, node, rule, value)
        for node, rules in enumerate(programs):
            self._add_delivery(node, [rule for rule in rules if rule.action is Action.DELIVER], values)
        self._add_violation()

    def assuming(self, liars, crashers, uniform, cut):
        correct = ~liars & ~crashers
        sets = {"lies": liars, "correct": correct, "counts": correct | crashers * uniform}
        return [
            self.var[name, node] * (1 if nodes >> node & 1 else -1)
            for name, nodes in sets.items()
            for node in range(self.n)
        ] + [
            self.var["cut", pair] * (1 if pair in cut else -1)
            for pair in {frozenset(ends) for ends in product(range(self.n), repeat=2)}
        ]

    def _add_send(self, index, node, rule, value):
        var, add, end = self.var, self.clauses.append, self.end
        made, lock, other_lock = (
            var[index, end],
            *(var["lock", node, rule.type, x] for x in (value, 1 - value)),
        )
        add([-var[index, 0]])
        add([-made, -var["lies", node]])
        own, rivals = (
            [
                at
                for at, (who, each, x) in enumerate(self.sends)
                if (who, each.type, x) == (node, rule.type, wanted)
            ]
            for wanted in (value, 1 - value)
        )
        add([-lock, -other_lock])
        add([-lock, *(var[at, end] for at in own)])
        add([-other_lock, *(var[at, end] for at in rivals)])
        add([-made, lock] if rule.action is Action.SEND else [-made, lock, other_lock])
        for time in range(1, end + 1):
            add([-var[index, time - 1], var[index, time]])
            self._require(var[index, time], node, rule, value, time - 1)
            if rule.action is Action.RELAY:  # It would have taken an empty lock.
                add([-var[index, time], lock, *(var[at, time] for at in rivals)])
        self._oblige([made, other_lock] if rule.action is Action.SEND else [made], node, rule, value)

    def _add_delivery(self, node, rules, values):
        var, delivered = self.var, [self.var["delivers", node, value] for value in (0, 1)]
        self.clauses.append([-delivered[0], -delivered[1]])
        for value in (0, 1):
            usable = [rule for rule in rules if value in values and (rule.tests or not value)]
            self.clauses.append([-delivered[value], *(var["by", node, rule, value] for rule in usable)])
            for rule in usable:
                self._require(var["by", node, rule, value], node, rule, value, self.end)
                self._oblige(delivered, node, rule, value)

    def _add_violation(self):
        var, add, nodes = self.var, self.clauses.append, range(self.n)
        for value in (0, 1):
            add([-var["some deliver", value], *(var["witness", node, value] for node in nodes)])
            for node in nodes:
                add([-var["witness", node, value], var["counts", node]])
                add([-var["witness", node, value], var["delivers", node, value]])
        for node in nodes:
            for needed in (var["correct", node], -var["delivers", node, 0], -var["delivers", node, 1]):
                add([-var["left out", node], needed])
        zero, one, left_out = (
            var["some deliver", 0],
            var["some deliver", 1],
            [var["left out", k] for k in nodes],
        )
        properties = {
            "integrity": [[-var["lies", 0]], [one]],
            "consistency": [[zero], [one]],
            "validity": [[var["correct", 0]], left_out],
            "totality": [[zero, one], left_out],
        }
        add([var[name] for name in properties])
        self.clauses += [[-var[name], *part] for name, parts in properties.items() for part in parts]

    def _require(self, event, node, rule, value, time):
        """The event happens only if the rule holds on messages that were sent by then."""
        for kind, needed, senders in rule.tests:
            usable = [self._usable((node, sender, kind, value), time) for sender in ranks(senders)]
            self.clauses += [
                [-event, *some] for some in combinations(usable, max(len(usable) - needed + 1, 0))
            ]

    def _oblige(self, outcomes, node, rule, value):
        """If the rule holds at a correct node in the end, one of the outcomes is so."""
        met = [self.var["met", node, test, value] for test in rule.tests]
        for holds, (kind, needed, senders) in zip(met, rule.tests, strict=True):
            missing = [-self._usable((node, sender, kind, value), self.end) for sender in ranks(senders)]
            self.clauses += [[holds, *some] for some in combinations(missing, needed)]
        self.clauses.append([-self.var["correct", node], *(-holds for holds in met), *outcomes])

    def _usable(self, message, time):
        """At the end, this is whether the node has received the message."""
        var, (node, sender, kind, value) = self.var, message
        if message not in self._sources:
            self._sources[message] = sources = [
                index
                for index, (who, rule, x) in enumerate(self.sends)
                if (who, rule.type, x) == (sender, kind, value) and rule.targets >> node & 1
            ]
            received = var[message, self.end]
            excuses = -var["correct", node], -var["correct", sender], var["cut", frozenset([node, sender])]
            self.clauses += [[*excuses, -var[index, self.end], received] for index in sources]
            for then in range(self.end + 1) if sources else [self.end]:
                self.clauses.append([-var[message, then], received])
                sent = [-var[message, then], *(var[i, then] for i in sources)]
                self.clauses.append([*sent, var["lies", sender]])
                if value and self._is_signed:  # Only an origin that lies signs the value 1.
                    self.clauses.append([*sent, var["lies", 0]])
        return var[message, time if self._sources[message] else self.end]


def _links(problem):
    """(price, delay) by sender and receiver."""
    links = {(rank, rank): (0, 0) for rank in range(problem.n)}
    for (one, other), (_, entry) in literal_links(tomllib.loads(problem.network_text), problem.ranks).items():
        links[one, other] = links[other, one] = entry.get("price"), entry.get("delay")
    return links


def _costs(protocol, links, silences):
    programs = [Program(protocol, rank) for rank in range(protocol.n)]
    sent = [pair for pair in _run(programs, 0, (), lambda *_: 1)[1] if pair[0] != pair[1]]
    delay, steps = (
        None if None in (times := [_run(programs, *each, takes)[0] for each in silences]) else max(times)
        for takes in (lambda *pair: links[pair][1], lambda *_: 1)
    )
    most_sends = max(Counter(sender for sender, _ in sent).values(), default=0)
    return sum(links[pair][0] for pair in sent), delay, most_sends, len(sent), steps


def _run(programs, silent, cut, takes):
    """When the last node delivers, if all do, and each message's sender and receiver."""
    nodes = {p.rank: Node(p, None if p.rank else 0) for p in programs if not silent >> p.rank & 1}
    in_flight, sent, delivered_at = [], [], {}

    def act(now, rank, rules):
        sends, delivered = nodes[rank].run(rules, 0)
        if delivered:
            delivered_at[rank] = now
        for kind, receivers in sends:
            for receiver in ranks(receivers & ~silent):
                sent.append((rank, receiver))
                if frozenset([rank, receiver]) not in cut:
                    heapq.heappush(in_flight, (now + takes(rank, receiver), receiver, rank, kind))

    act(0, 0, programs[0].on_broadcast)
    while in_flight:
        now, rank, sender, kind = heapq.heappop(in_flight)
        nodes[rank].receive(sender, kind, 0)
        act(now, rank, programs[rank].on_receive[kind])
    return max(delivered_at.values()) if len(delivered_at) == len(nodes) else None, sent
