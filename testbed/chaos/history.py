"""The history file: every call that a client made, with its times and its reply, one JSON object a line.

It is all that the recorder and the judge share. Times are seconds on one machine's monotonic clock.
"""

import asyncio
import contextlib
import gc
import hashlib
import os
import threading
import time
from collections.abc import AsyncIterator, Iterator, Sequence
from functools import reduce
from operator import or_
from pathlib import Path
from typing import Any, Literal, Self, TypeVar

import msgspec
from msgspec import Struct, field

from rbfoundry import api
from rbfoundry.catalog.commands import Receipt
from rbfoundry.catalog.records import Stamp, VerdictRecord
from rbfoundry.core.errors import InputError
from rbfoundry.ledger.health import Health

FORMAT = 4
"""A history is judged by the release that recorded it."""
Action = Literal["submit", "read", "cancel"]
Setback = Literal[
    "start", "faulty build", "withdrawal", "restore", "failing pricing", "repaired pricing", "dying liar"
]
DiskState = Literal["new", "kept", "old", "empty"]


class Mark(Struct, array_like=True, frozen=True):
    """Stands for one verdict. `digest` covers its text, its body and its note."""

    key: str
    build: str
    outcome: str
    digest: str

    @classmethod
    def of(cls, record: VerdictRecord) -> Self:
        digest = hashlib.sha256(msgspec.msgpack.encode(record)).hexdigest()[:16]
        return cls(record.key, record.build, record.outcome, digest)


class Event(Struct, tag=True, omit_defaults=True):
    pass


class Began(Event):
    """The first line of a file."""

    format: int
    seed: int


class Struck(Event):
    """`during` are the sharded checks that were running at that moment."""

    fault: str
    victims: Sequence[str]
    during: Sequence[str] = ()
    at: float = field(default_factory=time.monotonic)


class Stuck(Event):
    """The cluster did not recover by itself, though every fault had been healed, or a role met a bug."""

    problem: str
    at: float = field(default_factory=time.monotonic)


class Stored(Event):
    """A verdict that stands in the ledger at the end."""

    position: int
    record: VerdictRecord


class Ended(Event):
    """The final reading is whole. It was made from `since` on, and covers the first `verdicts` positions."""

    since: float
    verdicts: int
    requests: list[api.Request]
    alarms: list[api.Alarm]
    learner: api.LearnerStatus | None
    unknown: list[str]
    """The keys that the ledger took for new when all its verdicts were sent to it again."""


class Restored(Event):
    """What a new ledger that was made from a backup, or a survivor's disk, holds before it has a worker.

    The backup was asked for at `since`, and was whole by `until`.
    """

    since: float
    until: float
    verdicts: list[tuple[int, Mark]]
    requests: list[api.Request]
    unknown: list[str]


class Withdrawn(Event):
    """What engineers were shown once a build of the workers had been withdrawn, after the final reading."""

    withdrawal: api.Withdrawal
    requests: list[api.Request]
    atlas: api.Atlas


class Answered(Event):
    """A request of the small cluster. Unless it `is_new`, it had been answered before that setback.

    `lies` has the faults that each liar's own log shows, in the live run of its plans.
    """

    after: Setback
    is_new: bool
    request: api.Request
    lies: dict[int, list[str]]


class Unlearned(Event):
    """What the learner published once `key` was disputed. The `later` verdicts followed the final reading."""

    key: str
    later: list[tuple[int, VerdictRecord]]
    learner: api.LearnerStatus


class NodeStarted(Event):
    """With `after`, its program has saved the position of the last event that it got."""

    node: str
    disk: DiskState
    after: int | None = None
    lies: bool = False  # it has been taken over, and counts as faulty in the whole history


class NodeInput(Event):
    """Lines that a controller was given. Each is its name, a slash and a rising number."""

    node: str
    lines: list[str]


class NodeOutput(Event):
    """One line that a controller printed, in its own fields."""

    node: str
    printed: dict[str, Any]


class GroupSettled(Event):
    """The last line of a whole history of controllers: the load is over, and they had time to catch up."""


class Call(Event, kw_only=True):
    """`got` is None if it ended in `error`. Unless that is a refusal, the call may have taken effect."""

    started: float = 0.0
    ended: float = 0.0
    error: str = ""


class RequestCall(Call):
    engineer: str
    action: Action
    id: str
    question: api.Question | None = None
    got: api.Request | None = None


