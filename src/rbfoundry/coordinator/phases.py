"""An open request as the scheduler holds it. Pure.

A request waits for one search for each distinct problem among its origins, and has a phase in each. Its own
phase is the earliest of those.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass, field
from enum import IntEnum, auto
from typing import NamedTuple

from rbfoundry.api import Effort, Question
from rbfoundry.catalog.records import AnyJob, LiveJob, Origin, RequestRecord
from rbfoundry.coordinator import policy
from rbfoundry.coordinator.candidates import Candidate
from rbfoundry.core.problem import ProblemId


class Phase(IntEnum):
    LOADING = auto()
    """The ledger has yet to say what it holds for the problem, or offered protocols are being proved."""
    SEARCHING = auto()
    PROVING = auto()
    """Its search is over. It waits for proofs, and for what other sizes or tariffs have to offer."""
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


@dataclass(slots=True, eq=False)
class Request:
    """An open request. It waits for its searches, or for one stored job that it must `run`.

    That job proves the protocols that it offers, or runs its plans once the ledger has fixed them.
    """

    record: RequestRecord
    inherited: bool
    """It was open before this coordinator led."""
    joined_at: float
    waiters: dict[ProblemId, "Waiter"] = field(default_factory=dict)
    run: AnyJob | None = None

    @property
    def phase(self) -> Phase:
        if self.record.offers_job:
            return Phase.LOADING
        phases = (waiter.phase for waiter in self.waiters.values())
        return min(phases, default=Phase.CONFIRMING if self.run else Phase.READY)


@dataclass(slots=True, eq=False)
class Waiter:
    """A request's part in one search."""

    record: RequestRecord
    origins: list[Origin]
    """Those of the request that have this problem."""
    began: Effort
    """The problem's effort when its own search began."""
    inherited: bool
    joined_at: float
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
    reviewed_at: float = -math.inf
    """The number and the time of the last review that looked at it."""

    @property
    def question(self) -> Question:
        return self.record.question
