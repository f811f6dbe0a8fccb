"""What the scheduler needs of any search, whether its problem has a size or a network."""

from rbfoundry.coordinator.shares import Claim
from rbfoundry.core.problem import ProblemId

SUSPECT_LOSSES = 8
"""A search that has lost this many workers in a row may be what kills them."""


class Staffed:
    def __init__(self, problem_id: ProblemId) -> None:
        self.id = problem_id
        self.workers = self.streams = self.losses = 0
        self.running = False
        """Whether its clock runs, which it does from its first worker until nobody needs the search."""

    @property
    def title(self) -> str:
        raise NotImplementedError

    @property
    def is_wanted(self) -> bool:
        """Whether a request needs it searched."""
        raise NotImplementedError

    def claim(self, engineers: frozenset[str], used: float, idle: bool = False) -> Claim:
        """A suspect search pays for its lost workers, or it would stay young and go first for ever."""
        suspect = self.losses >= SUSPECT_LOSSES
        return Claim(self.id, engineers, 1e3 if idle else used + self.losses * suspect, self.workers, suspect)
