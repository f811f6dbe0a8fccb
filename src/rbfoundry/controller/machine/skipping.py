"""Decides when a member gives up values that some correct member has pruned, and how many.

It waits for every peer that may still hold the next value. A liar can claim to and never serve it, and a peer
that is away may not come back, so each peer has only so much time, and earns more by what arrives. That time
runs only while the group answers this member's pings, so its own silence or slowness costs nothing. Without
liars a connected peer's word is true, and it is waited for without end.

A liar could also serve steadily, but less than the origin sends. So what only makes up for a gap's growth
earns nothing. A pause or a burst makes a gap grow too, which is why a peer is forgiven that a few times.

A skip is one jump, to where a peer that still has time holds values again. `loans` keeps those in place.
"""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from rbfoundry.controller.config import Limits
from rbfoundry.controller.machine.epochs import Epochs
from rbfoundry.controller.machine.hearing import Hearing
from rbfoundry.controller.machine.log import cost
from rbfoundry.controller.machine.payloads import USUAL_BYTES_A_SECOND, Payloads
from rbfoundry.controller.machine.peers import Peer
from rbfoundry.controller.machine.streams import Candidate, Stream
from rbfoundry.controller.machine.summaries import BLOCK

_STOPS = 3  # how often a peer that may lie can cut the skips in one gap short
_SLOW_LINK = 8  # by this factor less must arrive while a correct peer is among the holders
_PARDONS = 6  # how often a peer gets the time that it has earned while the gaps grew, until all are closed
_RECOVERY = 0.1  # seconds that each peer gets back for a second in which nobody is waited for

_Account = tuple[Peer, bool]


def _account(peer: Peer) -> _Account:
    """A peer has its time once to come, and once more to serve."""
    return peer, peer.listed and peer.outbox is not None


@dataclass
class _Gap:
    end: int
    since: float
    growth: int = 0  # by how many slots its end has outrun the member
    stops: Counter[Peer] = field(default_factory=Counter)
    resumes: dict[Peer, int] = field(default_factory=dict)  # where the digests of one that has skipped begin
    waited: float = 0.0  # seconds for which the group has answered since the last value came
    charged_until: float = math.inf  # it is set once the member could ask, and would skip