class PlansCall(Call):
    """The same, about a request on a network."""

    engineer: str
    action: Action
    id: str
    question: api.Question | None = None
    got: api.Request | None = None


class CheckCall(Call):
    engineer: str
    action: Action
    id: str
    question: api.CheckQuestion | None = None
    got: api.Check | None = None


class AuditCall(Call):
    action: Action
    id: str
    got: api.Audit | None = None


class ShowCall(Call):
    key: str
    got: api.KeyReport | None = None


class AtlasCall(Call):
    got: api.Atlas | None = None


class WithdrawCall(Call):
    build: str
    got: api.Withdrawal | None = None


class StatusCall(Call):
    got: api.Status | None = None


class HealthCall(Call):
    got: Health | None = None


class JoinCall(Call):
    got: Stamp | None = None


class WriteCall(Call):
    """The batch also held the `unsound` passes, whose accounts do not balance."""

    stamp: Stamp
    verdicts: list[Mark]
    got: Receipt | None = None
    unsound: list[Mark] = []


class BarredCall(Call):
    """Its caller had no right to make it. `got` is whether it was served."""

    attempt: str
    got: bool = False


class CountCall(Call):
    """One replica, leader or not, was asked how many verdicts are saved. It may decline."""

    replica: int
    got: int | None = None


class PageCall(Call):
    start: int
    got: list[tuple[int, Mark]] | None = None


_decode = msgspec.json.Decoder(reduce(or_, [*Event.__subclasses__(), *Call.__subclasses__()])).decode

E = TypeVar("E", bound=Event)
C = TypeVar("C", bound=Call)


class Recorder:
    """Writes a history file, from any thread. It is a new one, unless the recorder is to `resume`."""

    def __init__(self, path: Path, seed: int, *, resume: bool = False) -> None:
        try:
            self._file = path.open("ab" if resume else "xb")
        except OSError as error:
            raise InputError(f"{path}: expected a new file to write ({error.strerror})") from error
        self._lock = threading.Lock()
        if not resume:
            self.add(Began(FORMAT, seed))

    def add(self, event: Event) -> None:
        with self._lock:
            self._file.write(msgspec.json.encode(event) + b"\n")
            self._file.flush()

    @contextlib.contextmanager
    def call(self, call: C) -> Iterator[C]:
        """Time the block and record the call, however it ends. The cluster's errors go no further."""
        call.started = time.monotonic()
        try:
            yield call
        except BaseException as error:
            call.error = f"{type(error).__name__}: {error}"
            if not isinstance(error, InputError | api.Unavailable):
                raise
        finally:
            call.ended = time.monotonic()
            self.add(call)

    def close(self) -> None:
        self._file.close()


async def follow(path: Path, *kinds: type[Call]) -> AsyncIterator[Any]:
    """Such calls as end from now on, in a history that another process is writing or is about to begin."""
    starts = tuple(f'{{"type":"{kind.__name__}"'.encode() for kind in kinds)
    while not path.exists():
        await asyncio.sleep(0.05)
    with path.open("rb") as file:
        file.seek(0, os.SEEK_END)
        begun = b""
        while True:
            await asyncio.sleep(0.002)
            *whole, begun = (begun + file.read()).split(b"\n")
            for line in whole:
                if line.startswith(starts):
                    yield _decode(line)


class History:
    def __init__(self, events: Sequence[Event]) -> None:
        self.events = events

    @classmethod
    def read(cls, paths: Sequence[Path]) -> Self:
        """Searching millions of new objects for cycles would take four times as long as decoding them."""
        gc.disable()
        try:
            return cls([event for path in paths for event in _read(path)])
        finally:
            gc.freeze()
            gc.enable()

    def of(self, kind: type[E]) -> list[E]:
        return [event for event in self.events if isinstance(event, kind)]


def _read(path: Path) -> list[Event]:
    events: list[Event] = []
    try:
        with path.open("rb") as file:
            events.extend(map(_decode, file))
    except OSError as error:
        raise InputError(f"{path}: expected a readable history ({error.strerror})") from error
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise InputError(f"{path}, line {len(events) + 1}: expected a history's event ({error})") from error
    if not events or not isinstance(events[0], Began) or events[0].format != FORMAT:
        raise InputError(f"{path}, line 1: expected the start of a history in format {FORMAT}")
    return events
