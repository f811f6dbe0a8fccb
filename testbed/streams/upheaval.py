"""Seeded runs in which restores and changes fall within a few round trips of each other.

Most holes have been where a member that is still catching up enters an epoch, or meets another folder of its
name. The plain runs spread their faults over seconds, and seldom get there.
"""

from itertools import permutations

from rbfoundry.controller.streams import wire
from testbed.streams.designs import WEIGHTS
from testbed.streams.fate import Fate

SMALL_GROUPS = {name: weight for name, weight in WEIGHTS.items() if weight >= 2}
LATENCIES = (0.001, 0.001, 0.003, 0.01, 0.04, 0.15)
CUES = (
    wire.Complete,
    wire.HasDrained,
    wire.Pull,
    wire.Piece,
    wire.Listed,
    wire.Standing,
    wire.Vote,
    wire.Counts,
)
PAUSES = (0, 0.001, 0.002, 0.004, 0.01, 0.021, 0.023, 0.025, 0.03, 0.045, 0.065, 0.1, 0.25, 3.2)


class Upheaval(Fate):
    groups = SMALL_GROUPS
    episodes = 2, 3, 4
    absence = 0.7  # A bare quorum shows what waits for one member too many.

    def _episode(self):
        world, random, faults = self.world, self.random, self.faults
        if random.random() < 0.3:
            faults.start()
        faults.hero = random.choice(world.correct())
        self._play(self._history(), random.choice((1, 3, 6)))
        if random.random() < 0.7:
            world.mend()
        for hindrance in faults.slow_down, faults.isolate, faults.starve, faults.silence:
            if random.random() < 0.3:
                hindrance()
        random.choice((faults.restore, faults.restore, faults.restore, faults.empty, faults.twin))()
        self._play(self._turmoil(), random.choice((2, 4, 7)))
        faults.hero = None

    def _rest(self):
        self._shuffle_links()
        super()._rest()

    def _history(self):
        """Images are taken, and members come to differ."""
        faults = self.faults
        faults.copy_folder()
        if self.random.random() < 0.7:
            self.random.choice((faults.isolate, faults.isolate, faults.starve, faults.silence, faults.stop))()
        moves = {
            faults.broadcast: 5,
            faults.flood: 1.5,
            faults.copy_folder: 2,
            faults.restart: 1,
            faults.lie: 2,
        }
        return moves | {self.changes.change: 0.7, self.changes.renew: 0.7}

    def _turmoil(self):
        faults, changes = self.faults, self.changes
        losses = {faults.restore: 2, faults.empty: 1, faults.twin: 0.5, faults.restart: 1, faults.start: 1}
        links = {faults.isolate: 1.5, faults.reset: 0.7, faults.starve: 0.5, self.world.mend: 1.5}
        ends = {faults.kill: 0.4, faults.kill_holders: 0.4, faults.cut_power: 0.5, faults.corrupt: 0.4}
        work = {faults.broadcast: 5, faults.flood: 0.7, faults.lie: 2, faults.copy_folder: 0.7}
        return losses | links | ends | work | {changes.change: 2, changes.renew: 2}

    def _play(self, moves, count):
        for move in self.random.choices(list(moves), list(moves.values()), k=count):
            move()
            self._shuffle_links()
            if self.random.random() < 0.5:
                self._await(self.random.choice(CUES))
            else:
                self.world.run(self.random.choice(PAUSES))
            self.world.note_recoveries()

    def _await(self, kind):
        """The next blow falls while such a message is on its way."""
        samples = self.world.tap.samples
        last = samples.get(kind)
        for _ in range(150):
            self.world.run(0.002)
            if samples.get(kind) is not last:
                break

    def _shuffle_links(self):
        """For a moment, so that peers answer in any order. It lasts into the rest that may follow."""
        world = self.world
        routes = [world.network.route(*ends) for ends in permutations(world.devices.values(), 2)]
        world.record.has_even_delays = False
        for route in routes:
            route.latency = self.random.choice(LATENCIES)
        world.timeline.after(self.random.choice((0.1, 0.2)), self._level, routes)

    def _level(self, routes):
        for route in routes:
            route.latency = 0.001
