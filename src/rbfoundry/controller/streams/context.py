"""What all the rules share: the member's key and disk, its epochs, peers and streams, and what they say."""

import math
from collections import deque
from collections.abc import Collection, Iterable, Mapping

import msgspec

from rbfoundry.controller.certificates.certificate import Chain
from rbfoundry.controller.config import Limits
from rbfoundry.controller.effects import Effects, Surroundings
from rbfoundry.controller.keys import Signer
from rbfoundry.controller.storage.store import Store
from rbfoundry.controller.streams import rows
from rbfoundry.controller.streams.batches import BATCH, STREAM, order_of
from rbfoundry.controller.streams.epochs import HONEST, LASTING, SURVIVING, Epoch, Value
from rbfoundry.controller.streams.peers import Link, Peer
from rbfoundry.controller.streams.rows import Folder, Progress, SavedStream
from rbfoundry.controller.streams.state import Lane, Row, StreamState
from rbfoundry.controller.streams.wire import (
    MAX_COUNT,
    Ask,
    Header,
    LooseCounts,
    Malformed,
    Order,
    Place,
    Stream,
    pack,
)

_KEPT_ALARMS = 32


class Context:
    entered: Epoch

    def __init__(
        self, keys: Signer, chain: Chain, folder: Folder, store: Store, world: Surroundings, limits: Limits
    ) -> None:
        self.keys, self.folder, self.store, self.world = keys, folder, store, world
        self.limits, self.timing = limits, limits.timing
        self.group, self.share = chain.first.group, chain.first.share
        self.now = world.monotonic()
        self.due = math.inf  # the next timer
        self.effects = Effects()  # they leave once the next commit is on disk
        self.alarms: deque[str] = deque(maxlen=_KEPT_ALARMS)
        self.new_alarms: deque[str] = deque(maxlen=_KEPT_ALARMS)
        self.peers: dict[bytes, Peer] = {}  # every key that the group has ever had
        self.epochs: dict[int, Epoch] = {}
        self.trusted: list[Epoch] = []  # those that a quorum shows as open
        self.lanes: dict[str, tuple[Lane, Lane]] = {}  # ordinary and urgent, by name
        self.streams: dict[bytes, StreamState] = {}
        self.claims: dict[bytes, dict[str, int]] = {}  # that `salvaging.py` has taken, by row and by name
        self.pledges: dict[bytes, dict[int, bytes]] = {}  # the digests that it has chosen, by row and slot
        self.links: dict[Link, None] = {}
        self.busy_links: dict[Link, None] = {}
        self.dirty: dict[Row, None] = {}  # the rows whose rules must run
        self.untold: dict[Row, None] = {}  # the rows whose counts some peer has yet to be told
        self.uneven: dict[Row, None] = {}  # the rows in which members may differ, for health
        self.must_review = True  # the rules about epochs, peers and this member's own stream must run
        self.is_recounted = True  # any row may have changed, and not only those that are dirty
        self._timers: dict[Row, float] = {}
        self._unsaved: dict[Row, None] = {}
        self._saved_folder = store.get(rows.FOLDER)
        self.set_chain(chain)
        self.me = self.peers[keys.public]
        self.me.answered = True
        self._load()

    def set_chain(self, chain: Chain) -> None:
        self.chain = chain
        for certificate in chain.after(max(self.epochs, default=0)):
            self.epochs[certificate.number] = Epoch(certificate)
            for member in certificate.members:
                self.peers.setdefault(member.key, Peer(member.key, member.name, len(self.peers)))
                self.lanes.setdefault(member.name, (Lane(member.name, False), Lane(member.name, True)))
        for number, epoch in self.epochs.items():
            if number >= self.folder.closed:
                epoch.seat(self.peers[key] if key else None for key in chain.seats(number))
        self.forced = max((each.number for each in chain if each.force), default=0)  # the latest that does so
        names = self.epochs[self.forced - 1].certificate.names if self.forced > 1 else ()
        self._of_forced = [peer for peer in self.peers.values() if peer.name in names]

    @property
    def survivors(self) -> list[Peer]:
        """Of the last forced closing. One that a later certificate removes stays one until it has drained."""
        return [peer for peer in self._of_forced if peer.is_seated]

    @property
    def may_doubt_survivors(self) -> bool:
        """Whether one survivor may be no honest set. One that is leaving counts only in an earlier epoch."""
        return bool(self._of_forced) and any(each.has_liars for each in self.open_epochs())

    def open_epochs(self) -> list[Epoch]:
        """With the coming ones."""
        return [epoch for number, epoch in self.epochs.items() if number >= self.folder.closed]

    def lacks_strong_set(self, members: Collection[Peer]) -> list[Epoch]:
        """The open epochs, up to the member's own, in which these and the vacant seats are none."""
        epochs = (epoch for epoch in self.open_epochs() if epoch.number <= self.entered.number)
        return [each for each in epochs if not each.is_strong(each.mask(members) | self._vacated(each))]

    def _vacated(self, epoch: Epoch) -> int:
        """A coming epoch may have confirmed without the keys that it calls gone, so it vacates none yet."""
        if not epoch.vacant or self.entered.number == self.chain.latest.number:
            return epoch.vacant
        seats = self.chain.seats(epoch.number, self.entered.number)
        return epoch.vacant & sum(1 << at for at, key in enumerate(seats) if key is None)

    def connected(self) -> list[Peer]:
        return [self.me, *(link.peer for link in self.links)]

    def hears_a_quorum(self) -> bool:
        return self.entered.is_quorum(self.entered.mask(peer for peer in self.connected() if peer.answered))

    def is_saved_by(self, epoch: Epoch, peers: Iterable[Peer]) -> bool:
        """Earlier releases count as having saved, so that an upgrade need not stop the group."""
        earlier = (peer for peer in epoch.bits if peer.saves_nothing)
        return epoch.is_quorum(epoch.mask({self.me, *peers, *earlier}))

    def has_stayed(self, name: str, since: int) -> bool:
        """Whether no epoch that this member has entered after that one has left the name out."""
        return all(
            name in each.names for each in self.chain.after(since) if each.number <= self.folder.entered
        )

    def takes_in(self, stream: StreamState) -> bool:
        """A removed member vouches for nothing in later epochs."""
        return stream.epoch <= self.chain.last_with(self.me.key).number

    def has_ended(self, row: Row) -> bool:
        """Whether its epoch or its origin has moved on, so that its open slots may get no more votes."""
        is_outranked = row.stream.order < row.lane.highest and self.entered in self.trusted
        return is_outranked or row.stream.epoch < self.entered.number

    # What the members have said, this one included.

    def counts(self, row: Row) -> dict[Peer, int]:
        counts = {peer: said.count for peer, said in row.said.items() if peer.answered}
        counts[self.me] = row.at.count
        return counts

    def in_reach(self, counts: Mapping[Peer, int]) -> dict[Peer, int]:
        """A peer that is away may be dead, so its count is no reason to wait."""
        return {peer: count for peer, count in counts.items() if peer.link or peer is self.me}

    def servers(self, row: Row, slot: int) -> list[Peer]:
        """The peers in reach that claim to have the slot's batch."""
        said = ((peer, each) for peer, each in row.said.items() if peer.link and peer.answered)
        return [peer for peer, each in said if each.low <= slot < each.count and not peer.liar]

    def stable_counts(self, row: Row) -> dict[Peer, int]:
        """Each as far as its sender also vouches."""
        counts = {peer: min(said.count, said.stable) for peer, said in row.said.items() if peer.answered}
        counts[self.me] = row.base
        return counts

    def backed(self, row: Row) -> dict[Peer, int]:
        """The counts that rules 6, 7 and 9 believe."""
        return self.stable_counts(row) if row.stream.epoch < self.entered.number else self.firm_counts(row)

    def firm_counts(self, row: Row) -> dict[Peer, int]:
        """Without the slots that may never become stable."""
        counts = self.counts(row)
        for peer, said in row.said.items():
            if type(said) is LooseCounts and peer.answered:
                counts[peer] = min(said.count, said.firm)
        counts[self.me] = row.firm
        return counts

    def is_forced(self, epoch: int, by: int = MAX_COUNT) -> bool:
        """Whether a certificate up to `by` has closed the epoch by force."""
        return any(each.force and each.number <= by for each in self.chain.after(epoch))

    def claimants(self, row: Row) -> dict[Peer, int]:
        """The survivors of a forced closing that are in reach, each with the count that it may hand on."""
        if (claims := self.claims.get(row.key)) is None:
            return {}
        peers = (peer for peer in self.survivors if peer.link and peer.answered and not peer.liar)
        return {peer: min(claims[peer.name], row.count_of(peer)) for peer in peers if peer.name in claims}

    def salvageable(self, row: Row) -> int:
        return max(self.claimants(row).values(), default=0)

    def pledged(self, row: Row, slot: int) -> bytes | None:
        return self.pledges.get(row.key, {}).get(slot)

    def may_be_split(self, stream: StreamState) -> bool:
        """Whether its epoch was Byzantine and closed by force, so equal counts may hide other batches."""
        has_liars = self.epochs[stream.epoch].has_liars or self.entered.has_liars
        return has_liars and self.is_forced(stream.epoch)

    def sure_count(self, row: Row, counts_absent: bool = False) -> int:
        """How far the member is sure to get, if the peers whose counts it takes stay in reach.

        A Byzantine member may count what it never offers. Its word counts only while the protocol runs, and
        only beside that of a member which cannot crash, and so makes all others decide.
        """
        now, epoch, counts = self.entered, self.epochs[row.stream.epoch], self.counts(row)
        lasting = now.reach(LASTING, counts, 0)
        if self.may_be_split(row.stream):
            return lasting
        if not (has_ended := epoch.number < self.folder.closed):
            lasting = now.reach(SURVIVING, self.in_reach(counts), lasting)
        if (epoch.has_liars or now.has_liars) and (
            has_ended or epoch.has_mortal_witnesses or now.has_mortal_witnesses
        ):
            counts = self.stable_counts(row)
        counts = counts if counts_absent else self.in_reach(counts)
        # Waiting takes no trust, so it need not itself wait for a quorum to show an epoch as open.
        witnesses = (each for each in self.open_epochs() if each.number >= epoch.number)
        return max((each.reach(HONEST, counts, lasting) for each in witnesses), default=lasting)

    def ceiling(self, row: Row) -> int:
        """No member is expected to pass this count. What only a few have may never spread."""
        if not self.takes_in(row.stream):
            return 0
        epoch = self.epochs[row.stream.epoch]
        may_stay_alone = epoch.number < self.entered.number or epoch.is_mixed
        return self.entered.reach(LASTING, self.counts(row), 0) if may_stay_alone else MAX_COUNT

    def marks(self, lane: Lane) -> dict[Peer, Place]:
        return lane.marks | {self.me: lane.mark}

    def listers(self, stream: StreamState) -> list[Peer]:
        """Of a stream that this member lists."""
        return [self.me, *(peer for peer in stream.listers if peer.answered)]

    def answered(self) -> list[Peer]:
        return [peer for peer in self.peers.values() if peer.answered]

    def believed(self, since: int, values: Mapping[Peer, Value], floor: Value) -> Value:
        """The highest value that an honest set has reached, of any trusted epoch from `since` on."""
        for epoch in self.trusted:
            if epoch.number >= since:
                floor = epoch.reach(HONEST, values, floor)
        return floor

    def is_honest(self, since: int, peers: Iterable[Peer]) -> bool:
        return bool(self.believed(since, dict.fromkeys(peers, 1), 0))

    # Streams and batches from the wire.

    def row(self, stream: bytes, urgent: bool) -> Row | None:
        return known.rows[urgent] if (known := self.streams.get(stream)) else None

    def take_stream(self, signed: Stream) -> StreamState:
        """A correct peer sends a certificate before any stream of its epoch."""
        order = order_of(self.group, signed)
        if stream := self.streams.get(order.id):
            return stream
        if signed.epoch not in self.epochs or signed.key not in self.epochs[signed.epoch].certificate.index:
            raise Malformed("a stream of an epoch that lacks its key")
        if not self.world.verify(signed.key, STREAM, order.id, signed.signature):
            raise Malformed("a stream that its origin has not signed")
        return self.add_stream(signed, order)

    def add_stream(self, signed: Stream, order: Order) -> StreamState:
        certificate = self.epochs[signed.epoch].certificate
        origin = certificate.members[certificate.index[signed.key]]
        stream = self.streams[order.id] = StreamState(signed, order, origin, self.lanes[origin.name])
        return stream

    def check_header(self, row: Row, digest: bytes, header: Header) -> None:
        if any(not after.slot or after.order >= row.stream.order for after in header.afters):
            raise Malformed("a batch that comes after the wrong place")
        if not self.world.verify(row.stream.signed.key, BATCH, digest, header.signature):
            raise Malformed("a batch that its origin has not signed")

    def ask(self, row: Row, count: int) -> None:
        """Have the peers tell their counts now, and again once those have reached this one."""
        for link in self.links:
            if row.count_of(link.peer) < count:
                link.say(Ask(row.stream.id, row.urgent, count))

    # Work that is due.

    def mark_dirty(self, row: Row) -> None:
        self.dirty[row] = None

    def recount(self, row: Row) -> None:
        """What some member says of the row has changed."""
        row.stale = True
        self.dirty[row] = None

    def recount_all(self) -> None:
        """A row at rest costs next to nothing, so a connection does not hold up an alarm."""
        self.must_review = self.is_recounted = True
        for stream in self.streams.values():
            for row in stream.rows:
                row.stale, self.uneven[row] = True, None
                if not row.is_at_rest:
                    self.dirty[row] = None

    def mark_dirty_at(self, row: Row, at: float) -> None:
        self._timers[row] = min(at, self._timers.get(row, at))

    def fire_timers(self) -> None:
        for row in [row for row, at in self._timers.items() if at <= self.now]:
            del self._timers[row]
            self.dirty[row] = None

    def next_timer(self) -> float:
        return min(self._timers.values(), default=math.inf)

    def wake(self, at: float) -> None:
        """The rules set their timers anew in each tick."""
        self.due = min(self.due, at)

    def alarm(self, text: str) -> None:
        self.alarms.append(text)
        self.new_alarms.append(text)

    def convict(self, peer: Peer, malformed: Malformed) -> None:
        if not peer.liar and peer is not self.me:
            peer.liar = True
            self.alarm(f"{peer.name} has sent {malformed}, and is ignored until the next epoch")

    def alarm_once(self, text: str) -> None:
        if text not in self.alarms:
            self.alarm(text)

    # The disk.

    def changed(self, row: Row) -> None:
        self._unsaved[row] = self.untold[row] = None

    def save_row(self, row: Row) -> None:
        """For a change that the peers are not told."""
        self._unsaved[row] = None

    def save_stream(self, stream: StreamState) -> None:
        saved = SavedStream(stream.signed, stream.mine, stream.ranked, stream.first_hand)
        self.store.put(rows.STREAM + stream.id, pack(saved))

    def save_mark(self, lane: Lane) -> None:
        key = bytes([lane.urgent]) + lane.name.encode()
        self.store.put(rows.MARK + key, pack(lane.mark))

    def save_folder(self) -> None:
        if (data := pack(self.folder)) != self._saved_folder:
            self._saved_folder = data
            self.store.put(rows.FOLDER, data)

    def save_rows(self) -> None:
        for row in self._unsaved:
            self.store.put(rows.PROGRESS + row.key, pack(row.at))
        self._unsaved.clear()

    def _load(self) -> None:
        decode, store = msgspec.msgpack.decode, self.store
        for id, data in store.scan(rows.STREAM):
            signed, *flags = decode(data, type=SavedStream)
            stream = self.add_stream(signed, Order(signed.epoch, signed.rank, id))
            stream.listed, (stream.mine, stream.ranked, stream.first_hand) = True, flags
            for row in stream.rows:
                row.join_lane()
        for key, data in store.scan(rows.PROGRESS):
            row = self.streams[key[:-1]].rows[key[-1]]
            row.at = decode(data, type=Progress)
            row.lane.kept += row.at.kept
        for key, data in store.scan(rows.MARK):
            self.lanes[key[1:].decode()][key[0]].mark = decode(data, type=Place)
