"""Spreads what sealed epochs have left with too few members, through the protocol of the open epoch.

A member may have delivered a value that the others lack, and they can no longer vote on it or believe one
witness. So it *carries* each value that n - f members do not get by themselves: it broadcasts the slot, with
the origin's signature, as a parcel in a lane of its own. Once that is stable, the parcel *lands* at every
member. It fills the slot that it came from, in its turn, and is delivered as if it had been decided there.

Only a faulty origin signs two values for a slot. A member that finds another in the slot delivers both, and
*answers* by carrying its own. Under a uniform model, a member that is gone may have delivered what the rest
have only voted for, so they carry that too.

A liar could carry whatever it can sign with old keys. So each member says when it has nothing left to carry,
and its parcels are then ignored, until another's has landed, which it may have to answer. Health shows a
member that does not say so.
"""

import heapq
import math
from bisect import bisect_right
from collections.abc import Iterator
from dataclasses import dataclass
from functools import partial
from itertools import takewhile

from rbfoundry.controller.config import Limits
from rbfoundry.controller.machine import store as tables
from rbfoundry.controller.machine import summaries
from rbfoundry.controller.machine.comparisons import Comparisons
from rbfoundry.controller.machine.epochs import Epoch, Epochs
from rbfoundry.controller.machine.marks import Marks
from rbfoundry.controller.machine.order import Order
from rbfoundry.controller.machine.origin import Origin
from rbfoundry.controller.machine.payloads import Payloads, read_payload
from rbfoundry.controller.machine.peers import Peer
from rbfoundry.controller.machine.signatures import Parcel, is_authentic, unpack
from rbfoundry.controller.machine.store import Store, read_note, read_slot_key, slot_key, write_note
from rbfoundry.controller.machine.streams import Stream, Streams
from rbfoundry.controller.machine.wire import (
    CARRY,
    MAX_PARCEL,
    PAGE,
    Status,
    StreamName,
    Value,
    Vouch,
    digest,
    flow_of,
    read_value,
)

_VOTED, _DISPUTED, _ANSWERED = b"v", b"d", b"a"  # why a parcel is kept; it follows in the row
_DIGEST_BYTES = len(digest(b""))
_OVERTAKING = 128  # entries of the log that may have come between a peer's status and its arrival


@dataclass
class _Kept:
    stream: Stream
    slot: int
    why: bytes


def _key(parcel: Parcel) -> bytes:
    return slot_key(tables.PARCEL, parcel.stream, parcel.slot) + digest(parcel.raw)


