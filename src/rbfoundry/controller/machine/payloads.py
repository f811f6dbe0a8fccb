"""Stores, fetches and serves the payloads that are too large to travel in votes.

A member fetches a payload only when a rule or enough witnesses would make it act, and acts only once it has
it. So every correct voter can serve it, the wait is only a delay, and a junk digest costs nothing. The origin
is asked first: when all is calm each member then gets exactly one copy, and no liar is in its way.
"""

import hashlib
from collections import Counter
from dataclasses import dataclass, field

from rbfoundry.controller.config import Limits
from rbfoundry.controller.machine import store as tables
from rbfoundry.controller.machine.outbox import Job, Outbox
from rbfoundry.controller.machine.peers import Peer, Peers
from rbfoundry.controller.machine.store import Store, Surroundings, slot_key
from rbfoundry.controller.machine.streams import Candidate, Stream, Streams
from rbfoundry.controller.machine.wire import Chunk, Value, Want

PART_BYTES = 16 << 10  # in one row of the store
_SMALLEST_CHUNK, _LARGEST_CHUNK = 1 << 10, 8 << 10
_TRANSFERS = 4  # at a time for one stream, besides those of its lowest open slot
_SLOWEST_BYTES_A_SECOND = 1024  # a source that trickles more slowly than this has stalled


