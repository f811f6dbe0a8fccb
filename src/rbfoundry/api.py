"""What engineers send to a cluster and get back.

The command line, the Python client, the HTTP API and the ledger's records share these types. The module
imports little, because every command loads it, and knows nothing of how a request is served.
"""

import math
import os
import re
from functools import lru_cache
from operator import add, sub
from typing import Any, Literal

from msgspec import UNSET, Struct, UnsetType
from msgspec.structs import astuple, replace

from rbfoundry.core.adversary import Faults
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.network import MAX_NETWORK_NODES
from rbfoundry.core.problem import Problem
from rbfoundry.core.verdict import Verdict
from rbfoundry.language.tariff import Limits

MAX_MODELS = 4
MAX_BUDGET = 1_000_000
MAX_PRICE = 1_000_000_000
MAX_SECONDS = 7 * 24 * 3600
MAX_OPEN_REQUESTS = 10_000
MAX_OPEN_REQUESTS_EACH = 2_000
MAX_WAIT = 3600
MAX_SHARDS = 1024
MAX_LABEL = 200
MAX_FAULT = 64
MAX_NETWORK_MODELS = 64
MAX_NETWORK_FAULT = 1024

Outcome = Literal["found", "impossible", "none-found"]
RequestState = Literal["queued", "searching", "confirming", "done", "cancelled"]
Ending = Literal["found", "impossible", "none-found", "cancelled"]
CheckState = Literal["queued", "running", "done", "cancelled"]
AlarmKind = Literal["disagreement", "conflict", "audit", "live-violation", "withdrawal"]
Standing = Literal["verified", "failed", "inconclusive", "unconfirmed", "disputed", "withdrawn"]
"""What a key is worth now. "unconfirmed" is a pass that no re-check backs yet: never call it verified."""
TaskKind = Literal["request", "check", "audit", "atlas", "live-run", "repeated-proof"]
Activity = Literal[
    "searching",
    "proving",
    "resizing",
    "pricing",
    "shortening",
    "running live",
    "checking",
    "auditing",
    "holding shards",
]


class NotFound(InputError):
    """No request, key or build has that name (HTTP 404)."""


class Unauthorized(InputError):
    """The token is missing, forged or revoked (HTTP 401)."""


class Forbidden(InputError):
    """The token is good, but not for this action (HTTP 403)."""


class Conflict(InputError):
    """The id already names a different request (HTTP 409)."""


class Overloaded(InputError):
    """A stated limit on open work is reached (HTTP 429)."""


class Unavailable(Exception):
    """The ledger did not answer in time. The call may have taken effect, and is safe to repeat (HTTP 503)."""


class Engineer(Struct, frozen=True):
    """Whom a token speaks for. An operator may also withdraw builds and cancel anyone's request."""

    name: str
    operator: bool = False


class InstalledPlan(Struct, frozen=True):
    """A plan that a group runs today. `ranks` are the nodes' names, the origin first."""

    source: str
    ranks: tuple[str, ...]


