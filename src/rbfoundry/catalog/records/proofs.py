"""Verdicts, re-checks, the proofs that they make, and the indexes of what is proven."""

from dataclasses import replace
from typing import Generic, Literal, TypeVar

from msgspec import Raw

from rbfoundry.catalog.records.encoding import Record, unpack_verdict
from rbfoundry.core.adversary import Faults
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.core.verdict import Verdict
from rbfoundry.language.tariff import Charges

Models = tuple[Model, ...]
Order = tuple[int, ...]
"""A plan's ranks, as places in the canonical order of its problem's nodes. No name is in it."""
Costs = tuple[int, ...]
"""A protocol's messages and steps, or a plan's price, delay and most sends."""
_Model = TypeVar("_Model")
_Proof = TypeVar("_Proof")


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


class ProofStart(Record, Generic[_Model], frozen=True):
    """The start of a `ProofRecord`. A plan's faults and network take most of the time to read it."""

    key: str
    model: _Model
    messages: int
    steps: int
    states: int
    checker_build: str
    rechecker_build: str
    body: bytes
    era: float = 0.0


class ProofRecord(ProofStart[Faults], frozen=True):
    """Both checkers agreed on a text. Nothing reads `body`, which is empty in all but the oldest rows."""

    problem: Problem | None = None
    """For a plan, the network and the ranks in which it was proved."""
    order: Order = ()
    """Those ranks as its index has them, if the proof says."""


class _Text(Record, Generic[_Proof], frozen=True):
    """A discovered protocol's exact text, with every proof of it. It may have been `offered` instead."""

    source: str
    proofs: tuple[_Proof, ...]
    offered: bool = False


class Text(_Text[ProofRecord], frozen=True):
    """With its proofs read whole."""


class PlanText(_Text[ProofStart[Raw]], frozen=True):
    """As most readers of a plan need it."""


class ProtocolStart(Record, frozen=True):
    """A protocol with its keys under the models of one problem. It `teaches` if the learner may have it."""

    source: str
    models: Models
    keys: tuple[str, ...]
    teaches: bool


class Indexed(Record, frozen=True):
    """A text in a problem's index, with what it costs there. A plan also has an `order`, and a protocol none.

    Of two that are otherwise equal, the one with the lower `number` came first, and stays on the front.
    """

    digest: str
    """Its `text_digest`, or for a plan its `plan_digest`."""
    costs: Costs
    lines: int
    order: Order = ()
    number: int = 0
    arrival: float = 0.0
    """The seconds for which its problem had been searched by then."""
    offered: bool = False
    grown: bool = False
    """Whether a protocol was made from one for a smaller group."""
    savings: tuple[int, ...] | None = None
    """The messages that each of a protocol's listeners is sent, most first, if that is how it shrinks."""
    builds: tuple[str, ...] = ()
    era: float = 0.0
    """The builds that worked out a plan's costs, and when. A protocol's costs come with its proofs."""

    @property
    def cost(self) -> int:
        """Its messages, or its price."""
        return self.costs[0]

    @property
    def time(self) -> int:
        """Its steps, or its delay."""
        return self.costs[1]


def in_order(problem: Problem, order: Order) -> Problem:
    """With a plan's ranks. Unlike `Problem.ranked` it lists no placements, so an event loop can afford it."""
    return replace(problem, ranks=tuple(problem.ranks[place] for place in order))


def costs_of(charges: Charges) -> Costs:
    """Those of a plan that is proven, and so has a delay."""
    return charges.price, charges.delay or 0, charges.most_sends


class Ties(Record, frozen=True):
    """A plan's twins: the keys of its rules under threshold models, of 32 bytes each, one after the other.

    The models of `covering` allow all of the plan's worst placements, and those of `others` at least one.
    """

    others: bytes = b""
    covering: bytes = b""


class Bearings(Record, frozen=True):
    """Three ways to find a plan's nodes on another network with the same placements. All are only hints.

    They are its ranks as names, by the canonical order of the placements, and by that of the placements and
    the links, where a price counts only as dearer or cheaper than another.
    """

    names: tuple[str, ...]
    by_placements: Order
    by_prices: Order
