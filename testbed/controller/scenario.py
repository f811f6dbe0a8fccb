"""One seeded run: liars, traffic and mishaps in random order, then a repair, a trial, and the verdict.

Restarts, partitions and slow links are free, since they are only delays. Liars, members that never come back,
members that are being removed and members that have lost a disk share the model's f. The last two give their
place back once health shows that they have finished. With no place left they still happen, but only while the
group is whole, as a careful operator would arrange.
"""

import math
import random
from collections import Counter

from rbfoundry.controller.config import Timing
from rbfoundry.core.model import Model
from testbed.controller import health, plots, shares
from testbed.controller.groups import FAMILIES
from testbed.controller.judge import Judge, in_flight
from testbed.controller.liar import Coalition, Liar
from testbed.controller.themes import BRISK, SCHEMES, THEMES, WEIGHTS, draw_limits
from testbed.controller.tricks import Tricks
from testbed.controller.world import World

NAMES = "abcdefghijklmnopqrstuvwxyz"
PATIENCE = 120  # seconds in which a repaired group must have finished
MOST_STEPS = 22


def title(source):
    return source.split("protocol ")[1].split()[0]


class Run:
    """Each step has a generator of its own, so that leaving one out changes the others little."""

    themes, families, liar_class, tricks_class = THEMES, FAMILIES, Liar, Tricks

    def __init__(self, seed, family=None, limits=None, liars=None, theme=None):
        self.seed, self.rng = seed, (rng := random.Random(f"{seed} group"))
        self.theme = theme = theme or rng.choices(list(self.themes), self.themes.values())[0]
        families = [each for each in self.families if Model.parse(16, each.faults[0]).f >= theme.least_f]
        self.family = family or rng.choices(families, [each.weight for each in families])[0]
        source, n = rng.choice(self.family.designs)
        self.source = source  # of the first epoch
        models = [Model.parse(n, fault) for fault in self.family.faults]
        self.model = model = rng.choice(models)
        self.timing = limits.timing if limits else BRISK if rng.random() < 0.95 else Timing()
        count = max(model.liars - (rng.random() < theme.spare), 0) if liars is None else liars
        liars, self.coalition = rng.sample(NAMES[:n], count), Coalition(seed)
        makers = dict.fromkeys(liars, lambda world, name: self.liar_class(world, name, self.coalition))
        faults, signs = self.family.faults, random.Random(f"{seed} signers").random() >= theme.unsigned
        self.world = world = World(
            seed, source, faults, NAMES[:n], limits or draw_limits(rng, self.timing, theme), makers, signs
        )
        world.signs = True
        if not limits and rng.random() < theme.unequal:
            for node in world.nodes:
                node.limits = draw_limits(rng, self.timing, theme)
        self.judge, self.tricks = Judge(world, liars), self.tricks_class(world, self.coalition)
        self.repertoire = theme.tricks or rng.sample(Tricks.ALL, rng.choice((3, 6, len(Tricks.ALL))))
        self.slow = {}  # seconds of delay, by (sender, receiver) and for disks by name
        world.delay = lambda *link: 0.0005 + 0.0025 * world.random.random() + self.slow.get(link[:2], 0)
        world.sync_seconds = lambda name: 0.0005 + 0.0025 * world.random.random() + self.slow.get(name, 0)
        world.puts_commits_off = seed % 3 == 0
        self.slowest = 0  # the longest such delay so far
        self.copies = {}  # by name: a disk, and the ids in flight on it
        self.unwell = set()  # have lost a disk, and hold one of the f places
        self.leaving, self.left = [], set()  # are being removed, and the names of those that have been
        self.story = [f"{title(source)} n={n} {model.fault} liars={liars} signed={signs} {world.limits}"]
        self.counts = Counter()
        world.start()
        world.run(0.06)

    def note(self, text):
        self.story.append(f"{self.world.now - 1000:8.3f} {text}")

    def play(self, left_out=()):
        rng, names = self.rng, self.theme.steps
        weights = [(WEIGHTS | SCHEMES)[name] * (rng.choice((0, 1, 1, 3)) + 0.1) for name in names]
        self.follow(rng.choices(names, weights, k=rng.randint(6, MOST_STEPS)), left_out)

    def follow(self, steps, left_out=()):
        for number, step in enumerate(steps):
            if number not in left_out:
                self.rng = random.Random(f"{self.seed} {number}")
                getattr(self, step)() if hasattr(self, step) else getattr(plots, step)(self)
                self.world.run(self.rng.choice((0, 0.001, 0.003, 0.008, 0.02, 0.15)))
                health.check_states(self.judge)
        self.rng = random.Random(f"{self.seed} end")
        self.finish()

    def finish(self):
        if self.rng.random() < 0.5:
            self.do_without()
        self.repair()
        if self.rng.random() < 0.4:
            self.try_shares()
        self.lie("finish")
        self.lie("tip")
        self.world.run(self.rng.choice((0.3, 0.3, 2 * self.timing.stall)))
        self.converge()
        if any(name not in self.world.epochs[-1][1].names for name in self.judge.liars):
            self.world.run(self.timing.drain)
            self._outwait_overlap()
            if violation := self.judge.old_keys_in_use(self.judge.groups[-1]):
                raise violation
        self.conclude()

    def conclude(self):
        self.judge.check_order()
        self.judge.check_counts()
        self.judge.check_blame()
        self.judge.check_streams()
        self.judge.check_clocks()
        health.check_warnings(self.judge, self.world.now - PATIENCE)
        self.counts.update(f"runs with the open bug {name}" for name in self.judge.open_bugs)
        for program in self.judge.programs.values():
            self.counts.update(type(event).__name__.lower() for event in program.events)
            self.counts["from liars"] += sum(event.origin in self.judge.liars for event in program.events)
            self.counts["missed"] += program.missed.total()

    # The steps.

    def talk(self):
        rng = self.rng
        for node in self.running(1):
            for _ in range(rng.choice((1, 1, 2, 4))):
                self.say(node, rng.choice((0,) * 8 + (600, 600, 3000, 20_000)), urgent=rng.random() < 0.15)

    def say(self, node, size=0, urgent=False):
        self.counts["broadcasts"] += 1
        payload = b"k%d=%d" % (self.rng.randrange(3), self.counts["broadcasts"])
        self.note(f"{node.name} broadcasts {payload}, {size} bytes{', urgent' * urgent}")
        key = node.broadcast(payload.ljust(size, b"."), urgent=urgent)
        if node.name in self.unwell:
            self.judge.on_sent_while_faulty(node, key)
        return key

    def lie(self, trick=None):
        if self.coalition.liars:
            trick = trick or self.rng.choice(self.repertoire)
            self.note(f"liars: {trick}")
            self.counts["tricks"] += 1
            self.tricks.play(trick, self.rng)

    def restart(self):
        down = [node for node in self.judge.correct if not node.up]
        if down and self.rng.random() < 0.7:
            self.start(self.rng.choice(down))
        for node in () if down else self.running(self.rng.choice((1, 1, 2))):
            self.stop(node)
            if self.rng.random() < 0.6:
                self.start(node)

    def blackout(self):
        for node in self.running(len(NAMES)):
            self.stop(node)
        for node in self.judge.correct:
            self.start(node)

    def partition(self):
        rng, names = self.rng, list(self.world.parties)
        side = rng.sample(names, rng.randint(1, max(len(names) // 2, 1)))
        pairs = [(one, other) for one in side for other in names if other not in side and rng.random() < 0.9]
        if rng.random() < 0.4:
            pairs = [rng.sample(names, 2) for _ in range(rng.randint(1, len(names)))]
        self.note(f"cut {' '.join(map(''.join, pairs))}")
        self.counts["partitions"] += 1
        self.world.partition(pairs)

    def slow_down(self):
        rng, names = self.rng, list(self.world.parties)
        links = [(one, other) for one in names for other in names if one != other]
        victim, share = rng.choice(names), rng.choice((0.2, 0.6))
        chosen = rng.choice(
            (
                [link for link in links if rng.random() < share],
                [link for link in links if link[1] == victim],
                [link for link in links if link[0] == victim],
                [victim],
            )
        )
        self.set_slow(dict.fromkeys(chosen, seconds := rng.choice((0.03, 0.3, 2.5))))
        self.note(f"slow by {seconds} s: {' '.join(map(''.join, chosen))}")

    def set_slow(self, slow):
        """What is on its way stays slow."""
        for place, seconds in (*self.slow.items(), *slow.items()):
            until = math.inf if place in slow else self.world.now + 2 * seconds + self.timing.overdue
            self.judge.slow_until |= dict.fromkeys(place, until)
        self.slow, self.slowest = slow, max([self.slowest, *slow.values()])

    def blip(self, node=None):
        for each in [node] if node else self.running(1):
            seconds, paused = self.rng.choice((0.5, 1.5, 4)) * self.timing.stall, self.rng.random() < 0.5
            self.note(f"{each.name} {'is paused' if paused else 'hears nothing'} for {seconds} s")
            self.counts["blips"] += 1
            each.stall(seconds, paused=paused)

    def heal(self):
        self.note("heal")
        self.set_slow({})
        self.world.uplinks = {}
        self.world.partition([])

    def stop_reading(self):
        for node in self.running(1):
            self.note(f"{node.name}'s program stops reading")
            node.reading = False

    def copy_disk(self):
        self.note("copy the disks")
        self.copies = {node.name: (node.copy_disk(), in_flight(node)) for node in self.judge.correct}

    def lose_disk(self, node=None, careful=None):
        node = node or self.rng.choice(self.judge.correct)
        careful = not self.has_place() if careful is None else careful
        if careful and len(self.judge.correct) == 1:
            return  # it has the last copy
        if careful:
            self.repair()
            self._outwait_overlap()
        if node.up:
            node.crash()
        copy, revived = (self.rng.random() < 0.8 and self.copies.get(node.name)) or ((), set())
        self.note(f"{node.name} gets an {'old' if copy else 'empty'} disk{', carefully' * careful}")
        self.counts["lost disks"] += 1
        self.judge.on_disk_lost(node, careful, revived)
        node.put_disk_back(copy)
        node.clock_offset -= self.rng.choice((0, 0, 300))
        if not careful:
            self.unwell.add(node.name)
        self.start(node, revived)
        if careful:
            self.meanwhile(self.rng.randrange(4))
            self.repair()

    def kill(self, node=None):
        if self.has_place() and len(self.judge.correct) > 1:
            node = node or self.rng.choice(self.judge.correct)
            self.note(f"{node.name} dies")
            self.counts["deaths"] += 1
            self.judge.on_gone(node)
            if node.up:
                node.crash()

    def begin_epoch(self):
        """A member that skips an epoch is missing from it, so each gets one before the next is made."""
        world, rng = self.world, self.rng
        if self.leaving or not all(
            node.up and node.epoch == len(world.epochs) for node in self.judge.correct
        ):
            return self.roll()
        world.run(0.01 + max(self.slow.values(), default=0) * 2 * (len(world.epochs) > 1))
        names = list(world.epochs[-1][1].names)
        source, n = rng.choice([each for each in self.family.designs if abs(each[1] - len(names)) <= 1])
        removes = n < len(names) or (n == len(names) and rng.random() < 0.25)
        removed = world[names.pop(rng.randrange(len(names)))] if removes else None
        faulty = removed is None or removed.name in self.judge.liars | self.judge.gone
        if not faulty and len(self.judge.correct) == 1:
            return None  # it has the last copy
        if careful := not faulty and not self.has_place():
            self.repair()
        added = NAMES[len(world.parties) :][: n - len(names)]
        self.note(f"epoch {len(world.epochs) + 1}: {''.join(names)}{added}{', carefully' * careful}")
        self.counts["epochs"] += 1
        world.add_epoch(source, self.family.faults, [*names, *added])
        if removed:
            self.judge.removed[removed.name] = world.now
        if not faulty:
            self.judge.on_gone(removed, harmless=careful)
            self.leaving.append(removed)
        for name in names:
            if name in self.judge.gone and not removes and rng.random() < 0.7:  # at most f at once
                self._replace(world[name])
        for name in added:
            self.judge.on_added(world[name])
            world[name].start(first_start=True)
        self.roll()
        while careful and self.roll():
            self.meanwhile(rng.randrange(3))
        if careful:
            self.repair()

    def _replace(self, node):
        """A new controller takes a dead one's name, with an empty folder and the new epoch's files."""
        self.note(f"{node.name} is replaced")
        self.judge.on_replaced(node)
        node.put_disk_back()
        node.move()
        self.unwell.add(node.name)
        self.start(node)

    def roll(self):
        """Give one more member the newest epoch. Returns whether any was left."""
        newest, names = len(self.world.epochs), self.world.epochs[-1][1].names
        behind = [self.world[name] for name in names if self.world[name].epoch < newest]
        behind = [node for node in behind if node.name not in self.judge.gone]
        for node in self.rng.sample(behind, min(len(behind), self.rng.choice((1, 1, 2)))):
            self.note(f"{node.name} moves to epoch {newest}")
            node.move()
        if behind and self.rng.random() < 0.5:
            self.lie(self.rng.choice(("broadcast", "whisper", "finish")))
        return bool(behind)

    def wait(self):
        self.note("wait")
        self.world.run(self.rng.choice((0.5, 1.2 * self.timing.recovery, 1.2 * self.timing.stall)))

    # The end.

    def do_without(self):
        """As many members as the model allows stay away until the rest have finished, so hangs show."""
        judge, nodes = self.judge, self.rng.sample(self.judge.correct, len(self.judge.correct))
        for node in sorted(nodes, key=lambda node: node.up)[:-1]:
            if self.has_place():
                judge.away.add(node.name)
                if node.up:
                    self.stop(node)
        if judge.away:
            self.note(f"the rest go on without {''.join(sorted(judge.away))}")
            self.counts["done without"] += 1
            self.gather()
            for node in self.rng.sample(judge.present, min(len(judge.present), 2)):
                self.say(node, urgent=self.rng.random() < 0.3)
            self.converge(healthy=False)
            judge.away = set()

    def gather(self):
        """Every correct member that is not away runs, with the newest files."""
        self.heal()
        for node in self.judge.present:
            if not node.up and node.epoch < len(self.world.epochs) and self.rng.random() < 0.5:
                node.move()
            self.start(node)
            if node.epoch < len(self.world.epochs):
                node.move()
            node.reading = True
            node.wake()

    def repair(self):
        """The liars stay as they are."""
        self.gather()
        self.converge()
        if self.leaving:
            self._outwait_overlap()
        for node in self.leaving:
            self.left.add(node.name)
            if node.up:
                node.crash()
        self.unwell, self.leaving = set(), []
        self.note("whole")

    def converge(self, healthy=True):
        """Every promise must come true, and still be true a moment later."""
        deadline, pause, settled = self.world.now + PATIENCE, 0.1, False
        while True:
            self.world.run(pause)
            health.check_states(self.judge)
            violation = self.judge.outstanding() or (healthy and health.unhealthy(self.judge))
            if violation and self.world.now > deadline:
                raise violation
            if settled and not violation:
                return
            settled = not violation
            # A count in `missed` may hide that a member lacks more of a liar's, until health calls it behind.
            hidden = any(+program.missed for program in self.judge.programs.values())
            pause = 0.25 + hidden * 2.5 * self.timing.stall if settled else min(pause * 1.5, 5)

    def try_shares(self):
        what = self.rng.random()
        self.let_delays_pass()
        trial, pair = shares.race, len(self.judge.correct) > 1
        ample = all(node.limits.history_bytes > 1 << 20 for node in self.judge.correct)
        if what < 0.1 and pair and ample:
            trial = shares.slow_uplinks
        elif what > 0.85:
            trial = shares.rolling_change
        elif what < 0.4 and pair and self.coalition.liars and self.has_place():
            trial = shares.rescue
        self.counts[trial.__name__] += 1
        trial(self)

    def let_delays_pass(self):
        """Until every timer and slow frame of the past has run out."""
        world = self.world
        world.run(max(self.slowest, *(node.deaf_until - world.now for node in world.nodes)))
        self._outwait_overlap()

    def _outwait_overlap(self):
        if len(self.world.epochs) > 1:
            self.world.run(self.world.limits.overlap_seconds + self.timing.recovery + 0.5)
            self.converge()

    def running(self, count):
        running = [node for node in (*self.judge.correct, *self.leaving) if node.up]
        return self.rng.sample(running, min(count, len(running)))

    def stop(self, node):
        clean = self.rng.random() < 0.3
        self.note(f"{node.name} {'stops' if clean else 'loses power'}")
        node.stop() if clean else node.crash()

    def start(self, node, revived=frozenset()):
        if not node.up:
            self.note(f"{node.name} starts")
            self.counts["restarts"] += 1
            node.clock_offset += self.rng.choice((0,) * 8 + (-300, 300))
            node.start(
                first_start=not node.lives and node.name not in self.judge.forgetful,
                resume=self.rng.random() < 0.6,
            )
            self.judge.on_start(node, revived)

    def meanwhile(self, count):
        for _ in range(count):
            self.lie() if self.rng.random() < 0.6 else self.talk()
            self.world.run(self.rng.choice((0.002, 0.02, 0.2)))

    def has_place(self):
        self.discharge()
        judge = self.judge
        return len(judge.liars | judge.gone - self.left | judge.away | self.unwell) < self.model.f

    def discharge(self):
        """A lost disk is a fault until that member and each correct one show each other as up."""
        judge = self.judge
        for name in sorted(self.unwell - judge.gone):
            if all(node.up for node in judge.correct):
                views = {node.name: node.machine.health().members for node in judge.correct}
                if all(views[name].get(other) == view.get(name) == "up" for other, view in views.items()):
                    self.unwell.remove(name)


def simulate(seed, left_out=(), kind=Run):
    """Returns counts of what happened. An exception carries the run's story as a note."""
    run = kind(seed)
    try:
        run.play(left_out)
    except Exception as error:
        error.add_note("\n".join(run.story))
        raise
    return run.counts
