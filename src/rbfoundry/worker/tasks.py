"""A task: some origins of one request on a network, from the ledger's best plans to better, proven ones.

It reads the ledger once, prices what the atlas holds, searches each origin until that stops gaining or has
had its turn, proves the best plans in one child process, and saves them in one write. The coordinator hears
only of the end. So a task that is lost has left nothing half done, and another worker does it again.
"""

import asyncio
import logging
import math
import time
from collections.abc import Hashable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from rbfoundry.api import Effort
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.atlas.preferences import is_optimal, rank_of
from rbfoundry.catalog.records import (
    Evidence,
    Indexed,
    Origin,
    Part,
    TaskJob,
    costs_of,
    in_order,
    plan_digest,
)
from rbfoundry.catalog.requests.plan_answers import ranked
from rbfoundry.cluster.messages import Find, Turn
from rbfoundry.core.errors import InputError
from rbfoundry.core.problem import Problem, ProblemId
from rbfoundry.worker import pace
from rbfoundry.worker.offload import ChildFailed, Offload, Unable, setback_of
from rbfoundry.worker.plans import listed, listing
from rbfoundry.worker.pricing import Priced, Pricing, best_starts
from rbfoundry.worker.proving import is_decided, local_evidence
from rbfoundry.worker.session import Session
from rbfoundry.worker.starts import Starts
from rbfoundry.worker.turns import SLICE_SECONDS, OriginSearcher, Slice, Start

MOST_KEPT = 16
"""The searches that were cut short, which a worker holds in memory."""
MOST_UNPROVEN = 4
TASK_CPU = 4.0
"""A task that has searched for this long begins no further origin, and leaves those to other tasks."""
YIELDING = 3
"""A batch's task rests for so many slices after each of its own, while other work wants the thread."""

Kept = dict[Hashable, OriginSearcher]
"""By what each searches for, so that requests which share their effort also go on with one search.

The latest comes last."""
Proved = tuple[c.PlanListing, tuple[Evidence, ...]]
_log = logging.getLogger(__name__)


@dataclass(slots=True, eq=False)
class _Candidate:
    """`digest` names its proof, if the ledger may have one. It is proved whatever beats it if `pinned`."""

    find: Find
    digest: str = ""
    arrival: float = 0.0
    pinned: bool = False
    is_priced: bool = False


@dataclass(slots=True, eq=False)
class _Origin:
    """The alike origins of one part. `front` has the proven plans, with those that this task has saved."""

    part: Part
    alike: list[Origin]
    problem: Problem
    front: list[c.Proven]
    starts: Starts = field(default_factory=lambda: Starts({}, []))
    candidates: list[_Candidate] = field(default_factory=list)
    rejected: list[str] = field(default_factory=list)
    unproven: list[Find] = field(default_factory=list)
    effort: Effort = field(default_factory=Effort)
    searcher: OriginSearcher | None = None
    has_stopped: bool = False
    """Whether its search has ended by itself."""


