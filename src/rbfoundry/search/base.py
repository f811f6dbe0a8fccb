"""What the searchers with and without a network have in common."""

from typing import Protocol

from rbfoundry.search.goal import Harvest
from rbfoundry.search.policy.guide import Guide
from rbfoundry.search.policy.weights import Policy


class _Referee(Protocol):
    harvest: Harvest

    def hand_over(self, *, everything: bool = False) -> None: ...

    def reject(self, source: str) -> None: ...


class BaseSearcher:
    """Not thread-safe. It holds no file or socket, so to stop a search, drop it."""

    _guide: Guide
    _referee: _Referee

    def set_policy(self, policy: Policy) -> None:
        self._guide.set_policy(policy)

    def take_notes(self, period: float | None) -> None:
        """Harvests are to have a note for each `period` seconds of work. A trained search then explores."""
        self._guide.period = period

    def reject(self, source: str) -> None:
        """Withdraw a text that was handed over but not confirmed, so that it bars no other."""
        self._referee.reject(source)

    def flush(self) -> Harvest:
        """Hand over the improvements that are being held back. For the end of a search, or a pause."""
        harvest = self._referee.harvest = Harvest()
        self._referee.hand_over(everything=True)
        return harvest
