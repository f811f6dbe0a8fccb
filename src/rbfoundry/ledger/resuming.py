"""What must be remembered of a life, apart from its disk, for it to go on after it has stopped."""

import msgspec

from rbfoundry.ledger.claims import Claims
from rbfoundry.ledger.disk import Disk, Meta, Position
from rbfoundry.ledger.messages import Standing


class Memory(msgspec.Struct, frozen=True):
    """It may be used once, and must be kept where it cannot go back in time with the disk."""

    index: int
    life: int
    born: int
    claims: Claims
    standing: Standing
    meta: Meta
    synced: Position
    """What the log had synced when the life last sent a message."""

    def is_held_by(self, disk: Disk) -> bool:
        """Whether the disk has all that the life promised and acknowledged."""
        return (
            disk.meta.identity == self.meta.identity
            and (self.meta.blank or not disk.meta.blank)
            and disk.meta.view >= self.meta.view
            and (self.synced.op < disk.log.base.op or disk.log.view_at(self.synced.op) == self.synced.view)
        )
