"""The faults that a seeded run draws from. None takes an open epoch beyond its model."""

from collections import defaultdict
from dataclasses import replace
from itertools import permutations

from rbfoundry.controller.streams import wire
from testbed.streams.tap import is_data, is_offer, is_vote


class Faults:
    def __init__(self, world, random, counts):
        self.world, self.random, self.counts = world, random, counts
        self.hero = None  # the member that most faults strike
        self.commands = 0.1  # the share of broadcasts that have an expiry
        self._backups = defaultdict(list)

    def actions(self):
        """With their usual weights."""
        return {
            **{self.restart: 2, self.stop: 1, self.start: 2, self.cut_power: 1.5, self.blackout: 0.3},
            **{
                self.kill: 0.4,
                self.kill_holders: 0.3,
                self.silence: 0.7,
                self.copy_folder: 2,
                self.empty: 1,
                self.restore: 1.5,
                self.twin: 0.6,
            },
            **{self.isolate: 1.5, self.cut_a_link: 0.7, self.stall: 0.7, self.slow_down: 0.7},
            **{self.starve: 1.5, self.reset: 0.7, self.world.mend: 1.5, self.set_clock: 0.7},
            **{self.slow_disk: 0.4, self.pause_reader: 0.5, self.corrupt: 0.7, self.lie: 6, self.flood: 0.7},
        }

    def blows(self):
        """Those that make a scene."""
        losses = self.empty, self.restore, self.restore, self.twin
        return [*losses, self.restart, self.copy_folder, self.starve, self.kill, self.corrupt, self.flood]

    def equip(self, label):
        """Gives a new device its readers, its disk, and limits that need not be its peers'."""
        for name in (None, "default", "archive"):
            if self.random.random() < 0.3:
                self.world.add_reader(label, name)
        device = self.world[label]
        device.sync_seconds = self.random.choice((0, 0, 0.001))
        tight = {"slots": 3, "window": 4, "payload_bytes": 16 << 10, "piece_bytes": 2000, "inline_bytes": 1}
        chosen = {name: value for name, value in tight.items() if self.random.random() < 0.2}
        device.limits = replace(device.limits, **chosen)

    def _any(self):
        """A correct member that has not exited. One that has lost its past is struck more often."""
        world = self.world
        labels = [
            each for each in world.correct(world.devices) if not (world[each].run and world[each].run.exited)
        ]
        likely = [label for label in labels if label in world.unrecovered] * 2
        return self.random.choice(labels + likely + [self.hero] * 3 * len(labels) * (self.hero in labels))

    def _running(self):
        label = self._any()
        return self.world[label] if self.world[label].is_running else None

    def _some(self):
        labels = list(self.world.devices)
        return self.random.sample(labels, self.random.randint(1, len(labels)))

    # Programs.

    def broadcast(self):
        world, random = self.world, self.random
        label = self._any()
        device = world.twins[label] if label in world.twins and random.random() < 0.5 else world[label]
        for _ in range(random.choice((1, 1, 2, 3)) * device.is_running):
            size = random.choice((0, 0, 0, 600, 3000, 7000))
            lifetime = random.choice((0.5, 600)) if random.random() < self.commands else None
            urgent, confirm = random.random() < 0.3, random.random() < 0.5
            if device.is_running:
                world.send(device, size, urgent=urgent, lifetime=lifetime, confirm=confirm)
                world.run(random.choice((0, 0, 0.006)))

    def flood(self):
        """Enough to push earlier broadcasts out of a small share."""
        world = self.world
        if (device := self._running()) and world.record.share < 1 << 20:
            urgent = self.random.random() < 0.2
            for _ in range(self.random.choice((4, 7))):
                if device.is_running:
                    world.send(device, world.record.share // 4, urgent=urgent, wait=0.02)

    def pause_reader(self):
        for reader in self.world[self._any()].readers:
            reader.paused = not reader.paused

    # Processes.

    def stop(self):
        if device := self._running():
            self.world.disturb()
            if self.random.random() < 0.3:
                device.stop()
            else:
                device.crash(keeps_unsynced=self.random.random() < 0.5, drains=self.random.random() < 0.5)
        return device

    def restart(self):
        if (device := self.stop()) and not device.run.exited:
            self.world.start([device.label])

    def start(self):
        world = self.world
        down = [world[label] for label in world.correct(world.devices) if not world[label].is_running]
        world.start(device.label for device in down if not (device.run and device.run.exited))

    def cut_power(self):
        """In the middle of one of its next commits."""
        if device := self._running():
            self.world.disturb()
            device.crash_in = self.random.choice((1, 1, 2, 3, 5))
            self.counts["power cuts"] += 1

    def blackout(self):
        self.world.crash(self.world.correct(self.world.devices))
        self.start()

    def kill(self):
        world, label = self.world, self._any()
        if world.allows(down=[label]) and world.correct() != [label]:
            world.kill([label])

    def kill_holders(self):
        """As many as may die of those that have a recent broadcast. It is one that few have."""
        world = self.world
        calls = [call for call in list(world.record.calls.values())[-4:] if call.id]
        for call in sorted(calls, key=lambda call: len(world.who_has(call.payload)) or 99)[:1]:
            holders = [label for label in world.correct() if call.payload[:24] in world[label].saved_bytes()]
            for label in self.random.sample(holders, len(holders)):
                if world.allows(down=[label]) and world.correct() != [label]:
                    world.kill([label])

    def set_clock(self):
        device = self.world[self._any()]
        device.clock_error = self.random.choice((0, -2, 5, -86_400, 86_400, -1e9))
        device.clock_rate = self.random.choice((1, 1, 0.7, 2))
        self.world.note(f"{device}'s clock is off by {device.clock_error} s")

    def slow_disk(self):
        self.world.disturb()
        self.world[self._any()].sync_seconds = self.random.choice((0.002, 0.05, 2))

    # Folders.

    def copy_folder(self):
        label = self._any()
        if self.world[label].run:
            self._backups[label].append(self.world[label].backup())

    def _may_forget(self, label, since):
        world = self.world
        is_member = label in world.roster or label not in world.record.newest.gone
        return is_member and world[label].run and world.allows(forgetful=[label], since=since)

    def empty(self):
        world, label = self.world, self._any()
        files = world.files if label in world.roster and self.random.random() < 0.7 else world[label].files
        if self._may_forget(label, files.closed):
            world[label].files = files
            world.restore(label)

    def restore(self):
        world, random, label = self.world, self.random, self._any()
        if self._backups[label]:
            backup, old_files = random.choice(self._backups[label]), random.random() < 0.5
            files = backup.files if old_files else world[label].files
            if self._may_forget(label, max(backup.closed, files.closed)):
                world.restore(label, backup, is_copy=random.random() < 0.3, old_files=old_files)

    def twin(self):
        world, random, label = self.world, self.random, self._any()
        backup = random.choice([None, world[label].backup(), *self._backups[label]])
        since = max(backup.closed if backup else 1, world[label].files.closed)
        if label not in world.twins and self._may_forget(label, since):
            twin = world.start_twin(label, backup, is_copy=random.random() < 0.3)
            world.network.copies_compete = random.random() < 0.3
            side = self._some()
            world.cut([label], side)
            if random.random() < 0.7:
                world.cut([twin], [other for other in world.devices if other not in side])
            self.counts["second copies"] += 1

    # Links.

    def isolate(self):
        """A side that is often just a quorum, or just not one. Byzantine members mostly reach both sides."""
        world, random, first = self.world, self.random, self._any()
        bridges = [liar.label for liar in world.liars if random.random() < 0.8]
        others = [label for label in world.devices if label != first and label not in bridges]
        quorum = len(world.roster) - world.record.newest.faults.most - len(bridges)
        size = random.choice((quorum - 1, quorum - 1, quorum - 2, 1, random.randint(0, len(others))))
        side = [first, *random.sample(others, max(0, min(size, len(others))))]
        world.cut(side, [label for label in others if label not in side])

    def cut_a_link(self):
        self.world.cut([self._any()], [self._any()])

    def stall(self):
        self.world.stall(*self.random.sample(([self._any()], self._some()), 2))

    def slow_down(self):
        self.world.disturb()
        ends = self.random.sample(([self._any()], self._some()), 2)
        self.world.slow_down(*ends, self.random.choice((8_000, 30_000, 200_000)))

    def starve(self):
        """Some members get statuses, but no votes, no offers, or neither."""
        names, kind = {label[0] for label in self._some()}, self.random.choice((is_vote, is_offer, is_data))
        self.world.note(f"{' '.join(sorted(names))} lose each message that {kind.__name__.replace('_', ' ')}")
        models, starved = [terms.faults for terms in self.world.record.certificates.values()], set()

        def is_lost(sender, receiver, message):
            """Under uniform crash faults a first status has the votes, and cannot end without them."""
            if receiver in names and kind(message):
                if is_vote(message) and any(each.uniform and not each.has_liars for each in models):
                    starved.add((sender, receiver))
                return True
            return type(message) is wire.Complete and (sender, receiver) in starved

        self.world.drop(is_lost)

    def silence(self):
        """Some links carry nothing in one direction, though their ends do not notice."""
        names = sorted({label[0] for label in self.world.roster})
        silent = [
            sender + receiver for sender, receiver in permutations(names, 2) if self.random.random() < 0.3
        ]
        self.world.note(f"these directions fall silent: {' '.join(silent)}")
        self.world.drop(lambda sender, receiver, _: sender + receiver in silent)

    def reset(self):
        self.world.disturb()
        label = self._any()
        self.world.note(f"the connections of {label} are reset")
        self.world.network.reset(lambda pipe: pipe.sender.label == label)

    # Byzantine members.

    def corrupt(self):
        """A correct member turns, or the key of one that has left is stolen."""
        world = self.world
        label = self.random.choice([*world.devices, *world.record.retired, *world.record.retired])
        is_last = world.correct() == [label]
        if not world[label].is_lying and not is_last and world.allows(liars=[label]):
            self.counts["retired liars" if label in world.record.retired else "liars"] += 1
            world.corrupt(label)

    def lie(self, at_rest=False):
        if self.world.liars:
            self.random.choice(self.world.liars).move()
            if at_rest and self.world.network.drop:
                self.world.drop(None)