class Question(Struct, frozen=True, forbid_unknown_fields=True):
    """What an engineer asks for. `seconds` None means the default effort, and 0 the atlas alone.

    With the text of a `network` file, it asks for a plan from each of `origins`, by default all the nodes.
    Then `n` may be left out, and so may `budget`, which is a price. An `installed` plan is kept if it can be.
    """

    n: int = 0
    faults: tuple[str, ...] = ()
    budget: int | None = None
    max_steps: int | None = None
    first: bool = False
    seconds: float | None = None
    seed: int | None = None
    label: str = ""
    network: str | UnsetType = UNSET
    origins: tuple[str, ...] | UnsetType = UNSET
    max_delay: int | UnsetType | None = UNSET
    max_sends: int | UnsetType | None = UNSET
    installed: tuple[InstalledPlan, ...] | UnsetType = UNSET

    @property
    def is_on_network(self) -> bool:
        return self.network is not UNSET

    @property
    def most_messages(self) -> int:
        """The budget of a question that has no network, and so must have one."""
        if self.budget is None:
            raise InputError("`budget` is missing: expected the most messages in one broadcast")
        return self.budget

    @property
    def limits(self) -> Limits:
        """Those of a question on a network."""
        return Limits(
            self.budget, *(None if one is UNSET else one for one in (self.max_delay, self.max_sends))
        )

    def models(self) -> tuple[Model, ...]:
        """The distinct threshold models, in the order given. Raises InputError if any field is bad."""
        if self.is_on_network:
            raise TypeError("a question on a network has no threshold models")
        require_within("the number of fault models", len(self.faults), 1, MAX_MODELS)
        require_within("budget", self.most_messages, 0, MAX_BUDGET)
        require_within("max_steps", self.max_steps, 0, MAX_BUDGET)
        self._require_search_options()
        return _models(self.n, tuple(self.faults))

    def _require_search_options(self) -> None:
        require_within("seconds", self.seconds, 0, MAX_SECONDS)
        require_within("seed", self.seed, -(2**63), 2**63 - 1)
        require_within("the label's length", len(self.label), 0, MAX_LABEL)

    def problem(self) -> Problem:
        """All questions with one problem share one search and one front, whatever their limits.

        On a network it has the nodes in the file's order, and is too slow for an event loop.
        """
        if self.network is UNSET:
            return _of_size(self.n, tuple(self.faults))
        return _on_network(self.network, self.n or None, tuple(self.faults), None)

    def admits(self, messages: int, steps: int) -> bool:
        return messages <= self.most_messages and self.in_time(steps)

    def in_time(self, steps: int) -> bool:
        return self.max_steps is None or steps <= self.max_steps

    def require_askable(self) -> None:
        """The test of a new question. One that is already in the ledger need only pass `models`."""
        if self.is_on_network:
            if self.max_steps is not None:
                raise InputError("a request on a network has no limit on steps: limit its delay instead")
            require_within("budget", self.budget, 0, MAX_PRICE)
            require_within("max_delay", self.limits.max_delay, 0, MAX_PRICE)
            require_within("max_sends", self.limits.max_sends, 0, MAX_BUDGET)
            require_within("the number of installed plans", len(self.installed or ()), 0, MAX_NETWORK_NODES)
            return self._require_search_options()
        if self.origins or self.installed or self.limits[1:] != (None, None):
            raise InputError("origins, installed plans and limits on delay or sends need a network")
        for fault in self.faults:
            require_within("the fault model's length", len(fault), 0, MAX_FAULT)
        uniform = [model for model in self.models() if model.uniform]
        for model in uniform if not any(model.crashes for model in uniform) else ():
            if model.liars:
                same, more = Model(self.n, model.liars), f"byzantine:{model.liars},crash:1,uniform"
                raise InputError(
                    f"{model.fault} has no node that crashes, so a node could still deliver alone and then "
                    f"crash. To rule that out, ask for both {same.fault} and crash:{model.liars},uniform, or "
                    f"for {more} if a node may crash while the others lie. Otherwise ask for {same.fault}"
                )


@lru_cache(maxsize=4096, typed=True)
def _models(n: int, faults: tuple[str, ...]) -> tuple[Model, ...]:
    return tuple(dict.fromkeys(Model.parse(n, fault) for fault in faults))


@lru_cache(maxsize=4096, typed=True)
def _of_size(n: int, faults: tuple[str, ...]) -> Problem:
    return Problem.of_size(n, faults)


def _on_network(text: str, n: int | None, faults: tuple[str, ...], ranks: tuple[str, ...] | None) -> Problem:
    require_within("the number of fault models", len(faults), 1, MAX_NETWORK_MODELS)
    for fault in faults:
        require_within("the fault model's length", len(fault), 0, MAX_NETWORK_FAULT)
    problem = Problem.on_network(text, faults, ranks)
    if n not in (None, problem.n):
        raise InputError(f"n is {n}, but the network has {problem.n} nodes: leave n out")
    return problem


class Effort(Struct, frozen=True):
    """A search's wall time, its workers' CPU time, its candidates and its exhaustive checks."""

    seconds: float = 0.0
    cpu_seconds: float = 0.0
    proposed: int = 0
    checked: int = 0
    verified: int = 0

    def __add__(self, other: "Effort") -> "Effort":
        return Effort(*map(add, astuple(self), astuple(other)))

    def __sub__(self, other: "Effort") -> "Effort":
        return Effort(*map(sub, astuple(self), astuple(other)))


class LiveRun(Struct, frozen=True):
    """A run on real node processes. `folder`, on `worker`'s machine, holds its logs."""

    outcome: Literal["confirmed", "violated", "inconclusive"]
    worker: str
    folder: str
    at: float
    report: dict[str, Any]


class Proof(Struct, frozen=True):
    """Why one text is trusted under one fault model. `live` is None until it has been run."""

    fault: str
    key: str
    steps: int
    states: int
    checker_build: str
    rechecker_build: str
    live: LiveRun | None = None


