"""Which range a state belongs to, and the outboxes in which successors wait for their ranges' owners.

A router serves one plan. It knows nothing of links, or of which states to expand.
"""

import weakref
from collections.abc import Callable, Container, Mapping
from typing import Any

import numpy as np
from numpy.typing import NDArray

from rbfoundry.check._native import ffi, lib
from rbfoundry.check.store import Sink, Store, drain
from rbfoundry.shard.plan import NOBODY, Plan

LABEL_BYTES: int = ffi.sizeof("Label")
"""Each state in a batch follows a label: the range that made it, that range's tenure, and its own range's."""
MIN_BATCH_BYTES = 64 << 10
MAX_BATCH_BYTES = 256 << 10
OUTBOX_BYTES = 8 << 20


class Router:
    """`stores` holds the ranges that are here. `capacity` is that of its sink."""

    def __init__(self, plan: Plan, width: int, stores: Mapping[int, Store], capacity: int = 0) -> None:
        if len(plan.key) not in (0, width):
            raise ValueError(f"a key of {len(plan.key)} bytes: expected {width}, or none")
        self._width, self._stores = width, dict(stores)
        self._incarnations = [member.incarnation for member in plan.members]
        self._batch_bytes = min(
            max(OUTBOX_BYTES // len(self._incarnations), MIN_BATCH_BYTES), MAX_BATCH_BYTES
        )
        self._owners = np.array(plan.owners, np.int32)
        self._route = self._owners.copy()
        members = len(self._incarnations)
        self._outboxes = ffi.new("Buffer[]", members + len(plan.owners))
        """One for each member, and then one for each range's parked successors."""
        self._parking = np.arange(members, len(self._outboxes), dtype=np.int32)
        weakref.finalize(self, _free_buffers, self._outboxes).atexit = False
        sizes: NDArray[np.uintp] = np.frombuffer(ffi.buffer(self._outboxes), np.uintp)[1::3]
        self._parked_sizes, self.sizes = sizes[members:], sizes[:members]
        """The bytes that wait for each member."""
        self._parts = {
            "key": ffi.from_buffer("uint8_t[]", plan.key) if plan.key else ffi.NULL,
            "tenures": ffi.from_buffer("uint8_t[]", plan.tenures),
            "route": ffi.from_buffer("int32_t[]", self._route),
            "outboxes": self._outboxes,
            "stores": ffi.new("Store *[]", len(plan.owners)),
        }
        for index, store in stores.items():
            self._parts["stores"][index] = store.native
        self._native = ffi.new("Router *", {"ranges": len(plan.owners), **self._parts})
        self.sink = Sink(self._native, capacity)

    @property
    def posted(self) -> int:
        """How many successors have gone by way of an outbox."""
        return int(self._native.posted)

    def range_of(self, state: bytes) -> int:
        return int(lib.router_range(self._native, state, self._width))

    def serve(self, ranges: NDArray[np.bool_], parked: NDArray[np.bool_] | bool = False) -> None:
        """From now on drop the successors outside these ranges, but for those that are to be `parked`."""
        self._route[:] = np.where(ranges, self._owners, np.where(parked, self._parking, NOBODY))

    def take_parked(self) -> list[tuple[int, bytes]]:
        """The successors that were parked since the last call, as (range, labelled states)."""
        targets = np.flatnonzero(self._parked_sizes).tolist()
        return [(target, drain(self._outboxes[len(self.sizes) + target])) for target in targets]

    def take_batches(self, flush: Container[int]) -> list[tuple[int, bytes]]:
        """Empty the full outboxes, and those of the incarnations in `flush`, as (incarnation, batch)."""
        batches = []
        most = 4 * MAX_BATCH_BYTES // (LABEL_BYTES + self._width) * (LABEL_BYTES + self._width)
        for slot in np.flatnonzero(self.sizes >= (1 if flush else self._batch_bytes)).tolist():
            incarnation, outbox = self._incarnations[slot], self._outboxes[slot]
            if outbox.used >= self._batch_bytes or (flush and incarnation in flush):
                records = drain(outbox)
                batches += [(incarnation, records[at : at + most]) for at in range(0, len(records), most)]
        return batches

    def deliver(self, batch: bytes, reopen: Callable[[int], None]) -> None:
        """Store each state with its range. One that is new to a closed store has `reopen` called first."""
        size = LABEL_BYTES + self._width
        count, rest = divmod(len(batch), size)
        if rest:
            raise ValueError(f"a batch of {len(batch)} bytes: expected labelled states of {size} each")
        done = ffi.new("size_t *")
        while (status := lib.router_deliver(self._native, batch, self._width, done, count)) != lib.DONE:
            index = self.range_of(batch[done[0] * size + LABEL_BYTES : (done[0] + 1) * size])
            if status != lib.STATE_LIMIT:
                self._stores[index].raise_if_full(status)
            reopen(index)


def _free_buffers(buffers: Any) -> None:
    for buffer in buffers:
        lib.free(buffer.bytes)
