"""Rule 1's choice of what a batch follows, so that it comes after all that its key may have had confirmed.

A run that signs before it knows its past may fork its lane. It fetches the heads that its peers show, and its
first informed batch *joins* them all: one is its parent, and the others are delivered before it too.
"""

import math
from typing import NamedTuple

from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.fetching import Fetching, Want
from rbfoundry.controller.machine.handover import Handovers
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.settling import Settling
from rbfoundry.controller.machine.succession import Legacy
from rbfoundry.controller.machine.vouching import Vouching
from rbfoundry.controller.machine.wire import MAX_JOINS, EpochId, Header, Join, Ref


class Base(NamedTuple):
    parent: Header | None
    joins: tuple[Join, ...]


class Joining:
    """For one of the member's own lanes."""

    def __init__(
        self,
        context: Context,
        chains: Chains,
        fetching: Fetching,
        vouching: Vouching,
        handovers: Handovers,
        settling: Settling,
        lane: Lane,
    ) -> None:
        self._context, self._lane, self._chains, self._fetching = context, lane, chains, fetching
        self._vouching, self._handovers, self._settling = vouching, handovers, settling
        self._last: tuple[Ref, Header] | None = None  # that this run has signed
        self._joined: set[Ref] = set()
        self._is_whole = False  # the last one follows all of the key's past
        self._is_judged = self._was_arriving = False
        self._forked_in: EpochId | None = None
        self._wants: dict[Ref, Want] = {}
        self._is_blocked = False
        self._legacy = Legacy(context, handovers, lane)

    def advance(self) -> None:
        """Before the lane's turn to sign."""
        self._is_blocked = False
        self._legacy.advance()
        if not self._settling.informed:
            self._fetch()
        elif not self._is_judged:
            self._is_judged, self._wants = True, {}
            if self._last and self._others():
                self._settling.disown(self._lane, self._last[0])
                self._forked_in = max(self._chains.heads(self._lane))[0].epoch
            elif self._last:
                self._is_whole = True

    def _fetch(self) -> None:
        context, lane, wants = self._context, self._lane, dict[Ref, Want]()
        for link in context.links:
            refs = [
                ref for ref in self._settling.lacking(link.peer.key, lane) if ref.epoch <= context.running.id
            ]
            for ref in refs:
                wants[ref] = wants.get(ref) or self._wants.get(ref) or Want(ref, context.now)
                wants[ref].sources[link.peer] = None
                if self._settling.is_attested and (wants[ref].tried or lane.is_old(ref)):
                    self._settling.forgo(link.peer.key, lane, ref)
                self._is_blocked |= lane.is_old(ref) and ref.epoch == context.running.id and not lane.tasks
            if lane.awaited or not lane.tasks:  # a delivery may be bringing them
                fresh = [wants[ref] for ref in refs if not lane.is_old(ref)]
                self._fetching.pursue(lane, ("start", link.peer), fresh)
        was_arriving, self._was_arriving = self._was_arriving, self.is_arriving()
        if self._wants.keys() - wants.keys() or was_arriving != self._was_arriving:
            context.wake(context.now)
        self._wants = wants

    def is_arriving(self) -> bool:
        """Whether a batch that has been handed over, perhaps from a removed member, is on its way."""
        lane, handovers = self._lane, self._handovers
        return any(
            handovers.is_coming(lane, ref)
            for ref in [*handovers.named.get(lane, ()), *handovers.highest(lane)]
        )

    def watch(self) -> None:
        """After that turn. Only a round leads to a higher place, or makes a head of this epoch stable."""
        tally = self._vouching.tally(self._lane)
        if self._forked_in == self._context.running.id:  # the next alarm should not have to wait for it
            tally.blocked_at = -math.inf
        else:
            tally.blocked_at = min(tally.blocked_at, self._context.now) if self._is_blocked else math.inf

    def base(self) -> Base | None:
        """What the next batch follows, or None if it must wait."""
        if self._legacy.holds_up():
            return None
        lane, epoch, informed = self._lane, self._context.running.id, self._settling.informed
        parent, others = self._last, []
        if not parent or (informed and lane.state.other_heads):
            others = self._others()
        must_join = informed and not self._is_whole and not lane.given_up
        if others and (must_join or not parent):
            others += [parent] if parent else []
            parent = max(others, key=_weight if must_join else lambda head: (head[1].run, head[0]))
            others.remove(parent)
        ready = [Join(ref, header.lines) for ref, header in others if self._may_join(ref)]
        waits = must_join and any(
            not (self._may_join(ref) or self._is_closed(ref) or lane.is_in_gap(ref)) for ref, _ in others
        )
        slot = parent[0].slot + 1 if parent and parent[0].epoch == epoch else 0
        floor = self._settling.floors[lane.urgent]
        if waits or not ((*epoch, slot) > floor or lane.given_up):
            self._is_blocked = floor[0] <= epoch[0]
            return None
        return Base(parent[1] if parent else None, tuple(sorted(ready)[-MAX_JOINS:]))

    def on_signed(self, ref: Ref, header: Header) -> None:
        self._last, self._is_whole = (ref, header), self._settling.informed
        self._joined.update(join.ref for join in header.joins)

    def _others(self) -> list[tuple[Ref, Header]]:
        heads = self._chains.heads(self._lane)
        return [head for head in heads if head != self._last and head[0] not in self._joined]

    def _may_join(self, ref: Ref) -> bool:
        """A head should be stable first, so that nobody waits for one holder. A closed one may never be."""
        lane = self._lane
        return self._handovers.is_settled(lane, ref) or (
            self._is_closed(ref) and self._chains.holds(lane, ref)
        )

    def _is_closed(self, ref: Ref) -> bool:
        return ref.certificate < self._context.running.certificate.closed_before


def _weight(head: tuple[Ref, Header]) -> tuple[int, object]:
    """Windows and totals count only the parent's branch, so that should be the lane's main one."""
    ref, header = head
    return header.run * header.informed, (header.size, ref)
