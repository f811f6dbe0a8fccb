"""Rule 5: delivering a batch first delivers its undelivered ancestors, or skips those that it cannot have.

What comes before the batch's window is fetched a stretch at a time, oldest first, so a long gap takes little
disk. A long chain is delivered over several ticks. If the member stops in between, the next attempt goes on
from the last batch that was delivered. This module also finds which places a stable batch makes old.
"""

from collections.abc import Callable, Generator, Iterable, Iterator
from typing import NamedTuple, TypeVar

from rbfoundry.controller.machine.batches import era
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.fetching import Fetching
from rbfoundry.controller.machine.lane import Lane, Record
from rbfoundry.controller.machine.log import Log
from rbfoundry.controller.machine.losses import Losses
from rbfoundry.controller.machine.pacing import SURE_RATE
from rbfoundry.controller.machine.tasks import Aside, Step, Task
from rbfoundry.controller.machine.wire import MAX_COUNT, MAX_TIPS, Header, Join, Ref

_STRIDE = 256  # batches between the waypoints of a long chain
_LINE_BYTES = 4096  # this many bytes count as one more broadcast
_LONGEST_DEBT = 60  # seconds
_MOST_STALLED = 8  # deliveries of one lane. Each asks every peer, and a liar can make any number of holes
_DEEPEST_JOIN = (
    4  # side branches of side branches. Each may keep a share on disk, and a liar can nest any number
)

Result = TypeVar("Result")


class _Path(NamedTuple):
    """The undelivered batches on disk that lead to a batch."""

    waypoints: list[Ref]  # highest first
    before: Ref | None  # the parent of the lowest
    lines: int  # the running total at that parent
    gap: bool  # that parent has been neither delivered nor skipped
    run: int = 0  # that signed the lowest
    size: int = MAX_COUNT  # the running total of bytes at that parent, if it is a gap and that is known


