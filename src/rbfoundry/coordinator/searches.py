"""All the cells that this coordinator works on: those with open requests, and the families lately asked for.

Pure; knows no worker. It turns the catalog's changes and the workers' finds into claims for workers, jobs to
be done, and news for the ledger. Its clock stands still while nothing could be found or saved.
"""

import hashlib
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from itertools import filterfalse, islice

from rbfoundry.api import Effort
from rbfoundry.catalog.cells import RECENT_FAMILIES
from rbfoundry.catalog.commands import Changes
from rbfoundry.catalog.records import (
    AnyJob,
    CellJob,
    CellRecord,
    PolishJob,
    ProveJob,
    RequestRecord,
    ResizeJob,
    aim_of,
    encode,
    scope_of,
    task_id,
    text_digest,
)
from rbfoundry.coordinator.cell import Cell, Needs, Waiter
from rbfoundry.coordinator.family import Family
from rbfoundry.coordinator.shares import Claim
from rbfoundry.net import timing
from rbfoundry.net.messages import JobReport, SearchOrder, Work

MOST_REPORTED = 128
"""Cells, and requests to close, in one command."""
MOST_WANTED = 64
MOST_IMPROVED = 16
"""Cells that idle workers search at a time."""
MOST_REVIEWED = 128
"""Cells in one plan, besides those that have workers."""
ROOMY_WORKERS = 8
"""With fewer for each cell, longer searches and early live runs would hold up the runs that count."""
SUSPECT_LOSSES = 8
"""A search that has lost this many workers in a row may be what kills them."""
_IDLE = frozenset([""])


