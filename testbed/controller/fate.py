"""A seeded run: a random group, a random selection of kinds of trouble, and then peace and judgement.

Each seed switches most kinds of trouble off, so that those which are left come often enough to meet.
"""

from collections import Counter
from math import inf
from random import Random
from string import ascii_lowercase

from rbfoundry.controller.certificate import DEFAULT_SHARE
from rbfoundry.controller.config import Limits, Timing
from rbfoundry.controller.machine import wire
from testbed.controller.changes import Changes
from testbed.controller.designs import DESIGNS
from testbed.controller.judge.answers import is_held_back
from testbed.controller.judge.confirmed import confirmed_is_counted
from testbed.controller.judge.record import Violation
from testbed.controller.judge.totality import counts_are_true
from testbed.controller.lies import LIES, change_manners
from testbed.controller.network import Throttle
from testbed.controller.reach import reached
from testbed.controller.world import REST_SECONDS, World

FILES_SHARE = 100_000  # in runs with this share, some lines are files that take many frames
GAPS = {0: 3, 0.001: 3, 0.003: 3, 0.02: 4, 0.3: 2, 3.1: 1.5, 11: 0.4}  # between steps, with their weights
TRAPS = (
    lambda message: type(message) is wire.Vote,
    lambda message: type(message) is wire.Vote and message.type > 0,
    lambda message: type(message) is wire.Status and bool(message.tips),
    lambda message: type(message) is wire.Handover,
    lambda message: type(message) in (wire.Batch, wire.Fetch),
    lambda message: type(message) in (wire.Ready, wire.Hello),
)


def _limits(random, stuck):
    """Small ones, so that a few lines reach them."""

    def tight(usual, *small):
        return random.choice(small) if random.random() < 0.3 else usual

    usual = Limits()
    return Limits(
        history_bytes=random.choice((1, 1, 8192, usual.history_bytes)),
        window=tight(usual.window, 1, 4),
        slots=tight(usual.slots, 1, 2, 4),
        vote_bytes=tight(usual.vote_bytes, 1, 2000),
        payload_bytes=tight(usual.payload_bytes, 1, 4000),
        inline_bytes=tight(usual.inline_bytes, 1, 100),
        piece_bytes=tight(usual.piece_bytes, 500),
        progress_bytes=random.choice((200, usual.progress_bytes)),
        heads=tight(usual.heads, 1, 2),
        rounds=tight(usual.rounds, 2),
        timing=Timing(grant=40, stuck=stuck),
    )


