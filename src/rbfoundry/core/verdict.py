"""What a check concluded, the evidence for it, and its JSON form. Knows nothing of how it was reached."""

from dataclasses import dataclass, replace
from enum import StrEnum
from types import NoneType
from typing import Any

from rbfoundry.core.accounts import Accounts, Reduction, imbalance_among
from rbfoundry.core.adversary import Adversary, Faults
from rbfoundry.core.errors import InputError
from rbfoundry.core.model import Model
from rbfoundry.core.protocol import Protocol
from rbfoundry.core.replay import replay
from rbfoundry.core.trace import Trace, TraceError


class Outcome(StrEnum):
    VERIFIED = "verified"
    FAILED = "failed"
    INCONCLUSIVE = "inconclusive"


class Reason(StrEnum):
    """Why a check stopped. The outcome follows from it: all but the first two are inconclusive."""

    EXHAUSTED = "exhausted"
    VIOLATION = "violation"
    STATE_LIMIT = "state-limit"
    MEMORY_LIMIT = "memory-limit"
    TIME_LIMIT = "time-limit"
    TOO_LARGE = "too-large"  # more placements, or wider states, than the checker takes on
    UNBALANCED = "unbalanced"  # the accounts show a gap
    LOST = "lost"  # part of a sharded search could not be recovered
    CANCELLED = "cancelled"
    ERROR = "error"
    NOT_RECHECKED = "not-rechecked"  # the checker passed it, but the re-checker gave no answer
    DISAGREEMENT = "disagreement"


_OUTCOMES = {Reason.EXHAUSTED: Outcome.VERIFIED, Reason.VIOLATION: Outcome.FAILED}
_PLAIN_FIELDS: dict[str, tuple[type, ...]] = {
    **dict.fromkeys(("key", "build", "detail"), (str,)),
    **dict.fromkeys(("messages", "states"), (int,)),
    **dict.fromkeys(("violation", "recheck_build"), (str, NoneType)),
    "steps": (int, NoneType),
}


@dataclass(frozen=True, slots=True)
class Verdict:
    """`build` names the checker, and `recheck_build` the re-checker if it agreed. `detail` is for people.

    It holds nothing that depends on links, so it stays true under any tariff.
    """

    reason: Reason
    key: str
    faults: Faults
    messages: int
    steps: int | None
    states: int
    reduction: Reduction
    build: str
    detail: str = ""
    violation: str | None = None
    trace: Trace | None = None
    accounts: Accounts | None = None
    recheck_build: str | None = None

    def __post_init__(self) -> None:
        if self.reason is Reason.EXHAUSTED and (self.accounts is None or self.steps is None):
            raise ValueError("a verified verdict needs its accounts and its steps")
        failed = self.reason is Reason.VIOLATION
        if failed != (self.trace is not None) or failed != (self.violation is not None):
            raise ValueError("a failed verdict, and no other, has a violation and a trace")

    @property
    def model(self) -> Model:
        """For code that knows only threshold models, and must not take a plan's verdict for one of those."""
        if isinstance(self.faults, Adversary):
            raise TypeError("this verdict is of a plan on a network, and has no threshold model")
        return self.faults

    @property
    def outcome(self) -> Outcome:
        return _OUTCOMES.get(self.reason, Outcome.INCONCLUSIVE)

    @property
    def rechecked(self) -> bool:
        return self.recheck_build is not None

    def doubted(self, reason: Reason, detail: str) -> "Verdict":
        """This verdict, made inconclusive."""
        return replace(self, reason=reason, detail=detail, violation=None, trace=None, recheck_build=None)

    def flaw(self, protocol: Protocol) -> str | None:
        """Why the evidence does not bear out the outcome for `protocol`, or None if it does."""
        if self.reason is Reason.EXHAUSTED:
            return self.gap(protocol.classes())
        if self.trace is not None:
            try:
                shown = replay(protocol, self.faults, self.trace)
            except TraceError as error:
                return f"the trace does not replay: {error}"
            if self.violation not in shown:
                return f"the trace does not violate {self.violation}"
        return None

    def gap(self, classes: tuple[int, ...]) -> str | None:
        """Why the accounts do not bear out a pass of a protocol with these classes, or None if they do."""
        accounts = self.accounts
        if accounts is None or (self.states, self.reduction) != (accounts.states, accounts.reduction):
            return "the accounts are of another search: its states or its reductions differ"
        return imbalance_among(accounts, classes, self.faults)

    def to_json(self) -> dict[str, Any]:
        return {
            "verdict": self.outcome.value,
            "key": self.key,
            "messages": self.messages,
            "steps": self.steps,
            "states": self.states,
            **faults_to_json(self.faults),
            "violation": self.violation,
            "trace": self.trace.to_json() if self.trace else None,
            "reason": self.reason.value,
            "detail": self.detail,
            "reduce": self.reduction.value,
            "build": self.build,
            "rechecked": self.rechecked,
            "recheck_build": self.recheck_build,
            "accounts": self.accounts.to_json() if self.accounts else None,
        }

    @classmethod
    def from_json(cls, data: Any) -> "Verdict":
        """Raises InputError on anything that `to_json` could not have written."""
        try:
            for name, kinds in _PLAIN_FIELDS.items():
                if type(data[name]) not in kinds:
                    raise TypeError(f'"{name}" is {data[name]!r:.40}: expected a {kinds[0].__name__}')
            verdict = cls(
                reason=Reason(data["reason"]),
                key=data["key"],
                faults=_faults_from_json(data),
                messages=data["messages"],
                steps=data["steps"],
                states=data["states"],
                reduction=Reduction(data["reduce"]),
                build=data["build"],
                detail=data["detail"],
                violation=data["violation"],
                trace=None if data["trace"] is None else Trace.from_json(data["trace"]),
                accounts=None if data["accounts"] is None else Accounts.from_json(data["accounts"]),
                recheck_build=data["recheck_build"],
            )
            if data["verdict"] != verdict.outcome:
                raise ValueError(f"the reason {verdict.reason} does not give {data['verdict']!r}")
        except KeyError as error:
            raise InputError(f"not a verdict: {error} is missing") from None
        except (TypeError, ValueError) as error:
            raise InputError(f"not a verdict: {error}") from None
        return verdict


def faults_to_json(faults: Faults) -> dict[str, Any]:
    """The field `model`, and on a network also `adversary`, which has each term's units as sets of ranks."""
    if isinstance(faults, Adversary):
        named = {"n": faults.n, "faults": [model.fault for model in faults.models]}
        return {"model": named, "adversary": faults.to_json()}
    return {"model": {name: getattr(faults, name) for name in Model.__slots__}}


def _faults_from_json(data: Any) -> Faults:
    if "adversary" not in data:
        if [type(data["model"][name]) for name in Model.__slots__] != [int, int, int, bool]:
            raise TypeError('expected three integers and a boolean in "model"')
        return Model(**data["model"])
    adversary = Adversary.from_json(data["model"]["n"], data["adversary"])
    if data["model"] != faults_to_json(adversary)["model"]:
        raise ValueError('"model" does not name the fault models of "adversary"')
    return adversary
