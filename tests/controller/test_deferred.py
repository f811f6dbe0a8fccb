"""An origin that has skipped its own lines gets them all, once and in order, whatever happens meanwhile."""

import random
from collections import Counter

import pytest

from rbfoundry.controller.config import Limits
from rbfoundry.controller.events import Delivery, Missed
from rbfoundry.controller.machine.wire import Pong, Vouch
from testbed.controller.themes import BRISK
from testbed.controller.world import World
from tests.controller.epochs_rig import BRACHA, ONE, change
from tests.controller.test_catching_up import SMALL, misses, numbers, tamper
from tests.controller.test_needless_replays import HEARS_BACK, confirm_unheard


class Story:
    def __init__(self, seed):
        self.rng = random.Random(seed)
        self.design = self.rng.choice(((BRACHA, ONE), (HEARS_BACK, "crash:1")))
        self.world = world = World(seed, *self.design, "abcd", Limits(timing=BRISK))
        for name in "bcd":
            world[name].limits = Limits(history_bytes=SMALL, timing=BRISK)
        world.puts_commits_off = seed % 2 == 0
        assert world.start().settle()
        self.origin = world["a"]
        confirm_unheard(world)
        self.skip()

    def skip(self):
        before = len(self.origin.alarms)
        tamper(self.world, lambda _, to, section: [section] * (not isinstance(section, Vouch)))
        self.origin.start()
        self.talk()
        self.world.until(lambda: any("missed" in each for each in self.origin.alarms[before:]), 10, 0.001)

    def talk(self, count=3):
        for _ in range(count):
            self.origin.broadcast(b"%d" % len(self.origin.submitted))

    def power_cut(self):
        self.origin.crash()
        self.origin.start()

    def restart(self):
        self.origin.stop()
        self.origin.start()

    def lose_the_position(self):
        self.origin.crash()
        self.origin.start(resume=False)

    def dead_reader(self):
        self.origin.reading = False

    def second_skip(self):
        tamper(self.world, lambda _, to, section: [section] * (to != "a" or isinstance(section, Pong)))
        self.talk(60)
        self.world.run(2)
        self.origin.crash()
        self.skip()

    def new_epoch(self):
        change(self.world, *self.design, "abcd", seconds=self.rng.choice((0, 0.3)))

    def play(self):
        steps = self.talk, self.power_cut, self.restart, self.dead_reader, self.second_skip, self.new_epoch
        for step in self.rng.choices((*steps, self.lose_the_position), k=4):
            self.world.run(self.rng.choice((0, 0.002, 0.005, 0.01, 0.05, 1.2)))
            step()
        del self.world.send
        self.origin.reading = True
        self.origin.wake()
        self.world.run(20)


@pytest.mark.parametrize("seed", range(24))
def test_nothing_is_lost_doubled_or_out_of_order(seed):
    (story := Story(seed)).play()
    origin = story.origin
    accepted = {int(origin.submitted[key][0]) for key in origin.accepted}
    assert misses(origin)
    got = list(dict.fromkeys(numbers(origin)))
    assert got == sorted(accepted | set(got))
    assert not origin.machine.health().unconfirmed
    for node in story.world.nodes:
        fresh = Counter(event.id for event in node.events if isinstance(event, Delivery))
        assert set(fresh.values()) == {1}
        if node is not origin and not any(isinstance(event, Missed) for event in node.events):
            assert numbers(node) == got
