"""One shard: it stores the states of its ranges, expands them, and sends successors to their owners.

It knows nothing of sockets or clocks, and never decides a verdict.
"""

import math
from collections.abc import Iterator
from contextlib import contextmanager
from itertools import chain
from typing import Self

from rbfoundry.check.space import Space
from rbfoundry.check.store import NO_MEMORY, Room, StoreFullError
from rbfoundry.shard.checkpoints import Checkpoints
from rbfoundry.shard.holding import SLICE_BYTES, Holding
from rbfoundry.shard.link import WINDOW, Link
from rbfoundry.shard.messages import (
    Batch,
    Bundle,
    Gap,
    Note,
    Outgoing,
    Parcel,
    Piece,
    Poll,
    Report,
    Stock,
    Timing,
)
from rbfoundry.shard.plan import NOBODY, Epoch, Plan
from rbfoundry.shard.relay import ARRIVED, corner

MAX_BACKLOG_BYTES = 32 << 20
MAX_RELAYED_BYTES = 16 << 10
SECONDS_PER_SMALL_BATCH = 0.0003
"""A shard would otherwise spend its peers' time on messages that hold a few states each."""
SECONDS_BETWEEN_ROUNDS_PER_LINK = 0.002
SPEED_MEMORY_SECONDS = 3.0
SAVES_PER_AGE = 50
"""Checkpoints are this share of the check's age apart, so a loss costs about that share of a shard's work."""
LONGEST_SAVE = 20
"""But they are at most this many times `Timing.save` apart."""
RANGES_PER_SAVE, LAYOUT_PER_SAVE = 32, 512
"""A shard that has more ranges, or a check that has, saves less often: each checkpoint has a row for each."""
MOST_HASTE = 4
"""Where shards have been lost more will be, so the others save up to this many times as often."""
SLICE_SECONDS = 0.02
"""A state may take a microsecond or half a second, and a shard answers polls only between slices."""


class _Speedometer:
    """States a second by the clock, while there was work to do. Recent seconds count most."""

    def __init__(self) -> None:
        self._states = self._seconds = 0.0
        self._last: tuple[float, int] | None = None

    @property
    def speed(self) -> float:
        return self._states / self._seconds if self._seconds else 0.0

    def begin(self, now: float, states: int) -> None:
        """A slice of that many states began now, and so the one before it is over."""
        if self._last:
            seconds = now - self._last[0]
            kept = math.exp(-seconds / SPEED_MEMORY_SECONDS)
            self._states, self._seconds = self._states * kept + self._last[1], self._seconds * kept + seconds
        self._last = now, states

    def rest(self) -> None:
        self._last = None


