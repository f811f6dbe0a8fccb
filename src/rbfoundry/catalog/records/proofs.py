"""Verdicts, re-checks, the proofs that they make, and the indexes of what is proven."""

from typing import Literal

from rbfoundry.catalog.records.encoding import Record, unpack_verdict
from rbfoundry.core.adversary import Faults
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.core.verdict import Verdict
from rbfoundry.language.tariff import Charges

Models = tuple[Model, ...]
Order = tuple[int, ...]
"""A plan's ranks, as places in the canonical order of its problem's nodes. No name is in it."""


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
    order: Order = ()
    """Those ranks as its index has them, from format 7 on."""


class Text(Record, frozen=True):
    """A discovered protocol's exact text, with every proof of it. It may have been `offered` instead."""

    source: str
    proofs: tuple[ProofRecord, ...]
    offered: bool = False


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
    offered: bool = False
    arrival: float = 0.0
    """The seconds for which its problem had been searched by then."""


class IndexedPlan(Record, frozen=True):
    """A proven plan in a problem's index, with what it costs there. `digest` is its `plan_digest`."""

    digest: str
    order: Order
    charges: Charges
    number: int = 0
    lines: int = 0
    arrival: float = 0.0
    """The seconds for which its problem had been searched by then."""
    builds: tuple[str, ...] = ()
    era: float = 0.0
    """Who worked its charges out, and when, from format 7 on."""


class Twin(Record, frozen=True):
    """The key of a plan's rules under a threshold model that allows some of its worst placements.

    A model that `covers` the plan allows all of them.
    """

    key: str
    covers: bool


class Bearings(Record, frozen=True):
    """Three ways to find a plan's nodes on another network with the same placements. All are only hints.

    They are its ranks as names, by the canonical order of the placements, and by that of the placements and
    the links, where a price counts only as dearer or cheaper than another.
    """

    names: tuple[str, ...]
    by_placements: Order
    by_prices: Order
