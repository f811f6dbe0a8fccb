"""Candidates as fixed-width rows, laid out as in native/screen.h. Knows nothing of what makes one good.

A row is a line of role sizes and then one line for each rule. Sets are bit masks over roles. A count is an
offset from none, half or all of its test's set, so it keeps its meaning when a role changes size.
"""

from enum import IntEnum
from typing import Any

import numpy as np
from numpy.typing import NDArray

from rbfoundry.search.roles._native import lib

ROLES: int = lib.ROLES
RULES: int = lib.RULES
TYPES: int = lib.TYPES
LINE = 16
EVERY_ROLE = (1 << ROLES) - 1
ABSENT = LINE - 1  # the column of sizes that says how many nodes short of the whole group a row is
DEADLINE = LINE - 2  # and the one that says within how many steps it must deliver; 0 for any

# Columns of a rule's line. A second test follows the first, TEST_WIDTH columns on.
ACTION, TYPE, TO, NEXT, AT, TESTED, SENDERS, ANCHOR, OFFSET = range(9)
TEST_WIDTH = 4
TRIGGER = slice(TESTED, TESTED + 2 * TEST_WIDTH)
SECOND_TEST = slice(TESTED + TEST_WIDTH, TESTED + 2 * TEST_WIDTH)
# In a pruned row, the anchor and the offset give way to the set's size and the count itself.
SET_SIZE, COUNT = ANCHOR, OFFSET
MASKS = [AT, TO, SENDERS, SENDERS + TEST_WIDTH]

OFF, SEND, RELAY, DELIVER = range(4)
FROM_NONE, FROM_HALF, FROM_ALL = range(3)
FATES = 11


class Kind(IntEnum):
    """The trial that a candidate failed."""

    PASSED = 0
    QUIET = 1  # the run with no faulty node
    FLOOD = 2
    INTEGRITY = 3
    VALIDITY = 4
    TOTALITY = 5  # and consistency


ENTRY = np.dtype(
    [
        ("sizes", np.int8, LINE),
        ("rules", np.int8, (RULES, LINE)),
        ("pruned_sizes", np.int8, LINE),
        ("pruned", np.int8, (RULES, LINE)),
        ("level", np.int8),
        ("kind", np.int8),
        ("steps", np.int8),
        ("victim", np.int8),
        ("witness", np.int8),
        ("occupied", np.int8),
        ("messages", np.int16),
        ("bulk", np.int16),
        ("ringed", np.int16),
        ("digest", np.uint32),
        ("traffic", np.uint32),
        ("fates", np.int8, RULES),
        ("gaps", np.int8, RULES),
        ("starved", np.int8, RULES),
        ("heard", np.int8, (ROLES, 8)),
        ("choice", np.int32),  # the policy's choice that made this entry
        ("opening", np.int32),  # its first choice since the last ancestor that passed
        ("bar", np.int32),  # that ancestor's price
    ]
)
_OPAQUE = np.dtype((np.void, ENTRY.itemsize))

Entries = NDArray[np.void]
Lines = NDArray[np.int8]
Ints = NDArray[Any]
Floats = NDArray[np.float64]


def blank(count: int) -> Entries:
    return np.zeros(count, ENTRY)


def take(entries: Entries, indices: Ints) -> Entries:
    """`entries[indices]`. numpy copies opaque records many times faster than records with fields."""
    return entries.view(_OPAQUE).take(indices).view(ENTRY)


def put(entries: Entries, indices: Ints, values: Entries) -> None:
    """`entries[indices] = values`, as fast as `take`."""
    entries.view(_OPAQUE).put(indices, values.view(_OPAQUE))


def join(*parts: Entries) -> Entries:
    return np.concatenate([part.view(_OPAQUE) for part in parts]).view(ENTRY)


def absent(entries: Entries) -> int:
    """How many nodes short of the whole group these entries are. Those of one climb or descent all agree."""
    return int(entries["sizes"][0, ABSENT])


def cost(entry: Entries) -> tuple[int, int]:
    """The messages and steps of one entry."""
    return int(entry["messages"][0]), int(entry["steps"][0])


def plain(entries: Entries) -> Entries:
    """Copies of costed entries with no dead parts, whose counts do not follow their sets."""
    copies = entries.copy()
    copies["sizes"], copies["rules"] = entries["pruned_sizes"], entries["pruned"]
    copies["rules"][:, :, [ANCHOR, ANCHOR + TEST_WIDTH]] = FROM_NONE
    return copies


def set_deadline(entries: Entries, steps: Ints | int) -> None:
    """From their next costing, the screens fail those that take more steps. 0 lifts the deadline."""
    entries["sizes"][:, DEADLINE] = entries["pruned_sizes"][:, DEADLINE] = np.minimum(steps, 127)


def split_role(entries: Entries, old: Ints, new: Ints, moved: Ints) -> None:
    """Move nodes from each entry's role `old` to an empty role that acts just like it."""
    each = np.arange(len(entries))
    entries["sizes"][each, old] -= moved
    entries["sizes"][each, new] += moved
    masks, old, new = entries["rules"][:, :, MASKS], old[:, None, None], new[:, None, None]
    entries["rules"][:, :, MASKS] = masks & ~(1 << new) | (masks >> old & 1) << new


class Dice:
    """Random bytes, drawn in bulk because a call to the generator costs more than a small batch's work."""

    _STOCK = 1 << 16

    def __init__(self, seed: int) -> None:
        self.generator = np.random.default_rng(seed % 2**64)
        self._bytes = np.empty(0, np.uint8)

    def bytes(self, count: int) -> Ints:
        if count > len(self._bytes):
            words = self.generator.bit_generator.random_raw(max(count, self._STOCK) // 8 + 1)
            self._bytes = words.view(np.uint8)
        drawn, self._bytes = self._bytes[:count], self._bytes[count:]
        return drawn

    def chance(self, count: int, probability: float) -> NDArray[np.bool_]:
        return self.bytes(count) < round(probability * 256)

    def below(self, count: int, limit: int | Ints) -> Ints:
        return self.bytes(2 * count).view(np.uint16).astype(np.intp) * limit >> 16

    def member(self, sets: Ints) -> Ints:
        """One member of each bit mask, all equally likely; 0 from an empty one."""
        members: Ints = _MEMBERS[sets, self.bytes(len(sets))]
        return members


def _members() -> Ints:
    bits = np.arange(1 << TYPES)[:, None] >> np.arange(TYPES) & 1
    in_order = np.argsort(-bits, axis=1, kind="stable")
    return np.take_along_axis(in_order, bits.sum(axis=1)[:, None] * np.arange(256) >> 8, axis=1).astype(
        np.int8
    )


_MEMBERS = _members()
