"""This coordinator's searches: of the problems with open requests, and of the families lately asked for.

Pure; knows no worker. It turns the catalog's changes and the workers' finds into claims for workers, jobs to
be done, and news for the ledger. Its clock stands still while nothing could be found or saved.
"""

import hashlib
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import chain, filterfalse, islice

from rbfoundry.api import Effort
from rbfoundry.catalog.commands import Changes
from rbfoundry.catalog.problems import RECENT_FAMILIES
from rbfoundry.catalog.records import (
    AnyJob,
    NetworkJob,
    PolishJob,
    ProblemJob,
    ProveJob,
    RequestRecord,
    ResizeJob,
    SearchRecord,
    aim_of,
    encode,
    task_id,
    text_digest,
)
from rbfoundry.coordinator.family import Family
from rbfoundry.coordinator.networks import Networks
from rbfoundry.coordinator.search import Needs, Search, Waiter
from rbfoundry.coordinator.shares import Claim
from rbfoundry.coordinator.staffing import Staffed
from rbfoundry.core.problem import FamilyId, Problem, ProblemId, is_on_network
from rbfoundry.net import timing
from rbfoundry.net.messages import JobReport, SearchOrder, Work

MOST_REPORTED = 128
"""Problems, and requests to close, in one command."""
MOST_ON_NETWORKS = 4
"""Requests on networks to close in one command. Each may have 16 problems."""
MOST_WANTED = 64
MOST_IMPROVED = 16
"""Problems that idle workers search at a time."""
MOST_REVIEWED = 128
"""Problems in one plan, besides those that have workers."""
ROOMY_WORKERS = 8
"""With fewer for each problem, longer searches and early live runs would hold up the runs that count."""
_IDLE = frozenset([""])


