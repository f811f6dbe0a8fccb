"""Rule 9: after a forced closing, the members that are left hand on what they have, however few they are.

Such a *survivor* may be Byzantine, so its word is bounded twice. It counts only for the slots that it claimed
when this folder first heard from it after the closing, so that no stolen key can add to a closed epoch later.
And it only makes a member *pledge* the slot to that batch. Members vouch once a quorum has pledged the same
one, so none differ. Until then only the digest is on disk, so a claim buys no room in the history.

A later batch waits for its predecessor while that is being handed on. One that nobody hands on is missed.
"""

import msgspec

from rbfoundry.controller.streams import rows
from rbfoundry.controller.streams.batches import version
from rbfoundry.controller.streams.bodies.pulling import Pulling
from rbfoundry.controller.streams.bodies.skipping import SLOWEST_PEER
from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.history import Cache, History
from rbfoundry.controller.streams.listing import Listing
from rbfoundry.controller.streams.peers import Peer
from rbfoundry.controller.streams.reading.log import Log
from rbfoundry.controller.streams.state import Lane, Row
from rbfoundry.controller.streams.wire import MAX_BODY_BYTES, MAX_COUNT, MAX_LINES, Order, Place, pack

_MOST_DUES = 8  # streams of one lane, since a Byzantine origin can name any
_LONGEST_PAUSE = 2 * MAX_BODY_BYTES / SLOWEST_PEER  # seconds for one body, and another that is ahead of it
_Claims = dict[bytes, int]  # counts, by the row's key
_Dues = list[tuple[Place, int]]  # each with the slot up to which it has been reported


