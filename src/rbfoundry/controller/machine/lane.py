"""One key's ordinary or urgent chain, as far as one member knows it."""

import math

import msgspec

from rbfoundry.controller.machine.tasks import Tasks
from rbfoundry.controller.machine.wire import EVERYWHERE, MAX_COUNT, NOWHERE, Header, Place, Ref

_KEPT_RUNS = 8
_TRICKLE_BYTES = 32 << 10  # four seconds at 64 kbit/s


class Record(msgspec.Struct, array_like=True, gc=False):
    """A valid batch whose body is on disk."""

    header: Header
    weight: int
    count: int  # of its lines
    time: int  # the highest of theirs
    held: bool = False  # its window is known to be on disk, as far as that is not old
    signed_here: bool = False
    fork: bool = False  # it counts toward rule 9: another batch was at its place first, or has passed it by
    entry: int = 0  # its entry in the log, once it has been delivered
    # A delivered batch points at a far ancestor, so that any ancestor is a logarithmic number of steps away.
    jump: Ref | None = None
    jump_size: int = 0  # that ancestor's running total of bytes
    span: int = 0  # how many batches back it is

    def follows(self, parent: "Record") -> bool:
        """Whether the running totals agree."""
        mine, theirs = self.header, parent.header
        return mine.size - self.weight == theirs.size and mine.lines - self.count == theirs.lines


class LaneState(msgspec.Struct, array_like=True, gc=False):
    highest: Ref | None = None  # the highest head
    highest_header: Header | None = None
    other_heads: int = 0
    signed: Ref | None = None  # only 0.6.0 used these two, and its rows have them
    passed_by: Header | None = None
    reach: Place = NOWHERE  # the highest place of any batch that has been kept
    delivered: Place = NOWHERE  # the highest place that has been delivered or skipped
    lines: int = 0  # the running total there
    last: Ref | None = None  # the batch that was delivered there
    newest: tuple[int, int] = (0, 0)  # the era and time of the highest version delivered
    skipped: Place = NOWHERE  # nothing at or before it is delivered any more
    old_before: Place = NOWHERE
    doubted: int = 0  # the certificate under which a closed batch with too few vouches was reported
    forgot_before: int = 0  # short hashes may be missing under certificates with lower numbers
    marks: int = 0  # how many short hashes there are
    kept_bytes: int = 0
    staged_bytes: int = 0
    fork_bytes: int = 0
    forked: bool = False  # its key has signed a fork
    strays: int = 0  # the broadcasts that have been delivered or skipped, beyond `lines`
    unsure: bool = False  # the folder's first handovers named a closed batch here
    believed: int = 0  # the part of `strays` that rests on the peers' word
    conceded: Place = NOWHERE  # it has had evidence that a batch there is gone
    joined: Place = NOWHERE  # of the highest batch that joins other heads
    runs: list[tuple[int, int]] = []  # the last on the highest branch, each with the running total before it
    hole: tuple[Ref, Ref] | None = (
        None  # the highest batch that was lacking before a window, and that window's end
    )
    stretches: list[tuple[Place, Ref]] = []  # `skipped` and `last`, as they were before its last skips
    side: Ref | None = None  # the end of a joined branch whose window made places old


class Lane:
    def __init__(self, id: int, key: bytes, name: str, own: bool, state: LaneState, agenda: "Agenda") -> None:
        self.id, self.key, self.name, self.own, self.state = id, key, name, own, state
        self.urgent = bool(id & 1)
        self.caught_up = False  # rule 12: until then the member neither signs nor votes here
        self.records: dict[Ref, Record] = {}  # the latest of those on disk
        self.newly_held: list[Ref] = []
        self.tasks = Tasks()
        self.gaps: list[Ref] = []  # those are fetching up to these batches, each before a window
        self.traced: dict[Ref, Header] = {}  # of those gaps, so that peers can find what lies before a hole
        self.gap_since = 0.0
        self.ancestor: Ref | None = None  # the batch that one is fetching, if that leads to a head
        self.piled_bytes = 0  # of the later batches that have been kept since, and wait behind it
        self.awaited: tuple[str, ...] = ()  # the peers without whose answer it may not skip
        self.due_back: tuple[str, ...] = ()  # its first delivery waits until one of these returns
        self.unserved = False  # it has just asked in vain for a batch of a gap
        self.walks = False  # it is in the middle of batches that must not be pruned
        self.progressed_at = -math.inf  # when fetching last made progress
        self._fetched = 0  # bytes since then
        self.fetched_at = -math.inf  # the same, by the measure of the slowest link
        self._trickled = 0
        self.pushed_at = -math.inf  # when it last sent a piece of an own batch that a quorum still lacked
        self.follow_at = -math.inf  # rule 8: when one member's word is next enough
        self.steps = 0  # how many more rows it may work through in this tick
        self.due = math.inf
        self._agenda = agenda

    @property
    def given_up(self) -> bool:
        return self.state.skipped == EVERYWHERE

    @property
    def gap(self) -> Ref | None:
        """The one that it has had longest."""
        return self.gaps[0] if self.gaps else None

    def is_old(self, ref: Ref) -> bool:
        return ref < self.state.old_before

    def has_had_gap(self, since: float) -> bool:
        return self.gap is not None and self.gap_since <= since

    def is_in_gap(self, ref: Ref) -> bool:
        """Whether it will be old once the present delivery is done."""
        return self.gap is not None and ref[:3] <= self.gap[:3]

    def is_skipped(self, ref: Ref) -> bool:
        return ref[:3] <= self.state.skipped

    def lacks(self, ref: Ref, lines: int, run: int = 0) -> int:
        """How many broadcasts lead up to an undelivered batch, whose running total is `lines`.

        If its child's `run` is known, none of a later run's broadcasts is among them.
        """
        state = self.state
        shared = min([state.lines, *(before for each, before in state.runs if each > run > 0)])
        return lines - shared if ref.place > state.delivered and lines > shared else lines

    def note_run(self, record: Record) -> None:
        """The highest branch now ends with this batch."""
        state, run, before = self.state, record.header.run, record.header.lines - record.count
        if not state.runs or state.runs[-1][0] != run:
            earlier = [each for each in state.runs if each[0] < run and each[1] < before]
            state.runs = [*earlier, (run, before)][-_KEPT_RUNS:]

    def account(self, ref: Ref, lines: int, count: int) -> None:
        """So many broadcasts up to this batch have been delivered or skipped."""
        state = self.state
        if ref[:3] > state.delivered:
            count -= lines - state.lines
            state.delivered, state.lines = ref.place, lines
        if count > 0:
            state.strays = min(state.strays + count, MAX_COUNT)
        self.changed()

    def note_progress(self, size: int, enough: int, now: float) -> None:
        self._fetched += size
        self._trickled += size
        if self._trickled >= _TRICKLE_BYTES:
            self._trickled, self.fetched_at = 0, now
        if self._fetched >= enough:
            self._fetched, self.progressed_at = 0, now

    def stir(self) -> None:
        """Something has happened that the rules must look at in this tick."""
        self._agenda.stirred[self] = None

    def wake(self, at: float) -> None:
        """The rules set all their timers anew each time they look at the lane."""
        if at < self.due:
            self.due = at

    def changed(self) -> None:
        """Its state must be in the next commit."""
        self._agenda.changed[self] = None


class Agenda:
    def __init__(self) -> None:
        self.stirred: dict[Lane, None] = {}
        self.changed: dict[Lane, None] = {}