class Skipping:
    def __init__(self, limits: Limits, epochs: Epochs, payloads: Payloads) -> None:
        self._timing, self._epochs, self._payloads = limits.timing, epochs, payloads
        self._slots_at_once = min(limits.slots, BLOCK)
        self._gaps: dict[Stream, _Gap] = {}  # until the member is level in that stream
        self._spent: defaultdict[_Account, float] = defaultdict(float)  # seconds
        self._withheld: defaultdict[Peer, float] = defaultdict(float)  # seconds, since its last pardon
        self._pardons: Counter[Peer] = Counter()
        self._hearing, self._ticked_at = Hearing(epochs, limits.timing.ask_again / 2), 0.0

    def note(self, stream: Stream, now: float) -> None:
        """The stream's `overtaken` has risen past what the member has."""
        gap = self._gaps.setdefault(stream, _Gap(stream.overtaken, now))
        gap.growth, gap.end = max(gap.growth + stream.overtaken - gap.end, 0), stream.overtaken

    def on_digests_resume(self, peer: Peer, stream: Stream, slot: int) -> None:
        if stream in self._gaps:
            self._gaps[stream].resumes[peer] = slot

    def forget(self, stream: Stream) -> None:
        self._gaps.pop(stream, None)

    def is_waiting(self, stream: Stream) -> bool:
        return stream in self._gaps and stream.delivered == stream.taken < stream.overtaken

    def on_fetched(self, stream: Stream, candidate: Candidate) -> None:
        """A holder earns time for the bytes, and for the round trips that this member's limits impose."""
        if (gap := self._gaps.get(stream)) is None or stream.taken >= stream.overtaken:
            return
        gap.waited = 0.0
        is_outrun = gap.growth > 0 and not self._has_correct_holder(stream)
        gap.growth -= is_outrun
        for_bytes = self._seconds_for(stream, cost(stream.name, candidate.raw, candidate.value))
        usual_trip = self._hearing.round_trip(stream)
        for peer in self._holders(stream):
            if peer.outbox is not None:
                trips = 1 / self._slots_at_once
                trips += bool(candidate.value.size) / self._payloads.at_once(stream, peer)
                seconds = for_bytes + trips * max(usual_trip, peer.outbox.path_seconds)
                if is_outrun:
                    self._withheld[peer] += seconds
                else:
                    self._earn(peer, seconds)

    def _earn(self, peer: Peer, seconds: float) -> None:
        for account in (peer, False), (peer, True):
            self._spent[account] = max(self._spent[account] - seconds, 0.0)

    def _pardon(self, peer: Peer) -> None:
        if peer in self._withheld and self._pardons[peer] < _PARDONS:
            self._pardons[peer] += 1
            self._earn(peer, self._withheld.pop(peer))
            for gap in self._gaps.values():
                gap.growth = 0

    def tick(self, now: float) -> None:
        timing = self._timing
        seconds, self._ticked_at = min(now - self._ticked_at, timing.ask_again), now
        while self._payloads.interrupted:
            stream, size = self._payloads.interrupted.popitem()
            for peer in self._holders(stream):
                self._earn(peer, self._seconds_for(stream, size))
        waiting = [stream for stream in self._gaps if self.is_waiting(stream)]
        for gap in (gap for stream, gap in self._gaps.items() if not self.is_waiting(stream)):
            gap.charged_until = math.inf
        if not any(stream.taken < stream.overtaken for stream in self._gaps):
            self._withheld.clear()
            self._pardons.clear()
        if not waiting:
            left = ((each, spent - _RECOVERY * seconds) for each, spent in self._spent.items())
            self._spent = defaultdict(float, {each: spent for each, spent in left if spent > 0})
            return
        self._hearing.sound(waiting, now)
        charged: dict[Peer, float] = {}
        for stream in waiting:
            gap, heard = self._gaps[stream], self._hearing.until(stream, now)
            if heard > gap.charged_until:  # once for a whole round trip, though pings overlap
                seconds, gap.charged_until = min(now - gap.charged_until, timing.ask_again), now
                gap.waited += seconds
                if self._payloads.willing(stream) > self._liars(stream) > 0:
                    continue  # one of them is correct, and serves the payload in its turn
                for peer in self._holders(stream):
                    if self._may_fail(peer, stream) and self._has_time(peer, stream):
                        charged[peer] = max(charged.get(peer, 0.0), seconds)
        for peer, seconds in charged.items():  # one that has not said what it holds gets less
            self._spent[_account(peer)] += seconds * (1 if peer.listed else timing.overdue / timing.stall)
            if self._spent[peer, True] >= timing.overdue:
                self._pardon(peer)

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
        if (provable := self._provable_again(stream, floor)) is not None:
            floor = provable
        elif stopper is not None:
            gap.stops[stopper] += 1
        gap.growth = 0
        return floor

    def _provable_again(self, stream: Stream, floor: int) -> int | None:
        """Holders may have used up their time on values that nobody else can vouch for. They get it back."""
        gap = self._gaps[stream]
        holders = [peer for peer in self._holders(stream) if _account(peer)[1] and gap.stops[peer] < _STOPS]
        slots = sorted(
            slot for peer, slot in gap.resumes.items() if peer not in holders and stream.taken < slot < floor
        )
        needed = max(self._liars(stream) + 1 - len(holders), 1)
        if not holders or len(slots) < needed:
            return None
        for peer in holders:
            gap.stops[peer] += 1
            self._earn(peer, self._timing.overdue)
        return slots[needed - 1]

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
        spent = self._spent.get(_account(peer), 0.0) - self._timing.overdue
        if spent < 0 or not self._may_fail(peer, stream):
            return True
        return peer.outbox is not None and spent < self._seconds_for(
            stream, self._payloads.unpaid(stream, peer)
        )

    def _has_correct_holder(self, stream: Stream) -> bool:
        holders = sum(is_there for _, is_there in map(_account, self._holders(stream)))
        return holders > self._liars(stream)

    def _seconds_for(self, stream: Stream, size: int) -> float:
        return size and size / USUAL_BYTES_A_SECOND * (_SLOW_LINK if self._has_correct_holder(stream) else 1)

    def _peers(self, stream: Stream) -> list[Peer]:
        judges = self._epochs.judges(stream.name.epoch)
        return list(dict.fromkeys(peer for jury in judges for peer in jury.peers))

    def _liars(self, stream: Stream) -> int:
        return max(jury.liars for jury in self._epochs.judges(stream.name.epoch))
