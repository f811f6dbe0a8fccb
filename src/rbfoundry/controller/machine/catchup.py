"""Tells peers how far each stream has got, learns the same of them, and fetches what this member lacks.

Inside the model the protocol alone does the work. A member that still lags after a moment, because it was
away or has lost its disk, takes a value once more peers vouch for it than there can be liars.

What some correct member has pruned may have to be skipped, which `skipping` decides. A peer that still has
the values remembers that pruning too, and says so: the pruner may lose its disk, and those that skipped after
it have no digests to vouch with.
"""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial

from rbfoundry.controller.config import Limits
from rbfoundry.controller.machine import summaries
from rbfoundry.controller.machine.epochs import Epochs
from rbfoundry.controller.machine.order import Order
from rbfoundry.controller.machine.outbox import Job
from rbfoundry.controller.machine.payloads import Payloads
from rbfoundry.controller.machine.peers import Peer
from rbfoundry.controller.machine.signatures import is_authentic
from rbfoundry.controller.machine.skipping import Skipping
from rbfoundry.controller.machine.store import Store
from rbfoundry.controller.machine.streams import Candidate, Instance, Stream, Streams
from rbfoundry.controller.machine.summaries import BLOCK, SPARE_DIGESTS, Outlines, block_of
from rbfoundry.controller.machine.wire import (
    PAGE,
    Ask,
    Last,
    Report,
    StreamName,
    Summary,
    Vouch,
    Witness,
    digest,
    pages,
    read_value,
)

UNKNOWN_STREAMS = 4096  # that one peer may list beyond those that a correct member is known to have


def reports(streams: list[Stream]) -> Job:
    items = ((stream.id, min(stream.floor, stream.saved), stream.saved) for stream in streams if stream.saved)
    return (Report(page) for page in pages(items, lambda item: len(item[0]) + 12))


@dataclass
class _Lag:
    target: int  # what was witnessed at `since`
    since: float
    stop: int = 0  # the slots below this have been asked for
    covered: int = 0  # and below this, of enough peers that had them, whichever of those lie
    offered: int = 0  # how many of them the peers had reported then, all together
    asked_at: float = 0.0  # asking again because one peer offers more does not count
    stalled: bool = False  # everyone has been asked, in vain
    hopeless: bool = False  # twice
    skipped_to: int | None = None
    shown_at: float = 0.0  # when the last values shown last covered all that is overtaken
    probed_at: float = -math.inf  # when the peers were last asked for their last values
    unshown_since: float = math.inf  # since when none has shown that the next, overtaken slot is real
    outlines: Outlines | None = None
    asked: list[Peer] = field(default_factory=list)


