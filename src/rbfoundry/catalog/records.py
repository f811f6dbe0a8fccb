"""The records that the catalog stores, and how they become bytes. Holds no rule about what may be stored."""

import hashlib
import re
import zlib
from functools import cache, lru_cache
from typing import Any, Literal

import msgspec
from msgspec import Struct

from rbfoundry.api import MAX_BUDGET, CheckQuestion, Counts, Effort, Outcome, Question, RequestState, TaskKind
from rbfoundry.core.adversary import Faults
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.problem import FamilyId, Problem, ProblemId
from rbfoundry.core.verdict import Verdict
from rbfoundry.language.tariff import Charges, Limits

FORMAT = 1
BACKGROUND_AUDIT = "background"
_HEX = re.compile(r"[0-9a-f]{1,64}")
_MAX_BODY = 16 << 20
_LARGE_BODY = 16 << 10
MOST_STEPS = 12
"""A looser limit on steps is searched for as if there were none."""

Models = tuple[Model, ...]


class Record(Struct, array_like=True, frozen=True):
    """Stored by position, so a new field goes last and has a default."""


class Stamp(Record, frozen=True):
    """Who writes: a worker, the life of its process, and the epoch of the lease that it holds."""

    worker: str
    life: str
    epoch: int


class Lease(Record, frozen=True):
    stamp: Stamp
    expired: bool = False


class Leader(Record, frozen=True):
    """The active coordinator. Its commands carry its epoch, and `pulse` counts them."""

    number: int = 0
    epoch: int = 0
    pulse: int = 0


class Placed(Record, frozen=True):
    """The network and the ranks in which a checker read a plan, and what it found the plan to cost there."""

    problem: Problem
    charges: Charges | None


def size_of(source: str, plan: Placed | None) -> int:
    """The bytes of a record's texts."""
    return len(source.encode()) + (len(plan.problem.network_text.encode()) if plan else 0)


class VerdictRecord(Record, frozen=True):
    """One exhaustive check of `source`. `body` is the whole verdict, with its trace or accounts.

    `note` is the search's word to the learner. It is None for an engineer's own file, which the search must
    never learn from. A verdict has a `plan` if, and only if, its model is an adversary on a network.
    """

    key: str
    model: Faults
    source: str
    outcome: Literal["verified", "failed", "inconclusive"]
    build: str
    body: bytes
    note: bytes | None = None
    plan: Placed | None = None

    def result(self) -> Verdict:
        return unpack_verdict(self.body)


class KeyEntry(Record, frozen=True, gc=False):
    """Where one of a key's verdicts is, with what is needed to judge a new one without loading it."""

    position: int
    outcome: str
    build: str
    discovered: bool


class RecheckRecord(Record, frozen=True):
    """The independent re-checker's result for exactly this text, which the build `checker` had passed."""

    key: str
    source: str
    outcome: Literal["verified", "failed", "inconclusive"]
    build: str
    messages: int | None = None
    steps: int | None = None
    detail: str | None = None
    checker: str = ""
    era: float = 0.0
    plan: Placed | None = None


class Evidence(Record, frozen=True):
    """What the checker and the re-checker said of one text under one model."""

    verdict: VerdictRecord
    recheck: RecheckRecord | None


class ProofRecord(Record, frozen=True):
    """Both agreed on a text. Up to format 3, `body` held a copy of the verdict."""

    key: str
    model: Faults
    messages: int
    steps: int
    states: int
    checker_build: str
    rechecker_build: str
    body: bytes
    era: float = 0.0
    problem: Problem | None = None
    """For a plan, the network and the ranks in which it was proved."""


class Text(Record, frozen=True):
    """A discovered protocol's exact text, with every proof of it."""

    source: str
    proofs: tuple[ProofRecord, ...]


class Indexed(Record, frozen=True):
    """A proven text in a problem's index. It was `grown` if it was made from one for a smaller group.

    Of two with the same cost and lines, the one with the lower `number` came first, and stays on the front.
    `savings` are the messages that each of its listeners is sent, most first, if that is how it shrinks.
    """

    digest: str
    messages: int
    steps: int
    lines: int
    grown: bool = False
    number: int = 0
    savings: tuple[int, ...] | None = None


Order = tuple[int, ...]
"""A plan's ranks, as places in the canonical order of its problem's nodes. No name is in it."""


class IndexedPlan(Record, frozen=True):
    """A proven plan in a problem's index, with what it costs there. `digest` is its `plan_digest`."""

    digest: str
    order: Order
    charges: Charges
    number: int = 0


class Bearings(Record, frozen=True):
    """Three ways to find a plan's nodes on another network with the same placements. All are only hints.

    They are its ranks as names, by the canonical order of the placements, and by that of the placements and
    the links, where a price counts only as dearer or cheaper than another.
    """

    names: tuple[str, ...]
    by_placements: Order
    by_prices: Order


