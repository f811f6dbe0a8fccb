"""The records, commands and tables of formats 1 to 7 that differ from today's."""

from msgspec import field

from rbfoundry import api
from rbfoundry.api import Effort, Gain, OfferResult, Outcome, Question, RequestState
from rbfoundry.catalog import records, tables
from rbfoundry.catalog.commands import Command, Write
from rbfoundry.catalog.records import (
    Aim,
    Bearings,
    CheckJob,
    Evidence,
    Job,
    Lease,
    OffersJob,
    Order,
    Record,
    Staff,
    Stamp,
    decode,
)
from rbfoundry.catalog.tables import META_KEY, Declared
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem, ProblemId
from rbfoundry.language.tariff import Charges
from rbfoundry.ledger.application import Reader


class Meta(records.Meta):
    upgraded: bool = False
    """Whether a command of format 4 or later has been applied."""


class Indexed(Record, frozen=True):
    digest: str
    messages: int
    steps: int
    lines: int
    grown: bool = False
    number: int = 0
    savings: tuple[int, ...] | None = None
    offered: bool = False
    arrival: float = 0.0


class Twin(Record, frozen=True):
    key: str
    covers: bool


class IndexedPlan(Record, frozen=True):
    digest: str
    order: Order
    charges: Charges
    number: int = 0
    lines: int = 0
    arrival: float = 0.0
    builds: tuple[str, ...] = ()
    era: float = 0.0


class Origin(Record, frozen=True):
    problem_id: ProblemId
    nodes: tuple[str, ...]
    lower_bound: int | None
    installed: tuple[str, Order] | None = None
    began: Effort = Effort()
    plan: IndexedPlan | None = None
    least_delay: int = 0

    @property
    def name(self) -> str:
        return self.nodes[0]

    @property
    def ranks(self) -> tuple[str, ...]:
        """Those of its plan."""
        return tuple(self.nodes[place] for place in self.plan.order) if self.plan else ()


class Origins(Record, frozen=True):
    each: tuple[Origin, ...]
    nodes: tuple[str, ...]
    warnings: tuple[str, ...] = ()
    ruled_out: str | None = None
    run: str | None = None
    generation: int = 0
    unasked: tuple[Origin, ...] = ()

    def of_whole_network(self) -> "Origins":
        each = sorted((*self.each, *self.unasked), key=lambda one: self.nodes.index(one.name))
        return Origins(tuple(each), self.nodes)

    def by_problem(self) -> dict[ProblemId, list[Origin]]:
        alike: dict[ProblemId, list[Origin]] = {}
        for origin in self.each:
            alike.setdefault(origin.problem_id, []).append(origin)
        return alike


class SearchRecord(Record, frozen=True):
    effort: Effort = Effort()
    gained_at: float = 0.0
    failures: tuple[str, ...] = ()
    generation: int = 0
    aims: dict[int, Aim] = field(default_factory=dict)
    resized: tuple[str, ...] = ()
    unproven: tuple[tuple[int, ...], ...] = ()
    format: int = 4
    given_up: tuple[str, ...] = ()


class RequestRecord(Record, frozen=True):
    id: str
    number: int
    engineer: str
    question: Question
    state: RequestState
    submitted: float
    finished: float | None = None
    effort: Effort = Effort()
    outcome: Outcome | None = None
    reason: str | None = None
    texts: tuple[str, ...] = ()
    nearest: str | None = None
    simplest: str | None = None
    searched: Effort = Effort()
    failures: tuple[str, ...] = ()
    origins: Origins | None = None
    offers: tuple[OfferResult, ...] = ()
    has_history: bool = False
    history: tuple[Gain, ...] = ()
    fronts: dict[ProblemId, list[IndexedPlan]] = field(default_factory=dict)
    given_up: tuple[str, ...] = ()
    format: int = 6
    checked: str | None = None

    @property
    def offers_job(self) -> str | None:
        """The id of the job that it waits for, while its offered protocols have no results."""
        return f"offers/{self.id}" if self.question.offered and not (self.offers or self.closed) else None

    @property
    def closed(self) -> bool:
        return self.state in ("done", "cancelled")


class LiveJob(Job, frozen=True):
    key: str
    source: str
    model: Model
    attempt: int = 1


