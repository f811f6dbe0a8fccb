"""What an engineer could miss about a verified protocol: lone deliveries, traffic, load and links."""

from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

from rbfoundry.core.model import Model
from rbfoundry.core.protocol import ORIGIN, Action, Protocol, Rule, Test, ranks
from rbfoundry.core.step import Node, Program
from rbfoundry.explain.words import counted
from rbfoundry.language.cost import floodable


class Load(NamedTuple):
    """One node's messages in a broadcast with no faults, those to itself aside."""

    rank: int
    sent: int
    received: int


def facts(protocol: Protocol, models: Sequence[Model]) -> list[str]:
    """Sentences about a protocol that is verified under each of `models`."""
    load = loads(protocol)
    total = sum(node.sent for node in load)
    busiest = max(load, key=lambda node: node.sent + node.received)
    who = f"node {busiest.rank}, counting on from the origin" if busiest.rank else "the origin"
    links = protocol.n * (protocol.n - 1) // 2
    return [
        *dict.fromkeys(_lone_delivery(protocol, model) for model in models),
        _traffic(total, [most_messages(protocol, model) for model in models]),
        f"The busiest controller ({who}) sends {busiest.sent} and receives "
        f"{counted(busiest.received, 'message')} in each broadcast.",
        f"Every controller needs a link to every other ({counted(links, 'link')}) and serves in every role, "
        "because the roles rotate with the controller that broadcasts.",
    ]


def idle_uniform(model: Model) -> str | None:
    """A remark for a model that asks for `uniform` where it means nothing."""
    if model.uniform and not model.crashes:
        return f"uniform adds nothing to {replace(model, uniform=False).fault}, which has no crashes."
    return None


def loads(protocol: Protocol) -> list[Load]:
    sent, received = [0] * protocol.n, [0] * protocol.n
    for rank, node in _run_among(protocol, protocol.everyone).items():
        for receivers in node.sent.values():
            for receiver in ranks(receivers & ~(1 << rank)):
                sent[rank] += 1
                received[receiver] += 1
    return [Load(rank, sent[rank], received[rank]) for rank in range(protocol.n)]


def most_messages(protocol: Protocol, model: Model) -> int | None:
    """An upper bound on what correct nodes send in one broadcast, or None if liars can flood.

    Crashes only take messages away. Liars may set off every rule: a `send` for one value, and a `relay`
    for each value that gets relayed at all.
    """
    if not model.liars:
        return sum(node.sent for node in loads(protocol))
    if floodable(protocol, model):
        return None
    values = _relayed_values(protocol, model.liars)
    reach: dict[tuple[int, int, bool, bool], int] = {}
    for rule in protocol.rules:
        for rank in ranks(rule.at) if rule.action is not Action.DELIVER else ():
            each_value = rule.action is Action.RELAY and bool(rule.tests)
            place = (rank, rule.type, each_value, _adds_a_value(protocol, rule))
            reach[place] = reach.get(place, 0) | rule.targets(rank) & ~(1 << rank)
    return sum(
        targets.bit_count() * (values if each_value else 1)
        for (_, _, each_value, _), targets in reach.items()
    )


def _adds_a_value(protocol: Protocol, rule: Rule) -> bool:
    """Whether `rule` relays the broadcast's value though the origin's lock of that type may hold another."""
    if rule.action is not Action.RELAY or rule.tests:
        return False
    return any(
        other.action is Action.SEND and other.type == rule.type and other.tests and other.at & ORIGIN
        for other in protocol.rules
    )


def _relayed_values(protocol: Protocol, liars: int) -> int:
    """A bound on the values that correct nodes relay. Each one's first relay uses up some nodes' locks."""
    lockers = [0] * len(protocol.types)
    twice = {rule.type for rule in protocol.rules if _adds_a_value(protocol, rule)}  # at the origin
    for rule in protocol.rules:
        if rule.action is Action.SEND or (rule.action is Action.RELAY and not rule.tests):
            lockers[rule.type] |= rule.at
    every_lock = sum(nodes.bit_count() for nodes in lockers) + len(twice)

    def locks(test: Test) -> int:
        second = test.type in twice and bool(test.senders & ORIGIN)
        return (lockers[test.type] & test.senders).bit_count() + second

    def first_relays(rule: Rule) -> int:
        return min(
            (locks(test) // (test.count - liars) for test in rule.tests if test.count > liars),
            default=every_lock,
        )

    relays = {rule.tests: rule for rule in protocol.rules if rule.action is Action.RELAY and rule.tests}
    return min(every_lock, sum(map(first_relays, relays.values())))


def _traffic(calm: int, bounds: list[int | None]) -> str:
    if None in bounds:
        return "Lying controllers can make healthy ones send without limit, so do not deploy this protocol."
    worst = max(bound for bound in bounds if bound is not None)
    if worst <= calm:
        return f"Faults add no traffic: healthy controllers never send more than {counted(calm, 'message')}."
    return (
        f"The budget counts the {counted(calm, 'message')} of a broadcast with no faults. "
        "Lying controllers may "
        f"provoke more, but healthy controllers never send more than {worst:,}."
    )


def _lone_delivery(protocol: Protocol, model: Model) -> str:
    if not model.crashes:
        remark = f" Here {idle_uniform(model)}" if model.uniform else ""
        return (
            f"Under {model.fault}, a controller that dies counts as faulty, "
            "and nothing is promised about what "
            "it delivered first: it may have acted alone. "
            f"Only a model with crash:C,uniform rules that out.{remark}"
        )
    if model.uniform:
        return (
            f"Under {model.fault}, no controller can deliver alone and then die: once one delivers, "
            "every healthy one does."
        )
    # The origin and perhaps one more node run cut off from the rest, and then crash.
    cut_off = [ORIGIN | (part & -part) for part in protocol.classes()] if model.crashes > 1 else [ORIGIN]
    shown = any(
        node.delivered is not None for nodes in cut_off for node in _run_among(protocol, nodes).values()
    )
    claim = (
        "a controller can deliver" if shown else "the proof does not rule out that a controller can deliver"
    )
    return (
        f"Under {model.fault}, {claim} alone and then die, having acted on a message that no survivor gets. "
        f"Ask for {replace(model, uniform=True).fault} to rule that out."
    )


def _run_among(protocol: Protocol, members: int) -> dict[int, Node[int]]:
    """The final state of a broadcast in which only `members`, the origin among them, hear anything."""
    nodes = {rank: Node(Program(protocol, rank), None if rank else 0) for rank in ranks(members)}
    pending = [(0, kind, to) for kind, to in nodes[0].run(nodes[0].program.on_broadcast, 0)[0]]
    while pending:
        sender, kind, to = pending.pop()
        for rank in ranks(to & members):
            node = nodes[rank]
            node.receive(sender, kind, 0)
            pending += [(rank, *send) for send in node.run(node.program.on_receive[kind], 0)[0]]
    return nodes
