"""Turns notes into weights. It reads no clock and draws nothing, so equal notes give equal bytes."""

from collections.abc import Sequence
from enum import Enum

import msgspec
import numpy as np
from msgspec import Struct, field
from msgspec.structs import replace

from rbfoundry.core.errors import InputError
from rbfoundry.search.policy.fitting import fitted
from rbfoundry.search.policy.head import Head
from rbfoundry.search.policy.notes import Lesson, Note
from rbfoundry.search.policy.weights import HEADS, Policy, Table


class Folded(Enum):
    """What became of a note. Only the first two change the trainer."""

    CLOSED = "closed"  # it was learned and closed a round, so the policy is new
    LEARNED = "learned"
    UNUSED = "unused"  # it has no lesson, or its request has had its share of the round
    STALE = "stale"  # its weights are more than one round old, or of another lineage
    MALFORMED = "malformed"


class _Round(Struct, array_like=True):
    lessons: list[tuple[str, Lesson]] = field(default_factory=list)
    counts: dict[str, int] = field(default_factory=dict)  # of samples, for each request


class _State(Struct, array_like=True):
    tables: dict[str, Table]
    rounds: dict[str, _Round] = field(default_factory=dict)  # those that are open
    anchors: dict[str, Table] = field(default_factory=dict)  # the first mature table of each head


class Trainer:
    """Each head has rounds of its own. The caller must not fold a note twice."""

    def __init__(self, start: Policy, heads: Sequence[Head] = HEADS) -> None:
        """A table that fits no head is left out, as a search would ignore it."""
        self._heads = {head.name: head for head in heads}
        self._state = _State(start.fitting(heads))

    @classmethod
    def restore(cls, checkpoint: bytes, heads: Sequence[Head] = HEADS) -> "Trainer":
        """It carries on exactly as the one that was saved. Raises InputError on damage, or other heads."""
        trainer = cls(Policy(), heads)
        try:
            trainer._state = state = msgspec.msgpack.decode(checkpoint, type=_State)
        except (msgspec.DecodeError, UnicodeDecodeError) as error:
            raise InputError(f"the trainer's checkpoint is damaged: {error}") from None
        if cls(Policy(state.tables), heads).policy().tables != state.tables or not all(
            trainer._fits(lesson) for one in state.rounds.values() for _, lesson in one.lessons
        ):
            raise InputError("the trainer's checkpoint is for other heads")
        return trainer

    def checkpoint(self) -> bytes:
        return msgspec.msgpack.encode(self._state, order="deterministic")

    def policy(self) -> Policy:
        return Policy(dict(self._state.tables))

    def progress(self) -> dict[str, tuple[int, float]]:
        """For each head, the rounds that it has had, and how full the next one is."""
        policy, rounds = self.policy(), self._state.rounds
        return {
            name: (policy.rounds(name), sum(rounds.get(name, _Round()).counts.values()) / head.round_size)
            for name, head in self._heads.items()
        }

    def fold(self, data: bytes, lineage: str = "") -> Folded:
        """Takes microseconds, or up to a few seconds when it closes a round."""
        try:
            note = Note.from_bytes(data)
        except InputError:
            return Folded.MALFORMED
        if not all(map(self._fits, note.lessons)):
            return Folded.MALFORMED
        if lineage and note.lineage not in ("", lineage):
            return Folded.STALE
        results = [self._learn(note.request, lesson) for lesson in note.lessons]
        return next((result for result in Folded if result in results), Folded.UNUSED)

    def _fits(self, lesson: Lesson) -> bool:
        head, samples = self._heads.get(lesson.head), lesson.samples
        if not head or len(lesson.context) != head.contexts:
            return False
        if any(len(one.features) % 2 or len(one.values) not in (0, len(one.features)) for one in samples):
            return False
        features = np.frombuffer(b"".join(one.features for one in samples), "<u2")
        return bool(features.max(initial=0) < head.features)

    def _learn(self, request: str, lesson: Lesson) -> Folded:
        head, state = self._heads[lesson.head], self._state
        if (table := state.tables.get(head.name)) and lesson.rounds < table.rounds - 1:
            return Folded.STALE
        current = state.rounds.get(head.name, _Round())
        had = current.counts.get(request, 0)
        if not (samples := lesson.samples[: int(head.request_share * head.round_size) - had]):
            return Folded.UNUSED
        current.lessons.append((request, replace(lesson, samples=samples)))
        current.counts[request], state.rounds[head.name] = had + len(samples), current
        if sum(current.counts.values()) < head.round_size:
            return Folded.LEARNED
        if table and 0 < head.mature <= table.rounds:
            state.anchors.setdefault(head.name, table)
        lessons = state.rounds.pop(head.name).lessons
        state.tables[head.name] = fitted(head, table, lessons, state.anchors.get(head.name))
        return Folded.CLOSED
