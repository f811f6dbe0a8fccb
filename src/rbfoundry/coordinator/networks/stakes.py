"""What is a request's own at one origin: its effort, its proofs, its warnings, and when it has had enough.

Pure. The states are listed in states.py, and what the request shares with others is in origins.py.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from rbfoundry.api import Effort, Question
from rbfoundry.catalog.atlas.preferences import is_optimal
from rbfoundry.catalog.records import Indexed, Origin, ProveJob
from rbfoundry.cluster.messages import Turn
from rbfoundry.coordinator import policy
from rbfoundry.coordinator.networks.origins import AimSearch, Goal, OriginSearch, Round
from rbfoundry.coordinator.networks.proofs import TOO_LARGE, TOO_SLOW, Proof, Proofs
from rbfoundry.coordinator.networks.states import PRICING, TURNS, Event, Pricing, State, Turns
from rbfoundry.coordinator.progress import unfinished

AMPLE_SECONDS = 3600.0
"""Only a turn that has a limit in seconds goes on with the searcher of a `--time`."""
SLACK = 4
"""One searcher makes up for all that a fault took. The luckiest of those may have been this much quicker."""


class Need(NamedTuple):
    """The limits of a request's next turn. More workers would help if it `is_open`."""

    cpu_seconds: float
    seconds: float = math.inf
    is_open: bool = False
    ends_after: float | None = None
    until_age: float | None = None


