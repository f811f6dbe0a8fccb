"""Fetching a batch with its window, and the history before a window.

The rules say what they want, and each *owner* has one job at a time in each lane. So a peer that names a
batch and does not serve it holds up only its own jobs. A job walks back from its target by hash, so any
source will do. Jobs are generators, which yield whether they must now wait.
"""

import math
from collections.abc import Callable, Generator, Hashable, Iterable, Iterator
from typing import NamedTuple

from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.batches import LEAST_WEIGHT, is_placed_well
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.lane import Lane, Record
from rbfoundry.controller.machine.outbox import Peer
from rbfoundry.controller.machine.skipping import is_outpaced
from rbfoundry.controller.machine.sources import Search, Sources
from rbfoundry.controller.machine.wire import NOWHERE, Ref

_LONGEST_PAUSE = 32  # retries
_MOST_HISTORY = 1 << 30  # bytes before a window, unless this member's own history is longer
_MOST_STRETCHES = 4096
_MOST_TRACED = 4096  # headers of one lane that stay in memory


class Stretch(NamedTuple):
    """About a share of the history before a window."""

    last: Ref
    length: int
    size: int  # the running total of bytes at the last


class Want:
    """A batch that a rule would like to hold. `tried` says that a job for it has ended, well or not."""

    __slots__ = (
        "agreed",
        "due",
        "is_patient",
        "job",
        "keeps",
        "pause",
        "ref",
        "sources",
        "tried",
        "was_slow",
    )

    def __init__(self, ref: Ref, due: float, keeps: bool = True, agreed: bool = False) -> None:
        self.ref, self.due = ref, due
        self.agreed = agreed  # an honest set vouches for it
        self.sources: dict[Peer, None] = {}  # the peers that must have it, if they are correct
        self.keeps = keeps  # if not, it is only staged
        self.is_patient: Callable[[], bool] = lambda: True  # with sources that make no progress
        self.job: Iterator[bool] | None = None
        self.tried = False
        self.was_slow = False  # that job got some of it, and no holder denied it
        self.pause = 0.0

    def has_source(self) -> bool:
        return any(peer.link and not peer.liar for peer in self.sources)


