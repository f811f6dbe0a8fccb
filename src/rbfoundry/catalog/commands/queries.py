"""Queries. Neither the work for one nor its reply grows with the ledger: what might, comes in pages."""

from typing import Literal

from msgspec import Struct, field

from rbfoundry import api
from rbfoundry.catalog.commands.kinds import Query
from rbfoundry.catalog.records import (
    AnyJob,
    Bearings,
    Indexed,
    Leader,
    Order,
    ProtocolStart,
    Record,
    RequestRecord,
    SearchRecord,
    Staff,
    Stamp,
    VerdictRecord,
)
from rbfoundry.core.problem import FamilyId, ProblemId
from rbfoundry.language.tariff import Charges


class GetRequest(Query[api.Request], frozen=True):
    id: str


class GetBatch(Query[api.Batch], frozen=True):
    id: str
    after: str = ""


class BatchPage(Record, frozen=True):
    """The `batch` comes without its `answers`. Each is JSON, unless a coordinator has to add to it."""

    batch: api.Batch
    answers: list[bytes | api.BatchAnswer]


class GetBatchPage(Query[BatchPage], frozen=True):
    """As `GetBatch`, for a coordinator that only passes the answers on."""

    id: str
    after: str = ""


class AwaitBatch(Query[bool], frozen=True):
    """Waits until `GetBatch` has news, and says whether it has. The leader is thus spared the answers."""

    id: str
    after: str = ""


class Listing(Record, frozen=True):
    """If there may be more, `next` is the `before` that asks for them."""

    requests: list[api.Request]
    next: str | None


class ListRequests(Query[Listing], frozen=True):
    engineer: str | None
    open_only: bool
    limit: int
    before: str | None
    text: str | None = None
    n: int | None = None
    outcome: api.Ending | None = None


class GetTexts(Query[list[str]], frozen=True):
    """The first few of these, or as a rule all."""

    digests: tuple[str, ...]


class WhichTeach(Query[list[bool]], frozen=True):
    """For each text, whether the learner may have what is made from it. Not so for an engineer's file."""

    digests: tuple[str, ...]


class IsProven(Query[bool], frozen=True):
    """Whether a proof stands of the plan with this `plan_digest`."""

    digest: str


class TaskPage(Record, frozen=True):
    subject: str
    """Empty if the work is not on this page."""
    next: tuple[str, str] | None


class FindTask(Query[TaskPage], frozen=True):
    """Look for the background work that has this id. `after` is the last page's `next`."""

    id: str
    after: tuple[str, str] = "", ""


class GetAtlas(Query[api.Atlas], frozen=True):
    after: str | None


class GetCheck(Query[api.Check], frozen=True):
    id: str


class CheckListing(Record, frozen=True):
    """If there may be more, `next` is the `before` that asks for them."""

    checks: list[api.ListedCheck]
    next: str | None


class ListChecks(Query[CheckListing], frozen=True):
    engineer: str | None
    limit: int
    before: str | None


class GetAudit(Query[api.Audit], frozen=True):
    id: str


class PlanPlace(Record, frozen=True):
    """Picks one of the plans that share a key: that with these charges, from an origin of a request."""

    request: str
    origin: str
    charges: Charges


class ShowKey(Query[api.KeyReport], frozen=True):
    prefix: str
    place: PlanPlace | None = None


class ListAlarms(Query[list[api.Alarm]], frozen=True):
    """Newest first, from below the number `before`."""

    limit: int
    before: int | None = None


class ListHanded(Query[list[str]], frozen=True):
    """A page of the requests and checks that were given a key, in the order of their ids."""

    key: str
    after: str


class Reliance(Record, frozen=True):
    """Some of what rests on a build. If there may be more, `next` is the `start` that asks for it."""

    withdrawal: api.Withdrawal
    next: tuple[str, str, str] | None


class PreviewWithdrawal(Query[Reliance], frozen=True):
    build: str
    start: tuple[str, str, str] | None = None


class Totals(Record, frozen=True):
    counts: api.Counts
    builds: tuple[api.Build, ...]


class GetTotals(Query[Totals], frozen=True):
    pass


class Page(Record, frozen=True):
    """Verdicts with their positions. The next page starts at `next`, and the ledger ends at `end`.

    Within one `lineage`, pages never change. It differs between ledgers, and after a dispute or withdrawal.
    """

    verdicts: list[tuple[int, VerdictRecord]]
    start: int
    next: int
    end: int
    lineage: str


class ReadVerdicts(Query[Page], frozen=True):
    """Look at up to `limit` positions. "feed" keeps what the learner may count, "trusted" what stands.

    It waits while there is nothing at `start` and the lineage is still `lineage`.
    """

    start: int
    limit: int
    keep: Literal["feed", "trusted"]
    lineage: str | None = None


class Doubts(Record, frozen=True):
    """What has left the feed between two lineages: the `verdicts` of disputed keys, and checkers' `builds`.

    If it `is_unbounded`, any verdict may have.
    """

    since: str
    lineage: str
    is_unbounded: bool
    verdicts: tuple[tuple[int, VerdictRecord], ...] = ()
    builds: tuple[str, ...] = ()


class GetDoubts(Query[Doubts], frozen=True):
    since: str


