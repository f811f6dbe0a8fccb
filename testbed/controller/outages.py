"""Seeded runs of groups that live with as many members dead or lying as their model allows.

Such a group may also be installed in part and without `--first-start`, or come from an earlier release. Its
members take new keys on their old folders, are restored from copies, and have further readers.
"""

from collections import Counter
from random import Random

from testbed.controller.fate import LOSSES
from testbed.controller.hardship import Hardship
from testbed.controller.judge.answers import is_held_back

LARGE = "three-crashes-7", "three-crashes-7", "uniform-7", "two-liars-7", "two-crashes-5", "crash-3"


class Outages(Hardship):
    def __init__(self, seed, **options):
        super().__init__(seed, **options)
        world, random = self.world, self.random
        self._troubles |= {step: weight for step, weight in TROUBLES.items() if random.random() < 0.5}
        world.gives_first_start, world.restores_copies = random.random() < 0.4, random.random() < 0.5
        clocks = Random(f"clocks {seed}")
        self._shares_a_clock = clocks.random() < 0.5
        if self._troubles.keys() & LOSSES and clocks.random() < 0.4:
            self._troubles |= {Outages.replace_device: 8, Outages.fork_and_die: 3}

    def _set_clock_back(self, label):
        """A wrong time server leaves no peer that knows better."""
        super()._set_clock_back(label)
        for member in self.world.members.values() if self._shares_a_clock else ():
            member.clock_error = self.world[label].clock_error

    def _first_design(self):
        return self.random.choice(LARGE) if self.random.random() < 0.3 else super()._first_design()

    def _install(self):
        world, random = self.world, self.random
        if random.random() < 0.25:
            world.convert({label: random.choice((3, 3, 3, 1)) for label in world.roster})
        dead = self._most_dead() if random.random() < 0.5 else []
        world.start([label for label in world.roster if label not in dead])
        if dead:
            self._live_without(dead)

    def _most_dead(self):
        """Two are left, since a member that is alone on an empty folder may be a replaced device."""
        world, dead = self.world, []
        for label in self.random.sample(world.honest, len(world.honest))[2:]:
            if world.allows(crashers=[*dead, label]):
                dead.append(label)
        return dead

    def _live_without(self, dead):
        """The others send in both lanes, restart on their own folders, and send again."""
        world, random = self.world, self.random
        world.rest(dead)
        running = self._running()
        for restarting in [], random.sample(running, random.randint(1, len(running))):
            random.choice((world.crash, world.stop))(restarting)
            world.start(restarting, gives_position=random.random() < 0.7)
            for label in random.sample(running, min(len(running), 2)):
                if not is_held_back(world.record, label, running):
                    world.send(label, gap=0, confirm=True)
                world.send(label, gap=0, urgent=True)
            world.settle(running)

    def outage(self):
        if self.world.allows():
            self._live_without(self._most_dead())

    def fork_and_die(self):
        """An origin hears a bare quorum, goes back to an image, signs for the others, and dies."""
        world, running = self.world, self._running()
        if len(running) < 3:
            return
        origin, *others = self.random.sample(running, len(running))
        voters, rest = others[: len(running) // 2], others[len(running) // 2 :]
        if not world.allows(crashers=[*self._doomed, origin, *voters[1:]]):
            return
        image = world[origin].backup()
        world.cut([origin, *voters], rest)
        world.hold([origin], voters[:1])
        world.send(origin, gap=0.1)
        world.crash([label for label in voters[1:] if world[label].is_running])
        world.lose_folder(origin, image)
        world.mend()
        world.cut(voters)
        world.start([origin])
        world.send(origin, gap=3)
        self._doomed |= {origin, *voters[1:]}
        if self.random.random() < 0.5:
            self.rest()

    def corrupt_most(self):
        for label in self.random.sample(self.world.honest, len(self.world.honest))[1:]:
            if self.world.allows(liars=[label]):
                self.world.corrupt(label)

    def change_key(self):
        """As the manual says: the old key stops by itself, and the new one starts on its folder."""
        world = self.world
        running = self._running()
        if len(running) < 3 or world.unrecovered or not world.allows():
            return
        old, other = self.random.sample(running, 2)
        new = f"{old[0]}{sum(label[0] == old[0] for label in world.members) + 1}"
        roster = [new if label == old else label for label in world.roster]
        if not world.allows(faults=world.faults_of(world.design, roster), roster=roster):
            return
        self._certify(None, roster)
        world.give_files([other])
        world.run(self.random.choice((0.6, 6)))
        if world[old].program.facts.incarnations[-1].left:
            world[new].take_folder_of(world[old])
        self._start_and_write(new)

    def read_again(self):
        if label := self._any(self._running()):
            self.world[label].program.add_reader(self.random.random() < 0.5)
            self.world[label].wake()


TROUBLES = {Outages.outage: 0.7, Outages.corrupt_most: 0.5, Outages.change_key: 1, Outages.read_again: 1}


def simulate(seed, **options) -> Counter:
    return Outages(seed, **options).run()
