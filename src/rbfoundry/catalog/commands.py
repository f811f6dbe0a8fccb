"""What can be asked of the catalog: commands, which go through the log, and queries, which do not.

Each names the type of its result. Applying a command twice does no harm, so a client that is unsure, or that
has restarted, simply sends it again.
"""

from typing import Any, Generic, Literal, TypeVar

from msgspec import Struct

from rbfoundry import api
from rbfoundry.catalog.records import (
    AnyJob,
    Bearings,
    CheckJob,
    Evidence,
    Indexed,
    IndexedPlan,
    Leader,
    Order,
    Origins,
    RecheckRecord,
    Record,
    RequestRecord,
    SearchRecord,
    Staff,
    Stamp,
    VerdictRecord,
)
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.problem import FamilyId, Problem, ProblemId
from rbfoundry.language.tariff import Charges

R = TypeVar("R")


class Fenced(InputError):
    """Another coordinator leads now, and nothing that the sender sent was kept."""


_ERRORS: dict[str, type[InputError]] = {
    kind.__name__: kind
    for kind in (InputError, Fenced, api.NotFound, api.Forbidden, api.Conflict, api.Overloaded)
}


def error_of(rejection: str) -> InputError:
    """A rejection's message starts with the name of its error and a colon."""
    name, _, text = rejection.partition(": ")
    return _ERRORS[name](text) if name in _ERRORS else InputError(rejection)


class Command(Struct, Generic[R], array_like=True, frozen=True, tag=True):
    """Changes the catalog, and gives an R."""


class Query(Struct, Generic[R], array_like=True, frozen=True, tag=True):
    """Reads an R from the catalog."""


# From workers


class Join(Command[Stamp], frozen=True):
    """Take a lease, which ends any earlier one of the same worker.

    If a life joins `again` and finds its name taken, two live workers share that name, and it gets another.
    """

    worker: str
    life: str
    again: bool = False


class Receipt(Record, frozen=True):
    """The keys of a batch that the ledger already had, and why it refused any verdict.

    If `stale`, the writer's lease is over, and nothing was kept. `proven` is for an offer's text. A
    coordinator that has read the changes up to `version` knows of an offer or a live run.
    """

    repeated: tuple[str, ...] = ()
    refusals: tuple[str, ...] = ()
    stale: bool = False
    proven: bool = False
    version: int = 0


class Write(Command[Receipt], frozen=True):
    """Something that a worker saves under its lease."""

    stamp: Stamp


class SaveVerdicts(Write, frozen=True):
    verdicts: tuple[VerdictRecord, ...]


class Offer(Write, frozen=True):
    """Save the evidence on one discovered text, a piece for each model. `Indexed` explains the rest."""

    evidence: tuple[Evidence, ...]
    job: str | None = None
    grown: bool = False
    savings: tuple[int, ...] | None = None


class OfferPlan(Write, frozen=True):
    """Put a plan in the index of `problem`, whose nodes are in canonical order, with what it costs there.

    Without `evidence` it rests on a proof that the ledger has, as it does under a new tariff.
    """

    problem_id: ProblemId
    problem: Problem
    source: str
    order: Order
    bearings: Bearings
    key: str
    charges: Charges
    evidence: Evidence | None
    job: str | None = None


class SaveLive(Write, frozen=True):
    key: str
    attempt: int
    run: api.LiveRun


class SavePlansLive(Write, frozen=True):
    """`key` names the run. A violation disputes the `broken` keys of its `plans`, or else all of them."""

    key: str
    attempt: int
    run: api.LiveRun
    plans: tuple[str, ...]
    broken: tuple[str, ...] = ()


class SaveCheck(Write, frozen=True):
    """`body` is the verdict for the engineer. `evidence` is None if the check gave nothing to keep."""

    job: str
    body: bytes
    evidence: Evidence | None


class Finding(Record, frozen=True):
    """An audit's word on the verdict at `position`: a pass's re-check, or what is wrong with the record."""

    position: int
    recheck: RecheckRecord | None = None
    flaw: str | None = None


class SaveAudit(Write, frozen=True):
    audit: str
    start: int
    end: int
    findings: tuple[Finding, ...]


# From coordinators


class TakeLead(Command[Leader], frozen=True):
    """Become the active coordinator, unless the one in `seen` has been heard from or replaced since.

    For the sake of `stranded` workers, one that is still heard from is replaced too.
    """

    number: int
    seen: Leader
    stranded: bool = False


class Report(Command[int], frozen=True):
    """The active coordinator's news: silent workers, its searches' progress, and requests that can close.

    Returns the version of the catalog that holds it. In the first logs of format 5, no report has
    `all_answers`, and those that format 3 cancelled were then left out of the review of live runs.
    """

    epoch: int
    expired: tuple[Stamp, ...] = ()
    searches: dict[ProblemId, SearchRecord] = {}
    decided: tuple[str, ...] = ()
    all_answers: bool = False
    staff: Staff | None = None


class Submit(Command[api.Request], frozen=True):
    """`impossible` is the theorem that answers the question at once, if there is one."""

    id: str
    engineer: str
    question: api.Question
    impossible: str | None
    origins: Origins | None = None


class Submitted(Record, frozen=True):
    """For each request of a batch, why it was refused, or its record and the number of a view that fits it.

    Most requests of a batch get the same few protocols, which are thus sent once.
    """

    results: list[tuple[RequestRecord, int] | str]
    views: list[api.Request]


class SubmitAll(Command[Submitted], frozen=True):
    requests: tuple[Submit, ...]


