"""Holds what the members' programs saw against the promises. Looks only at what a user can see.

A member is *correct* unless it lies, has crashed for good or has been removed. One that loses its disk has
crashed and come back: what it did before binds nobody, unless the model is uniform. Then it is correct again.
"""

import itertools
from collections import Counter

from rbfoundry.controller.events import Delivery, Missed
from rbfoundry.controller.machine.log import ENTRY_OVERHEAD
from rbfoundry.controller.machine.wire import StreamName


class Violation(AssertionError):
    def __init__(self, promise, detail):
        super().__init__(promise, detail)
        self.promise = promise

    def __str__(self):
        return ": ".join(self.args)


def in_flight(node):
    return node.submitted.keys() - node.confirmed.keys()


def settings_of(events):
    """The manual's sample program: of all that it is handed, each origin's highest version of a name wins."""
    settings = {}
    for event in events:
        name, _, value = event.payload.partition(b"=")
        if event.version > settings.get((event.origin, name), ("", b""))[0]:
            settings[event.origin, name] = event.version, value
    return {key: value for key, (_, value) in settings.items()}


class Program:
    """One member's program, over all of the member's lives."""

    def __init__(self):
        self.read = 0  # of the member's events
        self.position = 0  # the last, unless it has started without one since
        self.unbroken = True  # it has been there from the first, and has always passed its position
        self.events = []  # the same, without Missed
        self.first = {}  # by id: the first event, and when it came
        self.missed = Counter()  # by origin, or None
        self.binding = slice(0, None)  # the part of `events` that the other members must get too
        self.lost = 0  # how many of `events` came from disks that are gone, and that no health can know of
        self.old_news = set()  # ids that were confirmed before the member was added


