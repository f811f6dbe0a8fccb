"""What can be asked of the catalog: commands, which go through the log, and queries, which do not.

Each names the type of its result. Applying a command twice does no harm, so a client that is unsure, or that
has restarted, simply sends it again.
"""

from collections.abc import Iterator
from typing import Any, Generic, Literal, TypeVar

from msgspec import Struct

from rbfoundry import api
from rbfoundry.catalog.parcels import Sealed, unwrap
from rbfoundry.catalog.records import (
    AnyJob,
    CheckJob,
    Evidence,
    Leader,
    RecheckRecord,
    Record,
    Stamp,
    VerdictRecord,
)
from rbfoundry.core.errors import InputError

R = TypeVar("R")


class Fenced(InputError):
    """Another coordinator leads now, and nothing that the sender sent was kept."""


ERRORS: dict[str, type[InputError]] = {
    kind.__name__: kind
    for kind in (InputError, Fenced, api.NotFound, api.Forbidden, api.Conflict, api.Overloaded)
}
"""A rejection's message starts with one of these names and a colon."""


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

    If `stale`, the writer's lease is over, and nothing was kept. `proven` is for an offer's text.
    """

    repeated: tuple[str, ...] = ()
    refusals: tuple[str, ...] = ()
    stale: bool = False
    proven: bool = False


class Write(Command[Receipt], frozen=True):
    """Something that a worker saves under its lease."""

    stamp: Stamp


class SaveVerdicts(Write, frozen=True):
    verdicts: tuple[VerdictRecord, ...]


class Offer(Write, frozen=True):
    """Save the evidence on one discovered text, a piece for each model."""

    evidence: tuple[Evidence, ...]
    job: str | None = None


class SaveLive(Write, frozen=True):
    key: str
    attempt: int
    run: api.LiveRun


class SaveCheck(Write, frozen=True):
    """`body` is the verdict for the engineer. `evidence` is None if the check gave nothing to keep."""

    job: str
    body: bytes
    evidence: Evidence | None


class Finding(Record, frozen=True):
    """An audit's word on the verdict at `position`: a pass's re-check, or what is wrong with the record."""

    position: int
    recheck: RecheckRecord | None = None
    problem: str | None = None


class SaveAudit(Write, frozen=True):
    audit: str
    start: int
    end: int
    findings: tuple[Finding, ...]


# From coordinators


class TakeLead(Command[Leader], frozen=True):
    """Become the active coordinator, unless the one in `seen` has been heard from or replaced since."""

    number: int
    seen: Leader


class Supervise(Command[None], frozen=True):
    """The active coordinator's news: effort so far, requests whose time is up, and silent workers.

    The requests `near_end` are nearly up, so the live runs of their winners can begin.
    """

    epoch: int
    efforts: dict[str, api.Effort]
    time_up: tuple[str, ...]
    expired: tuple[Stamp, ...]
    near_end: tuple[str, ...] = ()


class Submit(Command[api.Request], frozen=True):
    """`impossible` is the theorem that answers the question at once, if there is one."""

    id: str
    engineer: str
    question: api.Question
    impossible: str | None


class Cancel(Command[api.Request], frozen=True):
    id: str
    by: api.Engineer


class SubmitCheck(Command[api.Check], frozen=True):
    job: CheckJob


class CancelCheck(Command[api.Check], frozen=True):
    id: str
    by: api.Engineer


class StartAudit(Command[api.Audit], frozen=True):
    id: str


class Withdraw(Command[api.Withdrawal], frozen=True):
    build: str
    by: str


class Revoke(Command[None], frozen=True):
    """Refuse a token from now on."""

    token_id: str


class Restored(Command[None], frozen=True):
    """The first command of a ledger made from a backup. What was proved before it must be proved again."""


AnyWrite = SaveVerdicts | Offer | SaveLive | SaveCheck | SaveAudit
WorkerCommand = Join | AnyWrite
CoordinatorCommand = (
    TakeLead
    | Supervise
    | Submit
    | Cancel
    | SubmitCheck
    | CancelCheck
    | StartAudit
    | Withdraw
    | Revoke
    | Restored
)


# Queries


class GetRequest(Query[api.Request], frozen=True):
    id: str


class ListRequests(Query[list[api.Request]], frozen=True):
    engineer: str | None
    open_only: bool
    limit: int
    before: str | None


class GetCheck(Query[api.Check], frozen=True):
    id: str


class GetAudit(Query[api.Audit], frozen=True):
    id: str


class ShowKey(Query[api.KeyReport], frozen=True):
    prefix: str


class ListAlarms(Query[list[api.Alarm]], frozen=True):
    limit: int


class PreviewWithdrawal(Query[api.Withdrawal], frozen=True):
    build: str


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


class PackedRow(Record, frozen=True, gc=False):
    """A stored row, from position `first` on. The reader may not have those at the `withheld` positions."""

    first: int
    content: bytes
    unsaved: list[int]
    withheld: list[int]


class PackedPage(Record, frozen=True):
    """A Page whose verdicts are still in their rows, which may reach past both its ends."""

    rows: list[PackedRow]
    start: int
    next: int
    end: int
    lineage: str

    def verdicts(self) -> Iterator[tuple[int, Sealed]]:
        for row in self.rows:
            for position, verdict in enumerate(unwrap(row.content, row.unsaved), row.first):
                if self.start <= position < self.next and position not in row.withheld:
                    yield position, verdict


class ReadPacked(Query[PackedPage], frozen=True):
    """ReadVerdicts for a reader of many, who takes on the work of opening them."""

    start: int
    limit: int
    keep: Literal["feed", "trusted"]
    lineage: str | None = None


class Known(Record, frozen=True):
    """What is proven for a scope: its front as (messages, steps), and texts of any size as (source, n)."""

    front: tuple[tuple[int, int], ...] = ()
    seeds: tuple[tuple[str, int], ...] = ()


class Changes(Record, frozen=True):
    """The present state of whatever changed after some version, or of all open work if `whole`."""

    version: int
    whole: bool
    leader: Leader
    counts: api.Counts
    generation: int
    withdrawn: tuple[str, ...]
    revoked: tuple[str, ...]
    requests: list[api.Request]
    known: dict[str, Known]
    jobs: dict[str, AnyJob | None]
    audits: list[api.Audit]
    leases: list[Stamp]
    restored_at: float = 0.0


class GetChanges(Query[Changes], frozen=True):
    """Waits while nothing has changed. `after` None asks for the whole."""

    after: int | None


AnyQuery = (
    GetRequest
    | ListRequests
    | GetCheck
    | GetAudit
    | ShowKey
    | ListAlarms
    | PreviewWithdrawal
    | GetTotals
    | ReadVerdicts
    | ReadPacked
    | GetChanges
)


def result_type(message: Command[Any] | Query[Any]) -> Any:
    """The R that the message's class was declared with."""
    return type(message).__orig_bases__[0].__args__[0]  # type: ignore[union-attr]
