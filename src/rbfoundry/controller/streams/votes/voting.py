"""Rule 4: each slot is one instance of its origin's protocol, which `core.step` runs on the batch's digest.

It keeps true what the proof assumes of a correct node, and knows nothing of offers.

- *It never forgets.* An instance is saved whenever it acts, before its votes leave. A member that has lost
  its folder is handed its votes back, and then votes in that slot only for the batch that it had chosen.
  An image or a second copy may not hear the few that had its vote, so where `saves_votes` holds, a quorum
  saves each vote before it leaves.
- *Its messages arrive.* The votes of open instances are sent again on each connection, and whenever a peer
  had no room for them. A row's lowest open slot always has room, so each slot gets its turn.
- *A value is a batch that the origin has signed.* Under crash faults a voter also holds it.
"""

import math
from collections import Counter

import msgspec

from rbfoundry.controller.streams import rows
from rbfoundry.controller.streams.batches import Batch, digest_of
from rbfoundry.controller.streams.bodies.serving import Serving
from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.epochs import HONEST, QUORUM
from rbfoundry.controller.streams.history import Cache, History
from rbfoundry.controller.streams.peers import Link, Peer
from rbfoundry.controller.streams.state import Row, StreamState
from rbfoundry.controller.streams.votes.ballots import owe
from rbfoundry.controller.streams.votes.instance import (
    Candidate,
    Dropped,
    Instance,
    Slots,
    load_instance,
    save_recalled,
)
from rbfoundry.controller.streams.votes.pacing import Pacing
from rbfoundry.controller.streams.wire import (
    MAX_COUNT,
    Again,
    Header,
    Intent,
    Malformed,
    Noted,
    Recalled,
    Vote,
    pack,
)
from rbfoundry.core.step import LocalRule

WINDOWS_PER_KEY = 4  # of open instances in one lane of one key, beyond which a row gets only its lowest slot


def _note(dropped: Dropped, peer: Peer, slot: int) -> None:
    start, stop = dropped.get(peer, (slot, slot))
    dropped[peer] = min(start, slot), max(stop, min(slot + 1, MAX_COUNT))