class Handover:
    def __init__(
        self,
        limits: Limits,
        store: Store,
        epochs: Epochs,
        streams: Streams,
        payloads: Payloads,
        order: Order,
        origin: Origin,
        now: float,
    ) -> None:
        self._limits, self._store, self._epochs, self._streams = limits, store, epochs, streams
        self._payloads, self._order, self._origin = payloads, order, origin
        self._epoch = epochs.open[0]
        self._unheld: dict[Stream, int] = {}  # the most that n - f members have been seen to hold of each
        self._carried: dict[Stream, int] = {}  # in this epoch, up to here
        self._on_the_way: dict[bytes, bytes | None] = {}  # by id: the key of the row, if it was kept
        self._waiting: dict[Stream, tuple[int, list[Parcel]]] = {}  # by lane: the slot that cannot land yet
        self._lanes: dict[Stream, None] = {}  # the carry lanes of open epochs
        self._kept: dict[bytes, _Kept] = {}  # by key
        self._marks = Marks(store)
        self._comparisons = Comparisons(limits.timing, store, epochs, streams)
        # By peer that runs the oldest epoch here: where the log was when it last said that this was open.
        self._met = read_note(store, "met", dict[str, int], {})
        self._met_at: dict[str, float] = {}  # and when that was, in this life
        self._checked_at = self._spread_at = now
        for key, row in store.scan(tables.PARCEL):
            stream, slot = read_slot_key(key[:-_DIGEST_BYTES])
            self._kept[tables.PARCEL + key] = _Kept(streams.open(stream), slot, row[:1])
        self.on_sealed(now)

    def keep_votes(self, stream: Stream) -> None:
        """Call it before a uniform epoch's stream is shed. A parcel lands only once it is stable."""
        for slot, instance in stream.instances.items() if stream.name.lane != CARRY else ():
            voted = dict.fromkeys(each for _, each in instance.sent) if slot >= stream.taken else {}
            for each in voted:
                if each.held and is_authentic(self._epochs, stream.name, slot, each.raw, each.value):
                    self._keep(self._parcel(stream, slot, each.raw), _VOTED)

    def on_sealed(self, now: float) -> None:
        if self._epoch is not self._epochs.open[0]:
            self._epoch, self._carried, self._on_the_way = self._epochs.open[0], {}, {}
            self._origin.forget_parcels()
            self._marks.clear()
        self._unheld, self._spread_at, self._lanes = {}, now, {}
        for stream in self._streams:
            self.on_taken(stream)

    def on_taken(self, stream: Stream) -> None:
        """For a carry lane, or a stream of an epoch that this member does not run."""
        if stream.name.lane == CARRY and stream.epoch is not None:
            self._lanes[stream] = None
            self._count_landed()
        if stream.name.epoch < self._epochs.seals.open_from and stream.taken:
            roster = self._epochs.rosters.get(stream.name.epoch)
            if roster is not None and roster.signers:
                self._unheld.setdefault(stream, 0)

    def on_status(self, peer: Peer, status: Status, position: int, now: float) -> None:
        if status.handed_over is not None and status.oldest <= peer.epoch:
            self._on_finished(peer.name, status.oldest, status.handed_over)
        if 0 < status.oldest_open <= self._epoch.number and status.oldest <= self._epoch.number:
            self._met_at[peer.name] = now
            if self._met.get(peer.name) != position:
                self._met[peer.name] = position
                write_note(self._store, "met", self._met)

    def was_away(self, left: Epoch, now: float) -> bool:
        """Whether a peer had sealed that epoch first, and no correct one has lately said that it was open."""
        peers, since = self._epoch.peers, now - self._limits.timing.stall
        met = [self._met_at.get(peer.name, -math.inf) for peer in peers if peer.name in self._met]
        is_last = any(peer.status and peer.status.oldest_open > left.number for peer in peers)
        return is_last and sum(when > since for when in met) < min(self._epoch.liars + 1, len(met))

    def on_overslept(self) -> None:
        """Void keys may have given it other values than its peers have, which no count would show.

        So it carries all that it has taken since more than f members last said that the epoch was open. Any f
        may lie, or have overslept too.
        """
        self._dispute(self._unsure(0))

    def compare(self) -> None:
        """It may have overslept even so, and the last word that the epoch was open may have come late."""
        self._comparisons.begin(self._unsure(_OVERTAKING))

    def on_vouch(self, peer: Peer, vouch: Vouch) -> None:
        if slots := self._comparisons.on_vouch(peer, vouch):
            self._dispute({self._streams.by_id[vouch.stream]: slots})

    def _unsure(self, margin: int) -> dict[Stream, range]:
        met = sorted(
            (self._met[peer.name] for peer in self._epoch.peers if peer.name in self._met), reverse=True
        )
        since = (met[: self._epoch.roster.f + 1][-1] if met else 0) - margin
        unsure = {}
        for stream in [each for each in self._unheld if not each.own and each.name.lane != CARRY]:
            delivered = range(stream.floor, stream.delivered)
            position = partial(self._streams.position, stream)
            if slots := range(stream.floor + bisect_right(delivered, since, key=position), stream.taken):
                unsure[stream] = slots
        return unsure

    def _dispute(self, unsure: dict[Stream, range]) -> None:
        for stream, slots in unsure.items():
            for slot in reversed(slots):
                self._keep(self._parcel(stream, slot, self._streams.value(stream, slot)), _DISPUTED)
        self._marks.note_unsure({stream.id: slots for stream, slots in unsure.items()})

    def on_given_back(self, stream: Stream) -> None:
        for key, kept in list(self._kept.items()):
            if kept.stream is stream and kept.slot >= stream.taken and kept.why == _DISPUTED:
                self._discard(key)

    def _on_finished(self, name: str, number: int, landed: int) -> None:
        epoch = self._epochs.find(number)
        if epoch is not None and number > 1 and landed > epoch.handed_over.get(name, -1):
            epoch.handed_over[name] = landed
            self._epochs.save()

    def last_word(self, peer: Peer) -> tuple[int, int]:
        said = [
            (each.number, each.handed_over[peer.name])
            for each in self._epochs.open
            if peer.name in each.handed_over
        ]
        return max(said, default=(0, 0))

    def _keep_its_word(self) -> None:
        """Peers hold a member to what it said with a disk that it has lost, so it would carry in vain."""
        epoch = self._epochs.open[0]
        if said := epoch.vouched(
            lambda peer: peer.handed_over[1] + 1 if peer.handed_over[0] == epoch.number else 0
        ):
            self._on_finished(epoch.config.name, epoch.number, said - 1)

    def on_confirmed(self, value_id: bytes) -> None:
        if (key := self._on_the_way.pop(value_id, None)) is not None and key in self._kept:
            if self._kept[key].why == _VOTED:
                self._discard(key)
            else:
                self._kept[key].why = _ANSWERED
                self._store.put(key, _ANSWERED)

    # Carrying.

    def tick(self, now: float) -> None:
        epoch, seals = self._epoch, self._epochs.seals
        self._order.parcels |= dict.fromkeys(self._waiting)
        if now < self._checked_at + self._limits.timing.lag:
            return
        self._checked_at = now
        self._keep_its_word()
        if not self._origin.ready or 1 + len(epoch.present()) < epoch.quorum:
            self._spread_at = now
            return
        self._comparisons.tick(now)
        held = {stream: self._held(epoch, stream) for stream in self._unheld}
        for stream, count in held.items():
            if count > max(self._unheld[stream], self._carried.get(stream, 0)):
                self._unheld[stream], self._spread_at = count, now
            if count >= stream.taken or self._streams.is_doubted(stream):
                del self._unheld[stream]
        for key, kept in list(self._kept.items()):
            if self._is_needless(key, kept):
                self._discard(key)
        if seals.recount and not self._unheld:
            seals.recount = False
            self._epochs.save()
        if not self._unheld and all(kept.why == _ANSWERED for kept in self._kept.values()):
            self._spread_at, may_finish = now, True
        else:
            may_finish = now > self._spread_at + self._limits.timing.stall
            is_due = may_finish or (now > self._spread_at + self._limits.timing.lag and self._is_scarce(held))
            if is_due and not epoch.ignores_parcels(epoch.config.name):
                self._carry(held)
        if may_finish and not (self._owes(held) or self._comparisons.is_awaited):
            self._on_finished(epoch.config.name, epoch.number, epoch.landed)

    def _is_scarce(self, held: dict[Stream, int]) -> bool:
        """Its own lanes wait for what is left, and that has too few holders to be sure to spread."""
        epoch = self._epoch
        return any(each.own for each in self._unheld) and all(
            1 + sum(peer.taken(each.id) > held[each] for peer in epoch.present()) <= 2 * epoch.liars
            for each in self._unheld
        )

    def _held(self, epoch: Epoch, stream: Stream) -> int:
        held = epoch.held(stream.id, stream.saved)
        return held if self._epochs.seals.recount else max(held, stream.stable)

    def _is_needless(self, key: bytes, kept: _Kept) -> bool:
        if kept.why == _VOTED:
            there = self._digest(kept.stream, kept.slot)
            return kept.slot < kept.stream.delivered and there in (None, key[-_DIGEST_BYTES:])
        return kept.why == _ANSWERED and kept.slot < kept.stream.floor

    def _owes(self, held: dict[Stream, int]) -> bool:
        """What can never land, because it waits for something that nobody has, does not count."""
        own = self._streams.by_origin.get(self._epoch.config.name, ())
        lanes = (each for each in own if each.name.lane == CARRY and each.epoch is self._epoch)
        return (
            bool(self._on_the_way)
            or any(instance.broadcast for each in lanes for instance in each.instances.values())
            or any(held[stream] < stream.delivered for stream in self._unheld)
            or any(
                kept.slot < kept.stream.delivered
                if kept.why == _DISPUTED
                else kept.why == _VOTED
                and kept.stream.delivered < kept.stream.stable
                and not self._order.is_blocked(kept.stream)
                for kept in self._kept.values()
            )
        )

    def _carry(self, held: dict[Stream, int]) -> None:
        """Only what can land, in the order in which it was delivered here, so that the lane never waits."""
        for stream in self._unheld:
            if held[stream] < stream.floor and (last := self._streams.last(stream)) is not None:
                for peer in self._epoch.present():  # they can only skip
                    if peer.taken(stream.id) < stream.floor:
                        peer.say(last)
        stopped: set[bytes] = set()
        tails = (
            takewhile(lambda item: item[1] not in stopped, self._tail(stream, held[stream]))
            for stream in self._unheld
        )
        for _, stream_id, slot, raw in heapq.merge(*tails):
            stream = self._streams.by_id[stream_id]
            if self._follows_uncarried(stream, read_value(raw), held):
                stopped.add(stream_id)
            elif self._send(self._parcel(stream, slot, raw).packed(), None):
                self._carried[stream] = slot + 1
            else:
                return
        for key, kept in sorted(self._kept.items()):
            stream, slot = kept.stream, kept.slot
            if kept.why == _ANSWERED or key in self._on_the_way.values():
                continue
            count = held[stream] if stream in self._unheld else stream.taken
            if slot > max(count, self._carried.get(stream, 0)) or min(count, slot) > stream.delivered:
                continue
            packed = (self._store.get(key) or b"")[1:]
            parcel = unpack(packed, self._epoch.number)[0]
            if slot >= stream.delivered and self._order.awaits(stream, slot, parcel.value):
                continue
            if not parcel.rival and self._follows_uncarried(stream, parcel.value, held):
                continue
            if not self._send(packed, key):
                return
            if slot >= stream.taken:
                self._carried[stream] = max(self._carried.get(stream, 0), slot + 1)

    def _follows_uncarried(self, stream: Stream, value: Value, held: dict[Stream, int]) -> bool:
        """Whether it would wait for what must be carried too, and cannot be until the peers have skipped."""
        named = ((self._streams.by_id.get(each), count) for each, count in value.after)
        return any(
            max(held[earlier], self._carried.get(earlier, 0)) < min(count, earlier.delivered)
            for earlier, count in named
            if earlier is not None and earlier is not stream and earlier in self._unheld
            if earlier.flow == stream.flow and earlier.name.epoch <= stream.name.epoch
        )

    def _tail(self, stream: Stream, held: int) -> Iterator[tuple[float, bytes, int, bytes]]:
        first = max(held, self._carried.get(stream, 0))
        for slot in range(first, stream.taken) if stream.floor <= first and held <= stream.delivered else ():
            raw = self._streams.value(stream, slot)
            if slot < stream.delivered:
                yield self._streams.position(stream, slot), stream.id, slot, raw
            elif stream.name.lane == CARRY or self._order.awaits(stream, slot, read_value(raw)):
                return
            else:
                yield math.inf, stream.id, slot, raw

    def _send(self, packed: bytes, key: bytes | None) -> bool:
        """Returns whether there was room."""
        if len(self._on_the_way) >= PAGE or len(packed) > MAX_PARCEL or not self._origin.has_room(CARRY):
            return False
        self._on_the_way[self._origin.carry(packed)] = key
        return True

    def _parcel(self, stream: Stream, slot: int, raw: bytes) -> Parcel:
        value = read_value(raw)
        return Parcel(stream.id, slot, raw, value, read_payload(self._store, stream.id, slot, value))

    def _keep(self, parcel: Parcel, why: bytes) -> None:
        key = _key(parcel)
        if key not in self._kept or (self._kept[key].why, why) == (_VOTED, _DISPUTED):
            self._kept[key] = _Kept(self._streams.by_id[parcel.stream], parcel.slot, why)
            self._store.put(key, why + parcel.packed())

    def _discard(self, key: bytes) -> None:
        del self._kept[key]
        self._store.put(key, None)

    # Landing.

    def land(self) -> None:
        order = self._order
        while order.parcels:
            lane = next(iter(order.parcels))
            while (
                order.delivering and lane.delivered < min(lane.taken, lane.stable) and self._land_next(lane)
            ):
                order.parcels |= dict.fromkeys(self._waiting)
            del order.parcels[lane]

    def _land_next(self, lane: Stream) -> bool:
        slot, waiting = lane.delivered, self._waiting.pop(lane, None)
        self._order.advance_decided()
        may_land = partial(self._may_land, lane.name.origin)
        if waiting is not None and waiting[0] == slot and not all(map(may_land, waiting[1])):
            self._waiting[lane] = waiting
            return False
        layers = unpack(self._parcel(lane, slot, self._streams.value(lane, slot)).payload, lane.name.epoch)
        if not all(map(may_land, layers)):
            self._waiting[lane] = slot, [each._replace(payload=b"") for each in layers]
            return False
        fits = [self._place(lane, parcel) for parcel in reversed(layers)]
        self._order.deliver_next(lane, None if fits[0] else (flow_of(layers[-1].stream), layers[-1].value))
        self._count_landed()
        outer, carrier = layers[0], lane.name.origin
        is_answer = (outer.rival or outer.doubled) and StreamName.read(outer.stream).origin != carrier
        if lane.epoch is not None and not is_answer:
            lane.epoch.brought[carrier] += 1
        return True

    def _count_landed(self) -> None:
        for epoch in self._epochs.open:
            epoch.landed = sum(lane.delivered for lane in self._lanes if lane.epoch is epoch)

    def _may_land(self, carrier: str, parcel: Parcel) -> bool:
        """A value that lands is delivered at once, so that none can hold up the parcels behind it."""
        if StreamName.read(parcel.stream).epoch >= self._epochs.seals.open_from:
            return False
        if (stream := self._streams.open_on_word(carrier, parcel.stream, self._checked_at)) is None:
            return False
        if stream.delivered != parcel.slot:
            return stream.delivered > parcel.slot
        if stream.taken == parcel.slot < stream.overtaken:
            return False  # the slot's own value must be fetched, or be reported as missed
        # Only the parcel's own proof of a dispute counts, since the others may have nothing in the slot.
        order, value = self._order, parcel.value
        return bool(parcel.rival) or not (
            order.awaits(stream, parcel.slot, value) or order.by_time.holds_parcel(stream, value)
        )

    def _place(self, lane: Stream, parcel: Parcel) -> bool:
        """Returns False if its slot holds another value, or may have."""
        stream, slot = self._streams.by_id[parcel.stream], parcel.slot
        if stream.taken == slot:
            instance = stream.instance(slot)
            instance.decided = instance.candidate(parcel.raw)
            self._payloads.hold(stream, slot, instance.decided, parcel.payload, stream.name.origin)
            self._order.advance(stream)
            self._marks.note_unsure({stream.id: range(slot, slot + 1)})
        is_marked = _key(parcel) in self._marks
        if (there := self._digest(stream, slot)) is not None:
            fits = there == digest(parcel.raw)
        else:  # if it was skipped, it has been counted as missed, unless the slot had two
            fits = not (parcel.rival or summaries.is_folded(self._store, stream, slot))
        may_lack_first = there is None or self._marks.is_unsure(stream.id, slot)
        if parcel.doubled and fits and may_lack_first and not is_marked:
            self._order.miss_doubled(lane)
        if is_counted := parcel.doubled or (parcel.rival and there is None):  # the latter is delivered
            self._marks.add(_key(parcel))
        is_known = is_counted or is_marked
        has_landed = stream.name.lane != CARRY or stream.delivered > slot
        if not fits and has_landed and slot >= stream.floor:
            self._answer(self._parcel(stream, slot, self._streams.value(stream, slot)), parcel)
        elif not fits and stream.name.lane != CARRY and not is_known:
            self._keep(parcel._replace(doubled=True), _DISPUTED)  # for those that lack its first value
        if stream.delivered == slot:
            self._order.deliver_next(stream, None)
        return fits

    def _answer(self, own: Parcel, other: Parcel) -> None:
        """A member that has skipped the slot has counted one value, so it needs proof of all the others."""
        if _key(own) in self._kept and not other.rival:
            self._keep(other._replace(rival=own.raw, doubled=False), _DISPUTED)
        self._keep(own._replace(rival=other.raw), _DISPUTED)

    def _digest(self, stream: Stream, slot: int) -> bytes | None:
        """Of the value in the slot, if it is known."""
        if slot < stream.floor:
            return next(iter(self._streams.digests(stream, slot, slot + 1)), None)
        return digest(self._streams.value(stream, slot)) if slot < stream.taken else None
