"""Work for one worker that is no search, and the records of engineers' checks."""

from functools import lru_cache
from typing import Literal, assert_never

from rbfoundry.api import CheckQuestion, Question, TaskKind
from rbfoundry.catalog.records.encoding import Record, text_digest
from rbfoundry.catalog.records.proofs import Costs, Order
from rbfoundry.core.problem import FamilyId, Problem, ProblemId
from rbfoundry.language.tariff import Charges

BACKGROUND_AUDIT = "background"
PRACTICE = "practice"
"""The subject of idle workers' searches on networks, and the start of their tasks' ids."""
TASK_PREFIX = "task-"


class Job(Record, frozen=True, tag=True):
    """Work for one worker that is no search. One that is stored stays open until its result is saved."""

    id: str


class RunText(Record, frozen=True):
    """A proven text that a live run tries. A plan has `ranks`."""

    digest: str
    key: str
    ranks: tuple[str, ...] = ()


class LiveJob(Job, frozen=True):
    """Run an answer on real nodes: a protocol under one model, or all the plans for a network.

    `key` names the run. A protocol's run has that protocol's key.
    """

    key: str
    problem: Problem
    texts: tuple[RunText, ...]
    attempt: int = 1
    request: str = ""
    """On a network, the request that its result closes at once. A single one goes before a batch's."""


class CheckJob(Job, frozen=True):
    """Check an engineer's file. It is `redone` after a restore or withdrawal, if it had been decided."""

    engineer: str
    question: CheckQuestion
    redone: bool = False
    warnings: tuple[str, ...] = ()

    @property
    def size(self) -> int:
        return len(self.question.source) + len(self.question.network or "")


class Proving(Job, frozen=True):
    """Prove a text, and put it in its problem's index. A plan whose proof stands is only priced.

    A plan's `problem` has its ranks, and `order` has them as its index does. A `local` proof takes no shards,
    and a `quick` one is first tried without a fork. The `note` is None if the text is an engineer's.
    """

    source: str
    problem: Problem
    order: Order = ()
    local: bool = False
    quick: bool = False
    grown: bool = False
    offered: bool = False
    note: bytes | None = b""


class ReproveJob(Proving, frozen=True):
    """Prove a text again, because a build that vouched for it was withdrawn, or the ledger was restored."""


class ProveJob(Proving, frozen=True, kw_only=True):
    """Prove a candidate of a search. None is stored. A plan has the `costs` that its finder gave it."""

    problem_id: ProblemId
    costs: Costs = ()


def proof_id(problem_id: ProblemId, source: str, order: Order = ()) -> str:
    return f"prove/{problem_id}/{text_digest(f'{text_digest(source)}{order}')[:32]}"


def problem_of_proof(job_id: str) -> ProblemId:
    return ProblemId(job_id.removeprefix("prove/").rpartition("/")[0])


class OffersJob(Job, frozen=True):
    """Fit the protocols that a request offers to its group, and prove them. Its search waits for this."""

    request: str


class PrepareJob(Job, frozen=True):
    """Make requests of some questions on networks, each of which comes with its index in the batch."""

    batch: str
    engineer: str
    questions: tuple[tuple[int, Question], ...]


class AuditJob(Job, frozen=True):
    """Audit the verdicts from position `start` up to `end`. The coordinator cuts these; none is stored."""

    audit: str
    start: int
    end: int


class ResizeJob(Job, frozen=True):
    """Resize proven texts for other sizes, each with its n, and prove what beats the `bars`. None is stored.

    The texts that are `stored` come as digests, and are read from the ledger.
    """

    sources: tuple[tuple[str, int], ...]
    problem: Problem
    stored: tuple[tuple[str, int], ...] = ()
    quick: bool = False
    bars: tuple[Costs, ...] = ()

    @property
    def problem_id(self) -> ProblemId:
        return self.problem.id


class PolishJob(Job, frozen=True):
    """Spend `seconds` of CPU time on finding a text with fewer lines for a protocol. None is stored."""

    source: str
    problem: Problem
    seconds: float

    @property
    def problem_id(self) -> ProblemId:
        return self.problem.id


class Part(Record, frozen=True):
    """What a task does for one problem. If it `prices`, it first tries what the atlas holds.

    It then searches for at most `cpu_seconds`, and if it `persists`, for all of them. The problem serves
    `worth` groups, and has been `searched` for so many seconds. No two parts have the
    same `stream`.
    """

    problem_id: ProblemId
    prices: bool
    cpu_seconds: float
    persists: bool = False
    worth: float = 1.0
    stream: int = 0
    searched: float = 0.0
    ends_after: float | None = None
    """The CPU time after which a search that has a plan hands it over and ends, even if it still gains."""
    until_age: float | None = None
    """The turn ends once its searcher has had this much CPU time, with that of its earlier turns."""


class TaskJob(Job, frozen=True):
    """Find, prove and save plans for some origins of a request, searching for at most `seconds`.

    None is stored. It was cut in that `epoch` and `generation`. A batch's task `yields` to other work.
    """

    request: str
    epoch: int
    generation: int
    parts: tuple[Part, ...]
    seconds: float
    yields: bool


ProblemJob = ProveJob | ResizeJob | PolishJob
AnyJob = LiveJob | CheckJob | ReproveJob | OffersJob | PrepareJob | AuditJob | TaskJob | ProblemJob


def may_be_given_up(job: AnyJob) -> bool:
    """Live runs, audits and whatever is redone have no result that could say so, and stay queued."""
    match job:
        case CheckJob():
            return not job.redone
        case OffersJob() | PrepareJob() | ProveJob() | ResizeJob() | PolishJob() | TaskJob():
            return True
        case LiveJob() | ReproveJob() | AuditJob():
            return False
        case _:
            assert_never(job)


def is_background(job: AnyJob | None) -> bool:
    if isinstance(job, TaskJob):
        return job.id.startswith(PRACTICE)
    return isinstance(job, AuditJob) and job.audit == BACKGROUND_AUDIT


@lru_cache(maxsize=4096)
def task_id(subject: str) -> str:
    """Names background work. Its subject is a problem's or job's id, `other_sizes` or `BACKGROUND_AUDIT`."""
    return f"{TASK_PREFIX}{text_digest(subject)[:12]}"


def other_sizes(family: FamilyId) -> str:
    """The subject of resizing for all the sizes of a family that nobody has had searched."""
    return f"sizes/{family}"


def background_kind(subject: str) -> TaskKind:
    kinds: dict[str, TaskKind] = {BACKGROUND_AUDIT: "audit", "live": "live-run", "reprove": "repeated-proof"}
    return kinds.get(subject.partition("/")[0], "atlas")


class CheckRecord(Record, frozen=True):
    """`body` is the verdict in the terms of the engineer's file, and `builds` made it."""

    job: CheckJob
    state: Literal["queued", "done", "cancelled"]
    key: str = ""
    body: bytes = b""
    builds: tuple[str, ...] = ()
    era: float = 0.0
    has_slot: bool = True
    """While it is queued, it counts toward the limits on open work."""
    charges: Charges | None = None


class CheckNumber(Record, frozen=True):
    """A check's place in the order of submission, and when it was submitted, if that is known."""

    number: int
    at: float | None
