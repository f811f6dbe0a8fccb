"""Runs the step function in every open instance: votes in, votes and decisions out.

It keeps true what the proof assumes of a correct node.

- *It never forgets.* A vote leaves only once the state that justified it is on disk. Against a disk that goes
  back in time, each vote also carries that state in a sealed receipt, which its receivers hand back.
- *Its messages arrive.* Open votes are sent again on each connection, and whenever a peer had no room for
  them. Room is counted by peer and flow, and a stream's lowest open slot always has some, so each slot gets
  its turn.
"""

from collections.abc import Sequence

from msgspec import Raw

from rbfoundry.controller.config import Limits
from rbfoundry.controller.machine import receipts
from rbfoundry.controller.machine.order import CANDIDATE_OVERHEAD, Order
from rbfoundry.controller.machine.outbox import Job, Outbox
from rbfoundry.controller.machine.payloads import Payloads
from rbfoundry.controller.machine.peers import Peer, Peers
from rbfoundry.controller.machine.store import Commits
from rbfoundry.controller.machine.streams import Candidate, Instance, Stream, Streams
from rbfoundry.controller.machine.wire import (
    CARRY,
    MAX_FRAME_BYTES,
    PAGE,
    PIECE_BYTES,
    Again,
    Malformed,
    Recall,
    StreamName,
    Vote,
    Votes,
    encode,
    pages,
    read_value,
)
from rbfoundry.core.step import LocalRule

_MOST_RECALLED = 1 << 15  # votes from one peer

Outgoing = dict[tuple[Stream, int], list[Vote]]  # by stream and ranks


def vote_bytes(vote: Vote) -> int:
    return len(vote[2]) + len(vote[3]) + 16


