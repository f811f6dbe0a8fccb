"""Divides time among tasks in proportion to shares that may change from one turn to the next."""

from collections.abc import Mapping
from typing import Generic, TypeVar

T = TypeVar("T")


class Shares(Generic[T]):
    """A stride scheduler. A task earns no credit while its share is 0."""

    def __init__(self) -> None:
        self._used: dict[T, float] = {}  # time, divided by the share that the task then had
        self._turn: tuple[T, float] | None = None  # the last task, and its share
        self._owed = 0.0

    def choose(self, shares: Mapping[T, float]) -> T:
        """The task that is furthest behind, or the first of several. Some share must be over 0."""
        if self._turn:  # A turn that raised the task's share is charged at the new one.
            last, share = self._turn
            self._used[last] += self._owed / max(share, shares.get(last, 0))
        task = min((one for one in shares if shares[one]), key=lambda one: self._used.get(one, 0))
        now, self._turn, self._owed = self._used.get(task, 0), (task, shares[task]), 0
        self._used = {one: max(self._used.get(one, 0) - now, 0) for one in shares}
        return task

    def charge(self, time: float) -> None:
        """To the task that was chosen last."""
        self._owed += time
