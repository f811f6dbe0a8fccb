"""Keeps an origin that broadcasts as fast as it can from using up every member's processor. It only delays.

A saturated member is slow for everybody. So where origins may lie, and while others are broadcasting too, an
origin's new slots are worked on no faster than half again the rate of the others together, leaving out as
many of the busiest as there can be liars. Every origin is sure of a rate far above what alarms need.
"""

import math
from collections import Counter

from rbfoundry.controller.machine.epochs import Epochs
from rbfoundry.controller.machine.streams import Stream, Streams

SURE_RATE = 1000.0  # slots a second
_MEMORY_SECONDS = 0.5  # of the rates, and of who is broadcasting


class Pace:
    def __init__(self, epochs: Epochs, streams: Streams, now: float) -> None:
        self.held_back: list[Stream] = []  # those whose `reach` is finite
        self._epochs, self._streams, self._ticked_at = epochs, streams, now
        self._taken = {stream: stream.taken for stream in streams}
        self._rates: dict[str, float] = {}  # by origin

    def tick(self, now: float) -> None:
        liars, seconds = self._epochs.newest.config.liars, now - self._ticked_at
        if seconds <= 0 or not (liars or self.held_back):
            return
        self._ticked_at, kept = now, math.exp(-seconds / _MEMORY_SECONDS)
        streams = [stream for stream in self._streams.by_id.values() if stream.epoch is not None]
        gained: Counter[str] = Counter()
        for stream in streams:
            gained[stream.name.origin] += stream.taken - self._taken.get(stream, 0)
            self._taken[stream] = stream.taken
        self._rates = {
            origin: kept * self._rates.get(origin, 0.0) + (1 - kept) * count / seconds
            for origin, count in gained.items()
        }
        allowed = max(SURE_RATE, 1.5 * sum(sorted(self._rates.values(), reverse=True)[liars:]))
        active = {
            stream.name.origin
            for stream in streams
            if stream.taken and now < stream.moved_at + _MEMORY_SECONDS
        }
        held = {stream.name.origin for stream in self.held_back}  # they stay so until they have slowed down
        fast = {
            origin
            for origin, rate in self._rates.items()
            if liars and rate > allowed / (2 if origin in held else 1) and active - {origin}
        }
        before = {stream: stream.reach for stream in self.held_back}
        for stream in before:
            stream.reach = math.inf
        self.held_back = [stream for stream in streams if stream.name.origin in fast and not stream.own]
        working = Counter(stream.name.origin for stream in self.held_back if stream.instances)
        for stream in self.held_back:
            share = allowed * seconds / max(working[stream.name.origin], 1)
            # What it has not used is kept for one more tick at most.
            start = min(max(before.get(stream, 0), stream.taken), stream.taken + allowed * seconds)
            stream.reach = start + share
