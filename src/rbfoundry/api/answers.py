"""Requests as they stand, their answers, and the atlas."""

from enum import IntEnum
from hashlib import sha256
from operator import add, sub
from typing import Any, Literal

from msgspec import Struct
from msgspec.structs import astuple, replace

from rbfoundry.api.questions import Question
from rbfoundry.core.network_file import parse_network
from rbfoundry.core.problem import Problem, serving

Outcome = Literal["found", "impossible", "none-found"]
RequestState = Literal["queued", "searching", "confirming", "done", "cancelled"]
Ending = Literal["found", "impossible", "none-found", "cancelled"]

WHOLE_CORE = 0.8
"""A worker with a core to itself reports at least this much of it. A timed search is `none-found` only once
it has had this share of its time in CPU-seconds."""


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


class Rigour(IntEnum):
    """What a live run has tried. Release 0.7.0 ran one storm for all the fault models of a network."""

    NO_DRILLS = 0
    FEW_FAULTS = 1
    ONE_STORM = 2
    FULL = 3


class LiveRun(Struct, frozen=True):
    """A run on real node processes. `folder`, on `worker`'s machine, holds its logs."""

    outcome: Literal["confirmed", "violated", "inconclusive"]
    worker: str
    folder: str
    at: float
    report: dict[str, Any]

    @property
    def rigour(self) -> Rigour:
        """How much a confirmation shows, going by what its report holds. Any other outcome counts in full."""
        report = self.report
        if report.get("outcome") != "confirmed":
            return Rigour.FULL
        if not report.get("drills"):
            return Rigour.NO_DRILLS
        if "ledger_format" not in report:
            return Rigour.FEW_FAULTS
        is_short = " or " in report.get("fault", "") and "storms" not in report
        return Rigour.ONE_STORM if is_short else Rigour.FULL

    @property
    def is_outdated(self) -> bool:
        """Whether an earlier release confirmed it with fewer drills or faults than a run has today."""
        return self.outcome == "confirmed" and (
            "ledger_format" not in self.report or self.rigour < Rigour.FULL
        )

    def for_nodes(self, nodes: tuple[str, ...]) -> "LiveRun":
        """As the run of a network with the same design. `ran_as` then has the names that its logs use."""
        ran, prices = self.report.get("nodes", nodes), self.report.get("prices", {})
        if tuple(ran) == nodes:
            return self
        prices = {own: prices[name] for own, name in zip(nodes, ran, strict=True) if name in prices}
        return replace(self, report={"ran_as": ran} | self.report | {"nodes": list(nodes), "prices": prices})

    def of_plan(self, ranked: Problem, source: str) -> "LiveRun | None":
        """This run under the nodes' names in `ranked`, if it tried that plan on such a network."""
        listed = self.report.get("plans", ())
        if "design" not in self.report:
            return self if self.plan_name(ranked, source) in listed else None
        for nodes in tuple(self.report["nodes"]), parse_network(ranked.network_text).nodes:
            is_alike = (
                set(nodes) == set(ranked.ranks) and ranked.ranked(nodes).design == self.report["design"]
            )
            if is_alike and self.placed_name(nodes, ranked.ranks, source) in listed:
                return self.for_nodes(nodes)
        return None

    @staticmethod
    def placed_name(nodes: tuple[str, ...], ranks: tuple[str, ...], source: str) -> str:
        """How a report lists a plan that it ran. A key would not do, since it does not place the ranks."""
        return sha256(f"{[*map(nodes.index, ranks)]}\n{source}".encode()).hexdigest()[:16]

    @staticmethod
    def plan_name(ranked: Problem, source: str) -> str:
        """How a report that names no `design` lists it."""
        named = serving(ranked.from_origin(ranked.ranks[0]).id)[-1], *ranked.ranks, source
        return sha256("\n".join(named).encode()).hexdigest()[:16]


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
    It is `offered` if it entered the atlas from an engineer's file, and `signed` if it is right only where
    the origin's signature is checked.
    """

    key: str
    messages: int
    steps: int
    source: str
    proofs: tuple[Proof, ...]
    optimal: bool = False
    offered: bool = False
    signed: bool = False

    @property
    def costs(self) -> tuple[int, int]:
        return self.messages, self.steps

    @property
    def lines(self) -> int:
        return len(self.source.splitlines())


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
    offered: bool = False
    signed: bool = False


class PlanPoint(Struct, frozen=True):
    key: str
    price: int
    delay: int
    most_sends: int
    signed: bool = False


class PlanFront(Struct, frozen=True):
    """The proven plans from some alike origins that no other beats on all three costs, cheapest first."""

    origins: tuple[str, ...]
    plans: tuple[PlanPoint, ...]


class Answer(Struct, frozen=True):
    """`protocols` is the front of messages against steps, cheapest first.

    `winner_key` names the one of those, or `simplest`, that the question prefers. That one is run live.
    Every protocol in it comes from the atlas, which holds what was found or offered.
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
    winner_key: str | None = None

    @property
    def winner(self) -> Found | None:
        named = (one for one in (*self.protocols, self.simplest) if one and one.key == self.winner_key)
        return next(named, self.protocols[0] if self.protocols else None)


