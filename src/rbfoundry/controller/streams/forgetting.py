"""Rule 8: a mark says which part of a lane is old. Below a quorum's marks, members may delete and skip."""

from collections.abc import Callable

from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.epochs import HONEST, QUORUM
from rbfoundry.controller.streams.history import History
from rbfoundry.controller.streams.reading.readers import Readers
from rbfoundry.controller.streams.state import Lane, Row
from rbfoundry.controller.streams.wire import MAX_BODY_BYTES, NOWHERE, Order, Place

_STEPS = 8  # in a share. A mark moves by steps, so that no batch costs a walk over the history.
RESERVE_BYTES = 32 << 20  # of the disk, for the database's log and for a start
_INFLATION = 3  # a batch takes less than so many times its weight on disk
_AT_ONCE = 64  # batches that are deleted in a tick
_SLACK = 64  # a full history shrinks by this part of its limit, so that it is seldom searched
_OVERFULL = 1.5  # times its limit, or what the disk can take. Up to there, the deletion may be held up.
_UNREAD_BYTES = RESERVE_BYTES // 4  # by which an overfull history may grow while a prompt reader is at work
_FLOORS = 12 << 20, 4 << 20  # of the reserve, which no ordinary and no urgent batch may take
FULL = "the disk cannot hold every lane's share, so broadcasts wait: free some room, or use a larger disk"
CRAMPED = "the disk is nearly full, so this member keeps less history than it was told to"


