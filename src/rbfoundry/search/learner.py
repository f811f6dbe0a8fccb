"""Turns saved verdicts and their traces into the policy's weights. Equal inputs give equal bytes."""

import numpy as np

from rbfoundry.core.trace import Receive, Trace
from rbfoundry.search.notes import Story, read_note
from rbfoundry.search.weights import Counts, Weights

_FULL = 30_000  # a table is halved when a count passes this, so that old evidence fades


class Learner:
    def __init__(self, weights: bytes | None = None) -> None:
        self._weights = Weights.from_bytes(weights)

    @property
    def verdicts(self) -> int:
        """How many verdicts it has been given, with or without a note."""
        return self._weights.verdicts

    def weights(self) -> bytes:
        """The whole state: a `Learner` made from it carries on exactly as this one would."""
        return self._weights.to_bytes()

    def learn(self, note: bytes, verified: bool, trace: Trace | None) -> None:
        """An answer credits its rules and its trail. A failure blames the rules that faults fed."""
        weights, proposal = self._weights, read_note(note)
        weights.verdicts += 1
        if proposal is None:
            return
        if verified and proposal.story is not None:
            _count_values(weights.rule_answers[proposal.family], proposal.values())
            self._retrace(proposal.family, proposal.story)
        elif trace is not None:
            faulty = {*trace.liars, *trace.crashers}
            abused = {
                step.type for step in trace.steps if isinstance(step, Receive) and step.sender in faulty
            }
            fed = b"".join([values for kind, values in proposal.rules if kind in abused])
            _count_values(weights.rule_blames[proposal.family], fed)

    def _retrace(self, family: int, story: Story) -> None:
        if story.legible:
            counts = self._weights.edit_counts(family)
            for row, choices in zip(counts, (story.tries, story.trail), strict=True):
                _count(counts, row.reshape(-1), np.array(choices, np.uint16))


def _count_values(row: Counts, values: bytes) -> None:
    _count(row, row, np.frombuffer(values, np.uint8).astype(np.uint16))


def _count(table: Counts, row: Counts, indices: Counts) -> None:
    """Count `indices` in one row of `table`."""
    np.add.at(row, indices, np.uint16(1))
    if row.max() > _FULL:
        table >>= 1
