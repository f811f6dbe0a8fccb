"""The successors that one shard keeps for ranges that are away, until those ask for their streams.

Without them, all that the shard expands meanwhile would have to be expanded again. They only save time: when
there are too many, they are dropped, and the streams owe them instead.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping, Sequence

import numpy as np

from rbfoundry.shard.router import MAX_BATCH_BYTES

MOST_BYTES, SHARE_OF_MEMORY = 32 << 20, 16


class Parking:
    def __init__(self, width: int, max_bytes: int) -> None:
        self._record = np.dtype([("by", np.uint16), ("tenures", np.uint8, 2), ("state", f"V{width}")])
        """A state with the kernel's label."""
        self._room = min(max_bytes // SHARE_OF_MEMORY, MOST_BYTES)
        self._records: defaultdict[int, bytearray] = defaultdict(bytearray)
        """By the range that they are for."""

    def add(self, parked: Iterable[tuple[int, bytes]]) -> bool:
        """False if they did not fit. It is then empty."""
        for target, records in parked:
            self._records[target] += records
        if not (fits := sum(map(len, self._records.values())) <= self._room):
            self._records.clear()
        return fits

    def release(self, granted: Mapping[int, Sequence[int]], tenures: bytes) -> Iterator[tuple[int, bytes]]:
        """Batches for the targets that were `granted` the streams of these sources, each with its target.

        What a source made before it last changed hands is dropped.
        """
        most = MAX_BATCH_BYTES // self._record.itemsize + 1
        for target in sorted(self._records.keys() & granted.keys()):
            records = np.frombuffer(self._records.pop(target), self._record)
            records = records[records["tenures"][:, 0] == np.frombuffer(tenures, np.uint8)[records["by"]]]
            records["tenures"][:, 1] = tenures[target]
            is_due = np.isin(records["by"], granted[target])
            if not is_due.all():
                self._records[target] += records[~is_due].tobytes()
            due = records[is_due]
            yield from ((target, due[at : at + most].tobytes()) for at in range(0, len(due), most))