class Origin(Record, frozen=True):
    """One origin of a request on a network. Alike origins have one `problem_id`, and so one search.

    `nodes` are the request's own names, in that problem's canonical order. `installed` is the digest and the
    order of the plan to keep, and `began` the problem's effort when the request was submitted.
    """

    problem_id: ProblemId
    nodes: tuple[str, ...]
    lower_bound: int | None
    installed: tuple[str, Order] | None = None
    began: Effort = Effort()
    plan: IndexedPlan | None = None

    @property
    def name(self) -> str:
        return self.nodes[0]

    @property
    def ranks(self) -> tuple[str, ...]:
        """Those of its plan."""
        return tuple(self.nodes[place] for place in self.plan.order) if self.plan else ()


class Origins(Record, frozen=True):
    """What was worked out for a request on a network before it was saved. No replica could afford to."""

    each: tuple[Origin, ...]
    nodes: tuple[str, ...]
    """In the order of the file."""
    warnings: tuple[str, ...] = ()
    ruled_out: str | None = None
    run: str | None = None
    """While the request is `confirming`, the id of the job that runs its plans."""

    def by_problem(self) -> dict[ProblemId, list[Origin]]:
        alike: dict[ProblemId, list[Origin]] = {}
        for origin in self.each:
            alike.setdefault(origin.problem_id, []).append(origin)
        return alike


class Aim(Record, frozen=True):
    """How far a problem's search has got under one limit on steps.

    `gained_at` is its CPU time at the last gain, and `found_at` its `seconds` when it first had a protocol.
    Once it is `ripe`, a request that has a protocol waits no longer. Once it is `spent`, none does. Before
    that, budgets below `hopeless_below` may have been given up.
    """

    seconds: float = 0.0
    cpu_seconds: float = 0.0
    gained_at: float = 0.0
    found_at: float | None = None
    ripe: bool = False
    spent: bool = False
    hopeless_below: int = 0

    def is_over(self, budget: int, has_protocol: bool) -> bool:
        """Whether a request with default options gets no more search."""
        return self.spent or (self.ripe if has_protocol else budget < self.hopeless_below)


class SearchRecord(Record, frozen=True):
    """What the active coordinator has done for one problem.

    `aims` are by `aim_of`, and `carried` names the protocols of other sizes that have been tried here. Both
    hold only in their `generation`. `gained_at` is `effort.seconds` when the front last improved.
    `unproven` are the messages and steps of finds that await their proofs. `format` is the ledger's
    when it was saved.
    """

    effort: Effort = Effort()
    gained_at: float = 0.0
    failures: tuple[str, ...] = ()
    generation: int = 0
    aims: dict[int, Aim] = {}
    carried: tuple[str, ...] = ()
    unproven: tuple[tuple[int, int], ...] = ()
    format: int = 4


class RequestRecord(Record, frozen=True):
    """`texts`, `nearest` and `simplest` are the digests of the answer's protocols.

    `searched` is its problem's effort: while it is open, as it was submitted, and then as it closed.
    """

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

    @property
    def closed(self) -> bool:
        return self.state in ("done", "cancelled")


class Job(Record, frozen=True, tag=True):
    """Work for one worker that is no search. One that is stored stays open until its result is saved."""

    id: str


class LiveJob(Job, frozen=True):
    """Run a request's winner on real nodes."""

    key: str
    source: str
    model: Model
    attempt: int = 1


class RunPlan(Record, frozen=True):
    digest: str
    key: str
    ranks: tuple[str, ...]


class PlansLiveJob(Job, frozen=True):
    """Run an answer's plans on real nodes. `key` names the run, and `request` was first to need it."""

    key: str
    request: str
    problem: Problem
    plans: tuple[RunPlan, ...]
    attempt: int = 1


class CheckJob(Job, frozen=True):
    """Check an engineer's file. It is `redone` after a restore or withdrawal, if it had been decided."""

    engineer: str
    question: CheckQuestion
    redone: bool = False
    warnings: tuple[str, ...] = ()

    @property
    def size(self) -> int:
        return len(self.question.source) + len(self.question.network or "")


class ReproveJob(Job, frozen=True):
    """Prove a text again, because a build that vouched for it was withdrawn, or the ledger was restored."""

    source: str
    models: tuple[Model, ...]
    plan: Problem | None = None
    """A plan has its network and ranks, and no models."""


class AuditJob(Job, frozen=True):
    """Audit the verdicts from position `start` up to `end`. The coordinator cuts these; none is stored."""

    audit: str
    start: int
    end: int


class ProveJob(Job, frozen=True):
    """Prove a candidate for a problem's front, without shards if it is `local`. None is stored."""

    source: str
    problem: Problem
    grown: bool
    local: bool
    quick: bool = False


class ResizeJob(Job, frozen=True):
    """Make candidates for a problem out of proven texts for other sizes, each with its n. None is stored.

    The texts that are `stored` come as digests, and are read from the ledger.
    """

    sources: tuple[tuple[str, int], ...]
    problem: Problem
    stored: tuple[tuple[str, int], ...] = ()


class PolishJob(Job, frozen=True):
    """Spend `seconds` of CPU time on finding a text with fewer lines for a protocol. None is stored."""

    source: str
    problem: Problem
    seconds: float


