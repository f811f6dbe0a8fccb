"""What every search has, whether its problem is a size or a network, and the phases of a request. Pure.

However many requests a problem has, whatever their budgets, it has one search. A request waits for one search
for each distinct problem among its origins, and has a phase in each. Its own phase is the earliest of those.
"""

import hashlib
import math
from abc import ABC, abstractmethod
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field
from enum import IntEnum, auto
from typing import Any, Generic, NamedTuple, TypeVar

from msgspec.structs import replace

from rbfoundry.api import Effort
from rbfoundry.catalog.records import (
    Aim,
    AnyJob,
    PriceJob,
    ProblemJob,
    ProveJob,
    RequestRecord,
    ResizeJob,
    SearchRecord,
    aim_of,
    encode,
)
from rbfoundry.coordinator import time_limits
from rbfoundry.coordinator.lost_finds import Costs, LostFinds
from rbfoundry.coordinator.shares import Claim
from rbfoundry.core.problem import Problem, ProblemId
from rbfoundry.net import timing
from rbfoundry.net.messages import Advice, JobReport, SearchOrder, Work

SUSPECT_LOSSES = 8
"""A search that has lost this many workers in a row, or failed on them, may be the cause."""
MOST_GIVEN_UP = 3
"""Of the jobs that ended without a result, an answer tells of so many."""
ADVICE_A_SECOND = 1000
"""How many workers of one problem are told of its new finds, at most."""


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

    On a `roomy` cluster, a search may last longer, and its winner is run a moment before it ends. One that
    `has_backlog` is crowded, with more searches than any one request has.
    """

    clock: float
    version: int
    attempts: Mapping[str, int]
    workers: int
    roomy: bool
    has_backlog: bool = False


@dataclass(slots=True, eq=False)
class Request:
    """An open request. It waits for its searches, or for one stored job that it must `run`.

    That job proves the protocols that it offers, or runs its plans once the ledger has fixed them.
    """

    record: RequestRecord
    inherited: bool
    """It was open before this coordinator led."""
    joined_at: float
    searches: list["Search[Any]"] = field(default_factory=list)
    run: AnyJob | None = None

    @property
    def phase(self) -> Phase:
        if self.record.offers_job:
            return Phase.LOADING
        phases: list[Phase] = [search.waiters[self.record.id].phase for search in self.searches]
        return min(phases, default=Phase.CONFIRMING if self.run else Phase.READY)


@dataclass(slots=True, eq=False)
class Waiter:
    """A request's part in one search."""

    record: RequestRecord
    began: Effort
    """The problem's effort when its own search began."""
    searched: bool
    """It has needed some search, or may have under an earlier coordinator."""
    phase: Phase = field(default=Phase.LOADING, kw_only=True)


W = TypeVar("W", bound=Waiter)


