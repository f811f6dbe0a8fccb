"""Whether the group is answering. A wait must not run out during the member's own pause or silence."""

import math

from rbfoundry.controller.machine.epochs import Epochs
from rbfoundry.controller.machine.streams import Stream


class Hearing:
    def __init__(self, epochs: Epochs, ping_seconds: float) -> None:
        self._epochs, self._ping_seconds, self._pinged_at = epochs, ping_seconds, 0.0

    def sound(self, streams: list[Stream], now: float) -> None:
        """Call it at each tick, with the streams that wait."""
        if streams and now > self._pinged_at + self._ping_seconds:
            self._pinged_at = now
            judges = self._epochs.judges(min(stream.name.epoch for stream in streams))
            for peer in dict.fromkeys(peer for jury in judges for peer in jury.peers):
                if peer.outbox is not None:
                    peer.outbox.sound()

    def until(self, stream: Stream, now: float) -> float:
        """n - f members have read, and answered, what this one said before that time."""
        heard = -math.inf
        for jury in self._epochs.judges(stream.name.epoch):
            times = sorted([now, *(peer.outbox.heard_until for peer in jury.members() if peer.outbox)])
            if len(times) >= jury.quorum:
                heard = max(heard, times[-jury.quorum])
        return heard

    def round_trip(self, stream: Stream) -> float:
        """Within which n - f members have last answered. Liars cannot make it longer than a correct one's."""
        trips = []
        for jury in self._epochs.judges(stream.name.epoch):
            times = sorted([0.0, *(peer.outbox.round_trip for peer in jury.members() if peer.outbox)])
            trips += times[jury.quorum - 1 : jury.quorum]
        return min(trips, default=0.0)
