"""Reads any protocol as a net. The result is only a place to start: what does not fit is left out.

A gate has few terms of at most two quorums. So the many rules that `export` made of one quorum are folded
back, by covering the gate's truth table with larger quorums.
"""

from collections import Counter, defaultdict
from functools import cache, reduce
from itertools import chain, combinations, islice, pairwise, permutations, product
from math import comb
from operator import and_, or_

from rbfoundry.core.protocol import Action, Protocol, mask, ranks
from rbfoundry.search.nodes.net import (
    BROADCAST,
    WIDTH,
    Gate,
    Net,
    Quorum,
    Term,
    delivery,
    reads,
    renumbered,
    slots,
)

_MOST_INPUTS = 14  # of a gate whose truth table is worked out
_MOST_CASES = 32  # into which a term of three or more quorums is split

_Signal = tuple[int, int, tuple[int, ...]]
"""A sender, a type, and the rules that send it."""


def to_net(protocol: Protocol, *, share_locks: bool = True, doubling: bool = False) -> Net | None:
    """None if some node could never deliver.

    A type that a node sends to different nodes on different conditions becomes several signals. Without
    `share_locks` each has a lock of its own, which leaves a walk freer but may make the net wrong.
    With `doubling`, signals count twice where that saves terms.
    """
    rules = protocol.rules
    causes: dict[tuple[int, int, int], list[int]] = defaultdict(
        list
    )  # of each message, the rules that send it
    for index, rule in enumerate(rules):
        for sender in ranks(rule.at) if rule.action is not Action.DELIVER else ():
            for receiver in ranks(rule.targets(sender)):
                causes[sender, rule.type, receiver].append(index)

    # Messages of one sender and type that have the same causes are one signal.
    signals: dict[_Signal, int] = {}
    carrier: dict[tuple[int, int, int], int] = {}
    next_slot, hears_broadcast = [WIDTH * node + (node == 0) for node in range(protocol.n)], set()
    receivers: dict[_Signal, list[int]] = defaultdict(list)
    for (sender, kind, receiver), indices in sorted(causes.items()):
        if receiver not in hears_broadcast and any(not rules[index].tests for index in indices):
            hears_broadcast.add(receiver)
            carrier[sender, kind, receiver] = 0
        else:
            receivers[sender, kind, tuple(indices)].append(receiver)
    for sender in range(protocol.n):
        _make_room(receivers, sender, delivery(sender) - next_slot[sender])
    for key, nodes in receivers.items():
        sender, kind, _ = key
        if next_slot[sender] < delivery(sender):
            signals[key] = next_slot[sender]
            next_slot[sender] += 1
            carrier |= {(sender, kind, node): signals[key] for node in nodes}

    def gate_at(node: int, indices: tuple[int, ...]) -> Gate:
        terms = []
        for rule in (rules[index] for index in indices):
            quorums = [
                Quorum(
                    count,
                    sum(1 << carrier[key] for s in ranks(senders) if (key := (s, kind, node)) in carrier),
                )
                for kind, count, senders in rule.tests
            ]
            terms.append(Term(tuple(quorums) or (Quorum(1, BROADCAST),), rule.action is Action.RELAY))
        return tuple(terms)

    gates = {slot: gate_at(sender, indices) for (sender, _, indices), slot in signals.items()}
    for node in range(protocol.n):
        own = (i for i, rule in enumerate(rules) if rule.action is Action.DELIVER and rule.at >> node & 1)
        gates[delivery(node)] = gate_at(node, tuple(own))
    gates = {slot: _folded(gate, doubling) for slot, gate in Net(protocol.n, gates).pruned().gates.items()}
    uses = Counter((sender, kind) for (sender, kind, _), slot in signals.items() if slot in gates)
    for (sender, kind, _), slot in signals.items():
        if share_locks and slot in gates and uses[sender, kind] > 1:
            gates[slot] = tuple(term._replace(lock=kind + 1) for term in gates[slot])
    return without_dead_gates(Net(protocol.n, gates))


def _make_room(receivers: dict[_Signal, list[int]], sender: int, room: int) -> None:
    """Let the most alike signals of one type stand in for each other, so that no message is left out."""
    while len(own := [key for key in receivers if key[0] == sender]) > room:
        pairs = [(one, other) for one, other in permutations(own, 2) if one[1] == other[1]]
        if not pairs:
            return
        gone, kept = min(pairs, key=lambda pair: (*_unlikeness(*pair), len(receivers[pair[0]])))
        receivers[kept] += receivers.pop(gone)


