"""A real node whose scheduler is a counterexample: votes cross real links, but wait for their step.

A counterexample is the first slot of node 0's ordinary lane. Each value is a batch that any node can build.
"""

from functools import cached_property

from rbfoundry.controller.machine.batches import Line, Signed, inline, make_batch
from rbfoundry.controller.machine.instance import Instance
from rbfoundry.controller.machine.wire import Vote
from rbfoundry.core.protocol import ranks
from rbfoundry.core.step import LocalRule
from rbfoundry.live.faults import DisturbedMachine, DisturbedVoting
from rbfoundry.live.orders import STEERED, Step

_TIME = 1  # in microseconds


class Refused(Exception):
    """The step function does not allow this step here."""


class SteeredVoting(DisturbedVoting):
    _steered = True
    _arrived: frozenset[tuple[int, int, bytes]] = frozenset()  # sender, type and hash

    def receive(self, instance: Instance, rank: int, kind: int, hash: bytes) -> None:
        if self._steered:
            self._arrived |= {(rank, kind, hash)}
        else:
            super().receive(instance, rank, kind, hash)

    def act(self, instance: Instance, hash: bytes, rules: tuple[LocalRule, ...]) -> None:
        if not self._steered:
            super().act(instance, hash, rules)

    def take(self, step: Step, instance: Instance, hash: bytes) -> None:
        node, sender = instance.node, step.nodes.bit_length() - 1
        if step.do == "release":
            self._release(instance, step.nodes)
        elif step.do == "receive" and (sender, step.kind, hash) in self._arrived:
            node.receive(sender, step.kind, hash)
        elif step.do == "send" and not step.nodes & ~node.may_send(step.kind, hash):
            self.cast(instance, hash, step.kind, node.send(step.kind, hash, step.nodes))
        elif step.do == "deliver" and node.may_deliver(hash):
            node.deliver(hash)
            self.decide(instance, hash)
        else:
            raise Refused(f"its rules do not allow it to {step.do} now")

    def _release(self, instance: Instance, unheard: int) -> None:
        self._steered = False
        self.resume(instance.lane)
        for sender, kind, hash in sorted(self._arrived):
            if not unheard >> sender & 1:
                self.receive(instance, sender, kind, hash)


class SteeredMachine(DisturbedMachine):
    voting_class = SteeredVoting
    voting: SteeredVoting

    @cached_property
    def _batches(self) -> list[Signed]:
        """A hash does not cover the signature, and no node checks that."""
        keys, group = self.context.keys, self.context.group
        return [make_batch(keys, group, 0, self.epoch, None, [Line(payload, _TIME)]) for payload in STEERED]

    def take(self, step: Step, *, lies: bool) -> None:
        instance, (ref, header, body) = (
            self.voting.instance(self.context.lane(0), 0),
            self._batches[step.value],
        )
        if step.do == "begin":
            for batch in self._batches:  # A node that has decided would take no vote for a new one.
                instance.candidate(batch.ref)
            if self._me == 0 and not lies:
                lane, first = instance.lane, self._batches[0]
                record = self.chains.check_body(lane, first.header, first.body)
                self.chains.add(lane, first.ref, record, first.body)
                self.voting.propose(lane, first.ref)
                self._begin_input()
        elif lies:
            for node in ranks(step.nodes):
                self.say(self._keys[node], Vote(0, 0, step.kind, inline(header, body)))
        else:
            self.voting.take(step, instance, ref.hash)
