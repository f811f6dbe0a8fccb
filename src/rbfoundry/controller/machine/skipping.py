"""Decides when a member gives up values that some correct member has pruned, and how many.

It waits for every peer that may still hold the next value. A liar can claim to and never serve it, and a peer
that is away may not come back, so each peer has only so much time, and earns more by what arrives. That time
runs only while the group answers this member's pings, so its own silence or slowness costs nothing. Without
liars a connected peer's word is true, and it is waited for without end.

A skip is one jump, to where a peer that still has time holds values again. `loans` keeps those in place.
"""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from rbfoundry.controller.config import Timing
from rbfoundry.controller.machine.epochs import Epochs
from rbfoundry.controller.machine.payloads import USUAL_BYTES_A_SECOND, Payloads
from rbfoundry.controller.machine.peers import Peer
from rbfoundry.controller.machine.streams import Stream

_STOPS = 3  # how often a peer that may lie can cut the skips in one gap short
_SLOW_LINK = 8  # by this factor less must arrive while a correct peer is among the holders
_RECOVERY = 0.1  # seconds that each peer gets back for a second in which nobody is waited for


@dataclass
class _Gap:
    end: int
    since: float
    growth: int = 0  # by how many slots its end has outrun the member
    stops: Counter[Peer] = field(default_factory=Counter)
    waited: float = 0.0  # seconds for which the group has answered since the last value came
    charged_until: float = math.inf  # it is set once the member could ask, and would skip


