"""Stores, fetches and serves the payloads that are too large to travel in votes.

A member fetches a payload only when a rule or enough witnesses would make it act, and acts only once it has
it. So every correct voter can serve it, the wait is only a delay, and a junk digest costs nothing. The origin
is asked first: when all is calm each member then gets exactly one copy, and no liar is in its way.
After it comes the source whose transfers have lately been the quickest. One that has made none comes first,
so it must begin at once if another is known to be quick.

A program reads all origins' events from one queue. So where an origin may lie, its new payloads are fetched
no faster than a program can take them, and its streams take turns. What others have taken never waits.
"""

import hashlib
import math
from collections import Counter
from dataclasses import dataclass, field

from rbfoundry.controller.config import MAX_PAYLOAD, Limits
from rbfoundry.controller.machine import store as tables
from rbfoundry.controller.machine.outbox import Job, Outbox
from rbfoundry.controller.machine.peers import Peer, Peers
from rbfoundry.controller.machine.store import Store, Surroundings, slot_key
from rbfoundry.controller.machine.streams import Candidate, Stream, Streams
from rbfoundry.controller.machine.wire import Chunk, Value, Want

PART_BYTES = 16 << 10  # in one row of the store
_SMALLEST_CHUNK, _LARGEST_CHUNK = 1 << 10, 8 << 10
_TRANSFERS = 4  # at a time from one source for one stream, besides one for its lowest open slot
_SLOTS_AHEAD = 16  # of the first that lacks a payload
_SMALLER_QUOTA = 8  # by this factor, for a source that is not the origin, and for what one stream is sure of
_ORIGIN_STALLS = 8  # how many stalls' time an origin gets, once another member has voted for the payload
_INTERRUPTIONS = 2  # of one payload, for whose bytes its holders still earn time
USUAL_BYTES_A_SECOND = 64 << 10
PACED_BYTES_A_SECOND, _BURST_BYTES = 8 << 20, 4 << 20  # of one flow
_HALF_LIFE = 10.0  # seconds after which a slow transfer counts half as much against its source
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
    refusers: set[str] = field(default_factory=set)  # those that have ever ended it short, or wrong
    source: Peer | None = None
    request: int = 0
    data: bytearray = field(default_factory=bytearray)
    deadline: float = 0.0  # for the source's next chunk, or with no source for the next round
    given_until: float = 0.0  # for the whole transfer
    began_at: float = 0.0
    origin_rate: float = (
        0.0  # bytes a second of an origin that has overrun: others must beat it in this round
    )
    overruns: int = 0  # of that time
    interruptions: int = 0  # that have been counted in `interrupted`
    resumed: int = 0  # how many bytes of `data` came before this transfer
    supplier: str = ""  # the last source that it gave up on
    may_resume: bool = True
    paced: bool = False  # it counts toward its flow's rate
    hurried: int = 0  # its one request that had only a moment to begin


