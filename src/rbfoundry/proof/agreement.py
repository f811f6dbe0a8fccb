"""The one rule by which the checker and the re-checker agree. A command and the ledger both apply it."""

from typing import TYPE_CHECKING, Protocol

from rbfoundry.core.verdict import Outcome
from rbfoundry.language.tariff import Charges

if TYPE_CHECKING:  # Replicas and coordinators start without the solver, which takes 15 ms to load.
    from rbfoundry.recheck import Recheck


class Opinion(Protocol):
    """What a checker said of a text, whether fresh or as the ledger stores it."""

    @property
    def outcome(self) -> str: ...
    @property
    def messages(self) -> int | None: ...
    @property
    def steps(self) -> int | None: ...
    @property
    def build(self) -> str: ...


def agree(verdict: Opinion, second: Opinion) -> bool:
    """Whether both decided one text, and alike: the same outcome, messages and steps."""
    first = (verdict.outcome, verdict.messages, verdict.steps)
    return _both_decided(verdict, second) and first == (second.outcome, second.messages, second.steps)


def conflict(verdict: Opinion, second: Opinion) -> str | None:
    """How the two contradict each other. None if they agree, and also if either did not decide."""
    if agree(verdict, second) or not _both_decided(verdict, second):
        return None
    return (
        f"the checker ({verdict.build}) says {verdict.outcome} with {verdict.messages} messages and "
        f"{verdict.steps} steps, but the re-checker ({second.build}) says {second.outcome} with "
        f"{second.messages} messages and {second.steps} steps"
    )


def charges_in(second: "Recheck") -> Charges | None:
    """None unless it worked out a plan's costs."""
    if second.price is None or second.most_sends is None:
        return None
    return Charges(second.price, second.delay, second.most_sends)


def conflict_on_charges(
    build: str, charges: Charges | None, second: Opinion, theirs: Charges | None
) -> str | None:
    """How the two differ on a plan's price, delay or most sends. None if the re-checker did not decide."""
    if Outcome(second.outcome) is Outcome.INCONCLUSIVE or charges == theirs:
        return None
    words = "price {}, delay {} and most sends {}"
    one, other = (words.format(*said) if said else "nothing of the price" for said in (charges, theirs))
    return f"the checker ({build}) says {one}, but the re-checker ({second.build}) says {other}"


def _both_decided(verdict: Opinion, second: Opinion) -> bool:
    return Outcome.INCONCLUSIVE not in (verdict.outcome, second.outcome)
