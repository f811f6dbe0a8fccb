"""What the requests for one origin on a network share. Pure.

A search looks only within its own limits on delay and sends, which are its aim. So the effort, the finds and
the best plan belong to an `AimSearch`, and serve only the requests with those limits. The problem's
`OriginSearch` holds its record in the ledger, and hears of the proofs. What is a request's own is in
stakes.py.

Workers search in turns. A turn starts from the best plan in the ledger, and saves its own best before it is
reported. So effort that is counted has never left a plan behind, and a lost turn is simply taken again. A
plan that is too large to prove within a task gets a job of its own. Until a search has a plan, its progress
is only in one worker's memory, so it is given up only after one searcher has lasted.
"""

import math
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, NamedTuple
from weakref import WeakValueDictionary

from msgspec.structs import replace

from rbfoundry.api import Effort, Question
from rbfoundry.catalog.atlas.preferences import rank_of
from rbfoundry.catalog.records import Aim, Costs, Indexed, ProveJob, SearchRecord, aim_of
from rbfoundry.cluster.messages import JobReport
from rbfoundry.coordinator import policy
from rbfoundry.coordinator.networks.proofs import TOO_LARGE, Proof, Proofs
from rbfoundry.coordinator.progress import MOST_AIMS, Progress, unfinished
from rbfoundry.core.problem import ProblemId

if TYPE_CHECKING:
    from rbfoundry.coordinator.networks.stakes import Stake

MOST_PROOFS = 6
"""Of one aim's finds, at a time."""


class Goal(NamedTuple):
    """Of the requests with one aim, those with one goal share their rounds."""

    budget: int | None
    first: bool
    is_timed: bool

    @classmethod
    def of(cls, question: Question) -> "Goal":
        return cls(question.budget, question.first, question.seconds is not None)


@dataclass(slots=True)
class Round:
    """The turns for one goal that overlap. `leader` is the best one's rank, and whether it was cut short."""

    began_at: float
    started: int = 0
    running: int = 0
    leader: tuple[tuple[float, ...], bool] = ((math.inf,), True)


