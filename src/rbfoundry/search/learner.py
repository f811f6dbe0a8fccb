"""Turns saved verdicts and their traces into the policy's weights. Equal inputs give equal bytes."""

import numpy as np

from rbfoundry.core.trace import Receive, Trace
from rbfoundry.search.notes import Story, read_note
from rbfoundry.search.weights import Counts, Weights

_FULL = 30_000  # a table is halved when a count passes this, so that old evidence fades
_USES, _BLAMES = 0, 1


class Learner:
    def __init__(self, weights: bytes | None = None) -> None:
        self._weights = Weights.from_bytes(weights)
        self._tallies = [_Tally(table) for table in self._weights.rule_verdicts]

    @property
    def verdicts(self) -> int:
        """How many verdicts it has been given, with or without a note."""
        return self._weights.verdicts

    def weights(self) -> bytes:
        """The whole state: a `Learner` made from it carries on exactly as this one would."""
        for tally in self._tallies:
            tally.settle()
        return self._weights.to_bytes()

    def learn(self, note: bytes, verified: bool, trace: Trace | None) -> None:
        """A pass credits the rules, and an answer's trail. A failure blames the rules that faults fed."""
        self._weights.verdicts += 1
        proposal = read_note(note)
        if proposal is None:
            return
        tally = self._tallies[proposal.family]
        if verified:
            tally.count(_USES, values := proposal.values())
            if proposal.story is not None:
                answers = self._weights.rule_answers[proposal.family]
                _count(answers, answers, np.frombuffer(values, np.uint8).astype(np.uint16))
                self._retrace(proposal.family, proposal.story)
        elif trace is not None:
            faulty = {*trace.liars, *trace.crashers}
            abused = {
                step.type for step in trace.steps if isinstance(step, Receive) and step.sender in faulty
            }
            tally.count(_BLAMES, b"".join([values for kind, values in proposal.rules if kind in abused]))

    def _retrace(self, family: int, story: Story) -> None:
        if story.legible:
            counts = self._weights.edit_counts(family)
            for row, choices in zip(counts, (story.tries, story.trail), strict=True):
                _count(counts, row.reshape(-1), np.array(choices, np.uint16))


class _Tally:
    """Counts as `_count` does, but gathers values for as long as they could not fill the table."""

    __slots__ = ("_gathered", "_room", "_table")

    def __init__(self, table: Counts) -> None:
        self._table, self._gathered, self._room = table, (bytearray(), bytearray()), 0

    def count(self, row: int, values: bytes) -> None:
        self._gathered[row].extend(values)
        self._room -= len(values)
        if self._room < 0:
            self.settle()

    def settle(self) -> None:
        """Only the last values can have filled it, so it is halved at the same verdict as ever."""
        for row, values in zip(self._table, self._gathered, strict=True):
            if values:
                row += np.bincount(np.frombuffer(bytes(values), np.uint8), minlength=len(row)).astype(
                    row.dtype
                )
                values.clear()
        if (most := int(self._table.max())) > _FULL:
            self._table >>= 1
            most >>= 1
        self._room = _FULL - most


def _count(table: Counts, row: Counts, indices: Counts) -> None:
    """Count `indices` in one row of `table`."""
    np.add.at(row, indices, np.uint16(1))
    if row.max() > _FULL:
        table >>= 1