def _unlikeness(gone: _Signal, kept: _Signal) -> tuple[int, int]:
    """The causes that its receivers would lose, and those that they would gain."""
    return len({*gone[2]} - {*kept[2]}), len({*kept[2]} - {*gone[2]})


def without_dead_gates(net: Net) -> Net | None:
    """Drops the terms and signals that can never fire. None if that leaves a node unable to deliver."""
    gates, before = dict(net.gates), None
    while gates != before:
        before, gates = gates, {}
        for slot, gate in before.items():
            others = {other: other for other in (0, *before) if other != slot}
            if alive := renumbered(gate, others.get):
                gates[slot] = alive
    return Net(net.size, gates).pruned() if all(delivery(node) in gates for node in range(net.size)) else None


def _folded(gate: Gate, doubling: bool) -> Gate:
    inputs = list(slots(reads(gate)))
    is_short = len(gate) <= 2 and all(len(term.quorums) <= (1 if doubling else 2) for term in gate)
    if len(inputs) > _MOST_INPUTS or is_short:
        return tuple(term for term in gate if len(term.quorums) <= 2)
    columns = dict(zip(inputs, _columns(len(inputs)), strict=True))

    @cache
    def met(quorum: Quorum) -> int:
        reached = [-1] + [0] * quorum.least
        for signal in slots(quorum.signals):
            reached[1:] = [now | fewer & columns[signal] for fewer, now in pairwise(reached)]
        return reached[-1]

    @cache
    def table(term: Term) -> int:
        return reduce(or_, (reduce(and_, map(met, plain.quorums)) for plain in term.undoubled()), 0)

    def widened(term: Term, within: int) -> Term:
        for place, signal in product(range(len(term.quorums)), inputs):
            quorums = list(term.quorums)
            quorums[place] = Quorum(quorums[place].least, quorums[place].signals | 1 << signal)
            if not table(wider := Term(tuple(quorums), doubled=term.doubled)) & ~within:
                term = wider
        return term

    def merit(term: Term) -> tuple[int, int, int]:
        return (table(term) & ~covered).bit_count(), -len(term.quorums), -term.doubled

    folded: list[Term] = []
    covered = 0
    for relay in (True, False):
        terms = [term for term in gate if term.relay == relay]
        whole = reduce(or_, map(table, terms), covered)
        merges = {Term(merge) for term in terms for merge in _merges(term.quorums)}
        merges |= {merge for term in terms if doubling for merge in _doublings(term.quorums)}
        choices = [widened(merge, whole) for merge in sorted(merges) if not table(merge) & ~whole]
        within_reach = reduce(or_, map(table, choices), covered)
        left_out = [term for term in terms if table(term) & ~within_reach]
        choices += [widened(case, whole) for term in left_out for case in _cases(term.quorums)]
        while choices := [choice for choice in choices if table(choice) & ~covered]:
            best = max(choices, key=merit)
            folded.append(best._replace(relay=relay))
            covered |= table(best)
    return tuple(folded)


def _cases(quorums: tuple[Quorum, ...]) -> list[Term]:
    """Terms of two quorums that together say the same: one is kept, and the rest are spelled out."""
    *rest, kept = sorted(quorums, key=lambda q: comb(q.signals.bit_count(), q.least))
    ways = islice(product(*(combinations(slots(q.signals), q.least) for q in rest)), _MOST_CASES)
    needs = sorted({mask(set(chain(*way))) for way in ways})
    return [Term((kept, Quorum(signals.bit_count(), signals))) for signals in needs]


def _doublings(quorums: tuple[Quorum, ...]) -> list[Term]:
    """Ways to make one of them, whether they are apart or nested, with the signals of one doubled."""
    signals, counts = reduce(or_, (q.signals for q in quorums)), [q.least for q in quorums]
    return [
        Term((Quorum(least + q.least, signals),), doubled=q.signals)
        for q, least in product(quorums, (sum(counts), max(counts)))
        if q.signals != signals
    ]


def _merges(quorums: tuple[Quorum, ...]) -> list[tuple[Quorum, ...]]:
    """Each way to add them up into one or two."""
    merges = []
    for sides in product((0, 1), repeat=len(quorums) - 1):
        parts = [[q for q, side in zip(quorums, (0, *sides), strict=True) if side == one] for one in (0, 1)]
        merges.append(
            tuple(
                Quorum(sum(q.least for q in part), reduce(or_, (q.signals for q in part)))
                for part in parts
                if part
            )
        )
    return merges


@cache
def _columns(inputs: int) -> list[int]:
    """For each input, the rows of a truth table in which it is set."""
    rows = (1 << (1 << inputs)) - 1
    return [rows // ((1 << (1 << place)) + 1) << (1 << place) for place in range(inputs)]
