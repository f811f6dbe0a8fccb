"""The test that a copy of a state must pass before it replaces anything, so that damage stays on one disk."""

from collections.abc import Iterator
from typing import Protocol

from rbfoundry.ledger.application import Reader
from rbfoundry.ledger.disk import DiskUnusable, Position
from rbfoundry.ledger.state import applied_position

STEP_BYTES = 1 << 20


class Copy(Reader, Protocol):
    def verify(self, start: bytes, size: int) -> bytes | None:
        """Read about `size` bytes from `start`, which tests their checksums. Returns the next key, if any."""


class DamagedRows(DiskUnusable):
    def __init__(self, why: str, near: bytes) -> None:
        super().__init__(why)
        self.near = near
        """The damage is within one step after this key."""


def require_at(copy: Reader, position: Position) -> None:
    """RocksDB takes some damage to a manifest for a torn write, and opens at an earlier state."""
    if (found := applied_position(copy)) != position:
        raise DiskUnusable(f"its state is damaged: a copy at entry {position.op} opens at entry {found.op}")


def verification(copy: Copy, position: Position, start: bytes = b"") -> Iterator[None]:
    """Steps that together read every row from `start` on. Raises DiskUnusable."""
    require_at(copy, position)
    key: bytes | None = start
    while key is not None:
        try:
            key = copy.verify(key, STEP_BYTES)
        except DiskUnusable as error:
            raise DamagedRows(str(error), key or b"") from None
        yield