class Judge:
    def __init__(self, world, models, liars):
        self.world, self.liars = world, set(liars)
        self.f, self.uniform = max(model.f for model in models), all(model.uniform for model in models)
        self.gone = set()  # crashed for good, or removed
        self.forgetful = set()  # have lost a disk
        self.interrupted = set()  # have lost one with broadcasts in flight, or got one back that had some
        self.misdated = set()  # have had a wrong clock
        self.undated = set()  # ids that were in flight at a restart of one that is forgetful and misdated
        self.excused = set()  # ids whose origin failed too early
        self.programs = {}
        self._payloads = {}  # by id: origin and payload

    @property
    def honest(self):
        return [node for node in self.world.nodes if node.name not in self.liars]

    @property
    def correct(self):
        return [node for node in self.honest if node.name not in self.gone]

    def program(self, node):
        return self.programs.get(node.name) or self.programs.setdefault(node.name, Program())

    # What the run tells the judge.

    def on_added(self, node):
        self.program(node).unbroken = False
        self.program(node).old_news = {key for each in self.honest for key in each.confirmed}

    def on_disk_lost(self, node, harmless, revived=frozenset()):
        """`harmless` says that all correct members had everything. Its next disk has `revived` in flight."""
        self.watch()
        self.forgetful.add(node.name)
        self.program(node).lost = len(self.program(node).events)
        if revived or in_flight(node) or not (harmless or self._confirmed_lasts):
            self.interrupted.add(node.name)
        self._excuse(node, harmless)
        if not (harmless or self.uniform):
            self.program(node).binding = slice(len(self.program(node).events), None)

    def on_gone(self, node, harmless=False):
        self.watch()
        self.gone.add(node.name)
        self._excuse(node, harmless)
        program = self.program(node)
        stop = len(program.events) if harmless or self.uniform else 0
        program.binding = slice(program.binding.start, stop)

    def on_replaced(self, node):
        self.gone.remove(node.name)
        self.program(node).binding = slice(self.program(node).binding.start, None)
        self.on_disk_lost(node, harmless=False)

    def _excuse(self, node, harmless):
        kept = node.confirmed.keys() if harmless or self._confirmed_lasts else set()
        self.excused |= node.submitted.keys() - kept

    @property
    def _confirmed_lasts(self):
        """A confirmed broadcast is on n - f disks, which outlasts its origin only if that is more than f."""
        return all(len(group.names) > 2 * self.f for _, group, _ in self.world.epochs)

    def on_sent_while_faulty(self, node, key):
        """It has lost its disk, and may not have heard yet from the peer that has its last broadcast."""
        self.interrupted.add(node.name)
        if node.name in self.misdated:
            self.undated.add(key)

    def on_start(self, node, revived=frozenset()):
        if node.clock_offset:
            self.misdated.add(node.name)
        if node.name in self.forgetful & self.misdated:
            self.undated |= in_flight(node) | revived
        if node.position is None:
            self.watch()
            self.program(node).position, self.program(node).unbroken = 0, False

    # What must hold at every moment.

    def watch(self):
        for node in self.honest:
            program = self.program(node)
            for index in range(program.read, len(node.events)):
                self._on_event(node, program, node.events[index], node.event_times[index])
            program.read = len(node.events)

    def _on_event(self, node, program, event, when):
        if event.position <= program.position:
            raise Violation(
                "each position once", f"{node.name} got {event.position} after {program.position}"
            )
        program.position = event.position
        if isinstance(event, Missed):
            program.missed[event.origin] += event.count
            return
        what = f"{node.name} got {type(event).__name__} {_short(event)}"
        if self._payloads.setdefault(event.id, (event.origin, event.payload)) != (
            event.origin,
            event.payload,
        ):
            raise Violation("one id, one payload", what)
        fresh = isinstance(event, Delivery)
        if fresh and event.id in program.first:
            raise Violation("no duplicate", what)
        if event.origin not in self.liars:
            origin = self.world.parties.get(event.origin)
            if origin is None or origin.submitted.get(event.id, (None,))[0] != event.payload:
                raise Violation("no forgery", what)
            if fresh and event.id in program.old_news:
                raise Violation("no old command as fresh", what)
            if fresh and event.late and event.origin not in self.interrupted and not program.missed:
                raise Violation("in order", f"{what} as late")
            certain = program.unbroken and not program.missed and event.origin not in self.forgetful
            if certain and not fresh and event.id not in program.first:
                raise Violation("no needless replay", what)
        program.events.append(event)
        program.first.setdefault(event.id, (event, when))

    def check_blame(self):
        """Nothing that a liar does may make one correct member accuse another, or its own disk."""
        for node in self.honest:
            for alarm in node.alarms:
                if " is a liar" in alarm and alarm.split()[0] not in self.liars:
                    raise Violation("honest health", f"{node.name}: {alarm}")
                if "disk is older" in alarm and node.name not in self.forgetful:
                    raise Violation("honest health", f"{node.name}: {alarm}")

    def check_streams(self, used):
        """Among liars, only a lost disk may cost an origin one of its few streams."""
        for name in map(StreamName.read, used):
            if name.generation and name.origin not in self.liars | self.forgetful:
                raise Violation("a share of the streams", f"{name.origin} has had to open {name}")

    def check_removed(self):
        """Long after the last change of epoch."""
        for name in self.world.parties.keys() - set(self.world.epochs[-1][1].names):
            if any(self.world.connected(node.name, name) for node in self.correct):
                raise Violation("old keys are void", f"{name} was removed, and is still connected")

    # What must hold in the end. These return the violation, since it may only be too early.

    def outstanding(self):
        self.watch()
        return self._undelivered() or self._unconfirmed() or self._other_settings()

    def _owed(self):
        """By id: the origin, the promise, and what binds the group to it."""
        owed = {}
        for node in self.honest:
            program = self.program(node)
            for event in program.events[program.binding]:
                owed[event.id] = event.origin, "same sets", f"{node.name} got {_short(event)}"
        for node in self.honest:
            after_its_end = node.confirmed if self._confirmed_lasts else ()
            for key in after_its_end if node.name in self.gone else node.accepted:
                if key not in self.excused and key in node.submitted:
                    why = f"{node.name} accepted {node.submitted[key][0][:16]}"
                    owed[key] = node.name, "accepted everywhere", why
        return owed

    def _undelivered(self):
        owed = self._owed()
        for node in self.correct:
            program = self.program(node)
            allowed = program.missed.copy()
            for key in [key for key in owed if key not in program.first]:
                origin, promise, why = owed[key]
                told = origin if allowed[origin] else None
                if not allowed[told]:
                    return Violation(promise, f"{why}, and {node.name} lacks it")
                if self._within_share(origin):
                    return Violation("a share of the history", f"{why}, and {node.name} missed it")
                allowed[told] -= 1
        return None

    def _within_share(self, origin):
        """Each epoch and each restart of an origin may put a broadcast in the history once more."""
        if origin in self.liars:
            return False
        node = self.world[origin]
        cost = sum(len(payload) + ENTRY_OVERHEAD for payload, _ in node.submitted.values())
        share = min(each.limits.history_bytes for each in self.honest) / len(self.world.parties)
        return cost * (len(self.world.epochs) + node.lives - 1) <= share * 0.8

    def _unconfirmed(self):
        for node in self.correct:
            if count := node.machine.health().unconfirmed:
                return Violation("confirmed", f"{node.name} still waits for {count}")
            waiting = node.accepted.keys() - node.confirmed.keys()
            if node.lives == 1 and waiting:
                return Violation("confirmed", f"{node.name} was never told of {len(waiting)}")
        return None

    def _other_settings(self):
        """What a member did before it crashed may have reached its own program alone."""
        bound = {
            (event.id, event.version)
            for program in self.programs.values()
            for event in program.events[program.binding]
        }
        results = {
            node.name: settings_of(event for event in program.events if (event.id, event.version) in bound)
            for node in self.correct
            if not (program := self.program(node)).missed
        }
        for name, settings in results.items():
            if settings != results[first := next(iter(results))]:
                return Violation("same settings", f"{name} and {first} differ")
        return None

    def check_order(self):
        """A correct origin's broadcasts come in the order of their lane, and their versions rise."""
        for node in self.correct:
            program, versions = self.program(node), {}
            for event in program.events:
                versions[event.id] = max(versions.get(event.id, ""), event.version)
            for origin, urgent in itertools.product(self.honest, (False, True)):
                binding = versions.keys() & origin.accepted.keys() - self.excused
                sent = [
                    key for key, (_, lane) in origin.submitted.items() if lane == urgent and key in binding
                ]
                dated = [key for key in sent if key not in self.undated]
                if dated != sorted(dated, key=versions.get):
                    raise Violation("in order", f"the versions of {origin.name} fall at {node.name}")
                if origin.name in self.interrupted:  # the manual then promises only that these are marked
                    sent = [key for key in dated if _looks_current(program.first[key][0])]
                if not program.missed and sent != [key for key in program.first if key in sent]:
                    raise Violation("in order", f"{node.name} got those of {origin.name} in another")

    # Health.

    def unhealthy(self):
        """With every link up, health counts the faulty members and nobody else."""
        names = self.world.epochs[-1][1].names
        dead, lying = len(self.gone.intersection(names)), len(self.liars.intersection(names))
        for node in self.correct:
            health = node.machine.health()
            down = [each.name for each in self.correct if health.members.get(each.name) != "up"]
            if down or not self.f - dead - lying <= health.faults_left <= self.f - dead:
                return Violation("honest health", f"{node.name}: {health.faults_left} left, {health.members}")
            if warnings := [text for text in health.warnings if "missed" not in text]:
                return Violation("honest health", f"{node.name} warns: {warnings}")
        return None

    def check_warnings(self, since):
        """After a long outage: whatever has been wrong from `since` on shows in some member's health."""
        self.watch()
        running = [node for node in self.correct if node.up and node.reading]
        health = {node.name: node.machine.health() for node in running}
        for node in running:
            own = health[node.name]
            overdue = [
                key for key, when in node.accepted.items() if when <= since and key not in node.confirmed
            ]
            if overdue and node.lives == 1 and not own.warnings:
                raise Violation("health warns", f"{node.name} is silent about an unconfirmed broadcast")
            program = self.program(node)
            if program.missed and node.lives == 1 and not own.warnings:
                raise Violation("health warns", f"{node.name} is silent about what it missed")
            old = [event for event in program.events[program.lost :] if program.first[event.id][1] <= since]
            for other in running:
                theirs = self.program(other)
                lacks = not theirs.missed and any(event.id not in theirs.first for event in old)
                noticed = own.members.get(other.name) != "up" or own.warnings or health[other.name].warnings
                if lacks and not noticed:
                    raise Violation(
                        "health warns", f"{other.name} lacks what {node.name} has, and both look well"
                    )


def _short(event):
    return f"{event.payload[:16]} of {event.origin}"


def _looks_current(event):
    return isinstance(event, Delivery) and not event.late
