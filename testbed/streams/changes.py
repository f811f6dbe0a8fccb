"""The operator of a seeded run, who changes members, renews keys, writes keys off and forces closings."""

from string import ascii_lowercase

from testbed.streams.designs import WEIGHTS, design

MOST_CERTIFICATES = 6
_SMALL = [name for name in WEIGHTS if WEIGHTS[name] >= 2 and name not in ("square", "spokes")]


class Changes:
    def __init__(self, world, random, counts):
        self.world, self.random, self.counts = world, random, counts

    def actions(self):
        """With their usual weights."""
        return {self.change: 1, self.renew: 0.5}

    def _next_key(self, name):
        return f"{name}{1 + sum(label[0] == name for label in self.world.devices)}"

    def _newcomers(self, count):
        used = {label[0] for label in self.world.devices}
        return [name for name in ascii_lowercase if name not in used][:count]

    def _told(self, roster):
        """One or two correct members get the files. They may be members that the files remove."""
        labels = [label for label in self.world.correct() if self.world[label].run and label in roster]
        return self.random.sample(labels, min(len(labels), self.random.choice((1, 1, 2))))

    def _fits(self, new_design, roster, forgetful=()):
        world = self.world
        faulty = {*world.dead, *world.unrecovered, *forgetful}
        has_room = len(world.record.certificates) < MOST_CERTIFICATES and len(roster) == new_design.n
        return has_room and new_design.faults_of(roster).allow(world.record.liars, faulty)

    def change(self):
        """To any roster and model that keep a correct member, and allow the faults that they inherit."""
        world, random = self.world, self.random
        if world.design.network or random.random() < 0.2:
            self.renew()
            return
        name = random.choice(_SMALL) if random.random() < 0.25 and len(world.roster) < 8 else None
        new_design, roster = design(name) if name else world.design, list(world.roster)
        faulty = [label for label in roster if label not in world.correct()]
        leaving = random.sample(roster, random.choice((0, 1, 1, 1, random.randrange(len(roster)))))
        leaving += [label for label in faulty if random.random() < 0.6]
        roster = [label for label in roster if label not in leaving][: new_design.n]
        leaving = [label for label in world.roster if label not in roster]
        gone = [label for label in leaving if random.random() < (0.7 if label in faulty else 0.15)]
        staying = world.correct(roster)
        roster += self._newcomers(new_design.n - len(roster))
        if (
            staying
            and self._fits(new_design, roster)
            and world.allows(down=gone, forgetful=world.correct(gone))
        ):
            self.counts["changes"] += 1
            world.change(roster, name, gone=gone, via=self._told(staying))
            world.unrecovered.update(world.correct(gone))

    def renew(self):
        """Any number of keys at once, on their folders. One more may go to a new device, beside the old."""
        world, random = self.world, self.random
        sound = [label for label in world.correct() if label not in world.twins and world[label].has_synced]
        # Only a restart hands a member the votes of a copy that has run beside it.
        sound = [
            label
            for label in sound
            if label not in world.record.twins or not world.record.runs_twice(world[label].run)
        ]
        moving = random.sample(sound, min(len(sound), random.choice((0, 1, 1, 2, len(sound)))))
        others = [label for label in world.roster if label not in moving]
        replaced = random.sample(others, len(others) > 1 and random.random() < 0.4)
        keys = {label: self._next_key(label[0]) for label in (*moving, *replaced)}
        roster = [keys.get(label, label) for label in world.roster]
        faults = [keys[label] for label in keys if label in replaced or label in world.unrecovered]
        if self._fits(world.design, roster, faults) and world.allows(forgetful=replaced):
            self.counts["renewed keys"] += len(keys)
            world.crash(moving)
            folders = [(keys[label], label) for label in moving]
            world.change(roster, gone=list(keys), folders=folders, via=self._told(roster))
            world.unrecovered.update(world.correct(replaced))

    def write_off(self):
        """Removed members that are dead or lie keep their epochs open, until they are called gone."""
        world, record = self.world, self.world.record
        open_epochs = [terms for terms in record.certificates.values() if terms.number >= world.closed]
        former = {label for terms in open_epochs for label in terms.roster} - {
            *world.roster,
            *record.newest.gone,
        }
        if gone := sorted(former - {*world.correct(former)}):
            world.change(gone=gone)
            world.rest()

    def attest_beside_liars(self):
        """All correct members have answered, so a liar's silence need not keep a lost folder a fault."""
        world = self.world
        epochs = [terms for terms in world.record.certificates.values() if terms.number >= world.closed]
        seated = {world.record.seat_holder(label) for terms in epochs for label in terms.roster} - {None}
        if all(world[label].is_running for label in seated):
            for label in world.correct():
                if label in world.unrecovered:
                    self.counts["attested beside liars"] += 1
                    world[label].attest()
            world.run(1)
            world.note_recoveries()

    def force_a_stuck_epoch(self, broadcast):
        """One member more dies than the model allows. The operator replaces all that are faulty, by force."""
        world = self.world
        victims = self.random.sample(world.correct(), len(world.correct()))[:-1]
        most = world.record.newest.faults.most + 1 - (len(world.roster) - len(world.correct()))
        if world.design.network or world.unrecovered or len(victims) < most:
            return
        world.kill(victims[:most])
        world.record.broken.update(number for number in world.record.certificates if number >= world.closed)
        for _ in range(2):
            broadcast()
            world.run(self.random.choice((0.01, 0.5, 4)))
        staying = world.correct()
        gone = [label for label in world.roster if label not in staying]
        world.change([*staying, *self._newcomers(len(gone))], gone=gone, force=True)
        world.closed = world.record.newest.number
        self.counts["forced closings"] += 1