class PriceJob(Job, frozen=True):
    """Find the cheapest plan within the limits, of those that the atlas has for other tariffs or thresholds.

    `problem` has its nodes in canonical order. A threshold protocol is tried in each of the `rotations`.
    """

    problem_id: ProblemId
    problem: Problem
    limits: Limits
    rotations: tuple[Order, ...]


class PlanJob(Job, frozen=True):
    """Put a plan in a problem's index, with a new proof unless one stands, and without shards if `local`."""

    problem_id: ProblemId
    problem: Problem
    source: str
    order: Order
    local: bool = False
    discovered: bool = True


ThresholdJob = ProveJob | ResizeJob | PolishJob
NetworkJob = PriceJob | PlanJob
ProblemJob = ThresholdJob | NetworkJob
AnyLiveJob = LiveJob | PlansLiveJob
AnyJob = AnyLiveJob | CheckJob | ReproveJob | AuditJob | ProblemJob


def is_background(job: AnyJob | None) -> bool:
    return isinstance(job, AuditJob) and job.audit == BACKGROUND_AUDIT


@lru_cache(maxsize=4096)
def task_id(subject: str) -> str:
    """Names background work. Its subject is a problem's or job's id, `other_sizes` or `BACKGROUND_AUDIT`."""
    return f"task-{text_digest(subject)[:12]}"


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
    """A check's place in the order of submission, and when it was submitted."""

    number: int
    at: float


class Conversion(Record, frozen=True):
    """The `revision` with which a format began, and the number of the next request to bring up to it."""

    revision: int
    next_request: int | None


class Staff(Struct, array_like=True, frozen=True):
    """How many `hosts` a sharded check may hope for, and how many workers are `fit` for the coordinator."""

    hosts: int = 0
    fit: int = 0


class Meta(Struct):
    """The catalog's counters. `generation` grows whenever something saved stops being trusted.

    `revision` grows with every change to what is proven or run. `restored_at` names the era in which a proof
    must have been made to count, which began at position `restored_verdicts`. `reviewing` is how far the scan
    for doubted proofs has got. `upgraded` is set by the first command of format 4. `restored_as` is the
    origin that a token must name, if the ledger was restored. `winners_reviewed` names the latest review of
    the answers' live runs, and `next_winner` is the request at which it goes on.
    """

    counts: Counts = msgspec.field(default_factory=Counts)
    leader: Leader = Leader()
    lease_epoch: int = 0
    version: int = 0
    generation: int = 0
    withdrawn: list[str] = []
    revoked: list[str] = []
    born: float = 0.0
    restored_at: float = 0.0
    restored_verdicts: int = 0
    revision: int = 0
    reviewing: tuple[str, str] | None = None
    auditing: list[str] = []
    upgraded: bool = False
    restored_as: str = ""
    winners_reviewed: tuple[int, bool] | None = None
    next_winner: str | None = None

    @property
    def identity(self) -> str:
        """Differs between ledgers, and between one and what is restored from its backup."""
        return f"{self.born!r}/{self.restored_at!r}"

    @property
    def lineage(self) -> str:
        return f"{self.born!r}/{self.generation}" + (self.restored_as and f"/{self.restored_as}")


_FORMAT_BYTE = bytes([FORMAT])
_encoder = msgspec.msgpack.Encoder()
_decode_body = msgspec.json.Decoder(dict[str, Any]).decode


@cache
def _decoder(kind: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(kind)


def encode(value: object) -> bytes:
    """The format version, then the value."""
    return _FORMAT_BYTE + _encoder.encode(value)


def decode(data: bytes, kind: Any) -> Any:
    if not data or data[0] != FORMAT:
        raise InputError(
            f"a record has format {data[:1].hex() or 'none'}: this version reads format {FORMAT}"
        )
    try:
        return _decoder(kind).decode(memoryview(data)[1:])
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"a record is malformed: {error}") from None


def pack_body(verdict: dict[str, Any]) -> bytes:
    """A verdict's JSON form. A small one is left plain: it compresses far better among its neighbours."""
    text = msgspec.json.encode(verdict)
    return text if len(text) < _LARGE_BODY else zlib.compress(text, 1)


def unpack_body(body: bytes) -> dict[str, Any]:
    try:
        return _decode_body(
            body if body.startswith(b"{") else zlib.decompressobj().decompress(body, _MAX_BODY)
        )
    except (zlib.error, msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InputError(f"a verdict's body is malformed: {error}") from None


def unpack_verdict(body: bytes) -> Verdict:
    return Verdict.from_json(unpack_body(body))


def is_hex(text: str, least: int) -> bool:
    return len(text) >= least and _HEX.fullmatch(text) is not None


def text_digest(source: str) -> str:
    return hashlib.sha256(source.encode()).hexdigest()


def plan_digest(key: str, source: str) -> str:
    """A plan's text means another plan under other placements, so it is kept once for each key."""
    return text_digest(f"{key}\n{source}")


def aim_of(question: Question) -> int:
    """Names the limits, other than the budget, under which a problem's search has made its progress."""
    if question.is_on_network:
        _, delay, sends = question.limits
        return (delay or 0) * (MAX_BUDGET + 1) + (sends or 0)
    return MOST_STEPS if question.max_steps is None else min(question.max_steps, MOST_STEPS)