class Voting:
    def __init__(self, context: Context, history: History, cache: Cache, serving: Serving) -> None:
        self.context, self.history, self.cache, self._serving = context, history, cache, serving
        self.rows: dict[Row, Slots] = {}
        self.bound: dict[Instance, None] = {}  # those with forgotten votes, in which it counts as a fault
        self.pacing = Pacing(context)
        self._candidates: dict[bytes, Candidate] = {}  # of all open instances, by digest
        self._open: Counter[tuple[bytes, bool]] = Counter()  # instances, by key and lane
        self._early: dict[Row, Dropped] = {}  # the votes that came before the member could take part
        self._on_disk = {key[:-8] for key, _ in context.store.scan(rows.INSTANCE)}  # the rows not yet loaded
        self._unsaved: dict[Instance, None] = {}
        self._sweeps: dict[Slots, None] = {}

    # Which rows it takes part in.

    def slots(self, row: Row) -> Slots | None:
        if (slots := self.rows.get(row)) is None and self._takes_part(row.stream):
            slots = self.rows[row] = Slots(row, self.context.epochs[row.stream.epoch], self.context.me)
            saved = self.context.store.scan(rows.INSTANCE + row.key) if row.key in self._on_disk else []
            self._on_disk.discard(row.key)
            for key, data in saved:
                instance = self._instance(slots, int.from_bytes(key))
                instance.restore(msgspec.msgpack.decode(data, type=rows.SavedInstance))
                self._candidates |= instance.candidates
                if instance.recalled:
                    self._bind(instance)
                for link in self.context.links:
                    owe(link, instance)
            slots.dropped = self._early.pop(row, {})
            self.context.recount(row)
        return slots

    def _has_ended(self, stream: StreamState) -> bool:
        """Under crash faults, offers finish what an earlier epoch began."""
        context = self.context
        has_liars = context.epochs[stream.epoch].has_liars
        return stream.epoch < (context.folder.closed if has_liars else context.entered.number)

    def _takes_part(self, stream: StreamState) -> bool:
        context, epoch = self.context, self.context.epochs[stream.epoch]
        is_seated = context.me in epoch.bits and (stream.mine or stream.epoch >= context.folder.votes_since)
        is_same = stream.listed and stream.signed.bundle == epoch.bundle
        return is_seated and is_same and not self._has_ended(stream)

    def review(self) -> None:
        """The epochs, their seats or their bundles have changed, or the member has just started."""
        context = self.context
        for slots in list(self.rows.values()):
            if self._takes_part(slots.row.stream):
                before = slots.rank_of
                slots.seat(context.me)
                for link in context.links:
                    if link.peer not in before:
                        self.repeat(link, slots.row)
                if slots.dropped:  # Its rules have not run, if the member has only now entered its epoch.
                    context.mark_dirty(slots.row)
            else:
                self._leave(slots.row)
        for key, _ in context.store.scan(rows.INSTANCE):
            row = context.row(key[:-9], bool(key[-9]))
            if row is None or self._has_ended(row.stream):
                context.store.put(rows.INSTANCE + key, None)
                self._on_disk.discard(key[:-8])
            else:
                self.slots(row)
        for row in list(self._early):
            if not self.slots(row) and self._has_ended(row.stream):
                del self._early[row]

    def forget(self, stream: StreamState) -> None:
        for row in stream.rows:
            self._early.pop(row, None)
            self._leave(row)

    def _leave(self, row: Row) -> None:
        if slots := self.rows.pop(row, None):
            for instance in list(slots.instances.values()):
                self._close(instance)
                self._on_disk.add(row.key)

    # Taking votes.

    def on_vote(self, peer: Peer, vote: Vote) -> None:
        peer.votes_received += 1
        if isinstance(header := vote.batch, bytes):
            candidate = self._candidates.get(header)
        else:
            candidate = self._admit(peer, header, vote.body)
        if candidate is None:
            return
        instance = candidate.instance
        slots = instance.slots
        if vote.type >= slots.program.types:
            raise Malformed("a vote of an unknown type")
        if (rank := slots.rank_of.get(peer)) is not None:
            candidate.holders |= peer.bit
            candidate.votes[rank * slots.program.types + vote.type] = vote.tag
            if instance.begun:
                self.receive(instance, rank, vote.type, candidate.digest)

    def on_intent(self, link: Link, intent: Intent) -> None:
        """The answer shows what any other folder with the peer's key has intended in the slot."""
        stream = self.context.streams.get(intent.header.stream)
        is_due = stream and self.context.epochs[stream.epoch].saves_votes
        if is_due and (candidate := self._admit(link.peer, intent.header, b"")):
            instance, digest = candidate.instance, candidate.digest
            if intent.type >= instance.slots.program.types:
                raise Malformed("a vote of an unknown type")
            if (rank := instance.slots.rank_of.get(link.peer)) is not None:
                if (digest, rank, intent.type) not in instance.intents:
                    instance.intents[digest, rank, intent.type], self._unsaved[instance] = intent.tag, None
                its = ((other, kind) for other, voter, kind in instance.intents if voter == rank)
                link.say(Noted(digest, intent.type, [vote for vote in its if vote[0] != digest]))

    def on_noted(self, peer: Peer, noted: Noted) -> None:
        if candidate := self._candidates.get(noted.digest):
            instance, vote = candidate.instance, (noted.digest, noted.type)
            if {cast[:2] for cast in instance.cast}.issuperset([vote, *noted.rivals]):
                instance.noted.setdefault(vote, set()).add(peer)
                self._send_saved(instance)

    def on_first_standing(self, link: Link) -> None:
        for slots in [each for each in self.rows.values() if each.epoch.saves_votes]:
            for instance in list(slots.instances.values()):
                owe(link, instance)
                self._send_saved(instance)

    def is_saved(self, instance: Instance, digest: bytes) -> bool:
        """Whether a quorum would show the next vote, which is for this batch, to any other folder."""
        epoch, vote = instance.slots.epoch, (digest, instance.cast[instance.released][1])
        return not epoch.saves_votes or self.context.is_saved_by(epoch, instance.noted.get(vote, ()))

    def _admit(self, peer: Peer, header: Header, body: bytes) -> Candidate | None:
        context, digest = self.context, digest_of(header)
        if (candidate := self._candidates.get(digest)) is None:
            if (row := context.row(header.stream, header.urgent)) is None or header.slot < row.base:
                return None
            if (slots := self.slots(row)) is None:
                _note(self._early.setdefault(row, {}), peer, header.slot)
                return None
            if (rank := slots.rank_of.get(peer)) is None:
                return None
            instance = slots.instances.get(header.slot)
            if instance is None and header.slot >= self._room(slots):
                _note(slots.dropped, peer, header.slot)
                return None
            if instance and instance.batches_of(rank) >= slots.most_batches:
                context.alarm_once(f"{peer.name} votes for too many rival broadcasts of {row.lane.name}")
                return None
            context.check_header(row, digest, header)
            candidate = self._candidate(self._instance(slots, header.slot), digest, header)
        if body:
            self.cache.add(candidate.instance.slots.row, Batch(digest, candidate.header, body))
        return candidate

    def _room(self, slots: Slots) -> int:
        """The first slot in which no instance may be opened yet. A crowded row must first end one."""
        row = slots.row
        return (
            min(row.base, slots.settled) + 1 if self.is_crowded(row) else row.base + self.context.limits.slots
        )

    def is_crowded(self, row: Row) -> bool:
        return self._open[row.stream.origin.key, row.urgent] >= WINDOWS_PER_KEY * self.context.limits.slots

    def _instance(self, slots: Slots, slot: int) -> Instance:
        if (instance := slots.instances.get(slot)) is None:
            row = slots.row
            instance = slots.instances[slot] = Instance(slots, slot)
            slots.waiting[instance], slots.swept = None, min(slots.swept, slot)
            self._open[row.stream.origin.key, row.urgent] += 1
            row.instances += 1
            self.context.mark_dirty(row)
        return instance

    def _candidate(self, instance: Instance, digest: bytes, header: Header) -> Candidate:
        if (candidate := instance.candidates.get(digest)) is None:
            candidate = Candidate(instance, digest, header)
            instance.candidates[digest] = self._candidates[digest] = candidate
        return candidate

    def has(self, row: Row, recalled: Recalled) -> bool:
        """Whether the folder has this vote of its own, or needs it no more."""
        slot, vote = recalled.header.slot, (digest_of(recalled.header), recalled.type)
        if row in self.rows and recalled.type >= self.rows[row].program.types:
            return True  # It is an intent of release 0.9.0, and no vote.
        saved = load_instance(self.context.store, row, slot)
        return (
            slot < row.at.stable or vote[0] in saved.recalled or any(cast[:2] == vote for cast in saved.cast)
        )

    def on_recalled(self, stream: StreamState, recalled: Recalled) -> None:
        """A vote of this member's. If the folder lacks it, the member is bound to its batch."""
        header, digest = recalled.header, digest_of(recalled.header)
        row = stream.rows[header.urgent]
        if self.has(row, recalled):
            return
        self.context.check_header(row, digest, header)
        if (slots := self.slots(row)) is None:  # It may be about to get the epoch's bundle.
            save_recalled(self.context.store, row, header)
            self._on_disk.add(row.key)
            return
        instance = self._instance(slots, header.slot)
        self._candidate(instance, digest, header)
        if (recalled.type, digest) not in instance.node.sent and digest not in instance.recalled:
            instance.recalled.append(digest)
            self._unsaved[instance] = None
            self._bind(instance)

    def _bind(self, instance: Instance) -> None:
        """An origin finishes what its lost folder began. Elsewhere a rival batch may need its vote."""
        if instance.slots.row.stream.origin.key != self.context.me.key:
            if instance.node.delivered is None:
                self.bound[instance] = None
        elif instance.node.broadcast is None:
            instance.node.broadcast = digest = instance.recalled[0]
            if instance.begun:
                self.act(instance, digest, instance.slots.program.on_broadcast)

    # The steps of the protocol.

    def recount(self, row: Row) -> None:
        """A member that has lost its folder is handed each vote back, or shown that its slot is stable."""
        if (slots := self.rows.get(row)) is None:
            return
        context, epoch = self.context, slots.epoch
        stable = {
            peer: row.said[peer].stable if peer in row.said else 0 for peer in context.listers(row.stream)
        }
        stable[context.me] = row.at.stable
        lowest = -epoch.reach(QUORUM, {peer: -count for peer, count in stable.items()}, -MAX_COUNT)
        slots.open_from = max(lowest, row.at.stable) if lowest < MAX_COUNT else math.inf
        slots.settled = row.at.stable
        if epoch.has_liars:
            slots.open_from = max(slots.open_from, epoch.reach(HONEST, stable, row.at.stable))
            slots.settled = min(epoch.reach(QUORUM, stable, 0), row.at.stable)

    def advance(self, row: Row) -> None:
        at = row.at
        is_needed = at.signed > row.base or row in self._early
        if (slots := self.slots(row) if is_needed else self.rows.get(row)) is None:
            return
        room = self._room(slots)
        for slot in range(max(slots.proposed, row.base), min(at.signed, room)):
            self.propose(slots, slot)
        for instance in sorted(slots.waiting, key=lambda each: each.slot):
            if self.may_begin(instance):
                self._begin(instance)
        if slots.asked <= at.count and at.count in slots.instances and self._abstains(row):
            slots.asked = at.count + 1  # It needs the others' counts, which would wait for the heartbeat.
            self.context.ask(row, slots.asked)
        for peer, (start, stop) in list(slots.dropped.items()):
            if start < room:
                del slots.dropped[peer]
                if stop > room:
                    slots.dropped[peer] = room, stop
                if peer.link and min(stop, room) > row.base:
                    peer.link.say(Again(row.stream.id, row.urgent, start, min(stop, room)))
        if slots.swept < slots.settled or not slots.instances:
            self._sweeps[slots] = None

    def propose(self, slots: Slots, slot: int) -> None:
        """Give the instance the batch that this folder has signed."""
        digest, header, _ = self.history.held(slots.row, slot)
        instance, slots.proposed = self._instance(slots, slot), slot + 1
        self._candidate(instance, digest, header)
        instance.node.broadcast = digest
        if header.size > self.context.limits.inline_bytes:
            self._serving.push(slots.row, slot)
        if instance.begun:
            self.act(instance, digest, slots.program.on_broadcast)

    def may_begin(self, instance: Instance) -> bool:
        slots, folder = instance.slots, self.context.folder
        row = slots.row
        if instance.slot < slots.open_from:
            return False
        if not slots.epoch.has_liars:
            return instance.slot < row.at.held
        if folder.known[0] < row.stream.epoch or self._abstains(row):
            return False
        return self.pacing.admits(row)

    def _abstains(self, row: Row) -> bool:
        """Whether a lost folder may have voted in the row."""
        blank, stream = self.context.folder.blank, row.stream
        has_liars = self.context.epochs[stream.epoch].has_liars
        return has_liars and bool(blank) and blank not in stream.signed.blanks and not stream.mine

    def _begin(self, instance: Instance) -> None:
        slots, node = instance.slots, instance.node
        instance.begun = True
        del slots.waiting[instance]
        for digest, kind, ranks in instance.cast[: instance.released]:
            if ranks >> slots.program.rank & 1:
                node.receive(slots.program.rank, kind, digest)
        for digest, candidate in instance.candidates.items():
            for vote in candidate.votes:
                node.receive(*divmod(vote, slots.program.types), digest)
            self.act(instance, digest, slots.program.rules)
        self._send_saved(instance)

    def receive(self, instance: Instance, rank: int, kind: int, digest: bytes) -> None:
        """A vote that counts. This member's votes to itself come here too."""
        node = instance.node
        if node.receive(rank, kind, digest):
            senders = node.received[kind, digest]
            for count, counted in instance.slots.tests[rank][kind]:
                if (senders & counted).bit_count() == count:  # Only a test that it completes enables a rule.
                    self.act(instance, digest, node.program.on_receive[kind])
                    break

    def act(self, instance: Instance, digest: bytes, rules: tuple[LocalRule, ...]) -> None:
        if instance.recalled and instance.recalled != [digest]:
            return
        sends, decided = instance.node.run(rules, digest)
        if decided:
            self.decide(instance, digest)
        for kind, ranks in sends:
            self.cast(instance, digest, kind, ranks)

    def cast(self, instance: Instance, digest: bytes, kind: int, ranks: int) -> None:
        self._unsaved[instance] = None
        instance.cast.append((digest, kind, ranks))
        for link in self.context.links if instance.slots.epoch.saves_votes else ():
            link.votes[instance.slots.row.urgent][instance] = None
            link.wake()
        self._send_saved(instance)

    def _send_saved(self, instance: Instance) -> None:
        slots = instance.slots
        while instance.released < len(instance.cast):
            digest, kind, ranks = instance.cast[instance.released]
            if not self.is_saved(instance, digest):
                return
            instance.released += 1
            for peer in slots.receivers(ranks):
                if link := peer.link:
                    link.votes[slots.row.urgent][instance] = None
                    link.wake()
            if instance.begun and ranks >> slots.program.rank & 1:
                self.receive(instance, slots.program.rank, kind, digest)

    def decide(self, instance: Instance, digest: bytes) -> None:
        if instance.slots.epoch.has_liars:  # The votes that it has acted on must be handed back.
            self._unsaved[instance] = None
        self.bound.pop(instance, None)
        self.context.mark_dirty(instance.slots.row)

    def decision(self, row: Row, slot: int) -> bytes | None:
        slots = self.rows.get(row)
        return instance.node.delivered if slots and (instance := slots.instances.get(slot)) else None

    def is_small(self, row: Row, slot: int) -> bool:
        """Whether the slot is decided, for a batch whose body rides on votes."""
        digest = self.decision(row, slot)
        return bool(digest and self._candidates[digest].header.size <= self.context.limits.inline_bytes)

    # The end of an instance.

    def sweep(self) -> None:
        """After the tick's votes have left, so that a peer need not pull what a quick quorum has passed."""
        for slots in self._sweeps:
            row = slots.row
            for instance in list(slots.instances.values()):
                if instance.slot < (min(slots.settled, row.at.count) if instance.begun else slots.settled):
                    self._close(instance)
                    if instance.is_saved:
                        self.context.store.put(instance.key, None)
            slots.swept = min(slots.settled, row.at.count)
            if not (slots.instances or slots.dropped) and row.stream.order < row.lane.highest:
                self.rows.pop(row, None)
        self._sweeps.clear()

    def _close(self, instance: Instance) -> None:
        slots, row = instance.slots, instance.slots.row
        del slots.instances[instance.slot]
        slots.waiting.pop(instance, None)
        self._open[row.stream.origin.key, row.urgent] -= 1
        self._unsaved.pop(instance, None)
        row.instances -= 1
        self.bound.pop(instance, None)
        for digest in instance.candidates:
            del self._candidates[digest]
        instance.candidates.clear()  # They refer to it, and collecting such cycles takes 25 ms at a time.
        for link in self.context.busy_links:
            link.votes[row.urgent].pop(instance, None)

    def save(self) -> None:
        for instance in self._unsaved:
            self.context.store.put(instance.key, pack(instance.saved()))
            instance.is_saved = True
        self._unsaved.clear()

    # Repeating.

    def on_connect(self, link: Link) -> None:
        for slots in self.rows.values():
            slots.dropped.pop(link.peer, None)
            self.repeat(link, slots.row)
            if slots.epoch.has_liars:
                link.recalls += slots.votes_of(link.peer)
            else:  # Its vote says that it holds the batch, which it may have lost.
                slots.drop_waiting_votes(link.peer)

    def repeat(self, link: Link, row: Row, start: int = 0, stop: int = MAX_COUNT) -> None:
        instances = slots.instances if (slots := self.rows.get(row)) else {}
        for slot in sorted(instances):
            if max(start, row.base) <= slot < stop:
                owe(link, instances[slot])
