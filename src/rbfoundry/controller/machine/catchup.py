"""Tells peers how far each stream has got, learns the same of them, and fetches what this member lacks.

Inside the model the protocol alone does the work. A member that still lags after a moment, because it was
away or has lost its disk, takes a value once more peers vouch for it than there can be liars.

If that fails it skips what some correct member has pruned. A peer that still has the values remembers this
too, and says so: the pruner may lose its disk, and those that skipped after it have no digests to vouch with.
"""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial

from rbfoundry.controller.config import Limits
from rbfoundry.controller.machine.epochs import Epochs
from rbfoundry.controller.machine.order import Order
from rbfoundry.controller.machine.outbox import Job
from rbfoundry.controller.machine.payloads import Payloads
from rbfoundry.controller.machine.peers import Peer
from rbfoundry.controller.machine.streams import Candidate, Instance, Stream, Streams
from rbfoundry.controller.machine.wire import PAGE, Ask, Report, StreamName, Vouch, Witness, digest, pages

UNKNOWN_STREAMS = 4096  # that one peer may list beyond those that a correct member is known to have
_ASKED_SLOTS = 256  # at a time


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
    asked_at: float = 0.0
    stalled: bool = False  # everyone has been asked, in vain
    hopeless: bool = False  # twice, and nothing could be skipped
    stoppers: list[Peer | None] = field(default_factory=list)
    asked: list[Peer] = field(default_factory=list)


