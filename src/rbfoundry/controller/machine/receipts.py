"""A peer's part of rule 4: it tells each origin what it has of that origin's lanes.

A vouch does not say that, because a member also vouches for what it has skipped.
"""

from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.outbox import Frame, Link
from rbfoundry.controller.machine.wire import (
    MAX_COUNT,
    MAX_TIPS,
    ForkedReceipt,
    Header,
    Place,
    Receipt,
    Ref,
    pack,
)


class Receipts:
    def __init__(self, context: Context, chains: Chains) -> None:
        self._context, self._chains = context, chains
        self._latest: dict[Lane, tuple[int, Ref]] = {}  # the last held batch of the origin's last run
        for lane in context.lanes.values():
            for ref, header in chains.heads(lane):
                self.on_held(lane, ref, header)

    def on_held(self, lane: Lane, ref: Ref, header: Header) -> None:
        self._latest[lane] = max((header.run, ref), self._latest.get(lane, (0, ref)))

    def fill(self, link: Link, frame: Frame) -> None:
        for urgent in (False, True):
            if (lane := self._context.lanes.get(2 * link.peer.number + urgent)) and lane in self._latest:
                state, latest = lane.state, self._latest[lane][1]
                held = None if latest == state.last else latest
                fields = urgent, held, state.old_before, state.last, (skipped := self._skipped(lane))
                further = self._forks(lane), tuple(state.stretches if skipped == state.skipped else ())
                receipt = ForkedReceipt(*fields, *further) if any(further) else Receipt(*fields)
                if receipt != link.told_receipts[urgent]:
                    link.told_receipts[urgent] = receipt
                    frame.add(pack(receipt))

    def _skipped(self, lane: Lane) -> Place:
        """Rule 10: a batch at a forgotten place is reported, and its children are then delivered."""
        state = lane.state
        if state.forgot_before and self._context.store.scan(rows.lane_key(rows.REPORTED, lane.id), limit=1):
            return max(state.skipped, (state.forgot_before - 1, MAX_COUNT, 0))
        return state.skipped

    def _forks(self, lane: Lane) -> tuple[Ref, ...]:
        """A correct origin joins its heads, so there are few."""
        heads = self._chains.heads(lane) if 0 < lane.state.other_heads < MAX_TIPS else []
        return tuple(ref for ref, _ in heads if self._chains.has_delivered(lane, ref))
