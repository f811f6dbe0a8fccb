"""What one shard holds: a partition for each of its ranges. It decides which states to expand next.

First come arrivals, whose successors other shards may be waiting for. Then it finishes one partition before
it starts the next, so that those behind can be packed away and those ahead can move to a faster shard.
"""

from collections.abc import Container

import numpy as np

from rbfoundry.check.space import Space
from rbfoundry.check.store import Room
from rbfoundry.core.deadline import Deadline
from rbfoundry.shard.counters import WIRE, Counters, new_tallies
from rbfoundry.shard.partition import Partition
from rbfoundry.shard.plan import Plan
from rbfoundry.shard.router import Router

SLICE_STATES = 16_384
SENDING_SLICE_STATES = 4096
"""Where most successors travel, a whole slice would swell the outboxes."""
SLICE_BYTES = 4 << 20
"""Of successors. A state has two in most spaces, but thousands in some."""
SEEDING_BYTES = 16 << 20
"""Seeding one partition goes through all the initial states. This much of that is a slice."""
RESERVE_STATES = 32_000
SMALL_SLICES = 8
"""So few states are not worth packing, and are expanded again without delay."""
CRAMPED = 0.75
"""With this share of its memory in use, a shard packs all that it can."""
THIN_BORDER = 8
"""A border is thin if there are this many states for each of its own."""


class Holding:
    """Does nothing until it is given a plan.

    A slice ends after `slice_states`, `slice_bytes` of successors or `slice_seconds`, whichever comes first.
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
    ) -> None:
        self.space = space
        self.room = Room(max_bytes)
        self.partitions: dict[int, Partition] = {}
        self.violation: bytes | None = None
        self.owed = 0
        """How many stored states must be expanded again for new partitions."""
        self._incarnation = incarnation
        self._slice_states = slice_states
        self._slice_bytes, self._slice_seconds = slice_bytes, slice_seconds
        self._unseeded: list[Partition] = []
        self._reserve = reserve
        self._tenures = b""
        self._router: Router | None = None
        self._sealed: list[tuple[int, bytes]] = []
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
    def sends_little(self) -> bool:
        """Whether outboxes would take long to fill, and expanding the border again would not."""
        return self.border <= self.stored // THIN_BORDER + SMALL_SLICES * self._slice_states

    @property
    def has_work(self) -> bool:
        return self.owed > 0 or bool(self._unseeded or self.queue())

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
        """Drop and start partitions for the ranges that changed hands, and settle the others with them."""
        incarnations, self._queue = {member.incarnation for member in plan.members}, None
        self._sealed = [batch for batch in self.take_batches(flush=incarnations) if batch[0] in incarnations]
        tenures, self._tenures = self._tenures or plan.tenures, plan.tenures
        moved = np.frombuffer(tenures, np.uint8) != np.frombuffer(plan.tenures, np.uint8)
        for index in [index for index in self.partitions if moved[index]]:
            self.partitions.pop(index).drop()
        if moved.any():
            as_bits = int.from_bytes(np.packbits(moved, bitorder="little").tobytes(), "little")
            for partition in self.partitions.values():
                partition.settle_with(moved, as_bits)
            self.owed = self.border
        adopted = [index for index in plan.ranges_of(self._incarnation) if index not in self.partitions]
        for index in adopted:
            self.partitions[index] = Partition(index, len(plan.owners), self.space, self.room, self._reserve)
        stores = {index: partition.store for index, partition in self.partitions.items()}
        self._router = Router(plan, self.space.width, stores, self.room.size // 2 + 2 * SLICE_BYTES)
        self._unseeded = [partition for partition in self._unseeded if not moved[partition.index]]
        self._unseeded += [self.partitions[index] for index in adopted]
        self._seed_some()

    def seed(self, partition: Partition) -> None:
        partition.seed(self.router)

    def insert(self, batch: bytes) -> None:
        self._queue = None
        self.router.deliver(batch, self._unpack)

    def work(self) -> int:
        """Expand about a slice of states, and return how many."""
        if self._unseeded:
            self._seed_some()
            return 0
        sink = self.router.sink
        sink.begin_slice(self._slice_bytes, Deadline(self._slice_seconds))
        if self.owed and (self.sends_little or not self.frontier):
            return self._repay()  # a long pass waits for a lull, so that it can serve several losses
        self.router.serve(None)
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
        self._packing_delay = max(0, self._packing_delay - (most - left))
        if not all(partition.waiting for partition, _ in turns):
            self._queue = None
            self._pack_finished()
        return most - left

    def take_batches(self, flush: Container[int]) -> list[tuple[int, bytes]]:
        """Empty the full outboxes, and those of the incarnations in `flush`, as (incarnation, batch)."""
        batches, self._sealed = self._sealed, []
        return batches + self._router.take_batches(flush) if self._router else batches

    def counters(self) -> Counters:
        partitions = [partition for _, partition in sorted(self.partitions.items())]
        generated = sum((partition.generated for partition in partitions), new_tallies(len(self._tenures)))
        held = np.array([partition.held() for partition in partitions], WIRE)
        ever = sum(partition.store.counters.generated.states for partition in partitions)
        return Counters(generated.astype(WIRE).tobytes(), held.tobytes(), ever, self.stored)

    def _seed_some(self) -> None:
        count, self._queue = 1 + SEEDING_BYTES // max(self.space.initial_bytes, 1), None
        now, self._unseeded = self._unseeded[:count], self._unseeded[count:]
        for partition in now:
            self.seed(partition)

    def _repay(self) -> int:
        done = 0
        for partition in self.partitions.values():
            while partition.debts and done < self._slice_states and not self.router.sink.paused:
                done += partition.repay(self.router)
        self.owed -= done
        self._pack_finished()
        return done

    def _pack_finished(self) -> None:
        """More shards make smaller ranges and more late arrivals. Neither may be what fills one."""
        is_cramped = self.room.used > CRAMPED * self.room.size
        if (self._packing_delay and not is_cramped) or self.violation is not None:
            return
        least = 1 if is_cramped else SMALL_SLICES * self._slice_states
        for partition in self.partitions.values():
            large = partition.stored >= max(least, THIN_BORDER * partition.border_states)
            if large and not (partition.packed or partition.debts or partition.waiting):
                partition.pack(self._slice_states)

    def _unpack(self, index: int) -> None:
        """Each state that is unpacked puts off all packing by one expansion, which bounds the waste."""
        self.partitions[index].unpack()
        self._packing_delay += self.partitions[index].stored
