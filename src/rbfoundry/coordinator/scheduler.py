"""The active coordinator's mind: catalog changes, heartbeats and the time go in, and orders come out.

Theory of operation

An event marks the searches, jobs and workers that it concerns, and a timer marks those that time alone can
change. `plan` looks only at what is marked:

1. A marked search of a size is reviewed (searches.py), and so is a marked request on a network
   (networks/groups.py). That gives each request a phase (phases.py), and says which jobs it needs and
   whether it claims workers.
2. A marked worker or job is looked at. A job that nobody needs any more is taken away, and one that does not
   advance is queued again (placing.py).
3. Free workers take the jobs at the heads of the lanes (backlog.py). What requests wait for goes first,
   engineer by engineer. Checks and audits follow, and what nobody waits for needs a moment of calm.
4. The other workers are shared among the claims (shares.py). They search a size (sizes/staffing.py), or take
   a task that is cut for them. If there is no claim, and no live run is queued, they improve the open
   problems of the atlas (sizes/atlas.py).

Each stage can stop after any step, and the next plan goes on from there. So no plan need take long.

`news` then names the requests that need nothing more. The catalog tests that again as it closes them.

It does no I/O and reads no clock. All that it holds can be rebuilt from the ledger and the next heartbeats,
so losing it costs time and nothing else. The ledger refuses a deposed one's epoch, and so do the workers.
"""

import math
from collections import deque
from collections.abc import Iterable, Iterator
from itertools import chain
from typing import TypeVar

from rbfoundry.catalog.commands import Changes, Report
from rbfoundry.catalog.records import (
    AuditJob,
    CheckJob,
    ProblemJob,
    ProveJob,
    Staff,
    Stamp,
    TaskJob,
)
from rbfoundry.cluster.messages import BorrowHosts, JobReport, Lead, Orders, Poll, own_to_tell
from rbfoundry.coordinator import policy, timing
from rbfoundry.coordinator.backlog import Backlog, Kind
from rbfoundry.coordinator.hosting import Hosting
from rbfoundry.coordinator.leases import Leases
from rbfoundry.coordinator.phases import Phase
from rbfoundry.coordinator.placing import Placing
from rbfoundry.coordinator.reservations import Reservations
from rbfoundry.coordinator.roster import Roster
from rbfoundry.coordinator.searches import Searches
from rbfoundry.coordinator.shares import Shares
from rbfoundry.coordinator.sizes.search import Search
from rbfoundry.coordinator.sizes.staffing import Staffing
from rbfoundry.coordinator.slices import Limit, Steps
from rbfoundry.coordinator.workers import WorkerRecord, Workers

LARGE_SHARD_BYTES = 64 << 20
"""A smaller one cannot be what ran its worker out of memory."""
MAIN_SLICES = 4
"""For the stage that all else rests on: the reviews of news, or after a takeover, the workers that arrive."""
_SERIAL_BITS = 32

T = TypeVar("T")


