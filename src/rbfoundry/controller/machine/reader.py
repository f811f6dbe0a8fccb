"""Rule 12's last sentence: turning the log into events, and marking those that may be repeats as `Replayed`.

No member can tell an old copy of its folder from a restart. So a program that gives no position is in *doubt*
of every batch that it may have had in any earlier run: all up to the highest that its origin had signed when
it first said `CaughtUp` in this one. The doubt is saved, because the program may come back with a position
from the middle of the replay.
"""

import msgspec

from rbfoundry.controller.events import Delivery, Event, Missed, Replayed, as_of
from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.batches import Line, line_id, read_body, version
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.log import Lines, Log
from rbfoundry.controller.machine.wire import NOWHERE, Place, Ref
from rbfoundry.core.errors import InputError

_MOST_BYTES = 1 << 20  # of payloads in one read
_MOST_REPLAYS = 8


class Doubt(msgspec.Struct):
    through: int = 0  # every event up to this number
    lanes: bool = False  # and every batch at or before its lane's bound, or in a lane that has none
    bounds: dict[int, Place] = {}
    keys: int | None = None  # once all lanes have bounds: keys with this number or higher are new


class Readers:
    def __init__(self, context: Context, chains: Chains, log: Log, first_start: bool) -> None:
        self.context, self.chains, self.log = context, chains, log
        self.first_start = first_start  # until a peer shows that it is not
        self.bounds: dict[int, Place] = {}  # of this run
        self.offered = log.last  # the last event that the program may have had
        self.opened = self.saved = 0  # how many doubts have been written, and how many are on disk
        self.at_start = log.last
        self._seen: dict[int, Place] = {}
        self._told: set[int] = set()  # the lanes whose origins spoke before the other peers had
        # The last counts. The others come back into force as newcomers finish their replays.
        self._doubts = [rows.read_note(context.store, "doubt", Doubt, Doubt())]
        self._suspect = not (first_start or context.lanes)  # the folder may lack what programs have had
        self._handled = self._saved_handled = rows.read_note(context.store, "handled", int, 0)
        self._save_at: float | None = None
        for id in (2 * context.number, 2 * context.number + 1):
            self.bounds[id] = self.seen(id)

    def open(self, after: int | None, from_oldest: bool) -> "Reader":
        log = self.log
        if after is not None:
            if not log.has_given_out(after):
                self._suspect = True
                raise InputError(
                    f"the position is {after}: expected one that this disk can have given out, "
                    f"the last of which is {log.position(log.last)}. "
                    "If the disk is new or an old copy, start without a position"
                )
            return Reader(self, log.number(after), self._doubt, blind=False)
        done = 0 if from_oldest else self._handled
        doubt = Doubt(log.last if from_oldest else self.offered, lanes=not self.first_start)
        if from_oldest and not self._suspect:
            self._doubts = [*self._doubts[-_MOST_REPLAYS:], doubt]
        else:
            self._doubts = [doubt]
            log.begin_replay(done)
        self._save_doubt()
        return Reader(self, done, doubt, blind=True, visits=from_oldest)

    @property
    def _doubt(self) -> Doubt:
        return self._doubts[-1]

    def end_replay(self, doubt: Doubt) -> None:
        """A newcomer has read the whole log, so it cannot come back with a position from its replay."""
        if any(each is doubt for each in self._doubts[1:]):
            self._doubts = [each for each in self._doubts if each is not doubt]
            self._save_doubt(waits=False)

    def is_settled(self, lane: int) -> bool:
        return lane in self.bounds

    def see(self, lane: int, ref: Ref) -> None:
        """A `Hello` holds this header."""
        self._seen[lane] = max(self._seen.get(lane, NOWHERE), ref.place)

    def seen(self, id: int) -> Place:
        lane = self.context.lanes.get(id)
        return max(
            self._seen.get(id, NOWHERE), max(lane.state.reach, lane.state.delivered) if lane else NOWHERE
        )

    def on_caught_up(self, id: int, place: Place) -> None:
        """An origin knows of no batch after this place. If it has lost its folder, other peers may."""
        if not self.is_settled(id) and id not in self._told:
            self._seen[id] = max(self.seen(id), place)
            self._told.add(id)
            if self.context.heard:
                self.on_heard()

    def on_heard(self) -> None:
        for id in sorted(self._told):
            self.bounds[id] = self._seen[id]
        if self._doubt.lanes and not self._told <= self._doubt.bounds.keys():
            self._save_doubt()
        self._told.clear()

    def deny_first_start(self) -> None:
        self.first_start, self._suspect, self._doubts = False, True, [self._doubt]
        self._doubt.lanes = True
        self.log.jump(self.offered)
        self._save_doubt()

    def _save_doubt(self, waits: bool = True) -> None:
        context, doubt = self.context, self._doubt
        doubt.bounds = self.bounds | doubt.bounds
        numbers = (context.numbered.index(key) for key in context.chain.latest.keys)
        if doubt.keys is None and all({2 * each, 2 * each + 1} <= doubt.bounds.keys() for each in numbers):
            doubt.keys = len(context.numbered)
        rows.write_note(context.store, "doubt", doubt)
        self.opened += waits

    def handled(self, position: int) -> float:
        """Returns when it will be saved."""
        self._handled = self.log.number(position)
        if self._save_at is None:
            self._save_at = self.context.now + self.context.timing.save
        return self._save_at

    def advance(self, closing: bool = False) -> None:
        context = self.context
        if self._save_at is None:
            return
        if not closing and context.now < self._save_at:
            context.wake(self._save_at)
            return
        self._save_at = None
        if self._handled != self._saved_handled:
            self._saved_handled = self._handled
            rows.write_note(context.store, "handled", self._handled)


