"""Fetching a batch with its window, and then what comes before the window, while that makes progress.

The rules say what they want, and each *owner* has one job at a time in each lane. So a peer that names a
batch and does not serve it holds up only its own jobs. A job walks back from its target by hash, so any
source will do. What has arrived stays, even half a body, and a job that starts again goes on from there.
"""

import math
from collections.abc import Generator, Hashable, Iterable, Iterator

from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.batches import LEAST_WEIGHT
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.lane import Lane, Record
from rbfoundry.controller.machine.outbox import Link, Peer
from rbfoundry.controller.machine.serving import ANSWER_BYTES
from rbfoundry.controller.machine.wire import NOWHERE, Batch, Cancel, Fetch, Malformed, Ref, Served

_MOST_PARTIAL = 4  # unfinished bodies from one peer
_LONGEST_PAUSE = 32  # retries
_PATIENCE = 8  # stalls, for the best of sources that are all slow


class Want:
    """A batch that a rule would like to hold. `tried` says that a job for it has ended, well or not."""

    __slots__ = ("due", "job", "keeps", "pause", "ref", "sources", "tried")

    def __init__(self, ref: Ref, due: float, sources: Iterable[Peer] = (), keeps: bool = True) -> None:
        self.ref, self.due = ref, due
        self.sources = dict.fromkeys(sources)  # the peers that must have it, if they are correct
        self.keeps = keeps  # if not, it is only staged
        self.job: Job | None = None
        self.tried = False
        self.pause = 0.0

    def has_source(self) -> bool:
        return any(peer.link and not peer.liar for peer in self.sources)


class Job:
    def __init__(self, lane: Lane, want: Want) -> None:
        self.lane, self.want = lane, want
        self.steps: Iterator[bool] = iter(())  # each says whether the job must now wait
        self.rates: dict[Link, int] = {}  # what each source that has been left served in its last period
        self.link: Link | None = None  # the source
        self.asked: Ref | None = None  # the request that it is answering
        self.expected: Ref | None = None  # the batch that comes next in that answer
        self.allowed = 0  # how many more bytes the answer may have
        self.got = 0  # bytes since the period began
        self.period_ends = 0.0
        self.slow = False  # some source has failed to make progress
        self.last_resort = False


class _Partial:
    def __init__(self) -> None:
        self.data, self.touched = bytearray(), 0.0


