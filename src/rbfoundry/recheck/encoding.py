"""A logic program whose solutions are a protocol's final states, so that no solution means no violation.

Any violating run can be continued to a final state that still violates a property, with crashers acting like
correct nodes whose further messages are lost. The adversary's choices fix such a state: the faulty nodes, the
cut pairs, each lock's value, and how many messages each node takes from senders that are *unsure*: faulty, or
cut off from it. The sends are derived from those, so there are no rounds and no bound on them. The numbered
steps are those of the proof in export/ENCODING.md.j2.
"""

from collections.abc import Hashable
from itertools import combinations, pairwise, product

from rbfoundry.recheck.placement import choose_nodes, needs_every_fault, standing_for
from rbfoundry.recheck.program import FALSE, TRUE, Program
from rbfoundry.recheck.reader import Faults, Listed, Placement, Rule, pair, paired_with, ranks
from rbfoundry.recheck.wiring import Feeds, Inbox, Wiring

Lock = tuple[int, str]
"""A node and a type."""

CutOff = tuple[int, ...]
"""By sender, whether it is cut off from a given node."""


def _cut_together(n: int, cuts: frozenset[int]) -> list[int]:
    """The pairs that some cut holds, in the fewest sets such that no cut holds only a part of one."""
    sets: dict[frozenset[int], int] = {}
    for node, other in combinations(range(n), 2):
        if holders := frozenset(cut for cut in cuts if cut & pair(node, other)):
            sets[holders] = sets.get(holders, 0) | pair(node, other)
    return [*sets.values()]