class CatchUp:
    def __init__(
        self,
        name: str,
        limits: Limits,
        store: Store,
        epochs: Epochs,
        streams: Streams,
        payloads: Payloads,
        order: Order,
    ) -> None:
        self.fetched = 0  # values that witnesses supplied before the protocol did
        self.missed: list[tuple[str, int]] = []  # origin and count, for the caller to collect
        self.reported: dict[Stream, None] = {}  # streams whose levels must be worked out again
        self.unfetched_epoch: int | None = None  # nothing of it may be fetched yet
        self._name, self._limits, self._epochs = name, limits, epochs
        self._streams, self._payloads, self._order = streams, payloads, order
        self._store, self._skipping = store, Skipping(limits, epochs, payloads)
        self._lags: dict[Stream, _Lag] = {}
        self._ticked_at = 0.0

    @property
    def busy(self) -> bool:
        return self._order.delivering and any(
            stream.taken < stream.witnessed and (not lag.hopeless or self._skipping.is_waiting(stream))
            for stream, lag in self._lags.items()
        )

    def on_report(self, peer: Peer, report: Report) -> None:
        for stream_id, floor, taken in report.items:
            stream = self._streams.by_id.get(stream_id)
            if stream is None and len(peer.reports) >= len(self._streams.by_id) + UNKNOWN_STREAMS:
                peer.cut_at = len(self._streams.by_id) if peer.cut_at is None else peer.cut_at
                continue
            name = stream.name if stream else StreamName.read(stream_id)
            if (before := peer.reports.get(stream_id)) is not None:
                floor, taken = max(floor, before[0]), max(taken, before[1])
            peer.reports[stream_id], peer.latest_epoch = (floor, taken), max(peer.latest_epoch, name.epoch)
            if stream is not None:
                if floor > stream.floor and floor > stream.pruned:
                    self._note_pruned(stream)
                stream.ahead += taken > stream.stable
                if taken > stream.taken and taken > stream.witnessed:
                    self.reported[stream] = None
                else:
                    self.weigh_if_stable(stream)
            else:
                self._open_if_vouched(name)

    def _open_if_vouched(self, name: StreamName) -> None:
        if self._epochs.may_gain(name) and self._vouched(name.epoch, partial(Peer.taken, stream=name.id)):
            self.reported[stream := self._streams.open(name.id)] = None
            self._note_pruned(stream)

    def reconsider(self) -> None:
        """Other peers or thresholds count now, so what has been reported may mean something else."""
        for stream in self._streams:
            self.reported[stream] = None
            self._note_pruned(stream)
        peers = (peer for epoch in self._epochs.open for peer in epoch.peers)
        for stream_id in dict.fromkeys(each for peer in peers for each in peer.reports):
            if stream_id not in self._streams.by_id:
                self._open_if_vouched(StreamName.read(stream_id))

    def weigh_if_stable(self, stream: Stream) -> None:
        """Most reports change nothing, and it is cheap to see that."""
        if stream.ahead + 1 >= self._epochs.smallest_quorum:
            self.reported[stream] = None

    def _note_pruned(self, stream: Stream) -> None:
        def claim(peer: Peer) -> int:
            return max(peer.floor(stream.id), peer.pruned.get(stream.id, 0))

        if (pruned := self._vouched(stream.name.epoch, claim)) > stream.pruned:
            stream.pruned, self._streams.changed[stream] = pruned, None
            if pruned > stream.delivered:
                self.reported[stream] = None

    def _vouched(self, epoch_number: int, claim: Callable[[Peer], int]) -> int:
        """The highest claim that some correct peer has made."""
        return max(jury.vouched(claim) for jury in self._epochs.judges(epoch_number))

    def weigh_reports(self, now: float) -> None:
        reported, self.reported, steadied = self.reported, {}, []
        for stream in reported:
            stable = was_stable = stream.stable
            said: list[int] = []
            for jury in self._epochs.judges(stream.name.epoch):
                counts = sorted([peer.taken(stream.id) for peer in jury.members()], reverse=True)
                liars, quorum, said = jury.liars, jury.quorum, said + counts
                if len(counts) > liars and counts[liars] > stream.witnessed:
                    stream.witnessed = counts[liars]
                if len(counts) + 1 >= quorum:
                    stable = max(stable, sorted([*counts, stream.saved])[-quorum])
            stream.ahead = sum(count > stable for count in said)
            stream.stable = stable
            if self._epochs.is_closed(stream.name.epoch):  # its flow must not wait for what it cannot gain
                levels = (min(each, stream.taken) for each in (stable, stream.witnessed, stream.pruned))
                stream.stable, stream.witnessed, stream.pruned = levels
            if stream.delivered < stream.overtaken:
                self._order.note_overtaken(stream)
            if stream.taken < stream.overtaken:
                self._skipping.note(stream, now)
            if stream.stable > was_stable:
                steadied.append(stream)
            if stream.witnessed > stream.taken and stream not in self._lags:
                self._lags[stream] = _Lag(stream.witnessed, now)
        for stream in steadied:  # only now is it known which of them must wait for another
            self._order.advance(stream)

    def tick(self, now: float) -> None:
        self._ticked_at = now
        self.weigh_reports(now)
        self._skipping.tick(now)
        for stream in list(self._lags):
            self.step(stream, now)

    def step(self, stream: Stream, now: float) -> None:
        """Nothing is taken before the peers have had their chance to say which epochs are sealed."""
        if (lag := self._lags.get(stream)) is None or not self._order.delivering:
            return
        if stream.taken >= stream.witnessed:
            del self._lags[stream]
            self._skipping.forget(stream)
            return
        if stream.name.epoch == self.unfetched_epoch:
            return
        if stream.taken >= lag.target:
            lag.target, lag.since = stream.witnessed, now
        timing = self._limits.timing
        real = self._real_slots(stream)
        if stream.taken < stream.overtaken and real < stream.witnessed and now >= lag.probed_at + timing.lag:
            lag.probed_at = now
            for peer in self._sources(stream):
                if peer.taken(stream.id) > real:
                    peer.say(Ask(stream.id, 0, 0))
        lag.unshown_since = (
            min(lag.unshown_since, now) if real <= stream.taken < stream.overtaken else math.inf
        )
        if now > lag.unshown_since + timing.overdue:
            lag.unshown_since = now
            self._forget_claims(stream, now)
            return
        if real >= stream.overtaken:
            lag.shown_at = now
        if (  # one that is already out of date would make it skip twice
            real > stream.taken
            and (real >= stream.overtaken or now > lag.shown_at + timing.ask_again)
            and (floor := self._skipping.target(stream, now)) is not None
        ):
            floor = min(floor, real)
            if stream.last is not None:
                self._streams.keep_last(stream.last)
            self.missed.append((stream.name.origin, floor - stream.taken))
            self._order.skip(stream, floor)
            lag.target, lag.stop, lag.skipped_to = stream.witnessed, 0, floor
        # The protocol will not bring what was stable before a restart or before there was room for its votes,
        # or what an origin needs witnesses for.
        closed = max(stream.quiet_below, stream.overtaken, min(stream.crowded_below, stream.stable))
        waits = stream.taken >= closed and not stream.own and stream.taken != lag.skipped_to
        if waits and now < max(lag.since, 0.0 if lag.stop else stream.moved_at) + timing.lag:
            return
        if stream.taken >= lag.stop:
            lag.asked_at, lag.stalled, lag.hopeless = now, False, False
            self._ask(stream, lag, everyone=stream.taken < stream.overtaken)
        elif now > max(lag.asked_at, stream.moved_at) + timing.ask_again:
            if not self._is_coming(stream, stream.taken):
                lag.asked_at, lag.stalled, lag.hopeless = now, True, lag.stalled
                self._ask(stream, lag, everyone=True)
        elif stream.taken >= lag.covered and self._offered(stream, lag) > lag.offered:
            self._ask(stream, lag, everyone=lag.stalled)

    def skip_if_blocked(self, stream: Stream) -> None:
        """A liar's value may wait for ever in its own gap, which the members that lack it have skipped."""
        floor = min(stream.overtaken, stream.taken)
        rosters = self._epochs.rosters.values()
        had_liars = any(each.liars for each in rosters if each.epoch >= stream.name.epoch)
        if floor > stream.delivered and had_liars and self._order.is_blocked(stream):
            self._streams.keep_last(Last(stream.id, floor - 1, self._streams.value(stream, floor - 1)))
            self.missed.append((stream.name.origin, floor - stream.delivered))
            self._order.skip(stream, floor)

    def _real_slots(self, stream: Stream) -> int:
        """No skip goes past what the origin has signed, since void keys may seem to be enough peers."""
        roster = self._epochs.rosters.get(stream.name.epoch)
        if roster is None or not roster.signers:
            return stream.taken if self._epochs.is_closed(stream.name.epoch) else stream.witnessed
        return stream.last.slot + 1 if stream.last else 0

    def _forget_claims(self, stream: Stream, now: float) -> None:
        """Those who reported the values may have lost them for good, and the flow waits while they count.

        What the connected peers say is weighed anew, and the others say it again when they return.
        """
        for peer in self._sources(stream):
            if peer.outbox is None and peer.taken(stream.id) > stream.taken:
                peer.reports[stream.id] = min(peer.floor(stream.id), stream.taken), stream.taken
        stream.witnessed, self.reported[stream] = stream.taken, None
        self.weigh_reports(now)
        for each in self._streams.by_origin[stream.name.origin]:
            self._order.advance(each)

    def on_last(self, last: Last) -> None:
        stream = self._streams.by_id.get(last.stream)
        if stream is None or stream not in self._lags or last.slot < self._real_slots(stream):
            return
        if is_authentic(self._epochs, stream.name, last.slot, last.value, read_value(last.value)):
            stream.last = Last(last.stream, last.slot, last.value)

    def _is_coming(self, stream: Stream, slot: int) -> bool:
        """Whether the slot's value is proven, and its payload is here or on its way."""
        candidates = (each for each in stream.candidates(slot) if self._payloads.is_coming(stream, each))
        return any(self._is_proven(stream, stream.instances[slot], each) for each in candidates)

    def _ask(self, stream: Stream, lag: _Lag, everyone: bool) -> None:
        start = stream.taken
        stop = min(stream.witnessed, block_of(start).stop, stream.base + self._limits.slots)
        if start >= stop:
            return
        judges = self._epochs.judges(stream.name.epoch)
        peers = self._sources(stream)
        pruned = [peer for peer in peers if peer.floor(stream.id) > start]
        offers = [peer for peer in peers if peer.outbox and peer.taken(stream.id) > start]
        # Of twice the liars and one, enough will answer. Neighbours ask different peers first.
        offers.sort(
            key=lambda peer: (peer in pruned, -min(peer.taken(stream.id), stop), peer.name < self._name)
        )
        enough = 2 * max(jury.liars for jury in judges) + 1
        if not everyone:
            offers = offers[:enough]
        lag.stop, lag.asked = stop, offers
        counts = [peer.taken(stream.id) for peer in offers]
        lag.covered = counts[enough - 1] if len(counts) >= enough else start
        lag.offered = self._offered(stream, lag)
        for peer in offers:
            peer.say(Ask(stream.id, start, stop))

    def _sources(self, stream: Stream) -> list[Peer]:
        judges = self._epochs.judges(stream.name.epoch)
        return list(dict.fromkeys(peer for jury in judges for peer in jury.members()))

    def _offered(self, stream: Stream, lag: _Lag) -> int:
        return sum(min(peer.taken(stream.id), lag.stop) for peer in self._epochs.newest.peers if peer.outbox)

    def _lag(self, peer: Peer, stream_id: bytes) -> _Lag | None:
        """If that peer was asked about the stream."""
        stream = self._streams.by_id.get(stream_id)
        lag = self._lags.get(stream) if stream else None
        return lag if lag and peer in lag.asked else None

    def _answers(self, peer: Peer, section: Witness | Vouch) -> Iterator[tuple[Stream, int, bytes]]:
        """The items that were asked for, and are still needed."""
        if (lag := self._lag(peer, section.stream)) is not None:
            stream = self._streams.by_id[section.stream]
            for slot, item in enumerate(section.items, section.start):
                if stream.taken <= slot < lag.stop:
                    yield stream, slot, item

    def on_witness(self, peer: Peer, witness: Witness) -> None:
        for stream, slot, raw in self._answers(peer, witness):
            instance = stream.instance(slot)
            if witness.pruned > max(peer.pruned.get(stream.id, 0), stream.pruned):
                peer.pruned[stream.id] = witness.pruned
                self._note_pruned(stream)
            others = (each for each in instance.candidates.values() if each.raw != raw)
            if not any(peer.name in each.witnesses for each in others):
                candidate = instance.candidate(raw)
                candidate.unobtainable &= peer.name in candidate.witnesses  # a new source must be tried
                candidate.witnesses[peer.name] = peer.epoch
                self.consider(stream, slot, instance, candidate)

    def on_summary(self, peer: Peer, summary: Summary) -> None:
        if (lag := self._lag(peer, summary.stream)) is None:
            return
        block = block_of(self._streams.by_id[summary.stream].taken)
        if lag.outlines is None or lag.outlines.block != block:
            lag.outlines = Outlines(block)
        if lag.outlines.asked_at.get(peer) == (lag.asked_at, lag.stop):
            return  # one for each request, so that a liar cannot set all the others to work
        lag.outlines.asked_at[peer] = lag.asked_at, lag.stop
        lag.outlines.add_summary(peer, summary)
        if peer not in self._use_summaries(lag.outlines):
            for other in lag.asked:
                if other not in lag.outlines.summaries:
                    other.say(Ask(summary.stream, block.start, block.stop, digests=True))

    def _use_summaries(self, outlines: Outlines) -> list[Peer]:
        proven = list(outlines.proven())
        for peer, vouch in proven:
            self._count_digests(peer, vouch)
        return [peer for peer, _ in proven]

    def on_vouch(self, peer: Peer, vouch: Vouch) -> None:
        self._count_digests(peer, vouch)
        lag = self._lag(peer, vouch.stream)
        if lag and not vouch.items:
            self._skipping.on_digests_resume(peer, self._streams.by_id[vouch.stream], vouch.start)
        if lag and lag.outlines and lag.outlines.add_digests(peer, vouch):
            self._use_summaries(lag.outlines)

    def _count_digests(self, peer: Peer, vouch: Vouch) -> None:
        for stream, slot, vouched in self._answers(peer, vouch):
            instance = stream.instance(slot)
            instance.vouched = (instance.vouched or {}) | {peer.name: (vouched, peer.epoch)}
            for candidate in stream.candidates(slot):
                self.consider(stream, slot, instance, candidate)

    def consider(self, stream: Stream, slot: int, instance: Instance, candidate: Candidate) -> None:
        if instance.decided is None and self._is_proven(stream, instance, candidate):
            if candidate.held:
                self.fetched += 1
                self._skipping.on_fetched(stream, candidate)
                self._order.decide(stream, slot, instance, candidate)
            else:
                self._payloads.want(stream, slot, candidate)

    def _is_proven(self, stream: Stream, instance: Instance, candidate: Candidate) -> bool:
        if not (said := candidate.witnesses) and candidate is not instance.broadcast:
            return False
        if instance.vouched:
            own = digest(candidate.raw)
            said = said | {
                name: epoch for name, (vouched, epoch) in instance.vouched.items() if vouched == own
            }
        return any(
            sum(said.get(peer.name, 0) >= jury.number for peer in jury.peers) > jury.liars
            for jury in self._epochs.judges(stream.name.epoch)
        )

    def on_ask(self, peer: Peer, ask: Ask) -> None:
        stream, outbox = self._streams.by_id.get(ask.stream), peer.outbox
        if stream is None or outbox is None or not outbox.has_room_for_jobs:
            return
        if not ask.stop:
            outbox.serve(stream.flow, stream.id, filter(None, map(self._streams.last, [stream])))
        else:
            job = (self._outline if ask.digests else self._witness)(stream, ask.start, ask.stop)
            outbox.serve(stream.flow, (stream.id, ask.digests), job)

    def _witness(self, stream: Stream, start: int, stop: int) -> Job:
        stop = min(stop, start + BLOCK)
        first = start
        while start < min(stop, stream.saved):
            if start >= stream.floor:
                values = (self._streams.value(stream, slot) for slot in range(start, min(stop, stream.saved)))
                page = next(pages(values, len))
                yield Witness(stream.id, start, page, stream.pruned)
            elif page := self._streams.digests(stream, start, min(stop, stream.floor, start + PAGE)):
                yield Vouch(stream.id, start, page)
            else:
                if (summary := summaries.read(self._store, stream, start)) is not None:
                    yield summary
                elif (resumes := self._streams.next_digest(stream, start)) is not None:
                    yield Vouch(stream.id, resumes, [])
                return
            start += len(page)
        if self._epochs.newest.config.liars and self._has_gap_before(stream, first):
            yield Report([(stream.id, block_of(first).stop, stream.saved)])

    def _has_gap_before(self, stream: Stream, slot: int) -> bool:
        """Having skipped a part of a block, a member cannot show the rest to match a peer's summary of it."""
        block = block_of(slot)
        if not (block.start < stream.floor <= slot and block.stop + SPARE_DIGESTS <= stream.base):
            return False
        listed = len(self._streams.digests(stream, block.start, stream.floor))
        return block.start + listed < stream.floor

    def _outline(self, stream: Stream, start: int, stop: int) -> Job:
        stop = min(stop, start + BLOCK)
        while start < (stop := min(stop, stream.saved)):
            if start >= stream.floor:
                slots = range(start, min(stop, start + PAGE))
                page = [digest(self._streams.value(stream, slot)) for slot in slots]
            else:
                page = self._streams.digests(stream, start, min(stop, stream.floor, start + PAGE))
            if page:
                yield Vouch(stream.id, start, page)
            start += len(page) or 1
