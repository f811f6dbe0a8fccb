"""Runs in which the liars follow a plan through a change of epoch, while chance goes on around it.

Each plan is the shape of a bug that real processes showed and single tricks never came upon.
"""

from msgspec.structs import replace

from rbfoundry.controller.machine import wire
from rbfoundry.controller.machine.signatures import Parcel
from rbfoundry.controller.machine.wire import StreamName, encode
from rbfoundry.core.model import Model
from testbed.controller.cunning import SHORT, TRICKS, CunningLiar, CunningRun, CunningTricks
from testbed.controller.liar import HUGE, Mood
from testbed.controller.themes import AMPLE, Theme

NOISE = "talk", "lie", "restart", "partition", "heal", "slow_down", "doze", "wake_up", "migrate"
ALOOF = Mood(withheld=frozenset({wire.Votes, wire.Witness, wire.Report}))
THEMES = {
    Theme(("feign_gap", *NOISE), TRICKS, SHORT + AMPLE, spare=0): 2,
    Theme(("fill_twice", *NOISE), TRICKS, SHORT + AMPLE, 0.5, spare=0): 3,
    Theme(("rewrite_history", "talk", "restart", "lose_disk"), TRICKS, SHORT + AMPLE * 3, spare=0.6): 2,
    Theme(("outgrow", "talk", "wake_up", "restart", "turn"), TRICKS, SHORT + AMPLE, 0.5, spare=0.6): 1,
    Theme(("outlast_digests", "talk", "restart", "lie"), TRICKS, (3000, *AMPLE), 1, spare=0.5): 0.1,
}


class SchemingLiar(CunningLiar):
    hands_over = True

    def _carry_out(self, effects, sync_at_once=False):
        for frames in () if self.hands_over else effects.frames.values():
            frames[:] = [encode([*map(_still_carrying, wire.read_frame(frame))]) for frame in frames]
        super()._carry_out(effects, sync_at_once)


def _still_carrying(section):
    return replace(section, handed_over=None) if isinstance(section, wire.Status) else section