class Encoding:
    """`unsafe` is true where integrity or consistency fails, and `stuck` where a node is left without 0."""

    def __init__(self, wiring: Wiring, faults: Faults | Listed) -> None:
        self.wiring, self.faults = wiring, faults
        self.program = Program()
        # Only a liar can bring a value other than 0 into being.
        self.values = (0, 1) if faults.liars else (0,)
        # Whether each lock that a `send` obeys holds 1. It is false for one that stays empty.
        self.locks: dict[Lock, int] = {}
        # By node, type and cell, a unary number: how many unsure senders' messages with 0 the node takes.
        self.takes: dict[tuple[int, str, int], list[int]] = {}
        # Whether every message on offer is taken.
        self.flooded = self.program.choice()
        self._sends: list[list[tuple[Rule, int]]] = [[] for _ in self.values]  # by value, with their gates
        self._acts: dict[tuple[int, str, int, int], int] = {}
        self._senders: dict[tuple[Feeds, int], dict[int, int]] = {}
        self._offers: dict[tuple[Feeds, int, CutOff], list[int]] = {}
        self._arrivals: dict[tuple[Feeds, CutOff], list[int]] = {}
        self._tests: dict[tuple[int, Inbox, int], int] = {}
        # By node: whether it lies, crashes, does either, and whether its deliveries do not count.
        self.liar, self.crasher, self.faulty, self.ignored = ([FALSE] * wiring.n for _ in range(4))
        # By set of pairs that are only ever cut together, whether they are.
        self.cut = {pairs: self.program.choice() for pairs in _cut_together(wiring.n, faults.cuts)}
        self._cut_off = [self._cut_off_from(node) for node in range(wiring.n)]
        self._most_unsure = [faults.total + wiring.n - cut_off.count(FALSE) for cut_off in self._cut_off]
        if isinstance(faults, Listed):
            self._place_as_listed(faults)
        else:
            self._place_anywhere(faults)
        self._derive_acts()
        self._sort_classes()
        self.unsafe, self.stuck = self._violations()

    def _cut_off_from(self, node: int) -> CutOff:
        choices = {other: self.cut[pairs] for pairs in self.cut for other in ranks(paired_with(pairs, node))}
        return tuple(self._by_rank(choices))

    def _place_anywhere(self, faults: Faults) -> None:
        program = self.program
        self.faulty = self.liar = choose_nodes(program, self.wiring, faults.total)
        if faults.crashes:
            self.liar = choose_nodes(program, self.wiring, faults.liars)
            for node, (faulty, liar) in enumerate(zip(self.faulty, self.liar, strict=True)):
                program.forbid(liar, -faulty)
                self.crasher[node] = program.all([faulty, -liar])
            program.forbid(program.at_least(self.crasher, faults.crashes + 1))
        if needs_every_fault(self.wiring, faults):
            program.forbid(-program.at_least(self.faulty, faults.total))
            program.forbid(-program.at_least(self.liar, faults.liars))
        self.ignored = self.liar if faults.uniform else self.faulty

    def _place_as_listed(self, faults: Listed) -> None:
        program, placements = self.program, standing_for(self.wiring, faults.placements)
        for node in range(self.wiring.n):
            if any(one.faulty >> node & 1 for one in placements):
                self.faulty[node] = program.choice()
                self.ignored[node] = program.choice()
            if any(one.liars >> node & 1 for one in placements):
                self.liar[node] = program.choice()
            if faults.crashes:
                self.crasher[node] = program.all([self.faulty[node], -self.liar[node]])
        program.forbid(*(-self.placed(one) for one in placements))

    def placed(self, placement: Placement) -> int:
        """Whether the liars, the faulty nodes, the ignored ones and the cut are exactly these."""
        sets = (
            (self.liar, placement.liars),
            (self.faulty, placement.faulty),
            (self.ignored, placement.ignored),
        )
        of_nodes = [
            literal if nodes >> node & 1 else -literal
            for by_node, nodes in sets
            for node, literal in enumerate(by_node)
        ]
        of_pairs = [choice if placement.cut & pairs else -choice for pairs, choice in self.cut.items()]
        return self.program.all(of_nodes + of_pairs)

    def families(self) -> list[list[list[int]]]:
        """Ways to group each value's sends of a type: by the types that they test, and by their triggers.

        Circles tend to be made of whole families. The choice of families affects only the time.
        """
        groups = []
        for exact, sends in product((False, True), self._sends):
            group: dict[Hashable, list[int]] = {}
            for rule, gate in sends:
                trigger = rule.tests if exact else frozenset(test.type for test in rule.tests)
                group.setdefault((rule.type, trigger), []).append(gate)
            groups.append([*group.values()])
        return groups

    def acted(self, index: int, node: int, value: int) -> int:
        """Whether the node has made this rule's sends, or may deliver. Rules with one effect share it."""
        rule = self.wiring.rules[index]
        effect = node, rule.type, rule.targets[node] if rule.type else 0, value
        if effect not in self._acts:
            self._acts[effect] = self.program.atom()
        return self._acts[effect]

    def _sent(self, feeds: Feeds, value: int) -> dict[int, int]:
        """By sender, whether it has sent the value by one of these feeds."""
        if (feeds, value) not in self._senders:
            ways: dict[int, list[int]] = {}
            for index, senders in feeds:
                for sender in ranks(senders):
                    ways.setdefault(sender, []).append(self.acted(index, sender, value))
            self._senders[feeds, value] = {sender: self.program.any(ways[sender]) for sender in sorted(ways)}
        return self._senders[feeds, value]

    def _may_be_lost(self, sender: int, node: int) -> int:
        return self.program.any([self.crasher[sender], self._cut_off[node][sender]])

    def _offered(self, node: int, feeds: Feeds, cell: int) -> list[int]:
        """A unary number: how many of a cell's unsure senders have a message with 0 on offer."""
        if (key := (feeds, cell, self._cut_off[node])) not in self._offers:
            program, sent = self.program, self._sent(feeds, 0)
            offers = [
                program.any([self.liar[s], program.all([self._may_be_lost(s, node), sent.get(s, FALSE)])])
                for s in ranks(cell)
            ]
            most = min(len(offers), self._most_unsure[node])
            self._offers[key] = [program.at_least(offers, k + 1) for k in range(most)]
        return self._offers[key]

    def _taken(self, node: int, inbox: Inbox, cell: int) -> list[int]:
        """A unary number: how many of those messages reach the node."""
        program, key = self.program, (node, inbox.test.type, cell)
        offered = self._offered(node, inbox.feeds, cell)
        if key not in self.takes:
            self.takes[key], fewer = [], -self.liar[node]
            for enough in offered:
                more = program.choice(fewer, enough)
                program.forbid(self.flooded, -self.liar[node], enough, -more)  # step 5
                program.forbid(-self.flooded, -self.faulty[0], more)  # step 7
                self.takes[key].append(more)
                fewer = more
        if not self.faults.crashes and not self.cut:
            return self.takes[key]
        # A message that is no liar's counts only once its send is derived.
        return [program.all(both) for both in zip(self.takes[key], offered, strict=True)]

    def _by_rank(self, by_sender: dict[int, int]) -> list[int]:
        """Counts that keep each sender in its place share their partial sums, whoever else they count."""
        return [by_sender.get(rank, FALSE) for rank in range(self.wiring.n)]

    def _arrived(self, node: int, feeds: Feeds) -> list[int]:
        """The messages with 0 that are sure to arrive: those of correct senders that are not cut off."""
        if (key := (feeds, self._cut_off[node])) not in self._arrivals:
            sent = self._sent(feeds, 0)
            self._arrivals[key] = self._by_rank(
                {s: self.program.all([sent[s], -self._may_be_lost(s, node)]) for s in sent}
            )
        return self._arrivals[key]

    def _test(self, node: int, inbox: Inbox, value: int) -> int:
        program, test = self.program, inbox.test
        if value:  # every message with 1 arrives (step 6)
            sent = self._sent(inbox.feeds, 1)
            exists = self.liar[0] if self.wiring.signed else TRUE
            heard = {
                s: program.any([program.all([self.liar[s], exists]), sent.get(s, FALSE)])
                for s in ranks(test.senders)
            }
            return program.at_least(self._by_rank(heard), test.threshold)
        helped = [literal for cell in inbox.cells for literal in self._taken(node, inbox, cell)]
        if len(inbox.cells) > 1:
            most = min(test.threshold, self._most_unsure[node])
            helped = [program.at_least(helped, k + 1) for k in range(most)]
        return program.at_least(self._arrived(node, inbox.feeds), test.threshold, helped)

    def _trigger(self, node: int, inboxes: tuple[Inbox, ...], value: int) -> int:
        tests = []
        for inbox in inboxes:
            key = node, inbox, value
            if key not in self._tests:
                self._tests[key] = self._test(*key)
            tests.append(self._tests[key])
        return self.program.all(tests)

    def _derive_acts(self) -> None:
        """A node does all that its rules and locks allow, and nothing else (step 4)."""
        program = self.program
        took: dict[Lock, tuple[int, int]] = {}  # whether a send with 0, or with 1, took the lock
        for index, node in self.wiring.inboxes:
            rule = self.wiring.rules[index]
            lock = node, rule.type
            if rule.action == "send" and self.faults.liars and lock not in took:
                took[lock] = program.atom(), program.atom()
                self.locks[lock] = program.choice(took[lock][1])
        for (index, node), inboxes in self.wiring.inboxes.items():
            rule = self.wiring.rules[index]
            lock = node, rule.type
            for value in self.values if inboxes else (0,):
                fires = allowed = program.all([-self.liar[node], self._trigger(node, inboxes, value)])
                if lock in took:
                    agrees = self.locks[lock] if value else -self.locks[lock]
                    fires = program.all([allowed, agrees])
                    program.derive(took[lock][value], fires)
                    program.forbid(allowed, -agrees, -took[lock][1 - value])
                    if rule.action == "relay":
                        fires = program.any([fires, program.all([allowed, took[lock][1 - value]])])
                program.derive(self.acted(index, node, value), fires)
                if rule.type and fires in program.gates:
                    self._sends[value].append((rule, fires))

    def _sort_classes(self) -> None:
        """Within a class, the correct nodes' locks come in descending lexicographic order (step 9)."""
        program = self.program
        locks: list[list[int]] = [[] for _ in range(self.wiring.n)]
        for (node, _), lock in self.locks.items():
            locks[node].append(lock)
        for members in self.wiring.classes:
            for earlier, later in pairwise(ranks(members)):
                tied = -self.faulty[earlier]
                for first, second in zip(locks[earlier], locks[later], strict=True):
                    program.forbid(tied, -first, second)
                    tied = program.all([tied, program.any([-first, second])])

    def _violations(self) -> tuple[int, int]:
        program = self.program
        ignored = list(enumerate(self.ignored))
        zero, one = (
            [program.all([self._acts.get((node, "", 0, value), FALSE), -skip]) for node, skip in ignored]
            for value in (0, 1)
        )
        two_nodes = program.at_least([program.any(both) for both in zip(zero, one, strict=True)], 2)
        integrity = program.all([-self.liar[0], program.any(one)])
        consistency = program.all([program.any(zero), program.any(one), two_nodes])
        left_out = program.any([program.all([-a, -b]) for a, b in zip(zero, self.faulty, strict=True)])
        owed = program.any([-self.faulty[0], *zero])
        return (
            program.all([self.flooded, program.any([integrity, consistency])]),
            program.all([-self.flooded, owed, left_out]),
        )