class Voting:
    def __init__(
        self,
        name: str,
        limits: Limits,
        commits: Commits,
        peers: Peers,
        streams: Streams,
        payloads: Payloads,
        order: Order,
        first_start: bool,
    ) -> None:
        self.recovered = False  # until the peers have answered, votes are counted but not acted on
        self.messages_sent = self.messages_received = 0  # to and from other members
        self._name, self._limits, self._commits, self._peers = name, limits, commits, peers
        self._streams, self._payloads, self._order, self._first_start = streams, payloads, order, first_start
        # By the peer that has filled a quota: it and the origin, if the junk must have come from one of them.
        self.crowding: dict[str, tuple[str, ...]] = {}
        self._ahead = max(limits.slots // 8, 4)  # undecided slots of one stream that are worked on at once
        self._own_recalled: list[tuple[Stream, int]] = []  # slots that may await a lost life's payload
        self._unsaved: Outgoing = {}
        self._syncing: Outgoing = {}
        self._ready: Outgoing = {}
        # Votes are numbered as they are cast. These are the last to be cast, committed, synced and sent.
        self._cast = self._committed = self._synced = self._sent = 0
        self._dropped: dict[Stream, dict[Peer, tuple[int, int]]] = {}  # the slots that had no room
        self._postponed = {stream: set(stream.instances) for stream in streams if stream.instances}

    @property
    def awaits_own_payload(self) -> bool:
        while self._own_recalled:
            stream, slot = self._own_recalled[-1]
            if slot in stream.instances and stream.instances[slot].awaits_payload:
                return True
            self._own_recalled.pop()
        return False

    def propose(self, stream: Stream, slot: int, candidate: Candidate) -> None:
        instance = stream.instances[slot]
        instance.broadcast, instance.proposed, instance.disputed = candidate, True, bool(instance.recalled)
        self.act(stream, slot, instance, candidate, stream.program.on_broadcast)
        if (
            instance.decided is None
        ):  # if the peers have pruned it by the next start, their digests can prove it
            self._streams.acted[stream, slot] = None

    def on_votes(self, peer: Peer, section: Votes) -> None:
        if (stream := self._stream(peer, section.stream)) is None:
            return
        self.messages_received += len(section.items)
        name, instances, rank = peer.name, stream.instances, stream.ranks[peer.name]
        tests, types = stream.tests[rank], stream.program.types
        for slot, kind, raw, receipt in section.items:
            if kind >= types:
                raise Malformed("a vote of an unknown type")
            instance = instances.get(slot)
            if (instance.finished if instance else slot < stream.base) or not tests[kind]:
                continue
            if instance is None or (candidate := instance.candidates.get(raw)) is None:
                if not self._has_room(peer, stream, slot, instance):
                    continue
                value = read_value(raw)
                if instance is None:
                    instance = instances[slot] = Instance(stream.program)
                candidate = instance.candidates[raw] = Candidate(raw, value, not value.size, peer)
                cost = len(raw) + CANDIDATE_OVERHEAD
                peer.introduced[stream.flow] = peer.introduced.get(stream.flow, 0) + cost
            if instance.receive(rank, kind, candidate):
                candidate.receipts.append((name, kind, receipt))
                senders = instance.received[kind, candidate]
                for count, counted in tests[kind]:
                    # Only a vote that completes a test can enable a rule. Any may be a source of the payload.
                    if (senders & counted).bit_count() == count or not candidate.held:
                        self.act(stream, slot, instance, candidate, stream.program.on_receive[kind])
                        break
        self._order.advance_decided()

    def receive(
        self, stream: Stream, slot: int, instance: Instance, candidate: Candidate, rank: int, kind: int
    ) -> None:
        """This member's vote to itself."""
        if instance.receive(rank, kind, candidate):
            self.act(stream, slot, instance, candidate, stream.program.on_receive[kind])

    def act(
        self, stream: Stream, slot: int, instance: Instance, candidate: Candidate, rules: Sequence[LocalRule]
    ) -> None:
        """Once a value is decided no other is acted on: votes for another cannot help to spread it."""
        if instance.decided is not None and instance.decided is not candidate:
            return
        if not self.recovered or (instance.decided is None and self._must_wait(stream, slot, instance)):
            self._postponed.setdefault(stream, set()).add(slot)
        elif candidate.held:
            sends, delivered = instance.run(rules, candidate)
            for kind, ranks in sends:
                self.cast(stream, slot, instance, candidate, kind, ranks)
            if delivered:
                self.decide(stream, slot, instance, candidate)
        elif instance.has_step(candidate):
            self._payloads.want(stream, slot, candidate)

    def cast(
        self, stream: Stream, slot: int, instance: Instance, candidate: Candidate, kind: int, ranks: int
    ) -> None:
        rank, outgoing = stream.program.rank, self._ready
        if stream.saves_votes:
            self._streams.acted[stream, slot] = None
        if others := ranks & ~(1 << rank):
            self._cast += 1
            if _waits_for_disk(stream):
                self._commits.wanted, outgoing = True, self._unsaved
            receipt = receipts.make(stream, slot, instance, candidate, kind)
            candidate.cast.append((kind, others, receipt, self._cast))
            outgoing.setdefault((stream, others), []).append((slot, kind, candidate.raw, receipt))
            if slot >= stream.voted:
                stream.voted = slot + 1
            self.messages_sent += others.bit_count()
        if ranks != others:
            self.receive(stream, slot, instance, candidate, rank, kind)

    def decide(self, stream: Stream, slot: int, instance: Instance, candidate: Candidate) -> None:
        for kind, ranks in stream.duties:
            if ranks & ~instance.sent.get((kind, candidate), 0):
                if stream.saves_votes:  # what has made it deliver may yet make it send
                    self._streams.acted[stream, slot] = None
                break
        else:
            instance.finished = True
        if stream.program.rank or self._trusts_own_word(stream, instance):
            self._order.decide(stream, slot, instance, candidate)

    def _trusts_own_word(self, stream: Stream, instance: Instance) -> bool:
        """An origin delivers on its own word only if no lost life can have put another value in the slot.

        Otherwise it learns from witnesses what the slot holds.
        """
        epoch = stream.epoch
        if self._first_start or epoch is None or not epoch.config.liars:
            return True
        answered = all(peer.answered >= epoch.number for peer in epoch.peers)
        return instance.proposed and answered and not instance.disputed

    def _must_wait(self, stream: Stream, slot: int, instance: Instance) -> bool:
        if not stream.quiet_below <= slot < stream.base + self._limits.slots:
            return True
        if (slot >= stream.taken + self._ahead or slot >= stream.reach) and not stream.own:
            return True
        if stream.name.lane == CARRY and stream.epoch and stream.epoch.ignores_parcels(stream.name.origin):
            return True
        return bool(instance.recalled) and instance.awaits_payload

    def resume_all(self) -> None:
        for stream in list(self._postponed):
            self.resume(stream)

    def resume(self, stream: Stream) -> None:
        """Take the steps that were put off."""
        if (slots := self._postponed.get(stream)) is None:
            return
        reach = min(stream.taken + (self._limits.slots if stream.own else self._ahead), stream.reach)
        due = sorted(slot for slot in slots if slot < reach)
        slots.difference_update(due)
        if not slots:
            del self._postponed[stream]
        for slot in due:
            for candidate in stream.candidates(slot):
                if (instance := stream.instances.get(slot)) is not None:
                    self.act(stream, slot, instance, candidate, stream.program.rules)

    def on_payload(self, stream: Stream, slot: int, instance: Instance, candidate: Candidate) -> None:
        recalled, instance.recalled = instance.recalled, []
        for vote in recalled:
            if vote[1] is candidate:
                self._adopt(stream, slot, instance, *vote[1:])
            else:
                instance.recalled.append(vote)
        self.act(stream, slot, instance, candidate, stream.program.rules)

    def _stream(self, peer: Peer, stream_id: bytes) -> Stream | None:
        """The stream, if both this member and the peer, under the keys that it has shown, vote in it."""
        stream = self._streams.by_id.get(stream_id)
        if stream is None and self._streams.epoch_of(StreamName.read(stream_id)):
            stream = self._streams.open(stream_id)
        return stream if stream and peer.name in stream.ranks and stream.name.epoch <= peer.epoch else None

    # Room for votes.

    def _has_room(self, peer: Peer, stream: Stream, slot: int, instance: Instance | None) -> bool:
        """For a value that is new here."""
        introduced = 0
        if instance is not None:
            introduced = sum(each.introducer is peer for each in instance.candidates.values())
            if instance.decided is not None:
                return False
            if introduced >= stream.running_epoch.most_values:
                self.crowding.setdefault(peer.name, (peer.name, stream.name.origin))
                return False
        in_window = slot < stream.base + self._limits.slots
        if in_window and peer.introduced.get(stream.flow, 0) < self._limits.vote_bytes:
            return True
        if slot == stream.base or (slot < self._near(stream) and introduced < stream.program.types):
            return True
        if in_window and stream.running_epoch.repeats_hearsay:
            self.crowding.setdefault("", ())
        elif in_window:
            self.crowding.setdefault(peer.name, (peer.name, stream.name.origin))
        dropped = self._dropped.setdefault(stream, {})
        start, stop = dropped.get(peer, (slot, slot))
        dropped[peer] = min(start, slot), max(stop, slot + 1)
        return False

    def _near(self, stream: Stream) -> int:
        """Slots below this have room for a value of each type, whatever is in the others.

        Some protocols pass on a liar's vote, and its junk then fills the quota of a correct peer.
        """
        slots, used = self._limits.slots, stream.base
        return stream.base + 1 + min(slots // 8, used if stream.name.generation else used + slots // 64)

    def on_moved(self, stream: Stream) -> None:
        """Ask again for the votes that now have room."""
        for peer, (first, last) in self._dropped.pop(stream, {}).items():
            roomy = peer.introduced.get(stream.flow, 0) <= self._limits.vote_bytes // 2
            start = max(first, stream.base)
            stop = min(last, stream.base + self._limits.slots if roomy else self._near(stream))
            if start < stop:
                peer.say(Again(stream.id, start, stop))
                stream.crowded_below = max(stream.crowded_below, stop)
            if max(start, stop) < last:
                self._dropped.setdefault(stream, {})[peer] = max(start, stop), last

    # Sending.

    def on_commit(self) -> None:
        self._syncing, self._unsaved, self._committed = self._unsaved, {}, self._cast

    def on_synced(self) -> None:
        syncing, self._syncing, self._synced = self._syncing, {}, self._committed
        self._send(syncing)

    def send(self) -> None:
        if self._ready:
            ready, self._ready, self._sent = self._ready, {}, self._cast
            self._send(ready)

    def _send(self, outgoing: Outgoing) -> None:
        for (stream, ranks), votes in outgoing.items():
            # Large pieces cost less, but would hold up a slow link.
            by_speed: tuple[list[tuple[Peer, Outbox]], ...] = [], []
            for name, rank in stream.ranks.items():
                peer = self._peers[name] if ranks >> rank & 1 else None
                if peer and (outbox := peer.outbox) and stream.name.epoch <= peer.epoch:
                    by_speed[len(votes) > 1 and outbox.window >= MAX_FRAME_BYTES].append((peer, outbox))
            for links, most in zip(by_speed, (PIECE_BYTES, MAX_FRAME_BYTES - PIECE_BYTES), strict=True):
                for page in pages(votes, vote_bytes, most) if links else ():
                    piece = Raw(encode(Votes(stream.id, page)))
                    for peer, outbox in links:
                        if not outbox.offer(stream.flow, piece):
                            self.send_again(peer, stream, min(page)[0], max(page)[0] + 1)

    def on_again(self, peer: Peer, again: Again) -> None:
        if (stream := self._streams.by_id.get(again.stream)) is not None:
            self.send_again(peer, stream, again.start, again.stop)

    def send_again(self, peer: Peer, stream: Stream, start: int, stop: int) -> None:
        if peer.outbox is not None and peer.name in stream.ranks and stream.name.epoch <= peer.epoch:
            first, last, _ = peer.owed.get(stream.id, (start, stop, 0))
            released = self._synced if _waits_for_disk(stream) else self._sent
            peer.owed[stream.id] = min(first, start), max(last, stop), released
            if not peer.outbox.is_serving(stream):
                peer.outbox.serve(stream.flow, stream, self._owed_votes(peer, stream))

    def _owed_votes(self, peer: Peer, stream: Stream) -> Job:
        while (owed := peer.owed.pop(stream.id, None)) and peer.name in stream.ranks:
            slot, stop, rank = max(owed[0], stream.base), min(owed[1], stream.voted), stream.ranks[peer.name]
            if not rank:  # the origin may be stuck behind a value of a life that it has lost
                voted = [(slot, 0, each.raw, b"") for each in stream.candidates(slot) if each.cast]
                yield from (Recall(stream.id, page) for page in pages(voted, vote_bytes))
            votes: list[Vote] = []
            while slot < stop and len(votes) < PAGE // 4:
                for candidate in stream.candidates(slot):
                    votes += [
                        (slot, kind, candidate.raw, receipt)
                        for kind, ranks, receipt, number in candidate.cast
                        if ranks >> rank & 1 and number <= owed[2]
                    ]
                slot += 1
            if slot < stop:
                peer.owed[stream.id] = slot, stop, owed[2]
            for page in pages(votes, vote_bytes):
                yield Votes(stream.id, page)

    # Receipts.

    def recall(self, peer: Peer, stream: Stream) -> Job:
        votes = (
            (slot, kind, candidate.raw, receipt)
            for slot, instance in list(stream.instances.items())
            for candidate in list(instance.candidates.values())
            for sender, kind, receipt in list(candidate.receipts)
            if sender == peer.name
        )
        return (Recall(stream.id, page) for page in pages(votes, vote_bytes))

    def on_recall(self, peer: Peer, recall: Recall) -> None:
        if (stream := self._stream(peer, recall.stream)) is None:
            return
        for slot, kind, raw, receipt in recall.items:
            if slot < stream.base or not receipts.is_genuine(stream, (slot, kind, raw, receipt)):
                continue
            instance = stream.instance(slot)
            if raw not in instance.candidates:
                peer.recalled += 1
            if peer.recalled > _MOST_RECALLED:
                return
            candidate = instance.candidate(raw)
            if candidate.held:
                self._adopt(stream, slot, instance, candidate, kind, receipt)
            elif (vote := (peer.name, candidate, kind, receipt)) not in instance.recalled:
                # A lock without its payload would leave this member unable to finish what it began.
                instance.recalled.append(vote)
                self._payloads.want(stream, slot, candidate)
                if stream.own:
                    self._own_recalled.append((stream, slot))

    def find_disputes(self, recall: Recall) -> None:
        """A peer that has lost a disk too may be locked on a lost life's value, with no receipt for it."""
        stream = self._streams.by_id.get(recall.stream)
        for slot, _, raw, _ in recall.items:
            if stream and stream.own and stream.epoch and (instance := stream.instances.get(slot)):
                other = instance.broadcast is not None and raw != instance.broadcast.raw
                instance.disputed |= other and receipts.is_own_value(stream, slot, raw)

    def _adopt(
        self, stream: Stream, slot: int, instance: Instance, candidate: Candidate, kind: int, receipt: bytes
    ) -> None:
        receipts.restore(instance, candidate, kind, receipt)
        self._postponed.setdefault(stream, set()).add(slot)


def _waits_for_disk(stream: Stream) -> bool:
    """Even where votes need not be saved, nothing is broadcast before it is accepted."""
    return stream.saves_votes or not stream.program.rank
