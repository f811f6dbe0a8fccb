"""An open request as the scheduler holds it. Pure.

A request for a size waits in the search of that size, and one on a network has tasks cut from it.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field
from enum import IntEnum, auto
from typing import NamedTuple, Protocol

from rbfoundry.api import Effort, Question
from rbfoundry.catalog.records import AnyJob, LiveJob, RequestRecord
from rbfoundry.coordinator import policy
from rbfoundry.coordinator.sizes.candidates import Candidate
from rbfoundry.core.problem import ProblemId


class Phase(IntEnum):
    LOADING = auto()
    """The ledger has yet to say what it holds for the problem, or offered protocols are being proved."""
    SEARCHING = auto()
    PROVING = auto()
    """Its search is over. It waits for proofs, and for what other sizes have to offer."""
    CONFIRMING = auto()
    """It waits only for the live run of its answer."""
    READY = auto()
    """The ledger is asked to close it, and tests that again."""


class Moment(NamedTuple):
    """What a review goes by. `attempts` says which keys need a live run.

    Requests wait for so many `problems`. On a `roomy` cluster, a search may last longer, and its winner is
    run a moment before it ends.
    """

    clock: float
    version: int
    attempts: Mapping[str, int]
    workers: int
    problems: int

    @property
    def roomy(self) -> bool:
        return policy.ROOMY_WORKERS * (self.problems - 1) < self.workers


class Searched(Protocol):
    phase: Phase


@dataclass(slots=True, eq=False)
class Request:
    """An open request. It waits for its search, or for one stored job that it must `run`.

    That job proves the protocols that it offers, or runs its plans once the ledger has fixed them.
    """

    record: RequestRecord
    search: Searched | None = None
    run: AnyJob | None = None

    @property
    def phase(self) -> Phase:
        if self.search:
            return self.search.phase
        return Phase.LOADING if self.record.offers_job else Phase.CONFIRMING if self.run else Phase.READY


@dataclass(slots=True, eq=False)
class Waiter:
    """A request's part in the search of its size."""

    record: RequestRecord
    began: Effort
    """The problem's effort when its own search began."""
    searched: bool
    """It has needed some search, or may have under an earlier coordinator."""
    phase: Phase = Phase.LOADING
    goals: list[Question] = field(default_factory=list)
    left: float = math.inf
    """What it still needs searched for, and for how many seconds."""
    finds_until: float | None = None
    """Once its search is over, the time of the last find that it waits for."""
    awaited: list[Candidate] = field(default_factory=list)
    """The candidates whose proofs it would wait for if its search ended now."""
    runs: list[LiveJob] = field(default_factory=list)
    lead: ProblemId | None = None
    """On a crowded cluster, a smaller size that is searched in this problem's place."""
    review: int = 0
    """The number of the last review that looked at it."""

    @property
    def question(self) -> Question:
        return self.record.question