class Found(Struct, frozen=True):
    """A proven protocol, with a proof for each model. `key` is the first model's, and `steps` the worst.

    It is `optimal` if its messages equal the lower bound of the request that it is shown for.
    """

    key: str
    messages: int
    steps: int
    source: str
    proofs: tuple[Proof, ...]
    optimal: bool = False


class Plan(Struct, frozen=True):
    """One origin's proven plan, with its costs on the request's network. `ranks` start with the origin.

    It is `optimal` if its price is the origin's lower bound, and `kept` if it is the installed one.
    """

    origin: str
    ranks: tuple[str, ...]
    source: str
    key: str
    price: int
    delay: int
    most_sends: int
    messages: int
    steps: int
    optimal: bool
    kept: bool
    proof: Proof


class PlanPoint(Struct, frozen=True):
    key: str
    price: int
    delay: int
    most_sends: int


class PlanFront(Struct, frozen=True):
    """The proven plans from some alike origins that no other beats on all three costs, cheapest first."""

    origins: tuple[str, ...]
    plans: tuple[PlanPoint, ...]


class Answer(Struct, frozen=True):
    """`protocols` is the front of messages against steps, cheapest first. The first is the winner.

    Every protocol in it comes from the atlas, which holds no file that was only checked.
    `retracted` names keys that this answer once held and that have since been disputed or withdrawn.
    `lower_bound` is the fewest messages that the theorems allow, or None if they allow no protocol.
    `simplest` is the protocol within the request's limits that has the fewest lines.
    `searched` is all that had been spent on its group size and models, for anyone.
    On a network the plans are in the `Request`, and `origin` is the one that a theorem rules out.
    """

    outcome: Outcome
    protocols: tuple[Found, ...] = ()
    reason: str | None = None
    cheapest_over_budget: Found | None = None
    retracted: tuple[str, ...] = ()
    lower_bound: int | None = None
    simplest: Found | None = None
    searched: Effort = Effort()
    origin: str | None = None


class Unproven(Struct, frozen=True):
    """A find that is not proved yet, and may still fail.

    While proofs for its size and models are running, `task` is the id that cancels them.
    """

    messages: int
    steps: int
    task: str | None = None


class Request(Struct, frozen=True):
    """A request as it stands. `answer` is set once it is closed; until then `front` is the best so far.

    `failures` are the keys of a few candidates of its size and models that failed. `cheaper` is a protocol
    within its limit on steps that was proven after it closed, and has fewer messages than any in its answer.
    `unproven` is a find within that limit that would be cheaper still, if its proof passed.
    `delay` says what holds up an open request, if that is a fault or a long proof.
    On a network, `plans` are the answer's, or the best so far, and `unserved` are the origins that have none.
    `fronts` are what the atlas holds now for its origins, whatever the limits.
    """

    id: str
    engineer: str
    question: Question
    state: RequestState
    submitted: float
    finished: float | None = None
    effort: Effort = Effort()
    workers: int = 0
    front: tuple[Found, ...] = ()
    answer: Answer | None = None
    failures: tuple[str, ...] = ()
    lower_bound: int | None = None
    cheaper: Found | None = None
    delay: str | None = None
    unproven: Unproven | None = None
    plans: tuple[Plan, ...] = ()
    unserved: tuple[str, ...] = ()
    lower_bounds: dict[str, int | None] = {}
    warnings: tuple[str, ...] = ()
    fronts: tuple[PlanFront, ...] = ()

    @property
    def closed(self) -> bool:
        return self.state in ("done", "cancelled")


class Point(Struct, frozen=True):
    """A protocol on a cell's front. `lower_bound` is that for protocols of no more than its steps.

    `keys` has its key under each of the cell's fault models, and `steps` is the most under any of them.
    """

    key: str
    messages: int
    steps: int
    lower_bound: int | None = None
    keys: tuple[str, ...] = ()


class Cell(Struct, frozen=True):
    """What the search has found for one group size and set of fault models. `front` comes cheapest first.

    `gap` is how many messages the cheapest takes beyond the lower bound. `effort` is all that has been spent
    on the cell, and `requests` how often it was asked for. It is `optimal` when no search can improve its
    front, `searching` while it has workers, and otherwise `open`.
    """

    n: int
    faults: tuple[str, ...]
    lower_bound: int | None
    front: tuple[Point, ...] = ()
    gap: int | None = None
    effort: Effort = Effort()
    requests: int = 0
    state: Literal["optimal", "searching", "open"] = "open"


class Design(Struct, frozen=True):
    """A network with its fault models, in the names of the latest `request` for it."""

    request: str
    label: str
    n: int
    faults: tuple[str, ...]
    fronts: tuple[PlanFront, ...]