@dataclass(slots=True, eq=False)
class AimSearch:
    """The search of one origin within some limits. All questions with its aim rank plans as this one does."""

    name: int
    question: Question
    progress: Progress
    settled_at: float
    stakes: dict[str, "Stake"] = field(default_factory=dict)
    """By request."""
    worth: float = 0.0
    """The groups that their origins add up to."""
    best: Indexed | None = None
    """As the latest turns and proofs have told."""
    rounds: dict[Goal, Round] = field(default_factory=dict)
    streams: int = 0
    """The turns that have begun."""
    holder: str = ""
    """The worker whose turn was cut short in the lead, and which can go on with it."""
    timed: int = 0
    """The requests with a `--time` that have had a worker. Their clock runs on while they wait for one."""
    finds: Proofs = field(default_factory=Proofs)
    lost: Costs = ()
    """Those of the best find whose text has gone, with an earlier coordinator or to make room."""
    lost_at: Effort = field(default_factory=Effort)
    """Its effort when it began to look for that find again."""
    left_over: Proof | None = None
    """The slow proof that a batch did not wait for. Idle workers finish it, for the next request."""

    def __post_init__(self) -> None:
        self.lost, self.lost_at = self.aim.unproven, self.effort

    @property
    def aim(self) -> Aim:
        """How far it has got since anything was last doubted."""
        return self.progress.record.aims.get(self.name) or Aim()

    @property
    def effort(self) -> Effort:
        """All that it has ever had."""
        return self.progress.record.efforts.get(self.name) or Effort()

    @property
    def is_running(self) -> bool:
        return any(its_round.running for its_round in self.rounds.values())

    def rank(self, costs: Costs) -> tuple[int, ...]:
        return rank_of(self.question, costs)

    def would_gain(self, costs: Costs) -> bool:
        """Whether a plan with these costs would be its best."""
        is_beaten = self.best is not None and self.rank(self.best.costs) <= self.rank(costs)
        return self.question.in_time(*costs[1:]) and not is_beaten

    def note_best(self, entry: Indexed | None) -> None:
        if entry and self.would_gain(entry.costs):
            self.best = entry
            self.finds.open = {
                name: proof for name, proof in self.finds.open.items() if self.would_gain(proof.job.costs)
            }
        if self.best and self.name in self.progress.record.aims:
            self.progress.save_aim(self.name, self.progress.aim(self.name, self.best, self.best.cost))

    def note_age(self, age: float) -> None:
        if age > self.aim.oldest:
            self.progress.save_aim(self.name, replace(self.aim, oldest=age))
        for stake in self.stakes.values():
            stake.note_age(age)

    def ripen(self) -> None:
        """A default search that has a plan is over, for later requests too."""
        self.progress.save_aim(self.name, replace(self.aim, ripe=True))

    @property
    def cpu_left(self) -> float:
        """Of the most that a default request gives to a better plan."""
        return policy.for_better_plan(self.aim, self.worth).cpu_seconds - self.aim.cpu_seconds

    def make_room(self) -> None:
        """The costliest find gives way, and a large one before any other."""
        proofs = self.finds.open
        if len(proofs) > MOST_PROOFS:
            last = max(proofs.values(), key=lambda proof: (proof.large, self.rank(proof.job.costs)))
            del proofs[last.job.id]
            if last.large:
                self.finds.given_up[last.job.costs] = TOO_LARGE
            else:
                self.lost = min(filter(None, (self.lost, last.job.costs)), key=self.rank)

    @property
    def misses_lost(self) -> bool:
        """Whether the lost find would be its best, and no find that it still knows of is as good."""
        if not (self.lost and self.would_gain(self.lost)):
            return False
        known = *self.finds.given_up, *(proof.job.costs for proof in self.finds.open.values())
        return all(self.rank(self.lost) < self.rank(costs) for costs in known)

    def save_unproven(self) -> None:
        """Keep the costs of the best find that has no verdict, so that no later request takes it for done."""
        aim = self.aim
        if not (aim.unproven or self.lost or self.finds.open or self.finds.given_up):
            return
        finds = [(proof.job.costs, proof.large) for proof in self.finds.open.values()]
        finds += [(costs, why == TOO_LARGE) for costs, why in self.finds.given_up.items()]
        if self.misses_lost:
            is_sought = (self.effort - self.lost_at).cpu_seconds >= policy.LONG_TIME_LIMIT
            if is_sought and not any(stake.left_for_lost() for stake in self.stakes.values()):
                self.lost = ()
            else:
                finds.append((self.lost, aim.is_too_large and aim.unproven == self.lost))
        hopeful = (find for find in finds if self.would_gain(find[0]))
        costs, is_large = min(hopeful, key=lambda find: self.rank(find[0]), default=((), False))
        if (costs, is_large) != (aim.unproven, aim.is_too_large):
            self.progress.save_aim(self.name, replace(aim, unproven=costs, is_too_large=is_large))


