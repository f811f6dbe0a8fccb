"""The origin's part of rule 4: each of its batches becomes stable, and is then confirmed or given up.

The window waits only for the first. `confirmed` also takes a settled run, and the receipts of a lasting set.
"""

import math
from collections import OrderedDict
from itertools import takewhile
from typing import NamedTuple

import msgspec

from rbfoundry.controller.events import NotConfirmed
from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.batches import line_id
from rbfoundry.controller.machine.branches import Branches
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.lane import Lane, Record
from rbfoundry.controller.machine.settling import Settling
from rbfoundry.controller.machine.wire import (
    NOWHERE,
    ForkedReceipt,
    Place,
    Receipt,
    Ref,
    pack,
)
from rbfoundry.core.errors import InputError

ENDED = "the member stopped before enough peers had told it its past"
OUTRANKED = "the member had lost its folder, and what that had sent may outrank it or take its place"
UNKNOWN = "only the lost folder knew whether it was confirmed"
CLOSED = "its epoch has been closed"
GONE = "too few members got it while the history lasted"
REMOVED = "the member has been removed"

_CANNOT_KNOW = f"members may have this broadcast, but {UNKNOWN}"
_WINDOWS = 32  # how many windows of stable batches may wait in each lane, since each takes memory


class _Batch(NamedTuple):
    lines: int
    weight: int
    run: int = 0
    early: bool = False  # it was signed before its run was informed, and has not been judged since
    failed: bool = False


class Window:
    """One lane's batches that have no verdict yet, or are not stable."""

    def __init__(self, lane: Lane) -> None:
        self.lane = lane
        self.unstable: dict[Ref, _Batch] = {}
        self.lines = self.weight = 0  # of those that are in open epochs
        self.stable: dict[int, OrderedDict[Ref, _Batch]] = {}  # by run, since each run signs one chain
        self.unconfirmed = 0  # lines
        self.since = math.inf  # when one last got its verdict, or the first was signed

    def awaits(self, ref: Ref | None) -> bool:
        """Whether the batch is not stable, and has not been given up."""
        return ref in self.unstable and not self.unstable[ref].failed


