"""The catalog's layout in the ledger's ordered map: typed tables, counters and the log of changes.

Knows where each record lives, and nothing of when it may be written.
"""

from collections.abc import Iterator
from itertools import islice
from typing import Any, Generic, Literal, TypeVar, cast, get_args

from msgspec import Raw

from rbfoundry import api
from rbfoundry.catalog.memory import RUNS, Memory
from rbfoundry.catalog.records import (
    AnyJob,
    BatchRecord,
    Bearings,
    CheckNumber,
    CheckRecord,
    Indexed,
    KeyEntry,
    Lease,
    Meta,
    PlanText,
    Prepared,
    ProtocolStart,
    RecheckRecord,
    RequestRecord,
    SearchRecord,
    Staff,
    StudyGroup,
    StudyRecord,
    Text,
    Ties,
    decode,
    encode,
)
from rbfoundry.core.problem import FamilyId, ProblemId
from rbfoundry.ledger.application import FORMAT_VERSION, Reader, Store

META_KEY = b"meta"
VERSION_KEY = b"version"
"""Written with every change to open work, and not with verdicts, so that coordinators can wait on it."""
CHANGES_KEPT = 1 << 16
MOST_READ = 1024
"""The rows of one table that a command or query holds decoded."""
EVERYONE = "*"
"""In an index by engineer, the name under which all are listed."""

T = TypeVar("T")
_Read = dict[str, tuple[object, Any]]
"""By key, the type as which a row was read, and its value."""
Subject = Literal[
    "request", "job", "audit", "cell", "live", "cluster", "cancelled", "plans", "bulk", "bulk-job", "closed"
]
"""These words are stored. "cell" is the one for a problem, and only earlier formats wrote "plans"."""
BULK: dict[Subject, Subject] = {"bulk": "request", "bulk-job": "job", "closed": "closed"}
"""The subjects for the requests of batches, their jobs and their ends, and what a reader is told of each."""


def place(number: int) -> str:
    """A number as part of a key that sorts as numbers do."""
    return f"{number:012x}"


def keys_in(packed: bytes) -> list[str]:
    return packed.hex(" ", 32).split()


class Table(Generic[T]):
    """Values of one type under text keys. Writing needs a Store, which only commands are given.

    What it has `read` it does not read again until that is written, so callers must not change a value.
    """

    def __init__(self, reader: Reader, prefix: bytes, kind: Any, read: _Read | None = None) -> None:
        self._reader = reader
        self.prefix = prefix
        self._kind, self._read = kind, read
        self._listed: dict[tuple[str, int], list[tuple[str, T]]] = {}

    def get(self, key: str) -> T | None:
        if (read := self._read) and (known := read.get(key)) and known[0] is self._kind:
            return known[1]  # type: ignore[no-any-return]
        data = self._reader.get(self.prefix + key.encode())
        value: T | None = None if data is None else decode(data, self._kind)
        if read is not None:
            if len(read) >= MOST_READ:
                read.clear()
            read[key] = self._kind, value
        return value

    def has(self, key: str) -> bool:
        return self._reader.get(self.prefix + key.encode()) is not None

    def __getitem__(self, key: str) -> T:
        value = self.get(key)
        if value is None:
            raise KeyError(self.prefix + key.encode())
        return value

    def items(
        self, prefix: str = "", start: str | None = None, reverse: bool = False
    ) -> Iterator[tuple[str, T]]:
        first = None if start is None else self.prefix + start.encode()
        for key, data in self._reader.scan(self.prefix + prefix.encode(), start=first, reverse=reverse):
            yield key[len(self.prefix) :].decode(), decode(data, self._kind)

    def first(self, prefix: str, most: int) -> list[tuple[str, T]]:
        """Its first items under a prefix, for a command that may want them for each of many requests."""
        if self._read is None or (prefix, most) not in self._listed:
            self._listed[prefix, most] = list(islice(self.items(prefix), most))
        return self._listed[prefix, most]

    def values(self, prefix: str = "", start: str | None = None, reverse: bool = False) -> Iterator[T]:
        return (value for _, value in self.items(prefix, start, reverse))

    def page(self, start: str, most: int, most_bytes: int) -> tuple[list[T], str | None]:
        """The values from `start` on, until either limit is reached, and the key at which to go on."""
        values, size = list[T](), 0
        for key, data in self._reader.scan(self.prefix, start=self.prefix + start.encode()):
            if len(values) >= most or size >= most_bytes:
                return values, key[len(self.prefix) :].decode()
            values.append(decode(data, self._kind))
            size += len(data)
        return values, None

    def put(self, key: str, value: T) -> None:
        self._changing(key).put(self.prefix + key.encode(), encode(value))

    def delete(self, key: str) -> None:
        self._changing(key).delete(self.prefix + key.encode())

    def _changing(self, key: str) -> Store:
        if self._read:
            self._read.pop(key, None)
        self._listed.clear()
        return self._reader  # type: ignore[return-value]