class Salvaging:
    def __init__(
        self, context: Context, history: History, cache: Cache, listing: Listing, pulling: Pulling, log: Log
    ) -> None:
        self._context, self._history, self._listing = context, history, listing
        self._cache, self._pulling, self._log = cache, pulling, log
        self._heard: set[tuple[int, str]] = set()  # the forcing certificate, and a survivor
        self._dues: dict[Lane, _Dues] = {}
        self._given_up_at: dict[tuple[Lane, Order], float] = {}  # unless somebody hands it on by then
        self._largest: dict[bytes, int] = {}  # body that it has pledged, by row
        self._moved: dict[Lane, tuple[tuple[int, int], float]] = {}  # its closed epochs' progress, and when
        for key, data in context.store.scan(rows.CLAIMS):
            self._note(int.from_bytes(key[:4]), key[4:].decode(), msgspec.msgpack.decode(data, type=_Claims))
        for key, data in context.store.scan(rows.PLEDGES):
            context.pledges[key] = msgspec.msgpack.decode(data, type=dict[int, bytes])
        for key, data in context.store.scan(rows.DUES):
            self._dues[context.lanes[key[1:].decode()][key[0]]] = msgspec.msgpack.decode(data, type=_Dues)

    def advance(self) -> None:
        context = self._context
        for peer in context.survivors if context.may_doubt_survivors else ():
            if (context.forced, peer.name) not in self._heard and self._has_spoken(peer):
                self._take_claims(peer)
        for lane, dues in self._dues.items():
            for at, (place, reported) in enumerate(dues):
                if reported < place.slot and self._is_lost(lane, place, reported):
                    dues[at] = place, place.slot
                    self._save(lane)

    # The survivors' claims.

    def _has_spoken(self, peer: Peer) -> bool:
        standing = peer.standing
        return bool(peer.link and peer.answered and standing and standing.closed >= self._context.forced)

    def _take_claims(self, peer: Peer) -> None:
        context = self._context
        streams = [stream for stream in context.streams.values() if stream.epoch < context.forced]
        ahead = [row for stream in streams for row in stream.rows if row.count_of(peer) > row.at.count]
        claims = {row.key: row.count_of(peer) for row in ahead}
        context.store.put(rows.CLAIMS + context.forced.to_bytes(4) + peer.name.encode(), pack(claims))
        self._note(context.forced, peer.name, claims)
        for row in ahead:
            self._listing.consider(row.stream)
            context.recount(row)

    def _note(self, forced: int, name: str, claims: _Claims) -> None:
        self._heard.add((forced, name))
        for key, count in claims.items():
            self._context.claims.setdefault(key, {})[name] = count

    def pledge(self, row: Row) -> None:
        """A member pledges one batch for each slot, so no two quorums pledge different ones."""
        context, pledges = self._context, dict[int, bytes]()
        while digest := self._choose(row, slot := row.at.count + len(pledges)):
            pledges[slot] = digest
            if batch := self._cache.at(row, slot).get(digest):
                self._largest[row.key] = max(self._largest.get(row.key, 0), batch.header.size)
        if pledges != context.pledges.get(row.key, {}):
            context.pledges[row.key] = pledges
            context.store.put(rows.PLEDGES + row.key, pack(pledges) if pledges else None)

    def _choose(self, row: Row, slot: int) -> bytes:
        held = self._history.held(row, slot).digest if slot < row.at.held else b""
        return self._context.pledged(row, slot) or held or self._pulling.claimed(row, slot)

    def _time_to_pledge(self, row: Row | None) -> float:
        """What slow peers need to fetch the bodies that it has pledged. A restart forgets the sizes."""
        context = self._context
        if not (row and context.pledged(row, row.at.count) and context.salvageable(row) > row.at.count):
            return 0
        sizes = (
            self._largest.get(key, MAX_BODY_BYTES) for key, pledges in context.pledges.items() if pledges
        )
        return min(sum(sizes) / SLOWEST_PEER, _LONGEST_PAUSE)

    # What a later batch waits for.

    def awaits(self, row: Row, place: Place, passed: int) -> bool:
        """Whether the row's next batch waits for this place, in an epoch that force has closed.

        A correct member that has vouched for the batch claims the place too, so any one claim is heeded.
        It may be a lie, so the wait ends once the lane's closed epochs have stood still for too long.
        """
        context, lane = self._context, row.lane
        counts = context.counts(lower) if (lower := context.row(place.order.id, row.urgent)) else {}
        if not any(count > passed and peer.is_seated and not peer.liar for peer, count in counts.items()):
            return False
        closed = [each for each in lane.rows.values() if each.stream.epoch < context.forced]
        progress = context.forced, sum(each.at.count + each.at.done for each in closed)
        if lane not in self._moved or self._moved[lane][0] != progress or not context.hears_a_quorum():
            self._moved[lane] = progress, context.now
        earlier = [each for each in closed if each.stream.order <= place.order]
        pause = 2 * context.limits.silence_seconds + max(map(self._pause, earlier), default=0)
        if context.now >= self._moved[lane][1] + pause and not any(map(self._pulling.is_assured, earlier)):
            return False
        context.mark_dirty_at(row, context.now + context.timing.retry)
        return True

    def _pause(self, row: Row) -> float:
        return _LONGEST_PAUSE if self._is_arriving(row) else self._time_to_pledge(row)

    # What is lost.

    def expect(self, lane: Lane, place: Place) -> None:
        """A batch has been delivered that follows this place, in an epoch that force has closed."""
        dues = {each.order: (each, reported) for each, reported in self._dues.get(lane, ())}
        before, reported = dues.get(place.order, (place, 0))
        dues[place.order] = max(before, place), reported
        for order in sorted(dues)[:-_MOST_DUES]:
            del dues[order]
            self._given_up_at.pop((lane, order), None)
        self._dues[lane] = sorted(dues.values())
        self._save(lane)
        self._context.wake(self._context.now)

    def _is_lost(self, lane: Lane, place: Place, reported: int) -> bool:
        """Returns whether the slots below the place are settled, by a delivery or by a report."""
        context, row, key = self._context, lane.rows.get(place.order), (lane, place.order)
        done = max(row.at.done if row else 0, reported)
        if done < place.slot:
            if (row and self._is_coming(row)) or not context.hears_a_quorum():
                self._given_up_at.pop(key, None)
                return False
            due = self._given_up_at.setdefault(key, context.now + 2 * context.limits.silence_seconds)
            due += self._time_to_pledge(row)
            if context.now < due:
                context.wake(due)
                return False
            first = version(place.order, row.at.counter if row else 0)
            span = first, version(place.order, MAX_COUNT, urgent=True)
            is_loss = place.order.epoch >= context.folder.since
            self._log.add_missed(lane.name, min(place.slot - done, MAX_LINES), *span, is_loss=is_loss)
        self._given_up_at.pop(key, None)
        return True

    def _is_coming(self, row: Row) -> bool:
        return row.at.done < max(row.at.count, row.ahead) or self._is_arriving(row)

    def _is_arriving(self, row: Row) -> bool:
        """A survivor's bare claim is no reason to wait, unless the closed epochs' batches are arriving."""
        at, claims = row.at, self._context.claimants(row)
        is_kept = any(count > at.count and count > row.said[peer].low for peer, count in claims.items())
        return is_kept and self._pulling.skipping.is_salvaging

    def _save(self, lane: Lane) -> None:
        key = rows.DUES + bytes([lane.urgent]) + lane.name.encode()
        self._context.store.put(key, pack(self._dues[lane]))
