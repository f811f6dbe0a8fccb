"""The search of one problem on a network. Pure.

Alike origins share it, within a request and across requests. Plans are known by their `Order`, which holds no
name, so requests whose nodes have other names share it too. A request's best plans are starts for its other
origins. The search ends with its last request: idle workers do not go on with it.
"""

import math
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from itertools import chain, islice

from msgspec import UNSET
from msgspec.structs import replace

from rbfoundry.api import Effort, Question
from rbfoundry.catalog.commands import ProblemState
from rbfoundry.catalog.plan_answers import ranked
from rbfoundry.catalog.preferences import rank_of
from rbfoundry.catalog.records import Aim, Costs, Indexed, PriceJob, ProblemJob, ProveJob, aim_of
from rbfoundry.catalog.starts import LONGEST_SEED
from rbfoundry.coordinator import policy
from rbfoundry.coordinator.candidates import ADAPTED, MOST_REJECTED, Candidate, Name
from rbfoundry.coordinator.phases import Moment, Phase, Request, Waiter
from rbfoundry.coordinator.search import Errand, Search, Targets
from rbfoundry.coordinator.shares import Claim
from rbfoundry.core.network import MAX_NETWORK_NODES
from rbfoundry.core.problem import ProblemId
from rbfoundry.net.messages import Find, JobReport, SearchOrder, Seed

MOST_SEEDS = 24
MOST_PRICED = 16
"""Of one engineer's requests for one problem, at a time."""
LEAST_GAIN = 0.15
"""However near its bound a plan is, its search counts for this much of one that has no plan."""


@dataclass(slots=True)
class _Starts:
    """What a request has tried before it closes: the atlas's best plan for it, and its installed plans."""

    pricing: Errand | None
    installed: list[Errand]
    chosen: Name | None = None
    passed_over: tuple[str, ...] = ()
    """What its pricing chose, and the digests of the earlier choices, which got no proof."""