class Deliveries:
    def __init__(
        self,
        context: Context,
        chains: Chains,
        fetching: Fetching,
        log: Log,
        losses: Losses,
    ) -> None:
        self._losses = losses
        self.await_turn: Callable[[Lane], Iterable[bool]] = lambda _: ()  # the first step of each delivery
        self._context, self._chains, self._fetching, self._log = context, chains, fetching, log

    def deliver(
        self,
        lane: Lane,
        ref: Ref,
        header: Header | None = None,
        when_stable: Callable[[], None] | None = None,
        is_paced: Callable[[], bool] | None = None,
    ) -> None:
        """The batch has been held, delivered or skipped, or else this is its signed header.

        `when_stable` says that it is stable, and is called once it has been delivered or skipped. One that
        is not stable is left for later if delivering it would take a skip.
        """
        task = self._deliver(lane, ref, header, when_stable)
        lane.tasks.add(Task(ref, self._pace(lane, task, is_paced) if is_paced else task))
        if len(lane.tasks) == 1:
            self.advance(lane)
        elif lane.tasks.stalled:
            lane.stir()

    def _pace(
        self, lane: Lane, task: Iterator[Step], is_paced: Callable[[], bool]
    ) -> Generator[Step, None, None]:
        """Rule 8. Not once later batches pile up, which shows that the others have gone on."""
        context = self._context
        most = lane.state.kept_bytes + 2 * context.share
        for waits in task:
            yield waits
            while not waits and context.now < lane.follow_at and lane.state.kept_bytes <= most and is_paced():
                lane.wake(lane.follow_at)
                yield True

    def end_epoch(self) -> None:
        """What is delivered must be in the handover, so no delivery outlives its epoch."""
        for lane in self._context.lanes.values():
            lane.tasks.close()
            lane.gaps, lane.ancestor, lane.awaited, lane.due_back = [], None, (), ()
            lane.walks = lane.unserved = False

    def advance(self, lane: Lane) -> None:
        for _ in lane.tasks.run() if lane.tasks else ():
            lane.steps -= 1
            if lane.steps <= 0:
                lane.wake(self._context.now)
                return

    def _deliver(
        self, lane: Lane, head: Ref, header: Header | None, when_stable: Callable[[], None] | None
    ) -> Generator[Step, None, None]:
        while lane.tasks.stalled and (yield from self._is_behind(lane, head, bool(when_stable))):
            yield Aside.BEHIND
        yield from self.await_turn(lane)
        lane.walks = True
        end = Join(head, header.lines if header else 1)
        path = yield from self._find(lane, *end)
        if header and path.gap and not path.waypoints and lane.is_old(head):
            self._chains.add_head(lane, head, header, None)  # so that members which are away learn of it too
        if when_stable:
            yield from self._bring(lane, end, path, 0)
        elif not path.gap:
            yield from self._follow(lane, path, None)
        lane.walks = False
        if when_stable:
            self._age(lane, head)
            when_stable()
        lane.stir()

    def _is_behind(self, lane: Lane, head: Ref, is_stable: bool) -> Generator[bool, None, bool]:
        """Whether its delivery must wait for one that has stalled."""
        ref: Ref | None = head
        while ref and not self._chains.has_passed(lane, ref):
            if lane.tasks.is_aside(ref) or ref in lane.gaps:
                return True
            if (record := self._chains.record(lane, ref)) is None:
                return not is_stable or len(lane.tasks.stalled) >= _MOST_STALLED
            ref = record.header.parent
            yield False
        return False

    def _bring(self, lane: Lane, end: Join, path: _Path, depth: int) -> Iterator[Step]:
        """Deliver or skip a stable batch, or one that it joins."""
        if path.gap and path.before:
            is_old_fork = lane.is_old(path.before) and path.before.place <= lane.state.delivered
            if not is_old_fork or (yield from self._losses.await_witnesses(lane, path.before)):
                yield from self._fill(lane, None if depth else end.ref, path.before, path.size, depth)
            path = yield from self._find(lane, *end)
        yield from self._follow(lane, path, depth)

    def _find(self, lane: Lane, head: Ref, lines: int = 1) -> Generator[bool, None, _Path]:
        chains = self._chains
        ref: Ref | None = head
        waypoints: list[Ref] = []
        child, length = None, 0
        while ref is not None and not chains.has_passed(lane, ref):
            record = chains.record(lane, ref)
            if (
                record is None
                or (child and not child.follows(record))
                or chains.marks.may_have_forgotten(lane, ref)
            ):
                known = (child.header.run, child.header.size - child.weight) if child else ()
                return _Path(waypoints, ref, lines, True, *known)
            if length % _STRIDE == 0:
                waypoints.append(ref)
            child, ref, length = record, record.header.parent, length + 1
            lines = record.header.lines - record.count
            if length > 1:
                yield False
        return _Path(waypoints, ref, lines, gap=False)

    def _follow(self, lane: Lane, path: _Path, depth: int | None) -> Iterator[Step]:
        """`depth` counts the joins that have led here from a stable batch. Without one, none is followed."""
        chains, done = self._chains, path.before
        if path.gap and done and chains.marks.may_have_forgotten(lane, done):  # rule 10
            if chains.marks.is_first_report(lane, done):
                self._log.add_missed(lane, path.lines)
        elif path.gap and done:
            self._skip(lane, done, path.lines, path.run)
            if not path.waypoints and lane.is_old(done):  # or a liar could name one old place after another
                certificate, round, slot = lane.state.old_before
                lane.state.skipped = min((certificate, round, slot - 1), lane.state.delivered)
        for waypoint in reversed(path.waypoints):
            stride = []
            ref: Ref | None = waypoint
            while ref is not None and ref != done and (record := chains.record(lane, ref)):
                stride.append((ref, record.header.joins))
                ref = record.header.parent
            for ref, joins in reversed(stride):
                for join in joins:
                    if chains.has_passed(lane, join.ref) or chains.marks.may_have_forgotten(lane, join.ref):
                        continue
                    if depth is None:
                        return
                    if depth < _DEEPEST_JOIN:
                        yield from self._bring(lane, join, (yield from self._find(lane, *join)), depth + 1)
                self._deliver_one(lane, ref)
                if ref != path.waypoints[0]:
                    yield False
            done = waypoint

    def _fill(self, lane: Lane, head: Ref | None, last: Ref, size: int, depth: int) -> Iterator[Step]:
        """Deliver what the peers still have of a gap. Voting goes on meanwhile."""
        if not lane.gaps:
            lane.gap_since, lane.piled_bytes = self._context.now, 0
        lane.gaps.append(last)
        lane.walks = False
        for stretch in reversed((yield from self._give_way(lane, self._fetching.trace(lane, last, size)))):
            ref = stretch.last
            if ref != head:  # as a head it could be named after the peers have dropped its hash
                lane.ancestor = ref
                self._chains.drop_head(lane, ref)
            yield from self._give_way(lane, self._fetching.stretch(lane, stretch))
            if self._chains.record(lane, ref):
                lane.walks = True
                yield from self._follow(lane, (yield from self._find(lane, ref)), depth)
                self._age(lane, ref)
                lane.walks = False
        lane.gaps.remove(last)
        if not lane.gaps:
            lane.traced.clear()
        lane.ancestor, lane.awaited, lane.walks = None, (), True
        lane.tasks.recall()
        self._context.levels_changed = True

    def _give_way(self, lane: Lane, fetch: Generator[bool, None, Result]) -> Generator[Step, None, Result]:
        """From when it has asked for a batch in vain until it has it, the other deliveries go ahead."""
        ancestor, is_stalled = lane.ancestor, False
        while True:
            try:
                waits = next(fetch)
            except StopIteration as end:
                result: Result = end.value
                lane.awaited = ()
                return result
            is_stalled, lane.unserved = waits and (is_stalled or lane.unserved), False
            awaited = lane.awaited if is_stalled else ()
            yield Aside.STALLED if is_stalled else waits
            lane.ancestor, lane.awaited = ancestor, awaited

    def _skip(self, lane: Lane, ref: Ref, lines: int, run: int) -> None:
        state, count = lane.state, lane.lacks(ref, lines, run)
        self._log.add_missed(lane, count)
        if state.last and state.last.place > state.skipped:
            state.stretches = [*state.stretches, (state.skipped, state.last)][-MAX_TIPS:]
        if ref.place > state.delivered:
            state.last = None
        state.skipped = ref.place
        lane.account(ref, lines, count)

    def _deliver_one(self, lane: Lane, ref: Ref) -> None:
        chains, state = self._chains, lane.state
        record = chains.record(lane, ref)
        if record is None or chains.has_passed(lane, ref):  # overtaken, or given up meanwhile
            return
        record.held, record.entry = True, self._log.add_batch(lane, ref, record)
        if parent := record.header.parent:
            chains.drop_head(lane, parent)
            self._set_jump(lane, record, parent)
        for join in record.header.joins:
            chains.drop_joined(lane, join.ref)
        chains.marks.add(lane, ref)
        if ref[:3] > state.delivered:
            self._abandon(lane, state.last, parent)
            state.last = ref
            lane.note_run(record)
        elif not record.fork:
            chains.count_fork(lane, record)
        chains.save(lane, ref, record)
        if state.forked:
            self._losses.rivals.on_delivered(lane, ref)
        state.newest = max(state.newest, (era(record.header), record.time))
        lane.account(ref, record.header.lines, record.count)
        if ref[:2] != self._context.running.id and lane.caught_up:
            self._charge(lane, record)

    def _charge(self, lane: Lane, record: Record) -> None:
        """A liar can go on signing in an epoch that has ended, and gets only a lane's sure rate there."""
        now, timing = self._context.now, self._context.timing
        seconds = max(timing.pace, (record.count + record.weight // _LINE_BYTES) / SURE_RATE)
        lane.follow_at = min(max(lane.follow_at, now - timing.retry) + seconds, now + _LONGEST_DEBT)

    def _abandon(self, lane: Lane, ref: Ref | None, parent: Ref | None) -> None:
        """A later epoch's batch may pass a branch by without meeting it at any place. That is a fork."""
        while ref and (parent is None or ref.place > parent.place) and not lane.is_old(ref):
            if (record := self._chains.record(lane, ref)) is None or record.fork:
                return
            self._chains.count_fork(lane, record)
            self._chains.save(lane, ref, record)
            ref = record.header.parent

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
        if start := self._chains.window_start(lane, ref):
            lane.state.old_before = start
            lane.changed()