class Declared(Generic[T]):
    """A table of `Tables`. It is made on first use, since a command uses few of them."""

    __orig_class__: Any

    def __init__(self, name: str) -> None:
        self.prefix = f"{name}/".encode()

    def __set_name__(self, owner: type, attribute: str) -> None:
        self._attribute, (self._kind,) = attribute, get_args(self.__orig_class__)

    def __get__(self, tables: "Tables", owner: type) -> Table[T]:
        read = None if tables.read is None else tables.read.setdefault(self.prefix, {})
        table: Table[T] = Table(tables.reader, self.prefix, self._kind, read)
        setattr(tables, self._attribute, table)
        return table


class Tables:
    """The catalog as one command or query sees it. `now` is the time that the log gave the command."""

    # Only ever added to, like the verdicts themselves, which `sequence` keeps under "v".
    keys = Declared[list[KeyEntry]]("k")
    rechecks = Declared[list[RecheckRecord]]("recheck")  # by key
    live = Declared[list[api.LiveRun]]("live")  # by key, and after a restore by key/era
    disputes = Declared[list[int]]("dispute")  # key: its alarms' numbers
    alarms = Declared[api.Alarm]("alarm")  # by number
    texts = Declared[Text]("text")  # by digest
    plan_texts = Declared[PlanText]("text")  # the same rows, only for reading
    sized = Declared[ProtocolStart]("sized")  # n/revision/family/digest, for the sizes that networks have
    fronts = Declared[Indexed]("front")  # problem/digest/order
    latest_plans = Declared[list[tuple[str, Bearings]]]("latest-plan")  # family: plans' digests, newest first
    latest_plans_unread = Declared[list[tuple[str, Raw]]]("latest-plan")
    shown_plans = Declared[list[tuple[str, tuple[str, ...]]]](
        "shown-plan"
    )  # family/origin/a digest of the nodes' names: the digests and ranks in its answers, newest first
    planned = Declared[int]("planned")  # family: how many plans were indexed
    ties = Declared[Ties]("ties")  # by a plan's key
    plan_runs = Declared[list[str]]("plan-run")  # a plan's key: the keys of its live runs
    plan_homes = Declared[tuple[ProblemId, str]]("plan-home")  # a plan's key: its latest problem and origin
    designs = Declared[str]("design")  # a digest of a request's problems: the latest such request
    handed = Declared[str]("handed")  # key/id: a request or check that got the key; build/id: one refused
    numbered = Declared[str]("numbered")  # engineer or "*"/number: a request

    searches = Declared[SearchRecord]("cell")  # by problem
    waiting_ties = Declared[list[tuple[str, str]]]("waiting-tie")  # a key with no pass: its disputed ties
    asked = Declared[int]("asked")  # problem: its requests
    recent = Declared[list[FamilyId]](
        "recent"
    )  # "": the families that requests have waited for, latest first
    last_proved = Declared[int]("last-proved")  # size: the count of requests at its latest protocol
    last_planned = Declared[list[tuple[ProblemId, int]]]("last-planned")  # family: the same, by problem
    repeats = Declared[str]("repeat")  # a question's digest: one of all that its answer drew on
    requests = Declared[RequestRecord]("request")
    open = Declared[str]("open")  # problem/id, or network/id: an open request
    waiting = Declared[str]("waiting")  # as `numbered`, for the open ones
    prepared = Declared[Prepared]("prepared")  # build/generation/a digest of the question
    batches = Declared[BatchRecord]("batch")
    batched = Declared[bytes]("batched")  # batch/index: a digest of the question
    batch_open = Declared[str]("batch-open")  # batch/id: an open request
    batch_ends = Declared[tuple[int, str | None]]("batch-end")  # batch/position: an index, and any refusal
    studies = Declared[StudyRecord]("study")
    study_questions = Declared[bytes]("study-question")  # by study, as JSON
    study_notes = Declared[tuple[str, ...]]("study-notes")  # by study
    study_groups = Declared[StudyGroup]("study-group")  # study/index
    numbered_studies = Declared[str]("numbered-study")  # by number
    open_studies = Declared[list[str]]("open-studies")  # ""
    load = Declared[int]("load")  # engineer: their open requests and checks
    jobs = Declared[AnyJob]("job")
    checks = Declared[CheckRecord]("check")
    checked = Declared[tuple[str, int, int]]("checked")  # model/n/messages/digest: a pass's key and costs
    check_numbers = Declared[CheckNumber]("check-number")  # by id
    numbered_checks = Declared[str]("numbered-check")  # as `numbered`
    check_count = Declared[int]("check-count")  # ""
    relied = Declared[dict[str, str]](
        "relied"
    )  # a check or a plan's entry: the key that each build gave it, before it was redone
    audits = Declared[api.Audit]("audit")
    audited = Declared[int]("audited")  # audit/start: end, for ranges done early
    cancelled = Declared[str]("cancelled")  # the id of background work: its subject
    leases = Declared[Lease]("lease")  # by worker
    staff = Declared[Staff]("staff")  # "": as last reported
    roster = Declared[bool]("roster")  # by worker: whether the cluster is still meant to have it
    builds = Declared[api.Build]("build")
    changes = Declared[list[tuple[Subject, str]]]("change")

    def __init__(
        self,
        reader: Reader,
        now: float = 0.0,
        memory: dict[type, Any] | None = None,
        format: int = FORMAT_VERSION,
        read: dict[bytes, _Read] | None = None,
    ) -> None:
        """With somewhere to keep what is `read`, nothing else may write to the store while it is in use."""
        self.read = read
        self.reader = reader
        self.format = format
        """That of the command being applied, which must do now what it did when it was acknowledged."""
        memory = {} if memory is None else memory
        self.known: Memory = memory.get(Memory) or memory.setdefault(Memory, Memory())
        self.now = now
        stored = reader.get(META_KEY)
        self.meta: Meta = Meta(born=now) if stored is None else decode(stored, Meta)
        self.counts = self.meta.counts
        self._touched: dict[tuple[Subject, str], None] = {}

    def tied_to(self, key: str) -> list[str]:
        """The keys that are disputed when this one is. For a protocol that reads every plan's row."""
        if ties := self.ties.get(key):
            return sorted(keys_in(ties.covering))
        twin = bytes.fromhex(key)
        rows = ((plan, ties.others + ties.covering) for plan, ties in self.ties.items())
        return [plan for plan, twins in rows if twin in twins and key in keys_in(twins)]

    def touch(self, subject: Subject, name: str = "", is_of_plans: bool = False) -> None:
        """Tell the coordinators that something changed, unless it is a plan or a run of plans."""
        if subject in ("cell", "live", "cluster"):
            changed = {"cell": name, "live": name if is_of_plans else RUNS}.get(subject)
            self.known.advance(self.meta.revision, changed)
            self.meta.revision += 1
        if self.format < 10:
            self._touched["request" if subject == "closed" else BULK.get(subject, subject), name] = None
        elif not is_of_plans:
            self._touched[subject, name] = None

    def touch_request(self, record: RequestRecord) -> None:
        self.touch(("closed" if record.closed else "bulk") if record.bulk else "request", record.id)

    def touched(self, subject: Subject) -> list[str]:
        return [name for about, name in self._touched if about == subject]

    @property
    def next_version(self) -> int:
        """What `finish` will leave, if nothing more is touched."""
        return self.meta.version + bool(self._touched)

    def finish(self) -> None:
        """End a command."""
        store = cast(Store, self.reader)
        if self._touched:
            self.meta.version += 1
            self.changes.put(place(self.meta.version), list(self._touched))
            if self.meta.version > CHANGES_KEPT:
                self.changes.delete(place(self.meta.version - CHANGES_KEPT))
            store.put(VERSION_KEY, encode(self.meta.version))
        store.put(META_KEY, encode(self.meta))
