"""Turns a violating state into a short trace. Untrusted: the replayer judges what comes out.

A violating state alone gives the trace, so no parent is stored. The kernel outlines a run in which every node
does all that it can, without the faulty messages that a final state does not need. The trace keeps only the
steps that the violation depends on, and for validity and totality adds those that correct nodes then owe.
"""

from collections import deque
from typing import Any, NamedTuple

from rbfoundry.check._native import ffi, lib
from rbfoundry.check.space import Space
from rbfoundry.core.pairs import Pairs, listed, partners
from rbfoundry.core.protocol import ORIGIN, Action, Rule, Test, ranks
from rbfoundry.core.step import Node, Program
from rbfoundry.core.trace import Deliver, Receive, Send, Step, Trace, TraceError

_uncleared = ffi.new_allocator(should_clear_after_alloc=False)


class _Firing(NamedTuple):
    """One node acts on one rule. `time` orders the firings of a run."""

    time: int
    node: int
    value: int
    rule: Rule
    targets: int


def trace_to(space: Space, state: bytes) -> Trace:
    """Raises TraceError if the state shows no violation."""
    attack = _uncleared("Attack *")
    if len(state) != space.width or not lib.space_attack(space.native, state, attack):
        raise TraceError("the state shows no violation")
    outline = _Outline(space, attack)
    if wrong := outline.wrong_deliveries():
        return _Slice(outline, wrong).trace()
    blocking = outline.blocking_sends()
    if outline.correct & ORIGIN:  # validity: tell it without forgeries if silence is enough
        trace, everyone_delivered = _Slice(outline, []).final_trace()
        return _Slice(outline, blocking).final_trace()[0] if everyone_delivered else trace
    return _Slice(outline, [*outline.deliveries[0][:1], *blocking]).final_trace()[0]


class _Outline:
    """The kernel's run, indexed by what was sent and delivered."""

    def __init__(self, space: Space, attack: Any) -> None:
        self.protocol = space.protocol
        self.attack = attack
        self.liars: int = attack.faulty.liars
        self.crashers: int = attack.faulty.crashers
        self.correct: int = self.protocol.everyone & ~self.liars & ~self.crashers
        self.cut: Pairs = int.from_bytes(ffi.buffer(attack.cut.partners), "little")
        self.firings: list[_Firing] = []
        self.sends: dict[tuple[int, int], list[_Firing]] = {}  # by (type, value), in order
        self.deliveries: tuple[list[_Firing], list[_Firing]] = ([], [])  # those that count, by value
        for logged in attack.firing[0 : attack.firings]:
            rule, value, nodes = space.rules[logged.rule], logged.value, logged.nodes
            if rule.action is Action.DELIVER:
                index, nodes = self.deliveries[value], nodes & attack.counted
            else:
                index = self.sends.setdefault((rule.type, value), [])
            for node in ranks(nodes):
                firing = _Firing(len(self.firings), node, value, rule, rule.targets(node))
                self.firings.append(firing)
                index.append(firing)

    def sure_at(self, node: int) -> int:
        """The senders whose messages must reach a correct node."""
        return self.correct & ~partners(self.cut, node)

    def wrong_deliveries(self) -> list[_Firing]:
        """Deliveries in the run that break integrity or consistency. They need no final state."""
        zeros, ones = self.deliveries
        if not self.liars & ORIGIN:
            return ones[:1]
        return next(([zero, one] for zero in zeros for one in ones if zero.node != one.node), [])

    def blocking_sends(self) -> list[_Firing]:
        """The sends of value 1 that take a lock which a correct node would otherwise owe to value 0."""
        return [
            self.first_send(node, kind, 1)
            for kind in range(len(self.protocol.types))
            for node in ranks(self.attack.blocked[kind] & self.correct)
        ]

    def first_send(self, node: int, kind: int, value: int) -> _Firing:
        for firing in self.sends.get((kind, value), ()):
            if firing.node == node:
                return firing
        raise TraceError(f"node {node} never takes its lock for {self.protocol.types[kind]}({value})")

    def causes(self, firing: _Firing, test: Test) -> dict[int, _Firing | None]:
        """Just enough senders for a test, each with its firing, or None for a liar."""
        kind, count, senders = test
        node, earlier = firing.node, self.sends.get((kind, firing.value), ())
        lying: dict[int, _Firing | None] = dict.fromkeys(ranks(self.liars & senders))
        honest: dict[int, _Firing | None] = {}
        for send in earlier:
            if send.time < firing.time and send.targets >> node & 1 and senders >> send.node & 1:
                honest.setdefault(send.node, send)
        if self.attack.goal != lib.FINAL or firing.value or not self.correct >> node & 1:
            choice = lying | honest  # a lie needs no steps to lead up to it
        else:
            # A faulty message may oblige this node to do more, so it takes no more than the kernel did.
            choice = {sender: send for sender, send in honest.items() if self.sure_at(node) >> sender & 1}
            if len(choice) < count:
                choice |= self._help(node, kind, lying | honest)
        return dict(list(choice.items())[:count])

    def _help(self, node: int, kind: int, offered: dict[int, _Firing | None]) -> dict[int, _Firing | None]:
        taken = {}
        for channel in self.attack.channel[0 : self.attack.channels]:
            if channel.type == kind:
                faulty = channel.senders & ~self.sure_at(node)
                for sender in [sender for sender in offered if faulty >> sender & 1][: channel.help[node]]:
                    taken[sender] = offered[sender]
        return taken