class Payloads:
    def __init__(
        self, limits: Limits, store: Store, world: Surroundings, peers: Peers, streams: Streams
    ) -> None:
        self.arrived: list[tuple[Stream, int, Candidate]] = []  # for the caller to act on
        self.stirred: dict[Stream, None] = {}  # streams in which a transfer may be able to start
        self.interrupted: Counter[Stream] = Counter()  # bytes of transfers that broke off, for `skipping`
        self._limits, self._store, self._world = limits, store, world
        self._peers, self._streams = peers, streams
        self._wanted: dict[Stream, dict[Candidate, _Fetch]] = {}
        self._requests: dict[int, _Fetch] = {}
        self._last_request = 0
        self._delays: dict[str, tuple[float, float]] = {}  # by source: its worst recent transfer, and when
        self._served: Counter[Peer] = Counter()  # bytes since the last tick
        self._used: Counter[bytes] = Counter()  # by flow: bytes beyond its rate
        self._turns: dict[Stream, int] = {}  # each one's last request that was paced
        self._ticked_at, self._is_pacing = world.monotonic(), False
        # Held, or on their way: by flow and source, and by stream and source.
        self._bytes: Counter[tuple[bytes | Stream, str]] = Counter()
        for stream in streams:
            for instance in stream.instances.values():
                held = sum(each.value.size for each in instance.candidates.values())
                self._charge(stream, stream.name.origin, held)

    @property
    def busy(self) -> bool:
        return self._is_pacing or any(not fetch.candidate.unobtainable for fetch in self._requests.values())

    def received(self, stream: Stream) -> int:
        """Bytes of the stream's transfers that are under way."""
        return sum(len(fetch.data) for fetch in self._wanted.get(stream, {}).values() if fetch.source)

    def unpaid(self, stream: Stream, source: Peer) -> int:
        """The same, with that source's overtaken transfers in other streams, and what has only just come."""
        fetches = (each for each in self._requests.values() if each.source is source and _is_at_stake(each))
        elsewhere = sum(len(each.data) for each in fetches if each.stream is not stream)
        just_come = (one for each, slot, one in self.arrived if slot < each.overtaken)
        return self.received(stream) + elsewhere + sum(each.value.size for each in just_come)

    def willing(self, stream: Stream) -> int:
        """How many connected peers hold the next slot, and have not refused the payload that it lacks."""
        fetches = (each for each in self._wanted.get(stream, {}).values() if each.slot == stream.taken)
        counts = (
            sum(_holds(peer, each) and peer.name not in each.refusers for peer in self._peers.connected())
            for each in fetches
            if each.candidate.witnesses
        )
        return max(counts, default=0)

    def is_coming(self, stream: Stream, candidate: Candidate) -> bool:
        """Sources that were all too slow once are asked again, and more witnesses would only crowd them."""
        fetch = self._wanted.get(stream, {}).get(candidate)
        return candidate.held or not candidate.unobtainable or bool(fetch and fetch.source)

    def at_once(self, stream: Stream, source: Peer) -> int:
        """How many of the stream's payloads this member asks of that source in one round trip."""
        return max(min(self._room(stream, source), self._limits.slots), 1)

    def want(self, stream: Stream, slot: int, candidate: Candidate) -> None:
        wanted = self._wanted.setdefault(stream, {})
        if candidate not in wanted:
            wanted[candidate] = _Fetch(stream, slot, candidate)
        elif wanted[candidate].source is None and not candidate.unobtainable:  # it has a new witness
            wanted[candidate].deadline = 0.0
        self.stirred[stream] = None

    def hold(self, stream: Stream, slot: int, candidate: Candidate, payload: bytes, source: str) -> None:
        if not candidate.held:
            self._forget(stream, candidate)
            for key, part in part_rows(stream.id, slot, candidate.value, payload).items():
                self._store.put(key, part)
            candidate.held, candidate.source = True, source
            self._charge(stream, source, candidate.value.size)
            self._streams.acted[stream, slot] = None

    def release(self, stream: Stream, slot: int, candidate: Candidate, taken: Candidate | None) -> None:
        """Its instance is dropped. The history keeps the payload of the value that was taken."""
        self._forget(stream, candidate)
        if candidate.held:
            self._charge(stream, candidate.source or stream.name.origin, -candidate.value.size)
            if candidate is taken and candidate.source not in ("", stream.name.origin):
                self._used[stream.flow] = min(self._used[stream.flow] + taken.value.size, 2 * _BURST_BYTES)
            kept = part_keys(stream.id, slot, taken.value) if taken and taken.held else []  # may be shared
            for key in part_keys(stream.id, slot, candidate.value):
                if key not in kept:
                    self._store.put(key, None)

    def on_chunk(self, peer: Peer, chunk: Chunk) -> None:
        fetch = self._requests.get(chunk.request)
        if fetch is None or fetch.source is not peer:
            return
        value = fetch.candidate.value
        fetch.data += chunk.data
        self._served[peer] += len(chunk.data)
        if not chunk.data:
            fetch.refusers.add(peer.name)
            earlier = fetch.data[: fetch.resumed]
            self._stop(fetch)
            fetch.data = earlier
        elif len(fetch.data) == value.size and hashlib.sha256(fetch.data).digest() == value.body:
            self.hold(fetch.stream, fetch.slot, fetch.candidate, bytes(fetch.data), peer.name)
            self.arrived.append((fetch.stream, fetch.slot, fetch.candidate))
        elif len(fetch.data) >= value.size:
            self._stop(fetch)  # it may only have been asked for the wrong size, by an origin that lies
            if fetch.resumed:
                fetch.may_resume, fetch.tried = False, fetch.tried - {peer.name}
            else:
                fetch.refusers.add(peer.name)

    def on_want(self, peer: Peer, want: Want) -> None:
        stream, outbox = self._streams.by_id.get(want.stream), peer.outbox
        if stream is not None and outbox is not None and outbox.has_room_for_jobs:
            prefix = slot_key(tables.PART, stream.id, want.slot) + want.digest
            outbox.serve(stream.flow, prefix, self._chunks(outbox, want.request, prefix, want.start))
        else:
            peer.say(Chunk(want.request, b""))

    def _chunks(self, outbox: Outbox, request: int, prefix: bytes, sent: int) -> Job:
        while part := self._store.get(prefix + bytes([sent // PART_BYTES])):
            size = min(max(outbox.window // 4, _SMALLEST_CHUNK), _LARGEST_CHUNK)
            if not (part := part[sent % PART_BYTES :][:size]):
                return
            sent += len(part)
            yield Chunk(request, part)
        yield Chunk(request, b"")

    def on_connect(self) -> None:
        """Those that have run out of sources need not wait for their next round."""
        for stream, wanted in self._wanted.items():
            for fetch in wanted.values():
                if fetch.source is None:
                    fetch.deadline, self.stirred[stream] = 0.0, None

    def on_disconnect(self, peer: Peer) -> None:
        for fetch in [fetch for fetch in self._requests.values() if fetch.source is peer]:
            self._interrupt(fetch, peer)

    def tick(self, now: float) -> None:
        earned, self._ticked_at, self._is_pacing = (
            int((now - self._ticked_at) * PACED_BYTES_A_SECOND),
            now,
            False,
        )
        self._used = Counter({flow: used - earned for flow, used in self._used.items() if used > earned})
        for fetch in list(self._requests.values()):
            if (source := fetch.source) is None:
                continue
            value = fetch.candidate.value
            # Its transfers take turns on one link, so it has stalled only if all of them have.
            earned_seconds = self._served[source] / max(_SLOWEST_BYTES_A_SECOND, fetch.origin_rate)
            fetch.deadline = min(fetch.deadline + earned_seconds, now + self._limits.timing.stall)
            if now > fetch.given_until and self._has_last_holder(fetch):
                fetch.given_until = math.inf  # whether that one is too slow is for `skipping` to say
            if now > min(fetch.deadline, fetch.given_until):
                fetch.overruns += now > fetch.given_until
                if now > fetch.given_until and _is_first_choice(source, fetch) and not fetch.resumed:
                    fetch.origin_rate = len(fetch.data) / (now - fetch.began_at)
                source.say(Want(0, fetch.stream.id, fetch.slot, value.body, value.size))  # ends its job
                self._interrupt(fetch, source)
                if fetch.hurried == fetch.request:  # it may only be further away
                    fetch.tried.remove(source.name)
            elif not _is_first_choice(source, fetch):
                # It may be a liar that trickles. If all are slow, they get longer each time.
                usual = self._limits.timing.stall + value.size / USUAL_BYTES_A_SECOND
                fetch.given_until = min(fetch.given_until, now + usual * 2**fetch.overruns)
            elif any(voter != source.name for voter, _, _ in fetch.candidate.receipts):
                # So may the origin, after it has served another member, which may have delivered since.
                longer = _ORIGIN_STALLS * self._limits.timing.stall
                fetch.given_until = min(fetch.given_until, now + longer * 2**fetch.overruns)
        self._served.clear()
        self._bound_what_waits()
        self.stirred |= dict.fromkeys(self._wanted)

    def _has_last_holder(self, fetch: _Fetch) -> bool:
        others = (peer for peer in self._peers.connected() if peer is not fetch.source)
        return _is_at_stake(fetch) and not any(_holds(peer, fetch) for peer in others)

    def _interrupt(self, fetch: _Fetch, source: Peer) -> None:
        """The next source goes on from here, unless a mix of sources has gone wrong before."""
        if fetch.data and fetch.interruptions < _INTERRUPTIONS and _is_at_stake(fetch):
            fetch.interruptions += 1
            self.interrupted[fetch.stream] += len(fetch.data)
        data = fetch.data if fetch.may_resume else bytearray()
        self._stop(fetch)
        fetch.data, fetch.supplier = data, source.name

    def _bound_what_waits(self) -> None:
        """What has come of a payload is kept until a source has room, up to a limit for each supplier."""
        kept: Counter[str] = Counter()
        for wanted in self._wanted.values():
            for fetch in wanted.values():
                if fetch.source is None and fetch.data:
                    kept[fetch.supplier] += len(fetch.data)
                    if kept[fetch.supplier] > MAX_PAYLOAD:
                        fetch.data = bytearray()

    def start_transfers(self, now: float) -> None:
        stirred, self.stirred = self.stirred, {}
        for stream in sorted(stirred, key=lambda stream: self._turns.get(stream, 0)):
            for fetch in list(self._wanted.get(stream, {}).values()):
                if fetch.source is None and not _is_needed(fetch):
                    self._forget(stream, fetch.candidate)
            wanted = self._wanted.get(stream, {}).values()
            # By source, and by whether the slot is the lowest, which always has room for one from each.
            running = Counter((fetch.source, fetch.slot == stream.base) for fetch in wanted if fetch.source)
            fetches = sorted(wanted, key=lambda fetch: fetch.slot)
            for fetch in fetches:
                lowest = fetch.slot == stream.base
                # An origin must try all that it has lost, to finish recovering. Its window bounds them.
                lost = stream.own and any(
                    vote[1] is fetch.candidate for vote in stream.instances[fetch.slot].recalled
                )
                is_due = lost or fetch.slot <= fetches[0].slot + _SLOTS_AHEAD
                sources = self._sources(fetch, now) if is_due else []
                for source in sources:
                    if _is_paced(source, fetch) and self._used[stream.flow] >= _BURST_BYTES:
                        self._is_pacing = True
                        break
                    room = 1 if lowest else _TRANSFERS if lost else self._room(stream, source)
                    if running[source, lowest] < room:
                        running[source, lowest] += 1
                        self._start(fetch, source, now)
                        self._hurry(fetch, source, sources)
                        break
                    if not lowest:
                        break

    def _sources(self, fetch: _Fetch, now: float) -> list[Peer]:
        if fetch.source is not None or now < fetch.deadline:
            return []
        candidate, origin = fetch.candidate, fetch.stream.name.origin
        voters = [vote[0] for vote in candidate.receipts]
        recallers = [vote[0] for vote in fetch.stream.instances[fetch.slot].recalled]
        named = (self._peers.get(name) for name in (origin, *candidate.witnesses, *voters, *recallers))
        sources = [peer for peer in named if peer and peer.outbox and peer.name not in fetch.tried]
        pruners = [peer for peer in sources if peer.floor(fetch.stream.id) > fetch.slot]
        sources = [peer for peer in sources if peer not in pruners]
        if not sources and candidate.witnesses:  # its other witnesses may have only a digest
            others = (peer for peer in self._peers.connected() if peer.name not in fetch.tried)
            sources = [peer for peer in others if _holds(peer, fetch)]
        sources = sources or pruners  # one that has skipped later slots may still have it
        if not sources:
            fetch.tried, fetch.deadline = set(), now + self._limits.timing.ask_again
            candidate.unobtainable, fetch.origin_rate = True, 0.0
        return sorted(
            sources, key=lambda peer: -1 if _is_first_choice(peer, fetch) else self._delay(peer, now)
        )

    def _delay(self, source: Peer, now: float) -> float:
        """It fades, so one slow moment of a correct source does not leave a liar the best for ever."""
        seconds, when = self._delays.get(source.name, (0.0, now))
        return seconds * math.exp2((when - now) / _HALF_LIFE)

    def _room(self, stream: Stream, source: Peer) -> int:
        """For how many transfers. Each source has a quota, since a liar's junk can only come from a liar.

        What a correct origin leaves undecided in a stream may stay for ever, so each is sure of a part.
        """
        quota = self._limits.payload_bytes // (1 if source.name == stream.name.origin else _SMALLER_QUOTA)
        in_flow, in_stream = self._bytes[stream.flow, source.name], self._bytes[stream, source.name]
        return _TRANSFERS if in_flow <= quota or in_stream * _SMALLER_QUOTA <= quota else 0

    def _charge(self, stream: Stream, source: str, size: int) -> None:
        self._bytes[stream.flow, source] += size
        self._bytes[stream, source] += size

    def _start(self, fetch: _Fetch, source: Peer, now: float) -> None:
        stream, candidate, stall = fetch.stream, fetch.candidate, self._limits.timing.stall
        self._last_request += 1
        fetch.source, fetch.request, fetch.deadline = source, self._last_request, now + stall
        fetch.began_at, fetch.given_until, fetch.resumed = now, math.inf, len(fetch.data)
        self._requests[fetch.request], fetch.paced = fetch, _is_paced(source, fetch)
        if fetch.paced:
            self._used[stream.flow] += candidate.value.size
            self._turns[stream] = fetch.request
        self._charge(stream, source.name, candidate.value.size)
        source.say(Want(fetch.request, stream.id, fetch.slot, candidate.value.body, len(fetch.data)))

    def _hurry(self, fetch: _Fetch, source: Peer, sources: list[Peer]) -> None:
        lag = self._limits.timing.lag
        quick = [each for each in sources if self._delays.get(each.name, (lag,))[0] < lag / 2]
        if quick and source not in quick and not (fetch.hurried or _is_first_choice(source, fetch)):
            fetch.hurried, fetch.deadline = fetch.request, fetch.began_at + lag

    def _stop(self, fetch: _Fetch) -> None:
        if fetch.source is not None:
            now = self._world.monotonic()
            seconds = (now - fetch.began_at) / (1 + len(fetch.data) / USUAL_BYTES_A_SECOND)
            self._delays[fetch.source.name] = max(seconds, self._delay(fetch.source, now)), now
            if fetch.paced:  # a liar can make a member ask a correct origin for what that never sent
                self._used[fetch.stream.flow] -= max(fetch.candidate.value.size - len(fetch.data), 0)
            fetch.tried.add(fetch.source.name)
            self._charge(fetch.stream, fetch.source.name, -fetch.candidate.value.size)
            fetch.source, fetch.data, fetch.deadline = None, bytearray(), 0.0
            del self._requests[fetch.request]
        self.stirred[fetch.stream] = None

    def _forget(self, stream: Stream, candidate: Candidate) -> None:
        if stream in self._wanted:
            if (fetch := self._wanted[stream].pop(candidate, None)) is not None:
                self._stop(fetch)
            self.stirred[stream] = None
            if not self._wanted[stream]:
                del self._wanted[stream]


def _is_needed(fetch: _Fetch) -> bool:
    """Another value may have taken the lock meanwhile. If this one matters again, it is wanted again."""
    instance, candidate = fetch.stream.instances[fetch.slot], fetch.candidate
    if candidate.witnesses or any(vote[1] is candidate for vote in instance.recalled):
        return True
    return instance.decided is None and instance.has_step(candidate)


def _is_at_stake(fetch: _Fetch) -> bool:
    """Whether the slot is skipped if its holders run out of time."""
    stream = fetch.stream
    return stream.delivered == stream.taken <= fetch.slot < stream.overtaken


def _holds(peer: Peer, fetch: _Fetch) -> bool:
    return peer.floor(fetch.stream.id) <= fetch.slot < peer.taken(fetch.stream.id)


def _is_paced(source: Peer, fetch: _Fetch) -> bool:
    epoch = fetch.stream.epoch
    return epoch is not None and epoch.config.liars > 0 and _is_first_choice(source, fetch)


def _is_first_choice(source: Peer, fetch: _Fetch) -> bool:
    """The origin is, until some correct member is known to have the payload."""
    return source.name == fetch.stream.name.origin and fetch.stream.witnessed <= fetch.slot
