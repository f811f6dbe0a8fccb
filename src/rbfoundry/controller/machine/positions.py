"""The positions by which programs know the log's events, and what each program is in doubt of.

Events are numbered without gaps, and a *position* is that number plus the offset of a *run*. A program that
gives no position begins a series of runs of its own, so a position says which program's it is, and one
program's doubts never touch another's. Runs are laid out from a random point at each start. A folder that is
new or an old copy knows nothing of the lost one's runs, so it refuses their positions.
"""

from weakref import WeakValueDictionary

import msgspec

from rbfoundry.controller.machine import rows
from rbfoundry.controller.machine.wire import NOWHERE, Header, Place, pack
from rbfoundry.controller.store import Store

_LEAST_JUMP, _JUMP_BITS = 1 << 32, 36  # 100,000 starts stay below 2 ** 53, which any JSON reader holds
_RESERVE = 1 << 24  # events that a run has room for
_MOST_RUNS = 32


class Word(msgspec.Struct, frozen=True, array_like=True):
    """What an origin has said of a lane. A batch is new if one of these runs signed it, or it comes later.

    An origin that has lost its folder knows only its confirmed past. So an earlier run's batch is not new.
    """

    runs: tuple[int, ...] = ()
    past: Place | None = None  # where the lane ended when one of them first knew
    knower: int = 0  # that run
    shown: Place = NOWHERE  # by a peer that may know more of the past

    def then(self, later: "Word") -> "Word":
        first = self if self.past else later
        runs = tuple(dict.fromkeys(self.runs + later.runs))[-_MOST_RUNS:]
        return Word(runs, first.past, first.knower, max(self.shown, later.shown))

    def shows_new(self, header: Header, place: Place) -> bool:
        """Only an informed run's number tells its age. Until then, a clock that went back can lower it."""
        is_later = self.past is not None and place > max(self.past, self.shown)
        return header.run in self.runs or (is_later and not (header.informed and header.run < self.knower))


class Doubt(msgspec.Struct, array_like=True):
    """What a program may have had before it began its series."""

    through: int = 0  # every event up to this number
    lanes: bool = False  # and every batch at or before its lane's bound, or in a lane that has none
    bounds: dict[int, Place] = {}
    keys: int | None = None  # how many it knew of when all had bounds. A lost folder may have known more
    words: dict[int, Word] = {}  # of the origins that gave those bounds

    @property
    def is_open(self) -> bool:
        """Whether an origin has yet to say something."""
        return self.lanes and (self.keys is None or any(each.past is None for each in self.words.values()))


class Run(msgspec.Struct, array_like=True, weakref=True):
    end: int  # the last position that was reserved for it, by which it is found
    before: int  # the number of the event before its first
    last: int
    offset: int
    next: int | None = None  # the end of the next run in its series
    doubt: Doubt = msgspec.field(default_factory=Doubt)  # only that of the last in the series counts


class Positions:
    def __init__(self, store: Store) -> None:
        self._store = store
        self.writes = self.durable = 0  # how many runs have been saved, and how many of those are on disk
        self._open: WeakValueDictionary[int, Run] = WeakValueDictionary()  # so that readers share them
        self._began, self._top = rows.read_note(store, "positions", tuple[int, int], (0, -1))

    def start(self, events: int, first_start: bool, random: bytes) -> None:
        """The last start's runs are closed at the log's end, since a lost folder may have filled them."""
        for key, _ in self._store.scan(rows.RUN, self._began.to_bytes(8)):
            if (run := self.find(int.from_bytes(key))) and run.last > events:
                run.last = max(events, run.before)
                self.save(run)
        self._began = self._top + 1
        if self._top < 0:  # the series of a program that has had nothing, which begins at position 0
            self.add(0, _RESERVE if first_start else 0, Doubt())
        self._top += _LEAST_JUMP + int.from_bytes(random) % (1 << _JUMP_BITS)
        self._note()

    def add(self, before: int, last: int, doubt: Doubt, at: int | None = None) -> Run:
        """The position `at`, by default the next free one, stands for the event before its first."""
        offset = (self._top + 1 if at is None else at) - before
        self._top = last + offset
        run = self._open[self._top] = Run(self._top, before, last, offset, None, doubt)
        self.save(run)
        self._note()
        return run

    def begin(self, before: int, events: int, doubt: Doubt) -> Run:
        return self.add(before, events + _RESERVE, doubt)

    def cover(self, run: Run, events: int) -> Run:
        """The last run of its series, which then has room for more than so many events."""
        run = self.last_of(run)
        if run.last > events:
            return run
        following = self.begin(run.last, events, run.doubt)
        run.next, run.doubt = following.end, Doubt()
        self.save(run)
        return following

    def last_of(self, run: Run) -> Run:
        while run.next is not None:
            run = self.following(run)
        return run

    def following(self, run: Run) -> Run:
        if run.next is None or (following := self.find(run.next)) is None:
            raise RuntimeError("a reader has passed the last of its positions")
        return following

    def find(self, position: int) -> Run | None:
        """The run that has the position, or in which it stands for the event before the first."""
        for run in self._open.values():
            if run.before <= position - run.offset <= run.last:
                return run
        found = self._store.scan(rows.RUN, position.to_bytes(8), 1) if 0 <= position <= self._top else []
        if not found:
            return None
        run = msgspec.msgpack.decode(found[0][1], type=Run)
        run = self._open.setdefault(run.end, run)
        return run if position - run.offset >= run.before else None

    def save(self, run: Run) -> None:
        self.writes += 1
        self._store.put(rows.RUN + run.end.to_bytes(8), pack(run))

    def _note(self) -> None:
        rows.write_note(self._store, "positions", (self._began, self._top))
