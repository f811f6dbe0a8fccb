"""The search of one origin on a network, which all requests with that problem share. Pure.

Workers search it in turns. A turn starts from the best plan in the ledger, and saves its own best before it
is reported. So effort that is counted has never left a plan behind, and a lost turn is simply taken again.
The exception is a plan that is too large to prove within a task, which gets a job of its own.
"""

import math
from collections.abc import Container
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from rbfoundry.api import Effort, Question
from rbfoundry.catalog.atlas.preferences import is_optimal, rank_of
from rbfoundry.catalog.records import Aim, Indexed, Origin, ProveJob, SearchRecord, aim_of
from rbfoundry.cluster.messages import JobReport, Turn
from rbfoundry.coordinator import policy
from rbfoundry.coordinator.progress import Progress
from rbfoundry.core.problem import ProblemId

MOST_PROOFS = 6
"""Of one problem's large plans, at a time."""


class Goal(NamedTuple):
    """Requests with one goal share their turns."""

    aim: int
    budget: int | None
    first: bool
    is_timed: bool

    @classmethod
    def of(cls, question: Question) -> "Goal":
        return cls(aim_of(question), question.budget, question.first, question.seconds is not None)


@dataclass(slots=True, eq=False)
class Stake:
    """A request's part in one search. `share` is the part of its origins that have this problem."""

    question: Question
    goal: Goal
    origins: list[Origin]
    share: float
    began: Effort
    """The problem's effort when the request's own search began."""
    inherited: bool
    is_bulk: bool
    is_priced: bool = False
    """Whether a task has tried what the atlas holds. Until then, the best plan may be unknown."""
    is_pricing: bool = False
    is_abandoned: bool = False
    has_begun: bool = False
    turns: int = 0
    """How many of the request's tasks search it now."""


@dataclass(slots=True)
class Round:
    """The turns for one goal that overlap. `leader` is the best one's rank, and whether it was cut short."""

    began_at: float
    started: int = 0
    running: int = 0
    leader: tuple[tuple[float, ...], bool] = ((math.inf,), True)


@dataclass(slots=True)
class Proof:
    """Of a plan that no task could prove. It is `large` once it has outgrown a worker."""

    job: ProveJob
    large: bool = False
    computed: float = 0.0


class Need(NamedTuple):
    """The limits of a request's next turn. More workers would help if it `is_open`."""

    cpu_seconds: float
    seconds: float = math.inf
    is_open: bool = False
    ends_after: float | None = None


