"""The open requests on networks, and the tasks that are cut from them. Pure; knows no worker.

A task is cut only when a worker is there to take it. While there is more work than workers, it is a whole
group. Otherwise it is a few of the group's origins, and workers that are still idle then search a single
request's origins with other seeds. An origin that one request is having searched is left out of the others'
tasks.

A request stands in a line (lines.py), and has a stake at each of its origins (stakes.py). Events only record
what has happened, and stir the requests concerned. A review then reads each stake's state, and works out from
it all that the request needs. Single requests, batches and engineers take turns at reviews.
"""

import math
from collections.abc import Iterable, Iterator
from itertools import chain

from msgspec.structs import replace

from rbfoundry.catalog.atlas.problems import aim_began
from rbfoundry.catalog.records import (
    Part,
    ProveJob,
    RequestRecord,
    SearchRecord,
    TaskJob,
    in_order,
    is_background,
    proof_id,
)
from rbfoundry.catalog.requests.plan_answers import ranked
from rbfoundry.cluster.messages import Find, JobReport, Turn
from rbfoundry.coordinator import policy
from rbfoundry.coordinator.backlog import Backlog, Want
from rbfoundry.coordinator.networks.lines import Group, Line, Urgency
from rbfoundry.coordinator.networks.origins import AimSearch, Goal, OriginSearch
from rbfoundry.coordinator.networks.practice import Practice
from rbfoundry.coordinator.networks.stakes import Need, Stake
from rbfoundry.coordinator.networks.states import PHASES, Event, Pricing, Turns
from rbfoundry.coordinator.phases import Phase
from rbfoundry.coordinator.progress import MOST_GIVEN_UP, Progress
from rbfoundry.coordinator.queues import FairQueue
from rbfoundry.coordinator.shares import Shares
from rbfoundry.core.problem import ProblemId

TOGETHER_SECONDS, LATE_SECONDS = 0.1, 1.25
"""Idle workers join a round only so soon after it began, since the request waits for the last of them. The
second holds while none of its turns has ended, which shows that the origin is hard."""
LOOK_AGAIN_SECONDS = 15.0
"""A request that waits only for others' work is reviewed this often, so that missed news costs only time."""
TICK_SECONDS = 0.5
"""How often the clock of a `--time` is saved."""


