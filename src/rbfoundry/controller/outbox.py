"""The numbered frames that one peer has not acknowledged: the oldest in memory, the rest on disk."""

from collections import deque

from rbfoundry.controller.config import Limits
from rbfoundry.controller.scratch import Scratch

_FRAME_OVERHEAD = 64  # so that many tiny frames count for what they cost


class Outbox:
    """Frames are numbered from 1, and `acknowledged <= written <= last`."""

    def __init__(self, peer: int, scratch: Scratch, limits: Limits) -> None:
        self.acknowledged = self.written = self.last = 0
        self.backlog_bytes = 0
        self.spilled = 0  # how many of the frames are on disk
        self._peer, self._scratch, self._limits = peer, scratch, limits
        self._memory: deque[bytes] = deque()
        self._memory_bytes = 0

    def add(self, frame: bytes) -> None:
        if self.spilled or self._memory_bytes >= self._limits.link_memory_bytes:
            self._scratch.spill(self._peer, self.last + 1, frame)
            self.spilled += 1
        else:
            self._hold(frame)
        self.last += 1
        self.backlog_bytes += len(frame) + _FRAME_OVERHEAD

    @property
    def unwritten(self) -> bool:
        """Only frames in memory are in flight."""
        return self.written < self.last - self.spilled

    def write(self) -> bytes:
        """The frame numbered `written`, after counting it as written."""
        self.written += 1
        return self._memory[self.written - self.acknowledged - 1]

    def acknowledge(self, number: int) -> None:
        for _ in range(min(number - self.acknowledged, len(self._memory))):
            size = len(self._memory.popleft()) + _FRAME_OVERHEAD
            self._memory_bytes -= size
            self.backlog_bytes -= size
            self.acknowledged += 1
        self.written = max(self.written, self.acknowledged)
        while self.spilled and self._memory_bytes < self._limits.link_memory_bytes:
            self.spilled -= 1
            self._hold(self._scratch.unspill(self._peer, self.last - self.spilled))

    def rewind(self) -> None:
        self.written = self.acknowledged

    def abandon(self) -> None:
        """Drop everything. The peer will see the gap in the numbers, and know that it has to catch up."""
        if self.spilled:
            self._scratch.drop_spill(self._peer)
        self._memory.clear()
        self._memory_bytes = self.backlog_bytes = self.spilled = 0
        self.acknowledged = self.written = self.last = self.last + 1

    def _hold(self, frame: bytes) -> None:
        self._memory.append(frame)
        self._memory_bytes += len(frame) + _FRAME_OVERHEAD
