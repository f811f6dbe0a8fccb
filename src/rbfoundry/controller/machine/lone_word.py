"""Lets the group skip what one member alone says that it has pruned of a sealed epoch: all of it, or none.

A liar could say so to some members only, and they would then deliver what follows the gap while the rest
wait. So a member that believes such a word only *endorses* it, as it does what more peers claim than there
can be liars. It skips once n - f members have endorsed the gap or pruned it. Then every correct member will.
"""

from collections.abc import Callable, Iterator
from functools import partial

import msgspec
from msgspec.structs import replace

from rbfoundry.controller.config import Timing
from rbfoundry.controller.machine import store as tables
from rbfoundry.controller.machine.catchup import UNKNOWN_STREAMS
from rbfoundry.controller.machine.epochs import Epochs
from rbfoundry.controller.machine.outbox import Job
from rbfoundry.controller.machine.peers import Peer
from rbfoundry.controller.machine.signatures import is_authentic
from rbfoundry.controller.machine.store import Commits, Store, stream_key
from rbfoundry.controller.machine.streams import Stream, Streams
from rbfoundry.controller.machine.wire import Last, StreamName, encode, flow_of, read_value

_decode_last = msgspec.msgpack.Decoder(Last).decode


class LoneWord:
    def __init__(
        self, timing: Timing, store: Store, commits: Commits, epochs: Epochs, streams: Streams, now: float
    ) -> None:
        self._timing, self._store, self._commits = timing, store, commits
        self._epochs, self._streams, self._weighed_at = epochs, streams, now
        saved = (_decode_last(row) for _, row in store.scan(tables.ENDORSED))
        self._own = {last.stream: last for last in saved}  # until its own floor says as much; the row stays
        self._saved = dict(self._own)  # as they are on disk, and as the peers are told
        self._unsaved: dict[tuple[int, bytes], Last] = {}  # by commit and stream, oldest first
        self._heard: dict[Peer, dict[bytes, Last]] = {}  # by stream

    def on_connect(self, peer: Peer) -> None:
        self._heard.pop(peer, None)  # it may have been said with keys that are void now
        for stream_id in self._own:
            self._tell(peer, stream_id)

    def on_last(self, peer: Peer, last: Last, has_accepted: Callable[[bytes], bool], now: float) -> None:
        name, heard = StreamName.read(last.stream), self._heard.setdefault(peer, {})
        if not self._epochs.is_signed(name.epoch):
            return
        count = min(last.endorsed or peer.floor(last.stream), last.slot + 1)
        if last.endorsed:
            has_room = last.stream in heard or len(heard) < len(self._streams.by_id) + UNKNOWN_STREAMS
            if has_room and count > self._claim(last.stream, peer) and self._is_signed(last):
                heard[last.stream] = replace(last, endorsed=count)
        elif (
            self._believes(peer, last, count, has_accepted)
            and self._is_signed(last)
            and self._streams.open_on_word(peer.name, last.stream, now)
        ):
            self._endorse(last, count)

    def _believes(self, peer: Peer, last: Last, count: int, has_accepted: Callable[[bytes], bool]) -> bool:
        """An origin endorses what only a lost disk of its own had, and the others then believe it too."""
        name, stream = StreamName.read(last.stream), self._streams.by_id.get(last.stream)
        epoch, slot = self._epochs.open[0], stream.taken if stream else 0
        if count <= max(slot, self._own_claim(last.stream)):
            return False
        if name.origin == epoch.config.name:
            is_lost = not has_accepted(read_value(last.value).tag)
        else:
            origins = (each for each in epoch.members() if each.name == name.origin)
            is_lost = any(self._claim(last.stream, each) >= count for each in origins)
        return self._epochs.may_prune_alone(peer, name, slot, is_lost)

    def on_vain_wait(self, stream: Stream) -> None:
        """Void keys may have made a peer skip a value that nobody can deliver, and deliver what follows."""
        epochs, epoch = self._epochs, self._epochs.open[0]
        if epoch.liars and epochs.is_signed(stream.name.epoch) and epochs.is_removed(stream.name.origin):
            carriers = (peer for peer in epoch.members() if self._streams.may_carry(epoch, peer.name))
            count = min(max((peer.floor(stream.id) for peer in carriers), default=0), stream.taken)
            if count > max(stream.delivered, self._own_claim(stream.id)):
                self._endorse(Last(stream.id, count - 1, self._streams.value(stream, count - 1)), count)

    def tick(self, now: float) -> Iterator[Stream]:
        """Yields the streams whose `overtaken` it has raised."""
        for commit, stream_id in [each for each in self._unsaved if each[0] <= self._commits.durable]:
            saved = self._unsaved.pop((commit, stream_id))
            if stream_id in self._own:
                self._saved[stream_id] = saved
            for peer in dict.fromkeys(peer for epoch in self._epochs.open for peer in epoch.peers):
                self._tell(peer, stream_id)
        if now < self._weighed_at + self._timing.lag:
            return
        self._weighed_at, epoch = now, self._epochs.open[0]
        for peer in epoch.members():
            for last in list(self._heard.get(peer, {}).values()):
                self._follow(last)
        for stream_id, last in list(self._own.items()):
            stream, claims = (
                self._streams.open(stream_id),
                map(partial(self._claim, stream_id), epoch.members()),
            )
            if stream.floor >= last.endorsed:
                del self._own[stream_id]
                self._saved.pop(stream_id, None)
                continue
            counts = sorted([last.endorsed, *claims])
            agreed = min(counts[-epoch.quorum], last.endorsed) if len(counts) >= epoch.quorum else 0
            if agreed > max(stream.delivered, stream.overtaken):
                if stream.last is None or stream.last.slot < last.slot:
                    stream.last = replace(last, endorsed=0)
                stream.witnessed, stream.pruned = max(stream.witnessed, agreed), max(stream.pruned, agreed)
                yield stream

    def _follow(self, last: Last) -> None:
        if last.endorsed > (own := self._own_claim(last.stream)):
            vouched = self._epochs.open[0].vouched(partial(self._claim, last.stream))
            if vouched > own and StreamName.read(last.stream).epoch < self._epochs.seals.open_from:
                self._endorse(last, min(vouched, last.endorsed))

    def _endorse(self, last: Last, count: int) -> None:
        """Peers are told only once it is on disk, since one of them may skip on the strength of it."""
        self._own[last.stream] = last = replace(last, endorsed=count)
        self._store.put(stream_key(tables.ENDORSED, last.stream), encode(last))
        self._unsaved[self._commits.want(), last.stream] = last

    def _tell(self, peer: Peer, stream_id: bytes) -> None:
        def job() -> Job:
            if stream_id in self._saved:
                yield self._saved[stream_id]

        if peer.outbox is not None:
            peer.outbox.serve(flow_of(stream_id), (Last, stream_id), job())

    def _claim(self, stream_id: bytes, peer: Peer) -> int:
        last = self._heard.get(peer, {}).get(stream_id)
        return max(peer.floor(stream_id), last.endorsed if last else 0)

    def _own_claim(self, stream_id: bytes) -> int:
        stream, last = self._streams.by_id.get(stream_id), self._own.get(stream_id)
        return max(stream.floor if stream else 0, last.endorsed if last else 0)

    def _is_signed(self, last: Last) -> bool:
        name = StreamName.read(last.stream)
        return is_authentic(self._epochs, name, last.slot, last.value, read_value(last.value))
