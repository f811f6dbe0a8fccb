"""The requests of one size's search, filed so that no review has to walk them all. Pure."""

from collections import defaultdict
from collections.abc import Collection, Hashable
from itertools import islice
from typing import Any

from rbfoundry.catalog.records import aim_of
from rbfoundry.coordinator.phases import Waiter
from rbfoundry.coordinator.queues import KeyedQueue

MOST_REVIEWED = 128
"""In one review, which is one step of the coordinator's loop."""


class Waiters(dict[str, Waiter]):
    """By request, eldest first. Whoever changes a waiter calls `file`."""

    def __init__(self) -> None:
        self._lines = defaultdict[tuple[str, bool], KeyedQueue[str]](KeyedQueue)
        """Each engineer's single requests, and their batches', by when they were last reviewed."""
        self._kinds = defaultdict[Hashable, KeyedQueue[str]](KeyedQueue)
        """Those that ask the same of their search but for their budgets, the loosest first."""
        self._kind_of: dict[str, Hashable] = {}

    def file(self, waiter: Waiter, has_answer: bool = False) -> None:
        record, question = waiter.record, waiter.question
        line, aims = (record.engineer, record.bulk), (aim_of(question), *map(aim_of, waiter.goals))
        wishes = question.seconds and True, question.first, question.prefer, question.seed is None
        needs = waiter.phase, waiter.lead, *waiter.awaited, *(run.id for run in waiter.runs)
        if (kind := (line, aims, wishes, has_answer, needs)) != self._kind_of.get(record.id):
            if record.id in self:
                _discard(self._kinds, self._kind_of[record.id], record.id)
            self[record.id], self._kind_of[record.id] = waiter, kind
            self._kinds[kind].put(record.id, (-question.most_messages, record.number))
        self._lines[line].put(record.id, (waiter.review, record.number))

    def remove(self, request_id: str) -> None:
        record = self.pop(request_id).record
        _discard(self._lines, (record.engineer, record.bulk), request_id)
        _discard(self._kinds, self._kind_of.pop(request_id), request_id)

    @property
    def typical(self) -> Collection[Waiter]:
        """Those that the search goes by: all, or of very many, one of each kind."""
        if len(self) <= MOST_REVIEWED:
            return self.values()
        return [self[kind.first] for kind in self._kinds.values()]

    @property
    def has_single(self) -> bool:
        """Whether any is no part of a batch."""
        return not all(is_bulk for _, is_bulk in self._lines)

    def any_reviewed_by(self, review: int) -> bool:
        """Whether any has had no later review than that one."""
        return any(line.lowest[0] <= review for line in self._lines.values())

    def to_review(self) -> list[Waiter]:
        """Of each line, as many as of any other: those that have gone longest without. File each again."""
        if len(self) <= MOST_REVIEWED:
            return list(self.values())
        each = max(1, MOST_REVIEWED // len(self._lines))
        return [self[name] for line in self._lines.values() for name in islice(line.take(), each)]


def _discard(queues: dict[Any, KeyedQueue[str]], name: Hashable, request_id: str) -> None:
    queues[name].discard(request_id)
    if not queues[name]:
        del queues[name]