class Scheduler:
    def __init__(self, epoch: int, now: float) -> None:
        self.epoch, self._number = epoch, epoch << _SERIAL_BITS
        self.backlog, self._shares = Backlog(), Shares()
        self.workers = Workers(self.backlog.owners, now)
        self.searches = Searches(self.backlog, self._shares, epoch)
        self.groups = self.searches.groups
        self._staffing = Staffing(self.workers, self.searches, self._shares, self._number)
        self.placing = Placing(
            self.workers, self.backlog, self._number, lambda: self._staffing.least_missed(self._searchers())
        )
        self.reservations = Reservations(self.workers, lambda job_id: self.backlog.get(job_id) is not None)
        self.roster, self.leases = Roster(self.workers), Leases()
        self.hosting = Hosting(self.workers, self.backlog, self.searches)
        self.informed = False
        """Whether it has heard of all open work. It plans nothing before."""
        self.is_behind = False
        """Whether the last plan left something for the next."""
        self._ledger: str | None = None
        self._now = self._began = self._pulsed = self._staffed_at = self._pressed_at = now
        self._unspent, self._shared_at = 0.0, now
        self._unsaved_since = math.inf
        self._unheard: set[str] = set()
        self._inherited: list[str] = []
        """The checks that one of the workers that it has not heard from may be hours into."""
        self._planned = self._is_reading = True

    @property
    def lead(self) -> Lead:
        return Lead(self._ledger or "", self.epoch)

    def is_named_in(self, changes: Changes) -> bool:
        return changes.leader.epoch == self.epoch and self._ledger in (None, changes.ledger)

    # What goes in

    def update(self, changes: Changes, now: float) -> Steps[None]:
        self._advance(now)
        was_informed, self.informed = self.informed, False
        if is_first := self._ledger is None:
            self.reservations.review(False, changes.staff.hosts, now)
        self._ledger, self._is_reading = changes.ledger, changes.cursor.listing is not None
        if self.workers.withdrawn != frozenset(changes.withdrawn):
            self.workers.withdrawn = frozenset(changes.withdrawn)
            for worker in self.workers.values():
                self._note(worker)
        if is_first:
            self.roster.inherit(changes.roster)
        self.backlog.update(changes, now)
        for job_id, job in changes.jobs.items():
            if job is None:
                self.reservations.end(job_id)
            elif isinstance(job, CheckJob) and not was_informed:
                self._inherited.append(job_id)
                self.backlog.rest(job_id, math.inf)
        for stamp in (stamp for stamp in changes.leases if stamp.worker not in self.workers):
            self.workers[stamp.worker] = WorkerRecord(stamp, now)
            self.workers.watch(self.workers[stamp.worker])
            self._unheard.add(stamp.worker)
        self.leases.listed(changes.leases, changes.lease_epoch if is_first else 0)
        yield from self.searches.update(changes)
        self.informed = was_informed and not changes.fresh
        yield from self.searches.update_batches(changes)
        self._began = self._began if was_informed else now
        for name in () if was_informed else self._unheard:  # No poll is taken while the open work is listed.
            self.workers[name].heard = now
        self.hosting.inherits_until = self._began + timing.LEASE
        self.informed = changes.cursor.listing is None

    def heard(self, poll: Poll, now: float) -> tuple[WorkerRecord | None, bool]:
        """Returns the worker's record, or None if it is fenced out, and whether to plan at once."""
        self._advance(now)
        stamp, worker = poll.stamp, self.workers.get(poll.stamp.worker)
        if self._ledger not in (None, poll.lead.ledger):  # What it saved would never arrive here.
            self.leases.unused[stamp.worker] = "wrong ledger", WorkerRecord(stamp, now, poll)
            return None, False
        if self.informed and self.leases.had_ended(stamp):
            self._fence(stamp)
        if self.leases.is_fenced(stamp) or (worker and stamp.epoch < worker.stamp.epoch):
            return None, False
        if worker is None or worker.stamp != stamp:
            worker = self._admit(stamp, worker)
        if (earlier := worker.poll) is None:
            worker.number = 0
            self.leases.unused.pop(worker.name, None)
            self._unheard.discard(worker.name)
        if worker.brought is None:
            worker.brought = poll.shard[0]
        if poll.shard[0]:
            worker.last_shard = poll.shard[0], poll.shard_job
        if poll.checkpoints != worker.checkpoints:
            self.workers.changed(worker)
        news, was_routine = worker.is_ready(now) == bool(poll.stalled), worker.routine()
        worker.poll, worker.heard, worker.answered = poll, now, math.inf
        worker.stalled_since = min(worker.stalled_since, now) if poll.stalled else math.inf
        for problem_id, work in poll.work.items():
            worker.checked += work.effort.checked
            news |= self.searches.heard(worker.name, problem_id, work)
            if problem_id == worker.search and now - worker.since >= timing.STALL:
                self.searches.active[problem_id].losses = 0
        for search in filter(None, map(self.searches.active.get, poll.errors)):
            search.error, search.failed_at = poll.errors[search.id], now
            search.losses += 1
            self.searches.stir(search)
        for job_id, report in poll.jobs.items():
            news |= self._hear_of_job(worker, job_id, report)
        is_same = earlier and (earlier.holding, earlier.shard[0]) == (poll.holding, poll.shard[0])
        is_same = is_same and was_routine is not None and was_routine == worker.routine()
        if news or poll.draining or not (is_same and worker.load):
            self._note(worker)
        self.workers.watch(worker)
        self.roster.heard(poll)
        return worker, news

    def answered(self, worker: WorkerRecord, now: float) -> None:
        """Its poll has been answered, so the next should follow at once."""
        worker.answered = now
        if self.workers.get(worker.name) is worker:
            self.workers.to_visit.advance(worker.name, now + timing.LATE)

    def heard_outdated(self, stamp: Stamp, now: float) -> None:
        self.leases.unused[stamp.worker] = "old release", WorkerRecord(stamp, now)

    def _admit(self, stamp: Stamp, earlier: WorkerRecord | None) -> WorkerRecord:
        self.lose(stamp.worker)
        born = earlier.born if earlier else -math.inf
        if earlier and earlier.stamp.incarnation != stamp.incarnation:
            born = self._now
            if earlier.lost_with:
                machine, jobs = earlier.lost_with
                self.placing.retries.died(jobs, stamp.worker, machine, self._now)
                for job_id in (job_id for job_id in jobs if self.backlog.get(job_id) is None):
                    self.placing.retries.forget(job_id)
            elif earlier.lost_hosting:
                self.placing.host_died(earlier.lost_hosting[1], earlier, earlier.lost_hosting[0])
        worker = self.workers[stamp.worker] = WorkerRecord(stamp, self._now, born=born)
        return worker

    def _hear_of_job(self, worker: WorkerRecord, job_id: str, report: JobReport) -> bool:
        """Returns whether this has freed the worker of it. A stored job ends only when the ledger says so."""
        if job_id not in worker.jobs or worker.jobs[job_id].handed != report.handed:
            return False
        job = worker.jobs[job_id].job
        if states := report.progress.get("states"):
            self.placing.retries.grew(job_id, states - report.progress.get("frontier", 0))
        if report.setback:
            self.placing.hand_back(worker, job_id, report)
            return True
        if isinstance(job, ProblemJob) and self.searches.is_outdated(report):
            self.placing.take(worker, job_id)
            return True
        if on_network := own_to_tell(job):
            self.groups.reported(on_network, report, worker.name)
            worker.checked += sum(turn.effort.checked for turn in report.turns)
        elif isinstance(job, ProblemJob):
            self.searches.reported(job, report)
        if report.done and isinstance(job, ProblemJob | AuditJob | TaskJob):
            if self.backlog.is_open(job):
                self.backlog.finish(job_id)
            self.placing.take(worker, job_id)
        return job_id not in worker.jobs

    def lose(self, name: str) -> None:
        """The worker cannot be reached. Its lease runs on for now, but its work goes to others."""
        if worker := self.workers.get(name):
            if worker.search and (search := self.searches.active.get(worker.search)):
                search.losses += 1
                self.searches.stir(search)
            if worker.poll:
                hosted, is_large = self.reservations.job_on(worker), worker.poll.shard[1] >= LARGE_SHARD_BYTES
                worker.lost_with = (worker.machine, tuple(worker.jobs)) if hosted is None else None
                worker.lost_hosting = (worker.machine, hosted) if hosted and is_large else None
            self._dismiss(worker)

    def lend(self, ask: BorrowHosts, now: float) -> list[str]:
        """Reserve hosts for a sharded check, and return their addresses."""
        job, usable = self.backlog.get(ask.job), list(self.workers.usable.values())
        engineer = job.engineer if isinstance(job, CheckJob) else self.backlog.owners.get(ask.job, "")
        self.reservations.review(self.searches.is_searching, self.workers.lendable, now)
        spare = isinstance(job, ProveJob) and ask.job not in self.backlog.owners
        self.hosting.allow(ask.subject)
        hosts = self.reservations.lend(ask, engineer, usable, now, spare)
        if len(hosts) < ask.least and not self.workers.lendable:  # It stays queued, and its director drains.
            for director in list(self.placing.holders.get(ask.job, ())):
                self.placing.take(director, ask.job)
        return hosts

    @property
    def hosts(self) -> int:
        """The most workers that there have been lately, drained ones included. 0 if unknown."""
        return 0 if self._ledger is None else self.reservations.most_workers

    @property
    def awaited_hosts(self) -> int:
        """How many a sharded check must have had before a full shard is its result. 0 if unknown."""
        return max(self.hosts, len(self.roster))

    def saved(self, news: Report, version: int) -> None:
        """The catalog shows what came of it from that `version` on."""
        self.searches.saved(news.decided, version)
        self._unsaved_since = math.inf
        self.roster.saved(news.roster)
        self.leases.saved(news.expired)

    # What comes out

    def plan(self, now: float, limit: Limit = iter) -> list[WorkerRecord]:
        """Decide who does what. Returns the workers that have new orders."""
        self._advance(now)
        if not self.informed:
            return []
        searches, workers, placing = self.searches, self.workers, self.placing
        # Without plans or workers nothing is found, and without the ledger nothing saved.
        searches.clock += self._unspent if self._planned and self._is_saving and workers.ready else 0.0
        self.groups.clock, self.groups.workers = searches.clock, len(workers.usable)
        self._unspent, self._planned, self.is_behind = 0.0, False, False

        def some(steps: Iterable[T], slices: int = 1) -> Iterator[T]:
            marked = chain(steps, [end := object()])
            for step in chain.from_iterable(limit(marked) for _ in range(slices)):
                if step is end:
                    return
                yield step
            self.is_behind = True

        moment = searches.moment(len(workers.usable))
        is_adopting = self.is_adopting
        with_news = some(searches.with_news(), 1 if is_adopting else MAIN_SLICES)
        for problem_id in chain(some(searches.urgent()), with_news, some(searches.due())):
            searches.review(problem_id, moment)
            self._staffing.advise(problem_id)
        deque(some(self.groups.reviews(), MAIN_SLICES), 0)
        searching = searches.is_searching
        for name in some(workers.to_visit.take(now), MAIN_SLICES if is_adopting else 1):
            self._visit(workers[name])
        idle = 0 if searching or self.backlog.stored else max(1, len(workers.usable) // 4)
        self.groups.practice.plan(now, idle, searches.generation)
        yielding = self.backlog.lanes(Kind.IDLE) if searching or self.backlog.stored else []
        for job_id in some(chain(self.backlog.changed.take(), *(list(lane.running) for lane in yielding))):
            placing.review(job_id, searching, self._is_saving)
        self._tidy()

        calm = now >= self._pressed_at + policy.CALM
        for steps in self.backlog.wake(now), placing.place_awaited(), placing.place_others(searching, calm):
            deque(some(steps), 0)
        may_improve = calm and all(map(placing.retries.has_failed, self.backlog.runs))
        for search in chain.from_iterable(some(searches.atlas.survey(now, moment))) if may_improve else ():
            searches.stir(search)
        searches.improve(searches.atlas.improving() if may_improve and not searching else ())
        was_behind, self.is_behind = self.is_behind, False
        deque(some(self._shares.balance(searchers := self._searchers(), now), MAIN_SLICES), 0)
        self._staffing.follow_shares()
        # How a group is divided depends on its line's share and on the tasks that workers bring, so it waits.
        self._shared_at = self._shared_at if self.is_behind and self._shares.total < searchers else now
        if not (
            0 < now - self._shared_at < timing.PULSE or (is_adopting and now < self._began + 2 * timing.LATE)
        ):
            tasks = placing.place_tasks(self.groups, self._shares.given, bool(searches.needed))
            deque(some(tasks, MAIN_SLICES), 0)
        self.is_behind |= was_behind

        ordered = filter(None, map(workers.get, some(workers.to_order.take(), MAIN_SLICES)))
        reordered = [worker for worker in ordered if self._reorder(worker)]
        self._planned, self.is_behind = True, self.is_behind or searches.has_news or self.groups.has_news
        return reordered

    def hold(self, worker: WorkerRecord) -> float:
        """How long its poll may wait for news. A search gains workers only as their effort is reported."""
        most = timing.quiet_hold(timing.HOLD if worker.jobs else timing.IDLE_HOLD, len(self.workers))
        most = timing.HOLD if worker.routine() is None else most  # Of routine jobs, only the end is news.
        searching = len(self.workers) if self.is_adopting else self._shares.total
        if search := self.searches.active.get(worker.search) if worker.search else None:
            hold = timing.hold if search.waiters.has_single or self.is_adopting else timing.quiet_hold
            most = min(most, hold(timing.SHORTEST_HOLD, searching))
        return most

    @property
    def is_adopting(self) -> bool:
        """Whether it has just taken over, and has yet to see what some workers are doing."""
        return self._now < self._began + timing.SILENT and self.workers.ready < len(self.workers)

    @property
    def is_pressed(self) -> bool:
        """Whether things change so fast that plans should be frequent."""
        return self._now < self._pressed_at + policy.CALM and self._now <= self._staffed_at + policy.CALM

    def has_news(self, now: float) -> bool:
        due = self.searches.effort_is_due or now >= self._pulsed + timing.PULSE
        return due or bool(self.leases.expired) or self.searches.has_ready(now)

    def news(self, now: float) -> Report:
        """What the ledger should hear now. Call `saved` with it once it has."""
        self._pulsed = self._unsaved_since = now
        records, decided = self.searches.news(now)
        staff = None if self._ledger is None else Staff(self.hosts, len(self.workers.fit))
        return Report(
            self.epoch,
            tuple(self.leases.expired),
            records,
            tuple(decided),
            staff=staff,
            roster=self.roster.news(),
            generation=self.searches.generation,
            is_reading=self._is_reading,
            confirming=tuple(
                one for one in decided if self.searches.requests[one].record.state == "confirming"
            ),
            given_up=self.groups.given_up(decided),
        )

    def _searchers(self) -> int:
        """A worker with a job or a shard searches too, if that is needed to keep half of them searching."""
        free = self.workers.count(lambda load: load.is_free)
        if not self.searches.is_searching:
            return free
        return max(free, (self.workers.ready + (not self.placing.puts_search_off())) // 2)

    def _reorder(self, worker: WorkerRecord) -> bool:
        """A worker that has just arrived gets no orders until a plan has seen what it arrived with."""
        if not worker.is_seen:
            return False
        unowned = self.hosting.to_drop(worker), self.hosting.to_erase(worker)
        orders = Orders(self._staffing.order(worker), tuple(worker.jobs.values()), *unowned)
        if orders == worker.orders and worker.number:
            return False
        self._number += 1
        worker.give(orders, self._number)
        return True

    # Time and absence

    def _advance(self, now: float) -> None:
        elapsed, self._now = now - self._now, now
        self.workers.now = self.searches.now = now
        if elapsed > timing.STALL:
            for worker in self.workers.values():
                worker.heard += elapsed
                worker.answered += elapsed
        else:
            self._unspent += elapsed

    @property
    def _is_saving(self) -> bool:
        return self._now - self._unsaved_since < timing.STALL

    def _note(self, worker: WorkerRecord) -> None:
        self.workers.changed(worker)
        self.workers.stir(worker)

    def _visit(self, worker: WorkerRecord) -> None:
        if worker.poll and self._now > worker.heard + timing.SILENT:
            self.leases.unused.setdefault(worker.name, ("silent", worker))
            self.lose(worker.name)
        if self._now > worker.heard + timing.LEASE:
            self._fence(worker.stamp)
            self.leases.expired[worker.stamp] = None
            return
        if worker.name not in self.workers.usable:
            self._take_work(worker)
        elif not worker.is_seen:
            if self._is_early(worker):
                self.workers.to_visit.put(worker.name, self._now + 2 * timing.LOOK)
                return
            for report in worker.poll.jobs.values() if worker.poll else ():
                if report.job:
                    self.groups.adopt(report.job)
            self.placing.adopt(worker)
        worker.is_seen = worker.poll is not None
        if worker.lent_to and not self.reservations.may_host(worker, worker.lent_to):
            worker.lent_to = None
        self.workers.changed(worker)
        for job_id in list(worker.jobs):
            self.placing.review(job_id, self.searches.is_searching, self._is_saving)
        self._staffing.review(worker)
        self.workers.watch(worker)

    def _is_early(self, worker: WorkerRecord) -> bool:
        """Whether it should go on as it is for a moment, until this new coordinator has loaded its search."""
        if self._now >= self._began + timing.SILENT or (worker.poll and worker.poll.jobs):
            return False
        for search in filter(None, map(self.searches.active.get, worker.holding[-1:])):
            if _is_loading(search):  # It need not wait behind the searches that have no worker.
                self.searches.review(search.id, self.searches.moment(len(self.workers.usable)))
            return _is_loading(search)
        return False

    def _tidy(self) -> None:
        now = self._now
        self.leases.tidy(now)
        self.reservations.review(self.searches.is_searching, self.workers.lendable, now)
        for job_id in self.reservations.closed_jobs():
            if not self.hosting.proving(job_id):
                self.reservations.end(job_id)
        self.hosting.review()
        while self._inherited and (not self._unheard or now >= self._began + timing.SILENT):
            self.backlog.rest(self._inherited.pop(), now)
        self._staffed_at = now if self.workers.usable else self._staffed_at
        self._pressed_at = now if self.backlog.owners or self._shares.young else self._pressed_at

    def _fence(self, stamp: Stamp) -> None:
        """Its next poll tells the worker that it needs a new lease, before it works in vain."""
        self.leases.fence(stamp)
        if (worker := self.workers.get(stamp.worker)) and worker.stamp.epoch <= stamp.epoch:
            self._dismiss(worker)
            self._unheard.discard(worker.name)
            self.workers.to_visit.discard(worker.name)
            del self.workers[worker.name]

    def _dismiss(self, worker: WorkerRecord) -> None:
        worker.poll, worker.lent_to, worker.is_seen = None, None, False
        self.workers.changed(worker)
        self._take_work(worker)

    def _take_work(self, worker: WorkerRecord) -> None:
        self._staffing.release(worker)
        for job_id, order in list(worker.jobs.items()):
            if isinstance(order.job, TaskJob):
                self.groups.lose(order.job)
            self.placing.take(worker, job_id)


def _is_loading(search: Search) -> bool:
    return any(waiter.phase is Phase.LOADING for waiter in search.waiters.typical)
