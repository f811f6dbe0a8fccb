"""Turns a circuit of crowds into a protocol, and a protocol into a circuit."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace
from itertools import accumulate, product
from random import Random

from rbfoundry.core.protocol import ORIGIN, Action, Protocol, Rule, Test, mask, ranks
from rbfoundry.language.roles import with_roles
from rbfoundry.search.crowds.circuit import MOST_CROWDS, STRIDE, Circuit, Term, delivery_of, is_delivery
from rbfoundry.search.nodes import net as per_node
from rbfoundry.search.nodes.fitting import to_net

_TYPING_TRIES = 20  # for each signal


def to_protocol(circuit: Circuit, ring: int = 0) -> Protocol:
    """Each crowd becomes a role. If `ring` is not 0, a flood goes to just so many of its sender's crowd."""
    crowds = sorted(circuit.sizes, key=lambda crowd: (crowd in circuit.listeners, crowd))
    ends = accumulate(circuit.sizes[crowd] for crowd in crowds)
    members = {one: mask(range(end - circuit.sizes[one], end)) for one, end in zip(crowds, ends, strict=True)}
    types = _types(circuit)

    def actions(slot: int) -> Iterator[Rule]:
        own = members[slot // STRIDE]
        readers = sum(members[crowd] for crowd in crowds if circuit.hears[crowd] >> slot & 1)
        if 0 < ring < own.bit_count() - 1 and circuit.is_flood(slot):
            readers &= ~own
            yield Rule(0, (), Action.SEND, types[slot], own, ring)
        if readers:
            yield Rule(0, (), Action.SEND, types[slot], readers)

    places: dict[Rule, int] = defaultdict(int, dict.fromkeys(actions(0), ORIGIN))
    for slot, gate in circuit.gates.items():
        for term, rule in product(
            gate, [Rule(0, (), Action.DELIVER)] if is_delivery(slot) else actions(slot)
        ):
            on_broadcast = slot < STRIDE and term.least == 1 and term.inputs & 1
            for tests in [()] if on_broadcast else _triggers(term, types, members):
                action = Action.RELAY if term.relay else rule.action
                places[rule._replace(tests=tests, action=action)] |= members[slot // STRIDE]
    rules = [rule._replace(at=at) for rule, at in places.items()]
    return with_roles(circuit.nodes, _without_idle_echo(rules, types[0]))


def _without_idle_echo(rules: list[Rule], kind: int) -> list[Rule]:
    """The origin does not send its broadcast to itself unless it counts that message."""
    own_tests = (test for rule in rules if rule.at & ORIGIN for test in rule.tests)
    if rules[0].tests or any(test.type == kind and test.senders & ORIGIN for test in own_tests):
        return rules
    others = rules[0].to & ~ORIGIN
    return [rules[0]._replace(to=others), *rules[1:]] if others else rules[1:]


def _triggers(term: Term, types: dict[int, int], members: dict[int, int]) -> Iterator[tuple[Test, ...]]:
    """A test counts one type at one weight, so a mixed term needs a rule for each way to meet it."""
    senders: dict[tuple[int, int], int] = defaultdict(int)
    for signal in ranks(term.inputs):
        senders[1 + (term.doubled >> signal & 1), types[signal]] |= members[signal // STRIDE]

    def ways(groups: list[tuple[int, int]], needed: int) -> Iterator[tuple[Test, ...]]:
        if needed <= 0:
            yield ()
        elif groups:
            (weight, kind), nodes = groups[0], senders[groups[0]]
            yield from ways(groups[1:], needed)
            for count in range(1, min(nodes.bit_count(), -(-needed // weight)) + 1):
                yield from (
                    (Test(kind, count, nodes), *rest) for rest in ways(groups[1:], needed - weight * count)
                )

    return ways(sorted(senders, reverse=True), term.least)


def _types(circuit: Circuit) -> dict[int, int]:
    """A type for each signal, such that few terms count several. A crowd's signals need different ones."""
    terms = [ranks(term.inputs) for gate in circuit.gates.values() for term in gate]
    signals, random = [0, *(slot for slot in circuit.gates if not is_delivery(slot))], Random(0)

    def mixing(types: dict[int, int]) -> int:
        return sum((1 << 2 * len({types[signal] for signal in term})) - 4 for term in terms)

    best = {signal: signal % STRIDE for signal in signals}
    least = mixing(best)
    for _ in range(_TYPING_TRIES * len(signals)):
        if not least:
            break
        types, kind = dict(best), random.randrange(STRIDE)
        for signal in random.choice(terms) if random.random() < 0.5 else [random.choice(signals)]:
            first = signal - signal % STRIDE
            for sibling in range(first, first + STRIDE):
                if types.get(sibling) == kind:
                    types[sibling] = types[signal]
            types[signal] = kind
        if (mixed := mixing(types)) <= least:
            best, least = types, mixed
    return best


def to_circuit(protocol: Protocol) -> Circuit | None:
    """Like nodes become a crowd. Of two tests joined by `and` only their sum is kept, so it may be wrong."""
    flooded = replace(protocol, rules=tuple(rule._replace(next=0) for rule in protocol.rules))
    net = to_net(flooded, doubling=True)
    if not net or len(crowds := [[0], *net.like_nodes(net.size)]) > MOST_CROWDS:
        return None
    slots = {0: 0}
    for slot in range(1, per_node.delivery(0)):  # What the origin sends at once is its broadcast.
        if any(
            all(one.least == 1 and one.signals & 1 for one in term.quorums)
            for term in net.gates.get(slot, ())
        ):
            slots[slot] = 0
    for crowd, nodes in enumerate(crowds):
        for node in nodes:
            signals = sorted(
                slot for slot in net.gates if slot // per_node.WIDTH == node and slot not in slots
            )[:-1]
            places = range(max(crowd * STRIDE, 1), delivery_of(crowd))
            if len(signals) > len(places):
                return None
            slots |= dict(zip(signals, places, strict=False)) | {per_node.delivery(node): delivery_of(crowd)}

    def moved(signals: int) -> int:
        return mask(slots[slot] for slot in ranks(signals) if slot in slots)

    def gathered(term: per_node.Term) -> Term:
        inputs, doubled = 0, term.doubled
        for quorum in term.quorums:
            inputs, doubled = inputs | quorum.signals, doubled | inputs & quorum.signals
        return Term(moved(inputs), moved(doubled), sum(quorum.least for quorum in term.quorums), term.relay)

    gates = {slots[slot]: tuple(map(gathered, gate)) for slot, gate in net.gates.items() if slots.get(slot)}
    if not all(gates.get(delivery_of(crowd)) for crowd in range(len(crowds))):
        return None
    return Circuit(dict(enumerate(map(len, crowds))), gates)