class Searches:
    def __init__(self) -> None:
        self.clock = 0.0
        self.version = self._generation = 0
        self.attempts: dict[str, int] = {}
        self.active: dict[ProblemId, Search] = {}
        """The threshold searches that have requests, workers or candidates."""
        self.networks = Networks()
        self.effort_is_due = self._listing = False
        """A find may answer a `--first` request, which its proof closes if the effort is saved by then."""
        self._families: dict[FamilyId, Family] = {}
        self._recent: dict[FamilyId, None] = {}
        self._search_of: dict[str, Search] = {}
        self._unsaved: dict[ProblemId, Search] = {}
        self._named: dict[str, float] = {}
        """For a request that the ledger was told to close, when it may be told again."""
        self._cancelled: set[str] = set()
        """The ids of background work that is not to be done."""
        self._improving: list[Search] = []
        self._improved_at = -math.inf

    # What goes in

    def update(self, changes: Changes) -> None:
        self.version = changes.cursor.version
        if changes.fresh:
            for request_id in list(self._search_of):
                self._leave(request_id)
            self._cancelled.clear()
            self._recent = dict.fromkeys(reversed(changes.recent)) | self._recent
            self._families |= {name: Family(name) for name in self._recent.keys() - self._families.keys()}
        if changes.fresh or changes.generation != self._generation:
            self._generation = changes.generation
            self._families = {name: self._reloaded(family) for name, family in self._families.items()}
        self.attempts |= changes.attempts
        for name, is_cancelled in changes.cancelled.items():
            (self._cancelled.add if is_cancelled else self._cancelled.discard)(name)
            self._improved_at = -math.inf
        inherited, self._listing = changes.fresh or self._listing, changes.cursor.listing is not None
        self.networks.update(changes, inherited)
        for record in changes.requests.values():
            if record.closed:
                self._leave(record.id)
            elif not record.origins:
                self._join(record, inherited)
        for problem_id, state in changes.problems.items():
            family = self._families.get((problem := Problem.named(problem_id)).family)
            if family and (family.loaded or family.name in changes.families):
                search = family.search(problem)
                known = search.unsaved or search.record.effort.seconds > state.record.effort.seconds
                search.learn(state.front, None if family.loaded or known else state.record, self._generation)
                search.reserve = state.reserve
                family.front_changed()
                self._stir(family)
        for family in filter(None, map(self._families.get, changes.families)):
            family.loaded = True
            self._stir(family)
        for search in self.active.values() if changes.attempts else ():
            search.reviewed_at = -math.inf if search.needs.live else search.reviewed_at

    def _reloaded(self, family: Family) -> Family:
        """Any of its protocols may have gone."""
        family.loaded = False
        for search in family.searches.values():
            search.learn((), None, self._generation)
            search.candidates.reconsider()
            search.needs, search.carrying, search.reserve = Needs(), [], ()
        family.front_changed()
        return family

    def _join(self, record: RequestRecord, inherited: bool) -> None:
        if record.id in self._search_of:
            return
        family = self._family_of(problem := record.question.problem())
        self._recent.pop(family.name, None)
        self._recent[family.name] = None
        if len(self._recent) > RECENT_FAMILIES:
            self._forget(next(iter(self._recent)))
        search = self._search_of[record.id] = self.active[problem.id] = family.search(problem)
        # The ledger's copy of the effort is a pulse old, which must not shorten a request's own time.
        began = record.searched if inherited or not family.loaded else search.record.effort
        search.waiters[record.id] = Waiter(record, began - record.effort, searched=inherited)
        search.reviewed_at, search.rest_until = -math.inf, -math.inf
        search.flushed_at = search.flushed_at if search.running else self.clock

    def _family_of(self, problem: Problem) -> Family:
        if (name := problem.family) not in self._families:
            self._families[name] = Family(name)
        return self._families[name]

    def _leave(self, request_id: str) -> None:
        self._named.pop(request_id, None)
        if search := self._search_of.pop(request_id, None):
            del search.waiters[request_id]
            search.reviewed_at = -math.inf

    def _forget(self, name: FamilyId) -> None:
        self._recent.pop(name, None)
        if (family := self._families.get(name)) and not any(
            c.id in self.active for c in family.searches.values()
        ):
            del self._families[name]

    def _stir(self, family: Family) -> None:
        for search in family.searches.values():
            search.reviewed_at = -math.inf
        self._improved_at = -math.inf

    def heard(self, worker: str, problem_id: ProblemId, work: Work) -> bool:
        """Returns whether a worker has brought news.

        It says nothing twice, so its finds are kept even before the ledger has told of their problem.
        """
        if is_on_network(problem_id):
            return self.networks.heard(problem_id, work, self.clock)
        family = self._family_of(problem := Problem.named(problem_id))
        search = self.active[problem_id] = family.search(problem)
        search.depths[worker] = search.depths.get(worker, 0.0) + work.effort.cpu_seconds
        if family.loaded:
            search.spend(work.effort, work.last_failure)
        news = sum(search.candidates.add(find, search.entries) for find in work.finds)
        search.reviewed_at = -math.inf if news else search.reviewed_at
        self.effort_is_due |= news > 0 and any(w.record.question.first for w in search.needs.searching)
        return news > 0

    def proving(self, job: ProveJob, report: JobReport) -> None:
        if search := self.active.get(job.problem.id):
            search.candidates.advance(
                text_digest(job.source), report.computed, report.handed, report.phase == "sharded"
            )

    def refused_hosts(self, job: ProveJob) -> None:
        if search := self.active.get(job.problem.id):
            search.candidates.wait_for_hosts(text_digest(job.source), timing.ASK_AGAIN)

    def finished(self, job: ProblemJob, report: JobReport) -> None:
        if isinstance(job, NetworkJob):
            self.networks.finished(job, report)
        elif search := self.active.get(job.problem.id):
            search.reviewed_at = -math.inf
            if isinstance(job, ResizeJob):
                self._families[search.family].resized(search, job, report.finds)
                self._improved_at = -math.inf  # More may be waiting than one job takes.
            elif isinstance(job, PolishJob):
                search.finish_polish(job, report.finds)
            elif job.local and report.undecided:
                self._families[search.family].too_large(search, text_digest(job.source))
            else:
                search.candidates.saved(text_digest(job.source), report.version)

    def spend(self, seconds: float) -> None:
        self.clock += seconds
        self.networks.spend(seconds)
        for search in self.active.values():
            if search.running:
                search.spend(Effort(seconds))

    # What comes out

    def get(self, problem_id: ProblemId | None) -> Staffed | None:
        return (
            None
            if problem_id is None
            else self.active.get(problem_id) or self.networks.active.get(problem_id)
        )

    def everything(self) -> list[Staffed]:
        return [*self.active.values(), *self.networks.active.values()]

    def wanted(self) -> tuple[FamilyId, ...]:
        """The families to ask the ledger about, latest first."""
        missing = (name for name in reversed(self._families) if not self._families[name].loaded)
        return tuple(islice(missing, MOST_WANTED))

    def review(self, workers: int) -> None:
        """Bring the problems' needs up to date.

        With thousands open, those with news go first, the newest of them before the rest.
        """
        self.networks.review(self.clock, self.version)
        waited_for = len(self.networks.active) + sum(bool(c.waiters) for c in self.active.values())
        roomy = ROOMY_WORKERS * (waited_for - 1) < workers
        resting = sorted(
            (c for c in reversed(self.active.values()) if not c.workers), key=lambda c: c.reviewed_at
        )
        for search in [*(c for c in self.active.values() if c.workers), *resting[:MOST_REVIEWED]]:
            search.reviewed_at, family = self.clock, self._families[search.family]
            if not family.loaded:
                continue
            search.learn(search.front, None, self._generation)
            family.review(search, self.clock, self.version, self.attempts, roomy)
            # A default search that is taken up again has had a worker, so its wait for the next one counts.
            resumed = search.record.effort.cpu_seconds > 0 and all(
                waiter.record.question.seconds is None for waiter in search.needs.searching
            )
            search.running = bool(search.workers or ((search.running or resumed) and search.needs.searching))
            if search.unsaved:
                self._unsaved[search.id] = search
            if not (
                search.waiters
                or search.workers
                or search.candidates
                or search.carrying
                or self._spare_jobs(search)
            ):
                del self.active[search.id]
                search.depths.clear()
                if family.name not in self._recent:
                    self._forget(family.name)

    def jobs(self) -> Iterator[tuple[AnyJob, str | None]]:
        """Each with the engineer whose turn it takes, or None if nobody waits for it."""
        searches = [c for c in self.active.values() if c.candidates or c.carrying or c.needs.live]
        waiting = {c.id: {w.record.engineer for w in c.waiters.values()} for c in searches}
        load = Counter(name for names in waiting.values() for name in names)
        for search in sorted(searches, key=lambda search: not search.needs.closing):
            owner = min(waiting[search.id], key=lambda name: (load[name], name), default=None)
            if (family := self._families[search.family]).loaded and not self._is_cancelled(search):
                jobs = family.jobs(search, self.clock)
                yield from ((job, None if search.is_passed_over(job) else owner) for job in jobs)
        yield from self.networks.jobs()
        yield from ((job, None) for search in self.active.values() for job in self._spare_jobs(search))

    def _spare_jobs(self, search: Search) -> list[AnyJob]:
        """If engineers have asked about it: the runs that the next would wait for, and polish."""
        at_rest = (
            search.front
            and search.record.aims
            and not (search.waiters or search.candidates or search.carrying)
        )
        runs = search.runs(search.front[0], self.attempts) if at_rest else ()
        wanted = (run for run in runs if task_id(run.id) not in self._cancelled)
        return [] if self._is_cancelled(search) else [*wanted, *search.to_polish()]

    def subjects(self) -> Iterator[str]:
        """Of all background work that is under way or may yet be taken up, whether or not it has a worker."""
        for family in self._families.values():
            for search in family.searches.values():
                if search.id in self.active or not search.is_optimal:
                    yield search.subject

    def may_prove(self, job_id: str) -> bool:
        """Whether that proof is still wanted, even if it is put off for now."""
        searches = filterfalse(self._is_cancelled, self.active.values())
        return any(search.proof_id(one) == job_id for search in searches for one in search.candidates)

    def _is_cancelled(self, search: Search) -> bool:
        """It keeps its finds for the next request, since a worker reports none twice."""
        return bool(self._cancelled) and not search.waiters and task_id(search.subject) in self._cancelled

    def claims(self) -> list[Claim]:
        """Those of the problems that requests need searched, for themselves or for another size."""
        followers: defaultdict[ProblemId, list[Waiter]] = defaultdict(list)
        for search in self.active.values():
            for waiter, lead in search.needs.following:
                followers[lead].append(waiter)
        return self.networks.claims() + [
            search.claim(
                frozenset(w.record.engineer for w in (*waiters, *followers[search.id])),
                min(_used(search, w) for w in waiters),
            )
            for search in self.active.values()
            if (waiters := search.needs.searching)
        ]

    def improve(self, now: float) -> list[Claim]:
        """Nobody waits: carry protocols to other sizes, and claim workers for open problems not at rest."""
        if now >= self._improved_at + timing.CALM:
            self._improved_at, searches = now, []
            for family in (self._families[name] for name in self._recent if self._families[name].loaded):
                asked = [c for c in family.searches.values() if c.record.aims and not self._is_cancelled(c)]
                searches += [search for search in asked if not search.is_optimal and _is_awake(search, now)]
                for search in [*asked, *filterfalse(self._is_cancelled, family.larger())]:
                    family.carry_unasked(search)
                    self.active |= {search.id: search} if search.carrying or self._spare_jobs(search) else {}
            searches.sort(key=lambda search: (not search.workers, search.barren_seconds))
            self._improving = searches[:MOST_IMPROVED]
        self._improving = [search for search in self._improving if self._families.get(search.family)]
        self.active |= {search.id: search for search in self._improving}
        return self.networks.claims() + [
            search.claim(_IDLE, search.record.effort.cpu_seconds, idle=True) for search in self._improving
        ]

    def order(self, problem_id: ProblemId, now: float) -> SearchOrder | None:
        """For any worker of a problem, but for its stream.

        The id outlasts a coordinator, so workers keep their progress. It changes with the generation, so
        that they forget what they built on a protocol that is now in doubt.
        """
        if is_on_network(problem_id):
            return self.networks.order(problem_id, now)
        search = self.active[problem_id]
        seeds = (waiter.record.question.seed for waiter in search.needs.searching)
        seed = next((seed for seed in seeds if seed is not None), None)
        identity = encode((problem_id, seed, self._generation))
        search_id = int.from_bytes(hashlib.sha256(identity).digest()[:7])
        return SearchOrder(
            search_id, search.problem, seed, 0, self._families[search.family].advise(search, now)
        )

    def news(self, now: float) -> tuple[dict[ProblemId, SearchRecord], list[str]]:
        """The records to save, and the requests to close."""
        records, decided, self.effort_is_due = {}, list[str](), False
        for search in self.active.values():
            names = (w.record.id for w in search.needs.ready if w.record.id in search.waiters)
            due = (name for name in names if self._named.get(name, -math.inf) <= now)
            if named := list(islice(due, MOST_REPORTED - len(decided))):
                decided += named
                records[search.id] = search
        due = (name for name in self.networks.ready() if self._named.get(name, -math.inf) <= now)
        decided += (on_networks := list(islice(due, MOST_ON_NETWORKS)))
        self._named |= dict.fromkeys(decided, now + timing.PULSE)
        return self._take_unsaved(records) | self.networks.take_unsaved(on_networks), decided

    def _take_unsaved(self, searches: dict[ProblemId, Search]) -> dict[ProblemId, SearchRecord]:
        searches |= islice(self._unsaved.items(), MOST_REPORTED - len(searches))
        for problem_id, search in searches.items():
            search.unsaved = False
            self._unsaved.pop(problem_id, None)
        return {problem_id: search.record for problem_id, search in searches.items()}

    def has_ready(self, now: float) -> bool:
        ready = (w.record.id for search in self.active.values() for w in search.needs.ready)
        names = chain((name for name in ready if name in self._search_of), self.networks.ready())
        return any(self._named.get(name, -math.inf) <= now for name in names)


def _used(search: Search, waiter: Waiter) -> float:
    """The CPU time that has gone into what a request waits for."""
    question = waiter.record.question
    if question.seconds is None and (aim := search.record.aims.get(aim_of(question))):
        return aim.cpu_seconds
    return max(0.0, search.record.effort.cpu_seconds - waiter.began.cpu_seconds)


def _is_awake(search: Search, now: float) -> bool:
    """Ends a round of idle search that has brought nothing."""
    if (barren := search.barren_seconds) >= search.round_end:
        rest = timing.FIRST_REST * (barren / timing.FIRST_ROUND) ** 2
        search.rest_until, search.round_end = now + min(rest, timing.LONGEST_REST), 2 * barren
    return now >= search.rest_until