class Fetching:
    def __init__(self, context: Context, chains: Chains, sources: Sources) -> None:
        self._context, self._chains, self.sources = context, chains, sources
        self._jobs: dict[Lane, dict[Hashable, Want]] = {}
        self._used_at: dict[Lane, float] = {}
        self._unfinished: dict[tuple[Lane, bool], Search] = {}  # for history, with bodies or without

    def is_busy(self, lane: Lane, owner: Hashable) -> bool:
        want = self._jobs.get(lane, {}).get(owner)
        return want is not None and want.job is not None

    def pursue(self, lane: Lane, owner: Hashable, wants: Iterable[Want]) -> float:
        """Start on the first that is due, unless the owner is busy. Returns when to call again."""
        now, due = self._context.now, math.inf
        if self.is_busy(lane, owner):
            return now
        for want in wants:
            if want.job is None and want.has_source():
                due = min(due, self.sources.due(lane, want.ref, want.due))
                if due <= now:
                    want.job = self._run(lane, want)
                    lane.stir()
            if want.job:
                self._jobs.setdefault(lane, {})[owner] = want
                return now
        lane.wake(due)
        return due

    def advance(self, lane: Lane) -> None:
        if (jobs := self._jobs.get(lane)) is None:
            return
        now = self._used_at[lane] = self._context.now
        share = max(lane.steps, 0) // len(jobs) + 1
        for want in dict.fromkeys(jobs.values()):
            for steps, waits in enumerate(want.job or (), 1):
                lane.steps -= 1
                if waits:
                    break
                if steps == share:
                    lane.wake(now)
                    break
        self._jobs[lane] = {owner: want for owner, want in jobs.items() if want.job}
        if not self._jobs[lane]:
            del self._jobs[lane]

    def sweep(self) -> None:
        """Delete what was staged for jobs that have long ended."""
        context = self._context
        self.sources.sweep()
        for lane in context.lanes.values():
            if lane.state.staged_bytes and context.heard and lane not in self._jobs and not lane.tasks:
                used_at = self._used_at.setdefault(lane, context.now)
                if context.now >= used_at + 2 * _LONGEST_PAUSE * context.timing.retry:
                    for ref, _ in self._chains.lowest(rows.STAGED, lane, 256):
                        self._chains.unstage(lane, ref)

    # A window.

    def _run(self, lane: Lane, want: Want) -> Iterator[bool]:
        context, search = self._context, Search(lane, want.sources)
        search.is_patient = want.is_patient
        found, length = yield from self._walk(search, want.ref, starting=not want.tried)
        if found and want.keeps:
            yield from self._keep(lane, want.ref, length)
        elif not found:
            yield from self._clear(lane, want)
        retry, want.was_slow = context.timing.retry, not found and search.last_resort and search.got > 0
        want.pause = 0 if search.last_resort else min(max(2 * want.pause, retry), _LONGEST_PAUSE * retry)
        want.job, want.tried, want.due = None, True, context.now + want.pause
        lane.stir()

    def _clear(self, lane: Lane, want: Want) -> Iterator[bool]:
        """What a failed job has staged may serve the next. But one peer's job clears away only its own."""
        chains, share = self._chains, self._context.share
        while want.agreed and lane.state.staged_bytes > 2 * share:
            chains.unstage(lane, chains.lowest(rows.STAGED, lane, 1)[0][0])
            yield False
        yield from self._unstage_from(lane, want.ref)

    def _unstage_from(self, lane: Lane, ref: Ref | None) -> Iterator[bool]:
        if lane.state.staged_bytes <= 4 * self._context.share:
            return
        while ref and (record := self._chains.unstage(lane, ref)):
            ref = record.header.parent
            yield False

    def _walk(
        self, search: Search, target: Ref, most: int | None = None, starting: bool = False
    ) -> Generator[bool, None, tuple[bool, int]]:
        """Get the target's window as far as it is not old or skipped, or else at `most` so many batches.

        Returns whether all are on disk, and how many of them lead back from the target to what is held.
        """
        context, chains, lane = self._context, self._chains, search.lane
        ref: Ref | None = target
        child: Record | None = None
        filled, length, found = 0, 0, True
        while ref and found and length != most:
            if most is None and (
                filled >= context.share or lane.is_old(ref) or (child and lane.is_skipped(ref))
            ):
                break
            record = chains.record(lane, ref) or chains.staged(lane, ref)
            if lane.given_up or (record and child and not child.follows(record)):
                found = False
            elif (
                record and record.held and (most is None or record.entry)
            ):  # its old ancestors may be lacking
                break
            elif record:
                child, ref, filled, length = record, record.header.parent, filled + record.weight, length + 1
                search.size = record.header.size - record.weight
                yield False
            else:
                source, search.needed = search.link, context.share - filled
                found = self._ask(search, ref, first=child is None)
                if starting and search.link is not source:  # rule 12 waits until each source has been tried
                    lane.progressed_at = context.now
                if found:
                    yield True
        self.sources.leave(search)
        return found, length

    def _ask(self, search: Search, ref: Ref, first: bool) -> bool:
        state = search.lane.state
        if search.holders is None and (
            is_outpaced(self._context, search.lane) or self._chains.has_passed(search.lane, ref)
        ):
            return False
        known = state.delivered if search.holders is None else max(state.delivered, state.reach)
        asks = self.sources.ask(search, ref, known if known < ref.place else ref.place if first else NOWHERE)
        if asks:
            search.lane.wake(search.until)
        return asks

    def _keep(self, lane: Lane, target: Ref, length: int) -> Iterator[bool]:
        chains = self._chains
        ref: Ref | None = target
        forked = False  # what is kept only for the sake of a fork counts as one
        for _ in range(length):
            if ref is None or (record := chains.keep(lane, ref, forked)) is None:
                if ref is not None and not lane.is_old(ref):  # another job has cleared it away
                    return
                break
            ref, forked = record.header.parent, record.fork
            yield False
        if length and (record := chains.record(lane, target)) and not record.held:
            chains.hold(lane, target, record, ref)
        if not lane.gap:  # an answer may have gone on past the window
            yield from self._unstage_from(lane, ref)

    # The history before a window.

    def _search(self, lane: Lane, size: int, bodies: bool) -> Search:
        """It goes on from one that a change of epoch has cut short, or rounds could keep it from ending."""
        search = Search(lane, None, bodies)
        search.size = size
        if (last := self._unfinished.get((lane, bodies))) and not lane.tasks.stalled:
            search.resume(last)
        self._unfinished[lane, bodies] = search
        return search

    def trace(self, lane: Lane, start: Ref, size: int) -> Generator[bool, None, list[Stretch]]:
        """Follow the headers back as far as any peer has them, or to what has been delivered.

        The running total at `start` is at most `size`. Returns the chain, highest first.
        """
        context, chains, search = self._context, self._chains, self._search(lane, size, bodies=False)
        left = max(context.limits.history_bytes, _MOST_HISTORY)
        stretches: list[Stretch] = []
        ref: Ref | None = start
        filled = size = 0
        while ref and left > 0 and not chains.has_passed(lane, ref):
            if lane.tasks.is_stalled(ref):  # that delivery is fetching the rest
                lane.unserved = True
                yield True
                continue
            record = chains.record(lane, ref)
            header = search.headers.pop(ref, record.header if record else lane.traced.get(ref))
            if chains.marks.may_have_forgotten(lane, ref) or not (
                header or self._ask(search, ref, not stretches)
            ):
                break
            if header and not is_placed_well(header):  # it could lead to a later place
                break
            if header:
                if record is None and len(lane.traced) < _MOST_TRACED:
                    lane.traced[ref] = header
                weight = max(size - header.size, LEAST_WEIGHT)  # of the batch after it
                filled, left, size = filled + weight, left - weight, header.size
                if not stretches or filled >= context.share:
                    if len(stretches) == _MOST_STRETCHES:
                        break
                    stretches.append(Stretch(ref, 0, size))
                    filled = 0
                stretches[-1] = stretches[-1]._replace(length=stretches[-1].length + 1)
                ref, search.size = header.parent, size
            yield header is None
        self._unfinished.pop((lane, False), None)
        self.sources.leave(search)
        return stretches

    def stretch(self, lane: Lane, stretch: Stretch) -> Generator[bool, None, None]:
        """Keep as much of it as can be had."""
        last, length, size = stretch
        _, length = yield from self._walk(self._search(lane, size, bodies=True), last, length)
        self._unfinished.pop((lane, True), None)
        yield from self._keep(lane, last, length)