class Proven(Record, frozen=True):
    """A text on a problem's front, with its key under each of the models, in the order of their names.

    A plan's `source` is only a start for the search, and is empty if there was no room for it.
    """

    entry: Indexed
    source: str
    keys: tuple[str, ...]


KEY_START = 16


class PlanStart(Record, frozen=True):
    """A plan that `is_proven`, or awaits a new proof. It `teaches` if the learner may have it."""

    source: str
    key: str
    teaches: bool
    is_proven: bool


class Hints(Record, frozen=True):
    """Plans' digests for one problem, with their ranks as the `names` in an answer, or as `orders`."""

    names: list[tuple[str, tuple[str, ...]]]
    orders: list[tuple[str, Order]]


class Group(Struct, array_like=True):
    """All that a task reads: a request, its problems' fronts, and what may serve those that it prices.

    That is their families' `latest` plans, those of the `hints`, and the protocols of their size. It has
    only the texts that the worker lacks, and if it `has_more`, only some. None is a plan that is ruled out.
    """

    record: RequestRecord
    fronts: dict[ProblemId, tuple[Proven, ...]]
    lineage: str
    disputed: frozenset[str] = frozenset()
    """If the lineage is new to the worker, the first `KEY_START` digits of each disputed key."""
    latest: dict[FamilyId, list[tuple[str, Bearings]]] = {}
    hints: dict[ProblemId, Hints] = {}
    plans: dict[str, PlanStart | None] = {}
    protocols: list[ProtocolStart] = []
    last_protocol: str = ""
    has_more: bool = False


class GetGroup(Query[Group], frozen=True):
    """As of a `lineage`, the worker has some `plans`, and each size's `protocols` up to a `last_protocol`."""

    request: str
    priced: tuple[ProblemId, ...] = ()
    lineage: str = ""
    plans: frozenset[str] = frozenset()
    protocols: dict[int, str] = field(default_factory=dict)


class ProblemState(Record, frozen=True):
    """A size's search and front.

    `reserve` are its other undisputed texts, which are beaten or await new proofs.
    While a request is open, `brief` are those of them that are the simplest within some limits.
    """

    record: SearchRecord
    front: tuple[Proven, ...]
    reserve: tuple[Indexed, ...] = ()
    brief: tuple[Proven, ...] = ()


class Cursor(Record, frozen=True):
    """How far a coordinator has read: all changes up to `version`, and `done` items of the next.

    While it is still being told of the open work, `listing` is the next table and key. While it is behind
    with batches, it may be `ahead` with the rest, by the same two numbers.
    """

    version: int
    done: int = 0
    listing: tuple[int, str] | None = None
    ahead: tuple[int, int] | None = None

    @property
    def urgent(self) -> int:
        """The version up to which it has read all but the changes of batches' requests and their jobs."""
        return self.ahead[0] if self.ahead else self.version


class Changes(Struct):
    """The present state of some of what changed after a cursor. The next page starts at `cursor`.

    If it is `fresh`, the reader forgets all that it knew, and this page begins a listing of all open work.
    `families` have had all their problems sent, and `recent` ones are worth asking for. `attempts` gives, by
    a protocol's key, the number of its next live run, or 0 if it needs none. A check comes without its texts.
    `ledger` tells this ledger from any other. `staff` is as it was last reported.
    `cancelled` says, by the id of background work, whether that is cancelled now.
    """

    cursor: Cursor
    fresh: bool
    leader: Leader
    counts: api.Counts
    generation: int
    withdrawn: list[str]
    revoked: list[str]
    restored_as: str
    requests: dict[str, RequestRecord] = {}
    """Open ones. One that is `confirming` comes without its plans."""
    closed: list[str] = []
    jobs: dict[str, AnyJob | None] = {}
    audits: dict[str, api.Audit] = {}
    leases: list[Stamp] = []
    problems: dict[ProblemId, ProblemState] = {}
    searches: dict[ProblemId, SearchRecord] = {}
    """Of the problems of the page's requests on networks."""
    attempts: dict[str, int] = {}
    families: list[FamilyId] = []
    recent: list[FamilyId] = []
    ledger: str = ""
    staff: Staff = Staff()
    lease_epoch: int = 0
    """That of the latest lease. One up to it has ended, unless the listing that begins here has it."""
    cancelled: dict[str, bool] = {}
    lineage: str = ""
    is_reading: bool = False
    roster: dict[str, bool] = {}
    """In a fresh page, whether the cluster is still meant to have each worker."""


class GetChanges(Query[Changes], frozen=True):
    """Waits while nothing has changed. Without a cursor, it starts afresh.

    It also asks for whole `families`. A standby is not `leading`. It gets no items, and only what concerns
    the whole cluster.
    """

    cursor: Cursor | None
    families: tuple[FamilyId, ...] = ()
    leading: bool = True


AnyQuery = (
    GetRequest
    | GetBatch
    | GetBatchPage
    | AwaitBatch
    | ListRequests
    | GetTexts
    | WhichTeach
    | IsProven
    | GetGroup
    | FindTask
    | GetAtlas
    | GetCheck
    | ListChecks
    | GetAudit
    | ShowKey
    | ListAlarms
    | ListHanded
    | PreviewWithdrawal
    | GetTotals
    | ReadVerdicts
    | GetDoubts
    | GetChanges
)
