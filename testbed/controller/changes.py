"""The operator of a seeded run, who changes the group, closes its epochs, and repairs it."""

from dataclasses import replace
from string import ascii_lowercase

from rbfoundry.controller.config import Limits
from testbed.controller.designs import DESIGNS


class Changes:
    def __init__(self, world, random):
        self.world, self.random = world, random
        self._doomed = set()  # they stay down until the next rest, if the model allows that

    def _draw(self, choices, weight):
        choices = list(choices)
        return self.random.choices(choices, [weight(each) for each in choices])[0]

    def _running(self, removed_too=False):
        world = self.world
        return [
            label for label in (world.members if removed_too else world.honest) if world[label].is_running
        ]

    def _any(self, labels):
        return self.random.choice(labels) if labels else None

    def _certify(self, design, roster, **terms):
        world, random = self.world, self.random
        known = set(world.members)
        terms["pins"] = (
            bool(DESIGNS[design].placements if design else world.design.placements) or random.random() < 0.85
        )
        restricted = random.random() < 0.2
        prefixes = {label: (b"p", b"z") for label in roster if restricted and random.random() < 0.7}
        source = self._any(DESIGNS[design].sources) if design else None
        world.certify(
            design, roster, prefixes=prefixes, shuffles=random.random() < 0.5, source=source, **terms
        )
        for label in roster:
            if label not in known and random.random() < 0.2:
                world[label].limits = replace(world.limits, history_bytes=Limits().history_bytes)

    def _fresh_label(self, roster):
        """A name that has left comes back with a new key, or a new one joins."""
        names = [name for name in ascii_lowercase if all(label[0] != name for label in roster)]
        name = self.random.choice(names[:2])
        keys = sum(label[0] == name for label in self.world.members)
        return f"{name}{keys + 1}" if keys else name

    def _next_group(self):
        world, random = self.world, self.random
        if random.random() < 0.5:
            design = next(name for name, each in DESIGNS.items() if each is world.design)
        else:
            design = self._draw(
                DESIGNS, lambda name: DESIGNS[name].weight * (abs(DESIGNS[name].n - world.design.n) < 3)
            )
        roster = list(world.roster)
        while random.random() < 0.35 and roster:
            roster.remove(random.choice([label for label in roster if label in world.liars] * 3 + roster))
        roster = random.sample(roster, min(len(roster), DESIGNS[design].n))
        while len(roster) < DESIGNS[design].n:
            roster.append(self._fresh_label(roster))
        return design, roster if random.random() < 0.3 else sorted(roster)

    def change(self):
        """To any group that keeps an honest member, and whose model allows the faults that it inherits."""
        world, random = self.world, self.random
        for _ in range(1000):
            design, roster = self._next_group()
            stays = [label for label in roster if label in world.honest]
            if stays and world.allows(faults=world.faults_of(DESIGNS[design], roster), roster=roster):
                break
        else:
            design, roster = "pair", world.honest[:1]
            roster.append(self._fresh_label(roster))
        self._certify(design, roster)
        stays = [label for label in world.honest if world[label].program.facts.incarnations]
        world.give_files(random.sample(stays, min(len(stays), random.choice((1, 1, 2)))))
        if random.random() < 0.8:
            world.start([label for label in world.honest if not world[label].program.facts.incarnations])

    def leave_behind(self):
        """A few members are cut off with what only they have, while the rest change."""
        world = self.world
        if label := self._any(self._running()):
            world.cut([label, self._any(list(world.network.endpoints))], None)
            world.mend([label], [self._any(list(world.network.endpoints))])
            world.send(label)
            self.change()
            world.run(0.6)

    def close(self):
        """As soon as the manual allows it."""
        world = self.world
        if not world.allows():
            return
        if world.terms.number == 1:
            self.change()
        if self.random.random() < 0.7:
            world.mend()
            world.start([label for label in world.honest if not world[label].is_running])
        for wait in (0.01, 0.02, 0.6, 3, 3):
            world.run(wait)
            if world.all_are_up():
                self._certify(None, world.roster, close=True)
                world.give_files([self._any(world.honest)])
                return

    def rest(self):
        world, random = self.world, self.random
        if not world.allows():
            self.change()
        dead = []
        for label in sorted(
            random.sample(world.honest, len(world.honest)), key=lambda each: each not in self._doomed
        )[:-1]:
            if (label in self._doomed or random.random() < 0.4) and world.allows(crashers=[*dead, label]):
                dead.append(label)
        self._doomed.clear()
        world.rest(dead)
