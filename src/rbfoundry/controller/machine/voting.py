"""Rule 2: each slot is one instance of its origin's protocol, which `core.step` runs on the batch's hash.

It keeps true what the proof assumes of a correct node.

- *It never forgets.* An instance is saved whenever it acts, before its votes leave. After a lost folder, the
  peers hand its locks back.
- *Its messages arrive.* The votes of open instances are sent again on each connection, and whenever a peer
  had no room for them. The lowest undecided slot always has room, so each slot gets its turn.
- *A message holds its value.* A vote counts only once the batch is held, so every correct voter can serve it.
- *It never stops.* In a lane that it has given up, it stores nothing and votes on signed headers. Its peers
  then fetch a batch from whoever has decided it.
"""

import math

from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.abstaining import Abstaining
from rbfoundry.controller.machine.batches import expand, inline, ref_of
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.fetching import Fetching, Want
from rbfoundry.controller.machine.instance import Candidate, Instance, Slots
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.outbox import MOST_QUEUED_BYTES, Frame, Link, Peer
from rbfoundry.controller.machine.pacing import Pacing
from rbfoundry.controller.machine.serving import Serving
from rbfoundry.controller.machine.vouching import Vouching
from rbfoundry.controller.machine.wire import Again, Batch, Fetch, Inline, Malformed, Ref, Vote, Voted, pack
from rbfoundry.core.step import LocalRule

_CANDIDATE_BYTES = 16 << 10  # the share of `vote_bytes` that one takes