@dataclass(slots=True, eq=False)
class Stake:
    """A request's part in one search. `share` is the part of its origins that have this problem."""

    question: Question
    goal: Goal
    origins: list[Origin]
    share: float
    problem: OriginSearch
    search: AimSearch
    began: Effort
    """The effort of that search when the request joined it."""
    inherited: bool
    is_bulk: bool
    pricing: Pricing = Pricing.OWED
    turns: Turns = Turns.NONE
    running: int = 0
    """How many of the request's tasks search it now."""
    proofs: Proofs = field(default_factory=Proofs)
    """Of its installed plans, and of the atlas's plans if it asks for no search."""
    given_up: list[str] = field(default_factory=list)
    """Why its own tasks were."""
    has_lost_a_turn: bool = False
    """Whether a fault may have taken a searcher just before it reported a plan, and none has lasted since."""
    _judged: tuple[Indexed | None, bool, bool] = None, False, False
    """The search's best plan when it was last looked at, with `is_met` and `is_content`."""

    # What goes in

    def price(self, event: Event, why: str = "") -> None:
        self.pricing = PRICING.get((self.pricing, event), self.pricing)
        if event is Event.GIVEN_UP:
            self.given_up.append(unfinished("the pricing of the atlas's plans", why))

    def begin_turn(self, clock: float) -> None:
        search = self.search
        its_round = search.rounds.setdefault(self.goal, Round(clock))
        its_round.started += 1
        its_round.running += 1
        self.running += 1
        search.streams += 1
        search.timed += self.goal.is_timed and self.turns is Turns.NONE
        self._step(Event.BEGUN)

    def end_turn(self, turn: Turn | None, worker: str) -> None:
        """A turn is None if it was dropped, or its plans may since have gone."""
        search = self.search
        its_round = search.rounds[self.goal]
        its_round.running -= 1
        self.running -= 1
        if turn and turn.effort.cpu_seconds:
            rank = search.rank(turn.best.costs) if turn.best else Round(0.0).leader[0]
            if (rank, turn.is_cut) <= its_round.leader:
                its_round.leader, search.holder = (rank, turn.is_cut), worker * turn.is_cut
        is_last = not (its_round.running or self.lacks_seeds)
        if is_last:
            del search.rounds[self.goal]
        has_stopped = is_last and not its_round.leader[1]
        if has_stopped or not policy.for_better_plan(search.aim, search.worth).left(search.aim):
            self.ripen()

    def note_age(self, age: float) -> None:
        """A searcher within its limits has had this much CPU time."""
        self.has_lost_a_turn &= age < self._lifetime

    def ripen(self) -> None:
        if self.is_met and not (self.goal.first or self.goal.is_timed):
            self.search.ripen()

    def abandon(self, why: str) -> None:
        self._step(Event.GIVEN_UP)
        self.given_up.append(unfinished("the search of an origin", why))

    def doubt(self) -> None:
        self.price(Event.DOUBTED)
        self._step(Event.DOUBTED)
        self.given_up.clear()
        self.proofs.given_up.clear()

    def _step(self, event: Event) -> None:
        self.turns = TURNS.get((self.turns, event), self.turns)

    # Its state

    @property
    def effort(self) -> Effort:
        """What has been spent within its limits since it joined."""
        return self.search.effort - self.began

    @property
    def round(self) -> Round | None:
        return self.search.rounds.get(self.goal)

    @property
    def is_met(self) -> bool:
        return self._judgement()[1]

    @property
    def is_content(self) -> bool:
        """Whether no search could do more for the request."""
        return self._judgement()[2]

    def _judgement(self) -> tuple[Indexed | None, bool, bool]:
        if (best := self.search.best) is not self._judged[0]:
            question, costs = self.question, best.costs if best else ()
            is_met = bool(costs) and question.admits(*costs)
            is_content = is_met and (question.first or is_optimal(question, costs, self.origins))
            self._judged = best, is_met, is_content
        return self._judged

    @property
    def lacks_seeds(self) -> bool:
        """Whether it is owed more turns, because many groups would gain by a cheaper plan."""
        is_settled = self.goal.first or self.goal.is_timed or self.search.aim.ripe or self.is_content
        return not is_settled and self.search.streams < policy.seeds_for(self.search.worth)

    def state(self, patience: policy.Allowance) -> State:
        """The stopping rule. `patience` is what the request gives to an origin that has no plan."""
        search, aim = self.search, self.search.aim
        if self.question.seconds == 0:
            return State.NOT_ASKED
        if self.turns is Turns.ABANDONED:
            return State.ABANDONED
        if self.is_content:
            return State.CONTENT
        if self.goal.is_timed:
            seconds, cpu_seconds = self._time_left()
            if seconds > 0 or cpu_seconds > 0:
                return State.ON_THE_CLOCK if seconds > 0 else State.SHORT_OF_CPU
            return State.TIME_UP if self.is_met or self._has_lasted else State.IN_PIECES
        was_searched = aim.ripe or aim.cpu_seconds >= policy.PATIENCE_CPU
        if was_searched and not self.is_met and self.pricing is not Pricing.DONE and self.turns is Turns.NONE:
            return State.AWAITING_PRICES
        if self.left_for_lost():
            return State.RECOVERING
        if self.is_met:
            is_over = aim.ripe or not policy.for_better_plan(aim, search.worth).left(aim)
            return State.RIPE if is_over else State.IMPROVING
        if not patience.left(aim):
            return State.SPENT if self._has_lasted else State.IN_PIECES
        return State.AWAITING_PROOF if self.is_bulk and self._has_plan_in_proof() else State.LACKING

    def need(self, state: State) -> Need | None:
        """The next turn that this state calls for."""
        match state:
            case State.ON_THE_CLOCK:
                seconds = self._time_left().seconds
                turn = min(seconds, max(policy.FIRST_TURN, self.effort.seconds), policy.TURN)
                return Need(policy.TURN, turn, seconds >= policy.FIRST_TURN / 2)
            case State.SHORT_OF_CPU:
                lack = self._time_left().cpu_seconds
                return Need(min(max(lack, policy.TIMED_CPU), policy.TURN), policy.TURN, lack > policy.TURN)
            case State.RECOVERING:
                return Need(policy.TURN, self.left_for_lost())
            case State.IN_PIECES:
                seconds = AMPLE_SECONDS if self.goal.is_timed else math.inf
                return Need(self._lifetime, seconds, until_age=self._lifetime)
            case State.LACKING if self.search.aim.cpu_seconds >= policy.TURN:
                return Need(policy.TURN, is_open=True)
            case State.LACKING | State.IMPROVING if self.is_bulk:
                turn = max(policy.TURN, min(self.search.cpu_left, policy.BATCH_TURN))
                return Need(turn + policy.HANDING_CPU, ends_after=turn)
            case State.LACKING | State.IMPROVING:
                return Need(policy.TURN)
        return None

    @property
    def _lifetime(self) -> float:
        """The CPU time that one searcher must have had, before the request may end without a plan."""
        seconds = self.question.seconds or math.inf
        least = SLACK * seconds if self.has_lost_a_turn else policy.as_asked(seconds, False).cpu_seconds
        return min(least, policy.PATIENCE_CPU)

    @property
    def _has_lasted(self) -> bool:
        return self.search.aim.oldest >= self._lifetime and not self.has_lost_a_turn

    def _time_left(self) -> policy.Allowance:
        """Of its `--time`. CPU time from before a dispute is no ground for `none-found`.

        It may have gone into the very plan that was lost.
        """
        allowance, effort = policy.as_asked(self.question.seconds or 0, self.is_met), self.effort
        had = effort.cpu_seconds if self.is_met else min(effort.cpu_seconds, self.search.aim.cpu_seconds)
        return policy.Allowance(
            max(allowance.seconds - effort.seconds, self.left_for_lost()), allowance.cpu_seconds - had
        )

    def left_for_lost(self) -> float:
        """The seconds of its next turn in search of a lost find, or 0.

        Those turns are short, so that the request closes soon after one of them has found the plan again.
        """
        search, seconds = self.search, self.question.seconds
        if seconds == 0 or not search.misses_lost or (self.is_met and search.aim.is_too_large):
            return 0.0
        if seconds and not self.inherited and search.lost_at.seconds <= self.began.seconds:
            return 0.0  # A new request's `--time` is all its own, so it has lost nothing.
        if self.question.admits(*search.lost) and not self.is_met:
            longest = max(policy.PATIENCE, seconds or 0)
        else:
            longest = 0.0 if self.question.first else seconds or policy.LONG_TIME_LIMIT
        sought = search.effort - search.lost_at
        return max(0.0, min(longest - (sought.seconds if seconds else sought.cpu_seconds), policy.TIME_LIMIT))

    def _has_plan_in_proof(self) -> bool:
        return any(
            self.question.admits(*proof.job.costs) and not proof.large and proof.computed <= policy.LONG_PROOF
            for proof in self.search.finds.open.values()
        )

    # Its proofs

    def has_installed(self, job: ProveJob) -> bool:
        names = {
            origin.name for origin in self.origins if origin.installed and origin.installed[1] == job.order
        }
        plans = self.question.installed or ()
        return any(plan.ranks[0] in names and plan.source == job.source for plan in plans)

    @property
    def _wants_finds(self) -> bool:
        """Not if it asks for no search, or has all that it asked for."""
        return self.question.seconds != 0 and not self.is_content

    def _owners(self) -> tuple[Proofs, ...]:
        return (self.proofs, self.search.finds) if self._wants_finds else (self.proofs,)

    def _hopeful(self) -> Iterator[Proof]:
        """The open proofs that may change its answer."""
        proofs = (proof for owner in self._owners() for proof in owner.open.values())
        return (proof for proof in proofs if not proof.job.costs or self.search.would_gain(proof.job.costs))

    def _why_not_awaited(self, proof: Proof) -> str | None:
        """A request with a plan waits for no proof that needs shards, nor in a batch for a slow one."""
        best, costs = self.search.best, proof.job.costs
        if not (costs and best and self.is_met):
            return None
        if proof.large:
            return TOO_LARGE
        if self.is_bulk and proof.computed > policy.for_proof(best.cost, costs[0]):
            return TOO_SLOW
        return None

    def awaited(self) -> list[Proof]:
        if not (self.proofs.open or self.search.finds.open):
            return []
        return [proof for proof in self._hopeful() if self._why_not_awaited(proof) is None]

    def too_slow(self) -> Proof | None:
        """The best find that it has left out only because it is part of a batch."""
        slow = (proof for proof in self._hopeful() if self._why_not_awaited(proof) == TOO_SLOW)
        return min(slow, key=lambda proof: self.search.rank(proof.job.costs), default=None)

    def warnings(self) -> Iterator[str]:
        """Why its answer may lack something better, if it is fixed now."""
        search = self.search
        yield from self.given_up
        for owner in self._owners():
            yield from (why for costs, why in owner.given_up.items() if not costs or search.would_gain(costs))
        yield from filter(None, map(self._why_not_awaited, self._hopeful()))
        if self._wants_finds and search.misses_lost and search.aim.is_too_large:
            yield TOO_LARGE