class RunPlan(Record, frozen=True):
    digest: str
    key: str
    ranks: tuple[str, ...]


class PlansLiveJob(Job, frozen=True):
    key: str
    request: str
    problem: Problem
    plans: tuple[RunPlan, ...]
    attempt: int = 1


class ReproveJob(Job, frozen=True):
    source: str
    models: tuple[Model, ...]
    plan: Problem | None = None
    order: Order = ()


class Report(Command[None], frozen=True):
    epoch: int
    expired: tuple[Stamp, ...] = ()
    searches: dict[ProblemId, SearchRecord] = field(default_factory=dict)
    decided: tuple[str, ...] = ()
    all_answers: bool = False
    staff: Staff | None = None
    generation: int | None = None
    is_reading: bool = False
    roster: dict[str, bool | None] = field(default_factory=dict)


class Submit(Command[None], frozen=True):
    id: str
    engineer: str
    question: api.Question
    impossible: str | None
    origins: Origins | None = None


class SubmitAll(Command[None], frozen=True):
    requests: tuple[Submit, ...]


class Supervise(Command[None], frozen=True):
    epoch: int
    efforts: dict[str, Effort]
    time_up: tuple[str, ...]
    expired: tuple[Stamp, ...]
    near_end: tuple[str, ...] = ()


class Offer(Write, frozen=True):
    evidence: tuple[Evidence, ...]
    job: str | None = None
    grown: bool = False
    savings: tuple[int, ...] | None = None
    offered: bool = False


class OfferPlan(Write, frozen=True):
    problem_id: ProblemId
    problem: Problem
    source: str
    order: Order
    bearings: Bearings
    key: str
    charges: Charges
    evidence: Evidence | None
    job: str | None = None
    offered: bool = False
    builds: tuple[str, ...] = ()
    twins: tuple[Twin, ...] = ()


class SaveLive(Write, frozen=True):
    key: str
    attempt: int
    run: api.LiveRun


class SavePlansLive(Write, frozen=True):
    key: str
    attempt: int
    run: api.LiveRun
    plans: tuple[str, ...]
    broken: tuple[str, ...] = ()


class Conversion(Record, frozen=True):
    """The `revision` with which a format began, and the number of the next request to bring up to it."""

    revision: int
    next_request: int | None


AnyLiveJob = LiveJob | PlansLiveJob
StoredJob = AnyLiveJob | CheckJob | ReproveJob | OffersJob


class Tables(tables.Tables):
    """The tables as a command of one `format` sees them. Format 2 stands for 1 too."""

    old_fronts = Declared[Indexed | str]("front")  # problem/messages/steps/digest; up to format 3, the digest
    old_searches = Declared[SearchRecord]("cell")
    old_requests = Declared[RequestRecord]("request")
    old_jobs = Declared[StoredJob]("job")
    old_check_count = Declared[tuple[int, bool]]("check-count")  # how many have a number, and if any has none
    plans = Declared[IndexedPlan]("plan")  # problem/digest/order
    falls_with = Declared[str]("falls-with")  # key/other: a key that is disputed when the first is
    searched = Declared[bool]("searched")  # up to format 3, the questions that had the default effort
    converted = Declared[Conversion]("conversion")  # by format
    recounted = Declared[int]("recounted")  # problem: its requests, as far as the conversion has got

    def __init__(self, reader: Reader, now: float, format: int) -> None:
        super().__init__(reader, now, format=format)
        stored = reader.get(META_KEY)
        self.old_meta: Meta = Meta(born=now) if stored is None else decode(stored, Meta)
        self.meta, self.counts = self.old_meta, self.old_meta.counts

    def tied_to(self, key: str) -> list[str]:
        return list(self.falls_with.values(f"{key}/"))


def enqueue(tables: Tables, job: StoredJob) -> None:
    tables.old_jobs.put(job.id, job)
    tables.touch("job", job.id)


def expire(tables: Tables, stamps: tuple[Stamp, ...]) -> None:
    for stamp in stamps:
        if tables.leases.get(stamp.worker) == Lease(stamp):
            tables.leases.put(stamp.worker, Lease(stamp, expired=True))
