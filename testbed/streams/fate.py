"""One seeded run: a group, and a few episodes of faults and changes, each of which ends in a judged rest."""

from collections import Counter
from dataclasses import replace
from functools import partial
from random import Random
from string import ascii_lowercase

from rbfoundry.controller.certificates.certificate import DEFAULT_SHARE
from rbfoundry.controller.config import Limits
from testbed.streams.changes import Changes
from testbed.streams.designs import WEIGHTS, design
from testbed.streams.faults import Faults
from testbed.streams.idling import idle
from testbed.streams.judge.record import need, show
from testbed.streams.world import World

ALARM_SECONDS = 1  # for an alarm in a group at rest. It is below a heartbeat, so no repeat can have helped.
SMALL_SHARE = 32 << 10
PAUSES = (0, 0, 0.001, 0.002, 0.005, 0.02, 0.1, 0.4, 0.4, 3.2)
RECOVERY_PAUSES = (0.02, *[0.001] * 8, 0.01, 0.03, 0.1, 0.1, 0.1, 0.5, 1, 2)


class Fate:
    groups = WEIGHTS
    episodes = 1, 1, 2, 3  # of which a run draws one number
    absence = 0.2  # the chance that a member stays down at a rest, if the model lets it

    def __init__(self, seed, group=None, commands=None, **options):
        self.random = random = Random(f"fate {seed}")
        self.group = group or random.choices(list(self.groups), list(self.groups.values()))[0]
        share, limits = random.choice((SMALL_SHARE, SMALL_SHARE, DEFAULT_SHARE)), Limits()
        if share == SMALL_SHARE and random.random() < 0.6:
            limits = replace(limits, history_bytes=1)
        limits = replace(limits, slots=random.choice((2, 4, limits.slots)))
        self.world = world = World(seed, share, limits, **options)
        world.gives_first_start, world.shuffles_plans = random.random() < 0.6, random.random() < 0.5
        world.pins_bundles = random.random() < 0.85
        world.network.latencies = random.choice(((0.001,), (0.001,), (0.001, 0.002, 0.02)))
        world.record.has_even_delays = len(world.network.latencies) == 1
        self.counts = Counter()
        self.faults, self.changes = Faults(world, random, self.counts), Changes(world, random, self.counts)
        self.faults.commands = commands or self.faults.commands
        world.on_install = self.faults.equip
        usual = self.faults.actions() | self.changes.actions()
        self._weights = {action: weight * random.choice((0, 1, 1, 3)) for action, weight in usual.items()}
        self._weights[self.faults.broadcast] = random.choice((6, 12, 20))

    def run(self):
        world, random = self.world, self.random
        self._found_the_group()
        for _ in range(random.choice(self.episodes) if len(world.roster) < 9 else 1):
            self._episode()
            self._rest()
        self._last_stand()
        return self._tally()

    def _found_the_group(self):
        world, random = self.world, self.random
        world.certify(ascii_lowercase[: design(self.group).n], self.group)
        for _ in range(random.choice((0, 2, 2))):
            self.faults.corrupt()
        if random.random() < 0.7:
            world.rest()
        else:
            world.start(label for label in world.correct() if random.random() < 0.8)

    # Episodes.

    def _episode(self):
        episodes = self._storm, self._scenes, self._relapses, self._burst, self._disaster
        self.random.choices(episodes, (10, 10, 6, 2, 1))[0]()

    def _act(self):
        self.random.choices(list(self._weights), list(self._weights.values()))[0]()
        self.world.run(self.random.choice(PAUSES))
        self.world.note_recoveries()

    def _storm(self):
        for _ in range(self.random.choice((6, 12, 25))):
            self._act()

    def _scenes(self):
        """Long cuts. In each, one member and a side of about a quorum see it lose its past, and send."""
        world, random, faults = self.world, self.random, self.faults
        faults.hero = random.choice(world.correct())
        moves = [*faults.blows(), self.changes.change, self.changes.change]
        faults.copy_folder()
        for _ in range(random.choice((2, 3, 4))):
            world.mend()
            if random.random() < 0.8:
                faults.isolate()
            for move in random.sample(moves, random.choice((1, 2, 3))):
                move()
            for _ in range(random.choice((1, 2, 3))):
                faults.broadcast()
                faults.lie()
                world.run(random.choice((0.003, 0.1, 0.5, 0.5, 3.2)))
                world.note_recoveries()
        faults.hero = None

    def _relapses(self):
        """Members lose their folders in turn, and the next blow falls as soon as one is `up`."""
        world, random, faults = self.world, self.random, self.faults
        for _ in range(random.choice((2, 3, 4))):
            faults.hero = random.choice(world.correct())
            faults.copy_folder()
            if random.random() < 0.6:
                random.choice(
                    (faults.isolate, faults.isolate, faults.starve, faults.silence, faults.slow_down)
                )()
            for _ in range(random.choice((1, 2, 3))):
                faults.broadcast()
                faults.lie()
                world.run(random.choice((0.003, 0.1, 0.5)))
            random.choice((faults.empty, faults.empty, faults.restore))()
            faults.hero = None
            if random.random() < 0.5:
                world.mend()
                if random.random() < 0.6:
                    random.choice((faults.isolate, faults.starve, faults.silence, faults.cut_a_link))()
            for pause in RECOVERY_PAUSES:
                if not (before := len(world.unrecovered)):
                    break
                world.run(pause)
                world.note_recoveries()
                if len(world.unrecovered) < before:
                    self.counts["faults that ended before a rest"] += 1
                    self._strike()
                    break

    def _strike(self):
        """What still rests on a lost folder's word may be finished first."""
        world, random, faults = self.world, self.random, self.faults
        if random.random() < 0.4:
            world.mend()
            faults.isolate()
            faults.lie()
            world.run(random.choice((0.03, 0.3, 3.2)))
        blows = (
            faults.kill,
            faults.kill_holders,
            faults.kill_holders,
            faults.corrupt,
            faults.restart,
            faults.empty,
        )
        random.choice(blows)()

    def _burst(self):
        """More than a share at once, with no fault. Without liars, some links are slow besides."""
        world, random = self.world, self.random
        world.rest()
        if world.record.share == SMALL_SHARE:
            origin = random.choice(world.correct())
            if not world.record.newest.faults.has_liars:
                slow = random.choice((world.roster, world.roster[-1:]))
                world.slow_down(world.roster, slow, 2 * world.limits.progress_bytes)
            for _ in range(random.choice((8, 16))):
                world.send(
                    origin, SMALL_SHARE // 5, urgent=random.random() < 0.1, wait=random.choice((0, 0.01))
                )
            world.run(2)
            self.counts["bursts"] += 1

    def _disaster(self):
        world = self.world
        world.rest()
        for _ in range(3):
            self.faults.broadcast()
            world.run(self.random.choice(PAUSES[:5]))
        self.changes.force_a_stuck_epoch(self.faults.broadcast)

    # Rests.

    def _spare(self, chance):
        """Members that the model lets stay down."""
        world, away = self.world, []
        for label in self.random.sample(world.correct(), len(world.correct()))[1:]:
            if self.random.random() < chance and world.allows(down=[*away, label]):
                away.append(label)
        return away

    def _rest(self):
        world, random = self.world, self.random
        for label in list(world.twins):
            world.end_twin(label, keeps_it=random.random() < 0.5)
        away = self._spare(self.absence)
        members = [label for label in world.correct() if label not in away]
        busy = [random.choice(members)] if random.random() < 0.25 else []
        world.rest(
            away,
            busy=busy,
            meanwhile=partial(self.faults.lie, at_rest=True) if random.random() < 0.3 else None,
        )
        if random.random() < 0.5:
            self.changes.attest_beside_liars()
        if random.random() < 0.3:
            self.changes.write_off()
        if random.random() < 0.4:
            self._raise_an_alarm()

    def _raise_an_alarm(self):
        """At rest, the protocol alone brings an origin's second alarm to every member that is up."""
        world = self.world
        members = [label for label in world.correct() if world[label].is_running]
        origin = self.random.choice(members)
        away = set(world.correct()) - set(members)
        if world.allows(down=away):
            first = world.send(origin, urgent=True)
            world.rest(sorted(away))
            events = (event for label in members for event in world[label].folder.log)
            if any(event.at > first.at and event.payload != first.payload for event in events):
                world.rest(sorted(away))  # A rest awaits only what some member had when it began.
            alarm = world.send(origin, urgent=True, wait=ALARM_SECONDS)
            uncovered = world.record.newest.faults.uncovered(members)
            if origin in uncovered or ((world.network.lacking or world.network.cuts) and world.liars):
                return  # A lying relay may cut a connection at any time.
            if any(world[label].limits.inline_bytes < world[origin].limits.inline_bytes for label in members):
                world.run(ALARM_SECONDS)  # The origin pushes no body, and that member passes none on.
            for label in sorted(set(members) - uncovered):
                state = world[label].health().states[label[0]]
                is_a_fault = label in world.unrecovered and state == "recovering"
                text = f"{label} lacks {show(alarm.payload)} after {ALARM_SECONDS} s"
                need(label[0] in world.who_has(alarm.payload) or is_a_fault, "alarms", text)

    def _last_stand(self):
        """As many die as may. One member restarts, and its alarm must still reach the others."""
        world = self.world
        world.kill(self._spare(0.8))
        origin = self.random.choice(world.correct())
        world.restart([origin])
        world.send(origin, urgent=self.random.random() < 0.5)
        world.rest()
        world.judge_folders()
        if self.random.random() < 0.25:
            idle(world)

    def _tally(self):
        record, counts = self.world.record, self.counts
        counts.update(run.start + " starts" for run in record.runs)
        counts.update(event.kind for run in record.runs for event in run.folder.log if event.run is run)
        counts.update(f"excused by {excuse.name}" for excuse in record.excuses)
        counts["attests"] += sum(len(run.attested) for run in record.runs)
        for call in record.calls.values():
            counts["confirmed"] += call.confirmed_at <= self.world.now
            counts["unconfirmed"] += call.unconfirmed_at <= self.world.now
        counts.update(
            lies=len(record.lies), frames=self.world.network.frames, relayed=self.world.network.relayed
        )
        return +counts


def simulate(seed, **options):
    """Raises `Violation`, or returns counts of what has happened."""
    return Fate(seed, **options).run()
