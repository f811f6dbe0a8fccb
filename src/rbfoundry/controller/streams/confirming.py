"""Rule 7: an own batch is confirmed once its stream is ranked, and a lasting set has it."""

import math
from collections import deque
from typing import NamedTuple

import msgspec

from rbfoundry.controller.events import NotConfirmed
from rbfoundry.controller.streams import rows
from rbfoundry.controller.streams.batches import Batch, line_id
from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.history import History
from rbfoundry.controller.streams.peers import Peer
from rbfoundry.controller.streams.rows import OwnBatch
from rbfoundry.controller.streams.state import Row, StreamState
from rbfoundry.controller.streams.wire import NOWHERE, pack
from rbfoundry.core.errors import InputError

OUTRANKED = "another folder has run under this member's name, and what that has sent may outrank it"
CLOSED = "its epoch was closed before enough members had it"
STOLEN = "someone else has signed with its key, and may have taken its place"
OUTRUN = "its origin has since sent more than the history that members must keep"


class _Pending(NamedTuple):
    digest: bytes
    lines: int
    since: float


class Confirming:
    def __init__(self, context: Context, history: History) -> None:
        self._context = context
        self.pending: dict[Row, deque[_Pending]] = {}  # from each row's slot `judged` on
        self.is_attested = False
        self.early: StreamState | None = None  # the running stream, until the process has its past
        for stream in context.streams.values():
            for row in stream.rows:
                for slot in range(row.at.judged, row.at.signed):
                    digest, header, _ = history.held(row, slot)
                    self.pending.setdefault(row, deque()).append(_Pending(digest, header.lines, context.now))

    @property
    def unconfirmed(self) -> int:
        return sum(each.lines for pending in self.pending.values() for each in pending)

    @property
    def oldest(self) -> float:
        return min((pending[0].since for pending in self.pending.values()), default=math.inf)

    def expect(self, row: Row, batch: Batch) -> None:
        pending = _Pending(batch.digest, batch.header.lines, self._context.now)
        self.pending.setdefault(row, deque()).append(pending)
        self._save(row, batch.header.slot, pending)

    def _save(self, row: Row, slot: int, pending: _Pending, failure: str = "") -> None:
        own = OwnBatch(row.stream.id, row.urgent, slot, pending.lines, failure)
        self._context.store.put(rows.OWN + pending.digest, pack(own))

    def rank(self, stream: StreamState) -> None:
        context = self._context
        if stream.ranked or stream is self.early or stream.order < context.folder.rival:
            return
        if self.is_attested or not context.lacks_strong_set(self.abreast(stream)):
            stream.ranked = context.must_review = True
            context.save_stream(stream)
            for row in stream.rows:
                context.mark_dirty(row)

    def abreast(self, stream: StreamState) -> list[Peer]:
        """The listers that are in this member's epoch."""
        context = self._context
        return [
            peer
            for peer in context.listers(stream)
            if peer is context.me or (peer.standing and peer.standing.entered == context.entered.number)
        ]

    def holders(self, row: Row) -> list[Peer]:
        """Of the row's first batch that has no verdict."""
        context, slot = self._context, row.at.judged
        counts, marks, place = context.backed(row), context.marks(row.lane), row.place(slot)
        return [
            peer
            for peer in self.abreast(row.stream)
            if counts.get(peer, 0) > slot and marks.get(peer, NOWHERE) <= place
            if peer is context.me or self.is_attested or (peer.standing and peer.standing.is_admitted)
        ]

    def unheard(self, row: Row) -> list[str]:
        """Whom that batch waits for after a change, since they may know of a second copy's higher stream.

        A lasting set of each earlier open epoch must pass it. A closing has handed any such stream on to a
        lasting set of the first open epoch, so a strong set of that one must show the closing.
        """
        context, closed = self._context, self._context.folder.closed
        if self.is_attested or row.stream.epoch == context.entered.number:
            return []
        if row.stream.epoch < closed:
            peers = (peer for peer in context.answered() if peer.standing and peer.standing.closed >= closed)
            told, heir = [context.me, *peers], context.epochs[closed]
            if not heir.is_strong(heir.mask(told) | heir.vacant):
                return heir.names_but(told)
        past = [peer for peer, count in context.counts(row).items() if count > row.at.judged]
        for number in range(max(row.stream.epoch, closed), context.entered.number):
            if not (epoch := context.epochs[number]).is_lasting(epoch.mask(past) | epoch.vacant):
                return epoch.names_but(past)
        return []

    def advance(self, row: Row) -> None:
        context, at, stream, now = self._context, row.at, row.stream, self._context.entered
        self.rank(stream)
        pending = self.pending[row]
        while pending:
            failure = self._failure(row)
            # Among liars a count may be for a thief's batch, which the origin sees when it vouches.
            is_its_own = at.judged < at.count or not context.epochs[stream.epoch].has_liars
            is_saved = stream.ranked and is_its_own and now.is_lasting(now.mask(self.holders(row)))
            if not (failure or (is_saved and not self.unheard(row))):
                return
            batch = pending.popleft()
            ids = [line_id(batch.digest, index) for index in range(batch.lines)]
            if failure:
                self._save(row, at.judged, batch, failure)
                context.alarm_once(str(NotConfirmed.because(failure)))
                context.effects.unconfirmed += [(id, failure) for id in ids]
            else:
                context.effects.confirmed += ids
                at.confirmed = at.judged + 1
            at.judged += 1
            context.save_row(row)
        del self.pending[row]

    def _failure(self, row: Row) -> str:
        folder = self._context.folder
        if row.stream.order < folder.rival:
            return OUTRANKED
        is_told_nothing = row.stream.epoch < folder.closed and not self._context.me.is_seated
        if row.stream.epoch < folder.forgotten or is_told_nothing:
            return CLOSED if row.stream.epoch < folder.closed else STOLEN
        return OUTRUN if row.place(row.at.judged) < row.lane.mark else ""

    # The program's questions.

    def _find(self, id: str) -> tuple[Row, int]:
        try:
            digest, index = bytes.fromhex(id[:-3]), int(id[-3:], 16)
        except ValueError:
            digest, index = b"", 0
        if line_id(digest, index) == id and (data := self._context.store.get(rows.OWN + digest)):
            own = msgspec.msgpack.decode(data, type=OwnBatch)
            if own.failure:
                raise NotConfirmed.because(own.failure)
            if 0 <= index < own.lines:
                return self._context.streams[own.stream].rows[own.urgent], own.slot
        raise InputError(f"the id is {id[:80]!r}: expected one of this folder's that is still in its history")

    def is_confirmed(self, id: str) -> bool:
        row, slot = self._find(id)
        return slot < row.at.judged

    def ask(self, id: str) -> None:
        row, slot = self._find(id)
        if row.at.judged <= slot:
            self._context.ask(row, slot + 1)
