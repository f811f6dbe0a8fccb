"""A real node whose scheduler is a counterexample: votes cross real links, but wait for their step."""

from collections.abc import Sequence

from rbfoundry.controller.machine.peers import Peer
from rbfoundry.controller.machine.streams import Candidate, Instance, Stream
from rbfoundry.controller.machine.wire import Votes
from rbfoundry.core.protocol import ranks
from rbfoundry.core.step import LocalRule
from rbfoundry.live.faults import DisturbedMachine, DisturbedVoting
from rbfoundry.live.orders import Step


class Refused(Exception):
    """The step function does not allow this step here."""


class SteeredVoting(DisturbedVoting):
    """A counterexample is the first slot of one stream of node 0, so ranks are places in the roster."""

    proposed = b"", b""  # at the origin: the stream and the value
    _steered = True
    _arrived: frozenset[tuple[int, int, bytes]] = frozenset()  # sender, type and value

    def propose(self, stream: Stream, slot: int, candidate: Candidate) -> None:
        self.proposed = stream.id, candidate.raw
        super().propose(stream, slot, candidate)

    def on_votes(self, peer: Peer, section: Votes) -> None:
        if self._steered:
            sender = self._streams.open(section.stream).ranks[peer.name]
            self._arrived |= {(sender, kind, value) for _, kind, value, _ in section.items}
        else:
            super().on_votes(peer, section)

    def receive(
        self, stream: Stream, slot: int, instance: Instance, candidate: Candidate, rank: int, kind: int
    ) -> None:
        if self._steered:
            self._arrived |= {(rank, kind, candidate.raw)}
        else:
            super().receive(stream, slot, instance, candidate, rank, kind)

    def act(
        self, stream: Stream, slot: int, instance: Instance, candidate: Candidate, rules: Sequence[LocalRule]
    ) -> None:
        if not self._steered:
            super().act(stream, slot, instance, candidate, rules)

    def take(self, step: Step) -> None:
        stream = self._streams.open(step.stream)
        instance = stream.instance(0)
        if step.do == "release":
            self._release(stream, instance, step.nodes)
            return
        candidate, sender = instance.candidate(step.value), step.nodes.bit_length() - 1
        if step.do == "receive" and (sender, step.kind, step.value) in self._arrived:
            instance.receive(sender, step.kind, candidate)
        elif step.do == "send" and not step.nodes & ~instance.may_send(step.kind, candidate):
            self.cast(
                stream, 0, instance, candidate, step.kind, instance.send(step.kind, candidate, step.nodes)
            )
        elif step.do == "deliver" and instance.may_deliver(candidate):
            instance.deliver(candidate)
            self.decide(stream, 0, instance, candidate)
        else:
            raise Refused(f"its rules do not allow it to {step.do} now")

    def _release(self, stream: Stream, instance: Instance, crashers: int) -> None:
        self._steered = False
        for candidate in list(instance.candidates.values()):
            self.act(stream, 0, instance, candidate, stream.program.rules)
        for sender, kind, value in sorted(self._arrived):
            if not crashers >> sender & 1:
                self.receive(stream, 0, instance, instance.candidate(value), sender, kind)


class SteeredMachine(DisturbedMachine):
    voting_class = SteeredVoting
    voting: SteeredVoting

    def take(self, step: Step, *, lies: bool) -> None:
        if lies:
            for node in ranks(step.nodes):
                self.say(self._config.names[node], Votes(step.stream, [(0, step.kind, step.value, b"")]))
        else:
            self.voting.take(step)