class Searches:
    def __init__(self) -> None:
        self.clock = 0.0
        self.version = self._generation = 0
        self.attempts: dict[str, int] = {}
        self.active: dict[str, Cell] = {}
        """By scope, the cells that have requests, workers or candidates."""
        self.effort_is_due = self._listing = False
        """A find may answer a `--first` request, which its proof closes if the effort is saved by then."""
        self._families: dict[str, Family] = {}
        self._recent: dict[str, None] = {}
        self._cell_of: dict[str, Cell] = {}
        self._unsaved: dict[str, Cell] = {}
        self._named: dict[str, float] = {}
        """For a request that the ledger was told to close, when it may be told again."""
        self._cancelled: set[str] = set()
        """The ids of background work that is not to be done."""
        self._improving: list[Cell] = []
        self._improved_at = -math.inf

    # What goes in

    def update(self, changes: Changes) -> None:
        self.version = changes.cursor.version
        if changes.fresh:
            for request_id in list(self._cell_of):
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
        for record in changes.requests.values():
            self._leave(record.id) if record.closed else self._join(record, inherited)
        for scope, state in changes.cells.items():
            family = self._families.get(scope[:-3])
            if family and (family.loaded or family.name in changes.families):
                cell = family.cell(int(scope[-2:]))
                known = cell.unsaved or cell.record.effort.seconds > state.record.effort.seconds
                cell.learn(state.front, None if family.loaded or known else state.record, self._generation)
                cell.reserve = state.reserve
                family.front_changed()
                self._stir(family)
        for family in filter(None, map(self._families.get, changes.families)):
            family.loaded = True
            self._stir(family)
        for cell in self.active.values() if changes.attempts else ():
            cell.reviewed_at = -math.inf if cell.needs.live else cell.reviewed_at

    def _reloaded(self, family: Family) -> Family:
        """Any of its protocols may have gone."""
        family.loaded = False
        for cell in family.cells.values():
            cell.learn((), None, self._generation)
            cell.candidates.reconsider()
            cell.needs, cell.carrying, cell.reserve = Needs(), [], ()
        family.front_changed()
        return family

    def _join(self, record: RequestRecord, inherited: bool) -> None:
        if record.id in self._cell_of:
            return
        scope = scope_of(record.question.models())
        family = self._families.setdefault(scope[:-3], Family(scope[:-3]))
        self._recent.pop(family.name, None)
        self._recent[family.name] = None
        if len(self._recent) > RECENT_FAMILIES:
            self._forget(next(iter(self._recent)))
        cell = self._cell_of[record.id] = self.active[scope] = family.cell(record.question.n)
        # The ledger's copy of the effort is a pulse old, which must not shorten a request's own time.
        began = record.searched if inherited or not family.loaded else cell.record.effort
        cell.waiters[record.id] = Waiter(record, began - record.effort, searched=inherited)
        cell.reviewed_at, cell.rest_until = -math.inf, -math.inf
        cell.flushed_at = cell.flushed_at if cell.running else self.clock

    def _leave(self, request_id: str) -> None:
        self._named.pop(request_id, None)
        if cell := self._cell_of.pop(request_id, None):
            del cell.waiters[request_id]
            cell.reviewed_at = -math.inf

    def _forget(self, name: str) -> None:
        self._recent.pop(name, None)
        if (family := self._families.get(name)) and not any(
            c.scope in self.active for c in family.cells.values()
        ):
            del self._families[name]

    def _stir(self, family: Family) -> None:
        for cell in family.cells.values():
            cell.reviewed_at = -math.inf
        self._improved_at = -math.inf

    def heard(self, worker: str, scope: str, work: Work) -> bool:
        """Returns whether a worker has brought news.

        It says nothing twice, so its finds are kept even before the ledger has told of their cell.
        """
        family = self._families.setdefault(scope[:-3], Family(scope[:-3]))
        cell = self.active[scope] = family.cell(int(scope[-2:]))
        cell.depths[worker] = cell.depths.get(worker, 0.0) + work.effort.cpu_seconds
        if family.loaded:
            cell.spend(work.effort, work.last_failure)
        news = sum(cell.candidates.add(find, cell.entries) for find in work.finds)
        cell.reviewed_at = -math.inf if news else cell.reviewed_at
        self.effort_is_due |= news > 0 and any(w.record.question.first for w in cell.needs.searching)
        return news > 0

    def proving(self, job: ProveJob, report: JobReport) -> None:
        if cell := self.active.get(scope_of(job.models)):
            cell.candidates.advance(
                text_digest(job.source), report.computed, report.handed, report.phase == "sharded"
            )

    def refused_hosts(self, job: ProveJob) -> None:
        if cell := self.active.get(scope_of(job.models)):
            cell.candidates.wait_for_hosts(text_digest(job.source), timing.ASK_AGAIN)

    def finished(self, job: CellJob, report: JobReport) -> None:
        if cell := self.active.get(scope_of(job.models)):
            cell.reviewed_at = -math.inf
            if isinstance(job, ResizeJob):
                self._families[cell.scope[:-3]].resized(cell, job, report.finds)
                self._improved_at = -math.inf  # More may be waiting than one job takes.
            elif isinstance(job, PolishJob):
                cell.finish_polish(job, report.finds)
            elif job.local and report.undecided:
                self._families[cell.scope[:-3]].too_large(cell, text_digest(job.source))
            else:
                cell.candidates.saved(text_digest(job.source), report.version)

    def spend(self, seconds: float) -> None:
        self.clock += seconds
        for cell in self.active.values():
            if cell.running:
                cell.spend(Effort(seconds))

    # What comes out

    def wanted(self) -> tuple[str, ...]:
        """The families to ask the ledger about, latest first."""
        missing = (name for name in reversed(self._families) if not self._families[name].loaded)
        return tuple(islice(missing, MOST_WANTED))

    def review(self, workers: int) -> None:
        """Bring the cells' needs up to date.

        With thousands open, those with news go first, the newest of them before the rest.
        """
        roomy = ROOMY_WORKERS * (sum(bool(c.waiters) for c in self.active.values()) - 1) < workers
        resting = sorted(
            (c for c in reversed(self.active.values()) if not c.workers), key=lambda c: c.reviewed_at
        )
        for cell in [*(c for c in self.active.values() if c.workers), *resting[:MOST_REVIEWED]]:
            cell.reviewed_at, family = self.clock, self._families[cell.scope[:-3]]
            if not family.loaded:
                continue
            cell.learn(cell.front, None, self._generation)
            family.review(cell, self.clock, self.version, self.attempts, roomy)
            resumed = cell.record.effort.cpu_seconds > 0 and all(
                waiter.record.question.seconds is None for waiter in cell.needs.searching
            )
            cell.running = bool(cell.workers or ((cell.running or resumed) and cell.needs.searching))
            if cell.unsaved:
                self._unsaved[cell.scope] = cell
            if not (
                cell.waiters or cell.workers or cell.candidates or cell.carrying or self._spare_jobs(cell)
            ):
                del self.active[cell.scope]
                cell.depths.clear()
                if family.name not in self._recent:
                    self._forget(family.name)

    def jobs(self) -> Iterator[tuple[AnyJob, str | None]]:
        """Each with the engineer whose turn it takes, or None if nobody waits for it."""
        cells = [c for c in self.active.values() if c.candidates or c.carrying or c.needs.live]
        waiting = {c.scope: {w.record.engineer for w in c.waiters.values()} for c in cells}
        load = Counter(name for names in waiting.values() for name in names)
        for cell in sorted(cells, key=lambda cell: not cell.needs.closing):
            owner = min(waiting[cell.scope], key=lambda name: (load[name], name), default=None)
            if (family := self._families[cell.scope[:-3]]).loaded and not self._is_cancelled(cell):
                jobs = family.jobs(cell, self.clock)
                yield from ((job, None if cell.is_passed_over(job) else owner) for job in jobs)
        yield from ((job, None) for cell in self.active.values() for job in self._spare_jobs(cell))

    def _spare_jobs(self, cell: Cell) -> list[AnyJob]:
        """For a cell that engineers have asked about: the runs that the next would wait for, and polish."""
        at_rest = cell.front and cell.record.aims and not (cell.waiters or cell.candidates or cell.carrying)
        runs = cell.runs(cell.front[0], self.attempts) if at_rest else ()
        wanted = (run for run in runs if task_id(run.id) not in self._cancelled)
        return [] if self._is_cancelled(cell) else [*wanted, *cell.to_polish()]

    def may_prove(self, job_id: str) -> bool:
        """Whether that proof is still wanted, even if it is put off for now."""
        cells = filterfalse(self._is_cancelled, self.active.values())
        return any(cell.proof_id(one) == job_id for cell in cells for one in cell.candidates)

    def _is_cancelled(self, cell: Cell) -> bool:
        """It keeps its finds for the next request, since a worker reports none twice."""
        return bool(self._cancelled) and not cell.waiters and task_id(cell.subject) in self._cancelled

    def claims(self) -> list[Claim]:
        """Those of the cells that requests need searched, for themselves or for another size."""
        followers: defaultdict[str, list[Waiter]] = defaultdict(list)
        for cell in self.active.values():
            for waiter, lead in cell.needs.following:
                followers[lead].append(waiter)
        return [
            _claim(
                cell,
                frozenset(w.record.engineer for w in (*waiters, *followers[cell.scope])),
                min(_used(cell, w) for w in waiters),
            )
            for cell in self.active.values()
            if (waiters := cell.needs.searching)
        ]

    def improve(self, now: float) -> list[Claim]:
        """Nobody waits: carry protocols to other sizes, and claim workers for the open cells not at rest."""
        if now >= self._improved_at + timing.CALM:
            self._improved_at, cells = now, []
            for family in (self._families[name] for name in self._recent if self._families[name].loaded):
                asked = [c for c in family.cells.values() if c.record.aims and not self._is_cancelled(c)]
                cells += [cell for cell in asked if not cell.is_optimal and _is_awake(cell, now)]
                for cell in [*asked, *filterfalse(self._is_cancelled, family.larger_cells())]:
                    family.carry_unasked(cell)
                    self.active |= {cell.scope: cell} if cell.carrying or self._spare_jobs(cell) else {}
            cells.sort(key=lambda cell: (not cell.workers, cell.barren_seconds))
            self._improving = cells[:MOST_IMPROVED]
        self._improving = [cell for cell in self._improving if self._families.get(cell.scope[:-3])]
        self.active |= {cell.scope: cell for cell in self._improving}
        return [_claim(cell, _IDLE, cell.record.effort.cpu_seconds, idle=True) for cell in self._improving]

    def order(self, scope: str, now: float) -> SearchOrder:
        """For any worker of a cell, but for its stream.

        The id outlasts a coordinator, so workers keep their progress. It changes with the generation, so
        that they forget what they built on a protocol that is now in doubt.
        """
        cell = self.active[scope]
        seeds = (waiter.record.question.seed for waiter in cell.needs.searching)
        seed = next((seed for seed in seeds if seed is not None), None)
        identity = encode((scope, seed, self._generation))
        search_id = int.from_bytes(hashlib.sha256(identity).digest()[:7])
        return SearchOrder(search_id, scope, seed, 0, self._families[scope[:-3]].advise(cell, now))

    def news(self, now: float) -> tuple[dict[str, CellRecord], list[str]]:
        """The records to save, and the requests to close."""
        records, decided, self.effort_is_due = {}, list[str](), False
        for cell in self.active.values():
            names = (w.record.id for w in cell.needs.ready if w.record.id in cell.waiters)
            due = (name for name in names if self._named.get(name, -math.inf) <= now)
            if named := list(islice(due, MOST_REPORTED - len(decided))):
                decided += named
                records[cell.scope] = cell
        self._named |= dict.fromkeys(decided, now + timing.PULSE)
        return self._take_unsaved(records), decided

    def _take_unsaved(self, cells: dict[str, Cell]) -> dict[str, CellRecord]:
        cells |= islice(self._unsaved.items(), MOST_REPORTED - len(cells))
        for scope, cell in cells.items():
            cell.unsaved = False
            self._unsaved.pop(scope, None)
        return {scope: cell.record for scope, cell in cells.items()}

    def has_ready(self, now: float) -> bool:
        ready = (w.record.id for cell in self.active.values() for w in cell.needs.ready)
        return any(name in self._cell_of and self._named.get(name, -math.inf) <= now for name in ready)


def _used(cell: Cell, waiter: Waiter) -> float:
    """The CPU time that has gone into what a request waits for."""
    question = waiter.record.question
    if question.seconds is None and (aim := cell.record.aims.get(aim_of(question))):
        return aim.cpu_seconds
    return max(0.0, cell.record.effort.cpu_seconds - waiter.began.cpu_seconds)


def _claim(cell: Cell, engineers: frozenset[str], used: float, idle: bool = False) -> Claim:
    """A suspect search pays for its lost workers, or it would stay young and go first for ever."""
    suspect = cell.losses >= SUSPECT_LOSSES
    return Claim(cell.scope, engineers, 1e3 if idle else used + cell.losses * suspect, cell.workers, suspect)


def _is_awake(cell: Cell, now: float) -> bool:
    """Ends a round of idle search that has brought nothing."""
    if (barren := cell.barren_seconds) >= cell.round_end:
        rest = timing.FIRST_REST * (barren / timing.FIRST_ROUND) ** 2
        cell.rest_until, cell.round_end = now + min(rest, timing.LONGEST_REST), 2 * barren
    return now >= cell.rest_until
