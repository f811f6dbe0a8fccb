"""Requests, and how far the search of each problem has got."""

from msgspec import field

from rbfoundry.api import (
    MAX_BUDGET,
    MAX_PRICE,
    Effort,
    Gain,
    OfferResult,
    Outcome,
    Question,
    RequestState,
    Rigour,
)
from rbfoundry.catalog.records.encoding import Record, text_digest
from rbfoundry.catalog.records.proofs import Costs, Indexed, Order
from rbfoundry.core.problem import ProblemId, is_signed_problem

MOST_STEPS = 12
"""A looser limit on steps is searched for as if there were none."""


class Origin(Record, frozen=True):
    """One origin of a request. Alike origins have one `problem_id`, and so one search.

    Without a network all nodes are alike, so a request has one origin, and that names no `nodes`. On a
    network they are the request's own names, in the problem's canonical order. `installed` is the digest and
    the order of the plan to keep, and `began` the problem's effort when the request's search began.
    """

    problem_id: ProblemId
    nodes: tuple[str, ...] = ()
    lower_bound: int | None = None
    installed: tuple[str, Order] | None = None
    began: Effort = Effort()
    plan: Indexed | None = None
    least_delay: int = 0
    """What the theorems allow. It is worked out only if the fastest plan is preferred."""
    aim_began: Effort = Effort()
    """As `began`, for the effort within the request's own limits."""

    @property
    def name(self) -> str:
        return self.nodes[0]

    @property
    def ranks(self) -> tuple[str, ...]:
        """Those of its plan."""
        return tuple([self.nodes[place] for place in self.plan.order]) if self.plan else ()


class Origins(Record, frozen=True):
    """A request's problems. Those on a network are worked out before it is saved, since that takes long."""

    each: tuple[Origin, ...]
    nodes: tuple[str, ...] = ()
    """In the order of the file."""
    warnings: tuple[str, ...] = ()
    ruled_out: str | None = None
    run: str | None = None
    """While the request is `confirming`, the id of the job that runs its plans."""
    generation: int = 0
    """The catalog's, when the request's search began."""
    unasked: tuple[Origin, ...] = ()
    """The network's other origins. Only the atlas reads them."""
    assumes: str = ""
    build: str = ""
    """The checker's build that worked them out. Its code lists placements and applies the theorems."""
    aim: int | None = None
    """Names the limits whose effort is the request's. None if all limits share one search, as for a size."""
    design: str = ""
    """Answers with one design and the same plans share a live run. Before format 10 there was none."""

    @property
    def is_signed(self) -> bool:
        return any(is_signed_problem(origin.problem_id) for origin in self.each)

    def of_whole_network(self) -> "Origins":
        each = sorted((*self.each, *self.unasked), key=lambda one: self.nodes.index(one.name))
        return Origins(tuple(each), self.nodes)

    def by_problem(self) -> dict[ProblemId, list[Origin]]:
        alike: dict[ProblemId, list[Origin]] = {}
        for origin in self.each:
            alike.setdefault(origin.problem_id, []).append(origin)
        return alike


class Prepared(Record, frozen=True):
    """What is worked out before a question becomes a request. `impossible` is the theorem that answers it.

    On a network, `n` and `faults` are in the spelling that the ledger keeps.
    """

    n: int
    faults: tuple[str, ...]
    impossible: str | None
    origins: Origins | None = None


class BatchRecord(Record, frozen=True):
    engineer: str
    size: int = 0
    answered: int = 0
    cancelled: bool = False
    more: int = 0
    """The questions that its last part has announced."""


class Aim(Record, frozen=True):
    """How far a problem's search has got under one limit on steps, or one on delay and sends.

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
    unproven: Costs = ()
    """On a network, those of its best find that has no verdict. It may be too large for one worker."""
    is_too_large: bool = False
    oldest: float = 0.0
    """On a network, the most CPU time that one searcher has had without a break."""

    def is_over(self, budget: int, has_protocol: bool) -> bool:
        """Whether a request with default options gets no more search."""
        return self.spent or (self.ripe if has_protocol else budget < self.hopeless_below)


class SearchRecord(Record, frozen=True):
    """What the active coordinator has done for one problem.

    `aims` are by `aim_of`, and `resized` names the protocols of other sizes that have been tried here. Both
    hold only in their `generation`. `gained_at` is `effort.seconds` when the front last improved.
    For a size, `unproven` are the costs of finds that await their proofs, and `given_up` tells of jobs that
    ended without a result. On a network each aim has a search of its own, and `efforts` are all that they
    have had, in any generation.
    """

    effort: Effort = Effort()
    gained_at: float = 0.0
    failures: tuple[str, ...] = ()
    generation: int = 0
    aims: dict[int, Aim] = field(default_factory=dict)
    resized: tuple[str, ...] = ()
    unproven: tuple[Costs, ...] = ()
    given_up: tuple[str, ...] = ()
    efforts: dict[int, Effort] = field(default_factory=dict)


class RequestRecord(Record, frozen=True):
    """A request. The fields from `finished` on are fixed as it closes, but for `offers`.

    `effort` is what its own search took, and `searched` all that its problems had had by then. An answer
    without a network has the digests `texts`, `nearest` and `simplest`. One on a network has the plans of its
    `origins`, and the `fronts` of their problems.
    """

    id: str
    number: int
    engineer: str
    question: Question
    origins: Origins
    state: RequestState
    submitted: float
    finished: float | None = None
    outcome: Outcome | None = None
    reason: str | None = None
    effort: Effort = Effort()
    searched: Effort = Effort()
    texts: tuple[str, ...] = ()
    nearest: str | None = None
    simplest: str | None = None
    checked: str | None = None
    """The key of a file that was only checked, and beat the answer."""
    fronts: dict[ProblemId, list[Indexed]] = field(default_factory=dict)
    failures: tuple[str, ...] = ()
    given_up: tuple[str, ...] = ()
    offers: tuple[OfferResult, ...] = ()
    history: tuple[Gain, ...] = ()
    has_history: bool = True
    """False if it is older than the index's record of when each text arrived."""
    rigour: Rigour = Rigour.FULL
    """It shows the live runs that have this much, which are those that counted when it closed."""
    batch: str = ""
    """The id of the batch that it is part of."""

    @property
    def bulk(self) -> bool:
        """Whether it yields to its engineer's other requests."""
        return bool(self.batch)

    @property
    def offers_job(self) -> str | None:
        """The id of the job that it waits for, while its offered protocols have no results."""
        return f"offers/{self.id}" if self.question.offered and not (self.offers or self.closed) else None

    @property
    def closed(self) -> bool:
        return self.state in ("done", "cancelled")


def aim_of(question: Question) -> int:
    """Names the limits, other than the budget, under which a problem's search has made its progress."""
    if question.is_on_network:
        _, delay, sends = question.limits
        delay = MAX_PRICE + 1 if 0 in (delay, sends) else delay  # No plan meets 0, which is not "no limit".
        name = (delay or 0) * (MAX_BUDGET + 1) + (sends or 0)
        if question.prefer == "fastest":  # Which delays are worth trying depends on the budget.
            return -1 - int(text_digest(f"{name}/{question.budget}")[:15], 16)
        return name
    return MOST_STEPS if question.max_steps is None else min(question.max_steps, MOST_STEPS)
