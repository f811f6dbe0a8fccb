"""The search of one threshold problem, and what each of its requests still waits for. Pure.

A request waits for four things in turn, and `assess` finds out where each stands:

1. Search, until its front is optimal, its own `--time` is up, or its time limit is over (time_limits.py).
2. The proofs of the candidates that it is owed. It waits however long they take for one that would be its
   only protocol. So it does for one that was found in its time and needs no shards, if that fits, or if
   nothing fits and the search has checked it. Any other is allowed so much computing, and time in the
   queue for a worker is none.
3. The protocols of other sizes that might do better, each resized and proved.
4. The live run of its winner.
"""

import math
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from functools import cached_property

from msgspec.structs import replace

from rbfoundry.api import Effort, Question
from rbfoundry.catalog.commands import Proven
from rbfoundry.catalog.preferences import bounds, goals, is_beaten, winner_of
from rbfoundry.catalog.problems import current
from rbfoundry.catalog.records import (
    MOST_STEPS,
    Aim,
    AnyJob,
    Costs,
    Indexed,
    LiveJob,
    PolishJob,
    ProveJob,
    ResizeJob,
    SearchRecord,
    aim_of,
    other_sizes,
)
from rbfoundry.catalog.resizing import Resize
from rbfoundry.catalog.runs import of_protocol
from rbfoundry.coordinator import time_limits
from rbfoundry.coordinator.candidates import SLOW_SECONDS, Candidate, Candidates
from rbfoundry.coordinator.lost_finds import LostFinds
from rbfoundry.coordinator.search import Moment, Phase, Search, Waiter
from rbfoundry.core.problem import Problem, ProblemId
from rbfoundry.net import timing
from rbfoundry.net.messages import Advice, Find

SLIGHT_GAIN = 0.05
FAILURES_SHOWN = 5
SHORT_LINES = 12
"""A text that is no longer than this needs no polish, and is likely to be proved in a few milliseconds."""


@dataclass(slots=True, eq=False)
class ThresholdWaiter(Waiter):
    decided_at: float | None = None
    """When it stopped needing search."""
    in_time: dict[Indexed, dict[int, float]] = field(default_factory=dict)
    """The candidates that there were then, with the computing that each try of their proofs had had."""


@dataclass(slots=True)
class Resizing:
    """Protocols of other sizes on their way here: first the job resizes them, then its texts are proved."""

    job: ResizeJob
    names: list[str]
    digests: set[str] | None = None
    """Of those texts, once there are any."""


@dataclass(slots=True)
class Kin:
    """What the searches of a family's smaller sizes do for a problem, by limit on steps."""

    covered: set[int] = field(default_factory=set)
    """One of them has had its time limit, and this problem is as near its bound as that one."""
    leads: dict[int, ProblemId] = field(default_factory=dict)
    """The one that is searched in this problem's place."""


@dataclass(slots=True)
class Needs:
    """What a problem's requests need now."""

    searching: list[ThresholdWaiter] = field(default_factory=list)
    goals: list[Question] = field(default_factory=list)
    aims: set[int] = field(default_factory=set)
    """What they need searched for, and the names of its limits."""
    following: list[tuple[ThresholdWaiter, ProblemId]] = field(default_factory=list)
    """Those that wait for the search of another size, with its id."""
    closing: list[ThresholdWaiter] = field(default_factory=list)
    """Those that need no more search."""
    left: float = math.inf
    """The seconds until the next of the others joins them."""
    closing_since: float = math.inf
    """When the search ended for the earliest of those that are not ready."""
    awaited: dict[str, float] = field(default_factory=dict)
    """By digest, since when a candidate's proof has been awaited. For ever, under `--first` or `--time`."""
    sole: set[str] = field(default_factory=set)
    """The digests of those that would be some request's only protocol."""
    ending: bool = False
    """Some request is closing, or about to."""
    live: dict[str, LiveJob] = field(default_factory=dict)


