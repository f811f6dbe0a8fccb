"""Keeps a flow's streams in order after a skip, which passes the values that say what comes before them.

Once the peers have pruned what a member lacks in some stream, it delivers that flow's streams in the order of
their versions, until it lags in only one. That holds of a value in a parcel too. It waits without end for
what is stable. The rest may never come, so it gets ten seconds in which the group answers.
"""

from collections import Counter
from collections.abc import Callable

from rbfoundry.controller.machine.epochs import Epochs
from rbfoundry.controller.machine.hearing import Hearing
from rbfoundry.controller.machine.payloads import Payloads
from rbfoundry.controller.machine.store import Surroundings
from rbfoundry.controller.machine.streams import Stream, Streams
from rbfoundry.controller.machine.wire import CARRY, Value, flow_of, read_value


class ByTime:
    def __init__(
        self,
        world: Surroundings,
        epochs: Epochs,
        streams: Streams,
        payloads: Payloads,
        awaits: Callable[[Stream, int, Value], bool],
    ) -> None:
        self._world, self._epochs, self._streams, self._payloads = world, epochs, streams, payloads
        self._awaits, self._timing = awaits, epochs.newest.config.limits.timing
        self._hearing = Hearing(epochs, self._timing.ask_again / 2)
        # The flows that are delivered by time, and since when. A restart may have come right after a skip.
        edges = (each for each in streams if 0 < each.floor == each.delivered)
        skipped = (each for each in edges if not streams.digests(each, each.floor - 1, each.floor))
        self._since = {each.flow: world.monotonic() for each in skipped}
        self._held_back: dict[Stream, None] = {}
        self.held: list[Stream] = []  # those that had to wait between the last two ticks

    def on_overtaken(self, stream: Stream) -> None:
        self._since.setdefault(stream.flow, self._world.monotonic())

    def on_skip(self, stream: Stream) -> None:
        self._since[stream.flow] = self._world.monotonic()

    def tick(self) -> list[Stream]:
        """The streams to try again."""
        self.held, self._held_back = list(self._held_back), {}
        self._hearing.sound(self.held, self._world.monotonic())
        return self.held

    def rivals(self, stream: Stream) -> list[Stream] | None:
        """The streams to pass to `older` for each of this one's values. None if all of them must wait."""
        if stream.flow not in self._since:
            return []
        others = self._rivals(stream, while_they_move=True)
        if others == [] and stream.overtaken <= stream.delivered:
            del self._since[stream.flow]
        return others

    def holds_parcel(self, stream: Stream, value: Value) -> bool:
        """Its carrier's other parcels wait with it, so a lying origin's progress must not prolong that."""
        if stream.flow not in self._since or stream.name.lane == CARRY:
            return False
        others = self._rivals(stream, while_they_move=not self._epochs.newest.liars)
        return others is None or self.older(stream, value, others) is not None

    def older(self, stream: Stream, value: Value, others: list[Stream]) -> bytes | None:
        """One of those whose next value may be older, and does not wait for another."""
        for other in others:
            first = other.instances[other.delivered].decided if other.delivered < other.taken else None
            # One that is not known counts also in a later epoch, where it may repeat what was skipped here.
            if first is None or (
                (first.value.time, first.value.tag, other.id) < (value.time, value.tag, stream.id)
                and not self._awaits(other, other.delivered, first.value)
            ):
                self._held_back[stream] = None
                return other.id
        return None

    def _rivals(self, stream: Stream, while_they_move: bool) -> list[Stream] | None:
        """What a value names was stable, but may seem so only once it is fetched."""
        now, patience = self._world.monotonic(), self._timing.overdue
        if now > self._hearing.until(stream, now) + self._timing.stall:
            self._since[stream.flow] = now
        is_early = now < self._since[stream.flow] + patience
        if is_early and (self._may_follow_unvouched(stream) or self._may_follow_parcels(stream)):
            self._held_back[stream] = None
            return None
        others = []
        for other in self._streams.by_origin[stream.name.origin]:
            lags = other.delivered < max(other.witnessed, other.taken)
            if lags and other.flow == stream.flow and other is not stream:
                moves = now < other.moved_at + patience or self._payloads.received(other) > 0
                if is_early or (moves and while_they_move) or self._is_sure_to_come(other):
                    others.append(other)
        return others

    def _may_follow_unvouched(self, stream: Stream) -> bool:
        """Whether a few peers report more of an earlier stream, and too few deny it.

        If n - f members have a value, at most f others and the liars deny it. Liars alone cause no wait.
        """
        epoch = self._epochs.newest
        if not epoch.liars:
            return False
        present, claims = epoch.present(), Counter[bytes]()
        for peer in present:
            for earlier, (_, count) in peer.reports.items():
                if earlier < stream.id and flow_of(earlier) == stream.flow:
                    known = self._streams.by_id.get(earlier)
                    if known is None or known.delivered >= max(known.witnessed, known.taken):
                        claims[earlier] += count > (known.taken if known else 0)
        return any(count and len(present) - count < epoch.roster.f + epoch.liars for count in claims.values())

    def _may_follow_parcels(self, stream: Stream) -> bool:
        """Whether the skipped slots held repeats, whose first copies their origin may yet hand over."""
        epoch, slot = stream.epoch, stream.delivered
        if epoch is None or epoch.number == 1 or stream.own or stream.name.origin in epoch.handed_over:
            return False
        first = stream.instances[slot].decided if 0 < stream.floor == slot < stream.taken else None
        if first is None or not first.value.repeat:
            return False
        flow = (each for each in self._streams.by_origin[stream.name.origin] if each.flow == stream.flow)
        ends = ((each, self._streams.last(each)) for each in flow if each.name.epoch < epoch.number)
        reached = (last for each, last in ends if last and last.slot < each.taken)  # a skip keeps a later one
        return all(read_value(last.value).tag < first.value.tag for last in reached)

    def _is_sure_to_come(self, stream: Stream) -> bool:
        """Its next value, or a skip past it. Where n <= 2f, all who had a stable value can be gone."""
        epoch, slot = self._epochs.open[0], stream.delivered
        holders = sum(peer.taken(stream.id) > slot for peer in epoch.present())
        lasts = epoch.quorum > epoch.roster.f or holders > epoch.liars or slot < stream.taken
        return slot < stream.overtaken or (slot < stream.stable and lasts)