class Fetching:
    def __init__(self, context: Context, chains: Chains) -> None:
        self._context, self._chains = context, chains
        self._jobs: dict[Lane, dict[Hashable, Job]] = {}
        self._asked: dict[Link, dict[Job, None]] = {}  # in the order in which they are answered
        self._partial: dict[Peer, dict[tuple[Lane, Ref], _Partial]] = {}
        self._progress: dict[Lane, tuple[float, int]] = {}  # when it last made any, and the bytes since
        self._used_at: dict[Lane, float] = {}

    def is_busy(self, lane: Lane, owner: Hashable) -> bool:
        job = self._jobs.get(lane, {}).get(owner)
        return job is not None and job.want.job is job

    def progressed_at(self, lane: Lane) -> float:
        return self._progress.get(lane, (-math.inf, 0))[0]

    def pursue(self, lane: Lane, owner: Hashable, wants: Iterable[Want]) -> float:
        """Start on the first that is due, unless the owner is busy. Returns when to call again."""
        now, due = self._context.now, math.inf
        if self.is_busy(lane, owner):
            return now
        for want in wants:
            if want.job is None and not want.has_source() and not lane.is_old(want.ref):
                continue
            if want.job is None and want.due <= now:
                job = want.job = Job(lane, want)
                job.steps = self._run(job)
                lane.stir()
            if want.job:
                self._jobs.setdefault(lane, {})[owner] = want.job
                return now
            due = min(due, want.due)
        lane.wake(due)
        return due

    def advance(self, lane: Lane) -> None:
        now = self._context.now
        jobs = self._jobs.get(lane)
        if jobs:
            self._used_at[lane] = now
            for job in dict.fromkeys(jobs.values()):
                steps = lane.steps // len(jobs) + 1
                for waits in job.steps:
                    steps -= 1
                    lane.steps -= 1
                    if waits or not steps:
                        lane.wake(job.period_ends if waits else now)
                        break
            self._jobs[lane] = {owner: job for owner, job in jobs.items() if job.want.job is job}

    def sweep(self, lane: Lane) -> None:
        """Delete what was staged for jobs that have long ended."""
        context = self._context
        due = self._used_at.setdefault(lane, context.now) + 2 * _LONGEST_PAUSE * context.timing.retry
        if context.heard and not self._jobs.get(lane) and context.now >= due:
            for ref, _ in self._chains.lowest(rows.STAGED, lane, 256):
                self._chains.unstage(lane, ref)

    # One job.

    def _run(self, job: Job) -> Iterator[bool]:
        context, chains, lane, want = self._context, self._chains, job.lane, job.want
        found, length = yield from self._walk(job)
        self._leave(job)
        if found and want.keeps:
            found = yield from self._keep(lane, want.ref, length)
        elif not found and lane.state.staged_bytes > 2 * context.share:
            ref: Ref | None = want.ref
            while ref and (record := chains.unstage(lane, ref)):
                ref = record.header.parent
                yield False
        retry = context.timing.retry
        want.pause = 0 if job.last_resort else min(max(2 * want.pause, retry), _LONGEST_PAUSE * retry)
        want.job, want.tried, want.due = None, True, context.now + want.pause
        lane.stir()

    def _walk(self, job: Job) -> Generator[bool, None, tuple[bool, int]]:
        """Returns whether the target's window is on disk, and how many batches lead back to what is held."""
        context, chains, lane = self._context, self._chains, job.lane
        ref: Ref | None = job.want.ref
        child: Record | None = None
        filled = length = 0
        while ref is not None:
            needed = filled < context.share and not lane.is_old(ref)
            record = chains.record(lane, ref) or chains.staged(lane, ref)
            if lane.given_up or (record and child and not child.follows(record)):
                return not needed and not lane.given_up, length
            if record and record.held:
                break
            if not needed and (chains.has_passed(lane, ref) or chains.marks.may_have_forgotten(lane, ref)):
                break
            if record:
                child, ref, filled, length = record, record.header.parent, filled + record.weight, length + 1
                self._note_progress(lane, record.weight)
                yield False
            elif (needed or self._has_room(lane)) and self._ask(job, ref, needed, first=child is None):
                yield True
            else:
                return not needed, length
        return True, length

    def _keep(self, lane: Lane, target: Ref, length: int) -> Generator[bool, None, bool]:
        chains = self._chains
        ref: Ref | None = target
        for _ in range(length):
            if ref is None or (record := chains.keep(lane, ref)) is None:
                if ref is not None and not lane.is_old(ref):  # another job has cleared it away
                    return False
                break
            ref = record.header.parent
            yield False
        if (record := chains.record(lane, target)) and not record.held:
            chains.hold(lane, target, record, ref)
        return True

    def _has_room(self, lane: Lane) -> bool:
        """For batches before the window. Staged ones push old ones out of the history."""
        context = self._context
        room = context.limits.history_bytes
        staged = sum(each.state.staged_bytes for each in context.lanes.values())
        return staged < room or lane.state.staged_bytes < room // len(context.lanes)

    def _ask(self, job: Job, ref: Ref, needed: bool, first: bool) -> bool:
        """See that some source is asked for `ref`. Returns False when none is left."""
        context, lane = self._context, job.lane
        now, stall = context.now, context.timing.stall
        if job.link and job.link not in context.links:
            self._leave(job)
        if job.link and now >= job.period_ends:
            if job.got < context.limits.progress_bytes * stall:
                job.rates[job.link], job.slow = job.got, True
                self._leave(job)
            job.got, job.period_ends = 0, now + stall
        if job.link and job.asked and job.expected == ref:
            return True
        for other in self._jobs[lane].values():
            if other is not job and other.link and other.expected == ref and not other.slow:
                self._leave(job)
                job.period_ends = now + stall
                return True
        link = job.link or self._choose(job, ref, needed)
        if link is None:
            job.period_ends = now + stall
            # More peers may have what is before the window, so a member without a quorum does not skip it.
            return not needed and job.want.keeps and not (context.heard and context.has_quorum())
        self._leave(job)
        partial = self._partial.get(link.peer, {}).get((lane, ref))
        known = max(lane.state.delivered, lane.state.highest.place if lane.state.highest else NOWHERE)
        above = known if known < ref.place else ref.place if first else NOWHERE
        link.say(Fetch(lane.id, ref, len(partial.data) if partial else 0, above))
        job.link, job.asked, job.expected, job.allowed = link, ref, ref, ANSWER_BYTES
        self._asked.setdefault(link, {})[job] = None
        return True

    def _choose(self, job: Job, ref: Ref, needed: bool) -> Link | None:
        context = self._context
        links = [peer.link for peer in job.want.sources if peer.link]
        links = [link for link in (links if needed else [*links, *context.links]) if not link.peer.liar]
        stall = context.timing.stall
        if untried := [link for link in links if link not in job.rates]:
            job.got, job.period_ends = 0, context.now + stall
            return max(untried, key=lambda link: self._preference(link, job.lane, ref))
        best = max(links, key=job.rates.__getitem__, default=None)
        if needed and best and job.rates[best] and not job.last_resort:
            job.got, job.period_ends, job.last_resort = 0, context.now + _PATIENCE * stall, True
            return best
        return None

    def _preference(self, link: Link, lane: Lane, ref: Ref) -> tuple[int, int]:
        """A source that has sent part of the body comes first, and then the least busy."""
        partial = self._partial.get(link.peer, {}).get((lane, ref))
        return len(partial.data) if partial else 0, -len(self._asked.get(link, ()))

    def _leave(self, job: Job) -> None:
        if job.link:
            self._asked.get(job.link, {}).pop(job, None)
            if job.asked and job.expected and job.link in self._context.links:
                job.link.say(Cancel(job.lane.id, job.asked))
        job.link = job.asked = job.expected = None

    def _note_progress(self, lane: Lane, size: int) -> None:
        at, since = self._progress.get(lane, (-math.inf, 0))
        done = since + size >= self._context.limits.progress_bytes
        self._progress[lane] = (self._context.now, 0) if done else (at, since + size)

    # Answers.

    def on_disconnect(self, link: Link) -> None:
        for job in self._asked.pop(link, ()):
            job.lane.stir()

    def on_batch(self, link: Link, lane: Lane, ref: Ref, batch: Batch) -> bool:
        """Returns whether a job had asked for it."""
        waiting = list(self._asked.get(link, ()))
        mine = [job for job in waiting if job.lane is lane and job.expected == ref]
        if not mine:
            return False
        size = self.take(link.peer, lane, ref, batch)
        self._note_progress(lane, size)
        for job in waiting[waiting.index(mine[0]) :]:  # those behind it are waiting for their turn
            job.got += size
        if batch.offset + len(batch.data) == batch.length and self._is_stored(lane, ref):
            for job in mine:
                job.allowed -= max(batch.length, LEAST_WEIGHT)
                job.expected = batch.header.parent if job.allowed > 0 else None
            lane.stir()
        return True

    def on_served(self, link: Link, served: Served) -> None:
        for job in list(self._asked.get(link, ())):
            if job.lane.id == served.lane and job.asked == served.ref:
                lacks = job.expected == job.asked
                job.asked = job.expected = None
                self._asked[link].pop(job)
                if lacks:
                    job.rates[link], job.link = 0, None
                job.lane.stir()

    def take(self, peer: Peer, lane: Lane, ref: Ref, batch: Batch) -> int:
        """Add a piece to its body, and store the batch once it is whole. Returns the bytes it counts as."""
        chains, now = self._chains, self._context.now
        if batch.offset + len(batch.data) > batch.length:
            raise Malformed("a piece that lies outside its body")
        bodies = self._partial.setdefault(peer, {})
        partial = bodies.pop((lane, ref), None) or _Partial()
        if self._is_stored(lane, ref):
            return len(batch.data)
        before = len(partial.data)
        if batch.offset <= before:
            partial.data += batch.data[before - batch.offset :]
        if len(partial.data) >= batch.length:
            body = bytes(partial.data)
            chains.check_header(lane, ref, batch.header)
            chains.add(lane, ref, chains.check_body(lane, batch.header, body), body)
            return max(len(body), LEAST_WEIGHT) - before
        if len(bodies) >= _MOST_PARTIAL:  # the longest stay, so that on a link that keeps failing one ends
            stale = now - _LONGEST_PAUSE * self._context.timing.stall
            del bodies[min(bodies, key=lambda key: (bodies[key].touched > stale, len(bodies[key].data)))]
        bodies[lane, ref], partial.touched = partial, now
        return len(partial.data) - before

    def _is_stored(self, lane: Lane, ref: Ref) -> bool:
        return bool(self._chains.record(lane, ref) or self._chains.staged(lane, ref))
