"""What one shard holds: a partition for each of its ranges. It decides which states to expand next.

First come arrivals, whose successors other shards may be waiting for. Then it finishes one partition before
it starts the next, so that those behind can be packed away and those ahead can move to a faster shard.
"""

import contextlib
from collections import defaultdict
from collections.abc import Container, Sequence

import numpy as np

from rbfoundry.check.space import Space
from rbfoundry.check.store import Room
from rbfoundry.core.deadline import Deadline
from rbfoundry.shard import streams
from rbfoundry.shard.checkpoints import Checkpoints
from rbfoundry.shard.counters import WIRE, Counters, new_tallies
from rbfoundry.shard.loading import Loading
from rbfoundry.shard.messages import Gap, Note, NoteKind, Parcel, Piece
from rbfoundry.shard.parking import Parking
from rbfoundry.shard.partition import Partition
from rbfoundry.shard.plan import NOBODY, Epoch, Plan
from rbfoundry.shard.router import Router

SLICE_STATES = 16_384
SENDING_SLICE_STATES = 4096
"""Where most successors travel, a whole slice would swell the outboxes."""
SLICE_BYTES = 4 << 20
"""Of successors. A state has two in most spaces, but thousands in some."""
SEEDING_BYTES = 16 << 20
"""Seeding one partition goes through all the initial states. This much of that is a slice."""
LOADING_SLICES, SAVING_SLICES = 8, 32
"""So many slices of states are loaded, or saved, in about the time that one takes to expand."""
RESERVE_STATES = 32_000
SMALL_SLICES = 8
"""So few states are not worth packing, and are expanded again without delay."""
CRAMPED = 0.75
"""With this share of its memory in use, a shard packs all that it can."""
THIN_BORDER = 8
"""A border is thin if there are this many states for each of its own."""


