"""What a replica still takes as its disk fills.

Verdicts stop first, and leave a reserve for engineers. Small commands stop last, so that work can be
cancelled and a coordinator can take the lead. Queries need no room.
"""

import enum

SMALL_COMMAND_BYTES = 4 << 10
LAST_RESERVE_BYTES = 16 << 20
COMMAND_RESERVE_BYTES = 64 << 20
BULK_RESERVE_BYTES = 1 << 30
MAX_COMPACTION_BYTES = 3 << 30


class Room(enum.IntEnum):
    """Each includes those before it."""

    NONE = enum.auto()
    SMALL_COMMANDS = enum.auto()
    COMMANDS = enum.auto()
    BULK = enum.auto()

    @classmethod
    def left(cls, free: int, bulk_reserve: int) -> "Room":
        if free < COMMAND_RESERVE_BYTES:
            return cls.NONE if free < LAST_RESERVE_BYTES else cls.SMALL_COMMANDS
        return cls.COMMANDS if free < bulk_reserve else cls.BULK

    @classmethod
    def needed(cls, size: int, *, bulk: bool) -> "Room":
        if bulk:
            return cls.BULK
        return cls.SMALL_COMMANDS if size <= SMALL_COMMAND_BYTES else cls.COMMANDS


def bulk_reserve(disk_bytes: int, state_bytes: int) -> int:
    """It grows with the state, which a compaction copies in part. A small disk keeps half of itself."""
    return min(BULK_RESERVE_BYTES + min(state_bytes, MAX_COMPACTION_BYTES), disk_bytes // 2)
