"""The worker's own task, run on a world's catalog and clock. Its search and its checkers are scripted."""

import types
from collections import Counter

from rbfoundry import api
from rbfoundry.catalog.records import ProveJob, in_order
from rbfoundry.worker.offload import ChildFailed
from rbfoundry.worker.plans import listing
from rbfoundry.worker.pricing import Pricing
from rbfoundry.worker.races import Races
from rbfoundry.worker.shelves import HeldShelves
from rbfoundry.worker.starts import HeldStarts
from rbfoundry.worker.tasks import Task
from rbfoundry.worker.turns import Slice

STALL = 2.0
"""A scripted search that has a plan ends by itself after this much CPU time without a find."""


@types.coroutine
def _later():
    yield


class ScriptedTask(Task):
    """It is also its own session and offload. It prices and proves only while the world's `quick` says so."""

    def __init__(self, world, worker, job):
        self.world, self.worker, self.tally, self.turns = world, worker, Counter(), None
        self._cpu_seconds = self._given = 0.0
        self.is_saving, self.shelves, self.races = False, None, Races(HeldShelves())
        self.starts = world.held.setdefault(world.stamps[worker], HeldStarts())
        super().__init__(job, self, self, world.kept.setdefault(world.stamps[worker], {}))
        self._steps = self.run()

    def advance(self, cpu_seconds):
        """To so much CPU time in all."""
        self._cpu_seconds, self._given = cpu_seconds - self._given, cpu_seconds
        try:
            self._steps.send(None)
        except StopIteration as end:
            self.turns = end.value

    async def _read(self, query):
        self.world.groups.append(group := await super()._read(query))
        return group

    def _note_saving(self):
        self.is_saving = True

    def _now(self):
        return self.world.now

    async def _slice(self, searcher):
        world, problem = self.world, searcher._problem
        world.searchers[self._job.request, problem.ranks[0]] = searcher
        while not (self._cpu_seconds or world.finds.get(problem.id)):
            await _later()
        spent, self._cpu_seconds = self._cpu_seconds or 1e-6, 0.0
        finds = list(world.finds_for(searcher))
        for find in (
            find for find in finds if world.request(self._job.request).question.in_time(*find.costs[1:])
        ):
            searcher.note(find.costs)
        searcher.stalled = 0.0 if finds else getattr(searcher, "stalled", 0.0) + spent
        return Slice(api.Effort(0, spent, 1), finds, searcher.stalled >= STALL)

    @property
    def stamp(self):
        return self.world.stamps[self.worker]

    async def query(self, query):
        return self.world.ask(query)

    async def write(self, command):
        while self.world.is_vetting:
            await _later()
        return self.world.do(command)

    async def in_child(self, name, compute, kind):
        world = self.world
        while (Pricing if name == "pricing" else ProveJob) not in world.quick:
            await _later()
        if world.crashes(name, compute):
            raise ChildFailed("it went wrong")
        if name == "pricing":
            world.priced.append(self._job.request)
            return compute()
        (plans,) = compute.args
        world.chosen += [find for _, find, _ in plans]
        listed = (
            listing(find.source, in_order(problem, find.order), find.order)[0] for problem, find, _ in plans
        )
        return [
            (offer.plan, offer.evidence) for offer in (world.plan_offer(one.source, one) for one in listed)
        ]