class CatchUp:
    def __init__(
        self, name: str, limits: Limits, epochs: Epochs, streams: Streams, payloads: Payloads, order: Order
    ) -> None:
        self.fetched = 0  # values that witnesses supplied before the protocol did
        self.missed: list[tuple[str, int]] = []  # origin and count, for the caller to collect
        self.reported: dict[Stream, None] = {}  # streams whose levels must be worked out again
        self._name, self._limits, self._epochs = name, limits, epochs
        self._streams, self._payloads, self._order = streams, payloads, order
        self._lags: dict[Stream, _Lag] = {}

    @property
    def busy(self) -> bool:
        return any(
            stream.taken < stream.witnessed and not (lag.stalled and lag.hopeless)
            for stream, lag in self._lags.items()
        )

    def on_report(self, peer: Peer, report: Report) -> None:
        for stream_id, floor, taken in report.items:
            stream = self._streams.by_id.get(stream_id)
            if stream is None and len(peer.reports) >= len(self._streams.by_id) + UNKNOWN_STREAMS:
                continue
            name = stream.name if stream else StreamName.read(stream_id)
            if (before := peer.reports.get(stream_id)) is not None:
                floor, taken = max(floor, before[0]), max(taken, before[1])
            peer.reports[stream_id] = floor, taken
            if stream is not None:
                if floor > stream.floor and floor > stream.pruned:
                    self._note_pruned(stream)
                stream.ahead += taken > stream.stable
                if taken > stream.taken and taken > stream.witnessed:
                    self.reported[stream] = None
                else:
                    self.weigh_if_stable(stream)
            elif self._vouched(name.epoch, partial(Peer.taken, stream=stream_id)):
                self.reported[self._streams.open(stream_id)] = None

    def weigh_if_stable(self, stream: Stream) -> None:
        """Most reports change nothing, and it is cheap to see that."""
        if stream.ahead + 1 >= self._epochs.smallest_quorum:
            self.reported[stream] = None

    def _note_pruned(self, stream: Stream) -> None:
        def claim(peer: Peer) -> int:
            return max(peer.floor(stream.id), peer.pruned.get(stream.id, 0))

        if (pruned := self._vouched(stream.name.epoch, claim)) > stream.pruned:
            stream.pruned, self._streams.changed[stream] = pruned, None

    def _vouched(self, epoch_number: int, claim: Callable[[Peer], int]) -> int:
        """The highest claim that some correct peer has made."""
        highest = 0
        for epoch in self._epochs.judges(epoch_number):
            said = sorted(map(claim, epoch.members()))
            if len(said) > epoch.config.liars:
                highest = max(highest, said[-1 - epoch.config.liars])
        return highest

    def weigh_reports(self, now: float) -> None:
        reported, self.reported = self.reported, {}
        for stream in reported:
            stable, said = stream.stable, list[int]()
            for epoch in self._epochs.judges(stream.name.epoch):
                counts = sorted([peer.taken(stream.id) for peer in epoch.members()], reverse=True)
                liars, quorum, said = epoch.config.liars, epoch.config.quorum, said + counts
                if len(counts) > liars and counts[liars] > stream.witnessed:
                    stream.witnessed = counts[liars]
                # A sealed epoch's quorum may include members that have been removed, and will serve nobody.
                if epoch.sealed_at is None and len(counts) + 1 >= quorum:
                    stable = max(stable, sorted([*counts, stream.saved])[-quorum])
            stream.ahead = sum(count > stable for count in said)
            if stable > stream.stable:
                stream.stable = stable
                self._order.advance(stream)
            if stream.witnessed > stream.taken and stream not in self._lags:
                self._lags[stream] = _Lag(stream.witnessed, now)

    def tick(self, now: float) -> None:
        for stream in list(self._lags):
            self.step(stream, now)

    def step(self, stream: Stream, now: float) -> None:
        if (lag := self._lags.get(stream)) is None:
            return
        if stream.taken >= stream.witnessed:
            del self._lags[stream]
            return
        if stream.taken >= lag.target:
            lag.target, lag.since = stream.witnessed, now
        timing = self._limits.timing
        # The protocol will not bring what was stable before a restart or before there was room for its votes,
        # or what an origin needs witnesses for.
        closed = max(stream.quiet_below, min(stream.crowded_below, stream.stable))
        waits = stream.taken >= closed and not stream.own
        if waits and now < max(lag.since, 0.0 if lag.stop else stream.moved_at) + timing.lag:
            return
        if stream.taken >= lag.stop or (
            stream.taken >= lag.covered and self._offered(stream, lag) > lag.offered
        ):
            self._ask(stream, lag, now, everyone=False)
        elif now > max(lag.asked_at, stream.moved_at) + timing.ask_again:
            self._on_stall(stream, lag, now)

    def _on_stall(self, stream: Stream, lag: _Lag, now: float) -> None:
        if self._is_coming(stream, stream.taken):
            return
        lag.hopeless = lag.stalled
        if not (lag.stalled and self._skip(stream, lag)):
            self._ask(stream, lag, now, everyone=True)

    def _is_coming(self, stream: Stream, slot: int) -> bool:
        """Whether the slot's value is proven, and its payload is here or on its way."""
        candidates = (each for each in stream.candidates(slot) if each.held or not each.unobtainable)
        return any(self._is_proven(stream, stream.instances[slot], each) for each in candidates)

    def _skip(self, stream: Stream, lag: _Lag) -> bool:
        """No further than to where some peer has values again. Each peer can stop it there once."""
        self._note_pruned(stream)
        floor, stopper = min(stream.pruned, stream.witnessed), None
        if floor <= stream.taken or not self._order.delivering:
            return False
        for peer in self._epochs.newest.peers:
            if peer not in lag.stoppers and stream.taken < (own := peer.floor(stream.id)) < floor:
                floor, stopper = own, peer
        proven = [
            slot
            for slot in sorted(stream.instances)
            if stream.taken < slot < floor and self._is_coming(stream, slot)
        ]
        if proven:
            floor = proven[0]
        else:
            lag.stoppers.append(stopper)
        lag.stalled, lag.stop = False, 0
        self.missed.append((stream.name.origin, floor - stream.taken))
        self._order.skip(stream, floor)
        return True

    def _ask(self, stream: Stream, lag: _Lag, now: float, everyone: bool) -> None:
        start = stream.taken
        stop = min(stream.witnessed, start + _ASKED_SLOTS, stream.base + self._limits.slots)
        if start >= stop:
            return
        judges = self._epochs.judges(stream.name.epoch)
        peers = list(dict.fromkeys(peer for epoch in judges for peer in epoch.members()))
        pruned = [peer for peer in peers if peer.floor(stream.id) > start]
        lacking = [peer for peer in peers if peer.outbox and peer.listed and peer.taken(stream.id) <= start]
        if len({*pruned, *lacking}) == len(peers) and self._skip(stream, lag):
            return
        offers = [peer for peer in peers if peer.outbox and peer.taken(stream.id) > start]
        # Of twice the liars and one, enough will answer. Neighbours ask different peers first.
        offers.sort(
            key=lambda peer: (peer in pruned, -min(peer.taken(stream.id), stop), peer.name < self._name)
        )
        enough = 2 * max(epoch.config.liars for epoch in judges) + 1
        if not everyone:
            offers = offers[:enough]
        lag.stop, lag.asked_at, lag.asked, lag.stalled = stop, now, offers, everyone
        counts = [peer.taken(stream.id) for peer in offers]
        lag.covered = counts[enough - 1] if len(counts) >= enough else start
        lag.offered = self._offered(stream, lag)
        for peer in offers:
            peer.say(Ask(stream.id, start, stop))

    def _offered(self, stream: Stream, lag: _Lag) -> int:
        return sum(min(peer.taken(stream.id), lag.stop) for peer in self._epochs.newest.peers if peer.outbox)

    def _answers(self, peer: Peer, section: Witness | Vouch) -> Iterator[tuple[Stream, int, bytes]]:
        """The items that were asked for, and are still needed."""
        stream = self._streams.by_id.get(section.stream)
        if stream is not None and (lag := self._lags.get(stream)) is not None and peer in lag.asked:
            for slot, item in enumerate(section.items, section.start):
                if stream.taken <= slot < lag.stop:
                    yield stream, slot, item

    def on_witness(self, peer: Peer, witness: Witness) -> None:
        for stream, slot, raw in self._answers(peer, witness):
            instance, peer.pruned[stream.id] = stream.instance(slot), witness.pruned
            others = (each for each in instance.candidates.values() if each.raw != raw)
            if not any(peer.name in each.witnesses for each in others):
                candidate = instance.candidate(raw)
                candidate.unobtainable &= peer.name in candidate.witnesses  # a new source must be tried
                candidate.witnesses[peer.name] = peer.epoch
                self.consider(stream, slot, instance, candidate)

    def on_vouch(self, peer: Peer, vouch: Vouch) -> None:
        for stream, slot, vouched in self._answers(peer, vouch):
            instance = stream.instance(slot)
            instance.vouched = (instance.vouched or {}) | {peer.name: (vouched, peer.epoch)}
            for candidate in stream.candidates(slot):
                self.consider(stream, slot, instance, candidate)

    def consider(self, stream: Stream, slot: int, instance: Instance, candidate: Candidate) -> None:
        if instance.decided is None and self._is_proven(stream, instance, candidate):
            if candidate.held:
                self.fetched += 1
                self._order.decide(stream, slot, instance, candidate)
            else:
                self._payloads.want(stream, slot, candidate)

    def _is_proven(self, stream: Stream, instance: Instance, candidate: Candidate) -> bool:
        if not (said := candidate.witnesses):
            return False
        if instance.vouched:
            own = digest(candidate.raw)
            said = said | {
                name: epoch for name, (vouched, epoch) in instance.vouched.items() if vouched == own
            }
        return any(
            sum(said.get(peer.name, 0) >= epoch.number for peer in epoch.peers) > epoch.config.liars
            for epoch in self._epochs.judges(stream.name.epoch)
        )

    def on_ask(self, peer: Peer, ask: Ask) -> None:
        stream, outbox = self._streams.by_id.get(ask.stream), peer.outbox
        if stream is not None and outbox is not None and outbox.has_room_for_jobs:
            outbox.serve(stream.flow, stream.id, self._witness(stream, ask.start, ask.stop))

    def _witness(self, stream: Stream, start: int, stop: int) -> Job:
        stop = min(stop, start + _ASKED_SLOTS)
        while start < min(stop, stream.saved):
            if start < stream.floor:
                page = self._streams.digests(stream, start, min(stop, stream.floor, start + PAGE))
                if not page:
                    return
                yield Vouch(stream.id, start, page)
            else:
                values = (self._streams.value(stream, slot) for slot in range(start, min(stop, stream.saved)))
                page = next(pages(values, len))
                yield Witness(stream.id, start, page, stream.pruned)
            start += len(page)