class Groups:
    def __init__(self, backlog: Backlog, shares: Shares, epoch: int) -> None:
        self.clock, self.generation, self.workers = 0.0, 0, 0
        self.open: dict[str, Group] = {}
        self.searches: dict[ProblemId, OriginSearch] = {}
        self.lines: dict[ProblemId, Line] = {}
        self.unsaved: dict[ProblemId, Progress] = {}
        self.ready: dict[str, None] = {}
        """The requests that have come to need nothing more, for the caller to take."""
        self._backlog, self._shares, self._epoch = backlog, shares, epoch
        self.practice = Practice(backlog, epoch)
        self._due = FairQueue[str](), FairQueue[str]()
        """When each single request must next be reviewed, and each of a batch."""
        self._adopted: set[str] = set()
        self._unasked: set[ProblemId] = set()
        """The searches that have no request, but a proof that is left over."""
        self._cut = 0

    # What goes in

    def join(self, record: RequestRecord, saved: dict[ProblemId, SearchRecord], inherited: bool) -> Group:
        """`saved` has the ledger's record of each of its problems."""
        name = ProblemId(f"{'batches' if record.bulk else 'requests'}/{record.engineer}")
        line = self.lines.get(name) or self.lines.setdefault(name, Line(name, record.engineer, record.bulk))
        if not record.bulk or record.batch != line.latest[0]:
            line.latest = record.batch, record.number
        group = self.open[record.id] = Group(record, line, line.latest[1])
        line.groups += 1
        question = record.question
        for problem_id, origins in record.origins.by_problem().items():
            problem = self._problem(problem_id, saved[problem_id])
            search, share = problem.within(question, self.clock), len(origins) / len(record.origins.each)
            began = aim_began(origins[0], search.effort) if inherited else search.effort
            if record.origins.aim is None:  # Release 0.8.0 kept one clock, and one CPU time, for all limits.
                waited = problem.record.effort.seconds - origins[0].began.seconds
                began = replace(began, seconds=search.effort.seconds - waited)
            stake = Stake(
                question, Goal.of(question), origins, share, problem, search, began, inherited, record.bulk
            )
            stake.has_lost_a_turn = inherited and record.state == "searching" and stake.effort.cpu_seconds > 0
            group.stakes[problem_id] = problem.stakes[record.id] = search.stakes[record.id] = stake
            search.worth += share
        self._stir(record.id)
        return group

    def _problem(self, problem_id: ProblemId, saved: SearchRecord) -> OriginSearch:
        self._unasked.discard(problem_id)
        if problem_id not in self.searches:
            ended = self.unsaved.get(problem_id)  # An earlier search of it is ahead of the ledger.
            progress = Progress(known := ended.record if ended else saved)
            progress.begin_generation(self.generation)
            if known.given_up:  # Release 0.8.0 did not say for whom, or keep what was left out.
                progress.change(given_up=(), aims={})
            progress.is_unsaved = ended is not None or progress.record != known
            self.searches[problem_id] = OriginSearch(problem_id, progress, self.clock)
        return self.searches[problem_id]

    def leave(self, request_id: str) -> None:
        group = self.open[request_id]
        for job in list(group.tasks.values()):
            self._end(group, job, {})
        is_answered = group.phase is Phase.READY
        if group.record.bulk and group.used and is_answered:
            self.practice.add(request_id, (name for name, stake in group.stakes.items() if stake.is_met))
        group.file({})
        del self.open[request_id]
        self._backlog.want(f"request/{request_id}", ())
        self._due[group.record.bulk].discard(group.record.engineer, request_id)
        group.line.end(group)
        self.ready.pop(request_id, None)
        for stake in group.stakes.values():
            problem, search = stake.problem, stake.search
            problem.settle(search, self.clock)
            search.worth -= stake.share
            search.timed -= stake.goal.is_timed and stake.turns is not Turns.NONE
            del problem.stakes[request_id], search.stakes[request_id]
            if is_answered:
                search.left_over = stake.too_slow() or search.left_over
            self._tidy(problem, [search])
        group.line.groups -= 1
        group.line.used -= group.used
        self._claim(group.line)

    def _tidy(self, problem: OriginSearch, searches: Iterable[AimSearch]) -> None:
        """Save what these searches have left unproven, and end those that have nothing more to do."""
        for search in list(searches):
            search.save_unproven()
            if proof := search.left_over:
                is_open = proof.job.id in search.finds.open and not proof.large
                search.left_over = proof if is_open else None
                self._backlog.want(f"left/{problem.id}/{search.name}", [Want(proof.job)] if is_open else ())
            if not (search.stakes or search.left_over):
                del problem.aims[search.name]
        if problem.progress.is_unsaved:
            self.unsaved[problem.id] = problem.progress
        if not problem.aims:
            del self.searches[problem.id]
            self._unasked.discard(problem.id)
        elif not problem.stakes:
            self._unasked.add(problem.id)

    def cancel_background(self) -> None:
        """An operator has cancelled what idle workers do for batches that have ended."""
        self.practice.cancel()
        for problem in list(self.searches.values()):
            for search in problem.aims.values():
                search.left_over = None
                self._backlog.want(f"left/{problem.id}/{search.name}", ())
            self._tidy(problem, problem.aims.values())

    def doubt(self, generation: int) -> None:
        self.generation = generation
        for problem in self.searches.values():
            problem.doubt(generation)
        for group in self.open.values():
            group.phase = Phase.SEARCHING
            self._stir(group.record.id)

    def adopt(self, job: TaskJob | ProveJob) -> None:
        """Take over a job that an earlier coordinator handed out."""
        if job.id in self._adopted or self._backlog.get(job.id) or is_background(job):
            return
        if isinstance(job, ProveJob) and (problem := self.searches.get(job.problem_id)):
            problem.adopt(job)
            groups = [self.open[request_id] for request_id in problem.stakes]
        elif isinstance(job, TaskJob) and job.epoch != self._epoch and job.request in self.open:
            groups = [self.open[job.request]]
            self._begin(groups[0], job)
        else:
            return
        self._adopted.add(job.id)
        for group in groups:
            self._review(group)

    def lose(self, job: TaskJob) -> None:
        """Its worker has gone. Another does the task again, but with new searchers."""
        if (group := self.open.get(job.request)) and job.id in group.tasks:
            for part in job.parts:
                group.stakes[part.problem_id].has_lost_a_turn |= part.cpu_seconds > 0

    def reported(self, job: TaskJob | ProveJob, report: JobReport, worker: str) -> None:
        """A worker's job has advanced, or is done."""
        if isinstance(job, ProveJob):
            if (problem := self.searches.get(job.problem_id)) and (proof := problem.proofs.get(job.id)):
                was_large = proof.large
                problem.reported(job, proof, report)
                if report.done or proof.large != was_large or proof.computed > policy.LEAST_PROOF_CPU:
                    self._stir(*problem.stakes)
                    self._tidy(problem, problem.aims.values())
        elif report.done and (group := self.open.get(job.request)) and job.id in group.tasks:
            turns = {turn.problem_id: turn for turn in report.turns}
            for turn in turns.values():
                self._hear(group, job, turn)
            searched = sum(bool(turn.effort.cpu_seconds) for turn in turns.values())
            wanted = (turns.get(part.problem_id) for part in job.parts if part.cpu_seconds)
            if searched and any(turn and turn.is_cut and not turn.effort.cpu_seconds for turn in wanted):
                group.most_origins = searched
            is_current = job.generation == self.generation
            if report.undecided and is_current:
                self._give_up(group, job, report.why)
            self._end(group, job, turns if is_current else {}, worker)
            self._stir(job.request)

    def _hear(self, group: Group, job: TaskJob, turn: Turn) -> None:
        stake, is_current = group.stakes[turn.problem_id], job.generation == self.generation
        problem, search, best = stake.problem, stake.search, stake.search.best
        problem.spend(turn.effort, search, is_current)
        group.used += turn.effort.cpu_seconds
        group.line.used += turn.effort.cpu_seconds
        if is_current:
            search.note_best(turn.best)
            # A searcher with an unproven find is not kept, so it has lasted as long as any can.
            has_find = turn.age and any(find.costs for find in turn.unproven)
            search.note_age(policy.PATIENCE_CPU if has_find else turn.age)
        for find in turn.unproven:
            if find.costs and stake.question.seconds != 0:
                problem.add_find(self._proof_of(group, stake, find), search)
            else:
                problem.add_proof(self._proof_of(group, stake, find), stake.proofs)
        if turn.unproven or search.best is not best:  # A better plan ends the proofs that others await.
            self._stir(*search.stakes)

    def _proof_of(self, group: Group, stake: Stake, find: Find) -> ProveJob:
        """A find takes shards only while it may be its request's only plan."""
        return ProveJob(
            proof_id(stake.problem.id, find.source, find.order),
            find.source,
            in_order(ranked(group.record, stake.origins[0].nodes), find.order),
            find.order,
            local=bool(find.costs) and stake.is_met,
            note=find.note,
            problem_id=stake.problem.id,
            costs=find.costs,
        )

    def _give_up(self, group: Group, job: TaskJob, why: str) -> None:
        part, *others = job.parts
        if others or (part.prices and part.cpu_seconds):
            group.is_split = True
        elif part.prices:
            group.stakes[part.problem_id].price(Event.GIVEN_UP, why)
        else:
            group.stakes[part.problem_id].abandon(why)

    def _begin(self, group: Group, job: TaskJob) -> None:
        group.tasks[job.id] = job
        group.line.tasks += 1
        for part in job.parts:
            stake = group.stakes[part.problem_id]
            if part.prices:
                stake.price(Event.BEGUN)
            if part.cpu_seconds:
                stake.problem.settle(stake.search, self.clock)
                stake.begin_turn(self.clock)
                group.line.begin(group)
                group.line.turns += 1

    def _end(self, group: Group, job: TaskJob, turns: dict[ProblemId, Turn], worker: str = "") -> None:
        del group.tasks[job.id]
        group.line.tasks -= 1
        group.line.extras.discard(job.id)
        for part in job.parts:
            stake, turn = group.stakes[part.problem_id], turns.get(part.problem_id)
            if part.prices:
                stake.price(Event.ENDED if turn else Event.DROPPED)
                # The ledger closes no request without its problems' records.
                stake.problem.progress.is_unsaved = True
            if part.cpu_seconds:
                stake.problem.settle(stake.search, self.clock)
                was_ripe = stake.search.aim.ripe
                stake.end_turn(turn, worker)
                group.line.turns -= 1
                is_last = not (stake.round and stake.round.running)
                if is_last or stake.search.aim.ripe != was_ripe or stake.is_content:
                    self._stir(*stake.search.stakes)

    def _stir(self, *request_ids: str) -> None:
        for request_id in request_ids:
            record = self.open[request_id].record
            self._due[record.bulk].advance(record.engineer, request_id, self.clock)

    # Reviews

    @property
    def has_news(self) -> bool:
        return any(due.has_due(self.clock) for due in self._due)

    def reviews(self) -> Iterator[None]:
        """Each step brings one request up to date."""
        while self.has_news:
            for request_id in chain(*(due.take(self.clock) for due in self._due)):
                self._review(self.open[request_id])
                yield

    def _review(self, group: Group) -> None:
        record, needs, to_price = group.record, dict[ProblemId, tuple[Urgency, Need | None]](), []
        proofs, phase, is_waiting, wait = list[ProveJob](), Phase.READY, False, math.inf
        priced = (stake for stake in group.stakes.values() if stake.pricing is Pricing.DONE)
        patience = policy.for_first_plan(sum(not stake.is_met for stake in priced), self.workers)
        for problem_id, stake in group.stakes.items():
            stake.problem.settle(stake.search, self.clock)
            proofs += [proof.job for proof in stake.awaited()]
            state = stake.state(patience)
            is_running = stake.running and not stake.is_content
            phase, need = min(phase, Phase.SEARCHING if is_running else PHASES[state]), stake.need(state)
            if group.is_split and stake.pricing is not Pricing.DONE:
                need = None
            if need is None:
                to_price += [problem_id] if stake.pricing is Pricing.OWED else []
            elif (urgency := self._urgency(stake, need)) is not None:
                most = need.cpu_seconds if urgency is Urgency.OWED else min(need.cpu_seconds, policy.TURN)
                needs[problem_id] = urgency, need._replace(cpu_seconds=most)
            is_waiting |= need is not None and not stake.running
            if need and stake.goal.is_timed and stake.turns is not Turns.NONE:
                wait = min(wait, TICK_SECONDS, need.seconds)
            self._tidy(stake.problem, [stake.search])
        # Pricing goes with a search, or waits for the other requests' searches, so that it takes one task.
        if not is_waiting or any(urgency is Urgency.OWED for urgency, _ in needs.values()):
            needs |= dict.fromkeys(to_price, (Urgency.OWED, None))
        if any(need for _, need in needs.values()) and not group.line.may_begin(group):
            needs = {}
        group.file(needs)
        self._claim(group.line)
        jobs: list[TaskJob | ProveJob] = [*group.tasks.values(), *proofs]
        self._backlog.want(
            f"request/{record.id}", (Want(job, record.engineer, bulk=record.bulk) for job in jobs)
        )
        group.phase = min(phase, Phase.PROVING) if proofs or not group.is_priced else phase
        if group.phase is Phase.READY:
            self.ready[record.id] = None
        elif not (needs or group.tasks):
            wait = min(wait, LOOK_AGAIN_SECONDS)
        if wait < math.inf:
            later = max(self.clock + wait, math.nextafter(self.clock, math.inf))
            self._due[record.bulk].advance(record.engineer, record.id, later)

    def _urgency(self, stake: Stake, need: Need) -> Urgency | None:
        """None if another turn would not help now."""
        its_round = stake.round
        if its_round is None or not its_round.running or stake.lacks_seeds:
            return Urgency.OWED
        if stake.goal.is_timed and stake.turns is Turns.NONE:
            return Urgency.OWED
        if need.until_age:
            return None
        if need.is_open:
            return Urgency.OPEN if its_round.running < policy.most_turns(stake.search.aim) else None
        waited, is_whole = self.clock - its_round.began_at, its_round.running == its_round.started
        is_young = waited <= (LATE_SECONDS if is_whole else TOGETHER_SECONDS) and need.seconds == math.inf
        has_room = stake.running and not stake.is_bulk and its_round.started < policy.MOST_SEEDS
        return Urgency.SPARE if is_young and has_room else None

    def _claim(self, line: Line) -> None:
        self._shares.put(line.name, line.claim())
        if not line.groups:
            del self.lines[line.name]

    # What comes out

    @property
    def problems(self) -> int:
        """How many of them requests wait for."""
        return len(self.searches) - len(self._unasked)

    @property
    def is_searching(self) -> bool:
        return any(line.tasks or line.queue for line in self.lines.values())

    def holders(self, line: Line) -> Iterator[str]:
        """The workers that could go on with a search of the line's first request."""
        group = self.open[line.queue.first]
        return (group.stakes[name].search.holder for name in group.needs)

    def cut(self, line: Line, workers: int, worker: str) -> TaskJob | None:
        """The next task of a line that has so many `workers`, for one of them.

        None if the line's first request has turned out to need none, or none as urgently.
        """
        group, urgency = self.open[line.queue.first], line.urgency
        self._review(group)
        wanted = [(name, need) for name, (its_own, need) in group.needs.items() if its_own <= urgency]

        def place(wish: tuple[ProblemId, Need]) -> tuple[int, bool, float]:
            stake = group.stakes[wish[0]]
            return stake.running, stake.search.holder != worker, stake.effort.cpu_seconds

        searched = sorted(((name, need) for name, need in wanted if need), key=place)
        most = math.ceil((len(line.owed) + line.turns) / workers) if urgency is Urgency.OWED else 1
        chosen = [
            *searched[: max(1, min(most, group.most_origins or most))],
            *((name, need) for name, need in wanted if need is None),
        ]
        if not chosen:
            return None
        self._cut += 1
        is_spare = urgency is Urgency.SPARE
        parts = tuple(
            self._part(group, name, need, is_spare) for name, need in chosen[: 1 if group.is_split else None]
        )
        seconds = min((need.seconds for _, need in chosen if need), default=math.inf)
        record, name = group.record, f"task/{group.record.id}/{self._epoch}.{self._cut}"
        job = TaskJob(name, record.id, self._epoch, self.generation, parts, seconds, record.bulk)
        line.extras.update([job.id] * (urgency is not Urgency.OWED))
        self._begin(group, job)
        self._review(group)
        return job

    def _part(self, group: Group, problem_id: ProblemId, need: Need | None, is_spare: bool) -> Part:
        """Seeds that search side by side end together, however late they have joined."""
        stake = group.stakes[problem_id]
        late = self.clock - stake.round.began_at if is_spare and stake.round else 0.0
        is_roomy = self.workers >= policy.SIDE_BY_SIDE * self.problems and not stake.is_bulk
        is_brief = is_spare or (is_roomy and need is not None and need.seconds == math.inf)
        return Part(
            problem_id,
            prices=stake.pricing is Pricing.OWED,
            cpu_seconds=need.cpu_seconds - late if need else 0.0,
            persists=need is not None and need.seconds < math.inf,
            worth=max(stake.share, stake.search.worth, policy.SPARE_WORTH * is_spare),
            stream=stake.search.streams,
            searched=stake.problem.record.effort.seconds,
            ends_after=policy.SPARE_CPU - late if is_brief else need.ends_after if need else None,
            until_age=need.until_age if need else None,
        )

    def given_up(self, request_ids: Iterable[str]) -> dict[str, tuple[str, ...]]:
        """For those of them that would be warned, why their answers may lack something better."""
        warnings = {}
        for group in filter(None, map(self.open.get, request_ids)):
            if own := dict.fromkeys(why for stake in group.stakes.values() for why in stake.warnings()):
                warnings[group.record.id] = tuple(own)[:MOST_GIVEN_UP]
        return warnings

    def long_proof(self, group: Group) -> ProveJob | None:
        """A proof that keeps the request waiting for longer than is usual."""
        proofs = (proof for stake in group.stakes.values() for proof in stake.awaited())
        return next((p.job for p in proofs if p.computed > policy.LONG_PROOF and p.job.costs), None)