@dataclass(slots=True, eq=False)
class OriginSearch:
    id: ProblemId
    progress: Progress
    settled_at: float
    """Up to when its time has been counted, under any limits."""
    aims: dict[int, AimSearch] = field(default_factory=dict)
    """Those that have a request, or a proof that is left over."""
    stakes: dict[str, "Stake"] = field(default_factory=dict)
    """Those of all its aims, by request."""
    proofs: WeakValueDictionary[str, Proof] = field(default_factory=WeakValueDictionary)
    """The open ones that have an owner."""
    ended: dict[str, str] = field(default_factory=dict)
    """The proofs that have ended, so that none is ordered twice, each with why it was given up, if it was."""

    @property
    def record(self) -> SearchRecord:
        return self.progress.record

    @property
    def is_wanted(self) -> bool:
        return bool(self.stakes)

    def within(self, question: Question, clock: float) -> AimSearch:
        if (name := aim_of(question)) not in self.aims:
            self.aims[name] = AimSearch(name, question, self.progress, clock)
        self.settle(search := self.aims[name], clock)
        return search

    def settle(self, search: AimSearch, clock: float) -> None:
        """Count one search's time since it was last settled, as is due before its turns begin or end."""
        if clock > search.settled_at and (search.is_running or search.timed):
            self._add(Effort(clock - search.settled_at), search, search.is_running)
            uncounted = Effort(clock - max(self.settled_at, search.settled_at))
            self.progress.change(effort=self.record.effort + uncounted)
            self.settled_at = clock
        search.settled_at = clock

    def spend(self, effort: Effort, search: AimSearch, has_advanced: bool) -> None:
        """That of a turn, which has not advanced the search if its plans may since have gone."""
        if effort.cpu_seconds:
            self._add(effort, search, has_advanced)
        self.progress.change(effort=self.record.effort + effort)

    def _add(self, effort: Effort, search: AimSearch, has_advanced: bool) -> None:
        """The record keeps every aim that is still searched for, and the latest of the others."""
        aims, efforts = dict(self.record.aims), dict(self.record.efforts)
        efforts[search.name] = efforts.pop(search.name, Effort()) + effort
        if has_advanced:
            aim = search.aim
            aims[search.name] = replace(
                aim, seconds=aim.seconds + effort.seconds, cpu_seconds=aim.cpu_seconds + effort.cpu_seconds
            )
        is_new = len(efforts) > len(self.record.efforts)
        for name in [name for name in efforts if name not in self.aims][:-MOST_AIMS] if is_new else ():
            del efforts[name]
            aims.pop(name, None)
        self.progress.change(aims=aims, efforts=efforts)

    def doubt(self, generation: int) -> None:
        """Any of its plans may have gone."""
        self.progress.begin_generation(generation)
        self.progress.is_unsaved = True
        self.ended.clear()
        for search in self.aims.values():
            search.best = None
            search.finds.given_up.clear()
            for its_round in search.rounds.values():
                its_round.leader = Round(0.0).leader
        for stake in self.stakes.values():
            stake.doubt()

    def add_proof(self, job: ProveJob, owner: Proofs) -> None:
        if job.id not in self.ended:
            owner.open[job.id] = self.proofs.setdefault(job.id, Proof(job))
        elif why := self.ended[job.id]:
            owner.given_up[job.costs] = why

    def add_find(self, job: ProveJob, search: AimSearch) -> None:
        if search.would_gain(job.costs):
            self.add_proof(job, search.finds)
            search.make_room()

    def adopt(self, job: ProveJob) -> None:
        """An earlier coordinator's proof goes to those who would have ordered it."""
        for search in self.aims.values():
            if job.costs and any(stake.question.seconds != 0 for stake in search.stakes.values()):
                self.add_find(job, search)
        for stake in self.stakes.values():
            if stake.has_installed(job):
                self.add_proof(job, stake.proofs)

    def reported(self, job: ProveJob, proof: Proof, report: JobReport) -> None:
        """A local proof that outgrows its worker is ordered again, and may then take shards."""
        proof.computed = max(proof.computed, report.computed)
        proof.large |= report.phase == "sharded"
        if report.undecided and job.local and not report.why:
            proof.job, proof.large = replace(job, local=False), True
        elif report.done:
            del self.proofs[job.id]
            why = self.ended[job.id] = unfinished("the proof of a find", report.why) * report.undecided
            for stake in self.stakes.values():
                stake.proofs.end(job, why)
            for search in self.aims.values():
                if search.finds.end(job, why):
                    search.lost_at = search.effort
                if report.is_proven and job.costs:
                    search.note_best(Indexed("", job.costs, 0, job.order))
            for stake in self.stakes.values():
                if report.is_proven and job.costs and stake.search.cpu_left <= 0:
                    stake.ripen()
