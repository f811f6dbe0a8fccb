"""Seeded runs with further troubles: clocks that go back, several writers, and changes amid restarts.

They are kept apart from `fate.py`, so that its seeds go on telling the stories for which tests name them.
"""

from collections import Counter

from testbed.controller.fate import FILES_SHARE, LOSSES, Fate


class Hardship(Fate):
    def __init__(self, seed, **options):
        super().__init__(seed, **options)
        troubles = TROUBLES | (TROUBLES_WITH_LOSSES if self._troubles.keys() & LOSSES else {})
        self._troubles |= {step: weight for step, weight in troubles.items() if self.random.random() < 0.5}

    def run(self):
        """In the end everyone returns, so that nothing has a reason to wait."""
        states = super().run()
        self.world.rest()
        self._await_counts()
        return states

    def rest(self):
        """A long queue on a slow link is left to drain, where a plain run's repair would reset the link."""
        world, network = self.world, self.world.network
        for route in network.routes.values():
            route.throttle = None
        arrivals = (pipe.last_arrival for each in network.endpoints.values() for pipe in each.links.values())
        world.run(max(world.now, *arrivals, 0) - world.now)
        super().rest()

    def _write(self, label, size=0):
        world, random = self.world, self.random
        if world[label].is_running:
            options = {"urgent": random.random() < 0.3, "confirm": True, "writer": random.randrange(3)}
            world[label].send(world.payload(size), **options)

    def _set_clock_back(self, label):
        self.world[label].clock_error -= self.random.choice((1, 30, 3600, 1e7))
        self.world.note(f"{label}'s clock is off by {self.world[label].clock_error} s")

    def _start_and_write(self, label):
        self.world.start([label], gives_position=self.random.random() < 0.7)
        for _ in range(self.random.choice((0, 1, 3))):
            self._write(label)

    def crowd(self):
        """Several writers fill a window, in both lanes."""
        world, random = self.world, self.random
        if label := self._any(self._running()):
            large = min(world.record.share, FILES_SHARE) * 2 // 3
            for _ in range(random.choice((4, 8))):
                self._write(label, random.choice((0, large)))
                if random.random() < 0.1:
                    self._set_clock_back(label)

    def restart_in_the_past(self):
        if label := self._any(self._running()):
            self._write(label)
            self.world.run(self.random.choice((0.002, 0.1)))
            self.world.crash([label] * self.world[label].is_running)
            self._set_clock_back(label)
            self._start_and_write(label)

    def change_amid_restarts(self):
        """Some are down while the rest confirm lines and the group changes. They return as others leave."""
        world, random = self.world, self.random
        running = self._running()
        away = random.sample(running, min(len(running), random.choice((1, 1, 2, 3))))
        world.crash(away)
        for label in self._running():
            self._write(label)
        world.run(random.choice((0.003, 0.1)))
        self.change()
        for label in away:
            world.run(random.choice((0, 0.003, 0.1, 3.1)))
            self._start_and_write(label)

    def replace_device(self):
        """An origin comes back with neither its folder nor its clock, and may not reach all its peers."""
        world, random = self.world, self.random
        if not (label := self._any([each for each in self._running() if world.allows(crashers=[each])])):
            return
        backup = world[label].backup() if random.random() < 0.5 else None
        if random.random() < 0.5:
            self.cut()
        for _ in range(random.choice((1, 4))):
            self._write(label, random.choice((0, 700)))
            world.run(0.03)
        if random.random() < 0.3:
            random.choice((self.change, self.close))()
        if label not in world.honest or not world.allows(crashers=[label]):
            return
        world.lose_folder(label, backup)
        self._set_clock_back(label)
        if random.random() < 0.5:
            world.mend()
            self.cut()
        self._start_and_write(label)


TROUBLES = {Hardship.crowd: 2, Hardship.restart_in_the_past: 1.5, Hardship.change_amid_restarts: 1}
TROUBLES_WITH_LOSSES = {Hardship.replace_device: 3}  # which need rounds


def simulate(seed, **options) -> Counter:
    return Hardship(seed, **options).run()