class Skipping:
    def __init__(self, timing: Timing, epochs: Epochs, payloads: Payloads) -> None:
        self._timing, self._epochs, self._payloads = timing, epochs, payloads
        self._gaps: dict[Stream, _Gap] = {}  # until the member is level in that stream
        self._spent: defaultdict[Peer, float] = defaultdict(float)  # seconds
        self._ticked_at = self._pinged_at = 0.0

    def note(self, stream: Stream, now: float) -> None:
        """The stream's `overtaken` has risen past what the member has."""
        gap = self._gaps.setdefault(stream, _Gap(stream.overtaken, now))
        gap.growth, gap.end = max(gap.growth + stream.overtaken - gap.end, 0), stream.overtaken

    def forget(self, stream: Stream) -> None:
        self._gaps.pop(stream, None)

    def is_waiting(self, stream: Stream) -> bool:
        return stream in self._gaps and stream.delivered == stream.taken < stream.overtaken

    def on_fetched(self, stream: Stream, cost: int) -> None:
        """Where all holders may lie, they earn time only by supplying more than is being pruned."""
        if (gap := self._gaps.get(stream)) is None or stream.taken >= stream.overtaken:
            return
        gap.waited = 0.0
        if gap.growth and not self._has_correct_holder(stream):
            gap.growth -= 1
            return
        seconds = self._seconds_for(stream, cost)
        for peer in self._holders(stream):
            if peer.outbox is not None:
                self._spent[peer] = max(self._spent[peer] - seconds, 0.0)

    def tick(self, now: float) -> None:
        timing = self._timing
        seconds, self._ticked_at = min(now - self._ticked_at, timing.ask_again), now
        waiting = [stream for stream in self._gaps if self.is_waiting(stream)]
        for gap in (gap for stream, gap in self._gaps.items() if not self.is_waiting(stream)):
            gap.charged_until = math.inf
        if not waiting:
            left = ((peer, spent - _RECOVERY * seconds) for peer, spent in self._spent.items())
            self._spent = defaultdict(float, {peer: spent for peer, spent in left if spent > 0})
            return
        if now > self._pinged_at + timing.ask_again / 2:
            self._pinged_at = now
            for peer in self._peers(min(waiting, key=lambda stream: stream.name.epoch)):
                if peer.outbox is not None:
                    peer.outbox.sound()
        charged: dict[Peer, float] = {}
        for stream in waiting:
            gap, heard = self._gaps[stream], self._heard_until(stream, now)
            if heard > gap.charged_until:  # once for a whole round trip, though pings overlap
                seconds, gap.charged_until = min(now - gap.charged_until, timing.ask_again), now
                gap.waited += seconds
                for peer in self._holders(stream):
                    if self._may_fail(peer, stream) and self._has_time(peer, stream):
                        charged[peer] = max(charged.get(peer, 0.0), seconds)
        for peer, seconds in charged.items():  # one that has not said what it holds gets less
            self._spent[peer] += seconds * (1 if peer.listed else timing.overdue / timing.stall)

    def target(self, stream: Stream, now: float) -> int | None:
        """The slot to skip to now, if any."""
        if not self.is_waiting(stream):
            return None
        gap, floor, stopper = self._gaps[stream], stream.overtaken, None
        gap.charged_until = min(gap.charged_until, now)
        if any(self._has_time(peer, stream) for peer in self._holders(stream)):
            return None
        own = stream.instances.get(stream.taken) if stream.own else None
        if own is not None and own.broadcast is not None and gap.waited < self._timing.overdue:
            return None  # digests can prove what it has put there. If it skipped that, it would send it again
        unpruned = (peer.outbox and peer.floor(stream.id) <= stream.taken for peer in self._peers(stream))
        if now < gap.since + self._timing.lag and any(unpruned):
            return None  # its report of the value may be on its way
        for peer in self._peers(stream):
            may_crawl = gap.stops[peer] >= _STOPS and self._may_lie(peer, stream)
            trusted = self._has_time(peer, stream) and not may_crawl
            if trusted and stream.taken < peer.floor(stream.id) < min(floor, peer.taken(stream.id)):
                floor, stopper = peer.floor(stream.id), peer
        if stopper is not None:
            gap.stops[stopper] += 1
        gap.growth = 0
        return floor

    def _holders(self, stream: Stream) -> list[Peer]:
        """The peers that may hold the next value, by their last word."""
        return [
            peer
            for peer in self._peers(stream)
            if peer.floor(stream.id) <= stream.taken
            and (stream.taken < peer.taken(stream.id) or not peer.listed)
            and not peer.convicted
        ]

    def _may_fail(self, peer: Peer, stream: Stream) -> bool:
        return peer.outbox is None or self._may_lie(peer, stream)

    def _may_lie(self, peer: Peer, stream: Stream) -> bool:
        judges = self._epochs.judges(stream.name.epoch)
        return self._liars(stream) > 0 and all(jury.liars or peer not in jury.members() for jury in judges)

    def _has_time(self, peer: Peer, stream: Stream) -> bool:
        spent = self._spent.get(peer, 0.0) - self._timing.overdue
        if spent < 0 or not self._may_fail(peer, stream):
            return True
        return peer.outbox is not None and spent < self._seconds_for(stream, self._payloads.received(stream))

    def _has_correct_holder(self, stream: Stream) -> bool:
        holders = sum(peer.listed and peer.outbox is not None for peer in self._holders(stream))
        return holders > self._liars(stream)

    def _seconds_for(self, stream: Stream, size: int) -> float:
        return size and size / USUAL_BYTES_A_SECOND * (_SLOW_LINK if self._has_correct_holder(stream) else 1)

    def _heard_until(self, stream: Stream, now: float) -> float:
        """n - f members have read, and answered, what this one said before that time."""
        heard = -math.inf
        for jury in self._epochs.judges(stream.name.epoch):
            times = sorted([now, *(peer.outbox.heard_until for peer in jury.members() if peer.outbox)])
            if len(times) >= jury.quorum:
                heard = max(heard, times[-jury.quorum])
        return heard

    def _peers(self, stream: Stream) -> list[Peer]:
        judges = self._epochs.judges(stream.name.epoch)
        return list(dict.fromkeys(peer for jury in judges for peer in jury.peers))

    def _liars(self, stream: Stream) -> int:
        return max(jury.liars for jury in self._epochs.judges(stream.name.epoch))
