"""Holds what the members' programs saw against the promises. Looks only at what a user can see.

That includes whether a broadcast is on a disk, by its id, and which members are connected.

A member is *correct* unless it lies, has crashed for good or has been removed. One that loses its disk has
crashed and come back: what it did before binds nobody, unless the model is uniform. Then it is correct again.
"""

import itertools
import re
from collections import Counter

from rbfoundry.controller.events import Delivery, Missed
from rbfoundry.controller.machine.log import ENTRY_OVERHEAD
from rbfoundry.controller.machine.store import VALUE, read_slot_key
from rbfoundry.controller.machine.streams import VALUE_ROW
from rbfoundry.controller.machine.wire import CARRY, TAG, StreamName

QUICK = 64 << 10  # bytes a second: what the manual asks of a peer that may lie
LONGEST_TRIP = 60  # seconds that a peer's answer may take, and far less than a wrong clock is off


class Violation(AssertionError):
    def __init__(self, promise, detail):
        super().__init__(promise, detail)
        self.promise = promise

    def __str__(self):
        return ": ".join(self.args)


def in_flight(node):
    return node.submitted.keys() - node.confirmed.keys()


def stored(node, keys, counts=lambda stream, slot: True):
    """Those of the ids whose broadcasts are in the history on the member's disk.

    A parcel may outlast the broadcast that it brought, and counts only if the program reads that from it.
    """
    disk = node.disk.rows.items()
    values = ((*read_slot_key(key[len(VALUE) :]), row) for key, row in disk if key.startswith(VALUE))
    rows = b"".join(
        row
        for stream, slot, row in values
        if (StreamName.read(stream).lane != CARRY or VALUE_ROW.unpack_from(row)[1]) and counts(stream, slot)
    )
    return {key for key in keys if bytes.fromhex(key)[: TAG.size] in rows}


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
        self.reread = False  # it may have been given one `missed` twice
        self.events = []  # the same, without Missed
        self.first = {}  # by id: the first event, and when it came
        self.missed = Counter()  # by origin, or None
        self.missable = set()  # ids of honest origins that were out of its reach at some `missed`
        self.spurned = {}  # by id: the peers that could have supplied it when its origin's were skipped
        self.binding = slice(0, None)  # the part of `events` that the other members must get too
        self.lost = 0  # how many of `events` came from disks that are gone, and that no health can know of
        self.before_gap = set()  # ids that are on its disk for its program alone, since it missed later ones
        self.cut_off_at = {}  # by removed member: when this disk was known to have sealed its last epoch
        self.refetched = set()  # ids that it has missed, and that a later disk may get after all
        self.replayed_late = set()  # ids that it has missed, and then got as `replayed`
        self.sent_before = set()  # the ids that it submitted on those disks
        self.clock_offset, self.clock_set_at = 0, -1  # across that start it cannot tell how old a seal is
        self.starts = {}  # by life, but for the first: when it began
        self.old_news = set()  # ids that were confirmed before the member was added
        self.skipped_at = {}  # by origin

    @property
    def on_this_disk(self):
        return self.events[self.lost :]

    def has_missed(self, origin):
        return bool(self.missed[origin] or self.missed[None])


