"""The search of one problem on a network, and the phase of each request that waits for it. Pure.

Alike origins share it, within a request and across requests. Plans are known by their `Order`, which holds no
name, so requests whose nodes have other names share it too. A request's best plans are starts for its other
origins. The search ends with its last request: idle workers do not go on with it.
"""

import math
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from itertools import islice

from msgspec import UNSET
from msgspec.structs import replace

from rbfoundry.api import Effort
from rbfoundry.catalog.changes import LONGEST_SEED
from rbfoundry.catalog.commands import ProblemState
from rbfoundry.catalog.preferences import beats
from rbfoundry.catalog.problems import current
from rbfoundry.catalog.records import (
    Aim,
    AnyJob,
    Order,
    Origin,
    PriceJob,
    ProblemJob,
    ProveJob,
    RequestRecord,
    aim_of,
    costs_of,
    in_order,
    text_digest,
)
from rbfoundry.coordinator import time_limits
from rbfoundry.coordinator.lost_finds import Costs, LostFinds
from rbfoundry.coordinator.search import ADVICE_A_SECOND, Moment, Phase, Request, Search, Waiter
from rbfoundry.coordinator.shares import Claim
from rbfoundry.core.problem import Problem, ProblemId
from rbfoundry.language.tariff import Charges, Limits
from rbfoundry.net import timing
from rbfoundry.net.messages import Advice, Find, JobReport, SearchOrder, Seed, Work

MOST_CANDIDATES = MOST_AIMS = MOST_REJECTED = 64
MOST_SEEDS = 24
MOST_REVIEWED = 128
"""Of a search's requests, in one review, which is one step of the coordinator's loop."""
MOST_PRICED = 16
"""Of one engineer's requests for one problem, at a time."""
GAIN = 0.01
"""A price must fall by this share for the search to count as gaining."""
LEAST_GAIN = 0.15
"""However near its bound a plan is, its search counts for this much of one that has no plan."""

Spelling = tuple[str, Order]
"""A plan's text and ranks."""


@dataclass(slots=True)
class Candidate:
    """`charges` are None for an installed plan, which is put in the index whatever it costs."""

    source: str
    order: Order
    charges: Charges | None
    checked: bool = False
    found_at: float = -math.inf
    job: ProveJob | None = None
    saved_at: int | None = None
    """The version of the catalog that shows what came of its job."""
    is_on_shards: bool = False
    note: bytes | None = b""


@dataclass(slots=True, eq=False)
class PlanWaiter(Waiter):
    request: Request
    origins: list[Origin]
    """Those of the request that have this problem."""
    limits: Limits
    aim: int
    pricing: PriceJob | None
    installed: list[Candidate] = field(default_factory=list)
    """These are put in the index whatever beats them, and so is the simplest start if that is preferred."""
    start: Spelling | None = None
    passed_over: tuple[str, ...] = ()
    """What its pricing chose, and the digests of the earlier choices, which got no proof."""
    finds_until: float | None = None
    """Once its search is over, the time of the last find that it waits for."""
    owed: tuple[Costs, ...] = ()
    """The finds whose proofs it waits for."""
    review: int = 0
    reviewed_at: float = -math.inf
    """The number and the time of the last review that looked at it."""

    @property
    def within(self) -> Limits:
        """The best plan is saved even if it is over the budget, since its search is not repeated."""
        return Limits(None, *self.limits[1:])

    @property
    def share(self) -> float:
        """Of its request's origins."""
        return len(self.origins) / len(self.record.origins.each) if self.record.origins else 1.0

    @property
    def wants_speed(self) -> bool:
        return self.record.question.prefer == "fastest"

    def owe_installed(self) -> None:
        sources = {plan.ranks[0]: plan.source for plan in self.record.question.installed or ()}
        owed = {(one.source, one.order) for one in self.installed}
        own = ((sources[one.name], one.installed[1]) for one in self.origins if one.installed)
        self.installed += [Candidate(*spelling, None, note=None) for spelling in own if spelling not in owed]

    def fits(self, *costs: int) -> bool:
        return self.limits.admit(Charges(*costs))

    def rank(self, charges: Charges | None) -> tuple[bool, int, int]:
        """Whether a plan is outside the limits, then the cost to lower, then the other."""
        price, delay = rank(charges) if charges else (0, 0)
        fits = charges is None or self.limits.admit(charges)
        return (False, delay, price) if fits and self.wants_speed else (not fits, price, delay)


