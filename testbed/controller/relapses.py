"""Seeded runs in which a restored device has its old files too, and removed members run on untold."""

from collections import Counter

from testbed.controller.fate import LOSSES
from testbed.controller.outages import Outages


class Relapses(Outages):
    def __init__(self, seed, **options):
        super().__init__(seed, **options)
        self.world.restores_files = True
        if self._troubles.keys() & LOSSES:
            self._troubles[Relapses.relapse] = 5

    def relapse(self):
        """The group changes unknown to those that it removes. A member goes back, and reaches only them."""
        world, random = self.world, self.random
        backups = {label: world[label].backup() for label in self._running()}
        self.change()
        if removed := [label for label in backups if label not in world.roster]:
            world.cut(removed, world.roster)
        for label in self._running():
            self._write(label)
        world.run(random.choice((0.1, 3.1, 6)))
        restored = []
        for label in random.sample(list(backups), len(backups)):
            if label in world.honest and world.allows(crashers=[label]):
                world.lose_folder(label, backups[label])
                restored.append(label)
        if not restored:
            return
        world.mend(restored)
        world.cut(restored, [label for label in world.roster if label not in restored])
        for label in restored:
            if random.random() < 0.5:
                self._set_clock_back(label)
            self._start_and_write(label)
        world.run(random.choice((0.1, 3.1, 11)))


def simulate(seed, **options) -> Counter:
    return Relapses(seed, **options).run()
