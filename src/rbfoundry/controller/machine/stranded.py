"""This member's own broadcasts that a sealed epoch has confirmed, and that no correct peer is known to have.

Where one member was a quorum, it confirms alone. `handover` spreads that, unless the member has handed over
with a disk that it has lost since, or the epoch had no signers. So a lane first waits for its peers to get
them, and else sends them again as it would unconfirmed ones. That needs no old key, so a liar gains nothing.
"""

import heapq
from collections.abc import Iterator
from functools import partial

from msgspec import Struct

from rbfoundry.controller.config import Timing
from rbfoundry.controller.machine.epochs import Epochs
from rbfoundry.controller.machine.losses import notice
from rbfoundry.controller.machine.payloads import read_payload
from rbfoundry.controller.machine.peers import Peer
from rbfoundry.controller.machine.store import Store, read_note, write_note
from rbfoundry.controller.machine.streams import Stream, Streams
from rbfoundry.controller.machine.wire import CARRY, Value, read_value


class _Repeat(Struct, array_like=True):
    """The slots from `first` to `stop` are sent again, and those below `next` have been."""

    first: int
    next: int
    stop: int
    passed: int = 0  # how many of those were pruned first


class Stranded:
    def __init__(self, timing: Timing, store: Store, epochs: Epochs, streams: Streams) -> None:
        self._timing, self._store, self._epochs, self._streams = timing, store, epochs, streams
        self._repeats = read_note(store, "stranded", dict[bytes, _Repeat], {})  # by stream
        # The most that some correct peer has been seen to have. It is saved, since a liar may deny it later.
        saved = read_note(store, "shared", dict[bytes, int], {})
        self._shared = {each: saved[each.id] for each in streams if each.id in saved}
        self._waits: dict[bytes, tuple[int, float]] = {}  # by flow: how many its peers lack, and since when
        # A correct peer has closed the unsigned epochs before this one, which it says before its list.
        self._closed_before = read_note(store, "closed elsewhere", int, 0)

    def on_status(self, flows: list[bytes]) -> None:
        if (closed_before := self._epochs.newest.vouched(self._epochs.closed_before)) > self._closed_before:
            self._closed_before = closed_before
            write_note(self._store, "closed elsewhere", closed_before)
            self.note_shared(flows)  # in the same commit

    def note_shared(self, flows: list[bytes]) -> None:
        """What the peers are known to have, so that a later life does not send it again."""
        for flow in flows:
            self._unshared(flow)

    def owed(self, stream: Stream, count: int) -> int:
        """How many of the stream's first `count` slots every member can get."""
        return min(count, repeat.first) if (repeat := self._repeats.get(stream.id)) else count

    def waits(self, flow: bytes) -> bool:
        """Whether a value of the flow could name slots that no peer will ever get."""
        return bool(self._unshared(flow)) or self._may_be_refused(flow)

    def _may_be_refused(self, flow: bytes) -> bool:
        """Whether a peer has yet to list what it has, and none has shown how an unsigned epoch was closed.

        Among liars `_is_at_risk` covers that, and a liar could keep its list back for ever.
        """
        epochs, epoch = self._epochs, self._epochs.open[0]
        present = epoch.present()
        if epoch.liars or all(peer in present or peer.outbox is None for peer in epoch.members()):
            return False
        return any(
            _confirmed(stream) and not any(epochs.is_closed_at(peer, stream.name.epoch) for peer in present)
            for stream in self._streams.by_origin.get(epoch.config.name, ())
            if stream.flow == flow and stream.name.epoch < epochs.seals.open_from
            if not (self.is_signed(stream) or stream.id in self._repeats)
        )

    def has_more(self, flow: bytes) -> bool:
        return bool(self._repeats) and any(self._rests(flow))

    def first_scarce(self, stream: Stream) -> int:
        """From which slot on any origin's stream may have too few other holders since a change."""
        epochs, newest, number = self._epochs, self._epochs.newest, stream.name.epoch
        if (repeat := self._repeats.get(stream.id)) is not None:
            return repeat.next if repeat.next < repeat.stop else stream.taken
        if stream.own and stream in self._unshared(stream.flow):
            return self._shared[stream]
        is_safe = epochs.keeps_holders(number or 1, newest.number)
        return stream.taken if is_safe else newest.held(stream.id, stream.saved)

    def notices(self, flow: bytes) -> list[tuple[bytes, int]]:
        """Of what was pruned before it could be sent again, in streams without signers."""
        notices = []
        for stream_id, repeat in self._repeats.items():
            stream = self._streams.by_id[stream_id]
            lost = repeat.passed + max(min(stream.floor, repeat.stop) - repeat.next, 0)
            if lost and stream.flow == flow and not self.is_signed(stream):
                notices.append(notice(stream, repeat.first + lost))
        return notices

    def tick(self, flow: bytes, now: float) -> None:
        epoch = self._epochs.open[0]
        if not (streams := self._unshared(flow)) or 1 + len(epoch.present()) < epoch.quorum:
            self._waits.pop(flow, None)
            return
        lacking = sum(_confirmed(stream) - self._shared[stream] for stream in streams)
        if lacking != self._waits.get(flow, (0, now))[0]:
            self._waits[flow] = lacking, now
        waited = now - self._waits[flow][1]
        if epoch.ignores_parcels(epoch.config.name) or not all(map(self.is_signed, streams)):
            gives_up = waited > self._timing.stall and not self._may_be_refused(flow)
        else:  # too few peers to be believed may ignore its parcels. But only those can lead past a gap
            is_whole = all(stream.floor <= self._shared[stream] for stream in streams)
            gives_up = is_whole and waited > self._timing.overdue
        if gives_up:
            for stream in streams:
                self._repeats[stream.id] = _Repeat(first := self._shared[stream], first, _confirmed(stream))
            write_note(self._store, "stranded", self._repeats)

    def take(self, flow: bytes, count: int, size: int) -> list[tuple[Value, bytes]]:
        """The oldest values that are to be sent again, with their payloads. Save them in the same commit."""
        taken: list[tuple[Value, bytes]] = []
        rests = (self._values(stream, slots) for stream, slots in self._rests(flow))
        for value, stream, slot in heapq.merge(*rests, key=lambda each: each[0].tag):
            taken.append((value, payload := read_payload(self._store, stream.id, slot, value)))
            repeat, size = self._repeats[stream.id], size - len(payload)
            repeat.passed, repeat.next = repeat.passed + slot - repeat.next, slot + 1
            if len(taken) >= count or size <= 0:
                break
        write_note(self._store, "stranded", self._repeats)
        return taken

    def _rests(self, flow: bytes) -> Iterator[tuple[Stream, range]]:
        for stream_id, repeat in self._repeats.items():
            stream = self._streams.by_id[stream_id]
            if stream.flow == flow and (slots := range(max(repeat.next, stream.floor), repeat.stop)):
                yield stream, slots

    def _values(self, stream: Stream, slots: range) -> Iterator[tuple[Value, Stream, int]]:
        return ((read_value(self._streams.value(stream, slot)), stream, slot) for slot in slots)

    def _unshared(self, flow: bytes) -> list[Stream]:
        epoch, seals, streams, is_news = self._epochs.open[0], self._epochs.seals, [], False
        for stream in self._streams.by_origin.get(epoch.config.name, ()):
            if (
                stream.flow != flow
                or stream.name.lane == CARRY  # which names nothing, and is itself what spreads the rest
                or stream.name.epoch >= seals.open_from
                or stream.id in self._repeats
            ):
                continue
            refused = self._epochs.refused(stream.name, _confirmed(stream))  # whoever else has them
            known = self._shared.get(stream, 0)
            is_unsure = known < _confirmed(stream) and self._is_at_risk(stream)
            if (refused or is_unsure) and not self._streams.ends_in_a_skip(stream):
                held = epoch.vouched(partial(Peer.taken, stream=stream.id))
                shared = _confirmed(stream) - refused if refused else max(known, held)
                self._shared[stream], is_news = shared, is_news or shared != known
                if shared < _confirmed(stream):
                    streams.append(stream)
        if is_news:
            write_note(self._store, "shared", {each.id: count for each, count in self._shared.items()})
        return streams

    def _is_at_risk(self, stream: Stream) -> bool:
        """What was stable has as many witnesses as a peer needs, unless they are fewer or count for less.

        Without liars one is enough, but not for a peer that has closed the epoch.
        """
        epoch, number = self._epochs.open[0], stream.name.epoch
        if self.is_signed(stream):  # `recount` lasts until `handover` has seen all of those spread
            return bool(epoch.liars) and self._epochs.seals.recount
        if not epoch.liars:
            return number < self._closed_before
        return not self._epochs.keeps_holders(number or 1, epoch.number)

    def is_signed(self, stream: Stream) -> bool:
        return self._epochs.is_signed(stream.name.epoch)


def _confirmed(stream: Stream) -> int:
    """Release 0.3.0 did not save how far each of its streams was stable, only what was unconfirmed."""
    return min(stream.base, stream.stable) if stream.name.epoch else stream.base
