"""Rule 12's last sentence: turning the log into events, and marking those that may be repeats as `Replayed`.

No member can tell an old copy of its folder from a restart. So a program that gives no position is in *doubt*
of every batch that it may have had in any earlier run: all up to the highest that its origin had signed when
it first said `CaughtUp` in this one. The doubt is saved with the program's positions, because the program may
come back with one from the middle of the replay.
"""

from weakref import WeakKeyDictionary

import msgspec

from rbfoundry.controller.config import DEFAULT_READER
from rbfoundry.controller.events import Delivery, Event, Missed, Replayed, as_of
from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.batches import FullLine, era, line_id, read_body, version
from rbfoundry.controller.machine.chains import Chains
from rbfoundry.controller.machine.context import Context
from rbfoundry.controller.machine.log import Lines, Log
from rbfoundry.controller.machine.positions import Doubt, Positions, Run, Word
from rbfoundry.controller.machine.wire import NOWHERE, CaughtUp, Header, Place, Ref
from rbfoundry.core.errors import InputError

_MOST_BYTES = 1 << 20  # of payloads in one read
_MOST_AMID_BATCHES = 32  # readers that keep the rest of a batch in memory
_MOST_DOUBTING = 32  # series that get their bounds while no program reads them


class Readers:
    def __init__(self, context: Context, chains: Chains, log: Log, first_start: bool) -> None:
        self.context, self.chains, self.log = context, chains, log
        self.positions = Positions(context.store)
        name = context.chain.name_of(context.keys.public)
        own_keys = {one.key for each in context.chain for one in each.members if one.name == name}
        # An earlier key's folder may have counted from 0 too, and its programs may have kept those positions.
        self.positions.start(log.last, first_start and len(own_keys) < 2, context.world.random_bytes(8))
        self.first_start = first_start  # until a peer shows that it is not
        self._is_new = first_start  # the same, unless too few have answered to show that
        self.bounds: dict[int, Place] = {}  # of this start
        self.offered: dict[str, int] = {}  # the last event that each name has been given in this start
        self.given = log.last  # the last event that any program may have had
        self.at_start = log.last
        self.lost_keys = rows.read_note(context.store, "lost keys", int, 0)  # a lost folder may have known
        self._readers: WeakKeyDictionary[Reader, None] = WeakKeyDictionary()
        self.amid_batches: WeakKeyDictionary[Reader, None] = WeakKeyDictionary()  # the latest to read is last
        self._covered = 0  # every reader has positions for more than so many events
        self._seen: dict[int, Place] = {}
        self._words: dict[int, Word] = {}
        self._told: set[int] = set()  # the lanes whose origins spoke before the other peers had
        self._unsaved: dict[str, int] = {}  # the last event that each name has handled
        self._doubting = rows.read_note(context.store, "doubting", list[int], [])  # series that lacked bounds
        # A copy may only have moved. So its suspicion touches only the series that began without a position
        # in this start, or in an earlier one that had not yet caught up.
        self._wary = self._saved_wary = rows.read_note(context.store, "wary", list[int], [])
        self._shown: dict[int, Place] = {}  # to a suspect start, by lane
        self._suspect_keys = 0  # how many it had heard of
        self._save_at: float | None = None
        for id in (2 * context.number, 2 * context.number + 1):
            self.bounds[id] = self.seen(id)

    def open(self, after: int | None, from_oldest: bool, name: str) -> "Reader":
        log, positions, blind = self.log, self.positions, after is None
        doubt = Doubt(
            log.last if from_oldest else max(self.at_start, self.offered.get(name, 0)), lanes=not self._is_new
        )
        if after is None and doubt != Doubt():
            done = 0 if from_oldest else self._handled_by(name)
            begun = positions.begin(done, log.last, doubt)
            after, self._wary = done + begun.offset, [*self._wary, begun.end][-_MOST_DOUBTING:]
        position = after or 0
        run = positions.find(position)
        if run is None or position - run.offset > min(run.last, log.last):
            raise InputError(
                f"the position is {after}: expected one that this disk can have given out. "
                "If the disk is new or an old copy, start without a position"
            )
        reader = Reader(self, run, position - run.offset, blind, None if from_oldest else name)
        self._readers[reader] = None
        self._covered = 0
        self._update(reader)
        reader.opened = positions.writes
        return reader

    def save(self) -> None:
        """An event is committed together with every open reader's position for it."""
        self._save_wary()
        if self.log.last >= self._covered:
            for reader in self._readers:
                self._update(reader)
            self._covered = min((reader.tail.last for reader in self._readers), default=1 << 62)

    def _save_wary(self) -> None:
        context = self.context
        if context.suspect and self._suspect_keys < len(context.numbered):
            self._suspect_keys = len(context.numbered)
            self._narrow_wary()
        if (wary := self._wary if context.suspect else []) != self._saved_wary:
            self._saved_wary = wary
            rows.write_note(context.store, "wary", wary)

    def _wary_runs(self) -> list[Run]:
        return [self.positions.last_of(run) for run in map(self.positions.find, self._wary) if run]

    def _narrow_wary(self) -> None:
        for run in self._wary_runs():
            self._narrow(run)

    def _update(self, reader: "Reader") -> None:
        reader.tail = self._narrow(reader.tail)

    def _narrow(self, run: Run) -> Run:
        """Give the series the bounds that it lacks, and return its last run."""
        context = self.context
        run = self.positions.cover(run, self.log.last)
        doubt = run.doubt
        if doubt.lanes and not self.bounds.keys() <= doubt.bounds.keys():
            spoken = self._words.keys() & self.bounds.keys() - doubt.bounds.keys()
            doubt.words |= dict.fromkeys(spoken, Word())
            doubt.bounds = self.bounds | doubt.bounds
            numbers = (context.numbered.index(key) for key in context.chain.latest.keys)
            if doubt.keys is None and all(
                {2 * each, 2 * each + 1} <= doubt.bounds.keys() for each in numbers
            ):
                doubt.keys = len(context.numbered)
            self.positions.save(run)
        words = {id: word.then(self._words.get(id, Word())) for id, word in doubt.words.items()}
        keys = doubt.keys
        if self._suspect_keys and any(each is run for each in self._wary_runs()):
            words = {id: word.then(Word(shown=self._shown.get(id, NOWHERE))) for id, word in words.items()}
            keys = keys and max(keys, self._suspect_keys)
        if (doubt.words, doubt.keys) != (words, keys):
            doubt.words, doubt.keys = words, keys
            self.positions.save(run)
        if doubt.is_open and run.end not in self._doubting:
            self._doubting = [*self._doubting, run.end][-_MOST_DOUBTING:]
            rows.write_note(context.store, "doubting", self._doubting)
        return run

    def doubt_all_keys(self) -> None:
        """A peer has met this member, and this folder does not remember it. So no key is sure to be new."""
        self.lost_keys = len(self.context.numbered)
        rows.write_note(self.context.store, "lost keys", self.lost_keys)

    def doubt_up_to(self, lane: int, ref: Ref) -> None:
        """Such a peer shows this batch, which an origin that went back with this member has forgotten."""
        self.see(lane, ref)
        if lane >> 1 != self.context.number:
            self._note(lane, Word(shown=ref.place))

    def suspect_up_to(self, lane: int, ref: Ref) -> None:
        """Some peer shows this batch to a suspect start."""
        self.see(lane, ref)
        if ref.place > self._shown.get(lane, NOWHERE):
            self._shown[lane], self._suspect_keys = ref.place, len(self.context.numbered)
            self._narrow_wary()

    def is_settled(self, lane: int) -> bool:
        return lane in self.bounds

    def see(self, lane: int, ref: Ref) -> None:
        """A `Hello` holds this header."""
        self._seen[lane] = max(self._seen.get(lane, NOWHERE), ref.place)

    def seen(self, id: int) -> Place:
        """The lane's bound so far. What comes onto the disk after its origin has spoken does not count."""
        if id in self._told:
            return self._seen[id]
        lane = self.context.lanes.get(id)
        return max(
            self._seen.get(id, NOWHERE), max(lane.state.reach, lane.state.delivered) if lane else NOWHERE
        )

    def on_caught_up(self, id: int, message: CaughtUp) -> None:
        """An origin knows of no batch after this place. If it has lost its folder, other peers may."""
        if not self.is_settled(id) and id not in self._told:
            self._seen[id] = max(self.seen(id), message.place)
            self._told.add(id)
        self._note(id, Word((message.run,), message.place if message.informed else None, message.run))

    def _note(self, id: int, news: Word) -> None:
        word = self._words.get(id, Word())
        self._words[id] = word.then(news)
        if self.context.heard and self._words[id] != word:
            self.on_heard()

    def on_heard(self) -> None:
        for id in sorted(self._told):
            self.bounds[id] = self._seen[id]
        self._told.clear()
        for run in filter(None, map(self.positions.find, self._doubting)):  # their programs may come back
            if self.positions.last_of(run).doubt.is_open:
                self._narrow(run)
        for reader in self._readers:
            self._update(reader)

    def deny_first_start(self) -> None:
        """The positions that count up from 0 were the lost folder's too, so no more are given out."""
        self.first_start, positions = False, self.positions
        if root := positions.find(0):
            root.last = min(root.last, self.given)
            positions.save(root)
        self.doubt_first_start()

    def doubt_first_start(self) -> None:
        self._is_new, positions = False, self.positions
        if root := positions.find(0):
            for run in [root, *(reader.tail for reader in self._readers)]:
                tail = positions.cover(run, self.log.last)
                tail.doubt.lanes = True
                positions.save(tail)
                self._narrow(tail)
        for reader in self._readers:
            self._update(reader)
            reader.opened = positions.writes

    def _handled_by(self, name: str) -> int:
        return self._unsaved.get(name, rows.read_note(self.context.store, _note_of(name), int, 0))

    def handled(self, position: int, name: str) -> float:
        """Returns when it will be saved. A position that was never given out is ignored."""
        if run := self.positions.find(position):
            self._unsaved[name] = min(position - run.offset, run.last, self.log.last)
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
        for name, number in self._unsaved.items():
            rows.write_note(context.store, _note_of(name), number)
        self._unsaved = {}