class Search(ABC, Generic[W]):
    def __init__(self, problem_id: ProblemId) -> None:
        self.id = problem_id
        self.record, self.unsaved = SearchRecord(), False
        self._lost = LostFinds(self.record)
        self.waiters: dict[str, W] = {}
        self.workers = self.streams = self.losses = 0
        self.error, self.failed_at = "", -math.inf
        """The last error that ended it on a worker."""
        self.running = False
        """Whether its clock runs."""
        self.advised_at = self.stirred_at = self._settled_at = -math.inf

    @property
    @abstractmethod
    def title(self) -> str: ...

    @abstractmethod
    def join(self, request: Request) -> None: ...

    @abstractmethod
    def searching(self) -> list[W]:
        """The requests that need it searched."""

    @abstractmethod
    def spend(self, effort: Effort) -> None: ...

    @abstractmethod
    def heard(self, worker: str, work: Work, clock: float) -> bool:
        """Returns whether any of the finds is news."""

    @abstractmethod
    def reported(self, job: ProblemJob, report: JobReport) -> None:
        """One of its jobs has advanced, or is done."""

    @abstractmethod
    def review(self, moment: Moment) -> float:
        """Bring each request's phase up to date.

        Returns the seconds until the next deadline that it knows of, or infinity.
        """

    @abstractmethod
    def jobs(self, moment: Moment) -> Iterable[tuple[AnyJob, bool]]:
        """Each with whether its requests wait for it."""

    @abstractmethod
    def order(self, now: float) -> SearchOrder | None:
        """For any of its workers, but for the stream."""

    @property
    @abstractmethod
    def is_timed(self) -> bool:
        """Whether time or effort alone may change what it needs. Otherwise only news can."""

    @property
    def is_over(self) -> bool:
        return not self.waiters

    @property
    def is_loading(self) -> bool:
        return any(waiter.phase is Phase.LOADING for waiter in self.waiters.values())

    def affected(self) -> Iterable["Search[Any]"]:
        """The other searches for which it has had news since this was last called."""
        return ()

    def claim(self) -> Claim | None:
        """A suspect search pays for its lost workers, or it would stay young and go first for ever."""
        if not (waiters := self.searching()):
            return None
        used, suspect = min(map(self._used, waiters)), self.losses >= SUSPECT_LOSSES
        engineers = frozenset(waiter.record.engineer for waiter in waiters)
        return Claim(self.id, engineers, used + self.losses * suspect, suspect)

    def stir(self, now: float) -> None:
        """It has news."""
        self.stirred_at = now

    def change(self, **fields: object) -> None:
        self.record, self.unsaved = replace(self.record, **fields), True

    def note_unfinished(self, job: ProblemJob, why: str) -> None:
        """A job has met a limit, or was given up for a reason `why`. Answers say what they may lack by it."""
        match job:
            case PriceJob():
                what = "the pricing of the atlas's plans"
            case ResizeJob():
                what = "the resizing of the atlas's protocols"
            case ProveJob() if why or not job.local:
                what = "the proof of a find"
            case _:
                return
        if not self.is_loading:
            self._note_given_up(f"{what} did not finish: {why or 'it was too large'}")

    def _note_given_up(self, note: str) -> None:
        if note not in self.record.given_up:
            self.change(given_up=(*self.record.given_up, note)[-MOST_GIVEN_UP:])

    def _predates(self, aim: Aim, arrivals: Iterable[float]) -> bool:
        """Whether it was searched before an engineer's offer arrived as its best, which is a new start."""
        since = (max(0.0, self.record.effort.seconds - arrival) for arrival in arrivals)
        return any(aim.seconds > seconds + timing.PULSE for seconds in since)

    def _forget_lost(self, known: Collection[Costs], patience: float) -> None:
        longest = max([patience, *(waiter.record.question.seconds or 0 for waiter in self.waiters.values())])
        self._lost.forget(known, self.record.effort.seconds, longest)

    def _save_unproven(self, finds: Iterable[Costs], proven: Collection[Costs]) -> None:
        if (unproven := self._lost.unproven(finds, proven)) != self.record.unproven:
            self.change(unproven=unproven)

    def settle(self, clock: float) -> None:
        """Count the time since this was last called. That must be done before `running` changes."""
        if self.running and clock > self._settled_at:
            self.spend(Effort(clock - self._settled_at))
        self._settled_at = clock

    def _used(self, waiter: W) -> float:
        """The CPU time that has gone into what a request waits for."""
        question = waiter.record.question
        has_one_aim = question.is_on_network or question.prefer != "fastest"
        if question.seconds is None and has_one_aim and (aim := self.record.aims.get(aim_of(question))):
            return aim.cpu_seconds
        return max(0.0, self.record.effort.cpu_seconds - waiter.began.cpu_seconds)

    def _time_left(self, waiter: W, seconds: float, has_answer: bool) -> float:
        """Of the time that a request has asked for."""
        own = self.record.effort - waiter.began
        tried = own.cpu_seconds >= time_limits.owed_for(seconds, has_answer)
        return max(seconds - own.seconds, 0.0 if tried else timing.PULSE)

    def _order(self, problem: Problem, advice: Advice, *name: str) -> SearchOrder:
        """The id outlasts a coordinator, so workers keep their progress.

        It changes with the generation, so that they forget what they built on a doubted protocol.
        """
        seeds = (waiter.record.question.seed for waiter in self.searching())
        seed = next((seed for seed in seeds if seed is not None), None)
        identity = encode((self.id, *name, seed, self.record.generation))
        return SearchOrder(
            int.from_bytes(hashlib.sha256(identity).digest()[:7]), self.id, problem, seed, 0, advice
        )
