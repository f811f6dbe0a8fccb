"""What an edit works on: some screened entries, with one rule picked out in each. Makes no edit itself."""

import numpy as np
from msgspec import Struct

from rbfoundry.search.roles.rows import (
    ACTION,
    AT,
    OFF,
    SENDERS,
    TEST_WIDTH,
    TESTED,
    TO,
    TYPE,
    Dice,
    Entries,
    Ints,
    Lines,
)
from rbfoundry.search.roles.sampler import Sampler


class Site(Struct):
    """`line` is the picked rule's genes, written back to `slot` afterwards. `pruned` is their effect."""

    entries: Entries
    slot: Ints
    line: Lines
    pruned: Lines
    variant: Ints
    dice: Dice
    sampler: Sampler

    def __len__(self) -> int:
        return len(self.slot)

    @property
    def each(self) -> Ints:
        return np.arange(len(self))

    @property
    def rules(self) -> Lines:
        rules: Lines = self.entries["rules"]
        return rules

    def reload(self) -> None:
        """Take up a change that was made to all the rules at once."""
        self.line[:] = self.rules[self.each, self.slot]

    def add(self, lines: Lines) -> None:
        """Put each line in its entry's first free slot. A full row loses its first rule."""
        self.rules[self.each, (self.rules[:, :, ACTION] == OFF).argmax(axis=1)] = lines

    def either_test(self) -> Ints:
        """The column shift of one of the rule's tests."""
        second = (self.pruned[:, TESTED + TEST_WIDTH] > 0) & self.dice.chance(len(self), 0.5)
        shift: Ints = second * TEST_WIDTH
        return shift

    def peers(self, column: Ints) -> Ints:
        """For half of the entries, the rules that should change in `column` as the picked rule does.

        Those send the same type, or test it. Once a rule has been split, its parts seldom can change alone.
        """
        each = self.each
        named = np.where(column < TESTED, TYPE, column - (column - TESTED) % TEST_WIDTH)
        alike: Ints = self.rules[each, :, named] == self.line[each, named, None]
        return alike & self.dice.chance(len(self), 0.5)[:, None]

    def set_role(self, column: Ints, bit: Ints, present: Ints) -> None:
        """Put a role into one of the rule's sets or take it out, and do the same for the rule's peers."""
        each, bits = self.each, bit[:, None] * self.peers(column)
        self.rules[each, :, column] = self.rules[each, :, column] & ~bits | bits * present[:, None]
        self.line[each, column] = self.line[each, column] & ~bit | bit * present

    def sent_types(self) -> Ints:
        sent: Ints = np.bitwise_or.reduce(1 << self.entries["pruned"][:, :, TYPE], axis=1) & ~1
        return sent

    def fresh_lines(self, sent: Ints) -> Lines:
        """Random rules over the types that each entry already sends."""
        lines = self.sampler.lines(len(self))
        lines[:, TYPE] = np.maximum(self.dice.member(sent), 1)
        for column in (TESTED, TESTED + TEST_WIDTH):
            lines[:, column] = self.dice.member(sent) * (lines[:, column] > 0)
        self.sampler.relay_repeats(lines)
        return lines

    def borrowed_lines(self) -> Lines:
        """One of each entry's own rules."""
        live = self.entries["pruned"][:, :, ACTION] != OFF
        lots = live * (self.dice.bytes(live.size).reshape(live.shape) | 1)
        lines: Lines = self.rules[self.each, lots.argmax(axis=1)]
        return lines

    def connect(self, line: Lines, column: Ints, bit: Ints) -> None:
        """A role that joins one of a rule's sets is of no use until the rules at the other end include it."""
        rules, bit = self.rules, bit[:, None].astype(np.int8)
        feeds = rules[:, :, TYPE] == line[:, TESTED, None]
        reads = rules[:, :, TESTED] == line[:, TYPE, None]
        at, to, senders = (column[:, None] == which for which in (AT, TO, SENDERS))
        rules[:, :, TO] |= bit * (feeds & at)
        rules[:, :, SENDERS] |= bit * (reads & at)
        rules[:, :, AT] |= bit * (reads & to | feeds & senders)