class Forgetting:
    def __init__(
        self, context: Context, history: History, readers: Readers, lacked_from: Callable[[Row], int]
    ) -> None:
        self._lacked_from = lacked_from
        self._context, self._history, self._readers = context, history, readers
        self._step = max(context.share // _STEPS, 1)
        self._disk = (
            -1,
            context.limits.history_bytes,
        )  # the disk's spare bytes, and the history that fitted when it had those
        self._is_pruning = False
        self._stuck_at = -1  # the history's weight when nothing in it could be deleted
        self._refused: dict[Row, None] = {}  # those that wait for a deletion
        self._read_at = history.kept  # its weight when it was last not overfull, or all had been read

    # Marks.

    def on_vouched(self, row: Row, weight: int) -> None:
        """Before the row's count passes the batch."""
        at, lane = row.at, row.lane
        if not at.steps or at.weight - at.steps[-1][1] >= self._step:
            at.steps = [*at.steps[-_STEPS:], (at.count, at.weight)]
        at.weight += weight
        lane.until_marking -= weight
        if lane.until_marking <= 0:
            lane.until_marking = self._step
            self._raise_mark(lane, self._horizon(lane))

    def on_skipped(self, row: Row) -> None:
        row.at.steps, row.at.weight = [], 0

    def _horizon(self, lane: Lane) -> Place:
        """A place from which this member has vouched for a share."""
        lacking = self._context.share
        for order in sorted((order for order in lane.rows if order >= lane.mark.order), reverse=True):
            at = lane.rows[order].at
            for slot, before in reversed(at.steps):
                if at.weight - before >= lacking:
                    return Place(order, slot)
            lacking -= at.weight
        return NOWHERE

    def echo(self, lane: Lane) -> None:
        """An epoch's members cannot make a later epoch old."""
        context = self._context
        for epoch in context.trusted:
            end = Place(Order(epoch.number + 1, 0, b""), 0)
            self._raise_mark(lane, min(epoch.reach(HONEST, lane.marks, lane.mark), end))
        self._stuck_at = -1

    def _raise_mark(self, lane: Lane, mark: Place) -> None:
        context = self._context
        if mark > lane.mark:
            passed = [row for order, row in lane.rows.items() if lane.mark.order <= order <= mark.order]
            lane.mark, self._stuck_at = mark, -1
            context.save_mark(lane)
            context.dirty |= dict.fromkeys(passed)
            for link in context.links:
                link.marks[lane] = None
                link.wake()

    def old_slots(self, row: Row, count: int) -> int:
        """How many of the row's first `count` slots are below a quorum's marks, and below this member's."""
        context = self._context
        order, slot = min(context.entered.reach(QUORUM, context.marks(row.lane), NOWHERE), row.lane.mark)
        return count if row.stream.order < order else min(count, slot) if row.stream.order == order else 0

    # Deleting.

    def advance(self, beats: bool) -> None:
        """The lane that holds the most loses its oldest batches."""
        context, kept = self._context, self._history.kept
        room = self._history.room = self._room()
        if beats and not self._history.fits(urgent=False):
            context.alarm_once(FULL)
            context.store.measure()
        for row in [row for row in self._refused if self._admits(row)]:
            del self._refused[row]
            context.mark_dirty_at(row, context.now)
        self._is_pruning = kept > (room - room // _SLACK if self._is_pruning else room)
        last_read, own = self._last_read(), context.lanes[context.me.name]
        was_pinned = [lane for lane in own if lane.is_pinned]
        for lane in was_pinned:
            lane.is_pinned = False
        self._shrink(beats, last_read)
        if not all(lane.is_pinned for lane in was_pinned):
            context.wake(context.now)

    def _shrink(self, beats: bool, last_read: int) -> None:
        context, kept, room = self._context, self._history.kept, self._history.room
        if not self._is_pruning or (not beats and 0 <= self._stuck_at >= kept - room // _SLACK):
            return
        lanes = (lane for both in context.lanes.values() for lane in both if lane.kept)
        if any(
            self._prune(lane, last_read, room - room // _SLACK)
            for lane in sorted(lanes, key=lambda lane: -lane.kept)
        ):
            self._stuck_at = -1
            context.wake(context.now)
        elif kept > self._read_at:  # The reader's progress causes no tick.
            context.wake(context.now + context.timing.save)
        else:
            self._stuck_at = -1 if any(lane.is_pinned for lane in context.lanes[context.me.name]) else kept

    def _last_read(self) -> int:
        """What a member fetches late is old already. Even on a full disk, a prompt reader gets that first."""
        readers, kept = self._readers, self._history.kept
        if not self._is_pruning:
            self._read_at = kept
            return 0
        prompt = readers.slowest_prompt()
        if not self._is_overfull():
            self._read_at = kept
            return min(prompt, readers.slowest())
        if prompt >= readers.log.durable:
            self._read_at = kept
        return prompt if kept <= self._read_at + _UNREAD_BYTES else readers.log.last

    def has_room(self, row: Row) -> bool:
        """Whether the row may take another batch. If not, it runs again once it may.

        Byzantine members can give a quorum their counts and withhold their marks. The lane then waits as it
        would if they were silent. Two shares are enough for the marks of correct members to move.
        """
        if not (admits := self._admits(row)):
            self._refused[row] = None
        return admits

    def _admits(self, row: Row) -> bool:
        if not self._history.fits(row.urgent):
            return False
        if not self._is_overfull():
            return True
        context, lane, held = self._context, row.lane, row.at.held
        if self._history.kept > self._read_at + _UNREAD_BYTES // 2 and self.old_slots(row, held + 1) > held:
            context.wake(context.now + context.timing.save)
            return False
        return lane.kept <= 2 * (context.share + MAX_BODY_BYTES)

    def _is_overfull(self) -> bool:
        return self._history.kept > min(self._disk[1], self._context.limits.history_bytes * _OVERFULL)

    def _room(self) -> int:
        """The history is cut short before it fills the disk, on which a member could not even start."""
        context, kept, spare = self._context, self._history.kept, self._context.store.spare_bytes
        if spare != self._disk[0]:
            free = (spare - floor for floor in (RESERVE_BYTES, *_FLOORS))
            most, ordinary, urgent = (kept + min(each // _INFLATION, each) for each in free)
            self._disk, self._history.brims = (spare, max(0, most)), (ordinary, urgent)
        if self._disk[1] < min(kept, context.limits.history_bytes):
            context.alarm_once(CRAMPED)
        return min(self._disk[1], context.limits.history_bytes)

    def _prune(self, lane: Lane, last_read: int, goal: int) -> bool:
        """It stops at the goal, since origins count on the history to reach that far."""
        log, history = self._readers.log, self._history
        for order in sorted(order for order, row in lane.rows.items() if row.at.kept):
            row = lane.rows[order]
            at = row.at
            judged = at.judged if at.judged < at.signed else at.done
            if not (stop := self.old_slots(row, min(at.done, at.stable, judged))):
                continue
            lacked, read = max(self._lacked_from(row), at.low), min(last_read, log.durable)
            lowest = history.lowest(row, _AT_ONCE)
            old = [each for each in lowest if each.header.slot < min(stop, lacked) and each.entry <= read]
            for record in old:
                history.delete(row, record)
                if record.entry:
                    log.drop(record.entry)
                at.low = max(at.low, record.header.slot + 1)
                if history.kept <= goal:
                    break
            lane.is_pinned = lacked <= at.low < stop and history.kept > history.room
            if old:
                log.drop_missed(old[0].entry)
            if old or lacked < stop:
                return bool(old)
        return False