class Judge:
    def __init__(self, world, liars):
        self.world, self.liars, world.on_alarm = world, set(liars), self._on_alarm
        self.gone = set()  # crashed for good, or removed
        self.open_bugs = set()  # counted, not raised: each file in journal/bugs shows that no fix is possible
        self.away = set()  # correct, but nobody waits for them just now
        self.slow_until = {}  # by name: until when a link of its own, or its disk, may have been slow
        self.removed = {}  # since when; their broadcasts may come as `replayed` long after their epoch
        self.forgetful = set()  # have lost a disk
        self.interrupted = set()  # have lost one with broadcasts in flight, or got one back that had some
        self.set_back, self.set_ahead = set(), set()  # have had a clock that was wrong in that way
        self.undated = set()  # ids that were in flight at a restart of one that is forgetful and misdated
        self.excused = set()  # ids whose origin failed too early
        self.programs = {}
        self._payloads = {}  # by id: origin and payload

    @property
    def groups(self):
        return [group for _, group, _ in self.world.epochs]

    @property
    def uniform(self):
        return all(model.uniform for group in self.groups for model in group.models)

    @property
    def misdated(self):
        return self.set_back | self.set_ahead

    @property
    def honest(self):
        return [node for node in self.world.nodes if node.name not in self.liars]

    @property
    def correct(self):
        return [node for node in self.honest if node.name not in self.gone]

    @property
    def present(self):
        return [node for node in self.correct if node.name not in self.away]

    @property
    def _binding(self):
        """The members whose events the rest must have by now."""
        return self.present if self.away else self.world.nodes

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
        self.program(node).sent_before, self.program(node).cut_off_at = set(node.submitted), {}
        self.program(node).refetched |= self.program(node).missable - self.program(node).first.keys()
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

    def on_sealed(self, node, epoch):
        """That member has sealed every epoch before this one."""
        self.watch()
        members = {name for group in self.groups[epoch - 1 :] for name in group.names}
        for name in self.world.parties.keys() - members:
            self.program(node).cut_off_at.setdefault(name, self.world.now)

    def on_turned(self, node):
        """It lies from now on."""
        if node.name not in self.gone:
            self.on_gone(node)
        self.gone.remove(node.name)
        self.liars.add(node.name)

    def on_overdrawn(self):
        """More than f members of one epoch have failed or left since the group was last whole.

        What only they had may be lost. What a correct member has is owed as before.
        """
        self.watch()
        had = set().union(*(self.program(node).first for node in self.correct if not self.program(node).lost))
        for node in self.world.nodes:
            program = self.program(node)
            if node.name in self.gone | self.liars:
                program.binding = slice(0, 0)
                self.excused |= node.submitted.keys() - had
            elif program.lost:
                program.binding = slice(program.lost, None)
                self.excused |= program.sent_before - had
                self.interrupted.add(node.name)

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
        return all(len(group.names) > 2 * group.roster.f for group in self.groups)

    def on_sent_while_faulty(self, node, key):
        """It has lost its disk, and may not have heard yet from the peer that has its last broadcast."""
        self.interrupted.add(node.name)
        if node.name in self.misdated:
            self.undated.add(key)

    def on_start(self, node, revived=frozenset()):
        if node.wrongly_accepted and node.name not in self.liars:
            raise Violation("a void position", f"{node.name} has accepted {node.wrongly_accepted[0]}")
        if node.lives > 1:
            self.program(node).starts[node.lives] = self.world.now
        if node.clock_offset:
            (self.set_ahead if node.clock_offset > 0 else self.set_back).add(node.name)
        if node.clock_offset != self.program(node).clock_offset:
            self.watch()
            self.program(node).clock_offset = node.clock_offset
            self.program(node).clock_set_at = self.world.now
        if node.name in self.forgetful & self.misdated:
            self.undated |= in_flight(node) | revived
        if node.position is None:
            self.watch()
            program = self.program(node)
            program.position, program.unbroken, program.reread = (
                0,
                False,
                bool(program.reread or +program.missed),
            )

    # What must hold at every moment.

    def watch(self):
        for node in self.honest:
            program = self.program(node)
            for index in range(program.read, len(node.events)):
                if index in node.own_gaps:  # its own disk has dropped them before the program came
                    program.missable.update(*(origin.submitted for origin in self.honest))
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
        stale_at = program.cut_off_at.get(event.origin, when) + self.world.limits.timing.stale + 1
        if fresh and node.made_at[event.position] > stale_at:
            raise Violation("old keys are void", f"{what} long after its removal")
        if event.origin not in self.liars:
            origin = self.world.parties.get(event.origin)
            if origin is None or origin.submitted.get(event.id, (None,))[0] != event.payload:
                raise Violation("no forgery", what)
            if fresh and event.id in program.old_news:
                raise Violation("no old command as fresh", what)
            if fresh and event.late and event.origin not in self.interrupted:
                raise Violation("in order", f"{what} as late")
            made = min(origin.accepted.get(event.id, 0), self.removed.get(event.origin, when))
            is_old = when > made + self.world.limits.timing.stale or program.clock_set_at >= made
            doubtful = event.origin in self.forgetful or (is_old and event.origin in self.removed)
            certain = program.unbroken and not (doubtful or program.has_missed(event.origin))
            if certain and not fresh:
                raise Violation("no needless replay", what)
        if not fresh and event.id in program.missable:
            program.replayed_late.add(event.id)
        program.events.append(event)
        program.first.setdefault(event.id, (event, when))

    def _on_alarm(self, node, alarm):
        """A member may skip only what its reachable peers cannot supply, with more of them than can lie."""
        if not (found := re.search(r"broadcasts of (\S+) are missed", alarm)) or node.name in self.liars:
            return
        self.watch()
        program, liars = self.program(node), self.groups[node.epoch - 1].roster.liars
        program.skipped_at[found[1]] = self.world.now
        sent = self.world[found[1]].submitted.keys()
        lacking = sent - program.first.keys()
        program.before_gap |= stored(node, sent)
        peers = [peer for peer in self.correct if self.reaches(node, peer, 0.5)]
        if liars:  # then a slow peer cannot be told from one that lies
            peers = [peer for peer in peers if self.world.uplinks.get(peer.name, QUICK) >= QUICK]

        def has_witnesses(stream, slot):
            """A broadcast that was sent twice is in two slots, and a peer vouches only for its own."""
            copies = (peer.machine.streams.by_id.get(stream) for peer in peers)
            return sum(each is not None and each.taken > slot for each in copies) > liars

        held = {
            peer.name: stored(peer, lacking - self.program(peer).before_gap, has_witnesses)
            - self._unreported(peer, node)
            for peer in peers
        }
        programs = [self.program(peer) for peer in peers]
        known = Counter(key for each in programs for key in {event.id for event in each.on_this_disk})
        for key in lacking:
            if (holders := [name for name in held if key in held[name]]) and known[key] > liars:
                program.spurned[key] = holders
            else:
                program.missable.add(key)

    def _unreported(self, peer, node):
        """The ids that a peer has got too lately for its report to have arrived."""
        since = self.world.sent_until(peer.name, node.name) - 2 * self.world.limits.timing.report
        first = self.program(peer).first
        return {key for key, (event, _) in first.items() if peer.made_at[event.position] > since}

    def reaches(self, node, peer, seconds):
        """Whether the peer has been connected, awake and quick for that long."""
        since = self.world.now - seconds
        calm = max(self.slow_until.get(each.name, 0) for each in (node, peer))
        return max(self.world.connected_since(node.name, peer.name), peer.deaf_until, calm) <= since

    def check_counts(self):
        """`missed` counts a broadcast once for each slot. Each restart and epoch may give it one more."""
        for node, origin in itertools.product(self.correct, self.honest):
            program = self.program(node)
            lacking = len(origin.submitted.keys() - program.first.keys())
            most = lacking + len(origin.submitted.keys() - origin.sent_once) * (
                origin.lives + len(self.groups) - 2
            )
            if (
                node.name not in self.forgetful
                and not program.reread
                and (count := program.missed[origin.name]) > most
            ):
                raise Violation("a true count", f"{node.name} lacks {lacking} of {origin.name}, not {count}")

    def check_blame(self):
        """Nothing that a liar does may make one correct member accuse another, or its own disk."""
        for node in self.honest:
            for alarm in node.alarms:
                if " is a liar" in alarm and alarm.split()[0] not in self.liars:
                    raise Violation("honest health", f"{node.name}: {alarm}")
                if "disk is older" in alarm and node.name not in self.forgetful:
                    raise Violation("honest health", f"{node.name}: {alarm}")

    def check_clocks(self):
        """A start goes by the time of most members in reach, if they are two more than can lie."""
        for node in self.honest:
            own = [event for event in self.program(node).events if event.id in node.submitted]
            self._check_not_ahead(node, own)
            if len(self.groups) == 1:
                self._check_not_behind(node, [event for event in own if event.id in node.sent_once])

    def _check_not_behind(self, node, events):
        """In reach are those that answered while it had to wait for all, and n - f members at any rate."""
        roster, starts = self.groups[0].roster, self.program(node).starts
        wrong = (self.liars | self.set_back) - {node.name}
        for event in events:
            life = node.sent_in[event.id][0]
            true = max(len(node.answers.get(life, set()) - wrong), _fewest_answers(roster) - len(wrong))
            early = starts.get(life, 0) - _time_of(event)
            if early > LONGEST_TRIP and _outvote(roster, true, len(wrong)):
                raise Violation("true versions", f"{_short(event)} is {early:.0f} s older than its life")

    def _check_not_ahead(self, node, events):
        """Liars beyond an epoch's model have been removed, and count for nothing."""
        for roster in (group.roster for group in self.groups if node.name in group.names):
            liars = self.liars.intersection(roster.names) - self.set_ahead
            ahead = len(self.set_ahead.intersection(roster.names)) + min(len(liars), roster.liars)
            if node.name in self.set_ahead or _outvote(
                roster, ahead, max(_fewest_answers(roster) - ahead, 0)
            ):
                return
        for event in events:
            if (lead := _time_of(event) - self.program(node).first[event.id][1]) > LONGEST_TRIP:
                raise Violation("no wrong clock spreads", f"{_short(event)} is {lead:.0f} s ahead")

    def check_streams(self):
        """Among liars, only a lost disk may cost an origin one of its few streams."""
        for name in {each.name for node in self.correct for each in node.machine.streams if each.taken}:
            few = self.groups[name.epoch - 1].roster.liars
            if few and name.generation and name.origin not in self.liars | self.forgetful:
                raise Violation("a share of the streams", f"{name.origin} has had to open {name}")

    # What must hold in the end. These return the violation, since it may only be too early.

    def old_keys_in_use(self, group):
        """Long after the change to that epoch."""
        for name in sorted(self.world.parties.keys() - set(group.names)):
            if any(self.world.connected(node.name, name) for node in self.correct):
                return Violation("old keys are void", f"{name} was removed, and is still connected")
        return None

    def outstanding(self):
        self.watch()
        return self._undelivered() or self._unconfirmed() or self._other_settings()

    def _owed(self):
        """By id: the origin, the promise, and what binds the group to it."""
        owed = {}
        nodes = self._binding
        for node in nodes:
            program = self.program(node)
            for event in program.events[program.binding]:
                owed[event.id] = event.origin, "same sets", f"{node.name} got {_short(event)}"
        for node in nodes:
            after_its_end = node.confirmed if self._confirmed_lasts else ()
            ended = node.name in self.gone | self.liars
            for key in after_its_end if ended else node.accepted:
                if self.away and key in self.program(node).sent_before:
                    continue
                if key not in self.excused and key in node.submitted:
                    why = f"{node.name} accepted {node.submitted[key][0][:16]}"
                    owed[key] = node.name, "accepted everywhere", why
        return owed

    def _undelivered(self):
        owed = self._owed()
        for node in self.present:
            program = self.program(node)
            allowed = program.missed.copy()
            for key in [key for key in owed if key not in program.first]:
                origin, promise, why = owed[key]
                told = origin if allowed[origin] else None
                if not allowed[told]:
                    return Violation(promise, f"{why}, and {node.name} lacks it")
                if origin not in self.liars and key not in program.missable:
                    if holders := program.spurned.get(key):
                        return Violation("no needless miss", f"{why}, and {node.name} left it with {holders}")
                    return Violation(promise, f"{why}, and {node.name} lacks it, whatever it has missed")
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
        for node in self.present:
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
            for program in map(self.program, self._binding)
            for event in program.events[program.binding]
        }
        programs = {node.name: self.program(node) for node in self.present}
        results = {
            name: settings_of(event for event in program.events if (event.id, event.version) in bound)
            for name, program in programs.items()
        }
        for setting in sorted(set().union(*results.values())):
            values = {
                name: results[name].get(setting)
                for name in results
                if not programs[name].has_missed(setting[0])
            }
            if len(set(values.values())) > 1:
                return Violation(
                    "same settings", f"{setting} is {[each and each[:16] for each in values.values()]}"
                )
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
                if sent != sorted(sent, key=versions.get):
                    self.open_bugs.add("lost-disk-wrong-clock")
                if origin.name in self.interrupted:  # the manual then promises only that these are marked
                    sent = [key for key in dated if _looks_current(program.first[key][0])]
                # A member cannot know which ids it has skipped, so it must take them if they are sent again.
                exempt = program.refetched | program.replayed_late - origin.sent_once
                own = [key for key in sent if origin is node and key not in program.refetched]
                if own != [key for key in program.first if key in own]:
                    raise Violation("in order", f"{node.name} got its own in another")
                sent = [key for key in sent if key not in exempt]
                if sent != [key for key in program.first if key in sent]:
                    raise Violation("in order", f"{node.name} got those of {origin.name} in another")


def _short(event):
    return f"{event.payload[:16]} of {event.origin}"


def _time_of(event):
    return int(event.version[:16], 16) / 1e9


def _fewest_answers(roster):
    return len(roster.names) - roster.f - 1


def _outvote(roster, count, others):
    """Whether that many peers' clocks count for more than the others and the member's own."""
    return count > others + 1 and count >= roster.liars + 2


def _looks_current(event):
    return isinstance(event, Delivery) and not event.late