class Cancel(Command[api.Request], frozen=True):
    id: str
    by: api.Engineer


class SubmitCheck(Command[api.Check], frozen=True):
    job: CheckJob


class CancelCheck(Command[api.Check], frozen=True):
    id: str
    by: api.Engineer


class CancelTask(Command[api.Cancellation], frozen=True):
    """Cancel whatever has that id. For background work, the coordinator gives the `subject` behind it."""

    id: str
    by: api.Engineer
    subject: str = ""


class StartAudit(Command[api.Audit], frozen=True):
    id: str
    engineer: str | None = None


class Withdraw(Command[api.Withdrawal], frozen=True):
    """Its result lists what the first page of `PreviewWithdrawal` does.

    A build that is `installed` is no typing error, even if no record names it yet.
    """

    build: str
    by: str
    installed: bool = False


class Revoke(Command[None], frozen=True):
    """Refuse a token from now on."""

    token_id: str


class Restored(Command[None], frozen=True):
    """The first command of a ledger made from a backup. What was proved before it must be proved again."""

    origin: str


AnyWrite = SaveVerdicts | Offer | OfferPlan | SaveLive | SavePlansLive | SaveCheck | SaveAudit
WorkerCommand = Join | AnyWrite
CoordinatorCommand = (
    TakeLead
    | Report
    | Submit
    | SubmitAll
    | Cancel
    | SubmitCheck
    | CancelCheck
    | CancelTask
    | StartAudit
    | Withdraw
    | Revoke
    | Restored
)


# Queries. Neither the work for one nor its reply grows with the ledger: what might, comes in pages.


class GetRequest(Query[api.Request], frozen=True):
    id: str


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


class GetText(Query[str], frozen=True):
    digest: str


class IsProven(Query[bool], frozen=True):
    """Whether a proof stands of the plan with this `plan_digest`."""

    digest: str


class Starts(Record, frozen=True):
    """Proven texts: plans, each with its key and bearings, and protocols, each with its model."""

    plans: list[tuple[str, str, Bearings]]
    protocols: list[tuple[str, Model]]
    next: str | None


class GetStarts(Query[Starts], frozen=True):
    """A page of what may serve a problem on a network of `n` nodes. `after` is the last page's `next`."""

    family: FamilyId
    n: int
    after: str = ""


class GetAtlas(Query[api.Atlas], frozen=True):
    after: str | None


class GetCheck(Query[api.Check], frozen=True):
    id: str


class CheckListing(Record, frozen=True):
    """If there may be more, `next` and `among_earlier` go into the query that asks for them."""

    checks: list[api.ListedCheck]
    next: str | None
    among_earlier: bool


class ListChecks(Query[CheckListing], frozen=True):
    engineer: str | None
    limit: int
    before: str | None
    among_earlier: bool = False


class GetAudit(Query[api.Audit], frozen=True):
    id: str


class ShowKey(Query[api.KeyReport], frozen=True):
    prefix: str


class ListAlarms(Query[list[api.Alarm]], frozen=True):
    limit: int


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


class Proven(Record, frozen=True):
    """A protocol on a problem's front, with its key under each of the models, in the order of their names."""

    entry: Indexed
    source: str
    keys: tuple[str, ...]


class ProblemState(Record, frozen=True):
    """`reserve` are its other undisputed texts, which are beaten or await new proofs."""

    record: SearchRecord
    front: tuple[Proven, ...]
    reserve: tuple[Indexed, ...] = ()


class PlanState(Record, frozen=True):
    """A problem on a network, with the plans that stand and that no other beats, each with its text."""

    record: SearchRecord
    front: tuple[tuple[IndexedPlan, str], ...]


class Cursor(Record, frozen=True):
    """How far a coordinator has read: the changes up to `version`, and `done` items of the next.

    While it is still being told of the work that was open then, `listing` is the next table and key.
    """

    version: int
    done: int = 0
    listing: tuple[int, str] | None = None


class Changes(Struct):
    """The present state of some of what changed after a cursor. The next page starts at `cursor`.

    If it is `fresh`, the reader forgets all that it knew, and this page begins a listing of all open work.
    `families` have had all their problems sent, and `recent` ones are worth asking for. `attempts` gives, by
    key, the number of the next live run, or 0 if none is needed. A check comes without its texts.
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
    jobs: dict[str, AnyJob | None] = {}
    audits: dict[str, api.Audit] = {}
    leases: list[Stamp] = []
    problems: dict[ProblemId, ProblemState] = {}
    attempts: dict[str, int] = {}
    families: list[FamilyId] = []
    recent: list[FamilyId] = []
    ledger: str = ""
    staff: Staff = Staff()
    expired: list[Stamp] = []
    cancelled: dict[str, bool] = {}
    plans: dict[ProblemId, PlanState] = {}


class GetChanges(Query[Changes], frozen=True):
    """Waits while nothing has changed. Without a cursor, it starts afresh.

    It also asks for whole `families`, and for some problems `on_networks`. A standby is not `leading`. It
    gets no items, and only what concerns the whole cluster.
    """

    cursor: Cursor | None
    families: tuple[FamilyId, ...] = ()
    leading: bool = True
    on_networks: tuple[ProblemId, ...] = ()


AnyQuery = (
    GetRequest
    | ListRequests
    | GetText
    | IsProven
    | GetStarts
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
    | GetChanges
)


def result_type(message: Command[Any] | Query[Any]) -> Any:
    """The R that the message's class was declared with."""
    return type(message).__orig_bases__[0].__args__[0]  # type: ignore[union-attr]
