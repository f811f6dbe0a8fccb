"""Requests that share searches, proofs and live runs all end, in whatever order the news arrives."""

import math
from random import Random

import pytest

from rbfoundry import api
from rbfoundry.catalog import changes
from rbfoundry.catalog import commands as c
from rbfoundry.catalog.records import LiveJob, ProveJob
from rbfoundry.catalog.requests.origins import prepared_or_refused, submission
from rbfoundry.coordinator.networks import groups
from rbfoundry.worker.pricing import Pricing
from tests.coordinator.for_networks import DEAR, FAULTS, GOOD, PAIR, Networked
from tests.coordinator.world import TICK


class Late(Networked):
    """Pages are small and late, and workers are heard and planned for between the steps of taking one in."""

    def __init__(self, rng):
        self.rng, self.steps = rng, iter(())
        super().__init__(6)

    def round(self, cpu_seconds):
        rng, scheduler = self.rng, self.scheduler
        for _ in range(rng.randrange(12)):
            if next(self.steps, True):
                page = self.ask(c.GetChanges(self.cursor))
                self.cursor, self.steps = page.cursor, scheduler.update(page, self.now)
        for name in rng.sample(sorted(self.stamps), len(self.stamps)):
            poll = self.poll(name, cpu_seconds)  # A job's result is saved, though its report may be late.
            if rng.random() < 0.7:
                scheduler.heard(poll, self.now)
        self.orders |= {worker.name: worker.orders for worker in self.plan()}
        self.unsaved = self.unsaved or scheduler.news(self.now)
        if rng.random() < 0.6:
            scheduler.saved(self.unsaved, self.do(self.unsaved))
            self.unsaved = None


@pytest.mark.parametrize("seed", range(100))
def test_copies_of_one_design_are_all_answered(monkeypatch, seed):
    monkeypatch.setattr(groups, "LOOK_AGAIN_SECONDS", math.inf)  # It would hide missed news.
    monkeypatch.setattr(changes, "PAGE_BYTES", 3000)
    world = Late(rng := Random(seed))
    for number in range(16):
        question = api.Question(faults=FAULTS, network=PAIR.replace("a1", f"c{number % 5}"))
        if number % 5:
            part = api.BatchPart((question,))
            world.do(c.SubmitBatch(f"b{number}", f"e{number % 3}", part, (prepared_or_refused(question),)))
        else:
            world.do(submission(f"r{number}", "ada", question))
        world.quick = tuple(kind for kind in (ProveJob, LiveJob, Pricing) if rng.random() < 0.7)
        if number in (1, 6):
            world.find_plan(DEAR if number == 1 else GOOD, checked=rng.random() < 0.3)
        world.run(TICK * rng.randrange(8))
    world.quick = ProveJob, LiveJob, Pricing
    while world.counts.open_requests:
        world.run(1)
        assert world.now < 150