class Holding:
    """Does nothing until it is given a plan. Without `checkpoints`, every range starts empty.

    A slice ends after `slice_states`, `slice_bytes` of successors or `slice_seconds`, whichever comes first.
    Its states take `max_bytes` of memory, unless they have a `room` elsewhere.
    """

    def __init__(
        self,
        incarnation: int,
        space: Space,
        max_bytes: int,
        slice_states: int = SLICE_STATES,
        reserve: int = RESERVE_STATES,
        slice_bytes: int = SLICE_BYTES,
        slice_seconds: float | None = None,
        checkpoints: Checkpoints | None = None,
        room: Room | None = None,
    ) -> None:
        self.space = space
        self.room, self._max_bytes = room or Room(max_bytes), max_bytes
        self.partitions: dict[int, Partition] = {}
        self.violation: bytes | None = None
        self.checkpoints = checkpoints
        self._incarnation = incarnation
        self._slice_states = slice_states
        self._slice_bytes, self._slice_seconds = slice_bytes, slice_seconds
        self._starting: dict[int, Loading] = {}
        self._coming: dict[int, Loading] = {}
        """The ranges that are to move here."""
        self._early_asks: list[Note] = []
        self._saved: dict[int, tuple[tuple[int, int], int]] = {}
        """What each partition's checkpoint has of it, and its mark."""
        self._pass: list[int] = []
        """The partitions that have yet to repay their debts in the present pass, last first."""
        self._may_repay = False
        self._reserve = reserve
        self._plan = Plan(Epoch(), (), (NOBODY,), b"\0", b"")
        self._router: Router | None = None
        self._sealed: list[tuple[int, Parcel]] = []
        self._parking = Parking(space.width, max_bytes)
        self._packing_delay = 0
        self._queue: list[Partition] | None = None

    @property
    def router(self) -> Router:
        if self._router is None:
            raise RuntimeError("this shard has no plan yet")
        return self._router

    @property
    def stored(self) -> int:
        return sum(partition.stored for partition in self.partitions.values())

    @property
    def frontier(self) -> int:
        return sum(partition.waiting for partition in self.queue())

    @property
    def border(self) -> int:
        return sum(partition.border_states for partition in self.partitions.values())

    @property
    def owed(self) -> int:
        """About how many stored states must be expanded again for other ranges."""
        return sum(partition.streams.owed for partition in self.partitions.values())

    @property
    def is_starting(self) -> bool:
        return bool(self._starting)

    @property
    def preloaded(self) -> frozenset[int]:
        return frozenset(index for index, loading in self._coming.items() if loading.is_done)

    @property
    def sends_little(self) -> bool:
        """Whether outboxes would take long to fill, and expanding the border again would not."""
        return self.border <= self.stored // THIN_BORDER + SMALL_SLICES * self._slice_states

    @property
    def has_work(self) -> bool:
        return bool(self._starting or self.queue() or self.owed)

    @property
    def unsent_bytes(self) -> int:
        waiting = int(self._router.sizes.sum()) if self._router else 0
        return waiting + sum(len(batch) for _, batch in self._sealed)

    def queue(self) -> list[Partition]:
        """The partitions with states waiting, in the order in which they will be finished."""
        if self._queue is None:
            for partition in self.partitions.values():
                partition.notice(partition.arrivals)
            busy = [partition for partition in self.partitions.values() if partition.waiting]
            self._queue = sorted(
                busy, key=lambda partition: partition.stored - partition.border_states, reverse=True
            )
        return self._queue

    def assign(self, plan: Plan) -> None:
        """Drop and start partitions for the ranges that changed hands, and close the streams to them."""
        incarnations, self._queue = {member.incarnation for member in plan.members}, None
        self._sealed = [batch for batch in self.take_batches(flush=incarnations) if batch[0] in incarnations]
        tenures, self._plan = self._plan.tenures if self._router else plan.tenures, plan
        moved = np.frombuffer(tenures, np.uint8) != np.frombuffer(plan.tenures, np.uint8)
        for index in [index for index in self.partitions if moved[index]]:
            self._starting.pop(index, None)
            self._saved.pop(index, None)
            self.partitions.pop(index).drop()
        for partition in self.partitions.values() if moved.any() else ():
            partition.streams.close(moved, partition.border_states)
        adopted = [index for index in plan.ranges_of(self._incarnation) if index not in self.partitions]
        for index in adopted:
            self._starting[index] = loading = self._coming.pop(index, None) or self._loading(index)
            self.partitions[index] = loading.partition
            loading.catch_up()
        backups = plan.backup_incarnations()
        coming = {index for index in plan.leaving if backups[index] == self._incarnation}
        for index in self._coming.keys() - coming:
            self._coming.pop(index).partition.drop()
        self._coming |= {index: self._loading(index) for index in coming - self._coming.keys()}
        if self.checkpoints:
            self.checkpoints.follow(plan, self._incarnation, adopted)
        stores = {index: partition.store for index, partition in self.partitions.items()}
        self._router = Router(plan, self.space.width, stores, self._max_bytes // 2 + 2 * SLICE_BYTES)
        self._start_some()

    def seed(self, partition: Partition) -> None:
        partition.seed(self.router)

    def take(self, sender: int, parcel: Parcel) -> None:
        match parcel:
            case bytes():
                self.insert(parcel)
            case Note(kind="ask") if self._starting:
                self._early_asks.append(parcel)
            case Note():
                self._hear(parcel)
            case Piece() if self.checkpoints and (gap := self.checkpoints.take(parcel)):
                self._sealed.append((sender, gap))
            case Gap() if self.checkpoints:
                self.checkpoints.rewind(parcel)

    def insert(self, batch: bytes) -> None:
        self._queue = None
        self.router.deliver(batch, self._unpack)

    def work(self) -> int:
        """Expand about a slice of states, and return how many."""
        if self._starting:
            self._start_some()
            return 0
        sink = self.router.sink
        sink.begin_slice(self._slice_bytes, Deadline(self._slice_seconds))
        if not self._pass and self.owed and (self._may_repay or self.sends_little or not self.frontier):
            self._pass = [index for index, partition in self.partitions.items() if partition.streams.owed]
        if self._pass:
            return self._repay()
        queue = self.queue()
        arrived = sorted(
            (partition for partition in queue if partition.arrivals),
            key=lambda partition: -len(partition.arrivals),
        )
        turns = [(partition, partition.arrivals) for partition in arrived] + [
            (partition, partition.interior) for partition in queue[:1]
        ]
        left = most = (
            self._slice_states if self.sends_little else min(self._slice_states, SENDING_SLICE_STATES)
        )
        for partition, frontier in turns:
            if frontier and left and self.violation is None and not sink.paused:
                done, self.violation = partition.expand(frontier, left, self.router)
                left -= done
        if (parked := self.router.take_parked()) and not self._parking.add(parked):
            for partition in self.partitions.values():
                partition.streams.parks[:] = False
        self._packing_delay = max(0, self._packing_delay - (most - left))
        if not all(partition.waiting for partition, _ in turns):
            self._queue = None
            self._pack_finished()
        return most - left

    def preload(self) -> None:
        """Load some of a range that is to move here. That changes no counter, so it is not `work`."""
        for loading in self.to_preload()[:1]:
            loading.advance(LOADING_SLICES * self._slice_states)

    def take_batches(self, flush: Container[int]) -> list[tuple[int, Parcel]]:
        """Empty the full outboxes, and those of the incarnations in `flush`, as (incarnation, batch)."""
        batches, self._sealed = self._sealed, []
        return [*batches, *self._router.take_batches(flush)] if self._router else batches

    def save(self) -> bool:
        """Bring the checkpoints up to date, and mark the streams. False if it needs another call for that."""
        if self.checkpoints is None or self._starting:
            return self.checkpoints is None
        for incarnation, parcel in self.take_batches(flush=[self._incarnation]):
            if incarnation == self._incarnation:
                self.take(incarnation, parcel)
            else:
                self._sealed.append((incarnation, parcel))
        marks, left = [], SAVING_SLICES * self._slice_states
        with contextlib.suppress(OSError):  # The older checkpoints stand, and so do their marks.
            for index, partition in self.partitions.items():
                start = self.checkpoints.saved_states(index)
                while start < partition.stored:
                    if left <= 0:
                        return False
                    chunk, end = partition.chunk(start)
                    self.checkpoints.append(index, chunk, end)
                    self._saved.pop(index, None)
                    left, start = left - (end - start), end
            for index, partition in self.partitions.items():
                version = partition.work, partition.streams.heard_marks
                if index not in self._saved or self._saved[index][0] != version:
                    mark = partition.streams.new_mark(partition.border_states)
                    self.checkpoints.commit(index, partition.work, partition.books())
                    self._saved[index] = version, mark
                marks += partition.streams.tell(self._saved[index][1])
            self._may_repay = self.owed > 0 and self._all_have_asked()
        self._tell("mark", marks)
        return True

    def counters(self) -> Counters:
        partitions = [partition for _, partition in sorted(self.partitions.items())]
        nothing = new_tallies(len(self._plan.owners))
        generated = sum((partition.streams.generated for partition in partitions), nothing)
        held = np.array([partition.held() for partition in partitions], WIRE)
        ever = sum(partition.store.counters.generated.states for partition in partitions)
        return Counters(generated.astype(WIRE).tobytes(), held.tobytes(), ever, self.stored)

    def _loading(self, index: int) -> Loading:
        partition = Partition(index, len(self._plan.owners), self.space, self.room, self._reserve)
        return Loading(partition, self.checkpoints)

    def to_preload(self) -> list[Loading]:
        in_step = self.checkpoints.in_step if self.checkpoints else ()
        return [
            loading for index, loading in self._coming.items() if index in in_step and not loading.is_done
        ]

    def _start_some(self) -> None:
        """Load or seed new partitions. They ask for their streams together, so one pass can serve all."""
        left, most, self._queue = 1.0, LOADING_SLICES * self._slice_states, None
        for index, loading in list(self._starting.items()):
            if (left := left - loading.advance(left * most) / most) <= 0 or not loading.is_done:
                return
            self._starting.pop(index).finish()
            partition = loading.partition
            partition.streams.begin(partition.border_states)
            if partition.stored:
                self._pack_finished()
            else:
                self.seed(partition)
                left -= self.space.initial_bytes / (SEEDING_BYTES + 1)
        owned = np.array(self._plan.owners) != NOBODY
        self._tell("ask", [partition.streams.ask(owned) for partition in self.partitions.values()])
        while self._early_asks:
            self._hear(self._early_asks.pop())

    def _hear(self, note: Note) -> None:
        grants, sources = [], defaultdict(list)
        for index, others, marks in streams.current(note.pairs, self._plan.tenures):
            partition = self.partitions[index]
            if note.kind == "ask":
                grants.append(partition.streams.grant(others, marks, partition.border_states))
                for target in others.tolist():
                    sources[target].append(index)
            elif note.kind == "grant":
                partition.streams.go_back(others, marks[:, 0])
            else:
                partition.streams.hear(others, marks[:, 0])
        self._tell("grant", grants)
        for target, batch in self._parking.release(sources, self._plan.tenures):
            self._sealed.append((self._plan.members[self._plan.owners[target]].incarnation, batch))

    def _tell(self, kind: NoteKind, pairs: Sequence[streams.Pairs]) -> None:
        """A note goes behind all the successors so far, and ahead of all later ones."""
        if any(map(len, pairs)):
            plan = self._plan
            notes = {
                plan.members[owner].incarnation: Note(kind, some)
                for owner, some in streams.address(pairs, plan.tenures, plan.owners)
            }
            self._sealed = [*self.take_batches(flush=notes), *notes.items()]

    def _all_have_asked(self) -> bool:
        owned = np.array(self._plan.owners) != NOBODY
        return all(partition.streams.open[owned].all() for partition in self.partitions.values())

    def _repay(self) -> int:
        """A long pass waits for a lull, or for a save at which all have asked, so that it serves them all."""
        done, most, self._may_repay = 0, self._slice_states, False
        while self._pass and done < most and not self.router.sink.paused:
            if (partition := self.partitions.get(self._pass[-1])) and partition.streams.owed:
                done += partition.repay(most - done, self.router)
            else:
                self._pass.pop()
        return done

    def _pack_finished(self) -> None:
        """More shards make smaller ranges and more late arrivals. Neither may be what fills one."""
        is_cramped = self.room.used > CRAMPED * self.room.size
        if (self._packing_delay and not is_cramped) or self.violation is not None:
            return
        least = 1 if is_cramped else SMALL_SLICES * self._slice_states
        for partition in self.partitions.values():
            large = partition.stored >= max(least, THIN_BORDER * partition.border_states)
            if large and not (partition.packed or partition.waiting or partition.index in self._starting):
                partition.pack()

    def _unpack(self, index: int) -> None:
        """Each state that is unpacked puts off all packing by one expansion, which bounds the waste."""
        self.partitions[index].unpack()
        self._packing_delay += self.partitions[index].stored
