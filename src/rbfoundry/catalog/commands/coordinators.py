"""The commands that coordinators and operators send."""

from msgspec import field

from rbfoundry import api
from rbfoundry.catalog.commands.kinds import Command
from rbfoundry.catalog.records import (
    CheckJob,
    Leader,
    Origins,
    Prepared,
    Record,
    RequestRecord,
    SearchRecord,
    Staff,
    Stamp,
)
from rbfoundry.core.problem import ProblemId


class TakeLead(Command[Leader], frozen=True):
    """Become the active coordinator, unless the one in `seen` has been heard from or replaced since.

    For the sake of `stranded` workers, one that is still heard from is replaced too.
    """

    number: int
    seen: Leader
    stranded: bool = False


class Report(Command[int], frozen=True):
    """The active coordinator's news: silent workers, its searches' progress, and requests that can close.

    Returns the version of the catalog that holds it.
    """

    epoch: int
    expired: tuple[Stamp, ...] = ()
    searches: dict[ProblemId, SearchRecord] = field(default_factory=dict)
    decided: tuple[str, ...] = ()
    staff: Staff | None = None
    generation: int | None = None
    """The one in which it decided. A later dispute may have taken the answers, so then nothing closes."""
    is_reading: bool = False
    roster: dict[str, bool | None] = field(default_factory=dict)
    """Workers that the cluster is now meant to have, or no longer. None drops the name."""
    confirming: tuple[str, ...] = ()
    """Those of the `decided` whose live run has ended. One that searches again since then is left open."""
    given_up: dict[str, tuple[str, ...]] = field(default_factory=dict)
    """For some of the `decided` on networks, why their answers may lack something better."""


class Submit(Command[api.Request], frozen=True):
    """`impossible` is the theorem that answers it at once, if any. Only a network needs `origins`."""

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


class SubmitBatch(Command[api.Batch], frozen=True):
    """Each question is `prepared`, or has the reason why it is refused, or None if a worker must tell.

    What the sender's `build` has prepared before is not prepared again.
    """

    id: str
    engineer: str
    part: api.BatchPart
    prepared: tuple[Prepared | str | None, ...]
    build: str = ""


class CancelBatch(Command[api.Batch], frozen=True):
    id: str
    by: api.Engineer
    only_known: bool = False


class SubmitCheck(Command[api.Check], frozen=True):
    job: CheckJob


class CancelCheck(Command[api.Check], frozen=True):
    id: str
    by: api.Engineer


class CancelTask(Command[api.Cancellation], frozen=True):
    """Cancel whatever has that id. For background work, the coordinator gives the `subject` behind it.

    If it `may_be_batch` and is one, nothing is cancelled yet, since a batch takes several `CancelBatch`.
    """

    id: str
    by: api.Engineer
    subject: str = ""
    only_audit: bool = False
    may_be_batch: bool = False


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


CoordinatorCommand = (
    TakeLead
    | Report
    | Submit
    | SubmitAll
    | Cancel
    | SubmitBatch
    | CancelBatch
    | SubmitCheck
    | CancelCheck
    | CancelTask
    | StartAudit
    | Withdraw
    | Revoke
    | Restored
)
