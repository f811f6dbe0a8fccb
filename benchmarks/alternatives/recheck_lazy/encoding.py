"""Clauses that every violating final state satisfies, so that no solution means no violation.

Any violating run can be continued to a final state that still violates a property, with crashers acting like
correct nodes whose further messages are lost. A solution describes such a state, with no rounds and so no
bound on them. Its one flaw may be sends that only justify each other; `_require_progress` removes those as
they turn up.
"""

from collections.abc import Callable, Sequence

from benchmarks.alternatives.recheck_lazy.placement import choose_nodes
from rbfoundry.recheck.reader import Faults, ranks
from rbfoundry.recheck.run import Adversary
from rbfoundry.recheck.wiring import Feeds, Inbox, Wiring
from testbed.circuit import FALSE, TRUE, Circuit, Unary

Steps = Sequence[Sequence[int]]
"""A set of steps: `steps[value][rule]` is a set of nodes."""

Table = list[list[list[int]]]
"""A literal for each value, rule and node: whether the node sent that value by that rule."""


class _Sends:
    """All of a state's sends or a part of them, with the counters built on them so far."""

    def __init__(self, table: Table) -> None:
        self.table = table
        self.senders: dict[tuple[Feeds, int], list[int]] = {}
        self.arrived: dict[tuple[Feeds, int, int], Unary] = {}
        self.offered: dict[tuple[Feeds, int, int, int], Unary] = {}