class Fate(Changes):
    def __init__(self, seed, **options):
        random = Random(f"fate {seed}")
        share = random.choice((1024, 1024, 2048, 2048, 4096, DEFAULT_SHARE, FILES_SHARE))
        self._troubles = {
            step: weight for step, (weight, often) in TROUBLES.items() if random.random() < often
        }
        if random.random() < 0.3:
            self._troubles |= {step: 2 * TROUBLES[step][0] for step in random.choice(THEMES)}
        # Only a lost folder should need a round. Elsewhere rounds could hide a fault, so most runs have none.
        asks = bool(self._troubles.keys() & LOSSES) or random.random() < 0.3
        world = World(seed, share, _limits(random, Timing().stuck if asks else inf), **options)
        super().__init__(world, random)
        world.note(f"seed {seed}, a share of {share} bytes, {world.limits}")
        world.latencies = random.choice(((0.001,), (0.001,), (0.001, 0.002, 0.005), (0.001, 0.001, 0.04)))
        world.network.redial_seconds = random.choice((0.002, 0.05, 0.5))
        self._backups, self._senders = {}, set()  # most lines come from the senders
        self._lies = {lie: weight for lie, weight in LIES.items() if random.random() < 0.5} or LIES

    def run(self):
        world, random = self.world, self.random
        design = self._first_design()
        self._certify(design, ascii_lowercase[: DESIGNS[design].n])
        self._senders = set(random.sample(ascii_lowercase[: DESIGNS[design].n], min(DESIGNS[design].n, 2)))
        self._install()
        world.run(random.choice((0, 0.6, 0.6, 0.6)))
        if Fate.lie in self._troubles:
            self.corrupt()
        for _ in range(random.randint(6, random.choice((20, 30, 60)))):
            self._draw(self._troubles, self._troubles.get)(self)
            world.run(self._draw(GAPS, GAPS.get))
        self.rest()
        if random.random() < 0.3:
            self._go_on()
        self._await_counts()
        return reached(world)

    def _first_design(self):
        return self._draw(DESIGNS, lambda name: DESIGNS[name].weight)

    def _install(self):
        self.world.start(self.world.roster)

    def _await_counts(self):
        """The `missed` that counts a fork comes a while after the one that reports the skip."""
        world, due = self.world, self.world.now + REST_SECONDS
        while True:
            world.record.is_overdue |= world.now >= due
            try:
                confirmed_is_counted(world.record, self._running())
                return counts_are_true(world.record, self._running(), forks_too=True)
            except Violation:
                if world.now >= due:
                    raise
                world.run(world.limits.timing.heartbeat)

    def _go_on(self):
        """A group at rest takes new lines, even if its liars never pause, and comes to rest again."""
        world = self.world
        running = self._running()
        for _ in range(5 * bool(world.liars)):
            self._lie()
        urgent = {label: is_held_back(world.record, label, running) for label in running[:3]}
        lines = [line for label in urgent for line in world.send(label, gap=0, urgent=urgent[label])]
        while world.liars and not all(set(lines) <= set(world.got(each)) for each in running):
            if world.now > world.record.rests[-1] + REST_SECONDS:
                raise Violation(
                    "starved", "liars that never pause keep a correct origin's line from a member"
                )
            self._lie()
            world.run(0.3)
        world.run(self.random.choice((0, 12)))
        world.settle(running)

    def _split(self):
        """One member or a few, and all or some of the rest."""
        random, labels = self.random, list(self.world.network.endpoints) or list(self.world.roster)
        random.shuffle(labels)
        some = random.choice((1, 1, 2))
        return labels[:some], labels[some : some + random.choice((1, 2, 32, 32))] or None

    # Programs.

    def send(self):
        world, random = self.world, self.random
        running = self._running(removed_too=True)
        if not (label := self._any([each for each in running if each in self._senders] * 3 + running)):
            return
        size = random.choice((0, 0, 0, 0, 0, 700, 1500, 70_000 * (world.record.share == FILES_SHARE)))
        options = {
            "urgent": random.random() < 0.15,
            "lifetime": random.choice((None, None, None, None, 0.002, 5)),
            "confirm": random.random() < 0.5,
        }
        for _ in range(random.choice((1, 1, 1, 2, 3))):
            if world[label].is_running:
                world[label].send(world.payload(size, random.choice((b"p",) * 9 + (b"q",))), **options)
                world.run(random.choice((0, 0.006)))

    def turn_history_over(self):
        world = self.world
        label = self._any([each for each in self._running() if each in self._senders])
        for _ in range(3):
            if label and world[label].is_running:
                world[label].send(
                    world.payload(world.record.share * 2 // 3 if world.record.share <= FILES_SHARE else 2500),
                    confirm=True,
                )
                world.run(0.03)

    def burst(self):
        """More batches than a small limit has slots."""
        world, label = self.world, self._any(self._running())
        for _ in range(self.random.choice((6, 12))):
            if label and world[label].is_running:
                world.send(label, gap=0.005)

    def pause_reader(self):
        if label := self._any(self._running()):
            program = self.world[label].program
            program.paused = not program.paused
            self.world.note(f"{label}'s program {'pauses' if program.paused else 'reads on'}")
            program.read()
            self.world[label].wake()

    def look(self):
        for label in self._running():
            self.world[label].health()
        if self.world.unrecovered and self.world.all_are_up():
            self.world.note("all are up")

    # Devices.

    def crash(self):
        world, random = self.world, self.random
        running = self._running(removed_too=True)
        for label in running if random.random() < 0.1 else random.sample(running, min(1, len(running))):
            how = random.random()
            if how < 0.4:
                world[label].crash_in = random.randint(1, 4)
            elif how < 0.8:
                world[label].crash(random.random() < 0.5, random.random() < 0.5)
            else:
                world[label].stop()

    def start(self):
        world, random = self.world, self.random
        stopped = [
            label for label in world.honest if not world[label].is_running and label not in self._doomed
        ]
        for label in stopped if random.random() < 0.3 else random.sample(stopped, min(1, len(stopped))):
            if random.random() < 0.3:
                world.give_files([label])
            world.start([label], gives_position=random.random() < 0.7)

    def lose_folder(self):
        world, random = self.world, self.random
        used = [
            label
            for label in world.honest
            if world[label].program.facts.incarnations and world.allows(crashers=[label])
        ]
        if not (
            label := self._any(
                [each for each in used if each in self._senders | set(self._backups)] * 3 + used
            )
        ):
            return
        if random.random() < 0.35:
            self._backups[label] = world[label].backup()
            return
        world.lose_folder(label, self._backups.get(label) if random.random() < 0.7 else None)
        if random.random() < 0.7:
            world.start([label], gives_position=random.random() < 0.7)

    def sign_twice(self):
        """An origin reaches a few members, loses its folder, and must sign before they can tell it."""
        world, random = self.world, self.random
        if not (label := self._any([each for each in self._running() if world.allows(crashers=[each])])):
            return
        backup = world[label].backup() if random.random() < 0.6 else None
        others = [each for each in world.roster if each != label]
        told = random.sample(others, min(len(others), random.choice((1, 1, 2))))
        if untold := [each for each in others if each not in told]:
            world.cut([label, *told] if random.random() < 0.7 else [label], untold)
        for _ in range(random.choice((1, 1, 2, 5))):
            if world[label].is_running:
                world.send(label, gap=random.choice((0.0015, 0.006)))
        world.lose_folder(label, backup)
        world.mend([label], untold or None)
        world.cut([label], told) if told and random.random() < 0.6 else world.hold(others, [label], TRAPS[4])
        world.start([label], gives_position=random.random() < 0.7)
        world.send(label, random.choice((1, 2)), gap=0)
        world.run(random.choice((2.1, 6, 12)))

    def vanish(self):
        """A line crosses only some links. Those that have delivered it lose their folders, or die."""
        world, random = self.world, self.random
        running = self._running()
        if not (origin := self._any(running)):
            return
        for label in running:
            world.hold(
                [label], [each for each in running if each != label and random.random() < 0.6] or [label]
            )
        [line] = world.send(origin, gap=0.1)
        voters = {vote.sender for vote in world.record.votes if vote.at > world.now - 0.1}
        for label in sorted(running, key=lambda each: (each != origin, line not in world.got(each))):
            if (line in world.got(label) or random.random() < 0.3) and world.allows(
                crashers=[*self._doomed, label]
            ):
                if label == origin:
                    world.lose_folder(label)
                elif world[label].is_running and label in voters:
                    world.crash([label])
                    self._doomed.add(label)
        if not world[origin].is_running:
            world.mend()
            world.cut([each for each in running if each in voters and each != origin])
            world.start([origin])
            world.send(origin, gap=2.1)

    def set_clock(self):
        if label := self._any(self.world.honest):
            self.world[label].clock_error = self.random.choice((0, -2, 2, -3600, 3600, 3e8, -1e9))
            self.world.note(f"{label}'s clock is off by {self.world[label].clock_error} s")

    def slow_disk(self):
        if label := self._any(self.world.honest):
            self.world[label].sync_seconds = self.random.choice((0, 0.002, 0.002, 0.03, 0.7))
            self.world.note(f"{label}'s syncs take {self.world[label].sync_seconds} s")

    # Links.

    def cut(self):
        self.world.cut(*self._split())

    def stall(self):
        some, others = self._split()
        if others and self.random.random() < 0.5:
            some, others = others, some
        self.world.hold(some, others, self.random.choice((None, None, *TRAPS)))

    def reset(self):
        self.world.reset(*self._split())

    def throttle(self):
        some, others = self._split()
        for one in others or ():
            self.world.throttle([one], some, Throttle(self.random.choice((500, 5000, 100_000))))

    def mend(self):
        self.world.mend(*(self._split() if self.random.random() < 0.6 else ()))

    # Liars.

    def corrupt(self):
        """Within the model, or else past it, so that the operator must change the group before any peace."""
        world, random = self.world, self.random
        overruns = Fate.overrun in self._troubles and random.random() < 0.5
        allowed = [label for label in world.honest if overruns or world.allows(liars=[label])]
        removed = [label for label in world.members if label not in world.roster and label not in world.liars]
        if len(world.honest) > 1 and (label := self._any(allowed + removed)):
            liar = world.corrupt(label)
            if random.random() < 0.6:
                change_manners(liar, world)
            world.run(0.6 if random.random() < 0.8 else 0)

    def overrun(self):
        self.corrupt()

    def lie(self):
        world = self.world
        if not world.liars or self.random.random() < 0.1:
            self.corrupt()
        self._lie()

    def _lie(self):
        world = self.world
        if liar := self._any([each for each in world.liars.values() if each.links]):
            lie = self._draw(self._lies, self._lies.get)
            world.note(f"{liar.label} lies: {lie.__name__.replace('_', ' ')}")
            lie(liar, world)


# Each step's weight, and the share of the seeds that have it.
TROUBLES = {
    Fate.send: (8, 1),
    Fate.start: (2.5, 1),
    Fate.mend: (1.5, 1),
    Fate.look: (0.7, 1),
    Fate.turn_history_over: (2, 0.4),
    Fate.burst: (1, 0.2),
    Fate.sign_twice: (1.5, 0.2),
    Fate.vanish: (1.5, 0.2),
    Fate.leave_behind: (1, 0.2),
    Fate.pause_reader: (1, 0.15),
    Fate.crash: (3, 0.6),
    Fate.lose_folder: (3, 0.4),
    Fate.set_clock: (1, 0.2),
    Fate.slow_disk: (2, 0.3),
    Fate.cut: (2, 0.4),
    Fate.stall: (3, 0.5),
    Fate.reset: (2, 0.3),
    Fate.throttle: (1, 0.2),
    Fate.lie: (9, 0.6),
    Fate.overrun: (1, 0.15),
    Fate.change: (2, 0.6),
    Fate.close: (1, 0.25),
    Fate.rest: (0.7, 0.2),
}
# Troubles that a run sometimes gets all together, and twice as often.
THEMES = (
    (Fate.lose_folder, Fate.sign_twice, Fate.vanish, Fate.stall),
    (Fate.close, Fate.lie, Fate.lose_folder, Fate.turn_history_over),
    (Fate.overrun, Fate.lie, Fate.leave_behind, Fate.turn_history_over),
    (Fate.lie, Fate.change, Fate.crash, Fate.slow_disk),
    (Fate.turn_history_over, Fate.crash, Fate.throttle, Fate.reset, Fate.cut),
)
LOSSES = {Fate.lose_folder, Fate.sign_twice, Fate.vanish}


def simulate(seed, **options) -> Counter:
    """Returns the states that the run has reached. Raises `Violation` if a promise is broken."""
    return Fate(seed, **options).run()
