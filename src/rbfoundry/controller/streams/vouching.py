"""Rules 5 and 6: raising a row's count over its next batch, and delivering what is vouched for."""

from rbfoundry.controller.streams.batches import TIP_BYTES, version, weight_of
from rbfoundry.controller.streams.bodies.pulling import Pulling
from rbfoundry.controller.streams.context import Context
from rbfoundry.controller.streams.epochs import LASTING, QUORUM
from rbfoundry.controller.streams.forgetting import Forgetting
from rbfoundry.controller.streams.history import Cache, History, log_place
from rbfoundry.controller.streams.reading.log import Log
from rbfoundry.controller.streams.reading.meetings import Meetings
from rbfoundry.controller.streams.reading.receipts import Receipts
from rbfoundry.controller.streams.rows import Record
from rbfoundry.controller.streams.salvaging import Salvaging
from rbfoundry.controller.streams.state import Lane, Row
from rbfoundry.controller.streams.statuses import Statuses
from rbfoundry.controller.streams.votes.voting import Voting
from rbfoundry.controller.streams.wire import MAX_COUNT, Header, Order, Place


class Vouching:
    def __init__(
        self,
        context: Context,
        history: History,
        cache: Cache,
        log: Log,
        meetings: Meetings,
        receipts: Receipts,
        voting: Voting,
        pulling: Pulling,
        forgetting: Forgetting,
        statuses: Statuses,
        salvaging: Salvaging,
    ) -> None:
        self._context, self._history, self._cache, self._log = context, history, cache, log
        self._voting, self._pulling, self._forgetting, self._statuses = voting, pulling, forgetting, statuses
        self._meetings, self._receipts, self._salvaging = meetings, receipts, salvaging
        self._blocked: dict[tuple[Lane, Order], dict[Row, None]] = {}  # by the row that they wait for

    def advance(self, row: Row) -> None:
        """For a row that is listed, and whose epoch the member has entered."""
        context, at = self._context, row.at
        is_due = self._is_due(row)
        if is_due and not context.epochs[row.stream.epoch].has_liars:
            self._hold(row)
        if is_due and row.key in context.claims:
            self._salvaging.pledge(row)
        self._voting.advance(row)
        if is_due:
            self._vouch(row)
            if (skip_to := self._pulling.advance(row)) > at.count and self._may_skip(row):
                self._skip(row, skip_to)
        if at.done < at.count and self._is_due(row, delivers=True):
            self._deliver(row)

    def _unblock(self, row: Row) -> None:
        if self._blocked:
            self._context.dirty |= self._blocked.pop((row.lane, row.stream.order), {})

    def recount(self, row: Row) -> None:
        """Work out what follows from the peers' counts. It comes before any row of the lane advances."""
        context, at, stream = self._context, row.at, row.stream
        row.stale, counts = False, context.counts(row)
        row.ahead = context.believed(stream.epoch, context.in_reach(counts), at.count)
        if (stable := context.entered.reach(QUORUM, counts, at.stable)) > at.stable:
            at.stable = stable
            context.changed(row)
            if stream.epoch < context.entered.number:
                self._statuses.tell_all()
        row.lane.unfinished.pop(row, None)
        is_behind = any(said.count > at.done for said in row.said.values())
        is_behind = is_behind or (at.count > at.done and context.has_ended(row))
        if is_behind and (safe := context.sure_count(row)) > at.done:
            row.lane.unfinished[row] = safe
        self._voting.recount(row)
        self._unblock(row)

    # Rule 5.

    def _passed(self, lower: Row, delivers: bool) -> int:
        """A removed member may be unable to deliver, and must still vouch, or it would soon stop voting."""
        context = self._context
        return lower.at.done if delivers or context.me in context.entered.bits else lower.at.count

    def _is_due(self, row: Row, delivers: bool = False) -> bool:
        """Whether all that is known to be safe of the lane's lower streams is delivered."""
        if not row.at.count and not self._context.takes_in(row.stream):
            return False
        lower = (
            each.stream.order
            for each, safe in row.lane.unfinished.items()
            if each.stream.order < row.stream.order and self._passed(each, delivers) < safe
        )
        return not self._waits_for(row, max(lower, default=None))

    def _follows(self, row: Row, header: Header, delivers: bool = False) -> bool:
        """Whether all that the batch comes after is delivered, missed, or cut off by force."""
        for order, slot in header.afters:
            lower = row.lane.rows.get(order)
            if (passed := self._passed(lower, delivers) if lower else 0) >= slot:
                continue
            is_forced = self._context.is_forced(order.epoch, row.stream.epoch)
            if not is_forced or self._salvaging.awaits(row, Place(order, slot), passed):
                return not self._waits_for(row, order)
        return True

    def _may_skip(self, row: Row) -> bool:
        """A member that skips slot 0 never learns what it comes after, so it finishes all lower streams."""
        lower = (each for order, each in row.lane.rows.items() if order < row.stream.order)
        behind = (
            each.stream.order for each in lower if self._forgetting.old_slots(each, each.ahead) > each.at.done
        )
        return bool(row.at.count) or not self._waits_for(row, next(behind, None))

    def _waits_for(self, row: Row, lower: Order | None) -> bool:
        if lower:
            self._blocked.setdefault((row.lane, lower), {})[row] = None
        return bool(lower)

    def _may_hold(self, row: Row, header: Header) -> bool:
        return self._follows(row, header) and self._forgetting.has_room(row)

    def _hold(self, row: Row) -> None:
        """Under crash faults a slot has one batch, and a member writes it down before it votes for it."""
        context, at = self._context, row.at
        while row.stream.epoch == context.entered.number and at.held < row.base + context.limits.slots:
            batch = next(iter(self._cache.at(row, at.held).values()), None)
            if batch is None or not self._may_hold(row, batch.header):
                break
            self._history.hold(row, batch)
            self._cache.drop(row, batch.header.slot)

    def _vouch(self, row: Row) -> None:
        context, at, before = self._context, row.at, row.at.count
        pacing, has_liars = self._voting.pacing, context.epochs[row.stream.epoch].has_liars
        while at.count < at.stable + context.limits.slots:
            is_paced = has_liars and self._voting.decision(row, at.count)
            if (is_paced and not pacing.may_vouch(row)) or not (record := self._next(row)):
                break
            if is_paced:
                pacing.charge(row, record.header)
            self._forgetting.on_vouched(row, weight_of(record.header))
            self._cache.drop(row, at.count)
            self._pulling.on_passed(row, at.count)
            at.count, at.tip = at.count + 1, record.digest[:TIP_BYTES]
            at.loose += context.epochs[row.stream.epoch].is_mixed
            self._statuses.on_vouched(row, record.header.asks)
        if at.loose:
            self._firm_up(row)
        if at.count > before:
            context.changed(row)
            context.mark_dirty(row)
            if at.count >= at.stable + context.limits.slots:  # Its peers' windows may be larger.
                context.ask(row, at.count)
            is_a_quorum = context.entered.is_quorum(context.entered.bits.get(context.me, 0))
            row.stale |= bool(row.said) or is_a_quorum or context.has_ended(row)

    def _firm_up(self, row: Row) -> None:
        """An honest set may be a liar and a member that then crashes, so its batch may reach nobody else."""
        at, firm = row.at, row.firm
        while firm < at.count and self._voting.decision(row, firm):
            firm += 1
        if at.loose != at.count - firm:
            at.loose = at.count - firm
            self._context.changed(row)

    def _next(self, row: Row) -> Record | None:
        """The batch of the next slot, on disk, if there is a ground to vouch for it."""
        context, at, slot = self._context, row.at, row.at.count
        held = self._history.held(row, slot) if slot < at.held else None
        digest = self._voting.decision(row, slot) or self._pulling.offered(row, slot)
        is_settled = slot < at.stable or context.has_ended(row)
        is_claimed = row.key in context.claims and slot < max(context.claims[row.key].values())
        if (
            held
            and not digest
            and is_settled
            and not is_claimed
            and not context.epochs[row.stream.epoch].has_liars
        ):
            digest = held.digest
        if held and held.digest == digest:
            return held if self._follows(row, held.header) else None
        if digest and (batch := self._cache.at(row, slot).get(digest)) and self._may_hold(row, batch.header):
            self._history.hold(row, batch)
            return row.records[slot]
        return None

    def _skip(self, row: Row, count: int) -> None:
        at = row.at
        at.count, at.low, at.held, at.tip, at.loose = count, count, max(at.held, count), b"", 0
        row.records = {slot: record for slot, record in row.records.items() if slot >= count}
        self._cache.drop_below(row, count)
        self._forgetting.on_skipped(row)
        self._context.must_review |= row.stream.mine
        self._context.changed(row)
        self._context.recount(row)
        self._statuses.tell_all()

    # Rule 6.

    def _deliver(self, row: Row) -> None:
        context, at, now = self._context, row.at, self._context.entered
        epoch, before = context.epochs[row.stream.epoch], at.done
        if epoch is not now:
            size = QUORUM if context.me in now.bits else LASTING
            limit, trusts_decision = now.reach(size, context.backed(row), at.done), False
        elif epoch.uniform or epoch.has_liars:
            limit, trusts_decision = at.stable, not epoch.uniform
            if epoch.uniform:  # A peer that has moved on may have drained before it passed the slot.
                moved = {peer for peer in now.bits if peer.standing and peer.standing.entered > now.number}
                counts = {peer: count for peer, count in context.backed(row).items() if peer not in moved}
                limit = min(limit, now.reach(QUORUM, counts, at.done))
        else:
            limit, trusts_decision = at.count, True
        signed_since = self._meetings.signed_since(row.stream)
        while at.done < at.count:
            if at.done < at.low:
                if limit < at.low or not self._report_missed(row):
                    break
                continue
            record = self._history.held(row, at.done)
            is_decided = trusts_decision and self._voting.decision(row, at.done) == record.digest
            if (at.done >= limit and not is_decided) or not self._follows(row, record.header, delivers=True):
                break
            has_command, since = self._history.has_command(row, at.done), signed_since
            if since < self._log.start and not self._meetings.is_new(row, at.done) and has_command:
                if (is_new := self._receipts.is_new(row, at.done)) is None:
                    break
                since = self._log.start if is_new else since
            if has_command and not self._receipts.is_saved(row, at.done):
                break
            entry = self._log.add_batch(log_place(row, at.done), record.header.lines, since, has_command)
            self._history.put_record(row, Record(record.digest, record.header, entry))
            for after in record.header.afters:
                if context.is_forced(after.order.epoch, row.stream.epoch):
                    self._salvaging.expect(row.lane, after)
            row.records.pop(at.done, None)
            at.done, at.counter = at.done + 1, record.header.last + 1
        if at.done > before:
            context.changed(row)
            self._unblock(row)
            row.lane.has_late |= row.stream.order < row.lane.highest
            if row.lane.unfinished.get(row, MAX_COUNT) <= at.done:
                del row.lane.unfinished[row]
        if at.done < at.count and context.untold:
            self._statuses.tell_all()

    def _report_missed(self, row: Row) -> bool:
        """Where the stream is known to go on, its next batch says exactly where the gap ends."""
        context, at, order = self._context, row.at, row.stream.order
        if at.low < at.count:
            last = max(self._history.held(row, at.low).header.first - 1, at.counter)
        elif row.ahead > at.count and row.lane.mark.order == order:
            return False
        else:
            last = MAX_COUNT
        span = version(order, at.counter), version(order, last, urgent=True)
        self._log.add_missed(
            row.lane.name, at.low - at.done, *span, is_loss=order.epoch >= context.folder.since
        )
        at.done = at.low
        return True
