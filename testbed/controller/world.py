"""A group of real machines in simulated time, and all that an operator, fate or a liar can do to it.

Members are given by label. Where a method takes several, a string stands for one-letter labels.
"""

from itertools import combinations
from random import Random
from string import ascii_lowercase

from rbfoundry.controller.certificate import DEFAULT_SHARE, Placement
from rbfoundry.controller.config import Limits
from rbfoundry.core.protocol import mask
from testbed.certificates import Operator, unproven
from testbed.controller.designs import DESIGNS
from testbed.controller.judge import judge, judge_at_rest
from testbed.controller.judge.faults import Faults
from testbed.controller.judge.record import MISSED, Record, Terms, Violation
from testbed.controller.liar import Liar
from testbed.controller.member import Member
from testbed.controller.network import Network
from testbed.controller.signing import real_keys
from testbed.controller.tap import Tap
from testbed.controller.timeline import Timeline

REST_SECONDS = 120  # how long a group in peace may take to keep its promises
SOUND_SYNC_SECONDS = 0.01  # a slower disk is a fault


class _Operator(Operator):
    """Names its members' keys by label."""

    roster = ()

    def keys(self, member):
        return real_keys(next(label for label in self.roster if label[0] == member))


class World:
    def __init__(self, seed=0, share=DEFAULT_SHARE, limits=None, transcript=None, shows_frames=False):
        self.random, self.machine_random = Random(seed), Random(f"machines {seed}")
        self.limits = limits or Limits()
        self.timeline = Timeline(transcript)
        self.note = self.timeline.note
        self.record = Record(share, self.limits.timing.overdue, most_waiting=32 * self.limits.window)
        self.tap = Tap(self.timeline, self.record)
        self.latencies = (0.001,)
        self.network = Network(
            self.timeline, self.tap, lambda: self.random.choice(self.latencies), shows_frames
        )
        self.operator = _Operator(seed, share=share)
        self.members, self.liars = {}, {}  # by label; a member that turns liar is in both
        self.labels = {}  # by public key
        self.files = self.design = self.terms = None  # of the newest certificate
        self.bundles = {}  # by certificate
        self.unrecovered = set()  # those that have lost a folder, until all show them as `up`
        self.level = set()  # those that are known to have all of the closed epochs
        self.gives_first_start = True
        self.restores_copies = False  # and not images, which look like the folder that they were made of
        self.restores_files = False  # with a folder
        self._payloads = 0

    @classmethod
    def running(cls, design, **settings):
        """A group of members a, b and so on, that has just settled."""
        world = cls(**settings)
        world.certify(design, ascii_lowercase[: DESIGNS[design].n])
        world.start(world.roster)
        world.run(0.1)
        return world

    def __getitem__(self, label):
        return self.members[label]

    @property
    def now(self):
        return self.timeline.now

    @property
    def roster(self):
        return self.terms.roster

    @property
    def honest(self):
        return [label for label in self.roster if label not in self.liars]

    def _has_a_fault(self):
        members = [self[label] for label in self.honest] if self.terms else []
        return bool(
            self.liars
            or self.network.cuts
            or any(route.held or route.trap or route.throttle for route in self.network.routes.values())
            or any(
                not each.is_running or each.crash_in or each.sync_seconds > SOUND_SYNC_SECONDS
                for each in members
            )
            or any(  # it looks dead until it has been dialled
                self.now < each.program.facts.incarnations[-1].at + self.network.redial_seconds
                for each in members
                if self.record.joined(each.label) > 1
            )
        )

    def run(self, seconds):
        if self._has_a_fault():
            self.record.troubles.append(self.now)
        self.timeline.run(seconds)
        self.record.now = self.now

    def run_until(self, condition, seconds=REST_SECONDS, step=0.01):
        """Returns how long it took."""
        began = self.now
        while not condition():
            if self.now - began >= seconds:
                raise Violation("waiting", f"a condition has not come about in {seconds} seconds")
            self.run(step)
        return self.now - began

    # The operator.

    def certify(
        self, design=None, roster=None, *, close=False, prefixes=None, shuffles=False, source=None, pins=True
    ):
        """Sign the next certificate, and set up its new members. Nobody has been given it yet.

        With `shuffles`, each origin gets a protocol and ranks of its own. Unless the certificate `pins` its
        bundle, each member needs the files.
        """
        self.design = design = DESIGNS[design] if design else self.design
        self.operator.roster = roster = tuple(roster or self.roster)
        names, prefixes = [label[0] for label in roster], prefixes or {}
        origins = [self._plan(origin) for origin in range(design.n)] if shuffles or design.plan else []
        origins = [([names[at] for at in ranks], text) for ranks, text in origins]
        bundle = unproven(source or design.sources[0], design.n, design.faults, origins)
        placements = tuple(
            Placement(mask(lying), mask(down), design.uniform) for lying, down in design.placements
        )
        by_name = {label[0]: allowed for label, allowed in prefixes.items()}
        certificate = self.operator.certify(
            names,
            design.faults,
            bundle if pins else None,
            prefixes=by_name,
            close=close,
            placements=placements,
        )
        self.files, self.bundles[certificate.number] = (self.operator.chain, bundle), bundle
        plans = {
            origin: (plan.protocol, tuple(roster[at] for at in plan.ranks))
            for origin, plan in zip(roster, bundle.plans(certificate), strict=True)
        }
        faults = self.faults_of(design, roster)
        self.terms = Terms(
            certificate.number, self.now, roster, faults, plans, prefixes, certificate.closed_before
        )
        self.record.certificates[certificate.number] = self.terms
        if self.timeline.transcript:
            protocols = ", ".join(f"{protocol.name} {''.join(ranks)}" for protocol, ranks in plans.values())
            self.note(f"certificate {certificate.number}{' closes' * close}: {' '.join(roster)}")
            self.note(f"    {' or '.join(design.faults) or design.placements}; {protocols}; {prefixes or ''}")
        for label in roster:
            if label not in self.members:
                self.members[label] = Member(label, self, self.limits, self.files)
                self.labels[self[label].key.public] = label
                self.tap.labels.append(label)

    def _plan(self, origin):
        design = self.design
        if design.plan:
            return design.plan(origin)
        others = [at for at in range(design.n) if at != origin]
        return (origin, *self.random.sample(others, len(others))), self.random.choice(design.sources)

    @staticmethod
    def faults_of(design, roster):
        if design.placements:
            placements = tuple(
                tuple(frozenset(roster[at] for at in part) for part in placement)
                for placement in design.placements
            )
            return Faults((), placements, design.uniform)
        models = design.models if design.n != 2 else DESIGNS["pair"].models  # a pair runs as crash:1
        return Faults(
            tuple((each.liars, each.crashes) for each in models), (), all(each.uniform for each in models)
        )

    def give_files(self, labels):
        for label in labels:
            self[label].give_files(self.files)

    def change(self, design=None, roster=None, via=None, **terms):
        """Sign a certificate, give it to one member that runs, start the new ones, and let a second pass."""
        self.certify(design, roster, **terms)
        self.give_files(via or [label for label in self.honest if self[label].is_running][:1])
        self.start([label for label in self.honest if not self[label].program.facts.incarnations])
        self.run(1)

    def all_are_up(self):
        """Whether every honest member runs the newest certificate, and shows every other as `up`."""
        honest = self.honest
        if not all(self[label].is_running for label in honest):
            return False
        epochs = {self[label].machine.epoch for label in honest}
        if len(epochs) > 1 or epochs.pop()[0] != self.terms.number:
            return False
        if any(self[label].health().states.get(peer) != "up" for label in honest for peer in honest):
            return False
        self.unrecovered.clear()
        self.level.update(honest)
        return True

    # Programs and fate.

    def start(self, labels, gives_position=True):
        for label in labels:
            facts = self[label].program.facts
            is_new = not (facts.incarnations or facts.converted)
            self[label].start(gives_position, first_start=is_new and self.gives_first_start)

    def convert(self, counts):
        """These members begin with a folder of an earlier release, which has so many of its broadcasts."""
        for label, count in counts.items():
            self[label].convert(count)

    def crash(self, labels):
        for label in labels:
            self[label].crash()

    def stop(self, labels):
        for label in labels:
            self[label].stop()

    def lose_folder(self, label, backup=None):
        self[label].lose_folder(backup)
        self.unrecovered.add(label)
        self.level.discard(label)

    def payload(self, size=0, prefix=b"p"):
        self._payloads += 1
        return (prefix + b"%d" % self._payloads).ljust(size, b".")

    def send(self, label, count=1, size=0, gap=0.02, **options):
        """Returns the payloads. With the usual `gap`, each is a batch of its own."""
        payloads = [self.payload(size) for _ in range(count)]
        for payload in payloads:
            self[label].send(payload, **options)
            if gap:
                self.run(gap)
        return payloads

    def _everyone(self):
        """With the next members to join, so that they do not bridge a cut."""
        return list(dict.fromkeys([*self.members, *"abcdefg"]))

    def _pairs(self, some, others):
        others = self._everyone() if others is None else others
        return [(one, other) for one in some for other in others if one != other]

    def cut(self, some, others=None):
        self.note(f"{' '.join(some)} cut off from {' '.join(others or ['all'])}")
        for pair in self._pairs(some, others):
            self.network.cut(*pair)

    def hold(self, senders, receivers=None, trap=None):
        """Stall these routes now, or from the first message for which `trap` is true."""
        if not trap:
            self.note(f"the links from {' '.join(senders)} to {' '.join(receivers or ['all'])} stall")
        for pair in self._pairs(senders, receivers):
            route = self.network.route(*pair)
            route.trap, route.held = trap, route.held or not trap

    def mend(self, some=None, others=None):
        """End cuts and stalls, both ways."""
        self.note(f"the links of {' '.join(some or ['all'])} with {' '.join(others or ['all'])} are mended")
        for pair in self._pairs(some, others) if some else combinations(self._everyone(), 2):
            self.network.mend(*pair)

    def reset(self, some, others=None):
        self.note(f"the links of {' '.join(some)} with {' '.join(others or ['all'])} are reset")
        self.record.troubles.append(self.now)
        for pair in self._pairs(some, others):
            self.network.reset(*pair)

    def throttle(self, senders, receivers, throttle):
        """The routes share that one `Throttle`."""
        self.note(f"the links from {' '.join(senders)} to {' '.join(receivers or ['all'])} get {throttle}")
        for pair in self._pairs(senders, receivers):
            self.network.route(*pair).throttle = throttle

    def corrupt(self, label):
        """The member turns liar, or its key is stolen."""
        if self[label].is_running:
            self[label].crash(keeps_unsynced=True)
        self.note(f"{label} turns liar")
        self.record.liars.add(label)
        self.unrecovered.discard(label)
        self.liars[label] = Liar(label, self)
        self.network.join(self.liars[label])
        return self.liars[label]

    def allows(self, liars=(), crashers=(), faults=None, roster=None):
        """Whether the newest model allows these faults beside those that there are.

        A closed epoch is believed only from an honest set, so one must be left of those that have it.
        """
        roster = set(roster or self.roster)
        lying, down = {*self.liars, *liars} & roster, {*self.unrecovered, *crashers} & roster
        faults, correct = faults or self.terms.faults, roster - lying - {*crashers}
        witnesses = correct & self.level
        believed = not self.terms.closed_before or witnesses == correct or not faults.allow(witnesses)
        return faults.allow(lying, down) and (believed or not faults.has_liars)

    # Judging.

    def got(self, label, origin=None, kind=None):
        """The payloads that a member's program has been given."""
        events = self.record.programs[label].events
        wanted = (each for each in events if origin in (None, each.origin) and kind in (None, each.kind))
        return [event.payload for event in wanted if event.kind != MISSED]

    def missed(self, label):
        return [
            (each.origin, each.count) for each in self.record.programs[label].events if each.kind == MISSED
        ]

    def shows(self, label, peer):
        return self[label].health().states[peer]

    def every(self, seconds, action):
        action()
        self.timeline.after(seconds, self.every, seconds, action)

    def judge(self):
        self.record.now = self.now
        judge(self.record)

    def rest(self, dead=(), seconds=REST_SECONDS):
        """Repair all but the `dead`, and demand every promise within `seconds`. Returns how long it took."""
        if not self.allows(crashers=dead):
            raise ValueError("the faults are outside the model, so nothing is promised")
        self.note(f"peace{', without ' + ' '.join(dead) if dead else ''}")
        self.crash([label for label in dead if self[label].is_running])
        correct = [label for label in self.honest if label not in dead]
        self._repair(correct)
        return self.settle(correct, seconds)

    def _repair(self, correct):
        self.mend()
        self.network.lift_throttles()
        for label in correct:
            member = self[label]
            member.crash_in, member.program.paused = None, False
            member.sync_seconds = min(member.sync_seconds, SOUND_SYNC_SECONDS)
            if member.is_running:
                member.program.read()
                member.wake()
            else:
                self.start([label])
        lacking = [label for label in correct if self[label].files is not self.files]
        pinned = self.operator.chain.latest.bundle is not None
        self.give_files(lacking[: len(lacking) == len(correct)] if pinned else lacking)

    def settle(self, correct, seconds=REST_SECONDS):
        """The same, with no repair."""
        began, step = self.now, 0.5
        while True:
            self.run(step)
            step = self.limits.timing.heartbeat
            self.record.is_overdue = self.now - began >= seconds / 4
            if not (violation := self._unrest(correct)):
                break
            if self.now - began >= seconds:
                self.judge()
                raise violation
        self.judge()
        self.record.rests.append(self.now)
        if len(correct) == len(self.honest) and all(
            self.record.last_health(each).states[peer] == "up" for each in correct for peer in correct
        ):
            self.unrecovered -= set(correct)
            self.record.reunions.append(self.now)
        self.level.update(correct)
        self.note("every promise holds")
        return self.now - began

    def _unrest(self, correct):
        for label in correct:
            member = self[label]
            if not member.is_running or member.machine.epoch[0] != self.terms.number:
                return Violation("change", f"{label} does not run certificate {self.terms.number}")
            member.health()
        try:
            judge_at_rest(self.record, correct)
        except Violation as violation:
            return violation
        return None
