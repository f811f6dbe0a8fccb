"""What one shard holds: a cell for each of its ranges. It decides which states to expand next.

First come arrivals, whose successors other shards may be waiting for. Then it finishes one cell before it
starts the next, so that those behind can be packed away and those ahead can move to a faster shard.
"""

from collections.abc import Container

import numpy as np

from rbfoundry.check.space import Space
from rbfoundry.check.store import Room
from rbfoundry.core.deadline import Deadline
from rbfoundry.shard.books import WIRE, Books, new_tallies
from rbfoundry.shard.cell import Cell
from rbfoundry.shard.plan import Plan
from rbfoundry.shard.router import Router

SLICE_STATES = 16_384
SENDING_SLICE_STATES = 4096
"""Where most successors travel, a whole slice would swell the outboxes."""
SLICE_BYTES = 4 << 20
"""Of successors. A state has two in most spaces, but thousands in some."""
SEEDING_BYTES = 16 << 20
"""Seeding one cell goes through all the initial states. This much of that is a slice."""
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
        life: int,
        space: Space,
        max_bytes: int,
        slice_states: int = SLICE_STATES,
        reserve: int = RESERVE_STATES,
        slice_bytes: int = SLICE_BYTES,
        slice_seconds: float | None = None,
    ) -> None:
        self.space = space
        self.room = Room(max_bytes)
        self.cells: dict[int, Cell] = {}
        self.violation: bytes | None = None
        self.owed = 0
        """How many stored states must be expanded again for new cells."""
        self._life = life
        self._slice_states = slice_states
        self._slice_bytes, self._slice_seconds = slice_bytes, slice_seconds
        self._unseeded: list[Cell] = []
        self._reserve = reserve
        self._tenures = b""
        self._router: Router | None = None
        self._sealed: list[tuple[int, bytes]] = []
        self._packing_delay = 0
        self._queue: list[Cell] | None = None

    @property
    def router(self) -> Router:
        if self._router is None:
            raise RuntimeError("this shard has no plan yet")
        return self._router

    @property
    def stored(self) -> int:
        return sum(cell.stored for cell in self.cells.values())

    @property
    def frontier(self) -> int:
        return sum(cell.waiting for cell in self.queue())

    @property
    def border(self) -> int:
        return sum(cell.border_states for cell in self.cells.values())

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

    def queue(self) -> list[Cell]:
        """The cells with states waiting, in the order in which they will be finished."""
        if self._queue is None:
            for cell in self.cells.values():
                cell.notice(cell.arrivals)
            busy = [cell for cell in self.cells.values() if cell.waiting]
            self._queue = sorted(busy, key=lambda cell: cell.stored - cell.border_states, reverse=True)
        return self._queue

    def assign(self, plan: Plan) -> None:
        """Drop and start cells for the ranges that have changed hands, and settle the others with them."""
        lives, self._queue = {member.life for member in plan.members}, None
        self._sealed = [batch for batch in self.take_batches(flush=lives) if batch[0] in lives]
        tenures, self._tenures = self._tenures or plan.tenures, plan.tenures
        moved = np.frombuffer(tenures, np.uint8) != np.frombuffer(plan.tenures, np.uint8)
        for index in [index for index in self.cells if moved[index]]:
            self.cells.pop(index).drop()
        if moved.any():
            as_bits = int.from_bytes(np.packbits(moved, bitorder="little").tobytes(), "little")
            for cell in self.cells.values():
                cell.settle_with(moved, as_bits)
            self.owed = self.border
        adopted = [index for index in plan.ranges_of(self._life) if index not in self.cells]
        for index in adopted:
            self.cells[index] = Cell(index, len(plan.owners), self.space, self.room, self._reserve)
        stores = {index: cell.store for index, cell in self.cells.items()}
        self._router = Router(plan, self.space.width, stores, self.room.size // 2 + 2 * SLICE_BYTES)
        self._unseeded = [cell for cell in self._unseeded if not moved[cell.index]]
        self._unseeded += [self.cells[index] for index in adopted]
        self._seed_some()

    def seed(self, cell: Cell) -> None:
        cell.seed(self.router)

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
        arrived = sorted((cell for cell in queue if cell.arrivals), key=lambda cell: -len(cell.arrivals))
        turns = [(cell, cell.arrivals) for cell in arrived] + [(cell, cell.interior) for cell in queue[:1]]
        left = most = (
            self._slice_states if self.sends_little else min(self._slice_states, SENDING_SLICE_STATES)
        )
        for cell, frontier in turns:
            if frontier and left and self.violation is None and not sink.paused:
                done, self.violation = cell.expand(frontier, left, self.router)
                left -= done
        self._packing_delay = max(0, self._packing_delay - (most - left))
        if not all(cell.waiting for cell, _ in turns):
            self._queue = None
            self._pack_finished()
        return most - left

    def take_batches(self, flush: Container[int]) -> list[tuple[int, bytes]]:
        """Empty the outboxes that are full, and those of the lives in `flush`, as (life, batch)."""
        batches, self._sealed = self._sealed, []
        return batches + self._router.take_batches(flush) if self._router else batches

    def books(self) -> Books:
        cells = [cell for _, cell in sorted(self.cells.items())]
        generated = sum((cell.generated for cell in cells), new_tallies(len(self._tenures)))
        held = np.array([cell.held() for cell in cells], WIRE)
        ever = sum(cell.store.books.generated.states for cell in cells)
        return Books(generated.astype(WIRE).tobytes(), held.tobytes(), ever, self.stored)

    def _seed_some(self) -> None:
        count, self._queue = 1 + SEEDING_BYTES // max(self.space.initial_bytes, 1), None
        now, self._unseeded = self._unseeded[:count], self._unseeded[count:]
        for cell in now:
            self.seed(cell)

    def _repay(self) -> int:
        done = 0
        for cell in self.cells.values():
            while cell.debts and done < self._slice_states and not self.router.sink.paused:
                done += cell.repay(self.router)
        self.owed -= done
        self._pack_finished()
        return done

    def _pack_finished(self) -> None:
        """More shards make smaller ranges and more late arrivals. Neither may be what fills one."""
        is_cramped = self.room.used > CRAMPED * self.room.size
        if (self._packing_delay and not is_cramped) or self.violation is not None:
            return
        least = 1 if is_cramped else SMALL_SLICES * self._slice_states
        for cell in self.cells.values():
            large = cell.stored >= max(least, THIN_BORDER * cell.border_states)
            if large and not (cell.packed or cell.debts or cell.waiting):
                cell.pack(self._slice_states)

    def _unpack(self, index: int) -> None:
        """Each state that is unpacked puts off all packing by one expansion, which bounds the waste."""
        self.cells[index].unpack()
        self._packing_delay += self.cells[index].stored