@dataclass(slots=True, eq=False)
class OriginSearch:
    id: ProblemId
    progress: Progress
    settled_at: float
    stakes: dict[str, Stake] = field(default_factory=dict)
    """By request."""
    worth: float = 0.0
    """The groups that its origins add up to."""
    best: dict[int, Indexed] = field(default_factory=dict)
    """By aim, as the latest turns have told."""
    rounds: dict[Goal, Round] = field(default_factory=dict)
    proofs: dict[str, Proof] = field(default_factory=dict)
    proved: set[str] = field(default_factory=set)
    """The proofs that have ended, so that none is ordered twice."""
    holder: str = ""
    """The worker whose turn was cut short in the lead, and which can go on with it."""
    timed: int = 0
    """The requests with a `--time` that have had a worker. Their clock runs on while they wait for one."""
    streams: int = 0
    """The turns that have begun."""

    @property
    def record(self) -> SearchRecord:
        return self.progress.record

    @property
    def is_wanted(self) -> bool:
        return bool(self.stakes)

    # What goes in

    def settle(self, clock: float) -> None:
        """Count the time since this was last called. That must be done before any turn begins or ends."""
        aims = {goal.aim for goal, its_round in self.rounds.items() if its_round.running}
        if (aims or self.timed) and clock > self.settled_at:
            self.progress.spend(Effort(clock - self.settled_at), aims)
        self.settled_at = clock

    def doubt(self, generation: int) -> None:
        """Any of its plans may have gone."""
        self.progress.begin_generation(generation)
        self.progress.is_unsaved = True
        self.best.clear()
        self.proved.clear()
        for its_round in self.rounds.values():
            its_round.leader = Round(0.0).leader
        for stake in self.stakes.values():
            stake.is_priced = stake.is_abandoned = False

    def begin_turn(self, stake: Stake, clock: float) -> None:
        its_round = self.rounds.setdefault(stake.goal, Round(clock))
        its_round.started += 1
        its_round.running += 1
        stake.turns += 1
        self.streams += 1
        self.timed += stake.goal.is_timed and not stake.has_begun
        stake.has_begun = True

    def end_turn(self, stake: Stake, turn: Turn | None, worker: str) -> None:
        """A turn is None if it was dropped, or its plans may since have gone."""
        its_round = self.rounds[goal := stake.goal]
        its_round.running -= 1
        stake.turns -= 1
        if turn and turn.effort.cpu_seconds:
            rank = rank_of(stake.question, turn.best.costs) if turn.best else Round(0.0).leader[0]
            if (rank, turn.is_cut) <= its_round.leader:
                its_round.leader, self.holder = (rank, turn.is_cut), worker * turn.is_cut
        is_last = not (its_round.running or self.lacks_seeds(stake))
        if is_last:
            del self.rounds[goal]
        aim, has_stopped = self.aim(stake), is_last and not its_round.leader[1]
        if has_stopped or not policy.for_better_plan(aim, self.worth).left(aim):
            self._ripen(stake)

    def _ripen(self, stake: Stake) -> None:
        """A default search that has a plan is over, for later requests too."""
        if self.is_met(stake) and not (stake.goal.first or stake.goal.is_timed):
            self.progress.save_aim(stake.goal.aim, replace(self.aim(stake), ripe=True))

    def _cpu_left(self, stake: Stake) -> float:
        aim = self.aim(stake)
        return policy.for_better_plan(aim, self.worth).cpu_seconds - aim.cpu_seconds

    def note_best(self, stake: Stake, entry: Indexed | None) -> None:
        name, question = stake.goal.aim, stake.question
        entries = [one for one in (self.best.get(name), entry) if one and question.in_time(*one.costs[1:])]
        if entries:
            best = self.best[name] = min(entries, key=lambda one: rank_of(question, one.costs))
            if name in self.record.aims:
                self.progress.save_aim(name, self.progress.aim(name, best, best.cost))

    def add_proof(self, job: ProveJob) -> None:
        """The costliest gives way, and a large one before any other. An installed plan has no costs yet."""
        if job.id not in self.proved:
            self.proofs.setdefault(job.id, Proof(job))
        if len(found := [proof for proof in self.proofs.values() if proof.job.costs]) > MOST_PROOFS:
            del self.proofs[max(found, key=lambda proof: (proof.large, proof.job.costs)).job.id]

    def reported(self, job: ProveJob, report: JobReport) -> None:
        """A local proof that outgrows its worker is ordered again, and may then take shards."""
        if (proof := self.proofs.get(job.id)) is None:
            return
        proof.computed = max(proof.computed, report.computed)
        proof.large |= report.phase == "sharded"
        if report.undecided and job.local and not report.why:
            proof.job, proof.large = replace(job, local=False), True
        elif report.done:
            del self.proofs[job.id]
            self.proved.add(job.id)
            if report.undecided:
                self.progress.note_unfinished(job, report.why)
            for stake in self.stakes.values() if report.is_proven and job.costs else ():
                self.note_best(stake, Indexed("", job.costs, 0, job.order))
                if self._cpu_left(stake) <= 0:
                    self._ripen(stake)

    # What comes out

    def aim(self, stake: Stake) -> Aim:
        return self.record.aims.get(stake.goal.aim) or Aim()

    def is_met(self, stake: Stake) -> bool:
        best = self.best.get(stake.goal.aim)
        return best is not None and stake.question.admits(*best.costs)

    def is_content(self, stake: Stake) -> bool:
        """Whether no search could do more for the request."""
        question = stake.question
        return self.is_met(stake) and (
            question.first or is_optimal(question, self.best[stake.goal.aim].costs, stake.origins)
        )

    def lacks_seeds(self, stake: Stake) -> bool:
        """Whether it is owed more turns, because many groups would gain by a cheaper plan."""
        goal = stake.goal
        is_settled = goal.first or goal.is_timed or self.aim(stake).ripe or self.is_content(stake)
        return not is_settled and self.streams < policy.seeds_for(self.worth)

    def need(self, stake: Stake) -> Need | None:
        """The stopping rule. None once the request has had its search."""
        question, is_met = stake.question, self.is_met(stake)
        if question.seconds == 0 or stake.is_abandoned or self.is_content(stake):
            return None
        # A new request's `--time` is all its own, so it has lost nothing with an earlier search's finds.
        may_have_lost = self.progress.lost and (question.seconds is None or stake.inherited)
        seconds = self._left_for_lost(stake, is_met) if may_have_lost else 0.0
        if question.seconds:
            allowance, spent = policy.as_asked(question.seconds, is_met), self.record.effort - stake.began
            seconds = max(seconds, allowance.seconds - spent.seconds)
            if seconds > 0:
                turn = min(seconds, max(policy.FIRST_TURN, spent.seconds), policy.TURN)
                return Need(policy.TURN, turn, seconds >= policy.FIRST_TURN / 2)
            lack = allowance.cpu_seconds - spent.cpu_seconds
            return (
                Need(min(max(lack, policy.TIMED_CPU), policy.TURN), policy.TURN, lack > policy.TURN)
                if lack > 0
                else None
            )
        if seconds > 0:
            return Need(policy.TURN, min(seconds, policy.TURN))
        aim = self.aim(stake)
        if aim.spent or (aim.ripe and (is_met or not stake.is_priced)):
            return None
        if stake.is_bulk and not is_met and self._has_plan_in_proof(stake):
            return None
        if is_met or aim.cpu_seconds < policy.TURN:
            turn = max(policy.TURN, min(self._cpu_left(stake), policy.BATCH_TURN))
            return Need(turn + policy.HANDING_CPU, ends_after=turn) if stake.is_bulk else Need(policy.TURN)
        return Need(policy.TURN, is_open=True)

    def _has_plan_in_proof(self, stake: Stake) -> bool:
        """Further searches would most likely find plans that are as slow to prove, and each add a proof."""
        brief = (one for one in self.proofs.values() if not one.large and one.computed <= policy.LONG_PROOF)
        return any(proof.job.costs and stake.question.admits(*proof.job.costs) for proof in brief)

    def _left_for_lost(self, stake: Stake, is_met: bool) -> float:
        """Its turns are short, so that the request closes soon after one of them has found the plan again."""
        known = [
            *self.best.values(),
            *(Indexed("", p.job.costs, 0) for p in self.proofs.values() if p.job.costs),
        ]
        longest = max(policy.LONG_TIME_LIMIT if is_met else policy.PATIENCE, stake.question.seconds or 0)
        self.progress.forget_lost(known, longest)
        return min(self.progress.left_for_lost(stake.question, is_met), policy.TIME_LIMIT)

    def awaited(self, stake: Stake) -> list[Proof]:
        """A request with a plan waits for no proof that needs shards, nor in a batch for a slow one.

        Its answer then says so.
        """
        question, best, is_met = stake.question, self.best.get(stake.goal.aim), self.is_met(stake)
        awaited = []
        for proof in self.proofs.values():
            if not (costs := proof.job.costs):
                awaited += [proof] * any(origin.installed for origin in stake.origins)
            elif not question.in_time(*costs[1:]) or (
                best and rank_of(question, best.costs) <= rank_of(question, costs)
            ):
                continue
            elif best and is_met and stake.is_bulk and proof.computed > policy.for_proof(best.cost, costs[0]):
                self.progress.note_given_up("the proof of a find took longer than a batch allows")
            elif not (is_met and (proof.large or question.first)):
                awaited.append(proof)
            elif proof.large:
                self.progress.note_given_up("the proof of a find was too large for one worker")
        return awaited

    def note_unproven(self, jobs: Container[str]) -> None:
        """The proofs among these `jobs` are awaited, so a new coordinator must look for their plans again."""
        finds = (proof.job.costs for name, proof in self.proofs.items() if name in jobs and proof.job.costs)
        self.progress.note_unproven(finds, self.best.values())