class ThresholdSearch(Search[ThresholdWaiter]):
    """All that concerns one size alone. `family.Member` adds what passes between sizes."""

    def __init__(self, problem: Problem) -> None:
        super().__init__(problem.id)
        self.problem = problem
        self.front: tuple[Proven, ...] = ()
        self.entries: list[Indexed] = []
        self.reserve: tuple[Indexed, ...] = ()
        self.brief: tuple[Proven, ...] = ()
        self.candidates = Candidates()
        self.needs = Needs()
        self.resizing: list[Resizing] = []
        self.deferred: set[str] = set()
        """The names of resizes whose proofs need shards. They are left untried until a request waits."""
        self.depths: dict[str, float] = {}
        """The CPU time that each worker has given it, while it is active."""
        self.polished: Counter[Costs] = Counter()
        """By cost, the tries that have been made at shortening its text."""
        self.advice, self.flushed_at = Advice(), 0.0
        self.rest_until, self.round_end = -math.inf, timing.FIRST_ROUND
        self.roomy = False
        self._best: list[Costs] = []

    @property
    def title(self) -> str:
        return f"{self.problem.family} at n={self.problem.n}"

    def searching(self) -> list[ThresholdWaiter]:
        return self.needs.searching

    def learn(self, front: tuple[Proven, ...], record: SearchRecord | None, generation: int) -> None:
        """`record` is the ledger's, for a problem that this coordinator has not yet worked on."""
        self.front, self.entries = front, [proven.entry for proven in front]
        self.record = current(record or self.record, generation)
        if record is not None:
            self._best = self.best()
            self._lost = LostFinds(record)

    def spend(self, effort: Effort, failure: str = "") -> None:
        """Idle workers search for the whole front, so their effort counts for every aim."""
        aims = dict(self.record.aims)
        for steps in self.needs.aims or set(aims):
            aim = aims.get(steps, Aim())
            seconds, cpu = aim.seconds + effort.seconds, aim.cpu_seconds + effort.cpu_seconds
            aims[steps] = replace(aim, seconds=seconds, cpu_seconds=cpu)
        failures = (*self.record.failures, failure)[-FAILURES_SHOWN:] if failure else self.record.failures
        self.change(effort=self.record.effort + effort, aims=aims, failures=failures)

    def best_texts(self) -> list[tuple[Indexed, str]]:
        """The front, cheapest first, if every checked candidate is proved."""
        best: list[tuple[Indexed, str]] = []
        texts = [(proven.entry, proven.source) for proven in self.front]
        texts += [(one.entry, one.source) for one in self.candidates if one.checked]
        for entry, source in sorted(texts, key=lambda text: (text[0].cost, text[0].time, text[0].lines)):
            if not best or entry.time < best[-1][0].time:
                best.append((entry, source))
        return best

    def best(self) -> list[Costs]:
        return [entry.costs for entry, _ in self.best_texts()]

    def source_of(self, digest: str) -> str | None:
        """None for a text of the reserve."""
        texts: list[Proven | Candidate] = [*self.front, *self.candidates]
        return next((text.source for text in texts if text.entry.digest == digest), None)

    @cached_property
    def _bounds(self) -> Sequence[Costs]:
        return bounds(self.problem.thresholds)

    @property
    def is_optimal(self) -> bool:
        return all(is_beaten(corner, self.entries) for corner in self._bounds)

    @property
    def subject(self) -> str:
        """What its background work is cancelled with."""
        return self.id if self.record.aims else other_sizes(self.problem.family)

    @property
    def barren_seconds(self) -> float:
        return self.record.effort.seconds - self.record.gained_at

    def gap(self, steps: int, proven: bool = False) -> int | None:
        """How far the cheapest protocol within that many steps is above the lower bound."""
        front = [entry.costs for entry in self.entries] if proven else self.best()
        least = (best := _cheapest(front, steps)) and _cheapest(self._bounds, steps)
        return best[0] - least[0] if best and least else None

    def asked_aims(self) -> set[int]:
        questions = (w.record.question for w in self.waiters.values() if w.record.question.seconds != 0)
        return {aim_of(goal) for question in questions for goal in goals(question, self._best)}

    def _winner(self, question: Question) -> Proven | None:
        texts = (*self.front, *self.brief) if question.prefer == "simplest" else self.front
        entry = winner_of(question, (proven.entry for proven in texts))
        return next((proven for proven in texts if proven.entry is entry), None)

    def assess(self, moment: Moment, untried: Sequence[Resize], kin: Kin) -> None:
        """Work out `needs`, and each request's phase. `untried` might still be resized here."""
        now, attempts, roomy = moment.clock, moment.attempts, moment.roomy
        self.roomy = roomy
        self._mature(kin.covered)
        self._note_unproven()
        self.candidates.owe(lambda *cost: cost in self._bounds)
        needs = self.needs = Needs()
        for waiter in self.waiters.values():
            question = waiter.record.question
            winner = self._winner(question)
            lefts = [(self._search_left(waiter, goal), goal) for goal in goals(question, self._best)]
            again = self._left_for_lost(question, winner)
            lefts.append((again, question))
            resizes = [resize for resize in untried if question.admits(*resize.costs)]
            if (left := max(seconds for seconds, _ in lefts)) > 0:
                wanted = [goal for seconds, goal in lefts if seconds > 0]
                self._keep_searching(
                    waiter, wanted, left, None if again else kin.leads.get(aim_of(wanted[0]))
                )
            else:
                needs.closing.append(waiter)
            needs.ending |= left <= timing.HEAD_START
            proofs = [] if left > 0 else self._proofs_awaited(waiter, winner, now)
            self._note_awaited(waiter, winner, proofs, now)
            runs = list(self.runs(winner, attempts)) if winner and question.awaits_live_run else []
            if winner and runs and left <= roomy * timing.HEAD_START:
                coming = self._best if left > 0 else [entry.costs for entry in proofs]
                if roomy and waiter.decided_at is not None and now >= waiter.decided_at + timing.SLOW_PROOF:
                    coming = []  # They may not come in time, and then this run is the one that counts.
                rivals = [*coming, *(resize.costs for resize in resizes)]
                own = question.rank(winner.entry.cost, winner.entry.time)
                if not any(question.rank(*rival) < own and question.admits(*rival) for rival in rivals):
                    needs.live |= {job.id: job for job in runs}
            if left <= 0:
                waiter.phase = (
                    Phase.PROVING if proofs or resizes else Phase.CONFIRMING if runs else Phase.READY
                )
            if waiter.phase is not Phase.READY and waiter.decided_at is not None:
                needs.closing_since = min(needs.closing_since, waiter.decided_at)

    def _left_for_lost(self, question: Question, winner: Proven | None) -> float:
        """An answer without a winner names the nearest miss, so that is sought again too, for a while."""
        searched = self.record.effort.seconds
        fitting = self._lost.seconds_left(question, question.admits, bool(winner), searched)
        return max(fitting, self._lost.seconds_left(question, lambda *costs: not winner, True, searched))

    def _note_unproven(self) -> None:
        proven = [entry.costs for entry in self.entries]
        finds = [one.entry.costs for one in self.candidates]
        self._forget_lost([*proven, *finds], timing.PATIENCE)
        self._save_unproven(finds, proven)

    def _keep_searching(
        self, waiter: ThresholdWaiter, wanted: list[Question], left: float, lead: ProblemId | None
    ) -> None:
        needs, question = self.needs, waiter.record.question
        waiter.phase, waiter.searched, waiter.decided_at = Phase.SEARCHING, True, None
        needs.left = min(needs.left, left)
        if lead and question.seconds is None and left < math.inf:
            needs.following.append((waiter, lead))
            return
        needs.searching.append(waiter)
        needs.goals += wanted
        needs.aims.update(map(aim_of, wanted))
        is_unmet = left == math.inf and not (question.prefer == "fastest" and self._winner(question))
        if question.first or is_unmet or left <= self.roomy * timing.HEAD_START:
            self.candidates.owe(question.admits)

    def _note_awaited(
        self, waiter: ThresholdWaiter, winner: Proven | None, proofs: list[Indexed], now: float
    ) -> None:
        needs, question = self.needs, waiter.record.question
        since = now if waiter.decided_at is None else waiter.decided_at
        fitting = (one.entry for one in self.candidates if question.admits(*one.entry.costs))
        sole = [entry.digest for entry in fitting] if winner is None else []
        needs.sole.update(sole)
        since = -math.inf if question.first or question.seconds is not None else since
        for digest in (*sole, *(entry.digest for entry in proofs)):
            needs.awaited[digest] = min(needs.awaited.get(digest, math.inf), since)

    def hold_back(self, closing_since: float, now: float) -> None:
        """Put off the proofs that would keep the family's earliest closing request from closing.

        A gain at any size must be resized to it, proved there and run, and on many workers the next gain
        comes sooner than that. A held find is not in the ledger, so no answer is dearer than the ledger's.
        """
        needs = self.needs
        for one in self.candidates:
            entry, since = one.entry, needs.awaited.get(one.entry.digest, math.inf)
            slight = bool(self.entries) and entry.cost >= (1 - SLIGHT_GAIN) * self.entries[0].cost
            goes_on = (
                closing_since == math.inf
                or not one.owed
                or one.resized
                or one.saved_at is not None
                or entry.costs in self._bounds
                or since <= closing_since + timing.TOGETHER
                or (since < math.inf and not slight)
                or (one.started and entry.digest in needs.sole)
            )
            if one.held_since is None and not goes_on:
                one.held_since = now
            one.held = not goes_on and one.held_since is not None and now < one.held_since + timing.HELD
            one.started &= not one.held

    def _search_left(self, waiter: ThresholdWaiter, question: Question) -> float:
        """The seconds for which one of its goals should still be searched. Infinite if nobody can tell."""
        met = any(question.admits(*point) for point in self._best)
        if question.seconds == 0 or (met and (question.first or self._is_optimal_for(question))):
            return 0.0
        if question.seconds is not None:
            has_answer = any(waiter.record.question.admits(*point) for point in self._best)
            return self._time_left(waiter, question.seconds, has_answer)
        aim = self.record.aims.get(steps := aim_of(question), Aim())
        if aim.is_over(question.most_messages, met):
            return 0.0
        if met and (cheapest := _cheapest(self._best, steps)):
            # A first protocol may only just meet a loose budget, and starved workers stand at it for long.
            deep = replace(aim, seconds=min(aim.seconds, max(self.depths.values(), default=0.0)))
            tight = time_limits.left(deep, time_limits.for_budget(cheapest[0], question.most_messages))
            return min(time_limits.left(aim, self._time_limit(steps, aim)), tight)
        return math.inf

    def _time_limit(self, steps: int, aim: Aim) -> float:
        least = (best := _cheapest(self._best, steps)) and _cheapest(self._bounds, steps)
        return time_limits.for_problem(aim, best[0], least[0], self.roomy) if best and least else math.inf

    def _is_optimal_for(self, question: Question) -> bool:
        return all(corner in self._best for corner in self._bounds if question.admits(*corner))

    def _proofs_awaited(self, waiter: ThresholdWaiter, winner: Proven | None, now: float) -> list[Indexed]:
        question = waiter.record.question
        if question.seconds == 0 or (question.first and winner):
            return []
        if waiter.decided_at is None:
            waiter.decided_at, waiter.in_time = now, {one.entry: dict(one.tries) for one in self.candidates}
            if waiter.searched and not question.first:
                self.candidates.owe()
        if not self.candidates:
            return []
        if winner is None:
            self.candidates.owe(question.admits)
        present = {one.entry for one in self.candidates}
        replaced = [
            entry
            for entry in waiter.in_time.keys() - present
            if entry.digest not in self.candidates.rejected and not is_beaten(entry.costs, self.entries)
        ]
        in_line = {one.entry for one in self.candidates.in_line(self.roomy)}
        waited = now - waiter.decided_at

        def is_awaited(one: Candidate) -> bool:
            entry = one.entry
            fits = question.admits(*entry.costs)
            if winner is None and fits:
                waiter.in_time.setdefault(entry, dict(one.tries))
                return True
            grace = self._grace(question, entry, winner)
            if entry not in waiter.in_time and not any(
                is_beaten(old.costs, [entry]) for old in replaced
            ):  # It came after the request's time was up.
                slight = winner is not None and _gain(question, entry, winner) <= SLIGHT_GAIN
                return waited < grace and not (slight and grace == timing.SLIGHT_GRACE)
            has_turn = one.checked or one.resized or one.held or entry in in_line
            is_due = (fits or (winner is None and one.checked)) and waiter.searched and not one.large
            return has_turn and (is_due or one.computed_since(waiter.in_time.get(entry, {})) < grace)

        return [one.entry for one in self.candidates if one.owed and is_awaited(one)]

    def _grace(self, question: Question, entry: Indexed, winner: Proven | None) -> float:
        """The computing that a proof is allowed, if the request does not wait for its end."""
        if winner is None:
            return timing.SLIGHT_GRACE
        if not question.admits(*entry.costs):
            return 0.0
        if question.seconds is not None or entry.costs in self._bounds:
            return timing.GAIN_GRACE
        return min(
            timing.SLIGHT_GRACE * max(1.0, _gain(question, entry, winner) / SLIGHT_GAIN), timing.GAIN_GRACE
        )

    def proof_id(self, find: Candidate) -> str:
        return f"prove/{self.id}/{find.entry.digest}"

    @staticmethod
    def problem_of_proof(job_id: str) -> ProblemId:
        return ProblemId(job_id.removeprefix("prove/").rpartition("/")[0])

    def is_passed_over(self, job: AnyJob) -> bool:
        """Whether it is a proof that has had its allowance. It must not use up its engineer's turns."""
        if not (self.needs.closing and isinstance(job, ProveJob)) or job.local:
            return False
        slow = (one for one in self.candidates if one.computed >= SLOW_SECONDS)
        return any(one.source == job.source and one.entry.digest not in self.needs.awaited for one in slow)

    def long_proof(self) -> Indexed | None:
        """A candidate whose proof keeps requests waiting for longer than is usual."""
        awaited = (one for one in self.candidates if one.resized or one.entry.digest in self.needs.awaited)
        return next((one.entry for one in awaited if one.computed > timing.GAIN_GRACE), None)

    def to_polish(self) -> Iterator[PolishJob]:
        """Nobody waits for these. They stop before an answer, since a new text would need a new live run."""
        wanted = self.record.aims and self.roomy and not self.needs.ending
        texts = self.best_texts() if wanted else []
        if self.waiters:  # The search needs the workers, so only what would win now is worth one.
            questions = [waiter.record.question for waiter in self.waiters.values()]
            winners = {winner_of(one, (entry for entry, _ in texts)) for one in questions}
            texts = [text for text in texts if text[0] in winners]
        for entry, source in texts:
            tries = self.polished[entry.cost, entry.time]
            if entry.lines > SHORT_LINES and tries < len(timing.POLISH):
                job_id = f"polish/{self.id}/{entry.digest}/{tries}"
                yield PolishJob(job_id, source, self.problem, timing.POLISH[tries])

    def finish_polish(self, job: PolishJob, finds: Sequence[Find]) -> None:
        for entry in [entry for entry, source in self.best_texts() if source == job.source]:
            cost = entry.costs
            self.polished[cost] += 1
            for find in finds:
                grown = entry.grown and find.costs == cost
                self.candidates.add(replace(find, grown=grown), self.entries)

    def runs(self, winner: Proven, attempts: Mapping[str, int]) -> Iterator[LiveJob]:
        for job in of_protocol(winner.entry.digest, winner.keys, self.problem.thresholds):
            if attempt := attempts.get(job.key, 1):
                yield replace(job, attempt=attempt)

    def _mature(self, covered: set[int]) -> None:
        """Note any gain, and which aims have had enough."""
        before, self._best = self._best, self.best()
        if gains := [point for point in self._best if not any(_beats(old, point) for old in before)]:
            self.change(gained_at=self.record.effort.seconds)
            self.rest_until, self.round_end = -math.inf, timing.FIRST_ROUND
        aims = dict(self.record.aims)
        for steps in {*aims, *self.asked_aims()}:
            aim = aims.get(steps, Aim())
            cheapest = _cheapest(self._best, steps)
            offered = (one for one in self.entries if one.offered and one.costs == cheapest)
            if self._predates(aim, (one.arrival for one in offered)):
                aim = Aim()
            if cheapest in gains:
                aim = replace(aim, gained_at=aim.cpu_seconds)
            if cheapest and aim.found_at is None:
                aim = replace(aim, found_at=aim.seconds)
            corners = (corner for corner in self._bounds if corner[1] <= steps) if self.entries else None
            optimal = corners is not None and all(is_beaten(corner, self.entries) for corner in corners)
            improved = steps in covered or not time_limits.left(aim, self._time_limit(steps, aim))
            aims[steps] = time_limits.matured(aim, cheapest[0] if cheapest else None, optimal, improved)
        if aims != self.record.aims:
            self.change(aims=aims)


def _gain(question: Question, entry: Indexed, winner: Proven) -> float:
    new, old = (question.rank(one.cost, one.time, one.lines)[0] for one in (entry, winner.entry))
    return 1 - new / max(1, old)


def _cheapest(front: Sequence[Costs], steps: int) -> Costs | None:
    return next((point for point in front if steps == MOST_STEPS or point[1] <= steps), None)


def _beats(one: Costs, other: Costs) -> bool:
    return one[0] <= other[0] and one[1] <= other[1]