class Atlas(Struct, frozen=True):
    """Cells by fault models and size, and then networks. `next` is the `after` that asks for any more."""

    cells: tuple[Cell, ...]
    next: str | None = None
    networks: tuple[Design, ...] = ()


class CheckQuestion(Struct, frozen=True, forbid_unknown_fields=True):
    """One file to check on the cluster. Without `shards`, it moves to shards if it outgrows a worker.

    With the text of a `network` file it is a plan. Then `fault` may be several models, `n` may be left out,
    and `ranks` are the nodes in the plan's order, which by default is the file's.
    """

    source: str
    n: int | None = None
    fault: str | tuple[str, ...] = ()
    reduce: str | None = None
    max_states: int | None = None
    shards: int | None = None
    network: str | UnsetType = UNSET
    ranks: tuple[str, ...] | UnsetType = UNSET

    @property
    def faults(self) -> tuple[str, ...]:
        return (self.fault,) if isinstance(self.fault, str) else tuple(self.fault)

    def problem(self) -> Problem:
        """Raises InputError. On a network this lists the placements, so keep it off an event loop."""
        if self.network is not UNSET:
            return _on_network(self.network, self.n, self.faults, None if self.ranks is UNSET else self.ranks)
        if self.n is None or not isinstance(self.fault, str) or self.ranks is not UNSET:
            raise InputError("expected `n`, one `fault` and no `ranks`, unless there is a `network`")
        return Problem.of_size(self.n, self.faults)

    def about(self, problem: Problem) -> "CheckQuestion":
        """The same text and limits for a problem on a network, in the spelling that the ledger keeps."""
        return replace(
            self, n=problem.n, fault=problem.faults, network=problem.network_text, ranks=problem.ranks
        )


class Check(Struct, frozen=True):
    """A check on the cluster. Once done, `verdict` is `Verdict.to_json()` in the caller's terms.

    A plan's also has its `origin`, `ranks`, `price`, `delay`, `most_sends` and `warnings`.
    Before, `progress` has its `phase` ("checking", "sharded" or "re-checking"), `states` and `seconds`.
    """

    id: str
    engineer: str
    question: CheckQuestion
    state: CheckState
    verdict: dict[str, Any] | None = None
    progress: dict[str, Any] = {}

    @property
    def closed(self) -> bool:
        return self.state in ("done", "cancelled")

    def result(self) -> Verdict | None:
        return None if self.verdict is None else Verdict.from_json(self.verdict)


class ListedCheck(Struct, frozen=True):
    """A check without its text and trace. `submitted` is None if it was saved before release 0.6.0."""

    id: str
    engineer: str
    submitted: float | None
    name: str
    n: int
    fault: str
    state: CheckState
    outcome: Literal["verified", "failed", "inconclusive"] | None = None
    key: str | None = None
    origin: str | None = None
    """Of a plan on a network."""


class SavedRecheck(Struct, frozen=True):
    """The independent re-checker's result for the text with this SHA-256."""

    outcome: str
    text_digest: str
    build: str
    withdrawn: bool = False


class SavedVerdict(Struct, frozen=True):
    """`verdict` is `Verdict.to_json()`; its trace speaks of the key's canonical text, or a plan's own."""

    build: str
    worker: str
    verdict: dict[str, Any]
    withdrawn: bool = False
    source: str | None = None
    """The spelling that was checked. A pass's accounts balance for that text."""
    problem: Problem | None = None
    """For a plan, the network and the ranks in which it was checked."""

    def result(self) -> Verdict:
        return Verdict.from_json(self.verdict)


class Alarm(Struct, frozen=True):
    """Something a person must look at. `requests` were answered with something that is now in doubt."""

    number: int
    kind: AlarmKind
    message: str
    at: float
    key: str | None = None
    requests: tuple[str, ...] = ()
    evidence: dict[str, Any] = {}


class KeyReport(Struct, frozen=True):
    """Everything saved under a key. `source` is the canonical text.

    A plan's `source` is a text that was checked, and its `problem` has the network and the ranks of that
    check. The key holds on any network with the same placements, whatever its links. If it is in the
    atlas, `front` is its origin's, on the network for which it was first proved there.
    """

    key: str
    n: int
    fault: str
    source: str
    standing: Standing
    verdicts: tuple[SavedVerdict, ...]
    rechecks: tuple[SavedRecheck, ...] = ()
    live: tuple[LiveRun, ...] = ()
    disputes: tuple[Alarm, ...] = ()
    problem: Problem | None = None
    front: PlanFront | None = None

    def faults(self) -> Faults:
        return self.problem.adversary if self.problem else Model.parse(self.n, self.fault)