class SchemingTricks(CunningTricks):
    marked = ()  # the streams that a plan has prepared, each with what its values wait for

    def mark_by_tipping(self):
        """One member alone takes a value, which may wait for what never comes."""
        for liar in self.coalition.liars:
            liar.moods = dict.fromkeys(self.world.parties, ALOOF)
        name, rng = StreamName.read(self._newest_stream()), self.rng
        generations, self.marked = rng.sample(range(wire.GENERATIONS), self._types(name.id)), []
        for kinds, generation in enumerate(generations):
            stream = name._replace(generation=generation).id
            after = rng.choice(((), ((stream, 1 << 40),)))
            values = [(self._slot(stream), replace(self._plain(), after=after))]
            told = rng.sample(self.victims, max(len(self.victims) - rng.randrange(2), 1))
            self._vote(told, stream, values, kinds)
            self._vote(told[:1], stream, values)
            self.marked.append((stream, after))
        self.world.run(0.05)
        self.marked = [each for each in self.marked if self._divides(each[0])] or self.marked

    def _divides(self, stream):
        return len({self._taken(victim, stream) for victim in self.victims}) > 1

    def _taken(self, victim, stream):
        known = self.world[victim].machine.streams.by_id.get(stream)
        return known.taken if known else 0

    def mark_by_filling(self):
        """Enough that short histories lose its first values."""
        stream, size = self._newest_stream(), self.rng.choice((0, 500, 2000))
        for _ in range(self.rng.choice((3, 12, 40))):
            self._vote(self.victims, stream, [(self._slot(stream, 0), self._plain(size))])
            self.world.run(0.02)
        self.marked = [(stream, ())]

    def carry_seconds(self):
        """Other values for the marked slots."""
        rng, lane = self.rng, self._newest_stream(wire.CARRY)
        for stream, after in rng.sample(self.marked, len(self.marked)):
            slots = range(max(self.coalition.taken.get(stream, 0), 1))
            for slot in rng.choice((slots, slots[:1], [rng.choice(slots)])):
                self._carry(lane, stream, slot, replace(self._plain(), after=after), rng.random() < 0.2)
                self.world.run(0.02)

    def tell_of_gap(self):
        """Some members hear that it has pruned slots which were never filled."""
        rng, stream = self.rng, self._old_stream()
        count = self.coalition.taken.get(stream, 0) + rng.choice((1, 5))
        for _ in range(rng.choice((1, 1, 3))):
            self._claim(self._some(), stream, count := count + 1, endorsed=rng.random() < 0.2)
        self.marked = [(stream, ((stream, count),))]

    def endorse_gap(self):
        for stream, after in self.marked:
            for _, count in after:
                self._claim(self._some(), stream, count, endorsed=True)

    def follow_gap(self):
        """A value that only those can deliver who have skipped."""
        for stream, after in self.marked:
            name, value = StreamName.read(stream), replace(self._plain(), after=after)
            if after and self.rng.random() < 0.4:
                self._carry(self._newest_stream(wire.CARRY), stream, after[0][1], value)
            elif name.origin == self.liar.name:
                later = self._newest_stream(name.lane)
                self._vote(self.victims, later, [(self._slot(later), value)])

    def feign_streams(self):
        """Gaps of any length in ever more streams."""
        for _ in range(4):
            stream = StreamName.read(self._old_stream())._replace(generation=self.coalition.number()).id
            self._claim(self.victims, stream, self.rng.choice((1, HUGE)))

    def rewrite(self):
        """Each member is offered another value for the first slot that it lacks of a liar's."""
        for stream, taken in [(each.id, each.taken) for each in self.liar.machine.streams]:
            for victim in self.victims if self._is_liars(stream) else ():
                if (slot := self._taken(victim, stream)) < taken:
                    self.coalition.claims[stream, slot] = self.liar.seal(stream, slot, value := self._plain())
                    self._all_tell([victim], wire.Report([(stream, 0, slot + 1)]))
                    self._vote([victim], stream, [(slot, value)])

    def overstate(self):
        """Every stream is said to be pruned past its end."""
        items = [(each.id, each.taken + 3, each.taken + 3) for each in self.liar.machine.streams]
        self._all_tell(self.victims, wire.Report(items[: wire.PAGE]))

    def _plain(self, size=0):
        return self.coalition.value(self._payload(size), int(self.world.now * 1e9))

    def _newest_stream(self, lane=wire.ORDINARY):
        return StreamName(self._epochs()[-1], self.rng.choice((0, 0, 1)), lane, self.liar.name).id

    def _old_stream(self):
        epochs = self._epochs()
        return StreamName(
            self.rng.choice(epochs[-3:-1] or epochs), self.rng.randrange(3), 0, self.liar.name
        ).id

    def _epochs(self):
        return [group.epoch for _, group, _ in self.world.epochs if self.liar.name in group.names]

    def _claim(self, victims, stream, count, endorsed=False):
        last = wire.Last(
            stream, count - 1, self.liar.seal(stream, count - 1, self._plain()), count * endorsed
        )
        self._all_tell(victims, *[wire.Report([(stream, count, count)])] * (not endorsed), last)

    def _carry(self, lane, stream, slot, value, doubled=False):
        raw = self.liar.seal(stream, slot, value)
        packed = Parcel(stream, slot, raw, wire.read_value(raw), b"", doubled=doubled).packed()
        self._vote(self.victims, lane, [(self._slot(lane, 0), self.coalition.value(packed, 1))])