class _Slice:
    """The firings that some goals depend on, and the messages that pass between them."""

    def __init__(self, outline: _Outline, goals: list[_Firing]) -> None:
        self.outline = outline
        self.receivers = {goal.time: 0 for goal in goals}  # of each firing that is kept
        self.receipts: dict[int, list[tuple[int, int]]] = {}  # the (sender, type) pairs that each waits for
        for firing in reversed(outline.firings):
            if firing.time in self.receivers:
                self._keep_causes(firing)

    def _keep_causes(self, firing: _Firing) -> None:
        outline, (time, node, value, rule, _) = self.outline, firing
        receipts = self.receipts[time] = []
        for test in rule.tests:
            for sender, cause in outline.causes(firing, test).items():
                receipts.append((sender, test.type))
                if cause:
                    self.receivers[cause.time] = self.receivers.get(cause.time, 0) | 1 << node
        if rule.action is Action.RELAY and outline.attack.locked_to[1 - value][rule.type] >> node & 1:
            self.receivers.setdefault(outline.first_send(node, rule.type, 1 - value).time, 0)

    def trace(self) -> Trace:
        """The kept steps alone. A node is listed as faulty only if the run needs it to be.

        That is a placement on a network too, where any of a placement's liars alone, with no cut, make one.
        """
        steps = self._steps(None)
        heard = {step.sender for step in steps if isinstance(step, Receive)}
        heard |= {0} if self.outline.protocol.signed else set()  # Only a lying origin signs value 1.
        return Trace(tuple(liar for liar in ranks(self.outline.liars) if liar in heard), (), tuple(steps))

    def final_trace(self) -> tuple[Trace, bool]:
        """The kept steps, then all that correct nodes owe. Also says whether every one of them delivers 0."""
        outline, names = self.outline, self.outline.protocol.types
        nodes = {
            rank: Node[int](Program(outline.protocol, rank), None if rank else 0)
            for rank in ranks(outline.correct)
        }
        steps = self._steps(nodes)
        in_flight = deque((rank, *sent) for rank, node in nodes.items() for sent in node.sent.items())

        def act(rank: int, node: Node[int], rules: Any, value: int) -> None:
            sends, delivered = node.run(rules, value)
            for kind, to in sends:
                steps.append(Send(rank, tuple(ranks(to)), names[kind], value))
                in_flight.append((rank, (kind, value), to))
            if delivered:
                steps.append(Deliver(rank, value))

        for rank, node in nodes.items():
            for value in {0} | {value for _, value in node.received}:
                act(rank, node, node.program.rules, value)
        while in_flight:  # a round at a time, so that each node's receipts stand together
            arriving = list(in_flight)
            in_flight.clear()
            for rank, node in nodes.items():
                values = set()
                for sender, (kind, value), to in arriving:
                    must_arrive = to >> rank & outline.sure_at(rank) >> sender & 1
                    if must_arrive and node.receive(sender, kind, value):
                        steps.append(Receive(rank, sender, names[kind], value))
                        values.add(value)
                for value in values:
                    act(rank, node, node.program.rules, value)
        trace = Trace(
            tuple(ranks(outline.liars)), tuple(ranks(outline.crashers)), tuple(steps), listed(outline.cut)
        )
        return trace, all(node.delivered == 0 for node in nodes.values())

    def _steps(self, nodes: dict[int, Node[int]] | None) -> list[Step]:
        """Write the kept firings down. `nodes` take them too, and send to all their targets at once."""
        names = self.outline.protocol.types
        steps: list[Step] = []
        received = set()
        for time in sorted(self.receivers):
            _, rank, value, rule, targets = self.outline.firings[time]
            node = nodes.get(rank) if nodes else None
            for sender, kind in self.receipts[time]:
                if (receipt := Receive(rank, sender, names[kind], value)) not in received:
                    received.add(receipt)
                    steps.append(receipt)
                    if node:
                        node.receive(sender, kind, value)
            if rule.action is Action.DELIVER:
                steps.append(Deliver(rank, value))
                if node:
                    node.deliver(value)
                continue
            # A send that only takes a lock still needs one receiver.
            to = node.send(rule.type, value, targets) if node else self.receivers[time] or targets & -targets
            if to:
                steps.append(Send(rank, tuple(ranks(to)), names[rule.type], value))
        return steps