class Unproven(Struct, frozen=True):
    """A find that is not proved yet, and may still fail.

    While proofs for its size and models are running, `task` is the id that cancels them.
    """

    messages: int
    steps: int
    task: str | None = None


class OfferResult(Struct, frozen=True):
    """What came of one offered protocol. `key` has its proof or its counterexample.

    One that is `beaten` by another of the same request is not checked.
    """

    name: str
    outcome: Literal["proven", "beaten", "failed", "floodable", "unfit", "unreadable", "undecided"]
    detail: str
    key: str | None = None


class Gain(Struct, frozen=True, omit_defaults=True):
    """The best proven cost, from so many `seconds` into a request's search.

    `cost` and `time` are messages and steps. On a network they are the plans' mean price and worst delay.
    `unserved` counts the origins that those leave out, since they had no plan within the limits.
    """

    seconds: float
    cost: float
    time: int
    unserved: int = 0


class Request(Struct, frozen=True):
    """A request as it stands. `answer` is set once it is closed; until then `front` is the best so far.

    `failures` are the keys of a few candidates of its size and models that failed. `cheaper` is a protocol
    within its limit on steps that was proven after it closed, and has fewer messages than any in its answer.
    `unproven` is a find within that limit that would be cheaper still, if its proof passed.
    `delay` says what holds up an open request, if that is a fault or a long proof.
    On a network, `plans` are the answer's, or the best so far, and `unserved` are the origins that have none.
    `fronts` are what the atlas holds for its origins, whatever the limits, or held when it closed.
    `offers` has a result for each offered protocol, once all have one. `history` shows how the best improved.
    `assumes` says which links of a network are assumed to stay up. `relies_on` says what any signed protocol
    or plan in it needs of the nodes.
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
    offers: tuple[OfferResult, ...] = ()
    history: tuple[Gain, ...] = ()
    assumes: str = ""
    relies_on: str = ""

    @property
    def closed(self) -> bool:
        return self.state in ("done", "cancelled")


class Point(Struct, frozen=True):
    """A protocol on a problem's front. `lower_bound` is that for protocols of no more than its steps.

    `keys` has its key under each of the problem's fault models, and `steps` is the most under any of them.
    """

    key: str
    messages: int
    steps: int
    lower_bound: int | None = None
    keys: tuple[str, ...] = ()
    offered: bool = False
    signed: bool = False


class Cell(Struct, frozen=True):
    """What the search has found for one group size and set of fault models. `front` comes cheapest first.

    `gap` is how many messages the cheapest takes beyond the lower bound. `effort` is all that has been spent
    on it, and `requests` how often it was asked for. It is `optimal` when no search can improve its
    front, `searching` while it has workers, and otherwise `open`. A `signed` one is for signed requests.
    """

    n: int
    faults: tuple[str, ...]
    lower_bound: int | None
    front: tuple[Point, ...] = ()
    gap: int | None = None
    effort: Effort = Effort()
    requests: int = 0
    state: Literal["optimal", "searching", "open"] = "open"
    signed: bool = False

    @property
    def title(self) -> str:
        return " or ".join(self.faults) + ", signed" * self.signed


class Design(Struct, frozen=True):
    """A network with its fault models, in the names of its first labelled `request`, or else its latest."""

    request: str
    label: str
    n: int
    faults: tuple[str, ...]
    fronts: tuple[PlanFront, ...]
    signed: bool = False

    @property
    def title(self) -> str:
        return " or ".join(self.faults) + ", signed" * self.signed


class Atlas(Struct, frozen=True):
    """Cells by fault models and size, and then networks. `next` is the `after` that asks for any more."""

    cells: tuple[Cell, ...]
    next: str | None = None
    networks: tuple[Design, ...] = ()