class Reader:
    def __init__(self, readers: Readers, done: int, doubt: Doubt, blind: bool, visits: bool = False) -> None:
        self._readers, self._log = readers, readers.log
        self._done, self._doubt, self._blind = done, doubt, blind
        self._visits = visits  # it has nothing to do with the position that `handled` saves
        self._lines: tuple[int, Lines, list[Line]] | None = None  # the entry that it is in the middle of
        self._newest = (0, 0)

    @property
    def position(self) -> int:
        """Of the last event that it has read."""
        return self._log.position(self._done)

    def read(self, limit: int = 1024) -> list[Event]:
        """The next events that are on disk: at most `limit`, and about 1 MiB. Expiry is judged now."""
        readers, log = self._readers, self._log
        if readers.saved < readers.opened or (readers.first_start and not readers.context.heard):
            return []
        events: list[Event] = []
        size, now = 0, readers.context.world.time_ns() / 1e9
        last, doubt = log.durable, self._doubt
        if not readers.context.heard and (self._blind or (doubt.lanes and doubt.keys is None)):
            last = min(last, readers.at_start)
        while self._done < last and len(events) < limit and size < _MOST_BYTES:
            event = self._next()
            size += 0 if isinstance(event, Missed) else len(event.payload)
            events.append(event if isinstance(event, Missed) or not event.expires else as_of(event, now))
        if events:
            log.readings[self] = self._done, readers.context.world.monotonic()
        if not self._visits:
            readers.offered = max(readers.offered, self._done)
        elif not events and self._done >= self._doubt.through:
            readers.end_replay(self._doubt)
        return events

    def _next(self) -> Event:
        log, number = self._log, self._done + 1
        if self._lines is None:
            last, entry = log.find(number) or (log.durable + 1, None)
            first = last - entry.count + 1 if entry else last
            if entry is None or first > number:
                return self._pruned(min(first - 1, log.durable))
            if not isinstance(entry, Lines):
                self._done, event = last, entry.event
                if isinstance(event, Delivery) and last <= self._doubt.through:
                    return Replayed(last, event.origin, event.id, event.payload, event.version, event.time)
                return msgspec.structs.replace(event, position=log.position(last))
            body = self._readers.chains.body(self._readers.context.lanes[entry.lane], entry.ref)
            if body is None:
                return self._pruned(last)
            lines = read_body(body)
            self._lines = first, entry, lines
            times = [(entry.ref.certificate, line.time) for line in lines[: number - first]]
            self._newest = max([entry.newest, *times])
        first, entry, lines = self._lines
        self._done = number
        if number - first + 1 == len(lines):
            self._lines = None
        return self._event(number, entry, number - first, lines[number - first])

    def _pruned(self, last: int) -> Missed:
        count, self._done, self._log.missed = last - self._done, last, True
        return Missed(self._log.position(last), None, count)

    def _event(self, number: int, entry: Lines, index: int, line: Line) -> Delivery | Replayed:
        position, origin = self._log.position(number), self._readers.context.lanes[entry.lane].name
        id, stamp = line_id(entry.ref, index), (entry.ref.certificate, line.time)
        late, self._newest = stamp < self._newest, max(stamp, self._newest)
        clock = line.time - line.ahead
        expires = (clock + line.lifetime) / 1e6 if line.lifetime else None
        its_version = version(entry.ref.place, line.time, id)
        if number <= self._doubt.through or self._is_foreign(entry) or self._doubts(entry):
            return Replayed(position, origin, id, line.payload, its_version, clock / 1e6, expires)
        return Delivery(position, origin, id, line.payload, late, its_version, clock / 1e6, expires)

    def _is_foreign(self, entry: Lines) -> bool:
        """Whether it is from before this key joined, or from a key that has been removed."""
        context = self._readers.context
        certificate = context.epoch.certificate if context.epoch else context.chain.latest
        return (
            entry.ref.certificate < context.joined or context.lanes[entry.lane].key not in certificate.index
        )

    def _doubts(self, entry: Lines) -> bool:
        doubt, readers = self._doubt, self._readers
        if not (doubt.lanes or (self._blind and not readers.first_start)):
            return False
        if not self._blind and doubt.keys is not None and entry.lane >> 1 >= doubt.keys:
            return False
        bound = doubt.bounds.get(entry.lane) or readers.bounds.get(entry.lane)
        return bound is None or entry.stray or entry.ref.place <= bound
