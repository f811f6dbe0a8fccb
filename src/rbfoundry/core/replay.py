"""Replays a trace against the literal semantics. Knows nothing of how the trace was found."""

from rbfoundry.core.adversary import Adversary, Faults
from rbfoundry.core.pairs import Pair, pairs_of, partners
from rbfoundry.core.properties import violations
from rbfoundry.core.protocol import Protocol, mask, ranks
from rbfoundry.core.step import Node, Program
from rbfoundry.core.trace import Receive, Send, Step, Trace, TraceError

VALUES = (0, 1)


def is_uniform(
    model: Faults, liars: tuple[int, ...], crashers: tuple[int, ...], cut: tuple[Pair, ...] = ()
) -> bool:
    """Whether deliveries by these crashers count. Raises TraceError unless the model has this placement."""
    if not all(0 <= rank < model.n for pair in cut for rank in pair):
        raise TraceError(f"the cut pairs are {list(cut)}: expected ranks below {model.n}")
    if not isinstance(model, Adversary):
        if len(liars) > model.liars or len(crashers) > model.crashes:
            raise TraceError(f"{len(liars)} liars and {len(crashers)} crashers are outside {model.fault}")
        if cut:
            raise TraceError(f"the trace cuts links, which {model.fault} does not allow")
        return model.uniform
    if (placement := model.placement(mask(liars), mask(crashers), pairs_of(cut))) is None:
        severed = f", with the cut pairs {list(cut)}," if cut else ""
        raise TraceError(
            f"the liars {list(liars)} and the crashers {list(crashers)}{severed} are not a placement of "
            f"{model.fault}"
        )
    return placement.uniform


class Run:
    """The state of a whole group. `nodes` holds every node that is not a liar."""

    def __init__(
        self,
        protocol: Protocol,
        model: Faults,
        liars: tuple[int, ...],
        crashers: tuple[int, ...],
        cut: tuple[Pair, ...] = (),
    ) -> None:
        faulty = liars + crashers
        if protocol.n != model.n:
            raise TraceError(f"the protocol is for n = {protocol.n}, but the model has n = {model.n}")
        if len(set(faulty)) < len(faulty) or not all(0 <= rank < model.n for rank in faulty):
            raise TraceError(f"the faulty nodes are {list(faulty)}: expected distinct ranks below {model.n}")
        self.uniform = is_uniform(model, liars, crashers, cut)
        self.cut = pairs_of(cut)
        self.model, self.is_signed = model, protocol.signed
        self.crashers = frozenset(crashers)
        self.correct = protocol.everyone & ~mask(faulty)
        self.kinds = {name: kind for kind, name in enumerate(protocol.types)}
        self.nodes: dict[int, Node[int]] = {
            rank: Node(Program(protocol, rank), 0 if rank == 0 else None)
            for rank in range(model.n)
            if rank not in liars
        }

    def take(self, step: Step) -> None:
        """Take one step, or raise TraceError if it is not allowed."""
        node = self.nodes.get(step.node)
        if node is None:
            raise TraceError(f"node {step.node} is a liar or does not exist, so it takes no steps")
        if step.value not in VALUES:
            raise TraceError(f"the value is {step.value}: expected 0 or 1")
        if isinstance(step, Receive):
            kind = self._kind(step.type, (step.sender,))
            sender = self.nodes.get(step.sender)
            if sender is not None and not sender.sent.get((kind, step.value), 0) >> step.node & 1:
                raise TraceError(f"node {step.sender} has not sent {step.type}({step.value}) to {step.node}")
            if step.value != 0 and self.is_signed and 0 in self.nodes:
                raise TraceError(f"the origin does not lie, so it has not signed the value {step.value}")
            node.receive(step.sender, kind, step.value)
        elif isinstance(step, Send):
            kind = self._kind(step.type, step.to)
            if refused := mask(step.to) & ~node.may_send(kind, step.value):
                raise TraceError(
                    f"node {step.node} may not send {step.type}({step.value}) to {ranks(refused)}"
                )
            node.send(kind, step.value, mask(step.to))
        elif node.may_deliver(step.value):
            node.deliver(step.value)
        else:
            raise TraceError(f"node {step.node} may not deliver {step.value}")

    def is_final(self) -> bool:
        for rank in ranks(self.correct):
            node = self.nodes[rank]
            if any(node.has_step(value) for value in VALUES):
                return False
            for message, receivers in node.sent.items():
                for receiver in ranks(receivers & self.correct & ~partners(self.cut, rank)):
                    if not self.nodes[receiver].received.get(message, 0) >> rank & 1:
                        return False
        return True

    def violations(self) -> tuple[str, ...]:
        delivered = {rank: node.delivered for rank, node in self.nodes.items()}
        return violations(delivered, self.crashers, uniform=self.uniform, final=self.is_final())

    def _kind(self, name: str, peers: tuple[int, ...]) -> int:
        if name not in self.kinds:
            raise TraceError(f"the type is {name[:40]!r}: expected one of {', '.join(self.kinds)}")
        if not peers or min(peers) < 0 or max(peers) >= self.model.n:
            raise TraceError(f"the step names nodes {list(peers)}: expected ranks below {self.model.n}")
        return self.kinds[name]


def replay(protocol: Protocol, model: Faults, trace: Trace) -> tuple[str, ...]:
    """The properties that the last state violates. Raises TraceError at a step that is not allowed."""
    run = Run(protocol, model, trace.liars, trace.crashers, trace.cut)
    for number, step in enumerate(trace.steps, 1):
        try:
            run.take(step)
        except TraceError as error:
            raise TraceError(f"step {number}: {error}") from None
    return run.violations()