class Voting:
    def __init__(
        self,
        context: Context,
        chains: Chains,
        fetching: Fetching,
        serving: Serving,
        vouching: Vouching,
        abstaining: Abstaining,
    ) -> None:
        self.context, self.chains, self.vouching = context, chains, vouching
        self._fetching, self._serving, self._abstaining = fetching, serving, abstaining
        self._pacing = Pacing(context)
        self.lanes: dict[Lane, Slots] = {}
        self._owed: dict[Link, tuple[dict[Instance, None], dict[Instance, None]]] = {}  # ordinary and urgent
        self._unsaved: dict[Instance, None] = {}
        self._named: set[tuple[Peer, bytes]] = set()  # in an alarm, with the origin's key

    def load(self) -> None:
        context = self.context
        for key, data in context.store.scan(rows.INSTANCE):
            lane = context.lane(int.from_bytes(key[:4]))
            slots, slot = self.slots(lane), int.from_bytes(key[4:])
            instance = slots.instances[slot] = Instance(slots, slot)
            instance.restore(data, context.running.id)
            slots.base = min(slots.base, slot)
            if (hash := instance.node.delivered) is not None:
                slots.decided[slot] = ref = instance.candidates[hash].ref
                if not lane.given_up:
                    self.vouching.expect(lane, ref)

    def save(self) -> None:
        for instance in self._unsaved:
            self.context.store.put(instance.key, instance.saved())
        self._unsaved.clear()

    def end_epoch(self) -> None:
        for slots in self.lanes.values():
            for instance in list(slots.instances.values()):
                self._drop(instance)
        rows.clear(self.context.store, rows.INSTANCE)
        self.lanes, self._owed = {}, {}
        self._abstaining.end_epoch()

    def slots(self, lane: Lane) -> Slots:
        if (slots := self.lanes.get(lane)) is None:
            epoch = self.context.running
            if (origin := epoch.certificate.index.get(lane.key)) is None:
                raise Malformed("a vote in a lane that the epoch lacks")
            slots = self.lanes[lane] = Slots(lane, epoch, epoch.plans[origin], self.vouching.tally(lane))
        return slots

    def instance(self, lane: Lane, slot: int) -> Instance:
        """Opens it if need be."""
        slots = self.slots(lane)
        if (instance := slots.instances.get(slot)) is None:
            instance = slots.instances[slot] = Instance(slots, slot)
        return instance

    def limit(self, lane: Lane) -> int:
        """The first slot that may not be opened yet."""
        return self.vouching.tally(lane).saved.stable_slots + self.context.limits.slots

    # The steps of the protocol.

    def propose(self, lane: Lane, ref: Ref) -> None:
        """Start the instance of an own batch, which is held."""
        if ref.slot < self.slots(lane).base:
            return
        instance = self.instance(lane, ref.slot)
        if instance.node.broadcast is None:
            instance.node.broadcast = ref.hash
            self._on_held(instance, instance.candidate(ref))
            self._unsaved[instance] = None
            record = self.chains.record(lane, ref)
            if record and record.weight > self.context.limits.inline_bytes:
                for link in self.context.common_links():
                    self._serving.push(link, lane, ref)
            self.act(instance, ref.hash, instance.node.program.on_broadcast)

    def on_vote(self, peer: Peer, vote: Vote) -> None:
        context = self.context
        lane = context.lane(vote.lane)
        slots = self.slots(lane)
        peer.traffic.votes_received += 1
        if vote.type >= slots.program.types:
            raise Malformed("a vote of an unknown type")
        if vote.slot < slots.base:
            return
        batch, header = vote.batch, None
        if isinstance(batch, Inline):
            header = expand(vote, batch, slots.epoch.id)
            ref = ref_of(context.group, header)
        else:
            ref = Ref(*slots.epoch.id, vote.slot, batch)
        if (found := self._admit(peer, slots, ref)) is None:
            return
        instance, candidate = found
        candidate.holders |= peer.bit
        if not candidate.held and not candidate.stored and header and isinstance(batch, Inline):
            self.chains.check_header(lane, ref, header)
            if not lane.given_up:
                self.chains.add(lane, ref, self.chains.check_body(lane, header, batch.body), batch.body)
            self._on_stored(instance, candidate, len(batch.body))
        if candidate.held:
            self.receive(instance, slots.rank_of[peer.index], vote.type, ref.hash)
        else:
            candidate.votes[slots.rank_of[peer.index], vote.type] = None
            self._want(slots, candidate, peer)

    def receive(self, instance: Instance, rank: int, kind: int, hash: bytes) -> None:
        """A vote that counts. This member's votes to itself come here too."""
        node = instance.node
        if node.receive(rank, kind, hash):
            senders = node.received[kind, hash]
            for count, counted in instance.slots.tests[rank][kind]:
                if (
                    senders & counted
                ).bit_count() == count:  # only a test that it completes can enable a rule
                    self.act(instance, hash, node.program.on_receive[kind])
                    break

    def act(self, instance: Instance, hash: bytes, rules: tuple[LocalRule, ...]) -> None:
        """Once a batch is decided no other is acted on, since votes for another cannot help to spread it."""
        node = instance.node
        if (
            instance.lane.caught_up
            and (instance.lane.own or not self._abstaining.is_unsure)
            and node.delivered in (None, hash)
            and (instance.begun or self._begin(instance, hash))
        ):
            sends, decided = node.run(rules, hash)
            if decided:
                self.decide(instance, hash)
            for kind, ranks in sends:
                self.cast(instance, hash, kind, ranks)

    def cast(self, instance: Instance, hash: bytes, kind: int, ranks: int) -> None:
        slots, lane = instance.slots, instance.lane
        self._unsaved[instance] = None
        instance.cast.append((hash, kind, ranks))
        if slots.epoch.quorums.uniform and not lane.given_up:
            self.vouching.expect(lane, instance.candidates[hash].ref)
        for peer in slots.receivers(ranks):
            if (link := peer.link) and link.common:
                self._owed[link][lane.urgent][instance] = None
                link.wake()
        if ranks >> slots.program.rank & 1:
            self.receive(instance, slots.program.rank, kind, hash)

    def decide(self, instance: Instance, hash: bytes) -> None:
        candidate = instance.candidates[hash]
        self._unsaved[instance] = None
        instance.slots.decided[instance.slot] = candidate.ref
        instance.slots.release(candidate)
        instance.lane.stir()

    def _begin(self, instance: Instance, hash: bytes) -> bool:
        """Returns False if the instance must wait for its turn."""
        slots, lane = instance.slots, instance.lane
        if self._pacing.free_at(lane) > self.context.now or (
            slots.paced and min(slots.paced) < instance.slot
        ):
            slots.paced.add(instance.slot)
            lane.stir()
            return False
        if record := self.chains.record(lane, instance.candidates[hash].ref):
            self._pacing.charge(lane, record)
        instance.begun = True
        return True

    def _release_paced(self, slots: Slots) -> None:
        while slots.paced and self._pacing.free_at(slots.lane) <= self.context.now:
            slot = min(slots.paced)
            slots.paced.remove(slot)
            if instance := slots.instances.get(slot):
                self._act_on_all(instance)
        if slots.paced:
            slots.lane.wake(self._pacing.free_at(slots.lane))

    def resume(self, lane: Lane) -> None:
        """The member has caught up, so it takes the steps that it had put off."""
        if slots := self.lanes.get(lane):
            for slot in sorted(slots.instances):
                self._act_on_all(slots.instances[slot])

    def _act_on_all(self, instance: Instance) -> None:
        for hash, candidate in list(instance.candidates.items()):
            if candidate.held:
                self.act(instance, hash, instance.node.program.rules)

    # Getting the batches.

    def _admit(
        self, peer: Peer, slots: Slots, ref: Ref, asks_again: bool = True
    ) -> tuple[Instance, Candidate] | None:
        """Returns None if the peer has used up its room, and then notes that it must be asked again."""
        instance = slots.instances.get(ref.slot)
        if instance and (candidate := instance.candidates.get(ref.hash)):
            return instance, candidate
        if instance and instance.node.delivered is not None:
            return None
        its = sum(each.introducer is peer for each in instance.candidates.values()) if instance else 0
        is_full = ref.slot >= self._room(slots, peer)
        if its >= slots.most_batches or (is_full and its):  # a member that only lags meets neither
            self._name_over_quota(peer, slots.lane)
        if its >= slots.most_batches:
            return None
        if is_full:
            if asks_again:
                start, stop = slots.dropped.get(peer, (ref.slot, ref.slot))
                slots.dropped[peer] = min(start, ref.slot), max(stop, ref.slot + 1)
            return None
        instance = self.instance(slots.lane, ref.slot)
        candidate = instance.candidate(ref, peer)
        if self.chains.attach(slots.lane, ref):
            self._on_held(instance, candidate)
        return instance, candidate

    def _name_over_quota(self, peer: Peer, lane: Lane) -> None:
        """A correct peer may be passing on the batches of an origin that lies."""
        text = f"{peer.name} has used up its quota with votes for rival broadcasts of {lane.name}"
        if (peer, lane.key) not in self._named:
            self._named.add((peer, lane.key))
            self.context.alarm(text)

    def _room(self, slots: Slots, peer: Peer) -> int:
        """The first slot in which the peer has no room for a new batch."""
        limit = self.limit(slots.lane)
        if slots.introduced.get(peer, 0) * _CANDIDATE_BYTES < self.context.limits.vote_bytes:
            return limit
        return min(limit, slots.tally.own_slots + 1)

    def on_pushed(self, peer: Peer, lane: Lane, ref: Ref, batch: Batch) -> None:
        """A piece that nobody asked for. An origin sends its large batches to all."""
        context = self.context
        if lane.given_up and lane in self.lanes and (instance := self.lanes[lane].instances.get(ref.slot)):
            if (wanted := instance.candidates.get(ref.hash)) and wanted.ref == ref and not wanted.held:
                self.chains.check_header(lane, ref, batch.header)
                self._on_held(instance, wanted)
            return
        if not batch.length or lane.key != peer.key or ref.epoch != context.running.id or lane.given_up:
            return
        slots = self.slots(lane)
        if ref.slot < slots.base or not self._may_store(slots, peer, ref):
            return
        if ref.slot >= self.limit(lane):  # a member that lags will need it, and may be on a slow link
            has_room = lane.state.staged_bytes < context.limits.payload_bytes
            parent = batch.header.parent
            if slots.tally.lacking and has_room and parent and not self.chains.holds(lane, parent):
                self._fetching.sources.take(peer, lane, ref, batch)
        elif (found := self._admit(peer, slots, ref, asks_again=False)) and not found[1].held:
            instance, candidate = found
            want = candidate.want = candidate.want or Want(ref, context.now + context.timing.lag)
            want.sources[peer] = None
            # The origin's uplink serves everyone at once. While it makes progress, nobody else is asked.
            size = self._fetching.sources.take(peer, lane, ref, batch) * context.running.certificate.n
            want.due = min(
                want.due + size / context.limits.progress_bytes, context.now + context.timing.stall
            )
            if batch.offset + len(batch.data) == batch.length:
                want.due = min(want.due, context.now + context.timing.lag)
                slots.look_at.clear()
                self._on_stored(instance, candidate, batch.length)

    def _may_store(self, slots: Slots, peer: Peer, ref: Ref) -> bool:
        roomy = slots.stored.get(peer, 0) < self.context.limits.payload_bytes
        return roomy or ref.slot <= slots.tally.own_slots

    def _want(self, slots: Slots, candidate: Candidate, peer: Peer) -> None:
        context = self.context
        want = candidate.want = candidate.want or Want(candidate.ref, context.now + context.timing.lag)
        if want.tried and peer not in want.sources:
            want.due = context.now
        want.sources[peer] = None
        slots.waiting.setdefault(peer, {})[candidate] = None
        slots.look_at[peer] = min(slots.look_at.get(peer, -math.inf), want.due)
        slots.lane.stir()

    def _on_stored(self, instance: Instance, candidate: Candidate, size: int) -> None:
        if instance.lane.given_up or self.chains.attach(instance.lane, candidate.ref):
            self._on_held(instance, candidate)
        elif self.chains.staged(instance.lane, candidate.ref):
            instance.slots.charge(candidate, size)

    def on_held(self, lane: Lane, ref: Ref) -> None:
        slots = self.lanes.get(lane)
        if slots is None:
            return
        current = ref.epoch == slots.epoch.id
        instance = slots.instances.get(ref.slot) if current else None
        if instance and (candidate := instance.candidates.get(ref.hash)):
            self._on_held(instance, candidate)
        if following := slots.instances.get(ref.slot + 1 if current else 0):
            for candidate in following.candidates.values():
                if not candidate.held:
                    self.chains.attach(lane, candidate.ref)

    def _on_held(self, instance: Instance, candidate: Candidate) -> None:
        if candidate.held:
            return
        slots, candidate.held = instance.slots, True
        record = self.chains.record(instance.lane, candidate.ref)
        slots.charge(candidate, record.weight if record else 0)
        if candidate.want:
            slots.stop_waiting(candidate)
            votes, candidate.votes = candidate.votes, {}
            for rank, kind in votes:
                self.receive(instance, rank, kind, candidate.ref.hash)

    def advance(self, lane: Lane) -> None:
        if (slots := self.lanes.get(lane)) is None:
            return
        chains, tally = self.chains, slots.tally
        for slot in sorted(slots.decided):
            ref = slots.decided[slot]
            record = chains.record(lane, ref)
            parent = record.header.parent if record and slot else None
            if not lane.tasks and (parent is None or chains.has_passed(lane, parent)):
                del slots.decided[slot]
                if record:
                    self.vouching.on_decided(lane, ref)
        if slots.base < (base := min(tally.saved.stable_slots, tally.told_slots)):
            self._prune(slots, base)
        if slots.paced:
            self._release_paced(slots)
        if slots.moved != (moved := (slots.base, tally.saved.stable_slots, tally.version)):
            slots.moved = moved
            slots.look_at.clear()
        if slots.dropped:
            self._ask_again(lane, slots)
        for peer, waiting in slots.waiting.items():
            if (due := slots.look_at.get(peer, -math.inf)) > self.context.now:
                lane.wake(due)
            elif lane.given_up:
                slots.look_at[peer] = min(self._ask_header(slots, each) for each in waiting)
                lane.wake(slots.look_at[peer])
            elif not self._fetching.is_busy(lane, ("vote", peer)):
                wants = [
                    each.want for each in waiting if each.want and self._may_store(slots, peer, each.ref)
                ]
                wants.sort(key=lambda want: want.ref)
                for want in wants:
                    if want.tried:  # its voters may have given the lane up
                        want.sources |= tally.past(want.ref)
                slots.look_at[peer] = self._fetching.pursue(lane, ("vote", peer), wants)

    def _ask_header(self, slots: Slots, candidate: Candidate) -> float:
        """Returns when to ask again."""
        context, want = self.context, candidate.want
        if want and want.due <= context.now:
            for peer in want.sources | slots.tally.past(want.ref):
                if peer.link:
                    peer.link.say(Fetch(slots.lane.id, want.ref, 0, want.ref.place, bodies=False))
            want.pause = min(2 * want.pause + context.timing.retry, context.timing.overdue)
            want.due = context.now + want.pause
        return want.due if want else math.inf

    def _ask_again(self, lane: Lane, slots: Slots) -> None:
        tally = slots.tally
        for peer, (start, stop) in list(slots.dropped.items()):
            room = self._room(slots, peer)
            if start < room:
                del slots.dropped[peer]
                if stop > room:
                    slots.dropped[peer] = room, stop
                if min(stop, room) > slots.base and peer.link and peer.link.common:
                    peer.link.say(Again(lane.id, start, min(stop, room)))
        if tally.own_slots >= self.limit(lane):  # only the peers' statuses can open more slots
            self.vouching.ask_about(lane, tally.saved.tips[-1])

    def _prune(self, slots: Slots, base: int) -> None:
        """Rule 6. Votes that can leave in this tick do so first, so that no peer has to fetch the batch."""
        done = [instance for slot, instance in slots.instances.items() if slot < base]
        owed = [owed[slots.lane.urgent] for link, owed in self._owed.items() if not link.congested]
        if any(not each.keys().isdisjoint(done) for each in owed):
            slots.lane.wake(self.context.now)
            return
        for instance in done:
            self._drop(instance)
        slots.base = base
        for peer, refs in slots.recalled.items():
            slots.recalled[peer] = {ref: types for ref, types in refs.items() if ref.slot >= base}

    def _drop(self, instance: Instance) -> None:
        slots, lane = instance.slots, instance.lane
        del slots.instances[instance.slot]
        slots.decided.pop(instance.slot, None)
        self._unsaved.pop(instance, None)
        self.context.store.put(instance.key, None)
        for owed in self._owed.values():
            owed[lane.urgent].pop(instance, None)
        for candidate in instance.candidates.values():
            if not candidate.held and candidate.stored:
                self.chains.unstage(lane, candidate.ref)
            slots.forget(candidate)

    # Sending.

    def on_common(self, link: Link) -> None:
        self._owed[link] = {}, {}
        for lane, slots in self.lanes.items():
            slots.look_at.clear()
            self._repeat(link, lane, slots, 0, math.inf)
            for instance in slots.instances.values() if lane.key != link.peer.key else ():
                self._hand_back(link, instance)

    def _hand_back(self, link: Link, instance: Instance) -> None:
        rank, types = instance.slots.rank_of[link.peer.index], dict[bytes, int]()
        for (kind, hash), senders in instance.node.received.items():
            if senders >> rank & 1:
                types[hash] = types.get(hash, 0) | 1 << kind
        for hash, kinds in types.items():
            record = self.chains.record(instance.lane, instance.candidates[hash].ref)
            if record and link.queued_bytes < MOST_QUEUED_BYTES // 8:
                link.say(Voted(record.header, kinds))

    def on_voted(self, peer: Peer, voted: Voted) -> None:
        """It takes the lock, but casts no vote. So a lie matters only where the origin has signed a rival."""
        context, header = self.context, voted.header
        lane, ref = context.lane(header.lane), ref_of(context.group, header)
        if lane.own or ref.epoch != context.running.id:
            return
        slots = self.slots(lane)
        its = slots.recalled.setdefault(peer, {})
        if ref.slot < slots.base or (ref not in its and len(its) >= 2 * context.limits.slots):
            return
        its[ref] = voted.types
        for kind in range(slots.program.types):
            sayers = sum(each.bit for each, refs in slots.recalled.items() if refs.get(ref, 0) >> kind & 1)
            is_believed = (
                context.suspect or self._abstaining.is_unsure or slots.epoch.quorums.is_honest(sayers)
            )
            instance = slots.instances.get(ref.slot)
            if sayers and is_believed and not (instance and kind in instance.node.locks):
                self.chains.check_header(lane, ref, header)
                instance = self.instance(lane, ref.slot)
                instance.node.locks[kind] = ref.hash
                self._unsaved[instance] = None

    def on_disconnect(self, link: Link) -> None:
        self._owed.pop(link, None)
        for lane, slots in self.lanes.items():
            if lane.key == link.peer.key:  # it is sending no more pieces
                slots.look_at.clear()
                for waiting in slots.waiting.values():
                    for want in (each.want for each in waiting if each.want):
                        want.due = min(want.due, self.context.now)

    def on_again(self, link: Link, again: Again) -> None:
        lane = self.context.lane(again.lane)
        self._repeat(link, lane, self.slots(lane), again.start, again.stop)

    def _repeat(self, link: Link, lane: Lane, slots: Slots, start: int, stop: float) -> None:
        for slot in sorted(slots.instances):
            if start <= slot < stop:
                instance = slots.instances[slot]
                instance.told.pop(link.peer, None)
                for candidate in instance.candidates.values():
                    candidate.holders &= ~link.peer.bit
                self._owed[link][lane.urgent][instance] = None
                link.wake()

    def fill(self, link: Link, frame: Frame, urgent: bool) -> None:
        owed, peer = self._owed[link][urgent], link.peer
        while owed and frame.room > 0:
            instance = next(iter(owed))
            del owed[instance]
            rank = instance.slots.rank_of[peer.index]
            for hash, kind, ranks in instance.cast[instance.told.get(peer, 0) :]:
                if ranks >> rank & 1:
                    candidate = instance.candidates[hash]
                    frame.add(
                        self._encode(
                            instance, candidate, kind, rank != 0 and not candidate.holders & peer.bit
                        )
                    )
                    candidate.holders |= peer.bit
                    peer.traffic.votes_sent += 1
            instance.told[peer] = len(instance.cast)

    def _encode(self, instance: Instance, candidate: Candidate, kind: int, whole: bool) -> bytes:
        """A small batch rides on the first vote to a peer that may lack it."""
        if candidate.encoded[:2] != (kind, whole):
            lane, ref = instance.lane, candidate.ref
            batch: bytes | Inline = ref.hash
            record = self.chains.record(lane, ref) if whole else None
            if (
                record
                and record.weight <= self.context.limits.inline_bytes
                and (body := self.chains.body(lane, ref))
            ):
                batch = inline(record.header, body)
            candidate.encoded = kind, whole, pack(Vote(lane.id, ref.slot, kind, batch))
        return candidate.encoded[2]