def _note_of(name: str) -> str:
    return "handled" if name == DEFAULT_READER else f"handled by {name}"


class Reader:
    def __init__(self, readers: Readers, run: Run, done: int, blind: bool, name: str | None) -> None:
        self._readers, self._log = readers, readers.log
        self._run = self.tail = run  # the one that it is in, and the last of its series
        self._done, self._blind = done, blind
        self.opened = 0  # it gives out nothing until its positions are on disk
        self._name = name
        self._lines: tuple[int, Lines, Header, list[FullLine]] | None = None  # the entry that it is amid
        self._newest = (0, 0)

    @property
    def position(self) -> int:
        """Of the last event that it has read."""
        while self._done > self._run.last:
            self._run = self._readers.positions.following(self._run)
        return self._done + self._run.offset

    def read(self, limit: int = 1024) -> list[Event]:
        """The next events that are on disk: at most `limit`, and about 1 MiB. Expiry is judged now."""
        readers, log = self._readers, self._log
        if readers.positions.durable < self.opened or (readers.first_start and not readers.context.heard):
            return []
        events: list[Event] = []
        size, now = 0, readers.context.world.time_ns() / 1e9
        last, doubt = log.durable, self.tail.doubt
        if not readers.context.heard and (self._blind or doubt.is_open):
            last = min(last, readers.at_start)
        while self._done < last and len(events) < limit and size < _MOST_BYTES:
            event = self._next()
            size += 0 if isinstance(event, Missed) else len(event.payload)
            events.append(event if isinstance(event, Missed) or not event.expires else as_of(event, now))
        if events:
            log.readings[self] = self._done, readers.context.world.monotonic()
        if self._name is not None:
            readers.offered[self._name] = max(readers.offered.get(self._name, 0), self._done)
        readers.given = max(readers.given, self._done)
        readers.amid_batches.pop(self, None)
        if self._lines:
            readers.amid_batches[self] = None
            if len(readers.amid_batches) > _MOST_AMID_BATCHES:
                del readers.amid_batches[stalled := next(iter(readers.amid_batches))]
                stalled._lines = None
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
                if isinstance(event, Delivery) and last <= self.tail.doubt.through:
                    event = Replayed(0, event.origin, event.id, event.payload, event.version, event.time)
                return msgspec.structs.replace(event, position=self.position)
            chains, lane = self._readers.chains, self._readers.context.lanes[entry.lane]
            record, body = chains.record(lane, entry.ref), chains.body(lane, entry.ref)
            if record is None or body is None:
                return self._pruned(last)
            lines = read_body(body)
            self._lines = first, entry, record.header, lines
            times = [(era(record.header), line.time) for line in lines[: number - first]]
            self._newest = max([entry.newest, *times])
        first, entry, header, lines = self._lines
        self._done = number
        if number - first + 1 == len(lines):
            self._lines = None
        return self._event(number, entry, header, number - first, lines[number - first])

    def _pruned(self, last: int) -> Missed:
        count, self._done = last - self._done, last
        if self._name is not None:
            self._log.missed.add(None)
        return Missed(self.position, None, count)

    def _event(
        self, number: int, entry: Lines, header: Header, index: int, line: FullLine
    ) -> Delivery | Replayed:
        lane = self._readers.context.lanes[entry.lane]
        position, origin = self.position, lane.name
        id, stamp = line_id(entry.ref, index), (era(header), line.time)
        late, self._newest = stamp < self._newest, max(stamp, self._newest)
        clock = line.time - line.ahead
        expires = (clock + line.lifetime) / 1e6 if line.lifetime else None
        its_version = version(self._readers.context.joinings[lane.key], header, line.time, id)
        is_repeat = line.former and self._log.may_have_delivered((origin, lane.urgent), line.former)
        if (
            is_repeat
            or number <= self.tail.doubt.through
            or self._is_foreign(entry)
            or self._doubts(entry, header)
        ):
            return Replayed(position, origin, id, line.payload, its_version, clock / 1e6, expires)
        return Delivery(position, origin, id, line.payload, late, its_version, clock / 1e6, expires)

    def _is_foreign(self, entry: Lines) -> bool:
        """Whether it is from before this key joined, or from a key that has been removed."""
        context = self._readers.context
        certificate = context.epoch.certificate if context.epoch else context.chain.latest
        return (
            entry.ref.certificate < context.joined or context.lanes[entry.lane].key not in certificate.index
        )

    def _doubts(self, entry: Lines, header: Header) -> bool:
        doubt = self.tail.doubt
        if not doubt.lanes:
            return False
        is_new_key = doubt.keys is not None and entry.lane >> 1 >= max(doubt.keys, self._readers.lost_keys)
        if is_new_key and not self._blind:
            return False
        bound = doubt.bounds.get(entry.lane)
        if (word := doubt.words.get(entry.lane)) and not word.shows_new(header, entry.ref.place):
            return True
        return bound is None or entry.stray or entry.ref.place <= bound
