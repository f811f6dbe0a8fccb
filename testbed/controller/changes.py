"""A seeded run in which the operator makes any change that `keys` accepts, and gives out files in any order.

An epoch is *live* from when its files are made until n - f members of a later one, less its liars, have
sealed it. The faults among the members of each live epoch stay within its model. After that its members count
for nothing: one that was removed may run on, or join the liars with its keys, beside the f liars of the new
epoch. A member that sleeps, or has old files, is no fault.
"""

from rbfoundry.controller.events import Delivery
from rbfoundry.controller.group import Roster, check_change
from rbfoundry.core.errors import InputError
from testbed.controller import health, shares
from testbed.controller.groups import ANY_FAMILY
from testbed.controller.judge import Violation, in_flight
from testbed.controller.scenario import NAMES, Run, title
from testbed.controller.themes import CHANGING_THEMES

MOST_EPOCHS = 14


class ChangingRun(Run):
    themes, families = CHANGING_THEMES, ANY_FAMILY

    def __init__(self, *arguments, **options):
        super().__init__(*arguments, **options)
        self.first_live = self.first_unsettled = 1  # the latter was the newest when the group was last whole
        self.lost_disks = set()  # since then
        self.asleep = set()  # no step but `wake_up` starts these, or gives them files
        self.mildness = 1  # the lower, the more of the removed members turn liar or run on
        self.lingering = []  # removed from every live epoch, and still running honestly

    # The faults.

    @property
    def live(self):
        return self.judge.groups[self.first_live - 1 :]

    def fits(self, rosters, liars=(), down=()):
        judge, leaving = self.judge, {node.name for node in self.leaving}
        liars = judge.liars | set(liars)
        faulty = liars | judge.gone - leaving | judge.away | self.unwell | set(down)
        return all(
            any(
                len(liars & set(roster.names)) <= model.liars and len(faulty & set(roster.names)) <= model.f
                for model in roster.models
            )
            for roster in rosters
        )

    def has_place(self):
        self.discharge()
        self.review()
        judge = self.judge
        spare = [node.name for node in judge.present if node.name not in self.unwell]
        return bool(spare) and all(self.fits(self.live, down=[name]) for name in spare)

    def review(self):
        """End the epochs that the group has left, and tell the judge when it has lost more than f members."""
        judge = self.judge
        for node in judge.correct:
            if node.up and (open_from := node.machine.epochs.seals.open_from):
                judge.on_sealed(node, open_from)
        for group in self.live[1:]:
            running = [node for node in judge.correct if node.up and node.name in group.names]
            sealed = sum(node.machine.epochs.seals.open_from >= group.epoch for node in running)
            if sealed >= max(len(group.names) - group.roster.f - len(judge.liars & set(group.names)), 1):
                self.note(f"the epochs before {group.epoch} have ended")
                self.first_live = group.epoch
        out = [node for node in self.leaving if not any(node.name in each.names for each in self.live)]
        self.leaving = [node for node in self.leaving if node not in out]
        for node in out:
            self.retire(node)
        self.lost_disks |= self.unwell
        out = judge.liars | judge.gone | self.lost_disks
        if any(
            len(out & set(each.names)) > each.roster.f for each in judge.groups[self.first_unsettled - 1 :]
        ):
            judge.on_overdrawn()

    def retire(self, node):
        self.judge.excused |= in_flight(node)  # only members that count for nothing could confirm them now
        fate = self.rng.random() * self.mildness
        if fate < 0.4 and node.lives:
            self.turn(node)
        elif fate < 0.7 and node.lives:
            self.note(f"{node.name} runs on")
            self.lingering.append(node)
        elif node.up:
            self.stop(node)

    def turn(self, node=None):
        judge = self.judge
        if node is None:
            self.review()
            node = self.rng.choice(judge.correct)
            if not (node.up and len(judge.correct) > 1 and self.fits(self.live, liars=[node.name])):
                return
        super().start(node)
        self.note(f"{node.name} turns liar")
        self.counts["turned"] += 1
        judge.on_turned(node)
        self.unwell.discard(node.name)
        node.reading = True
        self.liar_class.turn(node, self.coalition)
        self.world.dial_soon(node.name)
        self.review()

    def kill(self, node=None):
        super().kill(node)
        self.review()

    def lose_disk(self, node=None, careful=None):
        node = node or self.rng.choice(self.judge.correct)
        if careful is False or (node.lives and node.name not in self.asleep and self.has_place()):
            super().lose_disk(node, careful=False)
            self.review()

    def doze(self):
        for node in self.running(1):
            if node in self.judge.correct and len(self.asleep) < 2:
                self.stop(node)
                self.asleep.add(node.name)

    def wake_up(self):
        """With the files that it had, or with later ones. The liars greet it before anybody else can."""
        for name in sorted(self.asleep)[:1]:
            self.asleep.remove(name)
            if (node := self.world[name]) not in self.judge.correct:
                return
            self.counts["slept epochs"] += len(self.world.epochs) - node.epoch
            if self.rng.random() < 0.5:
                self.give_files(node)
            if alone := self.rng.random() < 0.5:
                self.note(f"{name} hears no correct member")
                self.world.partition((name, other.name) for other in self.judge.correct if other is not node)
            self.start(node)
            self.world.run(self.rng.choice((0.07, 1.2 * self.timing.recovery)))
            for _ in range(self.rng.randrange(5)):
                self.lie(
                    self.rng.choice(("haunt", "haunt", "finish", "broadcast", "forge", "boast", "vouch"))
                )
                self.linger()
                self.world.run(self.rng.choice((0.02, 0.4, self.timing.stall)))
            if alone:
                self.heal()

    def oversleep(self):
        """A member sleeps while much of its group is replaced. The removed are there when it wakes."""
        self.doze()
        self.mildness = self.rng.choice((0.4, 0.7))
        for _ in range(self.rng.randint(1, 3)):
            self.talk()
            self.migrate()
        self.world.run(self.rng.choice((0, 1.3 * self.timing.stale)))
        self.mildness = 1
        self.wake_up()

    def linger(self):
        for node in self.lingering:
            if node.up and self.rng.random() < 0.5:
                self.judge.excused.add(self.say(node))

    def start(self, node, revived=frozenset()):
        if node.name not in self.asleep and not (node.name in self.judge.liars and node.up):
            super().start(node, revived)

    # The changes.

    def draw_change(self):
        """Returns a family, a protocol and members that `keys` would accept after any live epoch."""
        rng, judge, last = self.rng, self.judge, self.judge.groups[-1]
        faulty = judge.liars | judge.gone
        for _ in range(20):
            family = rng.choices(self.families, [each.weight for each in self.families])[0]
            family = self.family if rng.random() < 0.3 else family
            source, n = rng.choice(family.designs)
            order = sorted(last.names, key=lambda name: rng.random() - 0.6 * (name in faulty))
            removed = order[: max(len(order) - n, 0) + rng.choice((0, 0, 1, 1, 2))]
            names = [name for name in last.names if name not in removed]
            names += NAMES[len(self.world.parties) :][: n - len(names)]
            try:
                for group in self.live:
                    check_change(group, names, family.faults)
            except InputError:
                continue
            roster = Roster(0, "", family.faults, tuple(names), {}) if len(names) == n else None
            stays = any(node.name in names and node.name in self.live[0].names for node in judge.correct)
            if roster and stays and self.fits([roster]):
                return family, source, names
        return None

    def make_epoch(self, change=None):
        """Returns the members that are new. None of them is started."""
        if not self.judge.groups[-1].signers:
            self.upgrade()
        world, judge, before = self.world, self.judge, self.judge.groups[-1]
        self.review()
        if len(world.epochs) >= MOST_EPOCHS or not (change := change or self.draw_change()):
            return None
        self.family, source, names = change
        self.note(f"epoch {len(world.epochs) + 1}: {''.join(names)} {self.family.faults} {title(source)}")
        self.counts["epochs"] += 1
        self.counts["changes of model"] += self.family.faults != before.faults
        self.counts["changes at once"] += len(self.live) > 1
        world.add_epoch(source, self.family.faults, names)
        for name in [name for name in before.names if name not in names]:
            judge.removed[name] = world.now
            if name not in judge.liars | judge.gone:
                judge.on_gone(world[name])
                self.leaving.append(world[name])
                self.asleep.discard(name)
        added = [world[name] for name in names if name not in before.names]
        for node in added:
            judge.on_added(node)
        self.review()
        return added

    def upgrade(self):
        """The manual's step after release 0.4.0: an epoch with new keys, while the group is whole."""
        world, last = self.world, self.judge.groups[-1]
        self.repair()
        self.note("epoch 2 has signers")
        world.add_epoch(self.source, last.faults, last.names)
        for liar in self.coalition.liars:
            liar.move()
        self.repair()
        world.run(2 * self.timing.stall)

    def begin_epoch(self):
        for node in self.make_epoch() or ():
            if self.rng.random() < 0.7:
                self.start(node)
        for name in self.judge.groups[-1].names:
            if (
                name in self.judge.gone
                and self.world[name].epoch < len(self.world.epochs)
                and self.rng.random() < 0.3
            ):
                self._replace(self.world[name])
        self.roll()

    def give_files(self, node):
        """Mostly the newest."""
        later = [each.epoch for each in self.judge.groups[node.epoch :] if node.name in each.names]
        if later:
            epoch = later[-1] if self.rng.random() < 0.7 else self.rng.choice(later)
            self.note(f"{node.name} moves to epoch {epoch}")
            node.move(epoch)

    def roll(self):
        judge, newest = self.judge, self.judge.groups[-1]
        members = [self.world[name] for name in newest.names if name not in judge.gone | self.asleep]
        behind = [node for node in members if node.epoch < newest.epoch or not node.lives]
        for node in self.rng.sample(behind, min(len(behind), self.rng.choice((1, 1, 2, 4)))):
            self.give_files(node)
            if not node.lives:
                self.start(node)
        if behind and self.rng.random() < 0.4:
            self.lie(self.rng.choice(("broadcast", "whisper", "finish", "boast", "smuggle")))
        self.review()
        return bool(behind)

    def migrate(self):
        """A whole change, with time for the seal."""
        self.begin_epoch()
        while self.roll():
            self.meanwhile(self.rng.choice((0, 0, 1)))
        seconds = self.rng.choice((0.2, 2, 2)) * self.world.limits.overlap_seconds
        self.world.until(lambda: self.review() or len(self.live) == 1, seconds, step=0.25)
        self.world.run(self.rng.choice((0, 0.5, 2 * self.timing.stall)))
        self.review()
        if self.rng.random() < 0.5:
            self.turn()
        for _ in range(self.rng.randrange(3)):
            self.lie(self.rng.choice(("haunt", "smuggle", "finish")))

    def renew(self):
        """New keys, many times in quick succession."""
        for _ in range(self.rng.choice((2, 3, 10))):
            self.new_keys()
            while self.rng.random() < 0.9 and self.roll():
                pass
            self.world.run(self.rng.choice((0, 0.01, 0.3)))

    def new_keys(self):
        names = self.judge.groups[-1].names
        source = self.rng.choice([text for text, n in self.family.designs if n == len(names)])
        self.make_epoch((self.family, source, names))

    def glide(self):
        """With the group whole, any change leaves deliveries going after each step, in any order."""
        world, rng, judge = self.world, self.rng, self.judge
        self.repair()
        self.let_delays_pass()
        old = judge.correct
        if (added := self.make_epoch()) is None:
            return
        staying = [node for node in judge.correct if node in old]
        others = [world[name] for name in judge.groups[-1].names if name not in judge.gone]
        others = [node for node in rng.sample(others, len(others)) if node not in added]
        self.counts["glides"] += 1
        overdue, roster = world.now + world.limits.overlap_seconds, judge.groups[-1].roster
        alone_is_enough = len(roster.names) - roster.f == 1  # it cannot tell its own blip from f crashes
        for node in added + others if rng.random() < 0.6 else rng.sample(added + others, len(added + others)):
            self.start(node) if node in added else self.give_files(node)
            world.run(0.15)
            if node in staying and world.now + 10 < overdue and not alone_is_enough and rng.random() < 0.4:
                self.note(f"{node.name} loses its links for a moment")
                world.isolate(node.name)
                world.run(2 * self.timing.recovery)
                world.partition([])
                world.run(0.15)
            if rng.random() < 0.3:
                self.lie(rng.choice(("boast", "hide_keys", "change_mood", "fall_silent")))
            origin = rng.choice(staying)
            keys = [key for key in [self.say(origin)] if key]
            shares.expect(self, origin, keys, staying, self.timing.stall)

    def join(self):
        """New members fetch the history over slow links. The operator watches for them to be `up`."""
        self.repair()
        for node in self.running(2):
            for _ in range(4):
                self.say(node, 3000)
        self.world.run(4 * self.timing.stall)
        added = self.make_epoch() or ()
        self.world.uplinks = dict.fromkeys(self.world.parties, 50_000) if added else {}
        for node in added:
            self.start(node)
        while self.roll():
            pass
        for _ in range(20):
            self.world.run(0.05)
            health.check_states(self.judge)
        self.world.uplinks = {}

    def get_ahead(self):
        """One member has the files of the epoch after next. That holds up neither the seal nor itself."""
        world, judge = self.world, self.judge
        self.repair()
        if self.make_epoch() is None:
            return
        group, first = judge.groups[-1], self.rng.choice(judge.correct)
        source = self.rng.choice([text for text, n in self.family.designs if n == len(group.names)])
        ahead = self.make_epoch((self.family, source, group.names)) is not None
        for node in sorted(judge.correct, key=lambda node: node is not first):
            self.start(node)
            node.move(group.epoch)
            if node is first and ahead:
                self.note(f"{node.name} has epoch {group.epoch + 1}, and the rest will get {group.epoch}")
                world.run(0.02)
                node.move()
        self.counts["ahead"] += 1
        self.say(first)
        self.converge(healthy=False)
        if not world.until(lambda: not judge.old_keys_in_use(group), 10 * world.limits.overlap_seconds, 1):
            raise judge.old_keys_in_use(group)
        self.review()

    # The end.

    def gather(self):
        self.asleep = set()
        super().gather()

    def repair(self):
        self.gather()
        self.converge()
        self.review()
        self.unwell, self.lost_disks, self.first_unsettled = set(), set(), len(self.world.epochs)
        self.note("whole")

    def finish(self):
        if self.asleep and self.rng.random() < 0.7:
            self.wake_up()
        if self.rng.random() < 0.6:
            self.do_without()
        self.repair()
        for trick in "finish", "tip", "smuggle":
            self.lie(trick)
        self.world.run(self.rng.choice((0.3, 2 * self.timing.stall)))
        self.converge()
        if len(self.world.epochs) > 1:
            self.exorcise()
        self.conclude()

    def exorcise(self):
        """Long after their removal, members can do nothing, also with the help of the present liars."""
        world, judge = self.world, self.judge
        world.run(max(self.timing.stale + 2, world.limits.overlap_seconds))
        self.converge()
        if violation := judge.old_keys_in_use(judge.groups[-1]):
            raise violation
        names = judge.groups[-1].names
        before = {node: len(node.events) for node in judge.correct}
        # A present liar that has not handed over can bring in what removed liars sign, while health shows it.
        views = [node.machine.health().members for node in judge.correct]
        helped = any(view[name] != "up" for view in views for name in judge.liars & set(names))
        for trick in self.rng.choices(("haunt", "smuggle", "finish", "broadcast"), k=4):
            self.lie(trick)
            self.linger()
            self.talk()
            world.run(0.1)
        world.run(self.timing.stall)
        self.converge()
        for node, count in before.items():
            for event in node.events[count:]:
                if event.origin not in (*names, None) and (isinstance(event, Delivery) or not helped):
                    raise Violation("old keys are void", f"{node.name} got {event} long after its removal")