class PlanSearch(Search):
    goes_on, most_problems, save_cpu = False, MAX_NETWORK_NODES, policy.PLAN_SAVE_CPU

    def __init__(self, problem_id: ProblemId, others: Mapping[ProblemId, Search]) -> None:
        """It has its `problem` from its first request. A worker's finds may come before that."""
        super().__init__(problem_id)
        self._others, self._opened_by, self._floor, self._least_delay = others, "", 0, 0
        self._starts: dict[str, _Starts] = {}
        self._staffed = Effort()
        """The seconds that workers were given to it, and the CPU time that they got in those."""
        self._outgrown: list[Costs] = []
        """Of the finds whose proofs were too large for one worker."""
        self._groups = 0.0
        self.is_known = self._has_begun = self._was_begun = False

    @property
    def title(self) -> str:
        if not (problem := self._opened_by and self.problem):
            return "a network"
        return (
            f"{'+'.join(problem.faults)}{'+signed' * problem.signed} at n={problem.n} from {problem.ranks[0]}"
        )

    # What goes in

    def join(self, request: Request) -> None:
        super().join(request)
        waiter = self.waiters[request.record.id]
        if not self._opened_by:
            self.problem, self._opened_by = ranked(waiter.record, waiter.origins[0].nodes), waiter.record.id
        # Sites are no part of a problem, so alike origins can have unequal bounds. Each of them holds.
        self._floor = max(self._floor, *(origin.lower_bound or 0 for origin in waiter.origins))
        self._least_delay = max(self._least_delay, *(origin.least_delay for origin in waiter.origins))
        self._begin_starts(waiter, "")

    def leave(self, request_id: str) -> None:
        super().leave(request_id)
        del self._starts[request_id]

    def _begin_starts(self, waiter: Waiter, again: str) -> None:
        sources = {plan.ranks[0]: plan.source for plan in waiter.question.installed or ()}
        plans = {(sources[o.name], o.installed[1]) for o in waiter.origins if o.installed}
        finds = (Find(source, (), order=order, note=None) for source, order in sorted(plans))
        jobs = (Search._proof_of(self, Candidate.of(find, ADAPTED)) for find in finds)
        installed = [Errand(replace(job, id=f"{job.id}-installed{again.replace('/', '-')}")) for job in jobs]
        self._starts[waiter.record.id] = _Starts(self._pricing(waiter, again), installed)

    def _pricing(self, waiter: Waiter, again: str, rejected: tuple[str, ...] = ()) -> Errand:
        record, origins, nodes = waiter.record, waiter.origins, waiter.record.origins.nodes
        rotations = tuple(
            tuple(map(origin.nodes.index, nodes[(at := nodes.index(origin.name)) :] + nodes[:at]))
            for origin in origins
        )
        names, job_id = tuple(origin.name for origin in origins), f"price/{record.id}/{self.id[-16:]}{again}"
        bare = replace(record.question, origins=names, network="", installed=UNSET, offered=UNSET)
        return Errand(PriceJob(job_id, self.id, ranked(record, origins[0].nodes), bare, rotations, rejected))

    def learn(self, state: ProblemState, generation: int, is_first: bool) -> None:
        if not is_first and generation != self.record.generation:  # Any start may have gone.
            for waiter in self.waiters.values():
                self._begin_starts(waiter, f"/{generation}")
        super().learn(state, generation, is_first)
        if is_first:  # If all that a search had found was lost unproven, it starts again.
            aims = {name: aim for name, aim in self.record.aims.items() if self.front or aim.found_at is None}
            is_resumed = any(waiter.inherited for waiter in self.waiters.values())
            self.progress.record = replace(
                self.record, aims=aims, given_up=self.record.given_up if is_resumed else ()
            )
            self._was_begun = state.record.effort.cpu_seconds > 0
        self.is_known = self.is_loaded = True

    def _spend(self, effort: Effort) -> None:
        super()._spend(effort)
        self._staffed += Effort(effort.seconds * self.workers, effort.cpu_seconds)

    def reported(self, job: ProblemJob, report: JobReport) -> None:
        """A local proof that needs shards gets them only if it may be somebody's only plan."""
        super().reported(job, report)
        for request_id, starts in self._starts.items():
            if starts.pricing and starts.pricing.job == job and report.done:
                starts.pricing = None
                for find in report.finds:
                    candidate = Candidate.of(find, ADAPTED)
                    candidate.pinned = self.waiters[request_id].question.prefer == "simplest"
                    starts.chosen = candidate.name
                    self._add(candidate)
        if report.undecided and not report.why and isinstance(job, ProveJob) and job.local:
            for one in (one for one in self.candidates if one.job == job):
                if one.checked and not all(map(self._has_answer, self.waiters.values())):
                    one.job, one.saved_at, one.checked = None, None, False
                else:
                    self._outgrown = [*self._outgrown, one.entry.costs][-MOST_REJECTED:]

    # Reviews

    def _begin_review(self, moment: Moment) -> None:
        super()._begin_review(moment)
        self._has_begun |= self.running
        self._groups = sum(len(w.origins) / len(w.record.origins.each) for w in self.waiters.values())
        for starts in self._starts.values():
            starts.installed = [errand for errand in starts.installed if not errand.is_over(moment.version)]

    def _assess(self, waiter: Waiter, moment: Moment) -> None:
        starts, question = self._starts[waiter.record.id], waiter.question
        if starts.chosen and starts.chosen in self.candidates.rejected:  # It hid the next best.
            starts.passed_over, starts.chosen = (*starts.passed_over, starts.chosen[0]), None
            again = f"/{self.record.generation}/{len(starts.passed_over)}"
            starts.pricing = self._pricing(waiter, again, starts.passed_over)
        super()._assess(waiter, moment)
        left_out = (*self._outgrown, *(one.entry.costs for one in self.candidates if one.large))
        if not (waiter.goals or waiter.awaited) and any(
            question.admits(*costs) and self._improves(question, costs) for costs in left_out
        ):
            self.progress.note_given_up("the proof of a find was too large for one worker")

    def _goals(self, waiter: Waiter, moment: Moment) -> Iterator[tuple[Question, float]]:
        """Also notes whether the search has had its allowance under the request's limits."""
        question, best = waiter.question, self._best_for(waiter.question)
        is_met, wants_speed = self._is_met(question), question.prefer == "fastest"
        cost = best.time if best and wants_speed else self._price(question, any_budget=True) or 0
        aim, left = (
            self.progress.aim(aim_of(question), best if is_met or not wants_speed else None, cost),
            math.inf,
        )
        if question.seconds is None and is_met:
            gap, waited = (
                1.0 if wants_speed else 1 - self._floor / max(1, cost),
                moment.clock - waiter.joined_at,
            )
            cores = self._staffed.cpu_seconds / self._staffed.seconds if self._staffed.seconds else 1.0
            left = policy.for_better_plan(aim, question.n, self._groups, gap, waited, cores).left(aim)
            aim = replace(aim, ripe=aim.ripe or not left)
        elif question.seconds is None and aim.seconds >= policy.PATIENCE:
            lacking = sum(search._price(question) is None for search in self._siblings(waiter))
            aim = replace(
                aim, spent=aim.spent or not policy.for_first_plan(lacking, moment.workers).left(aim)
            )
        if question.seconds != 0 and aim != Aim():
            self.progress.save_aim(aim_of(question), aim)
        yield question, left

    def _is_optimal_for(self, goal: Question) -> bool:
        best = self._best_for(goal)
        return (
            best is not None
            and best.cost <= self._floor
            and (goal.prefer != "fastest" or best.time <= self._least_delay)
        )

    def _left_for_lost(self, waiter: Waiter) -> float:
        """A new request's `--time` is all its own, so it has lost nothing with an earlier search's finds."""
        return super()._left_for_lost(waiter) if waiter.question.seconds is None or waiter.inherited else 0.0

    def _flush_seconds(self, waiter: Waiter) -> float:
        is_content = waiter.question.first or self._is_optimal_for(waiter.question)
        return policy.FLUSH if waiter.searched and not is_content else 0.0

    def _hopeful(self, waiter: Waiter) -> list[Candidate]:
        """The best plan is saved even if it is over the budget, since its search is not repeated."""
        question, chosen = waiter.question, self._starts[waiter.record.id].chosen
        hopeful = (
            one
            for one in self.candidates
            if (one.pinned and one.name == chosen)
            or (question.in_time(*one.entry.costs[1:]) and self._improves(question, one.entry.costs))
        )
        return sorted(hopeful, key=lambda one: (rank_of(question, one.entry.costs), not one.checked))

    def _improves(self, question: Question, costs: Costs) -> bool:
        proven = (entry.costs for entry in self.entries if question.in_time(*entry.costs[1:]))
        return all(rank_of(question, costs) < rank_of(question, other) for other in proven)

    def _is_pressing(self, waiter: Waiter, moment: Moment) -> bool:
        """A first plan is proved at once, so that it can be shown, and so that a cancel has an answer."""
        return not (self._has_backlog(moment) or self._has_answer(waiter))

    def _worth_proving(self, waiter: Waiter, due: list[Candidate]) -> Iterable[Candidate]:
        """An unchecked find may take days to prove, so the best checked one is proved beside it.

        While the search goes on, each of the two waits for the last of its kind.
        """
        best = *due[:1], *islice((one for one in due if one.checked), 1)
        busy = {one.checked for one in self.candidates if one.owed and not one.large and waiter.goals}
        return [*(one for one in waiter.awaited if one.pinned), *(o for o in best if o.checked not in busy)]

    def _is_adapting(self, waiter: Waiter) -> bool:
        starts = self._starts[waiter.record.id]
        return bool(starts.pricing or starts.installed)

    def _runs_unstaffed(self, searching: list[Waiter]) -> bool:
        """Time in line counts only for a `--time`, once that has had a worker."""
        return self.running and any(waiter.question.seconds for waiter in searching)

    def _best_for(self, question: Question) -> Indexed | None:
        entries = (text.entry for text in self.best if question.in_time(*text.entry.costs[1:]))
        return min(entries, key=lambda entry: rank_of(question, entry.costs), default=None)

    def _price(self, question: Question, any_budget: bool = False) -> int | None:
        """The lowest that has been found within its limits, proven or not."""
        known = (entry.costs for entry in (*self.entries, *(one.entry for one in self.candidates)))
        return min(
            (costs[0] for costs in known if question.admits(0 if any_budget else costs[0], *costs[1:])),
            default=None,
        )

    def _siblings(self, waiter: Waiter) -> Iterator["PlanSearch"]:
        """All the searches of its request."""
        searches = map(self._others.get, waiter.record.origins.by_problem())
        return (search for search in searches if isinstance(search, PlanSearch))

    # What comes out

    def _errands(self) -> Iterator[Errand]:
        """A search that waits in line is priced when its turn comes. The atlas has more to offer by then.

        One that an earlier coordinator had begun is priced again only when it ends.
        """
        priced = Counter[str]()
        for request_id, starts in self._starts.items():
            if starts.pricing and priced[(waiter := self.waiters[request_id]).record.engineer] < MOST_PRICED:
                is_new = self._has_begun and not (waiter.inherited and self._was_begun)
                if is_new or waiter.phase is Phase.PROVING or waiter.question.first:
                    priced[waiter.record.engineer] += 1
                    yield starts.pricing
            yield from starts.installed

    def _proof_of(self, candidate: Candidate) -> ProveJob:
        """A proof ends with its requests, so it takes shards only while one of them has no other plan."""
        job = super()._proof_of(candidate)
        is_local = candidate.checked or all(
            self._is_met(w.question) for w in self.waiters.values() if candidate in w.awaited
        )
        return replace(job, id=f"{job.id}-local", local=True) if is_local else job

    def claim(self) -> Claim | None:
        """Default searches stand in line. Most is to be gained with no plan, or one far above the bound."""
        claim, waiters = super().claim(), self.searching()
        if claim is None or any(waiter.question.seconds for waiter in waiters):
            return claim
        prices = map(self._price, {waiter.question.limits: waiter.question for waiter in waiters}.values())
        gain = max(1.0 if price is None else (1 - self._floor / max(1, price)) / 2 for price in prices)
        return replace(claim, place=min(w.record.number for w in waiters), gain=max(gain, LEAST_GAIN))

    def order(self, now: float, *name: str) -> SearchOrder | None:
        """The id names the request that opened the search, so a worker forgets finds that ended unproven."""
        return super().order(now, self._opened_by) if self._opened_by else None

    def _hints(self) -> tuple[Iterable[Seed], Targets]:
        waiters = self.searching()
        unlike = {(waiter.question.limits, aim_of(waiter.question)): waiter.question for waiter in waiters}
        targets = (limits for question in unlike.values() for limits in self._targets(question))
        return self._seeds(waiters[:MOST_SEEDS]), tuple(dict.fromkeys(targets))

    def _targets(self, question: Question) -> Targets:
        """For speed, those are the lowest delay so far, any lower one, and the lowest that could be."""
        best = self._best_for(question)
        if question.prefer != "fastest" or best is None or not question.admits(*best.costs):
            return (question.limits,)
        delays = best.time, best.time - 1, self._least_delay
        return tuple(
            question.limits._replace(max_delay=delay) for delay in delays if delay >= self._least_delay
        )

    def _seeds(self, waiters: list[Waiter]) -> Iterator[Seed]:
        own = (Seed(text.source, self.problem.n, text.entry.order) for text in self.best)
        seeds = dict.fromkeys(chain(own, *map(self._seeds_for, waiters)))
        yield from islice((seed for seed in seeds if 0 < len(seed.source) <= LONGEST_SEED), MOST_SEEDS)

    def _seeds_for(self, waiter: Waiter) -> Iterator[Seed]:
        """Its best find if that is unchecked, the installed plans, and the other origins' best."""
        question, nodes = waiter.question, waiter.origins[0].nodes
        yield from (
            Seed(one.source, len(nodes), one.entry.order)
            for one in self._hopeful(waiter)[:1]
            if not one.checked
        )
        for plan in question.installed or ():
            if plan.ranks[0] == nodes[0] and sorted(plan.ranks) == sorted(nodes):
                yield Seed(plan.source, len(nodes), tuple(map(nodes.index, plan.ranks)))
        for other in self._siblings(waiter):
            theirs = other.waiters[waiter.record.id].origins[0].nodes
            fitting = (
                text for text in other.best if other is not self and question.in_time(*text.entry.costs[1:])
            )
            for text in islice(fitting, 1):
                yield Seed(
                    text.source, len(nodes), tuple(nodes.index(theirs[place]) for place in text.entry.order)
                )
