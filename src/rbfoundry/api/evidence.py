"""Checks, what is saved under a key, and the audits, alarms and withdrawals that put it in doubt."""

from typing import Any, Literal

from msgspec import Struct

from rbfoundry.api.answers import LiveRun, PlanFront
from rbfoundry.api.questions import CheckQuestion
from rbfoundry.core.adversary import Faults
from rbfoundry.core.model import Model
from rbfoundry.core.problem import Problem
from rbfoundry.core.verdict import Verdict

CheckState = Literal["queued", "running", "done", "cancelled"]
AlarmKind = Literal["disagreement", "conflict", "audit", "live-violation", "withdrawal"]
Standing = Literal["verified", "failed", "inconclusive", "unconfirmed", "disputed", "withdrawn"]
"""What a key is worth now. "unconfirmed" is a pass that no re-check backs yet: never call it verified."""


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
    price: int | None = None
    delay: int | None = None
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
    """Something a person must look at. `requests` were answered with something that is now in doubt.

    They come in pages. If there may be more, `next` is the `after` that asks for them.
    """

    number: int
    kind: AlarmKind
    message: str
    at: float
    key: str | None = None
    requests: tuple[str, ...] = ()
    evidence: dict[str, Any] = {}
    next: str | None = None


class KeyReport(Struct, frozen=True):
    """Everything saved under a key. `source` is the canonical text.

    A plan's `source` is a text that was checked, and its `problem` has the network and the ranks of that
    check. The key holds on any network with the same placements, whatever its links. If it is in the
    atlas, `front` is its origin's, on the network of the latest answer that holds it, or else of its proof.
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
    next: str | None = None
    """If the lists were cut short, the `after` that asks for the rest."""
