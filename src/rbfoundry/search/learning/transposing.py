"""Guesses what a net would be under other numbers of faults, or with another number of senders.

Nodes are cloned or dropped at random, and each count keeps its place between the least that liars cannot
forge and the most that correct nodes can supply. The guess is seldom right as it stands, but it is often a
few edits away from a right net with the same layers.
"""

from collections import Counter, defaultdict
from functools import reduce
from operator import or_
from random import Random

from rbfoundry.search.learning.library import Tolerance
from rbfoundry.search.nodes.fitting import without_dead_gates
from rbfoundry.search.nodes.net import WIDTH, Gate, Net, Quorum, Term, delivery, owned_by, reads, slots


class Template:
    """A net that is right within `tolerance`."""

    def __init__(self, net: Net, tolerance: Tolerance) -> None:
        self.net, self._tolerance, self._senders = net, tolerance, net.senders()
        listeners = (node for node in range(net.size) if node not in self._senders)
        self._listener = sorted(listeners, key=lambda node: reads(net.gates[delivery(node)]).bit_count())[:1]
        self._gates: dict[int, dict[int, Gate]] = defaultdict(dict)  # by node and slot
        self._peers: dict[int, Counter[int]] = defaultdict(Counter)  # signals that are counted with each
        for slot, gate in net.gates.items():
            self._gates[slot // WIDTH][slot] = gate
            for quorum in (quorum for term in gate for quorum in term.quorums):
                for signal in (signals := list(slots(quorum.signals))):
                    self._peers[signal].update(signals)

    def transposed(self, target: Tolerance, senders: int, random: Random) -> Net | None:
        """None if some node could never deliver."""
        others = random.sample(self._senders[1:], len(self._senders) - 1)
        if not others:
            return None
        models = [0, *(others[at % len(others)] for at in range(senders - 1)), *self._listener]
        clones: dict[int, int] = defaultdict(int, {0: 1})  # of each old signal
        for node, model in enumerate(models):
            for slot in self._gates[model]:
                clones[slot] |= 1 << node * WIDTH + slot % WIDTH
        gates = {}
        for node, model in enumerate(models):
            inputs = self._inputs(node, model, clones)
            if node:
                self._top_up(node, inputs, clones, target.degree, random)
            for slot, gate in self._gates[model].items():
                new, high = node * WIDTH + slot % WIDTH, random.random() < 0.5
                terms = []
                for term in gate:
                    quorums = sorted(term.quorums, key=lambda one: -one.signals.bit_count())
                    sets = [reduce(or_, (inputs[old] for old in slots(one.signals))) for one in quorums]
                    if all(slot in self._peers[old] for old in slots(quorums[0].signals)):
                        sets[0] |= clones[slot]  # A gate cannot count itself, but can its clones.
                    sets = [signals & ~(1 << new) for signals in sets]
                    if all(sets):
                        terms.append(Term(self._recounted(quorums, sets, target, high, random), term.relay))
                gates[new] = tuple(terms)
        return without_dead_gates(Net(len(models), gates))

    def _inputs(self, node: int, model: int, clones: dict[int, int]) -> dict[int, int]:
        """What a node reads for each signal that its model read: every clone, or just its own lock."""
        quorums = [one for gate in self._gates[model].values() for term in gate for one in term.quorums]
        counted = reduce(or_, (one.signals for one in quorums if one.signals.bit_count() > 2), 0)
        return {
            signal: clones[signal] & (owned_by(node) if 1 << signal & owned_by(model) & ~counted else -1)
            for one in quorums
            for signal in slots(one.signals)
        }

    def _top_up(
        self, node: int, inputs: dict[int, int], clones: dict[int, int], degree: int, random: Random
    ) -> None:
        """Adds signals like those that the node reads, until it hears from `degree` others."""
        while True:
            writers = {node, *(signal // WIDTH for signal in slots(reduce(or_, inputs.values())))}
            if len(writers) > degree:
                return
            odds = {
                (old, new): together**2 * (1 if inputs[old] else 5)
                for old in inputs
                for peer, together in self._peers[old].items()
                for new in slots(clones[peer] if old and peer else 0)
                if new // WIDTH not in writers
            }
            if not odds:
                return
            [(old, new)] = random.choices(list(odds), list(odds.values()))
            inputs[old] |= 1 << new

    def _recounted(
        self, quorums: list[Quorum], sets: list[int], target: Tolerance, high: bool, random: Random
    ) -> tuple[Quorum, ...]:
        """The widest quorum takes the change. `high` settles a count that was both the least and the most."""
        wide, *narrow = quorums
        count = wide.least + sum(one.least for one in narrow if one.signals & ~wide.signals)
        offered = reduce(or_, (one.signals for one in quorums)).bit_count()
        above, below = count - self._tolerance.liars - 1, offered - self._tolerance.faults - count
        least, most = target.liars + 1, reduce(or_, sets).bit_count() - target.faults
        if above < 0:
            new = count
        elif below < 0:
            new = max(most - below, least) if above else least
        elif above == below == 0:
            new = max(most, least) if high else least
        else:
            new = least + max(int((most - least) * above / (above + below) + random.random()), 0)
        counts = [wide.least + new - count, *(one.least for one in narrow)]
        return tuple(Quorum(max(min(k, of.bit_count()), 1), of) for k, of in zip(counts, sets, strict=True))
