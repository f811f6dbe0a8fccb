"""The counts in `missed`, against what each program really lacks, over many seeded skips."""

import random
from collections import Counter

import pytest

from rbfoundry.controller.config import Limits
from rbfoundry.controller.events import Missed
from rbfoundry.controller.machine.wire import CARRY, Report
from testbed.controller.themes import BRISK
from testbed.controller.world import World
from tests.controller.epochs_rig import BRACHA, ONE, RING, change
from tests.controller.test_catching_up import tamper

NAMES = "abcd"


class Story:
    def __init__(self, seed):
        self.rng = rng = random.Random(seed)
        self.design = rng.choice(((BRACHA, ONE), (RING, "crash:1")))
        self.world = world = World(seed, *self.design, NAMES, Limits(overlap_seconds=2, timing=BRISK))
        for node in world.nodes:
            history = rng.choice((3000, 8000, 20_000))
            node.limits = Limits(history, overlap_seconds=2, payload_bytes=4000, timing=BRISK)
        assert world.start().settle()

    def talk(self, names, seconds=1.0):
        for name in self.rng.sample(names, self.rng.randint(1, 2)):
            for _ in range(self.rng.choice((1, 10, 30))):
                self.world[name].broadcast(
                    bytes(self.rng.choice((0, 0, 700))), urgent=self.rng.random() < 0.2
                )
                self.world.run(0.003)
        self.world.run(seconds)

    def absence(self, steps):
        absent, *present = self.rng.sample(NAMES, len(NAMES))
        node, how = self.world[absent], self.rng.choice(("crash", "stop", "unread"))
        node.reading = how != "unread"
        if node.reading:
            getattr(node, how)()
        for _ in range(3):
            self.rng.choice(steps)(self, present)
        if node.epoch < len(self.world.epochs):
            node.move()
        node.reading = True
        node.wake() if node.up else node.start()
        self.talk(present, self.rng.choice((0, 0.01, 1)))
        if self.rng.random() < 0.3:  # perhaps in the middle of a skip
            node.crash()
            node.start()
        self.world.run(15)

    def restart(self, names):
        node = self.world[self.rng.choice(names)]
        self.talk(names, 0)
        node.crash()
        node.start()
        self.world.run(3)

    def change(self, names):
        change(self.world, *self.design, NAMES, names, seconds=4)

    def change_with_parcels(self, names):
        """Nobody hears that the last lines are stable until they have been carried."""
        tamper(self.world, lambda _, to, section: [section] * (not isinstance(section, Report)))
        self.talk(names, 0.1)
        change(self.world, *self.design, NAMES, names, seconds=6)
        del self.world.send
        for name in names:
            self.world.drop_connections(name)
        self.world.run(6)

    def tally(self, node):
        """By origin: the broadcasts that the program lacks, and what it has been told."""
        had = {event.id for event in node.events if not isinstance(event, Missed)}
        told = Counter()
        for event in node.events:
            if isinstance(event, Missed):
                told[event.origin] += event.count
        return Counter({each.name: len(each.accepted.keys() - had) for each in self.world.nodes}), told

    def spare_slots(self):
        """Those beyond one for each broadcast: repeats and parcels."""
        slots = Counter()
        for stream in self.world["a"].machine.streams:
            slots[None if stream.name.lane == CARRY else stream.name.origin] += stream.taken
        return slots - Counter({each.name: len(each.accepted) for each in self.world.nodes})


def play(seed, steps):
    story = Story(seed)
    for _ in range(3):
        story.absence(steps)
    assert story.world.settle()
    return story


@pytest.mark.parametrize("seed", range(12))
def test_the_count_is_exact_where_each_broadcast_has_one_slot(seed):
    story = play(seed, [Story.talk, Story.talk, Story.change])
    assert not story.spare_slots()
    tallies = [story.tally(node) for node in story.world.nodes]
    assert any(told for _, told in tallies)
    for lacking, told in tallies:
        assert told.total() == lacking.total()
        assert all(told[name] <= lacking[name] for name in NAMES)


@pytest.mark.parametrize("seed", range(12))
def test_it_is_never_short_and_over_only_by_repeats_and_parcels(seed):
    story = play(seed, [Story.talk, Story.restart, Story.change_with_parcels])
    spare = story.spare_slots()
    for lacking, told in map(story.tally, story.world.nodes):
        assert (lacking - told).total() <= told[None]
        assert told.total() <= lacking.total() + spare.total()
        assert all(told[name] <= lacking[name] + spare[name] for name in NAMES)