class Task:
    def __init__(self, job: TaskJob, session: Session, offload: Offload, kept: Kept) -> None:
        self._job, self._session, self._offload, self._kept = job, session, offload, kept
        self._began, self._stages = self._now(), dict[str, float]()

    async def run(self) -> tuple[Turn, ...]:
        job = self._job
        with self._stage("wait"):
            priced = tuple(part.problem_id for part in job.parts if part.prices)
            self._group, self._texts = await self._session.starts.read(self._read, job.request, priced)
        self._question, self._alike = self._group.record.question, self._group.record.origins.by_problem()
        self._origins = {part.problem_id: self._origin(part) for part in job.parts}
        origins = list(self._origins.values())
        await self._price(origins)
        searched = [origin for origin in origins if origin.part.cpu_seconds]
        with self._stage("search"):
            for done, origin in enumerate(searched):
                if sum(one.effort.cpu_seconds for one in searched) >= TASK_CPU:
                    break
                left = self._began + job.seconds - self._now()
                await self._search(origin, self._now() + left / (len(searched) - done))
        if any(origin.part.stream and self._hopeful(origin) for origin in searched):
            with self._stage("wait"):
                await self._drop_beaten(searched)
        while chosen := [(origin, one) for origin in origins for one in self._to_prove(origin)]:
            await self._price(await self._save(chosen))
        for origin in origins:
            self._keep(origin)
        _log.info("a task is done", extra={"job": job.id, "stages": self._stages})
        return tuple(map(self._turn, origins))

    def _note_saving(self) -> None:
        pace.current().note_saving()

    def _now(self) -> float:
        return time.monotonic()

    @contextmanager
    def _stage(self, name: str) -> Iterator[None]:
        began = self._now()
        yield
        self._stages[name] = round(self._stages.get(name, 0.0) + self._now() - began, 3)

    # What is known

    async def _read(self, query: c.GetGroup) -> c.Group:
        return await self._session.query(query)

    def _origin(self, part: Part) -> _Origin:
        alike, group = self._alike[name := part.problem_id], self._group
        origin = _Origin(part, alike, ranked(group.record, alike[0].nodes), list(group.fronts[name]))
        if not part.prices:
            return origin
        origin.starts = self._texts.starts(group, name)
        sources = {plan.ranks[0]: plan.source for plan in self._question.installed or ()}
        held = {(proven.entry.digest, proven.entry.order) for proven in origin.front}
        installed = {one.installed: sources[one.name] for one in alike if one.installed}
        for (digest, order), source in installed.items():
            if (digest, order) not in held:
                find = Find(source, (), True, order=order, note=None)
                origin.candidates.append(_Candidate(find, digest, pinned=True))
        return origin

    def _best(self, front: Sequence[c.Proven]) -> c.Proven | None:
        fitting = (proven for proven in front if self._question.in_time(*proven.entry.costs[1:]))
        return min(fitting, key=lambda proven: rank_of(self._question, proven.entry.costs), default=None)

    def _hopeful(self, origin: _Origin, others: Sequence[c.Proven] = ()) -> list[_Candidate]:
        """The candidates that would improve the answer, best first, even if they are over the budget."""
        question, best = self._question, self._best([*origin.front, *others])
        hopeful = (
            candidate
            for candidate in origin.candidates
            if (costs := candidate.find.costs)
            and question.in_time(*costs[1:])
            and not (best and rank_of(question, best.entry.costs) <= rank_of(question, costs))
        )
        return sorted(hopeful, key=lambda one: (rank_of(question, one.find.costs), not one.find.checked))

    def _leading(self, problem_id: ProblemId) -> Find | None:
        """The best plan that is known for any of the request's problems, proven or not."""
        origin = self._origins.get(problem_id)
        if origin and (hopeful := self._hopeful(origin)):
            return hopeful[0].find
        best = self._best(origin.front if origin else self._group.fronts[problem_id])
        return Find(best.source, best.entry.costs, True, order=best.entry.order) if best else None

    # Pricing

    async def _price(self, origins: list[_Origin]) -> None:
        origins = [one for one in origins if any(one.starts)]
        if not origins:
            return
        compute = partial(best_starts, list(map(self._pricing, origins)), self._texts.readings)
        with self._stage("price"):
            starts, readings = await self._offload.in_child("pricing", compute, Priced)
        self._texts.readings |= readings
        for origin, start in zip(origins, starts, strict=True):
            if start:
                find, key = start
                is_pinned = self._question.prefer == "simplest"
                origin.candidates.append(
                    _Candidate(find, plan_digest(key, find.source), 0.0, is_pinned, True)
                )

    def _pricing(self, origin: _Origin) -> Pricing:
        question, nodes = self._question, self._group.record.origins.nodes
        rotations = tuple(
            tuple(map(one.nodes.index, nodes[(at := nodes.index(one.name)) :] + nodes[:at]))
            for one in origin.alike
        )
        entries = (proven.entry for proven in origin.front if question.in_time(*proven.entry.costs[1:]))
        bar = min((rank_of(question, entry.costs, entry.lines) for entry in entries), default=None)
        held = {(proven.source, proven.entry.order) for proven in origin.front}
        every = self._group.record.origins.of_whole_network().each
        alike = [one.nodes for one in every if one.problem_id == origin.part.problem_id]
        return Pricing(origin.problem, question, rotations, origin.starts, bar, origin.rejected, held, alike)

    # Searching

    async def _search(self, origin: _Origin, until: float) -> None:
        """Until it stops by itself, has had its CPU time, or the clock says so, but for at least a slice.

        A search for a time saves its first plan at once, so that its progress shows one and a cancel has one.
        """
        part = origin.part
        searcher = origin.searcher = self._searcher(origin)
        shows_first = part.persists and searcher.best is None
        while not self._is_content(origin, searcher):
            is_late = self._now() >= until or searcher.age >= (part.until_age or math.inf)
            if origin.effort.cpu_seconds >= part.cpu_seconds or (origin.effort.cpu_seconds and is_late):
                return
            effort, finds, has_stopped = await self._slice(searcher)
            origin.effort += effort
            searcher.age += effort.cpu_seconds
            arrival = part.searched + self._now() - self._began
            origin.candidates += (
                _Candidate(self._session.races.carried_by(one), arrival=arrival) for one in finds
            )
            self._session.tally.update(proposed=effort.proposed, checked=effort.checked)
            if has_stopped and not part.persists and searcher.best and self._question.admits(*searcher.best):
                break
            if has_stopped:
                searcher.restart()
            if shows_first and finds and not self._is_content(origin, searcher):
                return
        origin.has_stopped = True

    def _searcher(self, origin: _Origin) -> OriginSearcher:
        """An earlier turn's goes on, unless another has done better or has a new start for it to try."""
        question, leading = self._question, self._leading(origin.part.problem_id)
        starts, searcher = (
            list(dict.fromkeys(self._starts(origin))),
            self._kept.pop(self._name_of(origin), None),
        )
        if searcher and (searcher.best == leading.costs if leading else len(searcher.starts) >= len(starts)):
            return searcher
        least_delay = max(one.least_delay for one in origin.alike)
        searcher = OriginSearcher(origin.problem, question, least_delay, origin.part, self._session.shelves)
        searcher.starts, searcher.disputed = starts, self._texts.disputed
        if leading:
            searcher.note(leading.costs)
        else:
            self._session.races.consider(origin.problem, question.limits, starts)
        return searcher

    def _starts(self, origin: _Origin) -> Iterator[Start]:
        """Its own best plan, its installed one, and the best of each other origin."""
        own, nodes = origin.part.problem_id, origin.problem.ranks
        for name in sorted(self._alike, key=lambda name: name != own):
            if (find := self._leading(name)) and find.source:
                yield find.source, tuple(self._alike[name][0].nodes[place] for place in find.order)
            for plan in self._question.installed or () if name == own else ():
                if plan.ranks[0] == nodes[0] and sorted(plan.ranks) == sorted(nodes):
                    yield plan.source, plan.ranks

    def _is_content(self, origin: _Origin, searcher: OriginSearcher) -> bool:
        """An unchecked plan may yet fail, so a search that only has such a one goes on in its next turn."""
        question, best = self._question, searcher.best
        if best is None or not question.admits(*best):
            return False
        is_sure = (leading := self._leading(origin.part.problem_id)) is not None and leading.checked
        return (is_sure or origin.effort.cpu_seconds > 0) and (
            question.first or is_optimal(question, best, origin.alike)
        )

    async def _slice(self, searcher: OriginSearcher) -> Slice:
        if self._job.yields and self._offload.is_pressed:
            await asyncio.sleep(YIELDING * SLICE_SECONDS)
        return await self._offload.on_thread(searcher.slice, self._job.yields)

    def _name_of(self, origin: _Origin) -> Hashable:
        job, part, question = self._job, origin.part, self._question
        wishes = question.limits, question.prefer, question.seed
        return part.problem_id, job.generation, job.yields, part.persists, wishes

    def _keep(self, origin: _Origin) -> None:
        """A search never reports a plan twice, so none is kept whose best is unsaved, and may yet be lost."""
        if origin.searcher and not (origin.has_stopped or origin.rejected or self._hopeful(origin)):
            self._kept[self._name_of(origin)] = origin.searcher
        for name in list(self._kept)[:-MOST_KEPT]:
            del self._kept[name]

    # Proving and saving

    async def _drop_beaten(self, origins: list[_Origin]) -> None:
        """Other seeds may have saved better plans by now, and a read costs far less than a write."""
        fronts = (await self._read(c.GetGroup(self._job.request, (), self._texts.lineage))).fronts
        for origin in origins:
            if self._hopeful(origin) and not self._hopeful(origin, fronts[origin.part.problem_id]):
                origin.rejected += (candidate.find.source for candidate in self._hopeful(origin))
                origin.candidates = [candidate for candidate in origin.candidates if candidate.pinned]

    def _to_prove(self, origin: _Origin) -> list[_Candidate]:
        """A plan that the search could not check may take days to prove, so it is left to the coordinator."""
        best = [candidate for candidate in self._hopeful(origin) if candidate.find.checked][:1]
        return list(
            dict.fromkeys([*(candidate for candidate in origin.candidates if candidate.pinned), *best])
        )

    async def _save(self, chosen: list[tuple[_Origin, _Candidate]]) -> list[_Origin]:
        """Returns the origins whose priced plan got no proof, and so has hidden the next best.

        If a proof crashes or the ledger refuses it, each plan becomes a job, so that only that one is lost.
        """
        results: list[tuple[c.Offer, bool] | None]
        try:
            results = [*await self._offer(chosen)]
        except (ChildFailed, InputError) as error:
            if setback_of(error) != "crashed":
                raise
            results = [None] * len(chosen)
        to_price = []
        for (origin, candidate), result in zip(chosen, results, strict=True):
            offer, is_proven = result or (None, False)
            if offer and not (is_proven or offer.evidence):  # Its proof has gone since it was asked for.
                candidate.digest = ""
                continue
            origin.candidates.remove(candidate)
            if offer and offer.plan and is_proven:
                origin.front.append(_proven(offer.plan))
                continue
            origin.rejected.append(candidate.find.source)
            origin.unproven += [candidate.find] * (offer is None or not all(map(is_decided, offer.evidence)))
            to_price += [origin] * candidate.is_priced
        return to_price

    async def _offer(self, chosen: list[tuple[_Origin, _Candidate]]) -> Iterator[tuple[c.Offer, bool]]:
        session = self._session
        with self._stage("prove"):
            proved = await self._prove(chosen)
        offers = tuple(
            c.Offer(session.stamp, evidence, plan=plan, arrival=candidate.arrival or None)
            for (_, candidate), (plan, evidence) in zip(chosen, proved, strict=True)
        )
        # A worker that can go on with a search stays free for that.
        if self._job.yields and all(one.has_stopped for one in self._origins.values() if one.searcher):
            self._note_saving()
        with self._stage("save"):
            receipt = await session.write(c.OfferAll(session.stamp, offers, self._job.yields))
        if receipt.withdrawn:
            raise Unable("this worker's build has been withdrawn")
        return zip(offers, receipt.each, strict=True)

    async def _prove(self, chosen: list[tuple[_Origin, _Candidate]]) -> list[Proved]:
        plans = [(origin.problem, one.find, await self._has_proof(one.digest)) for origin, one in chosen]
        return await self._offload.in_child("proof", partial(prove_all, plans), list[Proved])

    async def _has_proof(self, digest: str) -> bool:
        if (held := self._texts.plans.get(digest)) and held.is_proven:
            return True
        return bool(digest) and await self._session.query(c.IsProven(digest))

    def _turn(self, origin: _Origin) -> Turn:
        best, unchecked = self._best(origin.front), self._hopeful(origin)[:MOST_UNPROVEN]
        unproven = (*origin.unproven, *(candidate.find for candidate in unchecked))
        entry = replace(best.entry, digest="", builds=()) if best else None
        age = origin.searcher.age if origin.searcher else 0.0
        return Turn(origin.part.problem_id, origin.effort, entry, not origin.has_stopped, unproven, age)


def prove_all(plans: list[tuple[Problem, Find, bool]]) -> list[Proved]:
    """Each comes with whether the ledger has its proof, in which case both checkers only price it."""
    return [_proved(in_order(problem, find.order), find, has_proof) for problem, find, has_proof in plans]


def _proved(problem: Problem, find: Find, has_proof: bool) -> Proved:
    if has_proof:
        plan, is_agreed = listing(find.source, problem, find.order)
        if is_agreed:
            return plan, ()
    evidence = local_evidence(find.source, problem, find.note)
    placed = evidence.verdict.plan
    return listed(find.source, problem, find.order, placed.charges if placed else None), (evidence,)


def _proven(plan: c.PlanListing) -> c.Proven:
    entry = Indexed(
        plan_digest(plan.key, plan.source), costs_of(plan.charges), len(plan.source.splitlines()), plan.order
    )
    return c.Proven(entry, plan.source, (plan.key,))