class PlanSearch(Search[PlanWaiter]):
    def __init__(self, problem_id: ProblemId) -> None:
        super().__init__(problem_id)
        self.problem: Problem | None = None
        """In canonical order, with the names of the first request. A worker's finds may come before any."""
        self.opened_by, self.floor, self._least_delay = "", 0, 0
        self.front: list[tuple[Charges, Spelling]] | None = None
        """None until the ledger has told of it. Nothing is decided before."""
        self.best: list[tuple[Charges, Spelling]] = []
        """The front, cheapest first, if every checked candidate is proved."""
        self.rejected: list[Spelling] = []
        self._offered: list[tuple[Charges, float]] = []
        """Those of the front that came from engineers' files, each with its arrival."""
        self._advice = Advice()
        self._candidates: dict[Spelling, Candidate] = {}
        self._prices: dict[int, int] = {}
        """By aim, the price or delay at its last gain."""
        self._aims: set[int] = set()
        """Those that are being searched for."""
        self._reviews = self._news_after = 0
        self._proved_at = Effort()
        self._staffed = Effort()
        """The seconds that workers were given to it, and the CPU time that they got in those."""
        self._outgrown: list[Charges] = []
        """Of the finds whose proofs were too large for one worker."""
        self._is_known = self._has_begun = self._was_begun = False

    @property
    def title(self) -> str:
        problem = self.problem
        return (
            f"{'+'.join(problem.faults)} at n={problem.n} from {problem.ranks[0]}" if problem else "a network"
        )

    @property
    def is_timed(self) -> bool:
        """A proof that changes no front brings no news when the catalog's version reaches it."""
        reviewed = () if self.front is None else self.waiters.values()
        return (
            self.running
            or any(w.review <= self._news_after or (w.finds_until or 0.0) > w.reviewed_at for w in reviewed)
            or any(one.saved_at is not None for one in self._all_candidates())
        )

    def searching(self) -> list[PlanWaiter]:
        return [waiter for waiter in self.waiters.values() if waiter.phase is Phase.SEARCHING]

    # What goes in

    def stir(self, now: float) -> None:
        super().stir(now)
        self._news_after = self._reviews

    def join(self, request: Request) -> None:
        record, question, inherited = request.record, request.record.question, request.inherited
        each = record.origins.each if record.origins else ()
        origins = [origin for origin in each if origin.problem_id == self.id]
        pricing = self._pricing(record, origins)
        if self.problem is None:
            self.problem, self.opened_by = pricing.problem, record.id
        # Sites are no part of a problem, so alike origins can have unequal bounds. Each of them holds.
        self.floor = max(self.floor, *(origin.lower_bound or 0 for origin in origins))
        self._least_delay = max(self._least_delay, *(origin.least_delay for origin in origins))
        began = self.record.effort if self._is_known and not inherited else origins[0].began
        waiter = PlanWaiter(
            record, began, inherited, request, origins, question.limits, aim_of(question), pricing
        )
        self.waiters[record.id] = waiter
        waiter.owe_installed()

    def _pricing(self, record: RequestRecord, origins: list[Origin], again: str = "") -> PriceJob:
        question, nodes = record.question, record.origins.nodes if record.origins else ()
        own = Problem(question.n, question.faults, question.network or "", origins[0].nodes)
        rotations = tuple(
            tuple(map(origin.nodes.index, nodes[(at := nodes.index(origin.name)) :] + nodes[:at]))
            for origin in origins
        )
        names = tuple(origin.name for origin in origins)
        bare = replace(question, origins=names, network="", installed=UNSET, offered=UNSET)
        return PriceJob(f"price/{record.id}/{self.id[-16:]}{again}", self.id, own, bare, rotations)

    def _price_again(self, waiter: PlanWaiter, generation: int, passed_over: tuple[str, ...]) -> None:
        job = self._pricing(waiter.record, waiter.origins, f"/{generation}/{len(passed_over)}")
        waiter.pricing, waiter.start, waiter.passed_over = (
            replace(job, rejected=passed_over),
            None,
            passed_over,
        )

    def learn(self, state: ProblemState, generation: int) -> None:
        self.front = [(Charges(*one.entry.costs), (one.source, one.entry.order)) for one in state.front]
        self._offered = [
            (Charges(*one.entry.costs), one.entry.arrival) for one in state.front if one.entry.offered
        ]
        if self._is_known and generation != self.record.generation:  # Any start may have gone.
            for waiter in self.waiters.values():
                waiter.owe_installed()
                self._price_again(waiter, generation, ())
        self.record = current(self.record if self._is_known else state.record, generation)
        if not self._is_known:  # If all that a search had found was lost unproven, it starts again.
            aims = {name: aim for name, aim in self.record.aims.items() if self.front or aim.found_at is None}
            goes_on = any(waiter.request.inherited for waiter in self.waiters.values())
            self.record = replace(self.record, aims=aims, given_up=self.record.given_up if goes_on else ())
            self._lost = LostFinds(self.record)
        self._was_begun |= not self._is_known and state.record.effort.cpu_seconds > 0
        self._is_known = True

    def doubt(self) -> None:
        """Any of its plans may have gone, and a proof may have been turned down only for its build."""
        self.front, self.best, self.rejected, self._prices = None, [], [], {}
        self._aims = set()
        for waiter in self.waiters.values():
            waiter.phase = Phase.LOADING
        for one in self._all_candidates():
            one.saved_at = None

    def spend(self, effort: Effort) -> None:
        if self.front is None:
            return
        self._staffed += Effort(effort.seconds * self.workers, effort.cpu_seconds)
        aims = dict(self.record.aims)
        for name in self._aims:
            aim = aims.pop(name, Aim())
            seconds, cpu = aim.seconds + effort.seconds, aim.cpu_seconds + effort.cpu_seconds
            aims[name] = replace(aim, seconds=seconds, cpu_seconds=cpu)
        latest = dict(list(aims.items())[-max(MOST_AIMS, len(self.waiters)) :])
        self.change(effort=self.record.effort + effort, aims=latest)

    def heard(self, worker: str, work: Work, clock: float) -> bool:
        self.spend(work.effort)
        new = [find.costs for find in work.finds if self._add(find, clock)]
        if new and self.front is not None and self.waiters:  # The effort may be saved before the next review.
            self._save_unproven([*self.record.unproven, *new], ())
        return bool(new)

    def _add(self, find: Find, now: float) -> bool:
        spelling = find.source, find.order
        if spelling in self.rejected:
            return False
        if known := self._candidates.get(spelling):
            known.found_at = min(known.found_at, now)
            return False
        if is_beaten(Charges(*find.costs), (charges for charges, _ in self.front or ())):
            return False
        self._candidates[spelling] = Candidate(
            *spelling, Charges(*find.costs), find.checked, now, note=find.note
        )
        if len(spare := [one for one in self._candidates.values() if not one.job]) > MOST_CANDIDATES:
            wanted = [one for waiter in self.waiters.values() for one in self._fitting(waiter)[:1]]
            if worst := max(
                (one for one in spare if one not in wanted),
                key=lambda one: (not one.checked, _rank(one)),
                default=None,
            ):
                del self._candidates[worst.source, worst.order]
        return True

    def reported(self, job: ProblemJob, report: JobReport) -> None:
        if not report.done:
            for one in (one for one in self._candidates.values() if one.job == job and not one.checked):
                one.is_on_shards |= report.phase == "sharded"
            return
        for waiter in (waiter for waiter in self.waiters.values() if waiter.pricing == job):
            waiter.pricing = None
            for find in report.finds:
                waiter.start = find.source, find.order
                if waiter.record.question.prefer == "simplest" and waiter.start not in self.rejected:
                    waiter.installed.append(
                        Candidate(*waiter.start, Charges(*find.costs), checked=True, note=find.note)
                    )
                else:
                    self._add(find, -math.inf)
        is_cut_short = report.undecided and not report.why and isinstance(job, ProveJob) and job.local
        for one in (one for one in self._all_candidates() if one.job == job):
            if is_cut_short and one.checked and not all(map(self._has_plan, self.waiters.values())):
                one.job, one.checked = None, False  # It may be somebody's only plan, and so gets shards.
            else:
                one.saved_at = report.version
                if is_cut_short and one.charges:
                    self._outgrown = [*self._outgrown, one.charges][-MOST_REJECTED:]

    # What comes out

    def review(self, moment: Moment) -> float:
        """The clock runs while it has a worker. For a `--time`, it runs on from the first."""
        if self.front is None:
            return math.inf
        now = moment.clock
        if any(one.saved_at is not None for one in self._all_candidates()):
            self._news_after = self._reviews
        self._prune(moment.version)
        self._reviews += 1
        self._has_begun |= self.running
        groups = sum(waiter.share for waiter in self.waiters.values())
        proven = [costs_of(charges) for charges, _ in self.front]
        is_patient = self.record.unproven and not all(map(self._has_plan, self.waiters.values()))
        self._forget_lost(
            [*proven, *(costs_of(one.charges) for one in self._candidates.values() if one.charges)],
            timing.PATIENCE if is_patient else timing.LONG_TIME_LIMIT,
        )
        for waiter in self._to_review():
            waiter.review, waiter.reviewed_at = self._reviews, now
            if waiter.start and waiter.start in self.rejected:  # It hid the next best.
                passed_over = *waiter.passed_over, text_digest(waiter.start[0])
                self._price_again(waiter, self.record.generation, passed_over)
            if self._needs_search(waiter, moment, groups):
                waiter.phase, waiter.searched, waiter.finds_until = Phase.SEARCHING, True, None
            elif waiter.finds_until is None:
                is_content = waiter.record.question.first or self._is_optimal(waiter)
                waiter.finds_until = now + timing.FLUSH * (waiter.searched and not is_content)
            owed = self._prove_for(waiter, moment)
            waiter.owed = tuple(costs_of(one.charges) for one in owed if one.charges)
            if waiter.finds_until is not None:
                waits = owed or waiter.pricing or waiter.installed or now < waiter.finds_until
                waiter.phase = Phase.PROVING if waits else Phase.READY
        if self.waiters:
            self._save_unproven((costs for waiter in self.waiters.values() for costs in waiter.owed), proven)
        searching = self.searching()
        self._aims = {waiter.aim for waiter in searching}
        is_timed = self.running and any(waiter.record.question.seconds for waiter in searching)
        self.running = bool(searching and (self.workers or is_timed))
        ends = ((waiter.finds_until or 0.0) - now for waiter in self.waiters.values())
        return min((left for left in ends if left > 0), default=math.inf)

    def _to_review(self) -> list[PlanWaiter]:
        """Of each engineer's, as many as of any other's: those that have gone longest without a review."""
        if len(self.waiters) <= MOST_REVIEWED:
            return list(self.waiters.values())
        by_engineer: dict[str, list[PlanWaiter]] = {}
        for waiter in sorted(self.waiters.values(), key=lambda waiter: waiter.review):
            by_engineer.setdefault(waiter.record.engineer, []).append(waiter)
        each = max(1, MOST_REVIEWED // len(by_engineer))
        return [waiter for own in by_engineer.values() for waiter in own[:each]]

    def _prove_for(self, waiter: PlanWaiter, moment: Moment) -> list[Candidate]:
        """Returns the candidates that might yet improve its answer.

        A find that was too large for the search's own check may take days to prove. So the best checked one
        is proved beside it, and it gets shards, and is waited for on them, only while there is no other plan.
        """
        proven = [charges for charges, _ in self.front or () if waiter.within.admit(charges)]
        has_plan, until = any(map(waiter.limits.admit, proven)), math.inf
        if has_plan and waiter.finds_until is not None:
            until = -math.inf if waiter.record.question.first else waiter.finds_until
        hopeful = [
            one
            for one in self._fitting(waiter)
            if one.found_at <= until
            and all(waiter.rank(one.charges) < waiter.rank(charges) for charges in proven)
        ]
        left_out = [one for one in hopeful if has_plan and one.is_on_shards]
        hopeful = [one for one in hopeful if one not in left_out]
        if (
            waiter.finds_until is not None
            and not hopeful
            and any(
                one
                and waiter.limits.admit(one)
                and all(waiter.rank(one) < waiter.rank(other) for other in proven)
                for one in (*self._outgrown, *(one.charges for one in left_out))
            )
        ):
            self._note_given_up("the proof of a find was too large for one worker")
        since = self.record.effort - self._proved_at
        is_default = waiter.record.question.seconds is None
        may_wait = moment.has_backlog and is_default and all(one.checked for one in hopeful[:1])
        least = timing.BACKLOG_SAVE_CPU if may_wait else timing.SAVE_CPU
        is_worth_saving = since.seconds >= timing.SAVE and since.cpu_seconds >= least
        is_due = waiter.finds_until is not None or not (proven or may_wait) or is_worth_saving
        for checked in True, False:
            best = next((one for one in hopeful if one.checked or not checked), None)
            is_busy = any(one.job and one.checked == checked for one in self._candidates.values())
            if (
                best
                and best.checked == checked
                and not best.job
                and is_due
                and (waiter.finds_until is not None or not is_busy)
            ):
                self._proved_at = self.record.effort
                self._start(best, local=any(waiter.limits.admit(charges) for charges, _ in self.best))
        for one in (one for one in waiter.installed if not one.job):
            self._start(one, local=one.checked)
        return hopeful

    def _has_plan(self, waiter: PlanWaiter) -> bool:
        return any(waiter.limits.admit(charges) for charges, _ in self.front or ())

    def jobs(self, moment: Moment) -> Iterator[tuple[AnyJob, bool]]:
        """A search that waits in line is priced when its turn comes. The atlas has more to offer by then.

        One that an earlier coordinator had begun is priced again only when it ends.
        """
        priced = Counter[str]()
        for waiter in (waiter for waiter in self.waiters.values() if waiter.pricing):
            is_new = self._has_begun and not (waiter.request.inherited and self._was_begun)
            is_due = is_new or waiter.phase is Phase.PROVING or waiter.record.question.first
            if waiter.pricing and is_due and priced[waiter.record.engineer] < MOST_PRICED:
                priced[waiter.record.engineer] += 1
                yield waiter.pricing, True
        for one in self._all_candidates() if self.waiters else ():
            if one.job and one.saved_at is None:
                yield one.job, True

    def claim(self) -> Claim | None:
        """Default searches stand in line. Most is to be gained with no plan, or one far above the bound."""
        claim, waiters = super().claim(), self.searching()
        if claim is None or any(waiter.record.question.seconds for waiter in waiters):
            return claim
        prices = map(self._price, {waiter.limits for waiter in waiters})
        gain = max(1.0 if price is None else (1 - self.floor / max(1, price)) / 2 for price in prices)
        return replace(claim, place=min(w.record.number for w in waiters), gain=max(gain, LEAST_GAIN))

    def order(self, now: float) -> SearchOrder | None:
        """The id names the request that opened the search, so a worker forgets finds that ended unproven."""
        waiters = self.searching()
        unlike = {(waiter.limits, waiter.aim): waiter for waiter in waiters}.values()
        targets = tuple(dict.fromkeys(limits for waiter in unlike for limits in self._targets(waiter)))
        if now >= self.advised_at + self.workers / ADVICE_A_SECOND or targets != self._advice.targets:
            seeds = [
                *(spelling for _, spelling in self.best),
                *(s for w in waiters[:MOST_SEEDS] for s in self._seeds(w)),
            ]
            self.advised_at = now
            self._advice = Advice(
                tuple(costs_of(charges) for charges, _ in self.best),
                tuple(
                    dict.fromkeys(
                        Seed(text, len(order), order)
                        for text, order in seeds
                        if 0 < len(text) <= LONGEST_SEED
                    )
                )[:MOST_SEEDS],
                targets,
                tuple(text_digest(source)[:16] for source, _ in self.rejected),
            )
        return self._order(self.problem, self._advice, self.opened_by) if self.problem else None

    def _targets(self, waiter: PlanWaiter) -> list[Limits]:
        """For speed, those are the lowest delay so far, any lower one, and the lowest that could be."""
        if (
            not waiter.wants_speed
            or (best := self._best_for(waiter)) is None
            or not waiter.limits.admit(best)
        ):
            return [waiter.limits]
        delays = (best.delay or 0), (best.delay or 0) - 1, self._least_delay
        return [waiter.limits._replace(max_delay=delay) for delay in delays if delay >= self._least_delay]

    def _best_for(self, waiter: PlanWaiter) -> Charges | None:
        return min((one for one, _ in self.best if waiter.within.admit(one)), key=waiter.rank, default=None)

    def _seeds(self, waiter: PlanWaiter) -> Iterator[Spelling]:
        """Its cheapest find if that is unchecked, the installed plans, and the other origins' best."""
        nodes, within = waiter.origins[0].nodes, waiter.within
        yield from ((one.source, one.order) for one in self._fitting(waiter)[:1] if not one.checked)
        for plan in waiter.record.question.installed or ():
            if plan.ranks[0] == nodes[0] and sorted(plan.ranks) == sorted(nodes):
                yield plan.source, tuple(map(nodes.index, plan.ranks))
        for other in waiter.request.searches:
            if other is not self and isinstance(other, PlanSearch):
                theirs = other.waiters[waiter.record.id].origins[0].nodes
                for source, order in islice((plan for cost, plan in other.best if within.admit(cost)), 1):
                    yield source, tuple(nodes.index(theirs[place]) for place in order)

    def _needs_search(self, waiter: PlanWaiter, moment: Moment, groups: float) -> bool:
        question, request = waiter.record.question, waiter.request
        met = any(waiter.limits.admit(charges) for charges, _ in self.best)
        if question.seconds == 0 or (met and question.first) or self._is_optimal(waiter):
            return False
        earlier = self.record.aims.get(name := waiter.aim, Aim())
        cost = self._price(waiter.within)
        if waiter.wants_speed:
            cost = best.delay if met and (best := self._best_for(waiter)) else None
        arrivals = (
            at for charges, at in self._offered if question.offered and charges == self._best_for(waiter)
        )
        aim = self._with_gain(name, Aim() if self._predates(earlier, arrivals) else earlier, cost)
        if question.seconds is None and met:
            waited = moment.clock - request.joined_at
            gap = 1.0 if waiter.wants_speed else 1 - self.floor / max(1, cost or 0)
            cores = self._staffed.cpu_seconds / self._staffed.seconds if self._staffed.seconds else 1.0
            is_ripe = time_limits.is_ripe(aim, question.n, groups, gap, waited, cores)
            aim = replace(aim, ripe=aim.ripe or is_ripe)
        elif question.seconds is None and aim.seconds >= timing.PATIENCE:
            lacking = sum(
                isinstance(one, PlanSearch) and one._price(waiter.limits) is None for one in request.searches
            )
            aim = replace(aim, spent=aim.spent or time_limits.is_spent(aim, lacking, moment.workers))
        if aim != earlier:
            self.change(aims=self.record.aims | {name: aim})
        # A new request's `--time` is all its own, so it has lost nothing with an earlier search's finds.
        has_lost = question.seconds is None or request.inherited
        if has_lost and self._lost.seconds_left(question, waiter.fits, met, self.record.effort.seconds):
            return True
        if question.seconds is not None:
            return self._time_left(waiter, question.seconds, met) > 0
        return not (aim.spent or (met and aim.ripe))

    def _with_gain(self, name: int, aim: Aim, price: int | None) -> Aim:
        if price is None:
            return aim
        if aim.found_at is None:
            aim = replace(aim, found_at=aim.seconds, gained_at=aim.cpu_seconds)
        if price < (1 - GAIN) * self._prices.setdefault(name, price):
            aim, self._prices[name] = replace(aim, gained_at=aim.cpu_seconds), price
        return aim

    def _price(self, limits: Limits) -> int | None:
        """The lowest that has been found, proven or not."""
        known = [*(charges for charges, _ in self.best), *(one.charges for one in self._candidates.values())]
        return min((charges.price for charges in known if charges and limits.admit(charges)), default=None)

    def _is_optimal(self, waiter: PlanWaiter) -> bool:
        if (best := self._best_for(waiter)) is None:
            return False
        return best.price <= self.floor and not (waiter.wants_speed and (best.delay or 0) > self._least_delay)

    def _fitting(self, waiter: PlanWaiter) -> list[Candidate]:
        """Best first."""
        limits = waiter.within
        fitting = (one for one in self._candidates.values() if one.charges and limits.admit(one.charges))
        return sorted(fitting, key=lambda one: (*waiter.rank(one.charges), not one.checked))

    def _start(self, one: Candidate, local: bool) -> None:
        if self.problem:
            name = f"plan/{self.id[-16:]}/{text_digest(f'{one.source}{one.order}{one.charges}{local}')[:32]}"
            one.job = ProveJob(
                name,
                one.source,
                in_order(self.problem, one.order),
                one.order,
                local,
                note=one.note,
                problem_id=self.id,
            )

    def _prune(self, version: int) -> None:
        proven = [charges for charges, _ in self.front or ()]
        for spelling, one in list(self._candidates.items()):
            if one.charges and is_beaten(one.charges, proven):
                del self._candidates[spelling]
            elif one.saved_at is not None and one.saved_at <= version:
                del self._candidates[spelling]
                self._reject(one)
        for waiter in self.waiters.values():
            for one in [
                one for one in waiter.installed if one.saved_at is not None and one.saved_at <= version
            ]:
                waiter.installed.remove(one)
                if one.charges and not is_beaten(one.charges, proven):
                    self._reject(one)
        checked = [
            (one.charges, name) for name, one in self._candidates.items() if one.checked and one.charges
        ]
        self.best = []
        for charges, spelling in sorted([*(self.front or ()), *checked], key=lambda plan: rank(plan[0])):
            if not is_beaten(charges, (other for other, _ in self.best)):
                self.best.append((charges, spelling))

    def _reject(self, one: Candidate) -> None:
        self.rejected = [*self.rejected, (one.source, one.order)][-MOST_REJECTED:]

    def _all_candidates(self) -> list[Candidate]:
        return [*self._candidates.values(), *(one for w in self.waiters.values() for one in w.installed)]


def rank(charges: Charges) -> tuple[int, int]:
    return charges.price, charges.delay or 0


def is_beaten(charges: Charges, others: Iterable[Charges]) -> bool:
    return any(beats(costs_of(other), costs_of(charges)) for other in others)


def _rank(candidate: Candidate) -> tuple[int, int]:
    return rank(candidate.charges) if candidate.charges else (0, 0)