class Encoding:
    def __init__(self, circuit: Circuit, wiring: Wiring, faults: Faults) -> None:
        self.circuit, self.wiring, self.faults = circuit, wiring, faults
        # Only a liar can bring a value other than 0 into being.
        self.values = (0, 1) if faults.liars else (0,)
        self.faulty = choose_nodes(circuit, wiring, faults.total)
        self.liar = choose_nodes(circuit, wiring, faults.liars) if faults.crashes else self.faulty
        self.crasher = [
            circuit.all([faulty, -liar]) if faults.crashes else FALSE
            for faulty, liar in zip(self.faulty, self.liar, strict=True)
        ]
        for faulty, liar in zip(self.faulty, self.liar, strict=True):
            circuit.require(faulty, -liar)
        circuit.require(-circuit.at_least(self.crasher, faults.crashes + 1))

        self._takes: dict[tuple[int, str, int, int], Unary] = {}
        self._highest: dict[str, int] = {}
        for rule in wiring.rules:
            for test in rule.tests:
                self._highest[test.type] = max(test.threshold, self._highest.get(test.type, 0))
        # Whether each lock that a `send` obeys holds 1. One that stays empty may have either value.
        self._locks = {
            (node, rule.type): circuit.variable()
            for rule in wiring.rules
            for node in ranks(rule.at if rule.action == "send" and faults.liars else 0)
        }
        self.fired = self._table(lambda value, index, node: circuit.variable())
        self._unrolled = [self._table(lambda value, index, node: FALSE)]
        self._require_violation(self._require_final_state())

    def _table(self, literal: Callable[[int, int, int], int]) -> Table:
        table = [[[FALSE] * self.wiring.n for _ in self.wiring.rules] for _ in self.values]
        for index, node in self.wiring.inboxes:
            self.circuit.check_clock()
            for value in self.values if self.wiring.rules[index].type else ():
                table[value][index][node] = literal(value, index, node)
        return table

    def _senders(self, sends: _Sends, feeds: Feeds, value: int) -> list[int]:
        """For each node, whether it has sent the value by one of these feeds."""
        if (feeds, value) not in sends.senders:
            ways: list[list[int]] = [[] for _ in range(self.wiring.n)]
            for index, senders in feeds:
                for sender in ranks(senders):
                    ways[sender].append(sends.table[value][index][sender])
            sends.senders[feeds, value] = [self.circuit.any(way) if way else FALSE for way in ways]
        return sends.senders[feeds, value]

    def _from_correct(self, sends: _Sends, inbox: Inbox, value: int) -> Unary:
        """How many correct senders' messages arrive: all that were sent."""
        cap = self._highest[inbox.test.type]
        key = inbox.feeds, value, cap
        if key not in sends.arrived:
            pairs = zip(self._senders(sends, inbox.feeds, value), self.faulty, strict=True)
            arrived = [self.circuit.all([sent, -faulty]) for sent, faulty in pairs if sent != FALSE]
            sends.arrived[key] = self.circuit.count(arrived, cap)
        return sends.arrived[key]

    def _from_faulty(self, sends: _Sends, inbox: Inbox, value: int, node: int, cell: int) -> Unary:
        """How many faulty senders' messages arrive from a cell: as many on offer as the node takes."""
        circuit, cap = self.circuit, min(self.faults.total, self._highest[inbox.test.type])
        offer, take = (inbox.feeds, value, cell, cap), (node, inbox.test.type, value, cell)
        if offer not in sends.offered:
            sent = self._senders(sends, inbox.feeds, value)
            offers = [
                circuit.any([self.liar[s], circuit.all([self.crasher[s], sent[s]])]) for s in ranks(cell)
            ]
            sends.offered[offer] = circuit.count(offers, cap)
        if take not in self._takes:
            suspects = sum(self.faulty[sender] != FALSE for sender in ranks(cell))
            self._takes[take] = circuit.number(min(suspects, cap))
        return tuple(circuit.all(pair) for pair in zip(sends.offered[offer], self._takes[take], strict=False))

    def _trigger(self, sends: _Sends, value: int, index: int, node: int) -> int:
        """Whether a rule holds, given these sends, at a node that is no liar."""
        inboxes = self.wiring.inboxes[index, node]
        if not inboxes and value != 0:
            return FALSE
        needs = [-self.liar[node]]
        for inbox in inboxes:
            helped: Unary = ()
            for cell in inbox.cells:
                more = self._from_faulty(sends, inbox, value, node, cell)
                helped = self.circuit.add(helped, more, self.faults.total) if helped else more
            heard = self._from_correct(sends, inbox, value)
            needs.append(self.circuit.reaches(heard, helped, inbox.test.threshold))
        return self.circuit.all(needs)

    def _locked(self, node: int, kind: str, value: int) -> int:
        lock = self._locks.get((node, kind))
        return TRUE if lock is None else lock if value else -lock

    def _require_final_state(self) -> list[list[int]]:
        """Every allowed send is made and no other. Returns, by value and node, whether it may deliver."""
        circuit, sends = self.circuit, _Sends(self.fired)
        triggers: dict[tuple[int, str, int], list[int]] = {}
        for index, node in self.wiring.inboxes:
            circuit.check_clock()
            rule = self.wiring.rules[index]
            for value in self.values:
                allowed = self._trigger(sends, value, index, node)
                triggers.setdefault((node, rule.type, value), []).append(allowed)
                if rule.action != "deliver":
                    lock = self._locked(node, rule.type, value) if rule.action == "send" else TRUE
                    fired = self.fired[value][index][node]
                    circuit.require(fired, -allowed, -lock)
                    circuit.require(-fired, allowed)
                    circuit.require(-fired, lock)
        # A lock shuts one value out only if a rule could take it with the other.
        for node, kind in self._locks:
            for value in (0, 1):
                for loser in triggers[node, kind, 1 - value]:
                    circuit.require(-self._locked(node, kind, value), -loser, *triggers[node, kind, value])
        nodes = range(self.wiring.n)
        return [[circuit.any(triggers.get((node, "", value), ())) for node in nodes] for value in (0, 1)]

    def _require_violation(self, may_deliver: list[list[int]]) -> None:
        circuit = self.circuit
        ignored = self.liar if self.faults.uniform else self.faulty
        zero, one = (
            [circuit.all([may, -skip]) for may, skip in zip(by_node, ignored, strict=True)]
            for by_node in may_deliver
        )
        either = [circuit.any(pair) for pair in zip(zero, one, strict=True)]
        left_out = circuit.any(circuit.all([-a, -b]) for a, b in zip(either, self.faulty, strict=True))
        two_nodes = circuit.at_least(either, 2) if self.faults.liars else FALSE
        integrity = circuit.all([-self.liar[0], circuit.any(one)])
        consistency = circuit.all([circuit.any(zero), circuit.any(one), two_nodes])
        validity = circuit.all([-self.faulty[0], left_out])  # delivering 1 instead violates integrity
        totality = circuit.all([circuit.any(either), left_out])
        circuit.require(integrity, consistency, validity, totality)

    def _require_progress(self, part: Table) -> Table:
        """Require that if the state has sends beyond `part`, one of them is possible with only `part` sent.

        This is true of every run, whichever of its sends `part` holds: look at the first of the others to
        become possible. Returns the part together with the sends that it makes possible.
        """
        circuit, rules, sends = self.circuit, self.wiring.rules, _Sends(part)
        missing, gained = [], []

        def grown(value: int, index: int, node: int) -> int:
            rule, fired, had = rules[index], self.fired[value][index][node], part[value][index][node]
            if had == fired:
                return had
            needs = [fired, -had, self._trigger(sends, value, index, node)]
            if rule.action == "relay" and (node, rule.type) in self._locks:
                # It would take the lock, unless the other value has taken it already.
                takers = [
                    part[1 - value][i][node] for i, other in enumerate(rules) if other.type == rule.type
                ]
                needs.append(circuit.any([self._locked(node, rule.type, value), *takers]))
            missing.append(circuit.all([fired, -had]))
            gained.append(circuit.all(needs))
            return circuit.any([had, gained[-1]])

        larger = self._table(grown)
        circuit.require(-circuit.any(missing), *gained)
        return larger

    def forbid_circle(self, steps: Steps) -> None:
        """Exclude the solutions in which these sends rest only on each other."""

        def outside(value: int, index: int, node: int) -> int:
            return FALSE if steps[value][index] >> node & 1 else self.fired[value][index][node]

        self._require_progress(self._table(outside))

    def unroll(self, rounds: int) -> None:
        """Exclude every solution that, played from the start, gets stuck within this many rounds."""
        while len(self._unrolled) <= rounds + 1:
            self._unrolled.append(self._require_progress(self._unrolled[-1]))

    def adversary(self) -> Adversary:
        """The choices in the last solution."""
        circuit = self.circuit
        return Adversary(
            liars=circuit.true_set(self.liar),
            faulty=circuit.true_set(self.faulty),
            takes={key: circuit.true_set(number).bit_count() for key, number in self._takes.items()},
            locks={key: int(circuit.is_true(lock)) for key, lock in self._locks.items()},
        )

    def claimed(self) -> Steps:
        """The sends in the last solution."""
        return [[self.circuit.true_set(nodes) for nodes in by_rule] for by_rule in self.fired]
