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
        """A pass credits the rules, and an answer's trail. A failure blames the rules that faults fed."""
        self._weights.verdicts += 1
        proposal = read_note(note)
        if proposal is None:
            return
        counts = self._weights.rule_verdicts[proposal.family]
        if verified:
            values = _joined([values for _, values in proposal.rules])
            _count(counts, counts[0], values)
            if proposal.story is not None:
                answers = self._weights.rule_answers[proposal.family]
                _count(answers, answers, values)
                self._retrace(proposal.family, proposal.story)
        elif trace is not None:
            faulty = {*trace.liars, *trace.crashers}
            abused = {
                step.type for step in trace.steps if isinstance(step, Receive) and step.sender in faulty
            }
            _count(counts, counts[1], _joined([values for kind, values in proposal.rules if kind in abused]))

    def _retrace(self, family: int, story: Story) -> None:
        if story.legible:
            counts = self._weights.edit_counts(family)
            for row, choices in zip(counts, (story.tries, story.trail), strict=True):
                _count(counts, row.reshape(-1), np.array(choices, np.uint16))


def _joined(values: list[bytes]) -> Counts:
    return np.frombuffer(b"".join(values), np.uint8).astype(np.uint16)


def _count(table: Counts, row: Counts, indices: Counts) -> None:
    """Count `indices` in one row of `table`."""
    np.add.at(row, indices, np.uint16(1))
    if row.max() > _FULL:
        table >>= 1