def part_keys(stream: bytes, slot: int, value: Value) -> list[bytes]:
    prefix = slot_key(tables.PART, stream, slot) + value.body if value.size else b""
    return [prefix + bytes([number]) for number in range(-(-value.size // PART_BYTES))]


def part_rows(stream: bytes, slot: int, value: Value, payload: bytes) -> dict[bytes, bytes]:
    keys = enumerate(part_keys(stream, slot, value))
    return {key: payload[number * PART_BYTES : (number + 1) * PART_BYTES] for number, key in keys}


def read_payload(store: Store, stream: bytes, slot: int, value: Value) -> bytes:
    if not value.size:
        return value.body
    payload = b"".join(store.get(key) or b"" for key in part_keys(stream, slot, value))
    if hashlib.sha256(payload).digest() != value.body:
        raise OSError("a payload in the data folder is damaged")
    return payload


@dataclass(eq=False)
class _Fetch:
    stream: Stream
    slot: int
    candidate: Candidate
    tried: set[str] = field(default_factory=set)  # the sources that have failed in this round
    source: Peer | None = None
    request: int = 0
    data: bytearray = field(default_factory=bytearray)
    deadline: float = 0.0  # for the source's next chunk, or with no source for the next round


class Payloads:
    def __init__(
        self, limits: Limits, store: Store, world: Surroundings, peers: Peers, streams: Streams
    ) -> None:
        self.arrived: list[tuple[Stream, int, Candidate]] = []  # for the caller to act on
        self.stirred: dict[Stream, None] = {}  # streams in which a transfer may be able to start
        self._limits, self._store, self._world = limits, store, world
        self._peers, self._streams = peers, streams
        self._wanted: dict[Stream, dict[Candidate, _Fetch]] = {}
        self._requests: dict[int, _Fetch] = {}
        self._last_request = 0
        self._bytes: Counter[bytes] = Counter()  # by flow: held in open instances, or on their way
        for stream in streams:
            for instance in stream.instances.values():
                self._bytes[stream.flow] += sum(each.value.size for each in instance.candidates.values())

    @property
    def busy(self) -> bool:
        return any(not fetch.candidate.unobtainable for fetch in self._requests.values())

    def want(self, stream: Stream, slot: int, candidate: Candidate) -> None:
        wanted = self._wanted.setdefault(stream, {})
        if candidate not in wanted:
            wanted[candidate] = _Fetch(stream, slot, candidate)
        self.stirred[stream] = None

    def hold(self, stream: Stream, slot: int, candidate: Candidate, payload: bytes) -> None:
        if not candidate.held:
            self._forget(stream, candidate)
            for key, part in part_rows(stream.id, slot, candidate.value, payload).items():
                self._store.put(key, part)
            candidate.held = True
            self._bytes[stream.flow] += candidate.value.size
            self._streams.acted[stream, slot] = None

    def release(self, stream: Stream, slot: int, candidate: Candidate, keep: bool) -> None:
        """Its instance is dropped. The history keeps the payload of the value that was taken."""
        self._forget(stream, candidate)
        if candidate.held:
            self._bytes[stream.flow] -= candidate.value.size
            for key in () if keep else part_keys(stream.id, slot, candidate.value):
                self._store.put(key, None)

    def on_chunk(self, peer: Peer, chunk: Chunk) -> None:
        fetch = self._requests.get(chunk.request)
        if fetch is None or fetch.source is not peer:
            return
        value = fetch.candidate.value
        fetch.data += chunk.data
        if not chunk.data:
            self._stop(fetch)
        elif len(fetch.data) < value.size:
            earned = fetch.deadline + len(chunk.data) / _SLOWEST_BYTES_A_SECOND
            fetch.deadline = min(earned, self._world.monotonic() + self._limits.timing.stall)
        elif len(fetch.data) == value.size and hashlib.sha256(fetch.data).digest() == value.body:
            self.hold(fetch.stream, fetch.slot, fetch.candidate, bytes(fetch.data))
            self.arrived.append((fetch.stream, fetch.slot, fetch.candidate))
        else:
            self._stop(fetch)  # it may only have been asked for the wrong size, by an origin that lies

    def on_want(self, peer: Peer, want: Want) -> None:
        stream, outbox = self._streams.by_id.get(want.stream), peer.outbox
        if stream is not None and outbox is not None and outbox.has_room_for_jobs:
            prefix = slot_key(tables.PART, stream.id, want.slot) + want.digest
            outbox.serve(stream.flow, prefix, self._chunks(outbox, want.request, prefix))
        else:
            peer.say(Chunk(want.request, b""))

    def _chunks(self, outbox: Outbox, request: int, prefix: bytes) -> Job:
        sent = 0
        while part := self._store.get(prefix + bytes([sent // PART_BYTES])):
            size = min(max(outbox.window // 4, _SMALLEST_CHUNK), _LARGEST_CHUNK)
            if not (part := part[sent % PART_BYTES :][:size]):
                return
            sent += len(part)
            yield Chunk(request, part)
        yield Chunk(request, b"")

    def on_disconnect(self, peer: Peer) -> None:
        for fetch in [fetch for fetch in self._requests.values() if fetch.source is peer]:
            self._stop(fetch)

    def tick(self, now: float) -> None:
        for fetch in [fetch for fetch in self._requests.values() if now > fetch.deadline]:
            self._stop(fetch)
        self.stirred |= dict.fromkeys(self._wanted)

    def start_transfers(self, now: float) -> None:
        stirred, self.stirred = self.stirred, {}
        for stream in stirred:
            fetches = sorted(self._wanted.get(stream, {}).values(), key=lambda fetch: fetch.slot)
            lowest = [fetch for fetch in fetches if fetch.slot == stream.base]
            for fetch in lowest:  # always has room, but each source gets one transfer at a time
                self._start(fetch, now, [other.source for other in lowest])
            running = sum(fetch.source is not None for fetch in fetches[len(lowest) :])
            for fetch in fetches[len(lowest) :]:
                if running >= _TRANSFERS or self._bytes[stream.flow] >= self._limits.payload_bytes:
                    break
                running += self._start(fetch, now, [])

    def _start(self, fetch: _Fetch, now: float, engaged: list[Peer | None]) -> bool:
        if fetch.source is not None or now < fetch.deadline:
            return False
        stream, candidate = fetch.stream, fetch.candidate
        voters = [vote[0] for vote in candidate.receipts] + [
            vote[0] for vote in stream.instances[fetch.slot].recalled
        ]
        named = (self._peers.get(name) for name in (stream.name.origin, *candidate.witnesses, *voters))
        sources = [peer for peer in named if peer and peer.outbox and peer.name not in fetch.tried]
        if not sources:
            fetch.tried, fetch.deadline = set(), now + self._limits.timing.ask_again
            candidate.unobtainable = True
        fetch.source = next((peer for peer in sources if peer not in engaged), None)
        if fetch.source is None:
            return False
        self._last_request += 1
        fetch.request, fetch.deadline = self._last_request, now + self._limits.timing.stall
        self._requests[fetch.request] = fetch
        self._bytes[stream.flow] += candidate.value.size
        fetch.source.say(Want(fetch.request, stream.id, fetch.slot, candidate.value.body))
        return True

    def _stop(self, fetch: _Fetch) -> None:
        if fetch.source is not None:
            fetch.tried.add(fetch.source.name)
            fetch.source, fetch.data, fetch.deadline = None, bytearray(), 0.0
            del self._requests[fetch.request]
            self._bytes[fetch.stream.flow] -= fetch.candidate.value.size
        self.stirred[fetch.stream] = None

    def _forget(self, stream: Stream, candidate: Candidate) -> None:
        if stream in self._wanted:
            if (fetch := self._wanted[stream].pop(candidate, None)) is not None:
                self._stop(fetch)
            self.stirred[stream] = None
            if not self._wanted[stream]:
                del self._wanted[stream]