class Audit(Struct, frozen=True):
    """An audit of the first `total` saved verdicts. `undecided` re-checks ran out of time.

    One that was `cancelled` is `done`, and counts the verdicts that it did not reach as `undecided`.
    """

    id: str
    total: int
    audited: int = 0
    undecided: int = 0
    disputed: tuple[str, ...] = ()
    done: bool = False
    cancelled: bool = False
    engineer: str | None = None

    @property
    def closed(self) -> bool:
        return self.done


class Withdrawal(Struct, frozen=True):
    """What withdrawing a build does, or would do. `requests` were answered on its word."""

    build: str
    dry_run: bool
    verdicts: int
    rechecks: int
    requests: tuple[str, ...]
    keys: tuple[str, ...]


class ReplicaStatus(Struct, frozen=True):
    name: str
    address: str
    state: str
    leader: bool = False
    view: int = 0
    committed: int = 0
    restarts: int = 0  # in the last ten minutes
    started: float | None = None  # when its process began, by its own clock


class CoordinatorStatus(Struct, frozen=True):
    name: str
    address: str
    state: Literal["active", "standby", "unreachable"]


class WorkerStatus(Struct, frozen=True):
    name: str
    doing: str
    lease: int
    silent_seconds: float
    checked: int
    address: str = ""


class Task(Struct, frozen=True):
    """Something that workers are doing, with how many do each part of it. `cancel` takes its `id`.

    The kind "atlas" is work that no request waits for: all that for one size and set of models, or the
    resizing to the sizes that nobody has had searched.
    """

    id: str
    kind: TaskKind
    about: str
    engineer: str | None
    workers: dict[Activity, int]


class Cancellation(Struct, frozen=True):
    """It is not `cancelled` if the task had already ended by itself."""

    id: str
    kind: TaskKind
    cancelled: bool


class LearnerStatus(Struct, frozen=True):
    """`position` is how far into the feed it has read, and `learned` how many verdicts its weights hold."""

    position: int
    learned: int
    behind: int
    silent_seconds: float
    digest: str


class Counts(Struct):
    """The ledger's totals. The five after `inconclusive` count verdicts that changed nothing."""

    verdicts: int = 0
    verified: int = 0
    failed: int = 0
    inconclusive: int = 0
    repeated: int = 0
    expired_lease: int = 0
    earlier_life: int = 0
    withdrawn_build: int = 0
    refused: int = 0
    audited: int = 0
    proven: int = 0
    live_runs: int = 0
    disputes: int = 0
    alarms: int = 0
    requests: int = 0
    open_requests: int = 0


class Build(Struct, frozen=True):
    """A checker or re-checker build, and how many records it made."""

    id: str
    verdicts: int = 0
    rechecks: int = 0
    withdrawn: bool = False


class Status(Struct, frozen=True):
    """The cluster's health. `counts` is None without a quorum; `warnings` then says why and what to do.

    `searches` and `jobs` count all that is queued or running. Idle workers took up `background` of them.
    """

    writable: bool
    warnings: tuple[str, ...]
    replicas: tuple[ReplicaStatus, ...]
    coordinators: tuple[CoordinatorStatus, ...]
    workers: tuple[WorkerStatus, ...] = ()
    learner: LearnerStatus | None = None
    counts: Counts | None = None
    builds: tuple[Build, ...] = ()
    searches: int = 0
    jobs: int = 0
    sharded_checks: tuple[dict[str, Any], ...] = ()
    background: int = 0
    tasks: tuple[Task, ...] = ()


def new_id() -> str:
    """A fresh id. A client makes it before the first attempt, so that a retry is the same request."""
    return os.urandom(8).hex()


def require_name(what: str, value: str) -> str:
    """Return `value` if it can serve as an id or an engineer's name."""
    # A URL's path cannot hold "." or "..".
    if not re.fullmatch(r"[A-Za-z0-9_.@-]{1,64}", value) or value in (".", ".."):
        raise InputError(
            f"{what} {value[:80]!r}: expected 1 to 64 letters, digits or any of _ . @ -, other than . or .."
        )
    return value


def require_within(what: str, value: float | None, least: int, most: int) -> None:
    if value is not None and not (least <= value <= most and math.isfinite(value)):
        raise InputError(f"{what} is {value}: expected {least:,} to {most:,}")
