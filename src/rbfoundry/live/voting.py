"""The machine's voting in a live run: it logs each instance, loses a crasher's votes, and can follow a trace.

A trace is the first slot of node 0's ordinary lane. Its votes cross real links, but wait for their step.
"""

from collections.abc import Sequence
from random import Random
from typing import Any

from rbfoundry.controller.streams.batches import Batch
from rbfoundry.controller.streams.peers import Peer
from rbfoundry.controller.streams.state import Row
from rbfoundry.controller.streams.votes.instance import Instance, Slots
from rbfoundry.controller.streams.votes.voting import Voting
from rbfoundry.controller.streams.wire import Header, Vote
from rbfoundry.core.protocol import mask, ranks
from rbfoundry.core.step import LocalRule
from rbfoundry.live.orders import Decided, Heard, Injected, Line, Proposed, Step


class DisturbedVoting(Voting):
    """While `protocol_alone` holds, nothing is stable and no instance waits for a quorum, so none ends."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.lines: list[Line] = []
        self.headers: dict[bytes, tuple[Header, bytes]] = {}  # by digest, each with its body if that is known
        self.seed, self.protocol_alone = 0, True
        self.crashers = 0  # as a set of nodes, if this node is one of them
        self._logged: set[str] = set()

    def is_saved(self, instance: Instance, digest: bytes) -> bool:
        """A run counts the protocol's own messages, and no quorum need be in reach."""
        return True

    def log_faults(self, *faults: str) -> None:
        """Each kind is logged once, when it has happened."""
        self.lines += (Injected(fault) for fault in faults if fault not in self._logged)
        self._logged.update(faults)

    def recount(self, row: Row) -> None:
        if not self.protocol_alone:
            return super().recount(row)
        row.at.stable = 0  # One member may be a quorum.
        if slots := self.rows.get(row):
            slots.open_from = 0

    def propose(self, slots: Slots, slot: int) -> None:
        self.lines.append(Proposed(*_named(slots.row, slot, self.history.held(slots.row, slot).digest)))
        super().propose(slots, slot)

    def on_vote(self, peer: Peer, vote: Vote) -> None:
        """The instance begins at once if it may, so that the rules meet its votes one by one."""
        known = len(self._candidates)
        super().on_vote(peer, vote)
        if len(self._candidates) > known:
            digest, candidate = next(reversed(self._candidates.items()))
            row = candidate.instance.slots.row
            self.lines.append(Heard(*_named(row, candidate.instance.slot, digest)))
            if self.protocol_alone:
                self.recount(row)
                self.advance(row)

    def decide(self, instance: Instance, digest: bytes) -> None:
        row = instance.slots.row
        self.lines.append(Decided(*_named(row, instance.slot, digest)))
        if not row.urgent and len(self.cache.at(row, instance.slot)) > 1:
            self.log_faults("fork")
        super().decide(instance, digest)

    def cast(self, instance: Instance, digest: bytes, kind: int, ranks: int) -> None:
        self.headers.setdefault(digest, (instance.candidates[digest].header, b""))
        if self.crashers:
            meant, ranks = ranks, self._not_lost(instance, ranks)
            if ranks != meant:
                self.log_faults("lost messages")
        super().cast(instance, digest, kind, ranks)

    def _not_lost(self, instance: Instance, receivers: int) -> int:
        """A crasher's vote may still be on its way to any of its receivers when it dies.

        All crashers draw the same plan for an instance: the worst runs need them to fail together.
        """
        slots = instance.slots
        rank = slots.program.rank
        about = f"{self.seed} {2 * slots.plan.ranks[0] + slots.row.urgent} {instance.slot}"
        plan, rng = Random(about), Random(f"{about} {rank}")
        share = plan.choice((0.0, 0.0, 0.15, 0.5, 0.85) if rank else (0.15, 0.3, 0.5, 0.8, 1.0))
        crashers = mask(map(slots.plan.ranks.index, ranks(self.crashers)))
        reached = crashers if plan.random() < 0.5 else 1 << rank
        return receivers & reached | mask(node for node in ranks(receivers) if rng.random() < share)


def _named(row: Row, slot: int, digest: bytes) -> tuple[str, str, int, str]:
    order = row.stream.order
    lane = f"{order.epoch}.{order.id[:4].hex()}.{'urgent' if row.urgent else 'ordinary'}"
    return row.lane.name, lane, slot, digest[:12].hex()


class Refused(Exception):
    """The step function does not allow this step here."""


class SteeredVoting(DisturbedVoting):
    _steered = True
    _arrived: frozenset[tuple[int, int, bytes]] = frozenset()  # sender, type and digest
    _traced: Instance

    def open(self, values: Sequence[Batch], *, broadcasts: bool) -> None:
        """Every node has the batch of value 0 from the start, so that none waits for a body."""
        row = self.context.streams[values[0].header.stream].rows[0]
        if (slots := self.slots(row)) is None:
            raise Refused("it takes no part in the origin's stream")
        self._traced = self._instance(slots, 0)
        for digest, header, _ in values:
            self._candidate(self._traced, digest, header)
        self.history.hold(row, values[0])
        row.at.signed = int(broadcasts)

    def receive(self, instance: Instance, rank: int, kind: int, digest: bytes) -> None:
        if self._steered:
            self._arrived |= {(rank, kind, digest)}
        else:
            super().receive(instance, rank, kind, digest)

    def act(self, instance: Instance, digest: bytes, rules: tuple[LocalRule, ...]) -> None:
        if not self._steered:
            super().act(instance, digest, rules)

    def take(self, step: Step, digest: bytes) -> None:
        instance = self._traced
        node, sender = instance.node, step.nodes.bit_length() - 1
        if step.do == "release":
            self._release(step.nodes)
        elif step.do == "receive" and (sender, step.kind, digest) in self._arrived:
            node.receive(sender, step.kind, digest)
        elif step.do == "send" and not step.nodes & ~node.may_send(step.kind, digest):
            self.cast(instance, digest, step.kind, node.send(step.kind, digest, step.nodes))
        elif step.do == "deliver" and node.may_deliver(digest):
            node.deliver(digest)
            self.decide(instance, digest)
        else:
            raise Refused(f"its rules do not allow it to {step.do} now")

    def _release(self, unheard: int) -> None:
        instance, self._steered = self._traced, False
        for digest in instance.candidates:
            self.act(instance, digest, instance.slots.program.rules)
        for sender, kind, digest in sorted(self._arrived):
            if not unheard >> sender & 1:
                self.receive(instance, sender, kind, digest)
