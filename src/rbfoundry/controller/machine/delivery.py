"""Rule 5: delivering a batch first delivers its undelivered ancestors, or skips those that it cannot have.

It also finds which places a stable batch makes old. A long chain is delivered over several ticks. If the
member stops in between, the next attempt goes on from the last batch that was delivered.
"""

from collections.abc import Callable, Iterator

from rbfoundry.controller.machine.batches import MAX_LINES
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.lane import Lane, Record
from rbfoundry.controller.machine.log import Log
from rbfoundry.controller.machine.wire import Header, Ref

_STRIDE = 256  # batches between the waypoints of a long chain


class Deliveries:
    def __init__(self, context: Context, chains: Chains, log: Log) -> None:
        self._context, self._chains, self._log = context, chains, log

    def deliver(
        self,
        lane: Lane,
        ref: Ref,
        header: Header | None = None,
        when_stable: Callable[[], None] | None = None,
    ) -> None:
        """The batch is held, or its place is old, skipped or forgotten.

        `when_stable` says that it is stable, and is called once it has been delivered or skipped.
        """
        lane.tasks.append(self._deliver(lane, ref, header, when_stable))
        self.advance(lane)

    def advance(self, lane: Lane) -> None:
        while lane.tasks:
            for _ in lane.tasks[0]:
                lane.steps -= 1
                if lane.steps <= 0:
                    lane.wake(self._context.now)
                    return
            lane.tasks.popleft()

    def _deliver(
        self, lane: Lane, head: Ref, header: Header | None, when_stable: Callable[[], None] | None
    ) -> Iterator[None]:
        chains = self._chains
        # Walk back to what has been delivered. `lines` is the running total at `ref`, or else a bound on it.
        ref: Ref | None = head
        lines = header.lines if header else (head.slot + 1) * MAX_LINES
        child, waypoints, length = None, [], 0
        while ref is not None and not chains.has_passed(lane, ref):
            record = chains.record(lane, ref)
            if chains.marks.may_have_forgotten(lane, ref):
                self._log.add_missed(lane, lines)
                break
            if record is None or (child and not child.follows(record)):
                self._skip(lane, ref, lines)
                break
            if length % _STRIDE == 0:
                waypoints.append(ref)
            child, ref, length = record, record.header.parent, length + 1
            lines = record.header.lines - record.count
            if length > 1:
                yield
        for waypoint in reversed(waypoints):
            stretch = []
            at: Ref | None = waypoint
            while at is not None and at != ref and (record := chains.record(lane, at)):
                stretch.append(at)
                at = record.header.parent
            for at in reversed(stretch):
                self._deliver_one(lane, at)
                if at != head:
                    yield
            ref = waypoint
        if when_stable:
            self._age(lane, head)
            when_stable()
        lane.stir()

    def _skip(self, lane: Lane, ref: Ref, lines: int) -> None:
        state = lane.state
        count = lines
        if ref.place > state.delivered:
            count -= state.lines if lines > state.lines else 0
            state.delivered, state.lines = ref.place, lines
        state.skipped = ref.place
        lane.changed()
        self._log.add_missed(lane, count)

    def _deliver_one(self, lane: Lane, ref: Ref) -> None:
        chains, state = self._chains, lane.state
        record = chains.record(lane, ref)
        if record is None or lane.is_skipped(ref):  # the lane has been given up meanwhile
            return
        record.held, record.entry = True, self._log.add_batch(lane, ref, record)
        if parent := record.header.parent:
            chains.drop_head(lane, parent)
            self._set_jump(lane, record, parent)
        chains.save(lane, ref, record)
        chains.marks.add(lane, ref)
        if ref[:3] > state.delivered:
            state.delivered, state.lines = ref.place, record.header.lines
        state.newest = max(state.newest, (ref.certificate, record.time))
        lane.changed()

    def _set_jump(self, lane: Lane, record: Record, parent_ref: Ref) -> None:
        """Myers's skew-binary scheme: two jumps of equal length and one step are merged into one jump."""
        parent = self._chains.record(lane, parent_ref)
        if parent is None or not parent.entry or not record.follows(parent):
            return
        far = parent.jump and self._chains.record(lane, parent.jump)
        if far and far.span == parent.span:
            record.jump, record.jump_size, record.span = far.jump, far.jump_size, 2 * far.span + 1
        else:
            record.jump, record.jump_size, record.span = parent_ref, parent.header.size, 1

    def _age(self, lane: Lane, ref: Ref) -> None:
        """If the window of a stable, delivered batch omits an ancestor, all places before it are old."""
        record = self._chains.record(lane, ref)
        if record is None or not record.entry or record.header.size <= self._context.share:
            return
        edge = record.header.size - self._context.share  # the window has the batches whose totals exceed it
        while record and record.header.parent and not lane.is_old(ref):
            if record.header.size - record.weight <= edge:
                lane.state.old_before = ref.place
                lane.changed()
                return
            ref = record.jump if record.jump and record.jump_size > edge else record.header.parent
            record = self._chains.record(lane, ref)