class Confirming:
    def __init__(self, context: Context, chains: Chains, settling: Settling) -> None:
        self._context, self._chains, self._settling = context, chains, settling
        self.windows = Window(context.own_lane(False)), Window(context.own_lane(True))
        self._judged: object = None
        self._closed = 0  # a batch from before this certificate has had its chance to become stable
        self._branches = Branches(chains, settling)
        self._asked: set[Ref] = set()  # a lost folder's batches that a program has asked about
        self._alarmed: set[str] = set()  # the reasons, since it last confirmed anything
        for window in self.windows:
            for table in rows.UNCONFIRMED, rows.STABLE:
                for key, data in context.store.scan(rows.lane_key(table, window.lane.id)):
                    batch = msgspec.msgpack.decode(data, type=_Batch)
                    self._add(window, rows.read_ref(key), batch, stable=table == rows.STABLE)

    @property
    def unconfirmed(self) -> int:
        return sum(window.unconfirmed for window in self.windows)

    @property
    def waiting_since(self) -> float:
        return min(window.since for window in self.windows)

    def awaited(self) -> set[bytes]:
        """The keys of the peers that lack a stable batch, if those that have it could all fail."""
        keys = set()
        for window in self.windows:
            for batches in window.stable.values():
                epoch, holders = self._context.running, self._holders(window.lane, next(iter(batches)))
                if not epoch.quorums.is_lasting(holders):
                    keys |= {peer.key for peer in epoch.peers if not holders & peer.bit}
        return keys

    # The lists.

    def expect(self, lane: Lane, ref: Ref, record: Record, stable: bool = False) -> None:
        """A batch that this run has signed, or has adopted from a lost folder."""
        window, header = self.windows[lane.urgent], record.header
        if not self._is_listed(window, ref, header.run):
            early = bool(header.run) and not header.informed
            batch = _Batch(
                record.count,
                record.weight,
                header.run,
                early,
                self._has_failed(ref),
            )
            self._add(window, ref, batch, stable)
            self._save(window, ref, batch)
            self._judge(window, ref, batch)

    def _is_listed(self, window: Window, ref: Ref, run: int) -> bool:
        return ref in window.unstable or ref in window.stable.get(run, ())

    def _add(self, window: Window, ref: Ref, batch: _Batch, stable: bool) -> None:
        (window.stable.setdefault(batch.run, OrderedDict()) if stable else window.unstable)[ref] = batch
        self._count(window, ref, batch, 1)

    def _save(self, window: Window, ref: Ref, batch: _Batch | None) -> None:
        table = rows.UNCONFIRMED if ref in window.unstable else rows.STABLE
        self._context.store.put(rows.ref_key(table, window.lane.id, ref), pack(batch) if batch else None)

    def _remove(self, window: Window, ref: Ref, batch: _Batch) -> None:
        self._save(window, ref, None)
        self._count(window, ref, batch, -1)
        if window.unstable.pop(ref, None) is None:
            del window.stable[batch.run][ref]
            if not window.stable[batch.run]:
                del window.stable[batch.run]

    def _count(self, window: Window, ref: Ref, batch: _Batch, sign: int) -> None:
        context = self._context
        closed = context.epoch.certificate.closed_before if context.epoch else 0
        if ref in window.unstable and ref.certificate >= closed:
            window.lines += sign * batch.lines
            window.weight += sign * batch.weight
        if not batch.failed:
            window.unconfirmed += sign * batch.lines
            since = min(window.since, context.now) if sign > 0 else context.now
            window.since = since if window.unconfirmed else math.inf

    def count_closed(self) -> None:
        """Batches of a closed epoch go only with a later one, so they must leave room for it."""
        closed = self._context.running.certificate.closed_before
        for window in self.windows:
            batches = [batch for ref, batch in window.unstable.items() if ref.certificate >= closed]
            window.lines = sum(each.lines for each in batches)
            window.weight = sum(each.weight for each in batches)

    def on_stable(self, lane: Lane, stable: Ref) -> None:
        """It has been delivered or skipped."""
        if not lane.own:
            return
        window, closed = self.windows[lane.urgent], self._context.running.certificate.closed_before
        rest = {ref: batch for ref, batch in window.unstable.items() if ref <= stable}
        done = self._chains.remove_ancestors(lane, stable, rest)
        lost = [(ref, batch) for ref, batch in rest.items() if ref.certificate < closed and lane.is_old(ref)]
        for ref, batch in done + lost:
            since = window.since
            self._remove(window, ref, batch)
            if not batch.failed:
                window.since = since
                self._add(window, ref, batch, stable=True)
                self._save(window, ref, batch)
                if not self._chains.has_delivered(lane, ref):
                    self._fail(window, ref, batch, OUTRANKED)

    # Verdicts.

    def advance(self) -> None:
        settling = self._settling
        if (
            self._closed < (closed := self._context.running.certificate.closed_before)
            and self._is_handed_over()
        ):
            self._closed = closed
        if self._judged != (
            judged := (settling.informed, settling.outranked, *settling.floors, self._closed)
        ):
            self._judged = judged
            for each in self._open():
                self._judge(*each)
        for window in self.windows:
            for batches in list(window.stable.values()):
                while batches and self._conclude(window, *next(iter(batches.items()))):
                    pass
                if batches:
                    self._conclude_past_skips(window, batches)

    def _conclude_past_skips(self, window: Window, batches: OrderedDict[Ref, _Batch]) -> None:
        """A batch that a member has skipped may wait for an absent one, which those after it do not need."""
        first = next(iter(batches)).place
        skips = {each.skipped for _, each in self._receipts(window.lane) if each.skipped >= first}
        for skipped in sorted(skips):
            for ref in _after(skipped, batches):
                if not self._conclude(window, ref, batches[ref]):
                    break

    def before_joining(self, lane: Lane) -> None:
        """The heads will then no longer show which branch a later run had left."""
        for window, ref, batch in self._open():
            if window.lane is lane and (reason := self._left_behind(lane, ref, batch.run)):
                self._fail(window, ref, batch, reason)

    def give_up_all(self) -> None:
        for each in self._open():
            self._fail(*each, REMOVED)

    def _open(self) -> list[tuple[Window, Ref, _Batch]]:
        return [
            (window, ref, batch)
            for window in self.windows
            for batches in [*window.stable.values(), window.unstable]
            for ref, batch in batches.items()
            if not batch.failed
        ]

    def _is_handed_over(self) -> bool:
        return self._context.is_handed_over() and not any(window.lane.tasks for window in self.windows)

    def _judge(self, window: Window, ref: Ref, batch: _Batch) -> None:
        """Give the batch up if its version or its place may be wrong."""
        settling = self._settling
        is_mine = self._branches.is_mine(window.lane, ref, batch.run)
        is_passed = batch.early and ref.place <= settling.floors[window.lane.urgent]
        if batch.failed:
            return
        if ref.certificate < self._closed and ref in window.unstable:
            self._fail(window, ref, batch, CLOSED)
        elif batch.early and not is_mine:
            record = self._chains.record(window.lane, ref)
            if settling.is_sound(window.lane, batch.run):
                self._clear(window, ref, batch)
            elif record is None or record.signed_here:
                self._fail(window, ref, batch, ENDED)
            elif settling.informed:
                self._fail(window, ref, batch, UNKNOWN)
        elif is_passed or (is_mine and batch.run <= settling.outranked):
            self._branches.astray.add((window.lane, batch.run))
            self._fail(window, ref, batch, OUTRANKED)
        elif batch.early and settling.informed:
            if (window.lane, batch.run) not in self._branches.astray:
                settling.call_sound(window.lane, batch.run)
            self._clear(window, ref, batch)

    def _clear(self, window: Window, ref: Ref, batch: _Batch) -> None:
        batch = batch._replace(early=False)
        (window.unstable if ref in window.unstable else window.stable[batch.run])[ref] = batch
        self._save(window, ref, batch)

    def _conclude(self, window: Window, ref: Ref, batch: _Batch) -> bool:
        """Returns whether the stable batch has got its verdict."""
        context, lane = self._context, window.lane
        if reason := self._left_behind(lane, ref, batch.run):
            self._fail(window, ref, batch, reason)
            return True
        if self._lasts(lane, ref):
            self._remove(window, ref, batch)
            self._alarmed.clear()
            self._asked.discard(ref)
            context.effects.confirmed += [line_id(ref, index) for index in range(batch.lines)]
            return True
        quorums = context.running.quorums
        skipped = sum(bit for bit, receipt in self._receipts(lane) if self._has_skipped(lane, receipt, ref))
        if (
            (self._chains.record(lane, ref) is None and not self._has_receipts_coming(batch, skipped))
            or not quorums.is_lasting(quorums.everyone & ~skipped)
            or sum(map(len, window.stable.values())) > _WINDOWS * context.limits.window
        ):
            self._fail(window, ref, batch, CLOSED if self._is_closed(ref) else GONE)
            return True
        return False

    def _has_receipts_coming(self, batch: _Batch, skipped: int) -> bool:
        """Once a member has skipped the batch, it may take a liar's."""
        epoch = self._context.running
        if skipped and epoch.quorums.has_liars:
            return False
        present = epoch.bit | sum(link.peer.bit for link in self._context.links) & ~skipped
        return self._settling.is_mine(batch.run) and epoch.quorums.is_lasting(present)

    def _left_behind(self, lane: Lane, ref: Ref, run: int) -> str | None:
        """The reason if a later run has gone on without an earlier one's batch, so nothing orders the two."""
        chains, state, branches = self._chains, lane.state, self._branches
        if branches.is_mine(lane, ref, run) or (record := chains.record(lane, ref)) is None:
            return None
        if ref.place < state.joined and ref in self._asked:
            return UNKNOWN if branches.joined_rivals(lane, ref, record.header) else None
        if not any(chains.descends(lane, head, ref) for head, _ in chains.heads(lane)):
            return None if state.last and chains.descends(lane, state.last, ref) else OUTRANKED
        rivals = branches.rivals(lane, ref, record.header)
        if any(branches.is_sound(lane, each) for each in rivals):
            return OUTRANKED
        return UNKNOWN if rivals else None

    def _is_closed(self, ref: Ref) -> bool:
        return ref.certificate < self._context.chain.latest.closed_before

    def _lasts(self, lane: Lane, ref: Ref) -> bool:
        return self._settling.is_settled and self._context.running.quorums.is_lasting(
            self._holders(lane, ref)
        )

    def _receipts(self, lane: Lane) -> list[tuple[int, Receipt]]:
        return [(link.peer.bit, its) for link in self._context.links if (its := link.receipts[lane.urgent])]

    def _holders(self, lane: Lane, ref: Ref) -> int:
        receipts = self._receipts(lane)
        covering = {receipt for receipt in {each for _, each in receipts} if self._covers(lane, receipt, ref)}
        return self._context.running.bit | sum(bit for bit, receipt in receipts if receipt in covering)

    def _has_skipped(self, lane: Lane, receipt: Receipt, ref: Ref) -> bool:
        stretches = receipt.stretches if isinstance(receipt, ForkedReceipt) else ()
        return ref.place <= receipt.skipped and not any(
            after < ref.place and self._chains.descends(lane, last, ref) for after, last in stretches
        )

    def _covers(self, lane: Lane, receipt: Receipt, ref: Ref) -> bool:
        chains = self._chains
        if ref.place <= receipt.skipped:
            return not self._has_skipped(lane, receipt, ref)
        if any(top and chains.descends(lane, top, ref) for top in receipt.ends()):
            return True
        if receipt.delivered and receipt.delivered > ref and self._are_one_run(lane, ref, receipt.delivered):
            return True
        if (receipt.delivered or NOWHERE) < lane.state.joined:  # a window has no joined branches
            return False
        if ref.place < lane.state.joined:  # a head that has been joined is one no more
            return not any(chains.descends(lane, head, ref) for head, _ in chains.heads(lane))
        if ref < receipt.old_before or self._is_closed(ref):
            return False
        if not (receipt.held and chains.descends(lane, receipt.held, ref)):
            return False
        held, record = chains.record(lane, receipt.held), chains.record(lane, ref)
        return bool(held and record and held.header.size - record.header.size < self._context.share)

    def _are_one_run(self, lane: Lane, stable: Ref, later: Ref) -> bool:
        """This run's batches form one chain, under all its numbers, even once they have been pruned."""
        window, is_mine = self.windows[lane.urgent], self._settling.is_mine
        waiting = [batches for run, batches in window.stable.items() if is_mine(run)]
        unstable, record = window.unstable.get(later), self._chains.record(lane, later)
        return any(stable in batches for batches in waiting) and bool(
            any(later in batches for batches in waiting)
            or (unstable and is_mine(unstable.run))
            or (record and record.signed_here and is_mine(record.header.run))
        )

    def _fail(self, window: Window, ref: Ref, batch: _Batch, reason: str) -> None:
        """It is still sent, since it has been accepted."""
        context, is_unstable = self._context, ref in window.unstable
        self._remove(window, ref, batch)
        if is_unstable:
            self._add(window, ref, failed := batch._replace(failed=True), stable=False)
            self._save(window, ref, failed)
        if self._chains.record(window.lane, ref):
            context.store.put(rows.OWN + ref.hash, pack(reason))
        context.effects.unconfirmed += [(line_id(ref, index), reason) for index in range(batch.lines)]
        if reason not in self._alarmed:
            self._alarmed.add(reason)
            context.alarm(str(NotConfirmed.because(reason)))

    # Looking up.

    def _own_row(self, hash: bytes) -> tuple[int, Ref] | str | None:
        data = self._context.store.get(rows.OWN + hash)
        return None if data is None else _own_rows.decode(data)

    def _has_failed(self, ref: Ref) -> bool:
        return isinstance(self._own_row(ref.hash), str)

    def find(self, id: str) -> tuple[Lane, Ref, Record]:
        """The batch that has this own broadcast."""
        try:
            row, index = self._own_row(bytes.fromhex(id[:-3])), int(id[-3:], 16)
        except ValueError:
            row, index = None, 0
        if isinstance(row, str):
            raise NotConfirmed.because(row)
        if row is not None:
            lane, ref = self._context.lane(row[0]), row[1]
            record = self._chains.record(lane, ref)
            if record and lane.own and line_id(ref, index) == id and index < record.count:
                return lane, ref, record
        raise InputError(f"the id is {id[:80]!r}: expected one of this member's that is still in its history")

    def is_confirmed(self, lane: Lane, ref: Ref, record: Record, stable: bool) -> bool:
        """What a lost folder had confirmed is not known, so its batch must earn that again."""
        window, header = self.windows[lane.urgent], record.header
        is_sound = self._branches.is_sound(lane, header)
        if self._settling.informed and not (is_sound or record.signed_here):
            raise InputError(_CANNOT_KNOW)
        if self._is_listed(window, ref, header.run):
            return False
        if record.signed_here:
            return True
        if stable and is_sound and self._lasts(lane, ref):
            rivals = self._branches.joined_rivals if ref.place < lane.state.joined else self._branches.rivals
            if rivals(lane, ref, header):
                raise InputError(_CANNOT_KNOW)
            return True
        self._asked.add(ref)
        self.expect(lane, ref, record, stable)
        self.find(line_id(ref, 0))  # which raises if it has just been given up
        return False


def _after(place: Place, batches: OrderedDict[Ref, _Batch]) -> list[Ref]:
    return [*takewhile(lambda ref: ref.place > place, reversed(batches))][::-1]


_own_rows: msgspec.msgpack.Decoder[tuple[int, Ref] | str] = msgspec.msgpack.Decoder(tuple[int, Ref] | str)
