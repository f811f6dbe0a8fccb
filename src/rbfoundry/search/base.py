"""What the searchers with and without a network have in common. Costs and limits are plain vectors."""

from abc import ABC, abstractmethod
from collections.abc import Callable, Iterable
from typing import Any, Generic, TypeVar

from rbfoundry.search.goal import Harvest
from rbfoundry.search.policy.guide import Guide
from rbfoundry.search.policy.weights import Policy

Costs = TypeVar("Costs")


class BaseReferee(ABC, Generic[Costs]):
    """`points` are the costs that have been reached, each by a name that can withdraw it."""

    def __init__(self, points: dict[object, Costs], as_costs: Callable[..., Costs]) -> None:
        self.points, self.as_costs = points, as_costs
        self.harvest, self.clock = Harvest(), 0.0
        self._rejected: set[str] = set()

    @abstractmethod
    def hand_over(self, *, everything: bool = False) -> None:
        """Check the candidates that are awaited or due, and harvest those that are right."""

    def reject(self, source: str) -> None:
        self._rejected.add(source)
        self.points.pop(source, None)


class BaseSearcher(ABC):
    """Not thread-safe. It holds no file or socket, so to stop a search, drop it."""

    _guide: Guide
    _referee: BaseReferee[Any]

    @abstractmethod
    def aim(self, targets: Iterable[tuple[int | None, ...]]) -> None:
        """Set the limits that open requests have on each cost."""

    def raise_bar(self, costs: tuple[int | None, ...]) -> None:
        """Note costs that someone has reached already. Only what improves on them is handed over."""
        self._referee.points[costs] = self._referee.as_costs(costs)

    def lower_bar(self, costs: tuple[int | None, ...]) -> None:
        """Withdraw costs that were given to `raise_bar`, since their text was not confirmed."""
        self._referee.points.pop(costs, None)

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
