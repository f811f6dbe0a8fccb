"""Finds out whether a member has overslept a seal, though it was ready for it and saw no sign of that.

Void keys may have given it other values than its peers have, which no count would show. So it compares the
digests of its last values with each peer's. They differ only if an origin has signed two values for a slot.
"""

from rbfoundry.controller.config import Timing
from rbfoundry.controller.machine.epochs import Epochs
from rbfoundry.controller.machine.peers import Peer
from rbfoundry.controller.machine.store import Store, read_note, write_note
from rbfoundry.controller.machine.streams import Stream, Streams
from rbfoundry.controller.machine.summaries import BLOCK
from rbfoundry.controller.machine.wire import Ask, Vouch, digest

_Slots = dict[bytes, tuple[int, int]]  # by stream: start and stop


class Comparisons:
    def __init__(self, timing: Timing, store: Store, epochs: Epochs, streams: Streams) -> None:
        self._timing, self._store, self._epochs, self._streams = timing, store, epochs, streams
        self._left = read_note(store, "uncompared", dict[str, _Slots], {})  # by peer
        self._changed = False
        self._asked: dict[str, dict[bytes, int]] = {}  # by peer and stream: where each open request stops
        self._asked_at: dict[str, float] = {}
        self._differing: dict[bytes, set[str]] = {}  # by stream: peers with another value where they stand
        self._rounds = 0  # since the last seal or start: the ticks by which all had answered but for f liars

    @property
    def is_awaited(self) -> bool:
        """Among liars, a member that has handed over can carry nothing. But a liar may never answer."""
        has_time = self._rounds * self._timing.lag < self._timing.stall
        return bool(self._epochs.open[0].liars and has_time and self._unanswered())

    def _unanswered(self) -> int:
        return sum(bool(self._asked.get(peer.name)) for peer in self._epochs.open[0].present())

    def begin(self, unsure: dict[Stream, range]) -> None:
        self._left = {peer.name: self._left.get(peer.name, {}) for peer in self._epochs.open[0].peers}
        for left in self._left.values():
            for stream, slots in unsure.items():
                start, stop = left.get(stream.id, (slots.start, slots.stop))
                left[stream.id] = min(start, slots.start), max(stop, slots.stop)
        self._rounds = 0
        self._save()

    def tick(self, now: float) -> None:
        epoch = self._epochs.open[0]
        self._rounds += self._unanswered() <= epoch.liars
        for peer in epoch.present():
            asked = self._asked.get(peer.name)
            if asked and now < self._asked_at[peer.name] + self._timing.stall:
                continue
            for stream_id in list(asked or ()):  # it may have no digests of what it has pruned
                self._advance(peer.name, stream_id, peer.floor(stream_id))
            self._asked[peer.name], self._asked_at[peer.name] = self._ask(peer), now
        if self._changed:
            self._save()

    def _ask(self, peer: Peer) -> dict[bytes, int]:
        """One block at a time, so that a long history holds nothing else up."""
        asked, room = {}, BLOCK
        for stream_id, (start, stop) in list(self._left.get(peer.name, {}).items()):
            floor = self._streams.open(stream_id).floor
            self._advance(peer.name, stream_id, start := max(start, floor))
            stop = min(stop, peer.taken(stream_id), start + room)
            if start < stop and peer.name not in self._differing.get(stream_id, ()):
                peer.say(Ask(stream_id, start, stop, digests=True))
                asked[stream_id], room = stop, room - (stop - start)
            if not room:
                break
        return asked

    def on_vouch(self, peer: Peer, vouch: Vouch) -> range:
        """Returns the slots that are in doubt, once some correct member has another value in that stream."""
        asked = self._asked.get(peer.name, {})
        if vouch.stream not in asked or vouch.stream not in self._left.get(peer.name, {}):
            return range(0)
        stream, (start, _) = self._streams.by_id[vouch.stream], self._left[peer.name][vouch.stream]
        if vouch.start > max(start, peer.floor(stream.id)):
            return range(0)  # it answers another request
        for slot, vouched in zip(range(vouch.start, asked[stream.id]), vouch.items, strict=False):
            is_held = max(start, stream.floor) <= slot < stream.taken
            if is_held and vouched != digest(self._streams.value(stream, slot)):
                del asked[stream.id]
                return self._on_difference(peer, stream)
            self._advance(peer.name, stream.id, slot + 1)
        return range(0)

    def _on_difference(self, peer: Peer, stream: Stream) -> range:
        differing = self._differing.setdefault(stream.id, set())
        differing.add(peer.name)
        epoch = self._epochs.open[0]
        if sum(each.name in differing for each in epoch.members()) <= epoch.liars:
            return range(0)
        del self._differing[stream.id]
        spans = (left.pop(stream.id) for left in self._left.values() if stream.id in left)
        starts, stops = zip(*spans, strict=True)
        for asked in self._asked.values():
            asked.pop(stream.id, None)
        self._save()
        return range(max(min(starts), stream.floor), min(max(stops), stream.taken))

    def _advance(self, name: str, stream_id: bytes, slot: int) -> None:
        """The slots below that one need not be compared with that peer any more."""
        left, asked = self._left.get(name, {}), self._asked.get(name, {})
        start, stop = left.get(stream_id, (slot, slot))
        if slot > start:
            left[stream_id], self._changed = (slot, stop), True
            if slot >= stop:
                del left[stream_id]
        if slot >= asked.get(stream_id, 0):
            asked.pop(stream_id, None)

    def _save(self) -> None:
        self._changed = False
        write_note(self._store, "uncompared", self._left)
