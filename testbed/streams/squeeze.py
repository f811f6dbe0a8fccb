"""Seeded runs in which histories run out: slow links, small disks, and liars that flood and withhold.

The plain runs seldom send several shares while a member lags.
"""

from dataclasses import replace
from unittest.mock import patch

from rbfoundry.controller.config import Limits
from rbfoundry.controller.streams import listing
from testbed.streams import lies
from testbed.streams.cases.stage import shrink_disk
from testbed.streams.fate import SMALL_SHARE, Fate
from testbed.streams.judge.record import need
from testbed.streams.upheaval import SMALL_GROUPS

FILE = SMALL_SHARE // 5
HEARSAY = 24  # so that a few floods overflow it
WITHHOLDING = lies.unmarked, lies.unstable, lies.forgetful, lies.hoarding, lies.unfinished


class Squeeze(Fate):
    groups = SMALL_GROUPS
    episodes = 1, 2

    def __init__(self, seed, group=None, **options):
        super().__init__(seed, group, **options)
        world, self._history = self.world, self.random.choice(("roomy", "short", "small disks"))
        world.record.share = world.operator._share = SMALL_SHARE
        world.record.is_roomy = self._history == "roomy"
        world.limits = replace(
            world.limits, history_bytes=1 if self._history == "short" else Limits().history_bytes
        )

    def run(self):
        with patch.object(listing, "MOST_HEARSAY", HEARSAY):
            return super().run()

    def _found_the_group(self):
        super()._found_the_group()
        for label in self.world.correct() if self._history == "small disks" else ():
            if self.random.random() < 0.7:
                shrink_disk(self.world, label, self.random.choice((0, 2, 5)) * SMALL_SHARE)

    def _episode(self):
        self.random.choice((self._outrun, self._absence, self._absence, self._storm))()

    def _send_shares(self, origin, meanwhile):
        for _ in range(self.random.choice((8, 16, 24))):
            if self.world[origin].is_running:
                self.world.send(
                    origin, FILE, urgent=self.random.random() < 0.1, wait=self.random.choice((0, 0.1))
                )
            if self.random.random() < 0.15:
                meanwhile()

    def _outrun(self):
        """One member's links are slow, and are reset. Without liars, it must miss nothing."""
        world, random = self.world, self.random
        world.rest()
        if len(world.correct()) < 2:
            return
        origin, slow = random.sample(world.correct(), 2)
        world.send(origin, wait=1)
        before = len(world.missed(slow))
        world.slow_down(world.roster, [slow], 2 * world.limits.progress_bytes)

        def reset():
            world.disturb()
            world.network.reset(lambda pipe: (pipe.sender.label, pipe.receiver.label) == (origin, slow))
            world.run(random.choice((0, 1.5)))

        self._send_shares(origin, reset)
        world.run(5)
        self.counts["slow members"] += 1
        is_promised = not world.record.newest.faults.has_liars and not world.design.network
        text = f"{slow} misses broadcasts, though it was connected and made progress"
        need(not is_promised or len(world.missed(slow)) == before, "missed", text)

    def _absence(self):
        """A member comes back to peers that are late or slow, and to liars that deny or hoard."""
        world, random, faults = self.world, self.random, self.faults
        if len(world.correct()) < 2:
            return
        origin, absent = random.sample(world.correct(), 2)
        world.crash([absent])
        self._withhold()
        self._send_shares(origin, self._flood)
        world.run(random.choice((0.5, 4)))
        self._withhold()
        for hindrance in faults.slow_down, faults.cut_a_link, faults.starve:
            if random.random() < 0.4:
                hindrance()
        if not (world[absent].run and world[absent].run.exited):
            world.start([absent])
        world.run(random.choice((0.5, 4, 12)))
        self.counts["absences"] += 1

    def _withhold(self):
        if self.world.liars:
            lies.change_mood(self.world.liars[0], self.random.sample((lies.true, *WITHHOLDING), 2))

    def _flood(self):
        for liar in self.world.liars:
            lies.flood(liar)
        self.faults.lie()
