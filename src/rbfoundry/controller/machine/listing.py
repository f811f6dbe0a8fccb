"""The list of the batches of earlier epochs that a member vouches for, and how its peers are told of it.

On entering an epoch a member vouches for its heads. It passes on each new vouch with its header, and delivers
a batch once a quorum vouches for it. The list can be very long, so it stays on disk and is sent in pages.
"""

from collections.abc import Callable

import msgspec

from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.delivery import Deliveries
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.outbox import Frame, Link
from rbfoundry.controller.machine.wire import (
    MAX_HEADERS,
    Covered,
    Handover,
    Header,
    More,
    Ref,
    pack,
)

_NEAR = 32  # the entries below a stable one that are looked at for its ancestors


class _Vouch(msgspec.Struct, array_like=True, gc=False):
    header: Header
    vouchers: int
    settled: bool = False  # stable, and delivered or skipped


_vouches = msgspec.msgpack.Decoder(_Vouch)


class _Writing:
    """What one link has yet to be told."""

    def __init__(self, lanes: list[Lane]) -> None:
        self.pages: dict[Lane, Ref | None] = dict.fromkeys(lanes)  # where each begins
        self.fresh: list[Header] = []
        self.more: dict[int, Ref] = {}
        self.complete = False


class Listing:
    def __init__(
        self, context: Context, chains: Chains, deliveries: Deliveries, confirm: Callable[[Lane, Ref], None]
    ) -> None:
        self._context, self._chains, self._deliveries = context, chains, deliveries
        self._store, self._confirm = context.store, confirm
        self._writing: dict[Link, _Writing] = {}
        self._first: dict[Link, set[tuple[Lane, Ref]]] = {}  # what each named as it connected

    def on_common(self, link: Link) -> None:
        self._writing[link], self._first[link] = _Writing(list(self._context.lanes.values())), set()
        link.wake()

    def on_disconnect(self, link: Link) -> None:
        self._writing.pop(link, None)
        self._first.pop(link, None)
        if link.handed_over and (epoch := self._context.epoch):
            link.peer.handed_over_in = epoch.id

    def _highest(self, lane: Lane) -> list[tuple[Ref, _Vouch]]:
        return self._list(lane, limit=_NEAR)

    def load(self) -> None:
        for lane in self._context.lanes.values():
            for ref, vouch in self._list(lane):
                if not vouch.settled and self._context.running.quorums.is_quorum(vouch.vouchers):
                    self._on_stable(lane, ref, vouch)

    def _key(self, lane: Lane, ref: Ref) -> bytes:
        return rows.lane_key(rows.NAMED, lane.id) + rows.descending(ref)

    def _find(self, lane: Lane, ref: Ref) -> _Vouch | None:
        data = self._store.get(self._key(lane, ref))
        return None if data is None else _vouches.decode(data)

    def _list(self, lane: Lane, start: Ref | None = None, limit: int = -1) -> list[tuple[Ref, _Vouch]]:
        first = rows.descending(start) if start else b""
        found = self._store.scan(rows.lane_key(rows.NAMED, lane.id), first, limit)
        return [(rows.read_descending(key), _vouches.decode(data)) for key, data in found]

    def _count(self, lane: Lane, ref: Ref, vouch: _Vouch, vouchers: int) -> None:
        is_quorum = self._context.running.quorums.is_quorum
        if vouchers & ~vouch.vouchers and not is_quorum(vouch.vouchers):
            vouch.vouchers |= vouchers
            self._store.put(self._key(lane, ref), pack(vouch))
            if is_quorum(vouch.vouchers):
                self._on_stable(lane, ref, vouch)

    def _on_stable(self, lane: Lane, ref: Ref, vouch: _Vouch) -> None:
        """Rule 4."""

        def settle() -> None:
            self._confirm(lane, ref)
            if self._store.get(self._key(lane, ref)) is not None:
                vouch.settled = True
                self._store.put(self._key(lane, ref), pack(vouch))
                self._shorten(lane, ref)

        def is_paced() -> bool:
            """A member that only catches up gets it at once."""
            ahead = sum(link.peer.bit for link, heads in self._first.items() if (lane, ref) in heads)
            return not quorums.is_honest(ahead)

        quorums = self._context.running.quorums
        self._deliveries.deliver(lane, ref, vouch.header, settle, is_paced if quorums.has_liars else None)

    def _shorten(self, lane: Lane, stable: Ref) -> None:
        """In an open epoch, the list needs neither a stable batch's ancestors nor what was skipped."""
        chains = self._chains
        for ref, vouch in self._list(lane, stable, _NEAR):
            if chains.is_head(lane, ref):
                continue
            skipped = vouch.settled and not chains.has_delivered(lane, ref)
            brought = (
                ref != stable and chains.has_delivered(lane, stable) and chains.descends(lane, stable, ref)
            )
            if (skipped or brought) and self._is_past(lane, ref):
                self._store.put(self._key(lane, ref), None)

    def name(self, lane: Lane, ref: Ref, header: Header, vouchers: int = 0) -> None:
        self._context.levels_changed = True
        for link, writing in self._writing.items():
            if len(writing.fresh) < MAX_HEADERS // 2:
                writing.fresh.append(header)
            else:
                writing.more[lane.id] = max(ref, writing.more.get(lane.id, ref))
            link.wake()
        self._count(lane, ref, _Vouch(header, 0), vouchers | self._context.running.bit)

    def _name_last(self, lane: Lane) -> None:
        """From a head beyond a hole, peers may find no way to what this member has delivered before it."""
        ref = lane.state.last
        if ref and ref.epoch < self._context.running.id and not self._is_closed(ref):
            record = self._chains.record(lane, ref)
            if record and not self._find(lane, ref):
                self.name(lane, ref, record.header)

    def is_settled(self, lane: Lane, ref: Ref) -> bool:
        """Whether a head of an earlier epoch is stable in this one, and has been delivered or skipped."""
        vouch = self._find(lane, ref)
        return vouch is not None and vouch.settled

    def is_spreading(self, lane: Lane, ref: Ref) -> bool:
        """Whether this member's vouch is enough for the others to follow, and a quorum has yet to."""
        vouch = None if self._is_closed(ref) else self._find(lane, ref)
        return vouch is not None and not self._context.running.quorums.is_quorum(vouch.vouchers)

    def _is_closed(self, ref: Ref) -> bool:
        return ref.certificate < self._context.running.certificate.closed_before

    def _is_past(self, lane: Lane, ref: Ref) -> bool:
        """Whether one peer's word is enough to vouch for the batch, with nothing left to do about it."""
        return not self._is_closed(ref) and self._chains.has_passed(lane, ref)

    def on_probe(self, link: Link, lane: Lane, ref: Ref) -> None:
        if self._find(lane, ref) or self._is_past(lane, ref):
            link.say(Covered(lane.id, ref))

    def on_more(self, link: Link, more: More) -> None:
        self._writing[link].pages[self._context.lane(more.lane)] = more.ref
        link.wake()

    def is_writing(self, link: Link) -> bool:
        return link in self._writing and not self._writing[link].complete

    def fill(self, link: Link, frame: Frame) -> None:
        writing = self._writing[link]
        page = max(1, min(self._context.limits.heads, MAX_HEADERS) // 2)
        while frame.room > 0 and (writing.pages or writing.fresh or writing.more or not writing.complete):
            headers, writing.fresh = writing.fresh, []
            more, writing.more, answers = list(writing.more.items()), {}, []
            while writing.pages and len(headers) + page <= MAX_HEADERS:
                lane = next(iter(writing.pages))
                start = writing.pages.pop(lane)
                size = min(4 * page, MAX_HEADERS - len(headers)) if start else page
                found = self._list(lane, start, size + 1)
                answers += [lane.id] if start else []
                headers += [vouch.header for _, vouch in found[:size]]
                more += [(lane.id, ref) for ref, _ in found[size:]]
            writing.complete |= not writing.pages
            frame.add(pack(Handover(headers, more, writing.complete, answers)))
