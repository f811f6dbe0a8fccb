"""Rules 6, 9 and 10 as they bear on the disk: dropping old batches, and giving up a lane full of forks."""

import math
from collections import Counter

from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.batches import LEAST_WEIGHT
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.lane import Lane
from rbfoundry.controller.machine.log import FormerLane, Log
from rbfoundry.controller.machine.wire import EVERYWHERE, MAX_BODY_BYTES, Place, Ref

FORK_SHARES = 4
_HEADS_IN_A_SHARE = 1024  # a change of epoch has all heads in memory, so each counts for more than its bytes
_READER_SHARES = 2
_RESERVE_BYTES = 32 << 20  # of the disk, for the database's log and for a start
_INFLATION = 3  # a batch takes less than so many times its weight on disk
_AT_ONCE = 64  # batches of one lane in a tick


class Pruning:
    def __init__(self, context: Context, chains: Chains, log: Log) -> None:
        self._context, self._chains, self._log = context, chains, log
        self._bare: dict[Lane, Place] = {}  # the lanes that had no old batch, while this was their horizon
        self._excused: dict[Lane, Ref] = {}  # the last batch that `_excuse_old` has looked at
        self._checked_at = 0  # the event up to which there is nothing to do, however large each is
        # A reader gets a moment for each event. Those up to the first number have had it, and the next will.
        self._read, self._next_read, self._next_at = log.last, log.last, -math.inf
        self._spare = 0  # bytes
        self._done = 0  # the last event that every reader has had
        self._disk = -1, 0  # the disk's spare bytes, and the history that fitted when it had those
        self._is_cramped = False
        self._full = self._freed = self._resting = False

    def advance(self, lane: Lane) -> None:
        context, state = self._context, lane.state
        certificate = context.running.certificate
        closed = (certificate.closed_before, 0, 0)
        if lane.key not in certificate.index and state.old_before < closed:
            state.old_before = closed
            lane.changed()
        heads = state.other_heads * (context.share // _HEADS_IN_A_SHARE) if state.forked else 0
        if state.fork_bytes + heads >= FORK_SHARES * context.share and not lane.given_up and not lane.walks:
            self._bare.pop(lane, None)
            if self._excuse_old(lane) or self._prune(lane):
                lane.wake(context.now)
            else:
                self._give_up(lane)

    def _excuse_old(self, lane: Lane) -> bool:
        """Stop counting old, delivered batches as forks, since the history's own limit bounds them.

        They may be all that a lost folder had confirmed. Returns whether it has looked at any.
        """
        state, chains, share = lane.state, self._chains, self._context.share
        before, most = self._excused.get(lane), state.fork_bytes - share
        for ref, record in chains.lowest(rows.RECORD, lane, _AT_ONCE, before):
            if not lane.is_old(ref) or state.fork_bytes <= most:
                break
            self._excused[lane] = ref
            if record.fork and record.entry and not chains.is_head(lane, ref):
                record.fork = False
                state.fork_bytes -= min(record.weight, share)
                chains.save(lane, ref, record)
        return self._excused.get(lane) != before

    def _give_up(self, lane: Lane) -> None:
        state = lane.state
        state.skipped = EVERYWHERE
        lane.changed()
        lane.stir()
        self._log.add_missed(lane, state.fork_bytes // LEAST_WEIGHT)
        self._context.alarm(
            f"{lane.name} has flooded a lane with forks, and it delivers nothing more: replace its key"
        )

    def make_room(self) -> None:
        """The origin that holds the most loses its oldest batches, so each is sure of an equal share.

        Looking for old batches reads the disk, so a full history is pruned only a few times a second.
        """
        context, log = self._context, self._log
        if context.store.spare_bytes < min(self._disk[0], _RESERVE_BYTES):
            self._checked_at, self._resting = -1, False  # What it fetches fills the disk before it is logged.
        if log.last <= self._checked_at:
            return
        if context.now >= self._next_at:
            self._read, self._next_read = self._next_read, log.durable
            self._next_at, self._resting = context.now + context.timing.save, False
        if self._resting:
            context.wake(self._next_at)
        elif self._free():
            self._freed = True
            context.wake(context.now)
        elif (self._full or self._freed) and self._done < log.last:
            self._resting, self._freed = True, False
            context.wake(self._next_at)
        else:
            self._checked_at = log.last + self._spare // (2 * MAX_BODY_BYTES)

    def _room(self, held: int) -> int:
        """The history is cut short before it fills the disk, on which a member could not even start."""
        context, spare = self._context, self._context.store.spare_bytes
        if spare != self._disk[0]:
            self._disk = (
                spare,
                max(0, held + min((spare - _RESERVE_BYTES) // _INFLATION, spare - _RESERVE_BYTES)),
            )
        fits = self._disk[1]
        if fits < min(held, context.limits.history_bytes) and not self._is_cramped:
            self._is_cramped = True
            context.alarm("the disk is nearly full, so this member keeps less history than it was told to")
        return min(fits, context.limits.history_bytes)

    def _free(self) -> bool:
        """Returns whether it has dropped anything."""
        lanes, imported = self._context.lanes.values(), self._log.imported_bytes
        held: dict[bytes | str, int] = {}  # by key, or by name for an origin that has only imported events
        for lane in lanes:
            held[lane.key] = held.get(lane.key, 0) + lane.state.kept_bytes + lane.state.staged_bytes
        keys = {lane.name: lane.key for lane in sorted(lanes, key=lambda lane: lane.id)} if imported else {}
        for (name, _), size in imported.items():
            owner = keys.get(name, name)
            held[owner] = held.get(owner, 0) + size
        room = self._room(sum(held.values()))
        excess = sum(held.values()) - room
        self._full, self._spare = excess > 0, max(0, -excess)
        context = self._context
        self._done = min(self._read, self._log.slowest(context.now - context.timing.stall))
        fair = room // max(1, sum(map(bool, held.values())))
        if self._full and imported:
            over = {former: held[keys.get(former[0], former[0])] - fair for former in imported}
            if self._prune_imported(over, excess):
                return True
        crowded = [lane for lane in lanes if self._full and held[lane.key] > fair and not lane.walks]
        crowded.sort(key=lambda lane: (-held[lane.key], -lane.state.kept_bytes))
        for lane in crowded:
            # A reader that keeps going gets more room. The windows alone may exceed a short history, so each
            # lane has that room too: a member that catches up delivers a whole share at once.
            last_event = self._last_to_drop(min(excess, lane.state.kept_bytes - context.share))
            if self._prune(lane, min(excess, held[lane.key] - fair), last_event):
                return True
        return False

    def _last_to_drop(self, excess: int) -> int:
        """No reader is waited for once half the disk's reserve is gone."""
        context = self._context
        waits = excess <= _READER_SHARES * context.share and context.store.spare_bytes > _RESERVE_BYTES // 2
        return self._done if waits else self._read

    def _prune_imported(self, over: dict[FormerLane, int], excess: int) -> bool:
        """An earlier release's events are the oldest of their lanes, and count toward those lanes' shares.

        `over` is how far each lane's origin is above its equal part of the history.
        """
        share, kept = self._context.share, Counter(self._log.imported_bytes)
        for lane in self._context.lanes.values():
            kept[lane.name, lane.urgent] += lane.state.kept_bytes
        for former in sorted(over, key=lambda former: (-over[former], -kept[former])):
            wanted, most = min(excess, over[former]), kept[former] - share
            last_event = self._last_to_drop(min(excess, most))
            if min(wanted, most) > 0 and self._log.prune_imported(former, wanted, most, last_event):
                return True
        return False

    def _prune(self, lane: Lane, wanted: float = math.inf, last_event: float = math.inf) -> bool:
        """Drop old batches, lowest first, until `wanted` bytes are free. Returns whether it did."""
        state, freed = lane.state, 0
        if self._bare.get(lane) == state.old_before:
            return False
        for ref, record in self._chains.lowest(
            rows.RECORD, lane, int(min(_AT_ONCE, wanted / LEAST_WEIGHT + 1))
        ):
            if not lane.is_old(ref):
                break
            if freed >= wanted or record.entry > last_event:
                return bool(freed)
            if (
                lane.own
                and wanted < math.inf
                and self._context.store.get(rows.ref_key(rows.UNCONFIRMED, lane.id, ref))
            ):
                return bool(freed)  # no other member may have it yet
            freed += record.weight
            self._chains.drop(lane, ref, record)
            self._log.drop(record.entry)
            if record.fork:
                state.fork_bytes -= min(record.weight, self._context.share)
            if state.forked and (record.fork or not record.entry) and self._chains.is_head(lane, ref):
                state.fork_bytes += LEAST_WEIGHT  # its header stays
        if not freed:
            self._bare[lane] = state.old_before
        return bool(freed)
