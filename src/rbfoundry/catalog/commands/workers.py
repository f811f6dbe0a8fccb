"""The commands that workers send."""

from rbfoundry import api
from rbfoundry.catalog.commands.kinds import Command
from rbfoundry.catalog.records import (
    Bearings,
    Evidence,
    Order,
    Prepared,
    RecheckRecord,
    Record,
    Stamp,
    Ties,
    VerdictRecord,
)
from rbfoundry.core.problem import Problem, ProblemId
from rbfoundry.language.tariff import Charges


class Join(Command[Stamp], frozen=True):
    """Take a lease, which ends any earlier one of the same worker.

    If an incarnation joins `again` and finds its name taken, two live workers share that name, and it gets
    another.
    """

    worker: str
    incarnation: str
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
    withdrawn: bool = False
    """An offer's evidence is from a withdrawn build, and so says nothing."""
    each: tuple[bool, ...] = ()
    """Whether each of several offers is proven."""


class Write(Command[Receipt], frozen=True):
    """Something that a worker saves under its lease."""

    stamp: Stamp


class SaveVerdicts(Write, frozen=True):
    verdicts: tuple[VerdictRecord, ...]


class PlanListing(Record, frozen=True):
    """How a plan enters the index of `problem`, whose nodes are in canonical order, and what it costs there.

    `builds` are those that worked out its charges.
    """

    problem_id: ProblemId
    problem: Problem
    source: str
    order: Order
    bearings: Bearings
    key: str
    charges: Charges
    builds: tuple[str, ...]
    twins: Ties


class Offer(Write, frozen=True):
    """Save the evidence on one text for the atlas, a piece for each model. `Indexed` explains the rest.

    A `plan` needs no evidence if the ledger has its proof, as it does under a new tariff.
    """

    evidence: tuple[Evidence, ...]
    job: str | None = None
    grown: bool = False
    savings: tuple[int, ...] | None = None
    offered: bool = False
    plan: PlanListing | None = None
    arrival: float | None = None
    """The seconds for which its problem had been searched, if the ledger has yet to hear of them."""


class OfferAll(Write, frozen=True):
    """A task's plans in one write. If one is unfit, all are refused. A batch's write `yields`."""

    offers: tuple[Offer, ...]
    yields: bool = False


class SaveOffers(Write, frozen=True):
    """What came of the protocols that a request offered. Their proofs are saved already."""

    request: str
    results: tuple[api.OfferResult, ...]


class SavePrepared(Write, frozen=True):
    """For each question of a `PrepareJob`, its preparation or why it is refused, unless it is `given_up`."""

    job: str
    results: tuple[Prepared | str, ...]
    given_up: str = ""
    build: str = ""
    """The checker's."""


class SaveLive(Write, frozen=True):
    """`key` names the run, and `keys` what ran, if that is another. A violation disputes the `broken` ones.

    If it names none of those, it disputes all.
    """

    key: str
    attempt: int
    run: api.LiveRun
    keys: tuple[str, ...] = ()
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


AnyWrite = SaveVerdicts | Offer | OfferAll | SaveOffers | SavePrepared | SaveLive | SaveCheck | SaveAudit
WorkerCommand = Join | AnyWrite
