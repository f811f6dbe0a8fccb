"""The most literal re-check: a variable for each faulty message, and rounds unrolled.

It is slower and more literal than the shipped encoding, so the tests also use it as an oracle. The bound on
rounds is checked, not assumed: it grows until the solver shows that no run still changes in its last round.
"""

import time
from collections import defaultdict
from contextlib import closing
from functools import cache

from rbfoundry.recheck.reader import Faults, Rule, ranks, read
from testbed.circuit import FALSE, TRUE, Circuit, NoAnswerError

FIRST_ROUNDS = 6


class Unrolled:
    def __init__(self, circuit: Circuit, n: int, rules: tuple[Rule, ...], faults: Faults) -> None:
        self.circuit, self.nodes, self.rules, self.faults = circuit, range(n), rules, faults
        self.values = (0, 1) if faults.liars else (0,)
        self.liar = [circuit.variable() if faults.liars else FALSE for _ in self.nodes]
        crasher = [circuit.variable() if faults.crashes else FALSE for _ in self.nodes]
        circuit.require(-circuit.at_least(self.liar, faults.liars + 1))
        circuit.require(-circuit.at_least(crasher, faults.crashes + 1))
        self.faulty = [circuit.any(pair) for pair in zip(self.liar, crasher, strict=True)]
        self.arrives = defaultdict(circuit.variable)  # by sender, receiver, type and value
        self.lock_is_one = defaultdict(circuit.variable if faults.liars else lambda: FALSE)
        self.fired, self.holds = {}, {}  # by rule, node and value

    def any_of(self, table, node, kind, values=(0, 1)):
        indexes = [index for index, rule in enumerate(self.rules) if rule.type == kind]
        return self.circuit.any(table.get((index, node, x), FALSE) for index in indexes for x in values)

    def round(self) -> int:
        """Add a round, and return whether anything new was sent in it."""
        circuit, before = self.circuit, self.fired

        @cache
        def heard(sender, node, kind, value):
            sent = circuit.any(
                before.get((index, sender, value), FALSE)
                for index, rule in enumerate(self.rules)
                if rule.type == kind and rule.targets[sender] >> node & 1
            )
            arrives = circuit.any([-self.faulty[sender], self.arrives[sender, node, kind, value]])
            return circuit.all([circuit.any([sent, self.liar[sender]]), arrives])

        self.fired = {}
        for index, rule in enumerate(self.rules):
            for node in ranks(rule.at):
                circuit.check_clock()
                for value in self.values if rule.tests else (0,):
                    tests = [
                        circuit.at_least([heard(s, node, kind, value) for s in ranks(senders)], threshold)
                        for kind, threshold, senders in rule.tests
                    ]
                    holds = self.holds[index, node, value] = circuit.all([-self.liar[node], *tests])
                    if rule.type:
                        chosen = self.lock_is_one[node, rule.type] * (1 if value else -1)
                        taken = self.any_of(before, node, rule.type) if rule.action == "relay" else FALSE
                        self.fired[index, node, value] = circuit.all([holds, circuit.any([chosen, taken])])
        return circuit.any(circuit.all([now, -before.get(key, FALSE)]) for key, now in self.fired.items())

    def violated(self) -> int:
        """Whether the last round ends in a final state that violates a property."""
        circuit, cases = self.circuit, []
        ignored = self.liar if self.faults.uniform else self.faulty
        may = [
            [circuit.all([self.any_of(self.holds, i, "", [x]), -ignored[i]]) for x in (0, 1)]
            for i in self.nodes
        ]
        for i in self.nodes:
            cases.append(circuit.all([-self.liar[0], may[i][1]]))
            cases.append(circuit.all([-self.faulty[0], -self.faulty[i], -may[i][0]]))
            for j in set(self.nodes) - {i}:
                cases.append(circuit.all([may[i][0], may[j][1]]))
                cases.append(circuit.all([circuit.any(may[i]), -self.faulty[j], -circuit.any(may[j])]))
        final = [
            circuit.any([-self.any_of(self.holds, node, kind), self.any_of(self.fired, node, kind)])
            for node, kind in self.lock_is_one
        ]
        return circuit.all([circuit.any(cases), *final])


def recheck_unrolled(text: str, n: int, faults: Faults, seconds: float) -> str:
    """The outcome alone, without the costs."""
    rules, deadline, rounds = read(text, n, faults), time.monotonic() + seconds, FIRST_ROUNDS
    try:
        while True:
            with closing(Circuit(deadline)) as circuit:
                runs = Unrolled(circuit, n, rules, faults)
                moving = TRUE
                for _ in range(rounds):
                    moving = runs.round()
                circuit.require(moving, runs.violated())
                if not circuit.solve():
                    return "verified"
                circuit.require(-moving)
                if circuit.solve():
                    return "failed"
            rounds *= 2
    except NoAnswerError:
        return "inconclusive"