class SchemingRun(CunningRun):
    themes, liar_class, tricks_class = THEMES, SchemingLiar, SchemingTricks

    def scheme(self, trick, seconds=(0.02, 0.4, 3)):
        """One move of a plan. Any mishap may follow it."""
        super(CunningRun, self).lie(trick)
        self.world.run(self.rng.choice(seconds))
        if self.rng.random() < 0.3:
            getattr(self, self.rng.choice(("talk", "restart", "partition", "heal", "wake_up", "blip")))()

    def take(self, *steps):
        for step in steps:
            getattr(self, step)() if hasattr(self, step) else self.scheme(step)

    def keep_carrying(self):
        """A change, mostly of keys alone, after which the liars do not say that they have handed over."""
        for liar in self.coalition.liars:
            liar.hands_over = False
            liar.moods = {name: mood for name, mood in liar.moods.items() if mood is ALOOF}
        if self.rng.random() < 0.3:
            self.migrate()
            return
        self.new_keys()
        while self.roll():
            pass
        self.world.until(lambda: self.review() or len(self.live) == 1, 3 * self.world.limits.overlap_seconds)

    def hand_over(self):
        for liar in self.coalition.liars:
            liar.hands_over = True
        self.world.run(self.rng.choice((0, 2 * self.timing.heartbeat)))

    def feign_gap(self):
        self.keep_carrying()
        self.scheme("tell_of_gap")
        self.take(*self.rng.sample(("endorse_gap", "follow_gap", "hand_over", "migrate"), 3))

    def fill_twice(self):
        if self.rng.random() < 0.6:
            self.doze()
        self.talk()
        self.scheme(self.rng.choice(("mark_by_tipping", "mark_by_filling")))
        if self.rng.random() < 0.5:
            self.wake_up()
        self.keep_carrying()
        self.scheme("carry_seconds")
        if self.rng.random() < 0.5:
            self.hand_over()

    def rewrite_history(self):
        """Members that were removed while one slept give it other values than the group has."""
        self.doze()
        for _ in range(3):
            self.talk()
        self.mildness = 0.4
        for _ in range(self.rng.randint(1, 2)):
            self.migrate()
        self.mildness = 1
        self.wake_up()

    def outgrow(self):
        """The group allows more liars, while few members hold a history that they have partly pruned."""
        for origin in self.running(1):
            self.flow(origin, 30, 600)
        self.rng.choice((self.doze, self.doze, self.kill, self.talk))()
        changes = filter(None, (self.draw_change() for _ in range(8)))
        change = max(
            changes, key=lambda each: Model.parse(len(each[2]), each[0].faults[0]).liars, default=None
        )
        self.world.uplinks = dict.fromkeys(self.world.parties, self.rng.choice((30_000, 1 << 30)))
        for node in self.make_epoch(change) or ():
            self.start(node)
        while self.roll():
            pass
        self.world.run(self.rng.choice((0.5, 3)) * self.world.limits.overlap_seconds)
        self.world.uplinks = {}

    def outlast_digests(self):
        """A member is away for so long that those with short histories keep only summaries."""
        is_quick = len(self.world.parties) < 6 and all(node.limits.slots > 8 for node in self.world.nodes)
        if is_quick and len(chosen := self.running(2)) == 2:
            self.stop(chosen[0])
            self.flow(chosen[1], 1600, 0)
            self.lie("fall_silent") if self.coalition.liars else self.kill()

    def upgrade(self):
        """An origin's links stall just as the last member gets the first keys that sign."""
        world, rng, last = self.world, self.rng, self.judge.groups[-1]
        self.repair()
        self.note("epoch 2 has signers")
        world.add_epoch(self.source, last.faults, last.names)
        origin, *others = rng.sample(self.judge.correct, len(self.judge.correct))
        for node in (*self.coalition.liars, origin, *others[1:]):
            node.move()
        world.run(rng.choice((0.2, 1)))
        links = [link for name in last.names for link in ((origin.name, name), (name, origin.name))]
        self.set_slow(dict.fromkeys(links, seconds := rng.choice((1, 3)) * self.timing.stall))
        world.partition((origin.name, node.name) for node in others[:1])
        for node in others[:1]:
            node.move()
        world.run(0.3)
        self.say(origin)
        world.run(seconds)
        self.repair()
        self.say(origin)
        world.run(2 * self.timing.stall)
        self.repair()

    def flow(self, origin, count, size):
        for number in range(count):
            self.say(origin, size)
            self.world.run(0.03 if number % 8 == 7 else 0)
        self.world.run(1)

    def lie(self, trick=None):
        if trick in ("haunt", "forge", "vouch"):
            super(CunningRun, self).lie("overstate" if trick == "vouch" else "rewrite")
        super().lie(trick)