class Shard:
    """Stops expanding while `max_backlog` bytes are unsent or unacknowledged. It always takes states in."""

    GRID_FROM = 16
    """With fewer members than this, every batch goes directly."""

    def __init__(
        self, check: str, incarnation: int, holding: Holding, timing: Timing, max_backlog: int
    ) -> None:
        self.check = check
        self.incarnation = incarnation
        self.holding = holding
        self.plan: Plan | None = None
        self._timing = timing
        self._max_backlog = max_backlog
        self._links: dict[int, Link] = {}
        self._side_links: dict[int, Link] = {}
        self._addresses: dict[int, str] = {}
        self._relays: dict[int, str] = {}
        self._fenced: set[int] = set()
        self._early: dict[tuple[int, bool, int], Batch] = {}
        self._activity = 0
        self._up_to: int | None = None
        self._flush_at = self._round_at = 0.0
        self._saved_at, self._activity_saved, self._save_seconds = math.inf, 0, 0.0
        self._speedometer = _Speedometer()
        self._problem: str | None = None
        self._recount: Iterator[None] | None = None
        self._recounts_at: int | None = None
        """The activity at which the latest recount began."""

    @classmethod
    def within(
        cls,
        max_bytes: int,
        check: str,
        incarnation: int,
        space: Space,
        timing: Timing,
        checkpoints: Checkpoints | None = None,
        room: Room | None = None,
    ) -> Self:
        """A shard whose batches, and states unless they have a `room`, together fit in about `max_bytes`."""
        max_backlog = min(max_bytes // 8, MAX_BACKLOG_BYTES)
        slice_bytes = min(max_backlog, SLICE_BYTES)
        holding = Holding(
            incarnation,
            space,
            max_bytes - max_backlog,
            slice_bytes=slice_bytes,
            slice_seconds=SLICE_SECONDS,
            checkpoints=checkpoints,
            room=room,
        )
        return cls(check, incarnation, holding, timing, max_backlog)

    @property
    def epoch(self) -> Epoch:
        return self.plan.epoch if self.plan else Epoch()

    @property
    def backlog(self) -> int:
        return sum(link.backlog for link in self._links.values())

    @property
    def stock(self) -> Stock:
        return self.holding.checkpoints.stock if self.holding.checkpoints else Stock()

    @property
    def can_work(self) -> bool:
        """Whether `work` would get anything done."""
        may_search = self.holding.has_work and not (self._held_back or self._is_ahead)
        return self._running and (may_search or bool(self._recount or self.holding.to_preload()))

    @property
    def _is_ahead(self) -> bool:
        return self._up_to is not None and self.holding.stored - self.holding.frontier >= self._up_to

    @property
    def _held_back(self) -> bool:
        return self.backlog + self.holding.unsent_bytes >= self._max_backlog

    @property
    def _running(self) -> bool:
        return self.plan is not None and self._problem is None and self.holding.violation is None

    def can_follow(self, plan: Plan) -> bool:
        """False when the plan fences this shard out, revives a fenced peer, or undoes a change of hands."""
        incarnations = {member.incarnation for member in plan.members}
        if self.incarnation not in incarnations or incarnations & self._fenced:
            return False
        return self.plan is None or plan.continues(self.plan)

    def follow(self, plan: Plan, now: float) -> Outgoing:
        """Enter a later epoch, which `can_follow` has allowed."""
        self.plan, self._saved_at = plan, min(self._saved_at, now)
        self._addresses = {
            member.incarnation: member.address
            for member in plan.members
            if member.incarnation != self.incarnation
        }
        self._relays = self._relays_in(plan) if len(plan.members) >= self.GRID_FROM else {}
        for incarnation in self._links.keys() - self._addresses.keys():
            self._fenced.add(incarnation)
            del self._links[incarnation], self._side_links[incarnation]
        for incarnation in self._addresses.keys() - self._links.keys():
            self._links[incarnation], self._side_links[incarnation] = Link(), Link()
        self._activity += 1
        with self._noting_problems():
            self.holding.assign(plan)
        self._pace_saves(plan)
        early, self._early = self._early, {}
        return [message for key in sorted(early) for message in self.take(early[key], now)]

    def take(self, batch: Batch, now: float) -> Outgoing:
        """Take in a peer's batch. What a fenced shard says is ignored.

        So is a batch from an earlier director's term, whose last plan this shard may never have seen.
        If the sender can follow the new director, it sends the batch again.
        """
        if batch.epoch > self.epoch:
            self._early[batch.sender, batch.is_aside, batch.number] = batch  # at most a window a link
            return []
        link = (self._side_links if batch.is_aside else self._links).get(batch.sender)
        if link is None or self.epoch.outranks(batch.epoch):
            return []
        link.acknowledge(batch.acknowledged, now)
        for parcel in link.accept(batch.number, batch.parcel) if batch.parcel else ():
            self._take(batch.sender, parcel)
        return self._transmit(batch.sender, link, acknowledge_from=1 if batch.is_aside else WINDOW // 2)

    def work(self, now: float) -> Outgoing:
        """Expand one slice of states, and send the batches that fill up."""
        if not self.can_work:
            self._speedometer.rest()
            return []
        with self._noting_problems():
            if self._recount:
                if self._recounts_at != self._activity or next(self._recount, True):
                    self._recount = None
            elif self.holding.to_preload() and not self.holding.is_starting:
                self.holding.preload()
            else:
                self._activity += 1
                self._speedometer.begin(now, self.holding.work())
        return self._ship(self.holding.take_batches(flush=()), now)

    def tick(self, now: float) -> Outgoing:
        """Save if it is time, and send what is due: backups, part-filled batches, receipts and repeats."""
        self._save(now)
        if not self._running:
            return []
        outgoing = self._back_up(now)
        outgoing += self._flush(now) if now >= self._flush_at and self.holding.unsent_bytes else []
        if now >= self._round_at:
            interval = SECONDS_BETWEEN_ROUNDS_PER_LINK * len(self._links)
            self._round_at = now + min(interval, self._timing.resend / 4)
            for incarnation, link in self._all_links():
                link.rewind_if_silent(now, self._timing.resend)
                outgoing += self._transmit(incarnation, link, acknowledge_from=1)
        return outgoing

    def _all_links(self) -> Iterator[tuple[int, Link]]:
        return chain(self._links.items(), self._side_links.items())

    def _save(self, now: float) -> None:
        if now - self._saved_at < self._save_seconds or not (self._running and self.plan):
            return
        with self._noting_problems():
            if (checkpoints := self.holding.checkpoints) and self.holding.save():
                checkpoints.age((now - self._saved_at) * (self._activity != self._activity_saved))
                checkpoints.wait((now - self._saved_at) * (NOBODY in self.plan.owners))
                self._saved_at, self._activity_saved = now, self._activity
                self._pace_saves(self.plan)

    def _pace_saves(self, plan: Plan) -> None:
        size = max(1, len(self.holding.partitions) / RANGES_PER_SAVE, len(plan.owners) / LAYOUT_PER_SAVE)
        by_age = min(self.stock.seconds / SAVES_PER_AGE, LONGEST_SAVE * self._timing.save)
        self._save_seconds = max(size * self._timing.save, by_age) / min(1 + plan.losses, MOST_HASTE)

    def _back_up(self, now: float) -> Outgoing:
        """Each backup has its own allowance, so a slow one holds up neither the others nor the search."""
        outgoing: Outgoing = []
        most, checkpoints = SLICE_BYTES // max(len(self._links), 1), self.holding.checkpoints
        while self.plan and checkpoints and checkpoints.has_pieces:
            ready = {incarnation for incarnation, link in self._side_links.items() if link.backlog < most}
            if (piece := checkpoints.next_piece(self.plan.tenures, ready)) is None:
                break
            outgoing += self._ship([piece], now)
        return outgoing

    def _flush(self, now: float) -> Outgoing:
        """Part-filled batches go when this shard runs short or they would be slow to fill, but not to a
        peer that is behind."""
        ready = {self.incarnation}
        if self._held_back or self.holding.sends_little or not self.holding.frontier:
            ready.update(incarnation for incarnation, link in self._links.items() if link.keeps_up)
        outgoing = self._ship(self.holding.take_batches(flush=ready), now)
        self._flush_at = now + SECONDS_PER_SMALL_BATCH * max(len(outgoing), 4)
        return outgoing

    def report(self, poll: Poll, now: float) -> Report:
        holding, self._up_to = self.holding, poll.up_to
        is_drained = not any(link.has_news for _, link in self._all_links())
        idle = self._running and is_drained and not (holding.has_work or holding.unsent_bytes)
        is_asked = idle and poll.counters_at == self._activity
        patience = 3 * self._timing.silence
        return Report(
            self.check,
            self.incarnation,
            poll.number,
            self.epoch,
            activity=self._activity,
            idle=idle,
            stored=holding.stored,
            frontier=holding.frontier,
            owed=holding.owed,
            border=holding.border,
            ranges=len(holding.partitions),
            queue=tuple((partition.index, partition.stored) for partition in holding.queue()),
            speed=self._speedometer.speed,
            roomy=2 * holding.room.used < holding.room.size,
            unreachable=tuple(
                {incarnation for incarnation, link in self._all_links() if link.stalled_for(now) > patience}
            ),
            violation=holding.violation,
            problem=self._problem,
            counters=holding.counters() if is_asked and self._is_sound() else None,
            starting=holding.is_starting,
            waits=not holding.has_work,
            stock=self.stock,
            preloaded=holding.preloaded,
        )

    def _is_sound(self) -> bool:
        """States in files must be counted again before the counters may go. This starts that if need be."""
        if self.holding.room.spill and self._recounts_at != self._activity:
            self._recounts_at = self._activity
            self._recount = chain(*(partition.recount() for partition in self.holding.partitions.values()))
        return self._recount is None

    def _take(self, sender: int, parcel: Parcel) -> None:
        if self._running:
            self._activity += isinstance(parcel, bytes) or (
                isinstance(parcel, Note) and parcel.kind != "mark"
            )
            with self._noting_problems():
                self.holding.take(sender, parcel)

    @contextmanager
    def _noting_problems(self) -> Iterator[None]:
        try:
            yield
        except MemoryError as error:
            self._problem = str(error) if isinstance(error, StoreFullError) else NO_MEMORY

    def _ship(self, batches: list[tuple[int, Parcel]], now: float) -> Outgoing:
        outgoing: Outgoing = []
        for incarnation, parcel in batches:
            if incarnation == self.incarnation:
                self._take(incarnation, parcel)
            else:
                is_ask = isinstance(parcel, Note) and parcel.kind == "ask"
                link = (self._side_links if is_ask or isinstance(parcel, Piece | Gap) else self._links)[
                    incarnation
                ]
                link.queue(parcel, now)
                outgoing += self._transmit(incarnation, link, acknowledge_from=WINDOW // 2)
        return outgoing

    def _transmit(self, incarnation: int, link: Link, acknowledge_from: int) -> Outgoing:
        """The batches that may go to a peer, or else a bare acknowledgement if enough are due."""
        batches = link.release()
        if not batches and link.acknowledgements_due >= acknowledge_from:
            batches = [(-1, b"")]
        outgoing: Outgoing = []
        address, relay = self._addresses[incarnation], self._relays.get(incarnation)
        for number, parcel in batches:
            batch = Batch(
                self.check,
                self.incarnation,
                incarnation,
                self.epoch,
                link.announce(),
                number,
                parcel,
                link is self._side_links[incarnation],
            )
            if relay is None or link.has_lost or len(parcel) > MAX_RELAYED_BYTES:
                outgoing.append((address, batch))
            else:
                outgoing.append(
                    (relay, Bundle(self.check, ((ARRIVED if relay == address else address, batch),)))
                )
        return outgoing

    def _relays_in(self, plan: Plan) -> dict[int, str]:
        """The first stop on the way to each member."""
        members = plan.members
        own = [member.incarnation for member in members].index(self.incarnation)
        return {
            to.incarnation: members[corner(own, at, len(members))].address for at, to in enumerate(members)
        }
